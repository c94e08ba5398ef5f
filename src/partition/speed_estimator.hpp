// What is known of each worker's speed.
#pragma once

#include <unordered_map>

#include "partition/load.hpp"
#include "partition/tuning.hpp"

namespace tickgrid {

/// How long a worker takes over an amount of work.
struct WorkerSpeed {
  double slowness = 1;
  double overhead_ns = 0;  ///< what its tiles do not explain; negative if it has less of that than most

  double time_ns(double work_ns) const { return work_ns * slowness + overhead_ns; }
  double work_ns(double time_ns) const { return (time_ns - overhead_ns) / slowness; }
};

/// A running mean of the first samples, and then one that forgets.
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
    double correction = 1;  ///< then multiplies that work and what was known alike, so that it looks like no trend
  };

  /// `seen` has, for each profile, how slow the worker was on tiles whose work was known, or 0 if it had too few.
  std::vector<Scale> observe(const LoadSample& survey, std::span<const double> seen, const Tuning& tuning);

  WorkerSpeed speed_of(const WorkerCapacity& worker) const;
  /// By how much a typical worker's speed differs from one survey to the next, as a share.
  double noise() const { return noise_.value(); }

 private:
  struct Gauge {
    Smoothed slowness{1};
    double overhead_ns = 0;
    Tick surveyed = 0;
  };

  void observe_overheads(const LoadSample& survey);

  std::unordered_map<WorkerId, Gauge> gauges_;
  Smoothed usual_speed_;  ///< the Profile::speed that goes with slowness 1
  Smoothed noise_;
  /// Mail, and time lost to other processes, grow roughly in proportion to stepping.
  Smoothed busy_per_cost_{1};
};

}  // namespace tickgrid
