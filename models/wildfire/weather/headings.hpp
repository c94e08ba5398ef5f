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

/// Of a producer that has stations at 20 ft and others at 10 m.
inline constexpr std::string_view kEitherHeight = "20 ft or 10 m";

/// Its headings count only for a quantity that has no column under a usual one.
struct TableProducer {
  std::string_view mark;  ///< a heading by which its files are known; empty for anybody's
  std::vector<Quantity> quantities;
  std::string_view wind_height = {};  ///< "20ft", "10m" or kEitherHeight, or empty if nothing is known
  /// How two headings begin, of which the first is left out if both are there.
  std::string_view part = {};
  std::string_view whole = {};
};

/// Those that mean the same in any file.
const std::vector<Quantity>& usual_quantities();
const std::vector<TableProducer>& producers();

}  // namespace tickgrid::models::fire
