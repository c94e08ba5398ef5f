#pragma once

#include <atomic>
#include <map>

#include "grid/shard.hpp"
#include "protocol/job_handle.hpp"
#include "protocol/worker/context.hpp"

namespace tickgrid::protocol {

/// Holds queries until the worker has the cells of their tick, has jobs capture their windows, and bounds what that
/// costs.
///
/// Memory: a window is counted before it is copied, and all unsent answers together fit in the budget.
/// Time: queries may use the time until the next tick is due, and kMostTickDelay beyond it. Large windows come last,
/// and get only kMostLargeWindowTime of that. A capture is never interrupted, so either limit can be passed by one
/// batch of windows, which all threads share. A query that gets no time is deferred, and the gateway binds it to a
/// later tick.
class PendingQueries {
 public:
  static constexpr Duration kMostTickDelay = 15ms;
  static constexpr Duration kMostLargeWindowTime = 20ms;

  struct Budget {
    u64 unsent_bytes = 0;
    /// Negative if the next tick is overdue, and Duration::max() while there is none to step.
    Duration until_next_tick{};
    /// Whether the run is waiting for a checkpoint that leaves by the same link as the answers.
    bool shares_link = false;
    /// Set when the next tick may become ready at any moment.
    bool only_small_windows = false;
  };

  PendingQueries(const WorkerContext& context, Effects& effects, Tick earliest)
      : context_(context), effects_(effects), job_(effects), earliest_(earliest) {}

  void add(const Address& from, const Query& query);
  /// Starts a job that answers queries of `tick`, whose cells the shard holds, unless there are no queries, no time or
  /// no memory for one. Returns whether a job is running. The shard must not be changed until none is.
  bool capture(const std::shared_ptr<const grid::Shard>& shard, Tick tick, Budget budget);
  void handle(JobOutput& output);
  void handle(const JobDone& done) { job_.ends(done); }
  void handle(const LinkBroken& broken);
  bool has_query_for(Tick tick) const { return !waiting_.empty() && waiting_.begin()->first.tick == tick; }
  /// The worker is about to overwrite this tick. Queries that still wait for it are told so.
  void leave(Tick tick);

 private:
  /// All owners serve queries in this order, so that they agree on which to answer when they cannot answer all.
  struct Key {
    Tick tick = 0;
    bool large = false;
    Duration negated_priority{};
    u64 request = 0;
    Address from;

    friend auto operator<=>(const Key&, const Key&) = default;
  };

  struct Waiting {
    Query query;
    std::optional<u64> rows;  ///< once counted
  };

  /// What queries have cost since the worker reached this boundary.
  struct Spent {
    Duration tick_delay{};
    Duration on_large_windows{};
    Duration tick_delay_by_large_windows{};
  };

  using WaitingMap = std::map<Key, Waiting>;

  /// Charges the time that a job took to this boundary's budget.
  void charge(bool large, Duration took);
  void reply(const Key& key, QueryPart part);
  /// Tells the gateway that there was no time for the first waiting query.
  void defer_first(Tick earliest);

  const WorkerContext& context_;
  Effects& effects_;
  JobHandle job_;
  Tick earliest_;
  WaitingMap waiting_;
  /// The rows that have been sent for this tick, by gateway and request, with their epoch. A gateway repeats a query
  /// until the rows have all come, and a second copy would only hold up the next answer.
  std::map<std::pair<Address, u64>, Epoch> answered_;
  /// The running job's queries, and how long after its start the next tick was due.
  std::vector<WaitingMap::iterator> capturing_;
  Duration until_next_tick_{};
  Spent spent_;
  std::shared_ptr<std::atomic<u64>> unsent_bytes_ = std::make_shared<std::atomic<u64>>(0);
};

}  // namespace tickgrid::protocol
