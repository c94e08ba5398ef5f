#pragma once

namespace tickgrid {

/// The balancer's trade-offs. bench/balancer varies them, and journal/balancer.md has the numbers behind each.
struct Tuning {
  /// A trend is averaged over this share of the time for which it is to be followed.
  double trend_memory = 0.8;
  /// How much of a change in a worker's speed is believed at once.
  double slowness_gain = 0.5;
  /// How strongly a worker's slowness is drawn to what its Profile::speed says.
  double anchor_gain = 0.2;
  /// Loads are balanced for this many ticks after the one being sealed.
  double lead_ticks = 2;
  /// However old the last survey is, its trends are followed for no longer than this.
  double most_trend_ticks = 24;
  /// A patch's growth is expected beside it, rather than in it, once it comes to this share of the patch.
  double spilling_growth = 0.2;

  /// A worker sheds load once it is this far above an even share, plus so many times the noise in the surveys.
  double tolerance = 0.03;
  double noise_tolerance = 1;

  /// Prices, as shares of a mean worker's bytes: of one more range, for each that its holder has already, and of a
  /// range far from its holder's others.
  double range_price = 0.01;
  double distance_price = 0.1;
};

}  // namespace tickgrid
