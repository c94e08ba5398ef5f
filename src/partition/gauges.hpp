// What is known of each worker's speed.
#pragma once

#include <unordered_map>

#include "partition/load.hpp"

namespace tickgrid {

/// How long a worker takes over an amount of work.
struct Pace {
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
  double value() const { return mean_; }
  bool empty() const { return samples_ == 0; }

 private:
  double mean_;
  double samples_ = 0;
};

/// The middle value, or 0 if there is none. It reorders them.
double median_of(std::span<double> values);

class Gauges {
 public:
  /// `seen` has, for each profile, how slow the worker was on tiles whose work was known, or 0 if it had too few.
  /// Returns, for each profile, the slowness by which to divide its costs.
  std::vector<double> observe(const Survey& survey, std::span<const double> seen, double slowness_gain);

  Pace pace_of(WorkerId worker) const;
  double noise() const { return noise_.value(); }

 private:
  struct Gauge {
    Smoothed by_own_account{1};  ///< slowness by Profile::speed, which compares workers but only roughly
    Smoothed slowness{1};
    double overhead_ns = 0;
    double last_unexplained_ns = 0;
    Tick surveyed = 0;
  };

  void observe_overheads(const Survey& survey);

  std::unordered_map<WorkerId, Gauge> gauges_;
  double usual_speed_ = 0;
  Smoothed noise_;
  /// Mail takes time roughly in proportion to stepping, and moves with the tiles.
  Smoothed busy_per_cost_{1};
};

}  // namespace tickgrid
