#pragma once

#include "protocol/coordinator/health/suspicion.hpp"
#include "protocol/coordinator/recovery/patience.hpp"
#include "protocol/coordinator/recovery/rebuild_plan.hpp"
#include "protocol/coordinator/ticks/sealer.hpp"

namespace tickgrid::protocol {

/// With one replica, has the shards of lost workers rebuilt, so that the generation can go on.
///
/// Nothing more is sealed meanwhile. A crew replays the shards, and then steps the sealed ticks in the lost workers'
/// places, so no survivor goes back. Once those are published, one entry gives each member the part that it holds.
/// Until then the log hears nothing, so a mere suspicion is reason enough to begin, and a new leader simply begins
/// again. See journal/the-crew-keeps-it.md.
class Rebuilds {
 public:
  /// See RebuildGrounds::stored_parts.
  using StoredParts = std::function<const std::map<WorkerId, PartStored>*()>;

  Rebuilds(const LeaderContext& context, Quarantine& quarantine, const Publisher& publisher, const Sealer& sealer,
           StoredParts stored_parts)
      : context_(context),
        quarantine_(quarantine),
        publisher_(publisher),
        sealer_(sealer),
        stored_parts_(std::move(stored_parts)),
        suspicion_(context, publisher) {}

  /// Begins, repeats or gives up a rebuild. The run cannot go on with the `blockers`, any more than with the dead.
  void review(Instant now, const Roster& blockers);
  /// When a review is next needed, if that is soon.
  Instant next_review() const { return next_review_; }
  /// Returns whether a review is due at once.
  bool handle(Instant now, const RebuildProgress& progress);
  void abandon(std::string_view why);
  /// Logs why no rebuild has begun, if a worker is lost.
  void explain_rollback() const;

  bool is_under_way() const { return attempt_ || is_put_off_; }
  bool covers(const Member& worker) const;
  /// Whether the others have gone on in a way that the worker cannot follow.
  bool is_passed_over(const Member& worker) const { return passed_over_.contains(worker.incarnation); }
  bool holds_horizon() const { return attempt_.has_value(); }
  /// The helpers that no tree brings the schedule: the idle ones, and the lost workers' children.
  Roster unreached_helpers() const;
  /// Whether an attempt has begun since the last call.
  bool take_beginning() { return std::exchange(has_begun_, false); }
  /// The lost workers' reports of the ticks that the crew has stepped since the last call.
  std::vector<Report> take_reports();
  /// The helpers keep the tables and the frames that they need only while no later tick than this is recorded.
  Tick last_tick_to_record() const;
  /// Why the ticks stand still, unless the workers are only suspected, or are still stepping.
  HaltReason describe() const;

  /// Whether the crew holds all that was lost, and every sealed tick is published.
  bool is_ready() const;
  /// Gives the crew what it holds. The entry must record those ticks first, and change no roster besides.
  void propose(Entry& entry);
  /// That entry is in the log.
  void committed();

 private:
  struct Helper {
    Member member;
    u64 steps = 0;
    std::optional<grid::TickSummary> summary;
    std::vector<std::vector<ShardResult>> results;
    bool is_done = false;
    /// To the order as it is now.
    bool has_answered = false;
    /// It is in the crew, or an order by way of its aggregator has gone unanswered.
    bool is_told_directly = false;
    /// It is in the crew, and has no shard.
    bool is_idle = false;
    /// When it first answered.
    Instant answered_at = kNever;
    /// For a member of the crew. Its link is not tested again before the last of these.
    bool has_loaded = false;
    std::vector<u32> unheard_members;
    Instant reported_at;
    Instant passes_until = Instant::min();
  };
  struct Attempt {
    RebuildPlan plan;
    std::map<Incarnation, Helper> helpers;
    /// The fingerprint of the order's last tick.
    std::optional<u64> original;
    /// Of how many later ticks the reports have been taken.
    std::size_t reported_ticks = 0;
    Roster unreached;
    /// The most that any member has reported: the tick that it has begun, and when after the order it ended each phase.
    Tick replaying = kNoTick;
    Duration loaded_after{};
    Duration replayed_after{};
    Instant begun_at;
    Instant ordered_at = begun_at;
    Instant progressed_at = begun_at;
    Instant verified_at;
    /// Whether the run cannot go on without it.
    bool is_needed = false;
    /// Set once it has failed.
    std::optional<Instant> ends_at;

