#include "protocol/coordinator/failure_detector.hpp"

#include <ranges>

namespace tickgrid::protocol {

void FailureDetector::pass_time(Instant now) {
  if (!began_) began_ = now_ = next_sweep_ = last_arrival_ = now;
  if (now - now_ > 2 * kHeartbeatInterval) forgive(now - now_);
  now_ = now;
  if (now < next_sweep_) return;
  next_sweep_ = now + kCheckForDeathsEvery;
  remove_dead();
  update_message_share();
  const auto lately = [&](const auto& store) { return now_ - store.second.at < kHeardLately; };
  if (std::cmp_less(std::ranges::count_if(stores_, lately), kQuorum)) began_ = now;
}

void FailureDetector::forgive(Duration frozen) {
  *began_ += frozen;
  for (auto& [id, heard] : workers_) {
    heard.at += frozen;
    heard.directly_at += frozen;
  }
  for (auto& [id, heard] : stores_) heard.at += frozen;
  for (auto& [address, heard] : gateways_) heard.at += frozen;
}

void FailureDetector::remove_dead() {
  const auto is_silent = [&](const auto& entry) { return now_ - entry.second.at > kDeadAfter; };
  for (const auto& [id, heard] : workers_ | std::views::filter(is_silent))
    gone_.insert(heard.heartbeat.member.incarnation);
  for (const auto& [id, heard] : stores_ | std::views::filter(is_silent)) stores_last_heard_[id] = heard.at;
  workers_.erase_if(is_silent);
  stores_.erase_if(is_silent);
  std::erase_if(gateways_, is_silent);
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
    if (known != workers_.end() && gone_.contains(heartbeat.member.incarnation)) return false;
    if (known != workers_.end()) gone_.insert(known->second.heartbeat.member.incarnation);
    gone_.erase(heartbeat.member.incarnation);
    last_arrival_ = now_;
  } else if (heartbeat.sequence < known->second.heartbeat.sequence) {
    return false;
  }
  const Instant sent_at = now_ - age;
  const Instant last_sign = known != workers_.end() ? std::max(known->second.at, sent_at) : sent_at;
  workers_[heartbeat.member.id] = {heartbeat, sent_at, last_sign, sent_at};
  return true;
}

bool FailureDetector::hear(const StoreHeartbeat& heartbeat, Duration age) {
  const auto known = stores_.find(heartbeat.location.id);
  const StoreHeartbeat* last = known != stores_.end() ? &known->second.heartbeat : nullptr;
  if (last != nullptr && last->incarnation == heartbeat.incarnation && heartbeat.sequence < last->sequence)
    return false;
  stores_[heartbeat.location.id] = {heartbeat, now_ - age};
  return true;
}

void FailureDetector::hear(const Report& report) {
  for (const ReplicaReport& replica : report.replicas) {
    const auto known = workers_.find(replica.timing.worker);
    if (known == workers_.end() || known->second.heartbeat.generation != report.generation) continue;
    if (now_ - known->second.directly_at < kLongestWithoutHeartbeat) known->second.at = now_;
  }
}

const WorkerHeartbeat* FailureDetector::heartbeat_of(const Member& member) const {
  const auto known = workers_.find(member.id);
  return known != workers_.end() && known->second.heartbeat.member.incarnation == member.incarnation
             ? &known->second.heartbeat
             : nullptr;
}

bool FailureDetector::is_dead(const Member& member) const {
  return heartbeat_of(member) == nullptr && (workers_.contains(member.id) || now_ - *began_ > kDeadAfter);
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
  return known != stores_.end() && known->second.heartbeat.location == store && known->second.heartbeat.problem.empty();
}

bool FailureDetector::was_heard_lately(StoreId store) const {
  const auto known = stores_.find(store);
  return known != stores_.end() && now_ - known->second.at < kHeardLately;
}

bool FailureDetector::has_given_up_on(StoreId store) const {
  if (stores_.contains(store)) return false;
  const auto dead = stores_last_heard_.find(store);
  return now_ - (dead != stores_last_heard_.end() ? dead->second : *began_) >= kGiveUpOnStoreAfter;
}

Term FailureDetector::highest_term() const {
  Term highest{};
  for (const auto& [id, heard] : workers_) highest = std::max(highest, heard.heartbeat.term);
  for (const auto& [address, heard] : gateways_) highest = std::max(highest, heard.heartbeat.term);
  return highest;
}

u32 FailureDetector::heard_lately() const {
  const auto lately = [&](const auto& entry) { return now_ - entry.second.at < kHeardLately; };
  return std::ranges::count_if(workers_, lately) + std::ranges::count_if(stores_, lately) +
         std::ranges::count_if(gateways_, lately);
}

}  // namespace tickgrid::protocol
