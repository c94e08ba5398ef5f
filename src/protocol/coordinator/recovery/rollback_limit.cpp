#include "protocol/coordinator/recovery/rollback_limit.hpp"

#include <fmt/format.h>

#include "base/backoff.hpp"
#include "protocol/timing/recovery.hpp"

namespace tickgrid::protocol {
namespace {

constexpr Backoff kHalts{.first = kFirstRollbackBackoff, .most_doublings = 7};
constexpr u32 kMostLastReplays = 3;
/// One failure is more likely a lost machine than the model, and to save each tick would then only waste the grace.
constexpr u32 kFailuresOfACrashingModel = 2;
/// When a scheduler stops every machine, the leader has heard of all their signals this long after the first.
constexpr Duration kSignalsAreHeardIn = 2500ms;

}  // namespace

void RollbackLimit::hear(const WorkerHeartbeat& heartbeat) {
  if (heartbeat.generation == context_.schedule().generation() && heartbeat.whole_tick &&
      context_.is_needed(heartbeat.member))
    whole_ticks_[heartbeat.member.id] = *heartbeat.whole_tick;
}

void RollbackLimit::count(Instant now, Instant stands_since, Tick reserve_through, const Entry& entry) {
  const Schedule& schedule = context_.schedule();
  const Records* published = find_change<Records>(entry.metadata);
  const Tick tick = 1 + std::max({context_.metadata().highest_recorded, schedule.recorded(),
                                  published != nullptr ? published->records.back().tick : kNoTick});
  if (failures_.tick < tick) reset();
  if (!context_.begun() || (failures_.tick >= tick && failures_.generation == schedule.generation())) return;

  // A worker that dies in a paused or finished run, having loaded and replayed everything, was not attempting anything.
  const auto was_at_rest = [&](const Member& member) {
    const auto whole = whole_ticks_.find(member.id);
    return schedule.horizon() <= tick && whole != whole_ticks_.end() && whole->second >= tick - 1;
  };
  const Roster& roster = *schedule.layout_at(std::min(tick, schedule.horizon())).roster;
  const auto lost = std::ranges::find_if(roster, [&](const Member& member) {
    return context_.detector.is_dead(member) && !context_.has_sound_partner(member) && !was_at_rest(member);
  });
  if (lost == roster.end()) return;
  const Tick failing = std::max({tick, reserve_through + 1, failures_.count > 0 ? failures_.tick : tick});
  const bool was_given_up = barrier().has_value();
  failures_ = {failing, schedule.generation(), lost->id, failures_.count + 1};
  failed_at_ = std::min(now, stands_since);
  // That attempt may have failed in a later tick, or in the replay before its save, so it is not the last.
  if (schedule.horizon() > failing + 1 || (saves_each_tick_ && schedule.horizon() <= failing && !was_given_up))
    gives_up_at_.reset();
  if (halts(now)) context_.effects.error("rollback_limit_reached", describe());
}

void RollbackLimit::reset() {
  failures_.count = 0;
  gives_up_at_ = saves_each_tick_ ? std::optional(1U) : std::nullopt;
}

bool RollbackLimit::suspects_model() const { return saves_each_tick_ || failures_.count >= kFailuresOfACrashingModel; }

bool RollbackLimit::may_lead_departure(Instant now, const Member& leaver) {
  return now < idle_leavers_.try_emplace(leaver.id, now).first->second + kSignalsAreHeardIn;
}

void RollbackLimit::note_ending(bool is_ending, bool do_workers_leave) {
  saves_each_tick_ = is_ending && do_workers_leave && suspects_model();
  if (!is_ending) return gives_up_at_.reset();
  const u32 last = std::max(failures_.count + 1, saves_each_tick_ ? 0 : kMostAttempts);
  gives_up_at_ = std::min(gives_up_at_.value_or(last), last);
}

std::optional<Tick> RollbackLimit::barrier() const {
  return gives_up_at_ && failures_.count >= *gives_up_at_ ? std::optional(failures_.tick) : std::nullopt;
}

std::optional<Tick> RollbackLimit::furthest_horizon() const {
  if (saves_each_tick_ && !barrier()) return std::max(failures_.tick, context_.state().saved_tick() + 2);
  return failures_.count + 1 == gives_up_at_ ? std::optional(failures_.tick + 1) : barrier();
}

bool RollbackLimit::has_given_up_replay() const {
  return gives_up_at_ && failures_.count >= *gives_up_at_ + kMostLastReplays;
}

void RollbackLimit::propose(Entry& entry) const {
  if (!is_logged()) entry.metadata.emplace_back(failures_);
}

bool RollbackLimit::halts(Instant now) const {
  if (gives_up_at_) return has_given_up_replay();
  return failures_.count >= kMostAttempts && now < failed_at_ + halt_length();
}

Duration RollbackLimit::halt_length() const { return kHalts.after(failures_.count - kMostAttempts); }

std::string RollbackLimit::describe() const {
  return fmt::format(
      "tick {} has been rolled back {} times in a row, last for the loss of worker {}; see in that worker's log "
      "whether the model crashes or the worker is killed for its memory, then run `tickgrid resume`; otherwise it is "
      "tried again after {} s",
      failures_.tick, failures_.count, raw(failures_.worker), halt_length() / 1s);
}

}  // namespace tickgrid::protocol
