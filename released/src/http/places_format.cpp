#include "http/places_format.hpp"

#include <fmt/format.h>

#include "http/json.hpp"

namespace tickgrid::http {
namespace {

std::string members_of(const NamedPlace& place) {
  return fmt::format(R"("name":{},"x":{},"y":{})", json_text(json::string(place.name)), place.cell.x, place.cell.y);
}

}  // namespace

std::string places_json(std::span<const NamedPlace> places) {
  std::vector<std::string> objects;
  for (const NamedPlace& place : places) objects.push_back('{' + members_of(place) + '}');
  return fmt::format(R"({{"places":[{}]}})", fmt::join(objects, ","));
}

std::string history_json(const NamedPlace& place, const PlaceHistory& history) {
  return fmt::format(R"({{{},"tick":{},"arrival_s":{},{}:[{}]}})", members_of(place), history.values.size() - 1,
                     history.arrival_s ? fmt::to_string(*history.arrival_s) : "null",
                     json_text(json::string(history.field)), fmt::join(history.values, ","));
}

}  // namespace tickgrid::http
