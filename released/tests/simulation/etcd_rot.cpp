#include "etcd_rot.hpp"

#include "checkers/promise.hpp"

namespace tickgrid::sim {

bool EtcdRot::change_value() { return damage_log(&EtcdRot::change); }

bool EtcdRot::rename_or_lose_key() { return damage_log(&EtcdRot::rename_or_lose); }

bool EtcdRot::damage_log(void (EtcdRot::*damage)(Etcd::Contents&, const std::string&)) {
  std::vector<std::string> keys;
  for (const auto& [key, value] : etcd_.contents())
    if (key != "head") keys.push_back(key);
  if (keys.empty()) return false;
  // The base sorts first. It is one key among hundreds, but it holds the most.
  const auto draw_key = [&] { return random_.one_in(2) ? keys.front() : random_.pick_from(keys); };
  const std::size_t count = etcd_.members.size();
  const std::size_t first = random_.below(count);
  const bool same_key = random_.one_in(2);
  std::string key = draw_key();
  bool damaged = false;
  for (std::size_t left = random_.pick<std::size_t>({1, 1, 2, count}); left > 0; --left) {
    const std::size_t member = (first + left) % count;
    if (!same_key) key = draw_key();
    if (!etcd_.members[member].contents.contains(key)) continue;
    world_.timeline.trace("etcd", "member {} has {} damaged", member, key);
    (this->*damage)(etcd_.members[member].contents, key);
    damaged = true;
  }
  scrub_later();
  return damaged;
}

void EtcdRot::change(Etcd::Contents& contents, const std::string& key) {
  std::string& value = contents.at(key);
  // A changed digit in an input still parses, so nothing but a checksum can notice it.
  const std::size_t digit = value.find_first_of("23456789", value.rfind("\": "));
  if (digit != std::string::npos && !random_.one_in(4)) {
    value[digit] ^= 1;
  } else {
    flip_bit(value);
  }
}

void EtcdRot::rename_or_lose(Etcd::Contents& contents, const std::string& key) {
  auto pair = contents.extract(key);
  if (random_.one_in(3)) return;
  flip_bit(pair.key(), random_.one_in(2) ? 0 : key.size() - 7);
  contents[pair.key()] = std::move(pair.mapped());
}

void EtcdRot::flip_bit(std::string& text, std::size_t from) {
  char& byte = text[from + random_.below(text.size() - from)];
  byte = static_cast<char>(byte ^ 1 << random_.below(8));
}

bool EtcdRot::has_true_head(const Etcd::Member& member) const {
  return head_of(member.contents) == head_of(etcd_.contents());
}

// A wrong head that passes its checksum shows only against a majority of sound ones. That is why this and the next
// fault never overlap.
bool EtcdRot::change_head() {
  const auto is_misleading = [&](const Etcd::Member& member) {
    return !has_true_head(member) && head_in(head_of(member.contents));
  };
  Etcd::Member& member = random_.pick_from(etcd_.members);
  if (std::ranges::any_of(etcd_.members, is_misleading) || !has_true_head(member) || etcd_.contents().empty())
    return false;
  flip_bit(member.contents.at("head"));
  scrub_later();
  return true;
}

bool EtcdRot::turn_member_back(const Etcd::Contents& older) {
  const bool all_agree = std::ranges::all_of(etcd_.members, [&](const auto& member) { return has_true_head(member); });
  if (!all_agree || head_of(older) == head_of(etcd_.contents())) return false;
  const std::size_t member = random_.below(etcd_.members.size());
  Etcd::Contents& contents = etcd_.members[member].contents;
  world_.timeline.trace("etcd", "member {} goes back", member);
  if (random_.one_in(2)) {
    contents = older;
  } else if (older.contains("head") && random_.one_in(2)) {
    contents["head"] = older.at("head");
  } else {
    contents.erase("head");
  }
  scrub_later();
  return true;
}

std::vector<std::optional<MemberSample>> EtcdRot::sample() const {
  std::vector<std::optional<MemberSample>> samples;
  for (const Etcd::Member& member : etcd_.members) {
    const std::optional<std::string> head = head_of(member.contents);
    samples.push_back(member.away ? std::nullopt : std::optional(MemberSample{head, head, member.contents}));
  }
  return samples;
}

void EtcdRot::scrub_later() {
  if (std::exchange(scrubbing_, true)) return;
  world_.timeline.after(random_.between(200ms, 6s), [this] { scrub(); });
}

void EtcdRot::scrub() {
  scrubbing_ = false;
  const auto samples = sample();
  std::size_t sound = 0;
  std::size_t damaged = 0;
  for (std::size_t member = 0; member < samples.size(); ++member) {
    if (!samples[member]) continue;
    if (find_damage(samples, member).empty()) {
      ++sound;
      continue;
    }
    ++damaged;
    if (const auto donor = choose_donor(samples, member)) rebuild(etcd_.members[member], etcd_.members[*donor]);
  }
  if (damaged == samples.size()) {
    world_.timeline.trace("etcd", "has no sound member, and the operator restores them all");
    etcd_.turn_back(etcd_.contents());
  }
  if (sound < samples.size()) scrub_later();
}

void EtcdRot::rebuild(Etcd::Member& member, const Etcd::Member& donor) {
  demand(member.contents != etcd_.contents(), "rot", "a sound member of etcd is made to give up its data");
  demand(has_true_head(donor), "rot", "a member of etcd is rebuilt from one that has diverged");
  demand(std::ranges::count(etcd_.members, false, &Etcd::Member::away) - 1 > std::ssize(etcd_.members) / 2, "rot",
         "a member of etcd leaves although its quorum needs it");
  world_.timeline.trace("etcd", "member {} rejoins", &member - etcd_.members.data());
  member = {donor.contents, member.identity + 1, true};
  world_.timeline.after(random_.scale(200ms, 2s), [&member] { member.away = false; });
}

std::string EtcdRot::unrepaired() const {
  const auto log_end = [](const Etcd::Contents& contents) {
    return head_in(head_of(contents)).value_or(Head{}).position.index;
  };
  // A member with a longer log than the true one is kept on purpose, and the others wait for their turns behind it.
  const auto is_kept = [&](const Etcd::Member& member) { return log_end(member.contents) > log_end(etcd_.contents()); };
  if (std::ranges::any_of(etcd_.members, is_kept)) return {};
  for (std::size_t id = 0; id < etcd_.members.size(); ++id) {
    const Etcd::Member& member = etcd_.members[id];
    if (!has_true_head(member) || !find_damage(member.contents).empty())
      return fmt::format("member {} of etcd stays damaged", id);
  }
  return {};
}

}  // namespace tickgrid::sim
