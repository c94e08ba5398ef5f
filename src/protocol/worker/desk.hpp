#pragma once

#include <map>

#include "grid/tiles.hpp"
#include "protocol/worker/context.hpp"

namespace tickgrid {

/// Holds queries until the worker rests on their tick.
class QueryDesk {
 public:
  QueryDesk(const WorkerContext& context, Effects& effects, Tick earliest)
      : context_(context), effects_(effects), earliest_(earliest) {}

  void add(const Address& from, const Query& query);
  /// Answers one query for the tick on which the worker rests, in at most `room_bytes`. Returns false if none waits, or
  /// if earlier answers that have not left the process yet take up half of that room.
  bool answer_one(const Tiles& tiles, Tick tick, u64 room_bytes);
  bool has_query_for(Tick tick) const { return !waiting_.empty() && waiting_.begin()->first == tick; }
  /// The worker is about to overwrite this tick. Queries that still wait for it are told so.
  void leave(Tick tick);

 private:
  struct Waiting {
    Address from;
    Query query;
  };

  void reply_late(const Waiting& waiting);
  /// The same bytes, which count as unsent for as long as anybody holds them.
  Bytes track(Bytes rows);

  const WorkerContext& context_;
  Effects& effects_;
  Tick earliest_;
  std::multimap<Tick, Waiting> waiting_;
  std::shared_ptr<u64> unsent_bytes_ = std::make_shared<u64>(0);
};

}  // namespace tickgrid
