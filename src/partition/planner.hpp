// Which ranges should change owner, given the load that is expected.
#pragma once

#include "partition/plan.hpp"

namespace tickgrid {

enum class Shuffle : u8 { none, forwards, backwards };

/// What a plan is to achieve, beyond emptying leaving workers and keeping to memory limits.
struct Aims {
  u32 reach = 0;
  bool balance = true;
  /// Until a sample has come, any key may hold tiles that nobody knows of, so only those that ignite change owner.
  bool measured = true;
  /// A worker is left alone until it is above an even share by this fraction of it, and by this time.
  double tolerance = 0;
  double negligible_ns = 0;
  bool merge = false;
  bool go_home = false;
  Shuffle shuffle = Shuffle::none;
};

/// Adds transfers to the draft. `unfinished` are those of the plan before that have not been shipped yet: requested
/// ones are kept, and the others are planned afresh.
void revise(Plan& draft, const Aims& aims, std::span<const Transfer> unfinished, const Tuning& tuning);

}  // namespace tickgrid
