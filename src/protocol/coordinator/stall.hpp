// Explains to the operator why no tick is being published.
#pragma once

#include "protocol/coordinator/checkpoints.hpp"
#include "protocol/coordinator/log_loss_guard.hpp"
#include "protocol/coordinator/sealer.hpp"

namespace tickgrid::protocol {

struct Stall {
  /// Who is waited for, and for what. There always is a reason.
  HaltReason reason;
  /// Whether something that was sent or asked for does not arrive. Otherwise the work is only slow.
  bool is_blocked = false;
};

/// Nothing unless the next tick is long overdue. The next tick is always waiting for a worker, for the workers' reports
/// or for its seal, so an overdue tick always gets an explanation. The run must have begun.
std::optional<Stall> find_stall(Instant now, const LeaderContext& context, const Publisher& publisher,
                                const LogLossGuard& loss_guard, const Checkpoints& checkpoints,
                                const LeaderModel& model, const Sealer& sealer);

}  // namespace tickgrid::protocol
