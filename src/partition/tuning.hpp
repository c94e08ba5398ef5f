#pragma once

namespace tickgrid {

/// The balancer's trade-offs. bench/balancer varies them, and journal/balancer.md has the numbers behind each.
struct Tuning {
  /// How much of a survey's surprise goes into the estimate of work, and how much into its trend.
  double level_gain = 1;
  double trend_gain = 0.35;
  /// The same for a worker's slowness, which has no trend.
  double slowness_gain = 0.5;
  /// A patch's growth is expected beside it, rather than in it, once it comes to this share of the patch.
  double spilling_growth = 0.3;
  /// Loads are balanced for this many ticks after the one being sealed.
  double lead_ticks = 2;
  /// However old the last survey is, its trends are followed for no longer than this.
  double most_trend_ticks = 24;

  /// A worker sheds load once it is this far above an even share, plus so many times the noise in the surveys.
  double tolerance = 0.025;
  double noise_tolerance = 1;
 double a=0.5;

  /// Prices, as shares of a mean worker's bytes: of one more range, and of a range far from its owner's others.
  double range_price = 0.01;
  double distance_price = 0.1;
  /// A merge may fill its target to this many tolerances above an even share. It then sheds other load.
  double merge_overfill = 1.5;
};

}  // namespace tickgrid
