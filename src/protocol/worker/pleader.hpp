#pragma once

#include <set>

#include "protocol/worker/exchange.hpp"

namespace tickgrid {

/// Asks for one tick's overdue frames by way of third machines. When a machine's links stall it is often several of
/// them, so any one way may fail: it tries two at a time, and others soon after. See journal/stalls.md.
class Pleader {
 public:
  /// For a worker that has just stepped `tick`.
  Pleader(const WorkerContext& context, Tick tick, Instant now);

  /// Returns when to be called next, if any sender is still missing then.
  Instant advance(Instant now, const Neighbours& neighbours, const Arrivals& arrivals, Effects& effects);

 private:
  std::vector<const Member*> relays_to(const Member& sender, const Neighbours& neighbours) const;

  const WorkerContext* context_;
  Tick tick_;
  Instant began_;
  Instant next_;
  std::size_t missing_ = 0;  ///< senders, when it last looked
  u32 attempts_ = 0;
  /// Machines whose frames were overdue, even if a detour has brought them since.
  std::set<std::string> doubtful_;
};

}  // namespace tickgrid
