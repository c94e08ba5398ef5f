#include "http/forecasts/forecast_order.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/json/parse.hpp>
#include <regex>

#include "http/formats/json.hpp"
#include "http/transport/exchange.hpp"

namespace tickgrid::http {
namespace {

constexpr double kMostHours = 72;
constexpr i64 kMostMembers = 200;

/// GDAL may take any other text for a file to read, an address to fetch, or a definition that names those.
bool is_known_by_code(const json::value& crs) {
  constexpr std::size_t kLongest = 64;
  static const std::regex kName(R"((EPSG|ESRI):\d+|(OGC:)?CRS:?84|WGS84|urn:ogc:def:crs:\w+:([\d.]*:)?\w+)",
                                std::regex::icase);
  static const std::regex kCode(R"(\d+)");
  const auto is_absent_or_like = [&](std::string_view pointer, const std::regex& pattern) {
    json::error_code absent;
    const json::value* const found = crs.find_pointer(pointer, absent);
    if (found == nullptr) return true;
    const std::string text = found->is_string() ? std::string(found->get_string()) : json_text(*found);
    return text.size() <= kLongest && std::regex_match(text, pattern);
  };
  return is_absent_or_like("/properties/name", kName) && is_absent_or_like("/properties/code", kCode);
}

bool has_another_crs(const json::value& part) {
  if (const json::array* list = part.if_array()) return std::ranges::any_of(*list, has_another_crs);
  const auto is_guilty = [](const json::key_value_pair& member) {
    if (member.key() == "crs") return !is_known_by_code(member.value());
    return member.key() != "properties" && has_another_crs(member.value());
  };
  return part.is_object() && std::ranges::any_of(part.get_object(), is_guilty);
}

std::string places_in(const json::value& value) {
  if (!value.is_object()) throw Problem(400, "`places` must be GeoJSON, such as a FeatureCollection");
  if (has_another_crs(value)) throw Problem(400, "the places' crs must have a plain name, such as EPSG:4326");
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
