// When a worker's bulk bytes must wait. All workers step at the same time and then send their frames, and bulk bytes
// would take processors and links from both.
#pragma once

#include "protocol/metronome.hpp"

namespace tickgrid {

/// How far a worker is with a tick.
struct TickProgress {
  enum class Stage : u8 { stepping, awaiting_neighbours, at_boundary };

  Tick tick = 0;
  Stage stage = Stage::at_boundary;
  Instant finished_at;
  Instant next_due = kNever;
  bool shipping = false;  ///< tiles that it has sent are still on their way
};

/// In a paced run, uploads get the rest of each period, and a third of it at least unless a slice is slow.
Instant uploads_resume_at(Instant now, const TickProgress& progress, const Metronome& metronome);

}  // namespace tickgrid
