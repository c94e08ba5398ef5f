#pragma once

#include "protocol/worker/context.hpp"

namespace tickgrid {

/// Who a worker deals with in one tick. Itself is never among them.
struct Neighbours {
  Epoch epoch{};
  Epoch next_epoch{};
  Ranges owned;
  Ranges owned_next;
  bool gains_ranges = false;        ///< in the next tick
  std::vector<WorkerId> senders;    ///< owners in the tick, within reach of what it owns in the next
  std::vector<WorkerId> receivers;  ///< owners in the next tick, within reach of what it owns in this one
  /// The next tick's table, in a form that a job can keep.
  std::shared_ptr<const Table> next_table;

  /// Brings these up to date for a tick whose successor is sealed.
  void find(const WorkerContext& context, Tick tick);
};

}  // namespace tickgrid
