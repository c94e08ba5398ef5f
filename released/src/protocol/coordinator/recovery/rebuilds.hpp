#pragma once

#include "protocol/coordinator/health/suspicion.hpp"
#include "protocol/coordinator/recovery/rebuild_plan.hpp"
#include "protocol/coordinator/ticks/sealer.hpp"

namespace tickgrid::protocol {

/// With one replica, has the shards of lost workers rebuilt, so that the generation can go on.
///
/// The log hears nothing of a rebuild until the heirs hold their shards, and what was replayed adds up to the recorded
/// tick. Until then it can be given up at no cost, so a mere suspicion is reason enough to begin one, and a new leader
/// simply begins again. See journal/rebuild.md.
class Rebuilds {
 public:
  Rebuilds(const LeaderContext& context, Quarantine& quarantine, const Publisher& publisher, const Sealer& sealer)
      : context_(context),
        quarantine_(quarantine),
        publisher_(publisher),
        sealer_(sealer),
        suspicion_(context, publisher) {}

  /// Begins, repeats or gives up a rebuild. The run cannot go on with the `blockers`, any more than with the dead.
  void review(Instant now, const Roster& blockers);
  /// When a review is next needed, if that is soon.
  Instant next_review() const { return next_review_; }
  void handle(Instant now, const RebuildProgress& progress);
  void abandon(std::string_view why);
  /// Logs why no rebuild has begun, if a worker is lost.
  void explain_rollback() const;

  bool is_under_way() const { return attempt_ || awaits_heartbeats_; }
  bool covers(const Member& worker) const;
  /// The idle workers that have been sent an order since the last call. They need the schedule.
  Roster take_idle_helpers() { return std::exchange(idle_helpers_, {}); }
  /// The frames that the heirs will need are kept only while no later tick than this is recorded.
  Tick last_tick_to_record() const;
  /// Why the ticks stand still, unless the workers are only suspected, or are still stepping.
  HaltReason describe() const;

  /// Puts the heirs in their places, if they are ready. Returns whether it has. The entry must change no roster
  /// besides.
  bool propose(Entry& entry);
  /// That entry is in the log.
  void committed();

 private:
  struct Helper {
    Member member;
    u64 steps = 0;
    std::optional<grid::TickSummary> summary;
    bool has_answered = false;
    /// It is in the crew, and has no shard.
    bool needs_tables = false;
  };
  struct Attempt {
    RebuildOrder order;
    Roster lost;
    std::map<Incarnation, Helper> helpers;
    std::vector<PastTable> tables;
    /// The most that any member has reported: the tick that it has begun, and when after the order it ended each phase.
    Tick replaying = kNoTick;
    Duration loaded_after{};
    Duration replayed_after{};
    Instant begun_at;
    Instant ordered_at = begun_at;
    Instant progressed_at = begun_at;
    /// Whether the run cannot go on without it.
    bool is_needed = false;
    /// Set once it has failed.
    std::optional<Instant> ends_at;
    bool is_ready = false;
  };

  /// Each in the order of the rosters. A worker is in only one of these.
  struct Losses {
    /// Dead, or blocking the run.
    Roster certain;
    Roster suspected;
    /// They have so slow a link that a hand-over through it would take longer.
    Roster slow;
  };

  Losses find_losses(const Roster& blockers) const;
  std::optional<RebuildPlan> plan_for(const Roster& lost, std::string& obstacle) const;
  void begin(Instant now, const Losses& losses);
  void send_orders(bool is_first);
  /// Why the attempt is of no more use, if it is not.
  std::string find_change(const Losses& losses) const;
  /// An idle member of the crew that it had better do without, or null.
  const Member* find_absent_member(Instant now) const;
  /// Those that still owe their work, and whose heartbeats have stopped.
  Roster silent_helpers() const;
  void supervise(Instant now, const Losses& losses);
  void avoid_path(const Member& sender, const std::string& failure);
  void verify(Instant now);
  void fail(Instant now, const std::string& why, bool may_try_again);

  const LeaderContext& context_;
  Quarantine& quarantine_;
  const Publisher& publisher_;
  const Sealer& sealer_;
  Suspicion suspicion_;
  PastTables past_tables_;
  std::optional<Attempt> attempt_;
  std::string obstacle_;
  u64 orders_ = 0;
  bool is_being_logged_ = false;
  /// Workers are lost, and this process has started so lately that it may not have heard their heirs and the crew.
  bool awaits_heartbeats_ = false;
  Roster idle_helpers_;
  Instant next_review_ = kNever;
  /// How many attempts have failed while this was the published tick.
  std::pair<Generation, Tick> failed_at_;
  u32 failures_ = 0;
  /// The ends of each link that has broken in those attempts.
  Roster behind_cuts_;
  /// Nothing else watches the idle members of a crew, so after any trouble at this tick it has none.
  bool trusts_idle_ = true;
  /// Once for each attempt, and twice if that has failed. A slow worker that has had its tries is drained.
  std::multiset<Incarnation> tried_slow_;
};

}  // namespace tickgrid::protocol
