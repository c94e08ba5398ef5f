// What a client may ask a gateway to forecast.
#pragma once

#include <string>
#include <string_view>

#include "base/basics.hpp"
#include "tickgrid/description.hpp"

namespace tickgrid::http {

inline constexpr u64 kMostOrderBytes = 4 * MiB;

/// The options of `tickgrid forecast`, with the contents of its files.
struct ForecastOrder {
  double hours = 0;
  u32 members = 0;
  std::string inputs;  ///< empty unless it is a what-if
  std::string places;  ///< GeoJSON, or empty for the scenario's own

  /// Throws a Problem.
  static ForecastOrder parse(std::string_view body);
};

/// Whether the model has hours, and says when it has reached each place on the Earth.
bool can_be_forecast(const Description& description);

}  // namespace tickgrid::http
