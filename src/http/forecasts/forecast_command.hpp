// Runs `tickgrid forecast` as a child of the gateway. So the results are the command's own, and a forecast that fails
// or runs out of memory takes nothing of the run with it.
#pragma once

#include <functional>
#include <map>
#include <span>
#include <stop_token>
#include <vector>

#include "base/bytes.hpp"
#include "http/forecasts/forecast_order.hpp"

namespace tickgrid::http {

/// What the command has printed so far.
struct ForecastReport {
  u32 percent = 0;
  std::vector<std::string> warnings;
};

/// By their names, such as forecast/places.csv or what-if/places.csv. They are mapped, and have no folder any more.
using ForecastFiles = std::map<std::string, Bytes, std::less<>>;

/// Calls `tell` now and then. Throws a std::runtime_error that says why there is no result.
ForecastFiles run_forecast_command(const ForecastOrder& order, std::span<const std::string> location,
                                   const std::stop_token& stop, const std::function<void(ForecastReport)>& tell);

}  // namespace tickgrid::http
