#include "protocol/log/etcd_scrub.hpp"

#include <algorithm>

namespace tickgrid::protocol {
namespace {

bool goes_back(const MemberSample& first, const MemberSample& second) {
  const std::optional<Head> before = head_in(first.first_head);
  const std::optional<Head> after = head_in(second.second_head);
  return before && after && is_older(*after, *before);
}

bool has_diverged(MemberSamples all, const MemberSample& member) {
  const std::size_t contradicting = std::ranges::count_if(
      all, [&](const auto& other) { return other && (goes_back(*other, member) || goes_back(member, *other)); });
  return 2 * contradicting > all.size();
}

}  // namespace

std::string find_damage(MemberSamples all, std::size_t member) {
  const MemberSample& sample = all[member].value();
  if (!head_in(sample.second_head)) return std::string(kDamagedHead);
  if (has_diverged(all, sample)) return std::string(kDivergedHead);
  return sample.copy ? find_damage(*sample.copy) : "";
}

std::optional<std::size_t> choose_donor(MemberSamples all, std::size_t damaged) {
  std::size_t others = 0;
  std::optional<std::size_t> donor;
  Head newest;
  for (std::size_t member = 0; member < all.size(); ++member) {
    if (member == damaged || !all[member]) continue;
    ++others;
    if (!find_damage(all, member).empty()) {
      if (member < damaged) return std::nullopt;  // damaged members take turns
    } else if (const Head head = head_in(all[member]->second_head).value(); is_older(newest, head)) {
      donor = member;
      newest = head;
    }
  }
  // A member with a longer log may be the only one that is right, whatever the majority says.
  const std::optional<Head> own = head_in(all[damaged].value().first_head);
  const bool has_longer_log = own && own->position.index > newest.position.index;
  return 2 * others > all.size() && !has_longer_log ? donor : std::nullopt;
}

std::optional<std::pair<Head, LogCopy>> readable_log(MemberSamples all) {
  std::vector<const LogCopy*> copies;
  std::vector<Head> heads;
  for (const std::optional<MemberSample>& sample : all) {
    if (!sample) continue;
    const LogCopy& copy = *copies.emplace_back(&sample->copy.value());
    const std::optional<Head> head = copy.contains("head") ? decode_head(copy.at("head")) : std::nullopt;
    if (head && !has_diverged(all, *sample)) heads.push_back(*head);
  }
  if (!copies.empty() && std::ranges::all_of(copies, &LogCopy::empty)) return std::pair(Head{}, LogCopy{});
  // The members were read one after another, so the last entries may be in one copy only, which may be damaged.
  std::ranges::sort(heads, is_older);
  for (; !heads.empty(); heads.pop_back()) {
    MergedLog merged = merge_copies(heads.back(), copies);
    if (merged.lost.empty()) return std::pair(heads.back(), std::move(merged.values));
  }
  return std::nullopt;
}

}  // namespace tickgrid::protocol
