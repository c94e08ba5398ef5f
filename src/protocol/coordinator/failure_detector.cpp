#include "protocol/coordinator/failure_detector.hpp"

#include <ranges>

#include "protocol/timing/heartbeats.hpp"
#include "protocol/timing/storage.hpp"

namespace tickgrid::protocol {
namespace {

/// Well below the time after which a worker says that its stores are silent.
constexpr Duration kLongBacklog = kStoresUnreachableAfter / 2;
/// When a scheduler stops every machine, their signals come within about this time of each other.
constexpr Duration kSignalSpread = 2s;
constexpr u32 kWeightOfWitness = 1 << 20;

auto progress_of(const WorkerHeartbeat& worker) {
  const Activity& activity = worker.activity;
  return std::tuple(worker.member.incarnation, worker.generation, activity.stepped, activity.forwarded,
                    activity.received, activity.awaits_stores, activity.awaited_workers.empty());
}

}  // namespace

void FailureDetector::pass_time(Instant now) {
  if (!began_) began_ = quorum_since_ = started_at_ = now_ = next_sweep_ = last_arrival_ = all_stores_stayed_at_ = now;
  if (now - now_ > 2 * kHeartbeatInterval) forgive(now - now_);
  now_ = now;
  if (now < next_sweep_) return;
  next_sweep_ = now + kCheckForDeathsEvery;
  remove_dead();
  update_message_share();
  const auto leaves = [](const auto& store) { return store.second.heartbeat.leaving; };
  if (std::ranges::none_of(stores_, leaves)) all_stores_stayed_at_ = now;
  const auto lately = [&](const auto& store) { return now_ - store.second.at < kHeardLately; };
  if (std::cmp_less(std::ranges::count_if(stores_, lately), kQuorum)) began_ = now;
  if (stores_.size() < kQuorum) quorum_since_ = now;
}

void FailureDetector::forgive(Duration frozen) {
  *began_ += frozen;
  quorum_since_ += frozen;
  started_at_ += frozen;
  for (auto& [id, heard] : workers_) {
    heard.at += frozen;
    heard.directly_at += frozen;
  }
  for (auto& [id, heard] : stores_) heard.at += frozen;
  for (auto& [address, heard] : strangers_) heard.at += frozen;
  for (auto& [address, heard] : gateways_) heard.at += frozen;
}

void FailureDetector::remove_dead() {
  const auto is_silent = [&](const auto& entry) { return now_ - entry.second.at > kDeadAfter; };
  for (const auto& [id, heard] : workers_ | std::views::filter(is_silent)) {
    note_gone(heard.heartbeat);
    if (!heard.heartbeat.leaving) silent_stayers_[id] = heard.at;
  }
  std::erase_if(silent_stayers_, [&](const auto& silent) { return now_ - silent.second >= kGiveUpOnStoreAfter; });
  for (const auto& [id, heard] : stores_ | std::views::filter(is_silent)) stores_last_heard_[id] = heard.at;
  workers_.erase_if(is_silent);
  stores_.erase_if(is_silent);
  std::erase_if(gateways_, is_silent);
  std::erase_if(strangers_, is_silent);
}

void FailureDetector::note_gone(const WorkerHeartbeat& last) {
  gone_.insert(last.member.incarnation);
  last_beats_[last.member.incarnation] = last.sequence;
}

void FailureDetector::update_message_share() {
  double tile_bytes = 0;
  double sent_bytes = 0;
  for (const auto& [id, heard] : workers_) {
    tile_bytes += double(heard.heartbeat.tile_bytes);
    sent_bytes += double(heard.heartbeat.tile_bytes) * heard.heartbeat.message_share;
  }
  if (tile_bytes > 0) message_share_ = sent_bytes / tile_bytes;
}

bool FailureDetector::hear(const WorkerHeartbeat& heartbeat, Duration age) {
  const auto known = workers_.find(heartbeat.member.id);
  if (heartbeat_of(heartbeat.member) == nullptr) {
    // An aggregator that thaws passes on what has lain in its sockets as if it were new.
    const auto last = last_beats_.find(heartbeat.member.incarnation);
    if (last != last_beats_.end() && heartbeat.sequence < last->second) return false;
    if (known != workers_.end() && gone_.contains(heartbeat.member.incarnation)) return false;
    if (known != workers_.end()) note_gone(known->second.heartbeat);
    gone_.erase(heartbeat.member.incarnation);
    last_arrival_ = now_;
  } else if (heartbeat.sequence < known->second.heartbeat.sequence) {
    return false;
  }
  const Instant sent_at = now_ - age;
  const Instant last_sign = known != workers_.end() ? std::max(known->second.at, sent_at) : sent_at;
  Duration standstill{};
  if (known != workers_.end() && progress_of(known->second.heartbeat) == progress_of(heartbeat))
    standstill = known->second.standstill + std::max(sent_at - known->second.directly_at, Duration{});
  workers_[heartbeat.member.id] = {heartbeat, sent_at, last_sign, sent_at, standstill};
  silent_stayers_.erase(heartbeat.member.id);
  return true;
}

bool FailureDetector::hear(const StoreHeartbeat& heartbeat, Duration age) {
  const auto known = stores_.find(heartbeat.location.id);
  std::optional<Incarnation> replaced;
  if (known != stores_.end()) {
    const StoreHeartbeat& last = known->second.heartbeat;
    if (last.incarnation != heartbeat.incarnation) replaced = last.incarnation;
    // An aggregator may still deliver what an earlier process said of a disk that has changed since.
    if (replaced ? gone_.contains(heartbeat.incarnation) : heartbeat.sequence < last.sequence) return false;
  }
  if (!enrol({heartbeat, now_ - age})) return false;
  if (replaced) gone_.insert(*replaced);
  return true;
}

bool FailureDetector::enrol(const Heard<StoreHeartbeat>& heard) {
  const StoreLocation& store = heard.heartbeat.location;
  const RunId run = heard.heartbeat.provenance.run;
  if (run_ && run != RunId{} && run != run_) {
    strangers_[store.address] = heard;
    return false;
  }
  strangers_.erase(store.address);
  stores_[store.id] = heard;
  store_processes_[store.id] = heard.heartbeat.incarnation;
  if (heard.heartbeat.problem.empty())
    disks_failing_since_.erase(store.id);
  else
    disks_failing_since_.try_emplace(store.id, now_);
  return true;
}

void FailureDetector::belong_to(RunId run) {
  if (std::exchange(run_, run) == run) return;
  const auto stores = std::exchange(stores_, {});
  for (const auto& [address, heard] : std::exchange(strangers_, {})) enrol(heard);
  for (const auto& [id, heard] : stores) enrol(heard);
}

void FailureDetector::hear(const Report& report) {
  for (const ReplicaReport& replica : report.replicas) {
    const auto known = workers_.find(replica.timing.worker);
    if (known == workers_.end() || known->second.heartbeat.generation != report.generation) continue;
    if (now_ - known->second.directly_at < kLongestWithoutHeartbeat) known->second.at = now_;
  }
}

void FailureDetector::hear(const Address& from, const AskEnding& question) {
  if (question.refusal_to_begin.empty())
    refusals_to_begin_.erase(from);
  else
    refusals_to_begin_[from] = question;
}

const WorkerHeartbeat* FailureDetector::heartbeat_of(const Member& member) const {
  const auto known = workers_.find(member.id);
  return known != workers_.end() && known->second.heartbeat.member.incarnation == member.incarnation
             ? &known->second.heartbeat
             : nullptr;
}

bool FailureDetector::has_listened_long_enough() const { return now_ - *began_ > kDeadAfter; }

bool FailureDetector::is_dead(const Member& member) const {
  return heartbeat_of(member) == nullptr && (workers_.contains(member.id) || has_listened_long_enough());
}

bool FailureDetector::was_heard_lately(const Member& member) const {
  return heartbeat_of(member) != nullptr && now_ - workers_.at(member.id).directly_at < kHeardLately;
}

u64 FailureDetector::capacity_bytes() const {
  u64 bytes = 0;
  for (const auto& [id, heard] : workers_) bytes += heard.heartbeat.capacity_bytes;
  return bytes;
}

bool FailureDetector::is_usable(const StoreLocation& store) const {
  const auto known = stores_.find(store.id);
  if (known == stores_.end()) return false;
  const StoreHeartbeat& heartbeat = known->second.heartbeat;
  return heartbeat.location.address == store.address && heartbeat.location.machine == store.machine &&
         heartbeat.problem.empty() && !has_dead_disk(store.id);
}

bool FailureDetector::is_leaving(StoreId store) const {
  return stores_.contains(store) && stores_.at(store).heartbeat.leaving &&
         now_ - all_stores_stayed_at_ >= kSignalSpread;
}

bool FailureDetector::is_prompt(StoreId store) const {
  const auto known = stores_.find(store);
  return known != stores_.end() && known->second.heartbeat.problem.empty() &&
         known->second.heartbeat.disk_backlog < kLongBacklog;
}

bool FailureDetector::was_heard_lately(StoreId store) const {
  const auto known = stores_.find(store);
  return known != stores_.end() && now_ - known->second.at < kHeardLately;
}

bool FailureDetector::has_given_up_on(StoreId store) const {
  if (stores_.contains(store)) return false;
  const auto dead = stores_last_heard_.find(store);
  return now_ - (dead != stores_last_heard_.end() ? dead->second : quorum_since_) >= kGiveUpOnStoreAfter;
}

bool FailureDetector::has_hung_disk(StoreId store) const {
  const auto known = stores_.find(store);
  return known != stores_.end() && known->second.heartbeat.disk_backlog >= kGiveUpOnStoreAfter;
}

bool FailureDetector::has_dead_disk(StoreId store) const {
  if (!stores_.contains(store)) return false;
  const auto failing = disks_failing_since_.find(store);
  return has_hung_disk(store) ||
         (failing != disks_failing_since_.end() && now_ - failing->second >= kGiveUpOnStoreAfter);
}

bool FailureDetector::everyone_is_leaving() const {
  const auto leaves = [](const auto& entry) { return entry.second.heartbeat.leaving; };
  return stores_.size() >= kQuorum && std::ranges::all_of(stores_, leaves) && std::ranges::all_of(workers_, leaves);
}

bool FailureDetector::all_workers_are_leaving() const {
  return !workers_.empty() &&
         std::ranges::all_of(workers_, [](const auto& entry) { return entry.second.heartbeat.leaving; });
}

Term FailureDetector::highest_term() const {
  Term highest{};
  for (const auto& [id, heard] : workers_) highest = std::max(highest, heard.heartbeat.term);
  for (const auto& [address, heard] : gateways_) highest = std::max(highest, heard.heartbeat.term);
  return highest;
}

u32 FailureDetector::heard_lately() const {
  const auto lately = [&](const auto& entry) { return now_ - entry.second.at < kHeardLately; };
  const auto is_witness = [&](const auto& store) {
    return lately(store) && store.second.heartbeat.witnessed != LogPosition{};
  };
  return (std::ranges::any_of(stores_, is_witness) ? kWeightOfWitness : 0) + std::ranges::count_if(workers_, lately) +
         std::ranges::count_if(stores_, lately) + std::ranges::count_if(strangers_, lately) +
         std::ranges::count_if(gateways_, lately);
}

}  // namespace tickgrid::protocol
