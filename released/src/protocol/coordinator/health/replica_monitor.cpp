#include "protocol/coordinator/health/replica_monitor.hpp"

#include <fmt/format.h>

namespace tickgrid::protocol {
namespace {

/// Nothing newer than a laggard's tick can be saved, so even one that is doing well is not waited for beyond this.
constexpr Duration kLongestLagInCatchingUp = 20s;
/// Healthy machines differ by a factor of two.
constexpr Tick kMostTimesSlower = 3;

/// Whether it is waiting for another machine, whose link is known to be slow.
bool awaits_slow_link(const LeaderContext& context, const Member& replica) {
  const auto is_slow = [&](WorkerId sender) {
    const auto heard = context.detector.workers().find(sender);
    if (heard == context.detector.workers().end()) return false;
    const std::string& machine = heard->second.heartbeat.member.machine;
    return machine != replica.machine && context.quarantine.doubts_link_of(machine);
  };
  const WorkerHeartbeat* heartbeat = context.current_heartbeat(replica);
  return heartbeat != nullptr && !context.quarantine.doubts_link_of(replica.machine) &&
         std::ranges::any_of(heartbeat->activity.awaited_workers, is_slow);
}

}  // namespace

void drop_replica(const Member& replica, std::string_view why, Entry& entry, Effects& effects) {
  effects.warn("dropping_replica",
               fmt::format("worker {} {}; shard {} is unprotected", raw(replica.id), why, raw(replica.shard)));
  entry.schedule.emplace_back(Drop{replica.id});
}

bool ReplicaMonitor::propose(Instant now, Entry& entry) {
  std::set<WorkerId> dropped;
  const auto drop = [&](const Member& replica, std::string_view why) {
    if (dropped.insert(replica.id).second) drop_replica(replica, why, entry, context_.effects);
  };
  for (const Roster* roster : context_.schedule().rosters()) {
    for (const Member& replica : *roster) {
      if (!context_.can_go_on(replica) && context_.has_sound_partner(replica))
        drop(replica, context_.detector.is_dead(replica) ? "is gone" : "has run out of memory");
    }
  }
  // Others may only be waiting for the one that is furthest behind, so they get their time again once it is dropped.
  const Duration lag = measure_lag(now);
  const bool lags = lag > longest_lag(now);
  if (const Member* laggard = lags && dropped.empty() ? furthest_behind() : nullptr) {
    drop(*laggard, "has fallen behind its partner");
    // A replica that was merely frozen may join again at once. One that is running, but cannot keep up, would only lag
    // again.
    if (context_.detector.was_heard_lately(*laggard) && !awaits_slow_link(context_, *laggard))
      quarantine_.add_laggard(now, *laggard);
  }
  if (!dropped.empty()) published_at_.clear();
  return !dropped.empty();
}

Duration ReplicaMonitor::measure_lag(Instant now) {
  running_time_ += std::min(now - std::exchange(looked_at_, now), kHeartbeatInterval);
  const Generation generation = context_.schedule().generation();
  progress_.push_back({running_time_, publisher_.tick(), publisher_.recorded()});
  while (progress_.front().at < running_time_ - kDropLaggardAfter) progress_.pop_front();
  published_at_.try_emplace({generation, publisher_.tick()}, running_time_);
  published_at_.erase(published_at_.begin(), published_at_.upper_bound({generation, publisher_.recorded()}));
  return published_at_.empty() ? Duration{} : running_time_ - published_at_.begin()->second;
}

/// A run that is behind steps as fast as it can, and then the slower replica of a pair loses ground though it is sound.
/// Afterwards it needs time to make that up.
bool ReplicaMonitor::are_catching_up(Instant now) const {
  const TickClock& clock = publisher_.clock();
  if (!clock.running() || context_.options.period == Duration{}) return false;
  const Progress& before = progress_.front();
  const Tick agreed = publisher_.recorded() - before.recorded;
  if (agreed <= 0) return false;
  const bool run_is_behind = now > clock.due(publisher_.tick() + 2);
  return run_is_behind ? kMostTimesSlower * agreed >= publisher_.tick() - before.published
                       : (agreed - 1) * clock.period() > running_time_ - before.at;
}

Duration ReplicaMonitor::longest_lag(Instant now) const {
  const auto waits = [](const auto& worker) { return worker.second.heartbeat.waits_for_replicas; };
  const bool holds_up_ticks = std::ranges::any_of(context_.detector.workers(), waits);
  if (!holds_up_ticks && are_catching_up(now)) return kLongestLagInCatchingUp;
  return (holds_up_ticks ? kDropBlockingLaggardAfter : kDropLaggardAfter) + 2 * publisher_.interval();
}

const Member* ReplicaMonitor::furthest_behind() const {
  const auto stepped = [&](const Member* replica) {
    const WorkerHeartbeat* heartbeat = context_.current_heartbeat(*replica);
    return heartbeat != nullptr ? heartbeat->activity.stepped : kNoTick;
  };
  const std::vector<const Member*> missing = publisher_.reports().missing_replicas(publisher_.recorded() + 1);
  if (missing.empty()) return nullptr;
  const Member* last = *std::ranges::min_element(missing, {}, stepped);
  return context_.has_sound_partner(*last) ? last : nullptr;
}

}  // namespace tickgrid::protocol
