// A forecast that differs from place to place, as an input. It has `bands` of numbers, or in the log the text of a
// WeatherGrid in their place.
#pragma once

#include <memory>

#include "wildfire/events/input_parts.hpp"
#include "wildfire/land/landscape.hpp"
#include "wildfire/weather/calendar.hpp"
#include "wildfire/weather/weather_grid.hpp"

namespace tickgrid::models::fire {

struct GriddedNews {
  static bool is_in(const Settings& forecast) { return forecast.find("bands") || forecast.find("cells"); }
  static GriddedNews read(const Settings& input, Tick tick, const Landscape& landscape, const Calendar& calendar,
                          InputParts& parts);
  /// See Condensing.
  static std::vector<std::string> condense(const Settings& input, std::size_t most_bytes, const Landscape& landscape,
                                           const Calendar& calendar);
  /// Their keys and values as JSON, with a comma after each.
  static std::string live_moistures_in(const Settings& input);

  std::shared_ptr<const WeatherGrid> grid;
  std::optional<double> herb_pct;
  std::optional<double> woody_pct;
};

/// It reads back as the same number.
std::string as_json(double number);

}  // namespace tickgrid::models::fire
