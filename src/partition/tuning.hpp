#pragma once

#include "base/basics.hpp"

namespace tickgrid::partition {

/// The balancer's trade-offs. bench/balancer varies them, and journal/balancer.md has the numbers behind each.
struct Tuning {
  /// The trends in size and in cost per byte are averaged over these shares of the time for which they are followed.
  double size_trend_memory = 0.3;
  double cost_trend_memory = 1.5;
  /// How much of a change in a worker's speed is believed at once.
  double slowness_gain = 0.5;
  /// How strongly a worker's slowness is drawn to what its Profile::speed says.
  double anchor_gain = 0.2;
  /// How much of a rise in a worker's stretch is believed at once, and how much of a fall. Every tick waits for a
  /// worker that is slower than was thought, while one that is faster costs each of the others only a little.
  double stretch_rise_gain = 0.5;
  double stretch_fall_gain = 0.03;
  /// A stretch above 1 is raised to this power. Such a worker's steps vary more, and its messages are late too.
  double stretch_caution = 1.3;
  /// Loads are balanced for this many ticks after the one being sealed.
  double lead_ticks = 2;
  /// However old the last sample is, its trends are followed for no longer than this.
  double most_trend_ticks = 24;
  /// A patch is taken to be at a front if it is expected to grow by this share of its size.
  double front_growth = 0.2;
  /// The land ahead of a front is shared out as if it were to get this much more work than is expected, thinly spread.
  double front_margin = 1;
  /// Tiles surge if their cost doubles between two samples, to this many times that of the mean tile.
  double surge_contrast = 4;

  /// A worker sheds load once it is this far above an even share, plus so many times the noise in the samples.
  double tolerance = 0.03;
  double noise_tolerance = 1;
  /// The tolerance is at least this share of the measured imbalance. Where the busiest worker is far above the mean
  /// whatever the plan, small corrections to the others ship tiles and shorten no tick.
  double imbalance_tolerance = 0.25;

  /// The price of one more range, for each that its owner has already, as a share of an average worker's bytes.
  double range_price = 0.007;
  /// The price of putting load out of reach of its owner's centre, as a multiple of the price of shipping it.
  double distance_price = 2;
  /// The most bytes that it pays to ship so that a worker is in one place fewer. That saves it about ten neighbours,
  /// and their frames take as much processor time in some 500 ticks as shipping this does.
  double bytes_for_a_place = 48 * MiB;
  /// How many workers count as near a point.
  u32 near_workers = 6;
  /// Load is moved just for being distant once it is this many times as far from its owner as the near workers are.
  double outlier_distance = 2.5;
  /// A compact region can consist of cheap tiles alone. Unless time demands it, a worker gets no more than this many
  /// times its even share of the bytes, which it also has to checkpoint, and to load after a rollback.
  double most_size = 1.75;
};

}  // namespace tickgrid::partition
