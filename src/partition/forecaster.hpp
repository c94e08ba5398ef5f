// From noisy surveys of past ticks to the load of a tick to come.
#pragma once

#include <deque>
#include <optional>

#include "partition/load_forecast.hpp"
#include "partition/speed_estimator.hpp"
#include "partition/tuning.hpp"

namespace tickgrid {

class Forecaster {
 public:
  explicit Forecaster(const Tuning& tuning) : tuning_(tuning) {}

  void observe(const LoadSample& survey);
  /// Counts tiles that will appear in `tick`, until a survey has measured them.
  void ignite(Tick tick, std::span<const RangeLoad> pieces);

  bool surveyed() const { return tick_.has_value(); }
  /// It lasts until the next observe() or ignite().
  LoadForecast outlook(Tick tick);
  /// The whole grid's, in `tick` and a little after.
  double expected_bytes(Tick tick) const;
  WorkerSpeed speed_of(const WorkerCapacity& worker) const { return gauges_.speed_of(worker); }
  double noise() const { return gauges_.noise(); }

 private:
  struct Ignition {
    Tick tick = 0;
    LoadMap map;
  };

  /// A piece of a survey, and what was known of its land before.
  struct Measurement {
    const RangeLoad* piece = nullptr;
    u32 profile = 0;
    bool afresh = false;  ///< its load has jumped, which is no trend
    Estimate before;
  };

  void line_up(const LoadSample& survey);
  void recall(Tick tick);
  std::vector<double> slowness_seen(const LoadSample& survey) const;
  LoadForecast outlook_on(const LoadMap& map, Tick tick) const;

  Tuning tuning_;
  std::optional<Tick> tick_;  ///< of the last survey
  double work_ticks_ = 8;     ///< how far trends were last followed
  LoadMap measured_;
  std::deque<Ignition> ignitions_;
  LoadMap expected_;  ///< with ignitions, and with growth where it will happen
  bool expected_is_current_ = false;
  SpeedEstimator gauges_;
  std::vector<Measurement> measurements_;  ///< kept for its memory
};

}  // namespace tickgrid
