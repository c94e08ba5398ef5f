// The switch of a prototype, which is fit only for a race. See journal/fewer-saved-bytes.md.
#pragma once

#include <cstdlib>

#include "protocol/chunks.hpp"

namespace tickgrid::protocol {

/// TICKGRID_STRIPE=4 replaces the third copies of four chunks by their parity, which takes three eighths off what a
/// writer sends. It is off because no manifest lists the parity, so nothing reads or repairs it, and two lost disks
/// lose the tick. Turn it on only to measure.
inline std::size_t stripe_width() {
  static const char* const width = std::getenv("TICKGRID_STRIPE");
  return width != nullptr ? std::strtoul(width, nullptr, 10) : 0;
}

inline std::size_t full_copies() { return stripe_width() > 0 ? kQuorum : kCopies; }

}  // namespace tickgrid::protocol
