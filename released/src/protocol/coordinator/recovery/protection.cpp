#include "protocol/coordinator/recovery/protection.hpp"

#include <cmath>

#include "protocol/coordinator/health/replica_monitor.hpp"
#include "protocol/coordinator/recovery/pairing.hpp"
#include "protocol/memory/margins.hpp"

namespace tickgrid::protocol {
namespace {

/// A stall inflates the forecast and delays heartbeats, and a spare that joined alone meanwhile would be unprotected.
/// See journal/bug-pairs-given-up-in-a-stall.md for this and the next two.
constexpr Duration kLongestDoubt = 10s;
/// Other programs may soon give the processors back, but split pairs stay so for over a minute.
constexpr Duration kLongestStarvation = 30s;
/// A longer time between two observations is a pause or a halt, which says nothing of the processors.
constexpr Duration kLongestWindow = 5s;
/// A worker that has just been drained needs a moment before it can join again.
constexpr Duration kLongestWaitForPair = 5s;

std::size_t count_staying(std::span<const partition::WorkerCapacity> capacities) {
  return std::ranges::count(capacities, false, &partition::WorkerCapacity::leaving);
}

/// Workers that are all in one failure domain cannot pair with each other. Returns a pair from other domains, which
/// would make two pairs with them.
std::optional<ShardId> find_partners_for(const Roster& free, const ReplicaSets& shards) {
  if (free.size() < 2 || most_pairs(free) > 0) return std::nullopt;
  const auto is_elsewhere = [&](const Member* one) { return one->failure_domain() != free.front().failure_domain(); };
  for (const ReplicaSet& shard : shards) {
    if (shard.is_pair() && std::ranges::all_of(shard.members, is_elsewhere)) return shard.shard;
  }
  return std::nullopt;
}

}  // namespace

void Protection::restart(Instant now, const Layout& layout) {
  const bool has_declined_pairs = count_unpaired(*layout.shards) > 0 && most_pairs(*layout.roster) > 0;
  next_attempt_ = has_declined_pairs ? now + kRetryPairsAfter : now;
  wants_pairs_ = context_.options.replicas > 1 && !has_declined_pairs;
  pairs_to_split_ = 0;
  drains_are_blocked_ = needs_restart_ = false;
  in_doubt_since_ = free_pair_since_ = std::nullopt;
  leaving_since_.clear();
}

bool Protection::is_usable(const Member& worker) const {
  const WorkerHeartbeat* heartbeat = context_.detector.heartbeat_of(worker);
  return context_.detector.was_heard_lately(worker) && !heartbeat->leaving && !context_.quarantine.is_evicted(worker);
}

std::size_t Protection::count_usable_spares() const {
  return std::ranges::count_if(context_.detector.workers(), [&](const auto& heard) {
    const Member& worker = heard.second.heartbeat.member;
    return is_usable(worker) && context_.can_hold_inputs(heard.second.heartbeat) && !context_.is_needed(worker);
  });
}

Roster Protection::free_workers(const Layout& layout) const {
  Roster free;
  for (const auto& [id, heard] : context_.detector.workers()) {
    const Member& worker = heard.heartbeat.member;
    if (is_usable(worker) && context_.can_hold_inputs(heard.heartbeat) && find_member(*layout.roster, id) == nullptr)
      free.push_back(worker);
  }
  return free;
}

void Protection::observe(Instant now, const ClusterHealth& health) {
  const Duration passed = std::min<Duration>(now - std::exchange(observed_at_, now).value_or(now), kLongestWindow);
  time_behind_ = std::clamp(time_behind_ + (health.too_small ? passed : -passed), Duration{}, kLongestStarvation);
  if (context_.options.replicas == 1 || !health.too_small) return;
  if (wants_pairs_ && health.is_starved && time_behind_ < kLongestStarvation) return;
  next_attempt_ = now + kRetryPairsAfter;
  const std::size_t workers = context_.schedule().newest().roster->size();
  const double excess = 1 - double(health.threads) / health.threads_needed;
  // Each pair that is split saves the work of one worker.
  const auto too_many = std::size_t(std::ceil(excess * double(workers)));
  if (count_usable_spares() == 0) pairs_to_split_ = std::max(pairs_to_split_, too_many);
}

void Protection::decide_on_pairs(Instant now, const Layout& layout, Load load) {
  const double room = double(possible_pairs_) * (wants_pairs_ ? kMostLoadToKeepPairs : kMostLoadToFormPairs);
  const bool fits_memory = possible_pairs_ > 0 && load.by_memory <= room;
  const bool fits = fits_memory && load.by_time <= room;
  const auto may_be_heard_again = [&](const Member& worker) {
    return !context_.detector.was_heard_lately(worker) && !context_.detector.is_dead(worker);
  };
  if (in_doubt_since_ && now - reviewed_at_ > kLongestWindow) *in_doubt_since_ += now - reviewed_at_;
  const Instant since = in_doubt_since_.value_or(now);
  const bool may_pass = !fits && wants_pairs_ && now - since < kLongestDoubt &&
                        (fits_memory || std::ranges::any_of(*layout.roster, may_be_heard_again));
  in_doubt_since_ = may_pass ? std::optional(since) : std::nullopt;
  wants_pairs_ = (fits || may_pass) && now >= next_attempt_;
}

void Protection::note_free_workers(Instant now, const Roster& free) {
  reviewed_at_ = now;
  free_ = free;
  free_pair_since_ = most_pairs(free) > 0 ? std::optional(free_pair_since_.value_or(now)) : std::nullopt;
  awaits_pair_ = free_pair_since_ && now - *free_pair_since_ < kLongestWaitForPair;
}

void Protection::review(Instant now, const Layout& layout, Load load) {
  if (context_.options.replicas == 1) return;
  const Roster free = free_workers(layout);
  Roster usable = free;
  std::ranges::copy_if(*layout.roster, std::back_inserter(usable), [&](const Member& one) { return is_usable(one); });
  possible_pairs_ = most_pairs(usable);
  const double filled = std::max(load.by_time, load.by_memory);
  needed_shards_ = std::size_t(std::ceil(filled / kMostLoadToFormPairs));
  decide_on_pairs(now, layout, load);
  note_free_workers(now, free);
  drains_are_blocked_ = false;

  const std::size_t shards = layout.shards->size();
  const bool lacks_pairs = wants_pairs_ && shards - count_unpaired(*layout.shards) < needed_shards_;
  const bool can_spare_one = filled <= kMostLoadToKeepPairs * double(shards - 1);
  pair_to_drain_ = lacks_pairs && can_spare_one ? find_partners_for(free, *layout.shards) : std::nullopt;
  if (wants_pairs_ || load.by_memory <= kMostLoadToKeepPairs * double(shards)) return;
  const auto shards_needed = std::size_t(std::ceil(load.by_memory / kMostLoadToFormPairs));
  const std::size_t coming = shards + count_usable_spares();
  pairs_to_split_ = std::max(pairs_to_split_, shards_needed - std::min(shards_needed, coming));
}

void Protection::drain_unpaired(const ReplicaSets& shards, std::span<partition::WorkerCapacity> capacities) const {
  if (!wants_pairs_ || in_doubt_since_) return;
  // The last survivor can be paired only once it is free, so the rest may be one shard short meanwhile.
  const std::size_t enough = std::clamp<std::size_t>(needed_shards_, 1, possible_pairs_) - 1;
  const std::size_t fewest = std::max({enough, count_staying(capacities) / 2, std::size_t{1}});
  for (std::size_t at = 0, staying = count_staying(capacities); at < shards.size() && staying > fewest; ++at) {
    if (!shards[at].is_pair() && !std::exchange(capacities[at].leaving, true)) --staying;
  }
  if (count_staying(capacities) < capacities.size()) return;
  for (partition::WorkerCapacity& shard : capacities) shard.leaving = shard.id == pair_to_drain_;
}

void Protection::note_blocked_drains(const ReplicaSets& shards) {
  drains_are_blocked_ = true;
  if (in_doubt_since_ || awaits_pair_) return;
  const u32 unpaired = count_unpaired(shards);
  if (needs_restart_ || !wants_pairs_ || unpaired == 0 || possible_pairs_ <= shards.size() - unpaired) return;
  // The ticks rest until the restart, which is in vain if no new partner can load.
  needs_restart_ = free_.empty() || std::ranges::any_of(free_, [&](const Member& worker) {
                     return paths_.to_stores(reviewed_at_, worker, context_.detector) == PathTests::Reach::some;
                   });
}

void Protection::propose(Instant now, Entry& entry) {
  for (const ReplicaSet& shard : *context_.schedule().newest().shards) {
    if (!shard.is_pair()) continue;
    const auto may_leave = [&](const Member* replica) {
      const WorkerHeartbeat* heartbeat = context_.detector.heartbeat_of(*replica);
      const Member& partner = *shard.partner_of(replica->id);
      if (!drains_are_blocked_ || heartbeat == nullptr || !heartbeat->leaving || !is_usable(partner)) return false;
      // The partner may have failed just before the request, so it must be heard again afterwards.
      const Instant since = leaving_since_.try_emplace(replica->incarnation, now).first->second;
      return context_.detector.workers().at(partner.id).heartbeat_at > since;
    };
    const auto leaver = std::ranges::find_if(shard.members, may_leave);
    if (leaver != shard.members.end()) {
      drop_replica(**leaver, "is leaving, and no other shard can take its ranges", entry, context_.effects);
    } else if (pairs_to_split_ > 0 && is_usable(*shard.members.front()) && is_usable(*shard.members.back())) {
      drop_replica(*shard.members.back(), "is needed to share the load", entry, context_.effects);
      --pairs_to_split_;
    }
  }
  pairs_to_split_ = 0;
}

}  // namespace tickgrid::protocol
