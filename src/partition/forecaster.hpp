// Predicts the load of a coming tick from noisy samples of past ticks.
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
  void observe(const LoadSample& sample);
  /// The load that `ignitions` add in `tick`. Tiles that exist already, or that also ignited in the tick before, add
  /// none.
  LoadMap new_tiles(Tick tick, std::span<const RangeLoad> ignitions) const;
  /// Counts the new tiles among `ignitions` until a sample has measured them. Returns whether there are any.
  bool ignite(Tick tick, std::span<const RangeLoad> ignitions);

  bool measured() const { return tick_.has_value(); }
  /// The result is valid until the next observe() or ignite().
  LoadForecast forecast(Tick tick);
  /// The whole grid's load in `tick` and a little after.
  Load expected_total(Tick tick) const;
  /// The part of that which is only assumed.
  double assumed_bytes() const { return measured() ? 0 : measured_.total().level.bytes; }
  WorkerSpeed speed_of(const WorkerCapacity& worker) const { return speeds_.speed_of(worker); }
  double noise() const { return speeds_.noise(); }

 private:
  struct Ignition {
    Tick tick = 0;
    LoadMap map;
  };

  /// A piece of a sample, and what was known of its keys before.
  struct Measurement {
    const RangeLoad* piece = nullptr;
    u32 profile = 0;
    bool jumped = false;  ///< it is new or has ignited, so the change in its load is not a trend
    Estimate before;
  };

  void sort_pieces(const LoadSample& sample);
  void attach_history(Tick tick);
  std::vector<double> slowness_seen(const LoadSample& sample) const;
  LoadForecast forecast_on(const LoadMap& map, Tick tick) const;

  Tuning tuning_;
  std::optional<Tick> tick_;  ///< of the last sample
  double work_ticks_ = 8;     ///< how far trends were last followed
  LoadMap measured_;
  std::deque<Ignition> ignitions_;  ///< the new tiles that no sample has measured yet
  Ranges last_ignited_;             ///< all tiles, new or not, that ignite in `last_ignition_tick_`
  Tick last_ignition_tick_ = 0;
  LoadMap expected_;  ///< with ignitions, and with growth where it will happen
  LoadMap before_last_ignition_;
  bool expected_is_current_ = false;
  SpeedEstimator speeds_;
  std::vector<Measurement> measurements_;  ///< a member only so that its storage is reused
};

}  // namespace tickgrid
