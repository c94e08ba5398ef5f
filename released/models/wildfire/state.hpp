// The state of a wildfire. Cells record what has happened; all that is still on its way is in messages and memos
// (memo.hpp).
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <optional>

#include "tickgrid/geometry.hpp"
#include "wildfire/crowns.hpp"
#include "wildfire/options.hpp"

namespace tickgrid::models::fire {

enum Phase : std::uint8_t { kUnburnt, kBurnt, kSmouldering, kFlaming };

/// How the front passed a cell. Its speed keeps 5 bits of a float's exponent and 9 of its fraction.
class Motion {
 public:
  explicit Motion(std::uint16_t bits) : bits_(bits) {}
  Motion(double front_m_s, FireType type) {
    const auto speed = std::bit_cast<std::uint32_t>(float(std::clamp(front_m_s, kSlowest_m_s, kFastest_m_s)));
    bits_ = std::uint16_t((speed - kSlowestBits + (1U << (kDropped - 1))) >> kDropped << 2 | std::uint32_t(type));
  }

  std::uint16_t bits() const { return bits_; }
  FireType type() const { return FireType(bits_ & 3); }
  float front_m_s() const {
    return type() == FireType::none ? 0 : std::bit_cast<float>((std::uint32_t{bits_} >> 2 << kDropped) + kSlowestBits);
  }

 private:
  static constexpr double kSlowest_m_s = 0x1p-22;
  static constexpr double kFastest_m_s = 1000;
  static constexpr auto kSlowestBits = std::bit_cast<std::uint32_t>(float(kSlowest_m_s));
  static constexpr int kDropped = 14;

  std::uint16_t bits_;
};

/// Most tiles hold only smoke, and leave all of these blank.
struct Cells {
  /// Each is a Motion. A tile of storage version 9 has its PM2.5 here, which is otherwise derived from the memo.
  Plane<std::uint16_t> motion;
  Plane<std::uint8_t> phase;
  Plane<std::uint16_t> intensity_kw_m;
  Plane<float> arrival_s;
  Plane<float> flame_m;

  void erase(int r, int c) {
    motion[r][c] = intensity_kw_m[r][c] = phase[r][c] = 0;
    arrival_s[r][c] = flame_m[r][c] = 0;
  }
};

/// A path has only one bit to spare for this, so the others are odd. They take a byte.
enum class Kind : std::uint32_t { path = 0, puff = 1, report = 3, masses = 5, levels = 7 };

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

/// From the centre of a cell, in Path::kStepsInCell.
struct Offset {
  std::int32_t x = 0;
  std::int32_t y = 0;
};

/// Fire that is running to the centre of a cell. It waits with that cell's tile until it is due. One that
/// starts where it ends is an ember. It has no bit-fields, as GCC would then never keep it in registers.
struct Path {
  static constexpr int kStepsInCell = 256;
  static constexpr std::uint32_t kBearings = 1U << 10;
  static constexpr double kWholeWay = 1U << 19;

  std::uint32_t start = 0;  ///< 15 bits for each coordinate of from(), and 2 for beyond()
  Milliseconds left_ms = 0;
  Milliseconds due_ms = 0;  ///< if the weather holds
  std::uint32_t way = 0;    ///< a bit for Kind::path, 2 for course(), 10 for bearing() and 19 for progress()

  static std::uint32_t start_of(Offset from) { return (from.x & 0x7fff) | (from.y & 0x7fff) << 15; }
  static std::uint32_t way_of(Course course, std::uint32_t bearing, std::uint32_t progress) {
    return std::uint32_t(course) << 1 | bearing << 3 | progress << 13;
  }
  /// An ember has no use for a time of leaving or a way. It keeps the cell that threw it in their place.
  static Path ember(Point thrower, Point to, Milliseconds due_ms) {
    return {0, thrower.x - to.x, due_ms, way_of(Course::straight, 0, 0) | (thrower.y - to.y) << 3};
  }
  static Path mark_of(Beyond beyond) { return {.start = std::uint32_t(beyond) << 30}; }

  Offset from() const { return {std::int32_t(start << 17) >> 17, std::int32_t(start << 2) >> 17}; }
  Beyond beyond() const { return Beyond(start >> 30); }
  Course course() const { return Course(way >> 1 & 3); }
  /// Unless it is steady: which way its piece of the front faces, out of kBearings, and how far that had got when the
  /// present period of weather began, out of kWholeWay. At the next change of weather the front is timed on from there,
  /// so that the cost of a change does not grow with the number of earlier ones.
  std::uint32_t bearing() const { return (way >> 3) % kBearings; }
  std::uint32_t progress() const { return way >> 13; }

