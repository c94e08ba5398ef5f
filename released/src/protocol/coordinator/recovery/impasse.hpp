#pragma once

#include "protocol/coordinator/context.hpp"

namespace tickgrid::protocol {

/// Finds the first tick that overflows keep this generation from publishing. A tick is published on the report of
/// either replica, even one that has since died or been dropped, so a shard stops only where all of them have.
class Impasse {
 public:
  explicit Impasse(const LeaderContext& context) : context_(context) {
    // The log does not say whom an earlier leader has dropped.
    if (context.options.replicas > 1 || context.options.rebuilds()) note_drop();
  }

  /// A new generation has begun.
  void restart();
  /// The heartbeat tells of an overflow in this generation.
  void hear(const WorkerHeartbeat& heartbeat);
  /// Call when the log has dropped replicas, or has given a lost shard to an heir.
  void note_drop() { horizon_at_drop_ = context_.schedule().horizon(); }

  OverflowedTick tick() const { return tick_; }
  /// Whether that is earlier than what the log has.
  bool is_news() const { return tick_.tick < context_.metadata().overflowed_tick.tick; }

 private:
  /// The first tick that the shard's other replica cannot report, as far as that is known.
  Tick stop_of_other(const Member& replica) const;

  const LeaderContext& context_;
  OverflowedTick tick_;
  /// Each replica that has overflowed, and the first tick that it will not report.
  std::map<WorkerId, std::pair<Member, Tick>> stops_;
  /// A replica hears of its drop before any later seal, so none that is dropped has stepped this tick.
  Tick horizon_at_drop_ = kNoTick;
};

}  // namespace tickgrid::protocol
