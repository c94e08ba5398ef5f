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

  /// Uses `load` in place of a measurement until the first sample comes.
  void assume(std::span<const RangeLoad> load);
  void observe(const LoadSample& survey);
  /// The load that `ignitions` add in `tick`. Tiles that exist already, or that also ignited in the tick before, add
  /// none.
  LoadMap new_tiles(Tick tick, std::span<const RangeLoad> ignitions) const;
  /// Counts the new tiles among `ignitions` until a sample has measured them. Returns whether there are any.
  bool ignite(Tick tick, std::span<const RangeLoad> ignitions);

  bool surveyed() const { return tick_.has_value(); }
  /// It lasts until the next observe() or ignite().
  LoadForecast outlook(Tick tick);
  /// The whole grid's load in `tick` and a little after.
  Load expected_total(Tick tick) const;
  /// The part of that which is only assumed.
  double assumed_bytes() const { return surveyed() ? 0 : measured_.total().level.bytes; }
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
  std::deque<Ignition> ignitions_;  ///< the new tiles that no sample has measured yet
  Ranges last_ignited_;             ///< all tiles, new or not, that ignite in `last_ignition_tick_`
  Tick last_ignition_tick_ = 0;
  LoadMap expected_;  ///< with ignitions, and with growth where it will happen
  bool expected_is_current_ = false;
  SpeedEstimator gauges_;
  std::vector<Measurement> measurements_;  ///< kept for its memory
};

}  // namespace tickgrid
