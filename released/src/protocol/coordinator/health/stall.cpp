#include "protocol/coordinator/health/stall.hpp"

#include <fmt/format.h>

namespace tickgrid::protocol {
namespace {

HaltReason stalled(std::string text) { return {HaltReason::Kind::stalled, std::move(text)}; }
HaltReason waiting_for_stores(std::string text) { return {HaltReason::Kind::waiting_for_stores, std::move(text)}; }

/// A recent entry may be on its way, and so may the heartbeat that tells of it.
bool lacks_old_entry(Instant now, const StoredLog& log, const WorkerHeartbeat& heartbeat) {
  const auto lacking = log.links_after(heartbeat.position.index);
  return !lacking.empty() && lacking.front().committed_at < now - kDeadAfter;
}

/// No worker waits for one that is further ahead, so the cause lies with a worker that has stepped the fewest ticks.
Stall blame_a_worker(Instant now, const LeaderContext& context, const Publisher& publisher) {
  const Tick next = publisher.tick() + 1;
  const auto progress = [](const WorkerHeartbeat& heartbeat) {
    const Activity& activity = heartbeat.activity;
    return std::tuple(activity.stepped, !activity.is_blocked, activity.awaits_forwarder);
  };
  const WorkerHeartbeat* last = nullptr;
  for (const ReplicaSet& shard : *context.schedule().layout_at(next).shards) {
    const WorkerHeartbeat* first = nullptr;
    for (const Member* replica : shard.members) {
      const WorkerHeartbeat* heartbeat = context.current_heartbeat(*replica);
      if (heartbeat == nullptr || lacks_old_entry(now, context.log, *heartbeat)) continue;
      if (first == nullptr || progress(*heartbeat) > progress(*first)) first = heartbeat;
    }
    if (first == nullptr)
      return {stalled(fmt::format("worker {} does not hear the leader", raw(shard.members.front()->id))), true};
    if (last == nullptr || progress(*first) < progress(*last)) last = first;
  }
  ensure(last != nullptr, "a roster is empty");
  if (last->activity.stepped < next) {
    const std::string text = fmt::format("worker {} {}", raw(last->member.id), last->activity.text);
    const bool is_loading = last->phase == WorkerHeartbeat::Phase::loading;
    return {is_loading ? waiting_for_stores(text) : stalled(text), last->activity.is_blocked};
  }
  // A branch's reports come together, and its head is the first of them.
  const std::vector<const Member*> missing = publisher.reports().missing_replicas(next);
  if (missing.empty())
    return {stalled(fmt::format("the leader is waiting for the reports of the ticks before {}", next)), true};
  return {stalled(fmt::format("the reports of tick {} do not reach the leader by way of worker {}", next,
                              raw(missing.front()->id))),
          true};
}

/// Why the leader does not seal the next tick.
HaltReason explain_missing_seal(const LeaderContext& context, const LogLossGuard& loss_guard,
                                const Checkpoints& checkpoints, const LeaderModel& model, const Sealer& sealer) {
  if (const std::vector<u32> behind = loss_guard.stores_behind(); !behind.empty())
    return waiting_for_stores(
        fmt::format("the leader is waiting for these stores to sync the log: {}", fmt::join(behind, ", ")));
  for (const Member& member : *context.schedule().newest().roster) {
    if (context.detector.heartbeat_of(member) == nullptr)
      return stalled(fmt::format("the leader does not hear worker {}", raw(member.id)));
    const WorkerHeartbeat* heartbeat = context.current_heartbeat(member);
    if (heartbeat != nullptr && heartbeat->phase == WorkerHeartbeat::Phase::loading)
      return waiting_for_stores(fmt::format("worker {} {}", raw(member.id), heartbeat->activity.text));
  }
  if (std::string wait = model.describe_wait(); !wait.empty()) return stalled(wait);
  if (sealer.awaits_plan())
    return stalled(fmt::format("the leader is planning which workers hold the tiles of tick {}",
                               context.schedule().horizon() + 1));
  // A run that is to pause, to end or to be spread over more memory saves first.
  if (std::string wait = checkpoints.describe_wait(); !wait.empty()) return waiting_for_stores(wait);
  return stalled(fmt::format("the workers are waiting for coordinator {} to seal tick {}", raw(context.options.id),
                             context.schedule().horizon() + 1));
}

}  // namespace

std::optional<Stall> find_stall(Instant now, const LeaderContext& context, const Publisher& publisher,
                                const LogLossGuard& loss_guard, const Checkpoints& checkpoints,
                                const LeaderModel& model, const Sealer& sealer) {
  const Duration waited = now - publisher.published_at();
  if (waited <= kExplainStallAfter + context.options.period) return std::nullopt;
  Stall stall = publisher.tick() < context.rest_tick() || context.schedule().awaits_commit()
                    ? blame_a_worker(now, context, publisher)
                    : Stall{explain_missing_seal(context, loss_guard, checkpoints, model, sealer)};
  stall.is_unusual = waited > kExplainStallAfter + 2 * (context.options.period + publisher.interval());
  return stall;
}

std::string explain_missing_state(Instant now, const LeaderContext& context, const Publisher& publisher) {
  if (now - publisher.published_at() <= kExplainStallAfter) return {};
  const auto holds_tick = [&](const Member* replica) {
    const WorkerHeartbeat* heartbeat = context.current_heartbeat(*replica);
    return heartbeat != nullptr && heartbeat->whole_tick >= context.rest_tick();
  };
  for (const ReplicaSet& shard : *context.schedule().newest().shards) {
    if (std::ranges::any_of(shard.members, holds_tick)) continue;
    const WorkerHeartbeat* heartbeat = context.current_heartbeat(*shard.members.front());
    return fmt::format("worker {} {}", raw(shard.members.front()->id),
                       heartbeat != nullptr ? heartbeat->activity.text : "does not hear the leader");
  }
  return {};
}

}  // namespace tickgrid::protocol
