#include "protocol/coordinator/roll.hpp"

namespace tickgrid {
namespace {

constexpr Duration kSweepEvery = 50ms;
constexpr Duration kLately = 3 * kBeatEvery;
/// After this a standby that hears the worker takes over, or else the worker is soon taken for dead.
constexpr Duration kLongestHearsay = 5s;
/// Well below the time after which a worker says that its stores are silent.
constexpr Duration kLongBacklog = 2500ms;
/// Long enough for a restart; the next checkpoint makes new copies anyway.
constexpr Duration kGiveUpOnStoreAfter = 20s;
/// When a scheduler stops every machine, their signals come within about this time of each other.
constexpr Duration kSignalSpread = 2s;
constexpr u32 kWeightOfWitness = 1 << 20;

}  // namespace

void Roll::pass_time(Instant now) {
  if (!began_) began_ = now_ = next_sweep_ = last_arrival_ = all_stores_stayed_at_ = now;
  if (now - now_ > 2 * kBeatEvery) forgive(now - now_);
  now_ = now;
  if (now < next_sweep_) return;
  next_sweep_ = now + kSweepEvery;
  strike_off_the_dead();
  update_message_share();
  const auto leaves = [](const auto& store) { return store.second.beat.leaving; };
  if (std::ranges::none_of(stores_, leaves)) all_stores_stayed_at_ = now;
  const auto lately = [&](const auto& store) { return now_ - store.second.at < kLately; };
  if (std::cmp_less(std::ranges::count_if(stores_, lately), kQuorum)) began_ = now;
}

void Roll::forgive(Duration frozen) {
  *began_ += frozen;
  for (auto& [id, heard] : workers_) {
    heard.at += frozen;
    heard.directly_at += frozen;
  }
  for (auto& [id, heard] : stores_) heard.at += frozen;
  for (auto& [address, heard] : strangers_) heard.at += frozen;
  for (auto& [address, heard] : gateways_) heard.at += frozen;
}

void Roll::strike_off_the_dead() {
  const auto strike_off = [&](auto& living, auto&& remember) {
    std::erase_if(living, [&](const auto& entry) {
      const bool dead = now_ - entry.second.at > kDeadAfter;
      if (dead) remember(entry.second);
      return dead;
    });
  };
  strike_off(workers_, [&](const auto& heard) { gone_.insert(heard.beat.member.incarnation); });
  strike_off(stores_, [&](const auto& heard) { stores_last_heard_[heard.beat.location.id] = heard.at; });
  strike_off(strangers_, [](const auto&) {});
  strike_off(gateways_, [](const auto&) {});
}

void Roll::update_message_share() {
  double tile_bytes = 0;
  double sent_bytes = 0;
  for (const auto& [id, heard] : workers_) {
    tile_bytes += double(heard.beat.tile_bytes);
    sent_bytes += double(heard.beat.tile_bytes) * heard.beat.message_share;
  }
  if (tile_bytes > 0) message_share_ = sent_bytes / tile_bytes;
}

bool Roll::hear(const WorkerBeat& beat) {
  const auto known = workers_.find(beat.member.id);
  if (beat_of(beat.member) == nullptr) {
    if (known != workers_.end() && gone_.contains(beat.member.incarnation)) return false;
    if (known != workers_.end()) gone_.insert(known->second.beat.member.incarnation);
    gone_.erase(beat.member.incarnation);
    last_arrival_ = now_;
  }
  workers_[beat.member.id] = {beat, now_};
  return true;
}

bool Roll::hear(const StoreBeat& beat) { return enrol({beat, now_}); }

bool Roll::enrol(const Heard<StoreBeat>& heard) {
  const StoreLocation& store = heard.beat.location;
  const RunId run = heard.beat.provenance.run;
  if (run_ && run != RunId{} && run != run_) {
    strangers_[store.address] = heard;
    return false;
  }
  strangers_.erase(store.address);
  stores_[store.id] = heard;
  if (heard.beat.trouble.empty())
    disks_failing_since_.erase(store.id);
  else
    disks_failing_since_.try_emplace(store.id, now_);
  return true;
}

void Roll::belong_to(RunId run) {
  if (std::exchange(run_, run) == run) return;
  const auto stores = std::exchange(stores_, {});
  for (const auto& [address, heard] : std::exchange(strangers_, {})) enrol(heard);
  for (const auto& [id, heard] : stores) enrol(heard);
}

void Roll::hear(const Report& report) {
  for (const WorkerTick& timing : report.workers) {
    const auto known = workers_.find(timing.worker);
    if (known == workers_.end() || known->second.beat.generation != report.generation) continue;
    if (now_ - known->second.directly_at < kLongestHearsay) known->second.at = now_;
  }
}

const WorkerBeat* Roll::beat_of(const Member& member) const {
  const auto known = workers_.find(member.id);
  return known != workers_.end() && known->second.beat.member.incarnation == member.incarnation ? &known->second.beat
                                                                                                : nullptr;
}

bool Roll::is_dead(const Member& member) const {
  return beat_of(member) == nullptr && (workers_.contains(member.id) || now_ - *began_ > kDeadAfter);
}

u64 Roll::capacity_bytes() const {
  u64 bytes = 0;
  for (const auto& [id, heard] : workers_) bytes += heard.beat.capacity_bytes;
  return bytes;
}

bool Roll::is_usable(const StoreLocation& store) const {
  const auto known = stores_.find(store.id);
  if (known == stores_.end()) return false;
  const StoreBeat& beat = known->second.beat;
  return beat.location.address == store.address && beat.location.machine == store.machine && beat.trouble.empty() &&
         !has_dead_disk(store.id);
}

bool Roll::is_leaving(StoreId store) const {
  return stores_.contains(store) && stores_.at(store).beat.leaving && now_ - all_stores_stayed_at_ >= kSignalSpread;
}

bool Roll::is_prompt(StoreId store) const {
  const auto known = stores_.find(store);
  return known != stores_.end() && known->second.beat.trouble.empty() && known->second.beat.disk_backlog < kLongBacklog;
}

bool Roll::has_given_up_on(StoreId store) const {
  if (stores_.contains(store)) return false;
  const auto dead = stores_last_heard_.find(store);
  return now_ - (dead != stores_last_heard_.end() ? dead->second : *began_) >= kGiveUpOnStoreAfter;
}

bool Roll::has_hung_disk(StoreId store) const {
  const auto known = stores_.find(store);
  return known != stores_.end() && known->second.beat.disk_backlog >= kGiveUpOnStoreAfter;
}

bool Roll::has_dead_disk(StoreId store) const {
  if (!stores_.contains(store)) return false;
  const auto failing = disks_failing_since_.find(store);
  return has_hung_disk(store) ||
         (failing != disks_failing_since_.end() && now_ - failing->second >= kGiveUpOnStoreAfter);
}

bool Roll::everyone_is_leaving() const {
  const auto leaves = [](const auto& entry) { return entry.second.beat.leaving; };
  return stores_.size() >= kQuorum && std::ranges::all_of(stores_, leaves) && std::ranges::all_of(workers_, leaves);
}

bool Roll::all_workers_are_leaving() const {
  return !workers_.empty() &&
         std::ranges::all_of(workers_, [](const auto& entry) { return entry.second.beat.leaving; });
}

Term Roll::highest_term() const {
  Term highest{};
  for (const auto& [id, heard] : workers_) highest = std::max(highest, heard.beat.term);
  for (const auto& [address, heard] : gateways_) highest = std::max(highest, heard.beat.term);
  return highest;
}

u32 Roll::heard_lately() const {
  const auto lately = [&](const auto& entry) { return now_ - entry.second.at < kLately; };
  const auto is_witness = [&](const auto& store) {
    return lately(store) && store.second.beat.witnessed != LogPosition{};
  };
  return (std::ranges::any_of(stores_, is_witness) ? kWeightOfWitness : 0) + std::ranges::count_if(workers_, lately) +
         std::ranges::count_if(stores_, lately) + std::ranges::count_if(strangers_, lately) +
         std::ranges::count_if(gateways_, lately);
}

}  // namespace tickgrid
