#include "protocol/coordinator/rollback_limit.hpp"

#include <fmt/format.h>

namespace tickgrid {
namespace {

constexpr Duration kFirstHalt = 30s;
constexpr u32 kMostDoublings = 7;

}  // namespace

void RollbackLimit::hear(const WorkerBeat& beat) {
  if (beat.generation == context_.schedule().generation() && beat.whole_tick && context_.is_needed(beat.member))
    loaded_.insert(beat.member.id);
}

void RollbackLimit::count(Instant now, const Entry& entry) {
  const Schedule& schedule = context_.schedule();
  const Records* published = find_change<Records>(entry.books);
  const Tick tick =
      1 + std::max(context_.books().highest_recorded, published != nullptr ? published->records.back().tick : kNoTick);
  if (failures_.tick != tick) reset();
  // A worker that dies while it loads, or in a replay well before that tick, has died of something else.
  if (!context_.begun() || schedule.horizon() <= tick) return;
  if (failures_.tick == tick && failures_.generation == schedule.generation()) return;

  const Roster& roster = *schedule.layout_at(tick).roster;
  // A short replay may be over before any heartbeat has told of it.
  const Tick first_tick = schedule.generation_first_tick();
  const bool all_loaded = first_tick == 0 || published != nullptr || schedule.recorded() >= first_tick;
  const auto lost = std::ranges::find_if(roster, [&](const Member& member) {
    return (all_loaded || loaded_.contains(member.id)) && context_.roll.is_dead(member);
  });
  if (lost == roster.end()) return;
  failures_ = {tick, schedule.generation(), lost->id, failures_.count + 1};
  failed_at_ = now;
  if (halts(now)) context_.effects.error("rollback_limit_reached", describe());
}

void RollbackLimit::propose(Entry& entry) const {
  if (!is_logged()) entry.books.emplace_back(failures_);
}

bool RollbackLimit::halts(Instant now) const {
  return failures_.count >= kMostAttempts && now < failed_at_ + halt_length();
}

Duration RollbackLimit::halt_length() const {
  return kFirstHalt * (1 << std::min(failures_.count - kMostAttempts, kMostDoublings));
}

std::string RollbackLimit::describe() const {
  return fmt::format(
      "tick {} has been rolled back {} times in a row, last for the loss of worker {}; see whether the model crashes "
      "in that worker's log, then run `tickgrid resume`; otherwise it is tried again after {} s",
      failures_.tick, failures_.count, raw(failures_.worker), halt_length() / 1s);
}

}  // namespace tickgrid
