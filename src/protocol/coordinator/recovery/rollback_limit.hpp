#pragma once

#include <unordered_map>

#include <map>

#include "protocol/coordinator/context.hpp"

namespace tickgrid::protocol {

/// Halts a run in which one generation after another loses a worker before it has published a new tick. That happens
/// when the model crashes in that tick, or when a worker is killed for its memory while it loads or replays.
/// The count is kept in the log, so that it outlives a leader.
///
/// A run of unrelated failures can look the same, and must not need an operator. So the halt ends by itself, with one
/// more attempt, after a time that doubles with each. An operator's `resume` ends it at once.
///
/// A run that is to end does not wait. It tries the tick with no later one sealed, since a crash in the next tick can
/// take this one's report with it. Then it gives the tick up, and replays the published ones to save them. If that
/// fails too, it ends on the tick that is saved.
///
/// A machine that is leaving has only its grace, so each crash may be the last. Once a tick has failed twice, such a
/// run saves the recorded ticks first. It then tries each further tick by itself, and saves it before it tries the
/// next.
class RollbackLimit {
 public:
  static constexpr u32 kMostAttempts = 5;

  RollbackLimit(const LeaderContext& context, Instant now)
      : context_(context), failures_(context.metadata().failures), failed_at_(now) {}

  void restart() {
    whole_ticks_.clear();
    idle_leavers_.clear();
  }
  void hear(const WorkerHeartbeat& heartbeat);

  /// Counts this generation as a failed attempt, if it is one. The entry must already have its records. The time for
  /// which the run has already stood, as when no entry could be written, is part of the halt.
  /// No tick through `reserve_through` is to blame, since each is whole.
  void count(Instant now, Instant stands_since, Tick reserve_through, const Entry& entry);
  /// Starts the count again from 0.
  void reset();
  void note_ending(bool is_ending, bool do_workers_leave);
  /// Adds any change to the entry.
  void propose(Entry& entry) const;
  bool is_logged() const { return failures_ == context_.metadata().failures; }

  /// Whether a tick has failed so often that the model may be what crashes.
  bool suspects_model() const;
  /// Whether this worker has only just begun to leave, so that the rest of the cluster may be about to follow.
  bool may_lead_departure(Instant now, const Member& leaver);
  /// Whether no new generation may start.
  bool halts(Instant now) const;
  std::string describe() const;
  /// The tick that an ending run has given up, and that must not be sealed.
  std::optional<Tick> barrier() const;
  /// That, or the tick after the one that has its last attempt.
  std::optional<Tick> furthest_horizon() const;
  /// Whether an ending run cannot even replay the ticks before that one.
  bool has_given_up_replay() const;

 private:
  Duration halt_length() const;

  const LeaderContext& context_;
  /// The count as it will be once the next entry is in the log.
  FailedAttempts failures_;
  Instant failed_at_;
  /// While the run is ending: the count at which it gives up the tick.
  std::optional<u32> gives_up_at_;
  /// Whether each tick is saved before the next is tried.
  bool saves_each_tick_ = false;
  /// Since when each has been asked about, in this generation.
  std::map<WorkerId, Instant> idle_leavers_;
  /// The last tick that each worker has said that it holds whole, in this generation.
  std::unordered_map<WorkerId, Tick> whole_ticks_;
};

}  // namespace tickgrid::protocol
