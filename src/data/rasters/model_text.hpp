// A model as GET /v1/model gives it, which is what a RasterWriter is told.
#pragma once

#include "grid/model/scenario.hpp"
#include "grid/windows/window.hpp"

namespace tickgrid::data {

std::string model_of(const Scenario& scenario);
/// `kernel` has had the run's inputs.
std::string with_weather_of(const Kernel& kernel, std::string_view model, Tick tick);
/// The members of a JSON object follow the model's own, and so overrule them. No number is read and written again.
std::string with_members(std::string_view model, std::string_view object);

/// The window that samples a model's whole grid. Throws a UserError if it has no place.
grid::Window whole_grid(std::string_view model, i64 step);

}  // namespace tickgrid::data
