// The headings of weather tables that are understood, and whose they are. import_labels.py has those of rasters.
#pragma once

#include <string_view>
#include <vector>

namespace tickgrid::models::fire {

using Names = std::vector<std::string_view>;

/// A heading is one of its names and then perhaps a unit. All are plain names, as in csv.hpp.
struct Quantity {
  struct Unit {
    std::string_view heading;  ///< ours
    Names spellings;
  };
  Names names;
  std::vector<Unit> units;
};

/// Its headings count only for a quantity that has no column under a usual one.
struct TableProducer {
  std::string_view mark;  ///< a heading by which its files are known; empty for anybody's
  std::vector<Quantity> quantities;
  std::string_view wind_height = {};  ///< empty if it varies, or is 20 ft
  /// How two headings begin, of which the first is left out if both are there.
  std::string_view part = {};
  std::string_view whole = {};
};

/// Those that mean the same in any file.
const std::vector<Quantity>& usual_quantities();
const std::vector<TableProducer>& producers();

}  // namespace tickgrid::models::fire
