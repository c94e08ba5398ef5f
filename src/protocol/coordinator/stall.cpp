#include "protocol/coordinator/stall.hpp"

#include <fmt/format.h>

namespace tickgrid {
namespace {

/// Longer than it takes to notice a death, so that a stall is only reported when nobody has died.
constexpr Duration kStall = kDeadAfter + 1s;

/// A recent entry may be on its way, and so may the heartbeat that tells of it.
bool lacks_old_entry(Instant now, const StoredLog& log, const WorkerBeat& beat) {
  const auto lacking = log.links_after(beat.position.index);
  return !lacking.empty() && lacking.front().committed_at < now - kDeadAfter;
}

/// No worker waits for the step of one that is further on, so the cause lies with one that has stepped least.
Stall blame_a_worker(Instant now, const LeaderContext& context, const Publisher& publisher) {
  const Tick next = publisher.tick() + 1;
  const auto progress = [](const WorkerBeat& beat) {
    return std::pair(beat.activity.stepped, !beat.activity.is_blocked);
  };
  const WorkerBeat* last = nullptr;
  for (const Member& member : *context.schedule().layout_at(next).roster) {
    const WorkerBeat* beat = context.current_beat(member);
    if (beat == nullptr || lacks_old_entry(now, context.log, *beat))
      return {fmt::format("worker {} does not hear the leader", raw(member.id)), true};
    if (last == nullptr || progress(*beat) < progress(*last)) last = beat;
  }
  ensure(last != nullptr, "a roster is empty");
  if (last->activity.stepped < next)
    return {fmt::format("worker {} {}", raw(last->member.id), last->activity.text), last->activity.is_blocked};
  return {fmt::format("the reports of tick {} do not reach the leader by way of worker {}", next,
                      raw(publisher.awaited_reporter())),
          true};
}

/// Why the leader does not seal the next tick.
std::string explain_missing_seal(const LeaderContext& context, const Notary& notary, const Checkpoints& checkpoints,
                                 const LeaderModel& model, const Sealer& sealer) {
  if (const std::vector<u32> behind = notary.stores_behind(); !behind.empty())
    return fmt::format("the leader is waiting for these stores to sync the log: {}", fmt::join(behind, ", "));
  for (const Member& member : *context.schedule().newest().roster) {
    if (context.roll.beat_of(member) == nullptr)
      return fmt::format("the leader does not hear worker {}", raw(member.id));
  }
  if (std::string wait = model.describe_wait(); !wait.empty()) return wait;
  if (sealer.awaits_plan())
    return fmt::format("the leader is planning which workers hold the tiles of tick {}",
                       context.schedule().horizon() + 1);
  // A run that is to pause, to end or to be spread over more memory saves first.
  if (std::string wait = checkpoints.describe_wait(); !wait.empty()) return wait;
  return fmt::format("the workers are waiting for coordinator {} to seal tick {}", raw(context.options.id),
                     context.schedule().horizon() + 1);
}

}  // namespace

std::optional<Stall> find_stall(Instant now, const LeaderContext& context, const Publisher& publisher,
                                const Notary& notary, const Checkpoints& checkpoints, const LeaderModel& model,
                                const Sealer& sealer) {
  const Duration waited = now - publisher.published_at();
  if (waited <= kStall + context.options.period) return std::nullopt;
  Stall stall = publisher.tick() < context.rest_tick() || context.schedule().awaits_commit()
                    ? blame_a_worker(now, context, publisher)
                    : Stall{explain_missing_seal(context, notary, checkpoints, model, sealer)};
  stall.is_unusual = waited > kStall + 2 * (context.options.period + publisher.interval());
  return stall;
}

std::string explain_missing_state(Instant now, const LeaderContext& context, const Publisher& publisher) {
  if (now - publisher.published_at() <= kStall) return {};
  for (const Member& member : *context.schedule().newest().roster) {
    const WorkerBeat* beat = context.current_beat(member);
    if (beat == nullptr) return fmt::format("worker {} does not hear the leader", raw(member.id));
    if (beat->whole_tick < context.rest_tick()) return fmt::format("worker {} {}", raw(member.id), beat->activity.text);
  }
  return {};
}

}  // namespace tickgrid
