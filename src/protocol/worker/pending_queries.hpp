#pragma once

#include <map>

#include "grid/tiles.hpp"
#include "protocol/worker/context.hpp"

namespace tickgrid {

/// Holds queries until the worker is at the boundary after their tick, and bounds what they cost it there.
///
/// Memory: a window is counted before it is copied, and all unsent answers together fit in the budget.
/// Time: queries may use the time until the next tick is due, and kMostTickDelay beyond it. Large windows come last,
/// and get only kMostLargeWindowTime of that. A capture is never interrupted, so either limit can be passed by one
/// capture. A query that gets no time is told that it is late, and the gateway binds it to a later tick.
class PendingQueries {
 public:
  static constexpr Duration kMostTickDelay = 15ms;
  static constexpr Duration kMostLargeWindowTime = 20ms;

  struct Budget {
    u64 unsent_bytes = 0;
    /// Negative if the next tick is overdue, and Duration::max() while there is none to step.
    Duration until_next_tick{};
  };

  PendingQueries(const WorkerContext& context, Effects& effects, Tick earliest)
      : context_(context), effects_(effects), earliest_(earliest) {}

  void add(const Address& from, const Query& query);
  /// Answers queries of `tick`, which the tiles hold whole, for about a millisecond. Returns false if it has stopped
  /// sooner, for lack of queries, time or memory.
  bool answer_some(const Tiles& tiles, Tick tick, Budget budget);
  bool has_query_for(Tick tick) const { return !waiting_.empty() && waiting_.begin()->first.tick == tick; }
  /// The worker is about to overwrite this tick. Queries that still wait for it are told so.
  void leave(Tick tick);

 private:
  /// All owners serve queries in this order, so that they agree on which to answer when they cannot answer all.
  struct Key {
    Tick tick = 0;
    bool large = false;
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

  /// Nothing if the query has to wait until earlier answers have been sent.
  std::optional<QueryPart> answer(Waiting& waiting, const Tiles& tiles, u64 budget_bytes);
  /// Books `took`, which began when the next tick was due in `until_next_tick`.
  void charge(bool large, Duration took, Duration until_next_tick);
  /// The same rows, for which `bytes` count as unsent for as long as anybody holds them.
  Bytes track(Bytes rows, u64 bytes);
  void reply(const Key& key, QueryPart part);
  void reply_late(const Key& key, Tick earliest);

  const WorkerContext& context_;
  Effects& effects_;
  Tick earliest_;
  std::map<Key, Waiting> waiting_;
  Spent spent_;
  std::shared_ptr<u64> unsent_bytes_ = std::make_shared<u64>(0);
};

}  // namespace tickgrid
