#include "data/rasters/model_text.hpp"

#include <fmt/format.h>

#include <boost/json.hpp>

#include "grid/model/description.hpp"
#include "grid/model/weather.hpp"
#include "http/formats/views.hpp"

namespace tickgrid::data {

std::string model_of(const Scenario& scenario) {
  return http::model_json(scenario, grid::checked_description(*scenario.kernel), {.last_tick = scenario.ticks - 1});
}

std::string with_weather_of(const Kernel& kernel, std::string_view model, Tick tick) {
  return http::with_weather(model, http::weather_json(grid::weather_in(kernel, tick)));
}

std::string with_members(std::string_view model, std::string_view object) {
  return fmt::format("{},{}", model.substr(0, model.rfind('}')), object.substr(1));
}

grid::Window whole_grid(std::string_view model, i64 step) {
  const boost::json::value place = boost::json::parse(model).at("place");
  if (place.is_null())
    throw UserError(
        "this model does not say where its grid lies, so it cannot be exported; set `place` in its describe()");
  return {{0, 0, place.at("width").as_int64(), place.at("height").as_int64()}, step};
}

}  // namespace tickgrid::data
