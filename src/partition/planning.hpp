// Which ranges should change owner, given the load that is expected.
#pragma once

#include "partition/draft.hpp"

namespace tickgrid {

/// What a plan is to achieve, beyond emptying leaving workers and keeping to memory limits.
struct Aims {
  u32 reach = 0;
  bool balance = true;
  /// A worker is left alone until it is above an even share by this fraction of it, and by this time.
  double tolerance = 0;
  double negligible_ns = 0;
  /// Whether to merge ranges even if nothing else has to move.
  bool tidy = false;
  /// If not 0, a tenth of the bytes go one place round a ring of the workers, in this direction (1 or -1).
  int shuffle = 0;
};

/// The share of their capacity that the workers may fill, all together, before the run halts.
inline constexpr double kMostFill = 0.95;

/// Adds transfers to the draft, the most pressing first. `unfinished` are those of the plan before that have not been
/// shipped yet. Requested ones are kept, and the others are planned afresh.
void revise(Draft& draft, const Aims& aims, std::span<const Transfer> unfinished, const Tuning& tuning);

}  // namespace tickgrid
