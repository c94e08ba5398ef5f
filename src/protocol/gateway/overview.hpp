#pragma once

#include "protocol/gateway/timings.hpp"

namespace tickgrid::protocol::gateway {

/// A summary of the run. It is cheap to copy, whatever the number of workers.
struct Overview {
  /// The leader's status, amended if this gateway has raised an alarm or has lost touch with the leader.
  Status status;
  RunId run{};  ///< 0 until a leader has been heard
  Intent intent = Intent::run;
  u64 stop_id = 0;                     ///< 0 unless the intent is to stop
  std::optional<LogIndex> last_order;  ///< nothing until the log is known
  std::string alarm;
  std::optional<CoordinatorId> leader;
  Term term{};
  Generation generation{};
  Epoch epoch{};
  /// The highest tick of any generation, so it never goes back. None while that is not known.
  Tick tick = kNoTick;
  /// No client can have seen a later tick, at this gateway or another, and no later one is due by the wall clock that
  /// the run follows. It is beyond `tick` while the run replays or catches up.
  Tick present_tick = kNoTick;
  Tick saved_tick = kNoTick;
  /// The log has a later one, which the stores have yet to witness.
  bool save_pending = false;
  Tick horizon = kNoTick;
  Tick highest_recorded = kNoTick;
  Tick highest_runnable = kNoTick;
  /// The builds that have computed the run. Empty until a leader has been heard.
  std::vector<Build> builds;
  u64 cells = 0;  ///< in `tick`
  /// Of the status's tick, if this gateway has timed that.
  std::optional<Duration> reserve;
  /// Each may be null.
  std::shared_ptr<const Roster> roster;
  std::shared_ptr<const TickTiming> timing;
  /// Null unless `timing` is missing or out of date.
  std::shared_ptr<const std::vector<WorkerFigures>> figures;
  std::shared_ptr<const TickTiming> previous_timing;

  /// How many of the roster's shards lack a replica. It is 0 in a run with one replica.
  u32 unprotected_shards = 0;

  u64 moves = 0;
  u64 slow_ticks = 0;
  u64 waiting_queries = 0;
  Rebindings rebound_queries;
  std::optional<Origin> origin;
  Tick first_tick = 0;  ///< see RunMetadata::first_published_tick()
  std::size_t store_count = 0;
  /// The tick and the bytes of each checkpoint that is kept for going back to.
  std::vector<std::pair<Tick, u64>> kept;
};

}  // namespace tickgrid::protocol::gateway
