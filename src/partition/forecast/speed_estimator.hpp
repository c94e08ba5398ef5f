// Estimates how fast each worker steps tiles.
#pragma once

#include <unordered_map>

#include "partition/forecast/load.hpp"
#include "partition/tuning.hpp"

namespace tickgrid::partition {

/// How long a worker takes for an amount of work, with all its threads.
struct WorkerSpeed {
  double slowness = 1;
  /// The factor of `slowness` that its tiles' costs do not explain, such as time that its host takes. It is below 1 if
  /// it loses less than most workers do.
  double stretch = 1;

  double time_ns(double work_ns) const { return work_ns * slowness; }
  double work_ns(double time_ns) const { return time_ns / slowness; }
};

/// An exponential moving average that starts as the plain mean of its first samples.
class Smoothed {
 public:
  explicit Smoothed(double guess = 0) : mean_(guess) {}
  void add(double sample, double gain) { mean_ += (sample - mean_) * std::max(gain, 1 / ++samples_); }
  void divide(double divisor) { mean_ /= divisor; }
  double value() const { return mean_; }
  bool empty() const { return samples_ == 0; }

 private:
  double mean_;
  double samples_ = 0;
};

/// The middle value, or 0 if there is none. It reorders them.
double median_of(std::span<double> values);

class SpeedEstimator {
 public:
  /// How to turn one profile's costs into work.
  struct Scale {
    double slowness = 1;    ///< divides the costs, to give work that compares with what was known before
    double correction = 1;  ///< then multiplies both that work and the earlier estimate, so that it adds no trend
  };

  /// `seen` has, for each profile, how slow the worker was on tiles whose work was known, or 0 if it had too few.
  std::vector<Scale> observe(const LoadSample& sample, std::span<const double> seen, const Tuning& tuning);

  WorkerSpeed speed_of(const WorkerCapacity& worker) const;
  /// By how much a typical worker's speed differs from one sample to the next, as a share.
  double noise() const { return noise_.value(); }

 private:
  struct Record {
    Smoothed slowness{1};
    double stretch = 1;
    Tick sampled = 0;
  };

  void observe_stretches(const LoadSample& sample, const Tuning& tuning);

  std::unordered_map<ShardId, Record> speeds_;
  Smoothed usual_speed_;  ///< the Profile::speed that goes with slowness 1
  Smoothed noise_;
  /// Messages, and time lost to other processes, grow roughly in proportion to stepping.
  Smoothed busy_per_cost_{1};
};

}  // namespace tickgrid::partition
