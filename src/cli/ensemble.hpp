// What `forecast` shares with `ensemble`.
#pragma once

#include <boost/json/object.hpp>

#include "cli/commands.hpp"
#include "data/forecasts/future.hpp"
#include "data/forecasts/places.hpp"

namespace tickgrid::cli {

/// Those of --places, or else any that the scenario names.
data::Places places_for(const FutureArguments& arguments, const Scenario& scenario);

/// The model, with the weather of the future's last tick, for a RasterWriter.
std::string model_at_end(const data::Future& future);

/// Runs the members, or a part of them, and writes the results. `tables` are the texts of more files for those.
void run_members(const data::Future& future, const FutureArguments& arguments, const data::Places& places,
                 boost::json::object tables, scenario::Models models);

}  // namespace tickgrid::cli
