#include "http/forecasts/forecast_order.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/json/parse.hpp>

#include "http/formats/json.hpp"
#include "http/transport/exchange.hpp"

namespace tickgrid::http {
namespace {

constexpr double kMostHours = 72;
constexpr i64 kMostMembers = 200;

/// GDAL would take such a name for a file to read, or an address to fetch.
bool names_crs_by_path(const json::value& part) {
  if (const json::array* list = part.if_array()) return std::ranges::any_of(*list, names_crs_by_path);
  const auto is_guilty = [](const json::key_value_pair& member) {
    if (member.key() == "crs") return json_text(member.value()).find('/') != std::string::npos;
    return member.key() != "properties" && names_crs_by_path(member.value());
  };
  return part.is_object() && std::ranges::any_of(part.get_object(), is_guilty);
}

std::string places_in(const json::value& value) {
  if (!value.is_object()) throw Problem(400, "`places` must be GeoJSON, such as a FeatureCollection");
  if (names_crs_by_path(value)) throw Problem(400, "the places' crs must have a plain name, such as EPSG:4326");
  return json_text(value);
}

std::string inputs_in(const json::value& value) {
  if (!value.is_array()) throw Problem(400, "`inputs` must be a list of what a line of --inputs may have");
  std::string lines;
  for (const json::value& line : value.get_array()) lines += json_text(line) + '\n';
  return lines;
}

u32 members_in(const json::value& value) {
  const i64* const members = value.if_int64();
  if (members != nullptr && *members >= 0 && *members <= kMostMembers) return u32(*members);
  throw Problem(400, fmt::format("`members` must be a whole number up to {}; `tickgrid forecast` takes more",  //
                                 kMostMembers));
}

}  // namespace

ForecastOrder ForecastOrder::parse(std::string_view body) {
  json::error_code error;
  const json::value all = json::parse(body, error);
  if (!all.is_object()) throw Problem(400, R"(the body must be a JSON object, such as {"hours": 4})");
  ForecastOrder order;
  for (const auto& [key, value] : all.get_object()) {
    if (key == "hours") {
      order.hours = value.is_number() ? value.to_number<double>() : 0;
    } else if (key == "members") {
      order.members = members_in(value);
    } else if (key == "inputs") {
      order.inputs = inputs_in(value);
    } else if (key == "places") {
      order.places = places_in(value);
    } else {
      throw Problem(400, fmt::format("`{}` is not a member here; there are: hours, members, inputs, places",
                                     std::string_view(key)));
    }
  }
  if (order.hours <= 0 || order.hours > kMostHours)
    throw Problem(400, fmt::format("`hours` must be over 0 and up to {}; `tickgrid forecast` takes more", kMostHours));
  return order;
}

bool can_be_forecast(const Description& description) {
  return description.place && description.tick_s && std::ranges::any_of(description.layers, &Layer::outlined);
}

}  // namespace tickgrid::http
