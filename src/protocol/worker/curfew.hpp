// When a worker's bulk bytes must wait. All workers step at the same time and then send their frames, and bulk bytes
// would take processors and links from both.
#pragma once

#include "protocol/metronome.hpp"

namespace tickgrid {

/// How far a worker is with a tick.
struct TickProgress {
  enum class Stage : u8 { stepping, gathering, resting };

  Tick tick = 0;
  Stage stage = Stage::resting;
  Instant finished_at;
  Instant next_due = kNever;
  bool shipping = false;  ///< tiles that it has sent are still on their way
  std::size_t senders = 0;
  std::size_t missing_senders = 0;
};

/// Bulk bytes get the rest of each period, and a third of it at least unless a slice is slow.
Instant paced_curfew_end(Instant now, const TickProgress& progress, const Metronome& metronome);

/// With no period, they get the time that is spent waiting, unless that is about to end.
Instant unpaced_curfew_end(Instant now, const TickProgress& progress);

}  // namespace tickgrid
