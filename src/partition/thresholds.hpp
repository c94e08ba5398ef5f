#pragma once

#include "partition/plan.hpp"

namespace tickgrid {

/// The levels of time and memory that a plan steers by. The gaps between them keep load from going back and forth.
struct Thresholds {
  /// `tolerance` is a share of the even time, and `negligible_ns` is the least slack whatever that comes to.
  Thresholds(const Plan& plan, double tolerance, double negligible_ns);

  Load mean;  ///< of the workers that stay
  double mean_threads = 0;

  double even_ns = 0;   ///< how long each worker would take if all took equally long; a source sheds down to this
  double slack_ns = 0;  ///< a worker starts to shed when it is this far above even

  // These are shares of a worker's memory. They close up as the whole cluster fills.
  double resting_fill = 0;  ///< a source sheds down to this
  double ceiling_fill = 0;  ///< a target is filled up to this
  double alarm_fill = 0;    ///< a worker starts to shed above this

  /// The even time plus so many times the slack.
  double above_even_ns(double slacks) const { return even_ns + slacks * slack_ns; }
  /// The time up to which a target is normally filled.
  double ceiling_ns() const { return above_even_ns(0.5); }
};

}  // namespace tickgrid
