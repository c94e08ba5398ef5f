// The state of a wildfire. Cells record what has happened; all that is still on its way is in messages.
#pragma once

#include <cstdint>

#include "tickgrid/geometry.hpp"
#include "wildfire/options.hpp"

namespace tickgrid::models::fire {

enum Phase : std::uint8_t { kUnburnt, kBurnt, kSmouldering, kFlaming };

/// Most tiles hold only smoke, so that comes first and the rest can be left blank.
struct Cells {
  Plane<std::uint16_t> pm25_ug_m3;
  Plane<std::uint8_t> phase;
  Plane<std::uint16_t> intensity_kw_m;
  Plane<float> arrival_s;
  Plane<float> flame_m;
};

enum class Kind : std::uint32_t { path, puff };

/// Fire that is running in a straight line to the centre of a cell. It is sent to that cell again in each tick until
/// it is due. One that starts where it ends is an ember.
struct Path {
  static constexpr double kStepsInCell = 256;
  static constexpr double kWholeWay = (1U << 31) - 1;

  std::int16_t from_x = 0;  ///< relative to the cell, in steps
  std::int16_t from_y = 0;
  Milliseconds left_ms = 0;
  Milliseconds due_ms = 0;  ///< if the weather holds
  Kind kind : 1;            ///< zero, which is Kind::path
  /// How far it had got when the present period of weather began, out of kWholeWay. At the next change of weather it
  /// can be timed on from there, so that the cost of a change does not grow with the number of earlier ones.
  std::uint32_t progress : 31 = 0;
};

/// Smoke for one node of a tile's air.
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

struct Letter {
  Point to;
  Path path;
};

}  // namespace tickgrid::models::fire