  /// A held path is due when its hold ends. It counts as steady, and keeps the hold in place of its progress.
  Hold hold() const { return course() == Course::steady ? Hold(progress()) : Hold::none; }
  bool is_ember() const { return start << 2 == 0; }
  /// Of an ember. An ignition has none, nor has an ember that storage version 10 or an earlier one saved.
  std::optional<Point> thrower(Point to) const {
    return course() == Course::straight ? std::optional(Point{to.x + left_ms, to.y + (std::int32_t(way) >> 3)})
                                        : std::nullopt;
  }
  bool is_firm() const { return hold() == Hold::none && course() != Course::open; }
};

/// Smoke for two nodes side by side. It is sent to the cell of their keeper that has the first one's place in its
/// array.
struct Masses {
  static constexpr std::uint64_t kMostInSecond_ug = (std::uint64_t{1} << 55) - 1;

  std::uint64_t first_ug;
  std::uint32_t second_low;
  std::uint32_t kind : 8;
  std::uint32_t is_fresh : 1;  ///< whether it comes from a fire
  std::uint32_t second_high : 23;

  static Masses of(std::uint64_t first_ug, std::uint64_t second_ug, bool is_fresh) {
    return {first_ug, std::uint32_t(second_ug), std::uint32_t(Kind::masses), std::uint32_t{is_fresh},
            std::uint32_t(second_ug >> 32)};
  }
  std::uint64_t second_ug() const { return std::uint64_t{second_high} << 32 | second_low; }
};

/// How thick the smoke is at five of the nodes that a tile paints from. The nth five are sent to its nth cell. Each
/// word has a level above its lowest byte, and the first three of those bytes hold the fifth.
struct Levels {
  static constexpr std::uint32_t kCount = 5;
  static constexpr double kInOneUgM3 = 256;
  static constexpr std::uint32_t kMost = UINT16_MAX * std::uint32_t(kInOneUgM3);

  std::array<std::uint32_t, 4> words{0, 0, 0, std::uint32_t(Kind::levels)};

  static Levels of(const std::uint32_t* five) {
    return {{five[0] << 8 | (five[4] & 0xff), five[1] << 8 | (five[4] >> 8 & 0xff), five[2] << 8 | five[4] >> 16,
             five[3] << 8 | std::uint32_t(Kind::levels)}};
  }
  void add_to(std::uint32_t* five) const {
    for (std::size_t n = 0; n < words.size(); ++n) five[n] = std::min(five[n], kMost) + (words[n] >> 8);
    five[4] = std::min(five[4], kMost) + ((words[0] & 0xff) | (words[1] & 0xff) << 8 | (words[2] & 0xff) << 16);
  }
  friend bool operator==(const Levels&, const Levels&) = default;
};

/// Smoke for one node in or around a tile. Only a checkpoint of storage version 9 has these.
struct Puff {
  std::uint64_t mass_ug = 0;
  std::int16_t column = 0;  ///< from the tile's first own node
  std::int16_t row = 0;
  Kind kind = Kind::puff;
};

/// Which cells are unburnt, in some rows of a quarter of a tile that are all alike. It is sent to the first of those
/// cells when they change.
struct Report {
  std::uint32_t unburnt = 0;  ///< a bit for each column
  std::uint16_t rows = 0;
  std::uint16_t unused = 0;
  Beyond beyond = Beyond::neither;
  Kind kind = Kind::report;

  static Report mark_of(Beyond beyond) { return {.beyond = beyond}; }
};

/// One of any kind.
struct Message {
  std::array<std::uint32_t, 4> words;

  Kind kind() const { return words.back() % 2 == 0 ? Kind::path : Kind(words.back() & 0xff); }
};

/// A path that a tile keeps, for a cell of its own or of its halo.
struct Waiting {
  Path path;
  std::int16_t column = 0;  ///< from the tile's first
  std::int16_t row = 0;
};

struct Letter {
  Point to;
  Path path;
  /// Another tile has the same one, and sends it on. Here it only counts if it is due in this tick.
  bool is_copy = false;
};

}  // namespace tickgrid::models::fire
