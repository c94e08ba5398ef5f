#pragma once

#include <set>

#include "protocol/roster.hpp"

namespace tickgrid::protocol {

/// What has become of the attempts at a rebuild since every worker last reported a tick.
struct Setbacks {
  /// Notes the workers that are lost or suspected now.
  void note_losses(Instant now, const Roster& workers);
  /// An attempt has been given up for a further loss.
  void note_overtaken(Instant now);
  /// Losses come in waves, and each would end the next attempt. So that waits until none has come for a while, which
  /// doubles with each attempt that has been overtaken.
  Instant wave_ends_at() const;

  u32 failures = 0;
  std::string last_failure;
  /// All who have been told to step the sealed ticks.
  Roster live_crews;
  /// The ends of each link that has broken, and those whose links are slow.
  Roster avoided;
  /// Nothing else watches the idle members of a crew, so after any trouble it has none that it can do without.
  bool trusts_idle = true;

 private:
  std::set<Incarnation> losses_;
  Instant last_loss_at_;
  u32 overtaken_ = 0;
  Instant overtaken_at_;
};

}  // namespace tickgrid::protocol
