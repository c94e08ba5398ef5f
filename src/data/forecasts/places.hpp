// The places whose odds go to places.csv.
#pragma once

#include <boost/json/array.hpp>
#include <map>

#include "grid/tiles/keys.hpp"
#include "os/files.hpp"
#include "tickgrid/kernel.hpp"

namespace tickgrid::data {

/// Reads a vector file with the reader of a wildfire's scenario. The model is as GET /v1/model gives it. Returns a JSON
/// list, in which each place has a `name`, a cell `x` and `y`, and `tiles`: for each, its west, its north and a Mask in
/// hex. Throws a UserError.
std::string read_places(const Path& file, std::string_view model);

/// Throws a UserError if the folder has a places.csv that is no result, and so may be the user's own list.
void require_room_for_places(const Path& folder);

struct Places {
  struct Area {
    u32 place = 0;
    Mask cells = {};
  };

  /// From what read_places() returns.
  static Places parse(std::string_view json);
  /// Those that its scenario names.
  static Places of_model(const Kernel& model);

  /// Each has a `name`, an `x` and a `y`.
  boost::json::array names;
  /// Empty if they are the model's, which knows their cells itself.
  std::map<TileKey, std::vector<Area>> areas;
  bool are_the_models = false;
  /// Of the areas.
  u64 fingerprint = 0;
};

}  // namespace tickgrid::data
