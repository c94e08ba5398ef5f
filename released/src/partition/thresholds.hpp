#pragma once

#include "partition/plan.hpp"

namespace tickgrid::partition {

/// The levels of time and memory at which a plan starts and stops moving load. The gaps between them give hysteresis,
/// so that load does not go back and forth.
struct Thresholds {
  /// `tolerance` is a share of the even time, and `negligible_ns` is the least slack whatever that comes to.
  Thresholds(const Plan& plan, double tolerance, double negligible_ns);

  Load mean;  ///< of the workers that stay
  double mean_threads = 0;

  double even_ns = 0;   ///< how long each worker would take if all took equally long; a source sheds down to this
  double slack_ns = 0;  ///< a worker starts to shed when it is this far above even

  // These are shares of a worker's memory. They come closer together as the whole cluster fills.
  double shed_to_fill = 0;  ///< a source sheds down to this
  double ceiling_fill = 0;  ///< a target is filled up to this
  double alarm_fill = 0;    ///< a worker starts to shed above this

  /// The even time plus so many times the slack.
  double above_even_ns(double slacks) const { return even_ns + slacks * slack_ns; }
  /// The time up to which a target is normally filled.
  double ceiling_ns() const { return above_even_ns(0.5); }
};

}  // namespace tickgrid::partition
