#include "wildfire/geojson.hpp"

#include <algorithm>

#include "wildfire/mesh.hpp"

namespace tickgrid::models::fire {
namespace {

Vector read_position(const Settings& position, const Georeference& grid) {
  const std::vector<Settings> numbers = position.list();
  if (numbers.size() < 2) position.refuse("must be [longitude, latitude]");
  const Vector degrees{numbers[0].number(-HUGE_VAL, HUGE_VAL), numbers[1].number(-HUGE_VAL, HUGE_VAL)};
  const bool is_on_earth = std::abs(degrees.x) <= 360 && std::abs(degrees.y) <= 90;
  const Vector cell = is_on_earth ? cell_at(degrees, grid) : Vector{HUGE_VAL, HUGE_VAL};
  const auto side = double(std::max(grid.width, grid.height));
  if (std::min(cell.x, cell.y) < -side || std::max(cell.x, cell.y) > 2 * side)
    position.refuse("is far from the landscape; write [longitude, latitude], as ogr2ogr -t_srs EPSG:4326 does");
  return cell;
}

Rings read_rings(const Settings& polygon, const Georeference& grid) {
  Rings rings;
  for (const Settings& ring : polygon.list()) {
    std::vector<Vector>& corners = rings.emplace_back();
    for (const Settings& position : ring.list()) corners.push_back(read_position(position, grid));
    if (corners.size() < 3) ring.refuse("must have at least three points");
  }
  return rings;
}

/// These are WGS 84, and the datums that lie within a metre or two of it.
void check_crs(const Settings& crs) {
  const auto properties = crs.is_table() ? crs.find("properties") : std::nullopt;
  const auto name = properties && properties->is_table() ? properties->find("name") : std::optional(crs);
  const std::string text = name && name->is_text() ? name->text() : "";
  const auto is_named = [&](const char* code) { return text.ends_with(code); };
  if (std::ranges::none_of(std::array{"CRS84", ":4326", "/4326", ":4979", ":4269", ":4258", ":4283"}, is_named))
    crs.refuse_if_new('"' + text.substr(0, 80) +
                      "\" is not WGS 84; convert the perimeter with ogr2ogr -t_srs EPSG:4326");
}

std::optional<double> number_in(const Settings& value) try {
  return value.number(-HUGE_VAL, HUGE_VAL);
} catch (const UserError&) {
  return std::nullopt;
}

/// Or a flag, which no GeoJSON has in place of a geometry or a time.
bool is_null(const Settings& value) {
  return !value.is_table() && !value.is_list() && !value.is_text() && !number_in(value);
}

/// ArcGIS writes a time as milliseconds since 1970, and others as seconds.
std::optional<Moment> moment_of(const Settings& time, const Calendar& calendar, DateOrder order) {
  if (time.is_text()) return calendar.read(time.text(), order);
  const double number = number_in(time).value_or(0);
  const double seconds = number < 4e9 ? number : number / 1000;
  if (seconds < 6e8 || seconds >= 4e9) return std::nullopt;
  return Moment{.time = std::chrono::sys_seconds(std::chrono::seconds(std::int64_t(seconds))),
                .has_zone = true,
                .names_its_zone = true};
}

/// In seconds since the start. Of two ways to read a date, only the one nearer the start can be in the run.
std::optional<double> time_seen_s(const Settings& time, const Calendar& calendar, const Moment& start) {
  if (is_null(time) || (time.is_text() && time.text().find_first_not_of(' ') == std::string::npos)) return std::nullopt;
  const auto distance_s = [&](const std::optional<Moment>& moment) {
    return moment ? std::abs(double((moment->time - start.time).count())) : HUGE_VAL;
  };
  const std::optional<Moment> seen = std::ranges::min(
      {moment_of(time, calendar, DateOrder::day_first), moment_of(time, calendar, DateOrder::month_first)}, {},
      distance_s);
  std::optional<std::string> doubt = seen ? calendar.doubt_about_zone(*seen) : Calendar::kNoTime;
  if (seen && !doubt) doubt = calendar.doubt_about_daylight_saving(start, *seen);
  if (seen && !doubt) return double((seen->time - start.time).count());
  time.refuse_if_new((time.is_text() ? '"' + time.text().substr(0, 80) + "\" " : "") + doubt.value_or(""));
  return std::nullopt;
}

void add_polygons(const Settings& object, const Georeference& grid, std::vector<Rings>& polygons) {
  if (const auto crs = object.find("crs"); crs && (crs->is_table() || crs->is_text())) check_crs(*crs);
  const std::string type = object["type"].text();
  if (type == "FeatureCollection" || type == "GeometryCollection") {
    for (const Settings& part : object[type == "FeatureCollection" ? "features" : "geometries"].list())
      add_polygons(part, grid, polygons);
  } else if (type == "Feature") {
    if (!is_null(object["geometry"])) add_polygons(object["geometry"], grid, polygons);
  } else if (type == "MultiPolygon") {
    for (const Settings& polygon : object["coordinates"].list()) polygons.push_back(read_rings(polygon, grid));
  } else if (type == "Polygon") {
    polygons.push_back(read_rings(object["coordinates"], grid));
  } else {
    object["type"].refuse("must be a Polygon or a MultiPolygon, as only those say what has not burnt");
  }
}

}  // namespace

std::vector<Rings> read_polygons(const Settings& geojson, const Georeference& grid) {
  geojson.ignore();
  if (grid.lon_lat.size() < 4) geojson.refuse("this landscape has no longitudes; send the perimeter in cells");
  std::vector<Rings> polygons;
  add_polygons(geojson, grid, polygons);
  std::erase_if(polygons, [](const Rings& rings) { return rings.empty(); });
  return polygons;
}

std::vector<double> times_seen_s(const Settings& geojson, const Calendar& calendar) {
  const std::optional<Moment>& start = calendar.start();
  if (!geojson.is_table() || !start) return {};
  const auto features = geojson.find("features");
  std::vector<Settings> objects = features && features->is_list() ? features->list() : std::vector<Settings>();
  objects.push_back(geojson);
  std::vector<double> times_s;
  for (const Settings& object : objects) {
    if (!object.is_table()) continue;
    for (const std::optional<Settings>& table : {object.find("properties"), std::optional(object)}) {
      const auto time = table && table->is_table() ? table->find("time") : std::nullopt;
      if (const auto seen_s = time ? time_seen_s(*time, calendar, *start) : std::nullopt) times_s.push_back(*seen_s);
    }
  }
  if (times_s.empty()) return {};
  return {std::ranges::min(times_s), std::ranges::max(times_s)};
}

}  // namespace tickgrid::models::fire
