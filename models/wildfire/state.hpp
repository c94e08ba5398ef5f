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

/// A path has only one bit to spare for this, so the others are odd.
enum class Kind : std::uint32_t { path = 0, puff = 1, report = 3 };

/// Along which axes the cell of a message lies outside the tile that gets it. See halo.hpp.
enum class Beyond : std::uint32_t { neither, x, y, both };

/// What is known of how a path runs.
enum class Course : std::uint32_t {
  steady,    ///< It runs straight, and the weather has not changed since it left.
  open,      ///< The weather has changed. It is due no sooner than it says, and its course is settled then.
  straight,  ///< It is settled, until the next change.
  tacking,   ///< Likewise, and it leaves its line to go with each wind.
};

/// A new path is held until the top speed has come from the cell that offers it (speed_limit.hpp), and is timed then.
enum class Hold : std::uint32_t { none, plain, with_bearing };

/// Fire that is running to the centre of a cell. It is sent to that cell again in each tick until it is due. One that
/// starts where it ends is an ember.
struct Path {
  static constexpr double kStepsInCell = 256;
  static constexpr std::uint32_t kBearings = 1U << 10;
  static constexpr double kWholeWay = 1U << 19;

  std::int32_t from_x : 15 = 0;  ///< relative to the cell, in steps
  std::int32_t from_y : 15 = 0;
  Beyond beyond : 2 = Beyond::neither;
  Milliseconds left_ms = 0;
  Milliseconds due_ms = 0;     ///< if the weather holds
  std::uint32_t kind : 1 = 0;  ///< Kind::path
  Course course : 2;           ///< zero, which is Course::steady
  /// Unless it is steady: which way its piece of the front faces, out of kBearings, and how far that had got when the
  /// present period of weather began, out of kWholeWay. At the next change of weather the front is timed on from there,
  /// so that the cost of a change does not grow with the number of earlier ones.
  std::uint32_t bearing : 10 = 0;
  std::uint32_t progress : 19 = 0;

  /// A held path is due when its hold ends. It counts as steady, and keeps the hold in place of its progress.
  Hold hold() const { return course == Course::steady ? Hold(progress) : Hold::none; }
  bool is_ember() const { return from_x == 0 && from_y == 0; }
};

/// Smoke for one node of a tile's air.
struct Puff {
  std::uint64_t mass_ug = 0;
  std::int16_t column = 0;  ///< from the tile's first own node
  std::int16_t row = 0;
  Kind kind = Kind::puff;
};

/// Which cells are unburnt, in some rows of a quarter of a tile that are all alike. It is sent to the first of those
/// cells.
struct Report {
  std::uint32_t unburnt = 0;  ///< a bit for each column
  std::uint16_t rows = 0;
  std::uint16_t wants_reports = 0;  ///< whether the sender has fire in or near it
  Beyond beyond = Beyond::neither;
  Kind kind = Kind::report;
};

/// A Path, a Puff or a Report.
struct Message {
  std::array<std::uint32_t, 4> words;

  Kind kind() const { return words.back() % 2 == 0 ? Kind::path : Kind(words.back()); }
};

struct Letter {
  Point to;
  Path path;
  /// Another tile has the same one, and sends it on. Here it only counts if it is due in this tick.
  bool is_copy = false;
};

}  // namespace tickgrid::models::fire