    const RebuildOrder& order() const { return plan.order; }
    bool all(auto&& holds) const {
      return std::ranges::all_of(helpers, [&](const auto& helper) { return bool(std::invoke(holds, helper.second)); });
    }
    bool is_done() const { return all(&Helper::is_done); }
    /// How many ticks after the order's last the whole crew has stepped.
    std::size_t stepped_ticks() const;
  };

  /// Each in the order of the rosters. A worker is in only one of these.
  struct Losses {
    /// Dead, passed over, or blocking the run.
    Roster certain;
    Roster suspected;
    /// They have so slow a link that a hand-over through it would take longer.
    Roster slow;
  };

  void note_passed_over();
  bool may_model_be_crashing() const;
  Losses find_losses(Instant now, const Roster& blockers);
  /// Why no attempt may begin, whatever its plan. Empty if one may.
  std::string find_refusal() const;
  std::optional<RebuildPlan> plan_for(const Roster& lost, RebuildObstacle& obstacle) const;
  std::optional<RebuildPlan> choose_plan(const Losses& losses);
  void begin(Instant now, RebuildPlan chosen, const Losses& losses);
  /// Whether the machine is being emptied for its link, and that has also failed a test. Begins one if need be.
  bool has_slow_link(Instant now, const std::string& machine);
  void send_orders(bool is_repeat);
  void send_chunks(const Member& member, const Ranges& ranges) const;
  /// Why the attempt is of no more use, if it is not.
  std::string find_change(const Losses& losses) const;
  /// An idle member of the crew that it had better do without, or null.
  const Member* find_absent_member(Instant now) const;
  /// Those that still owe their work, and whose heartbeats have stopped.
  Roster silent_helpers() const;
  /// Those, and the ones that are late to answer the first order. All who were lost together are found in this way.
  Roster doubted_helpers(Instant now) const;
  /// Fails the attempt if a path within the crew is cut, or a member has a slow link, so that the next avoids those.
  void examine_links(Instant now);
  const Helper& member_at(u32 place) const;
  void supervise(Instant now, const Losses& losses);
  void avoid_path(const Member& sender, const std::string& failure);
  void verify(Instant now);
  void begin_live_ticks(Instant now);
  void fail_for_stall(Instant now);
  void fail(Instant now, const std::string& why, bool may_try_again);

  const LeaderContext& context_;
  Quarantine& quarantine_;
  const Publisher& publisher_;
  const Sealer& sealer_;
  StoredParts stored_parts_;
  Suspicion suspicion_;
  Patience patience_;
  PastTables past_tables_;
  std::optional<Attempt> attempt_;
  RebuildObstacle obstacle_;
  u64 orders_ = 0;
  bool is_being_logged_ = false;
  /// Workers are lost, but more are still being lost, or this process has started so lately that it may not have heard
  /// enough for a crew.
  bool is_put_off_ = false;
  bool has_begun_ = false;
  std::set<Incarnation> passed_over_;
  /// A crew has stepped ticks in their places. Ticks that are whole no longer speak for them, so they stay suspected
  /// until they have caught up, and have reported this tick.
  Roster stood_in_for_;
  Tick clearing_tick_ = kNoTick;
  Instant next_review_ = kNever;
  /// The last tick that every worker has reported.
  std::pair<Generation, Tick> stands_at_;
  Setbacks setbacks_;
  /// Once for each attempt, and twice if that has failed. A slow worker that has had its tries is drained.
  std::multiset<Incarnation> tried_slow_;
  /// The machines that are being emptied for their links though those have passed a test, and when the next is due.
  std::map<std::string, Instant> next_tests_;
};

}  // namespace tickgrid::protocol
