// What an analyst lays over the weather, to make the model's fire more like the real one.
#pragma once

#include <memory>

#include "wildfire/options.hpp"
#include "wildfire/weather/calendar.hpp"

namespace tickgrid::models::fire {

/// By how much each fuel's surface fire is faster than Rothermel's equations say.
struct SpreadFactors {
  double of(std::uint8_t fuel) const;

  std::vector<std::pair<std::uint8_t, double>> named;
  double others = 1;
};

/// The part of each day in which fire spreads.
struct BurnPeriod {
  bool holds(Milliseconds time_ms) const;
  /// When it next begins or ends, or kNeverMs.
  Milliseconds next_change_ms(Milliseconds time_ms) const;

  /// By the run's start, so long had passed since it last began.
  Milliseconds since_ms = 0;
  Milliseconds lasts_ms = 0;
};

struct Controls {
  /// These, but for those that a scenario's table or an input gives. Nothing if it gives none.
  std::optional<Controls> changed_by(const Settings& table, const Fuels& fuels, const Calendar& calendar) const;

  std::shared_ptr<const SpreadFactors> factors = std::make_shared<const SpreadFactors>();
  std::optional<BurnPeriod> burn_period;
};

}  // namespace tickgrid::models::fire
