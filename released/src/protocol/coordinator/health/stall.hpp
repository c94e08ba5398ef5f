// Explains to the operator why no tick is being published.
#pragma once

#include "protocol/coordinator/durability/checkpoints.hpp"
#include "protocol/coordinator/durability/log_loss_guard.hpp"
#include "protocol/coordinator/ticks/sealer.hpp"

namespace tickgrid::protocol {

struct Stall {
  /// Who is waited for, and for what. There always is a reason.
  HaltReason reason;
  /// Whether something that was sent or asked for does not arrive. Otherwise the work is only slow.
  bool is_blocked = false;
  /// Whether the tick is far later than recent ones were. Until then the run may just be slow, and any other trouble is
  /// the better reason.
  bool is_unusual = false;
};

/// Nothing unless the next tick is overdue. The next tick is always waiting for a worker, for the workers' reports
/// or for its seal, so an overdue tick always gets an explanation. The run must have begun.
std::optional<Stall> find_stall(Instant now, const LeaderContext& context, const Publisher& publisher,
                                const LogLossGuard& loss_guard, const Checkpoints& checkpoints,
                                const LeaderModel& model, const Sealer& sealer);

/// Why the workers of a run at rest still do not hold its tick, so that queries fail. Empty if they do, or may soon.
std::string explain_missing_state(Instant now, const LeaderContext& context, const Publisher& publisher);

}  // namespace tickgrid::protocol
