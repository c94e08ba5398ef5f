#include "data/forecasts/places.hpp"

#include <fmt/format.h>
#include <sys/mman.h>

#include <boost/algorithm/hex.hpp>
#include <boost/json.hpp>

#include "base/hash.hpp"
#include "os/python.hpp"
#include "tickgrid/extras.hpp"

namespace tickgrid::data {
namespace {

namespace json = boost::json;

/// A program is one text, so it begins by making its modules. Its last part says if GDAL is missing.
constexpr std::string_view kProgram =
    "import contextlib, sys, types\n"
    "def add_module(name, text):\n"
    "    with contextlib.suppress(ImportError):\n"
    "        exec(text, vars(module := types.ModuleType(name)))\n"
    "        sys.modules[name] = module\n"
    "add_module('import_messages', r'''"
#include "wildfire/importer/import_messages.py.inc"
    "''')\n"
    "add_module('import_kml', r'''"
#include "wildfire/importer/import_kml.py.inc"
    "''')\n"
    "add_module('import_vectors', r'''"
#include "wildfire/importer/import_vectors.py.inc"
    "''')\n"
    "add_module('import_ignitions', r'''"
#include "wildfire/importer/import_ignitions.py.inc"
    "''')\n"
    "add_module('import_places', r'''"
#include "wildfire/importer/import_places.py.inc"
    "''')\n"
#include "data/forecasts/read_places.py.inc"
    ;

}  // namespace

std::string read_places(const Path& file, std::string_view model) {
  const json::value described = json::parse(model);
  const auto is_outlined = [](const json::value& layer) { return layer.at("outlined").as_bool(); };
  if (described.at("place").is_null() || std::ranges::none_of(described.at("layers").as_array(), is_outlined))
    throw UserError(
        "--places: this model does not say what it has reached; describe() needs a `place` and an outlined layer");
  if (!os::open_to_read(file)) os::refuse_path(file, "read it", errno);
  json::object place = described.at("place").as_object();
  place.erase("lon_lat");
  const os::UniqueFd output(::memfd_create("places", MFD_CLOEXEC));
  // A name in an upload must find nothing in the gateway's working folder.
  const Path folder = file.is_absolute() ? file.parent_path() : ".";
  os::Python python(kProgram, {file.string(), json::serialize(place)}, folder, output.get());
  fmt::print(stderr, "{}", python.finish("--places: "));
  return std::string(os::map_file(output).text());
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
