// Decides which ranges should change owner, given the load that is expected.
#pragma once

#include "partition/planning/plan.hpp"

namespace tickgrid::partition {

enum class Shuffle : u8 { none, forwards, backwards };

/// What a plan is to achieve, beyond emptying the workers that are leaving and keeping to memory limits.
struct Goals {
  u32 reach = 0;  ///< the model's, in cells
  bool balance = true;
  /// Until a sample has come, any key may hold tiles that nobody knows of, so only those that activate change owner. If
  /// they are scattered over very many places, the narrowest gaps between them do too.
  bool measured = true;
  /// A worker is left alone until it is above an even share by this fraction of it, and also by this time.
  double tolerance = 0;
  double negligible_ns = 0;
  double period_ns = 0;  ///< 0 in an unpaced run
  /// How long it takes a worker to ship its usual budget.
  double shipping_ns = 1;
  /// Whether tiles may move for no other reason than to make regions more compact.
  bool compact = false;
  Shuffle shuffle = Shuffle::none;
};

/// Revises the plan, and returns its transfers with the most pressing first. `unfinished` are the transfers of the
/// previous plan that have not been shipped yet.
std::vector<Transfer> plan_transfers(Plan& plan, const Goals& goals, std::span<const Transfer> unfinished,
                                     const Tuning& tuning);

}  // namespace tickgrid::partition
