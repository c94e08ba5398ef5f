#include "data/forecasts/places.hpp"

#include <fmt/format.h>
#include <sys/mman.h>

#include <boost/algorithm/hex.hpp>
#include <boost/json.hpp>

#include "base/document.hpp"
#include "base/hash.hpp"
#include "base/utf8.hpp"
#include "os/python.hpp"
#include "tickgrid/extras.hpp"
#include "wildfire/events/geojson.hpp"
#include "wildfire/importer/importer.hpp"
#include "wildfire/place_area.hpp"

namespace tickgrid::data {
namespace {

namespace json = boost::json;

namespace fire = models::fire;

/// In all places together. Each takes a few kilobytes on its way to the results.
constexpr u64 kMostTiles = 500'000;

Georeference grid_of(const json::value& place) {
  const auto number = [&](std::string_view key) { return place.at(key).to_number<double>(); };
  return {std::string(place.at("crs").as_string()),
          number("west_m"),
          number("north_m"),
          number("cell_m"),
          i64(number("width")),
          i64(number("height"))};
}

/// The facts that a scenario's import has of such a file.
Document import_places(const Path& file, const Georeference& grid, double plot_m) {
  std::vector<std::string> arguments{"places=" + file.string(), "grid.crs=" + grid.crs};
  for (const auto& [key, value] : {std::pair("west_m", grid.west_m),
                                   {"north_m", grid.north_m},
                                   {"plot_m", plot_m},
                                   {"columns", double(grid.width) * grid.cell_m / plot_m},
                                   {"rows", double(grid.height) * grid.cell_m / plot_m}})
    arguments.push_back(fmt::format("grid.{}={}", key, value));
  const os::UniqueFd output(::memfd_create("places", MFD_CLOEXEC));
  // A name in an upload must find nothing in the gateway's working folder.
  const Path folder = file.is_absolute() ? file.parent_path() : ".";
  fmt::print(stderr, "{}", os::Python(fire::importer(), std::move(arguments), folder, output.get()).finish("--"));
  return Document::from_json("--places", os::map_file(output).text());
}

json::array tiles_of(const fire::PlaceArea& area, u64& all_tiles) {
  json::array tiles;
  area.for_each_tile([&](Point origin, const Mask& cells) {
    if (++all_tiles > kMostTiles)
      throw UserError(
          fmt::format("--places: together they cover over {} tiles; give fewer, or smaller ones", kMostTiles));
    const auto bytes = std::bit_cast<std::array<char, sizeof(Mask)>>(cells);
    tiles.push_back(json::array{origin.x, origin.y, boost::algorithm::hex(std::string(bytes.data(), bytes.size()))});
  });
  return tiles;
}

}  // namespace

std::string read_places(const Path& file, std::string_view model) {
  const json::value described = json::parse(model);
  const auto is_outlined = [](const json::value& layer) { return layer.at("outlined").as_bool(); };
  if (described.at("place").is_null() || std::ranges::none_of(described.at("layers").as_array(), is_outlined))
    throw UserError(
        "--places: this model does not say what it has reached; describe() needs a `place` and an outlined layer");
  if (!os::open_to_read(file)) os::refuse_path(file, "read it", errno);
  const Georeference grid = grid_of(described.at("place"));
  const auto plot_m = described.at("place").at("plot_m").to_number<double>();
  const Settings facts = import_places(file, grid, plot_m).root();
  const Settings path =
      Document::from_json("--places", json::serialize(json::string(as_valid_utf8(file.string())))).root();
  fire::read_features({facts["places_file"], fire::Use::area, {}, path}, grid, {});

  const auto warn = [](const std::string& text) { fmt::print(stderr, "--places: {}\n", text); };
  json::array places;
  u64 tiles = 0;
  for (const auto& [named, area] :
       fire::read_place_areas(facts["places"], path, {plot_m / grid.cell_m, true}, grid, warn))
    places.push_back(
        json::object{{"name", named.name}, {"x", named.cell.x}, {"y", named.cell.y}, {"tiles", tiles_of(area, tiles)}});
  if (places.empty()) path.refuse(as_valid_utf8(file.string()) + " has no place on the landscape");
  return json::serialize(places);
}

void require_room_for_places(const Path& folder) {
  const Path table = folder / "places.csv";
  const auto text = os::read_file(table);
  if (text && !text->starts_with("name,odds,") && !text->starts_with("\uFEFFname,odds,"))
    throw UserError(fmt::format("{}: is no table of odds, and would be replaced; give another --out", table.string()));
}

Places Places::parse(std::string_view json) {
  Places places{.names = json::parse(json).as_array(), .fingerprint = hash_text(json)};
  for (u32 number = 0; json::value & place : places.names) {
    for (const json::value& tile : place.at("tiles").as_array()) {
      std::array<u8, sizeof(Mask)> cells{};
      const json::string& hex = tile.at(2).as_string();
      ensure(hex.size() == 2 * cells.size(), "a place's cells are not those of a tile");
      boost::algorithm::unhex(hex.begin(), hex.end(), cells.begin());
      const Point origin{tile.at(0).to_number<u32>(), tile.at(1).to_number<u32>()};
      places.areas[grid::key_of(origin)].push_back({number, std::bit_cast<Mask>(cells)});
    }
    place.as_object().erase("tiles");
    ++number;
  }
  return places;
}

Places Places::of_model(const Kernel& model) {
  Places places;
  const Watching* const watching = extras_of(model).watching;
  if (watching == nullptr) return places;
  places.are_the_models = true;
  for (const NamedPlace& place : watching->places())
    places.names.push_back(json::object{{"name", place.name}, {"x", place.cell.x}, {"y", place.cell.y}});
  return places;
}

}  // namespace tickgrid::data
