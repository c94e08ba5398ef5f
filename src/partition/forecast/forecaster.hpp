// Predicts the load of a coming tick from noisy samples of past ticks.
#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "partition/forecast/load_forecast.hpp"
#include "partition/forecast/speed_estimator.hpp"
#include "partition/tuning.hpp"

namespace tickgrid::partition {

/// What a Forecaster expected when it was asked. It never changes and is cheap to copy, so one thread can read it while
/// another goes on with the Forecaster.
class Forecast {
 public:
  /// The result refers to maps that this object shares with its copies.
  LoadForecast at(Tick tick) const;
  /// The whole grid's load in `tick` and a little after.
  Load total(Tick tick) const;
  /// Its bytes, without those that are only assumed, and without ignitions that may be of tiles which exist already.
  double firm_bytes(Tick tick) const;
  bool measured() const { return sample_tick_.has_value(); }
  /// Whether new tiles activate in `tick` or later, and all of them are still to come.
  bool expects_new_tiles(Tick tick) const { return first_activation_ && tick <= *first_activation_; }

 private:
  friend class Forecaster;

  /// What a tick adds that the sample lacks.
  struct Addition {
    Tick tick = 0;
    Load load;
    double firm_bytes = 0;
  };

  Tuning tuning_;
  std::optional<Tick> sample_tick_;
  Estimate sampled_;
  std::vector<Addition> activated_;
  /// The load with ignitions, and with growth where it will happen.
  std::shared_ptr<const LoadMap> map_ = std::make_shared<const LoadMap>();
  /// If some activations are still to come: the first one's tick, their part of `map_`, and all the rest.
  std::optional<Tick> first_activation_;
  std::shared_ptr<const LoadMap> new_tiles_;
  std::shared_ptr<const LoadMap> existing_;
};

class Forecaster {
 public:
  explicit Forecaster(const Tuning& tuning) : tuning_(tuning) {}

  /// Uses `load` in place of a measurement until the first sample comes.
  void assume(std::span<const RangeLoad> load);
  void observe(const LoadSample& sample);
  /// Counts the new tiles among `activations` until a sample has measured them. Tiles that exist already, or that also
  /// activated in the tick before, add no load.
  void activate(Tick tick, std::span<const RangeLoad> activations);

  bool measured() const { return tick_.has_value(); }
  /// `tick` is the first that is not sealed. The activations from then on are still to come.
  /// As `wariness` goes from 0 to 1, fronts get their margin, and are followed until they grow half as fast.
  Forecast forecast(Tick tick, double wariness = 0);
  WorkerSpeed speed_of(const WorkerCapacity& worker) const { return speeds_.speed_of(worker); }
  double noise() const { return speeds_.noise(); }

 private:
  struct Activation {
    Tick tick = 0;
    LoadMap map;
  };

  /// A piece of a sample, and what was known of its keys before.
  struct Measurement {
    const RangeLoad* piece = nullptr;
    u32 profile = 0;
    bool jumped = false;  ///< it is new or has activated, so the change in its load is not a trend
    Estimate before;
  };

  void sort_pieces(const LoadSample& sample);
  void attach_history(Tick tick);
  std::vector<double> slowness_seen(const LoadSample& sample) const;
  LoadMap new_tiles(Tick tick, std::span<const RangeLoad> activations) const;

  Tuning tuning_;
  std::optional<Tick> tick_;  ///< of the last sample
  double work_ticks_ = 8;     ///< how far trends were last followed
  double growth_ = 0;         ///< of the whole grid, in bytes for each tick
  LoadMap measured_;
  std::vector<GrowingPatch> surges_;    ///< in the last sample
  std::deque<Activation> activations_;  ///< the new tiles that no sample has measured yet, by ascending tick
  Ranges last_activated_;               ///< all tiles, new or not, that activate in `last_activation_tick_`
  Tick last_activation_tick_ = 0;
  std::optional<Forecast> forecast_;  ///< the last one, unless its inputs have changed since
  SpeedEstimator speeds_;
  std::vector<Measurement> measurements_;  ///< a member only so that its storage is reused
};

}  // namespace tickgrid::partition
