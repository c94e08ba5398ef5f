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
  /// Answers one query for the tick on which the worker rests, in at most `room_bytes`. Returns false if none waits.
  bool answer_one(const Tiles& tiles, Tick tick, u64 room_bytes);
  /// The worker is about to overwrite this tick. Queries that still wait for it are told so.
  void leave(Tick tick);

 private:
  struct Waiting {
    Address from;
    Query query;
  };

  void reply_late(const Waiting& waiting);

  const WorkerContext& context_;
  Effects& effects_;
  Tick earliest_;
  std::multimap<Tick, Waiting> waiting_;
};

}  // namespace tickgrid
