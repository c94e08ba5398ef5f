// The state of a wildfire. Cells record what has happened. Fire and smoke that are still moving are held in messages.
#pragma once

#include <cstdint>

#include "tickgrid/geometry.hpp"
#include "wildfire/options.hpp"

namespace tickgrid::models::fire {

enum Phase : std::uint8_t { kUnburnt, kBurnt, kSmouldering, kFlaming };

/// Most tiles hold only smoke, so its plane comes first, and Tile::leave_blank_from() can skip the others.
struct Cells {
  Plane<std::uint16_t> pm25_ug_m3;
  Plane<std::uint8_t> phase;
  Plane<std::uint16_t> intensity_kw_m;
  Plane<float> arrival_s;
  Plane<float> flame_m;
};

enum class Kind : std::uint32_t { path, puff };

/// Fire that is running in a straight line to the centre of a cell. The path is sent to that cell again in each
/// tick until the fire arrives. A path of zero length is an ember.
struct Path {
  static constexpr double kStepsInCell = 256;
  static constexpr double kWholeWay = (1U << 31) - 1;

  std::int16_t from_x = 0;  ///< the start, relative to the cell's centre, in 1 / kStepsInCell of a cell
  std::int16_t from_y = 0;
  Milliseconds left_ms = 0;  ///< when the fire left the start
  Milliseconds due_ms = 0;   ///< when it will arrive, if the weather does not change
  Kind kind : 1;             ///< zero, which is Kind::path
  /// How far the fire had run when the present period of weather began, out of kWholeWay. The next change of weather
  /// can recompute `due_ms` from here, so that its cost does not grow with the number of earlier changes.
  std::uint32_t progress : 31 = 0;
};

/// Smoke for one node of the coarser grid on which smoke is computed (smoke.hpp).
struct Puff {
  std::uint64_t mass_ug = 0;
  std::uint16_t column = 0;
  std::uint16_t row = 0;
  Kind kind = Kind::puff;
};

/// A Path or a Puff.
struct Message {
  std::array<std::uint32_t, 3> body;
  Kind kind : 1;
  std::uint32_t tail : 31;
};

/// A path, and the cell to which it is sent.
struct PathMessage {
  Point to;
  Path path;
};

}  // namespace tickgrid::models::fire
