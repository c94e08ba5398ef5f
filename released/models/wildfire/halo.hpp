// The cells within half a tile of a tile. The tile works out their fire too, from copies, as far as it can reach the
// tile within the tick. No fire from further away can (speed_limit.hpp).
//
// A path that is new or has changed goes to the three other tiles whose halos hold its cell, and they keep their copies
// until it is due to change again. A tile also reports to them each cell that burns, which they remember.
#pragma once

#include <algorithm>
#include <array>
#include <span>

#include "wildfire/state.hpp"

namespace tickgrid::models::fire {

/// Which cells are unburnt in a tile and its halo.
class Halo {
 public:
  static constexpr std::uint32_t kWidth = kTileSide / 2;
  static constexpr std::uint32_t kSide = kTileSide + 2 * kWidth;
  /// A bit for each cell that is unburnt.
  using Row = std::array<std::uint32_t, kSide / kWidth>;

  /// The squares of kWidth cells, which are numbered row by row.
  static constexpr std::size_t kQuarters = 16;

  /// Where a copy is sent, to tell of a cell.
  struct Address {
    Point to;
    Beyond beyond;
  };
  static std::array<Address, 3> addresses_of(Point cell) {
    const std::uint32_t x = across_nearest_border(cell.x);
    const std::uint32_t y = across_nearest_border(cell.y);
    return {{{{x, cell.y}, Beyond::x}, {{cell.x, y}, Beyond::y}, {{x, y}, Beyond::both}}};
  }
  static Point cell_of(Address address) {
    const auto [to, beyond] = address;
    const auto moved = [](std::uint32_t at, std::uint32_t times) {
      return at + times * (across_farthest_border(at) - at);
    };
    return {moved(to.x, std::uint32_t(beyond) % 2), moved(to.y, std::uint32_t(beyond) / 2)};
  }

  /// How many steps the cell lies from the tile that is told of it.
  static std::uint32_t depth_of(Address address) {
    const auto along = [](std::uint32_t at) { return std::min(at % kTileSide + 1, kTileSide - at % kTileSide); };
    return std::max(address.beyond != Beyond::y ? along(address.to.x) : 0,
                    address.beyond != Beyond::x ? along(address.to.y) : 0);
  }

  static Point corner_of(Point origin) { return {origin.x - kWidth, origin.y - kWidth}; }
  /// Those of the tile itself.
  static Mask burnt_cells(std::span<const Row> rows) {
    Mask burnt;
    for (int r = 0; r < kTileSide; ++r)
      burnt[r] = ~(rows[kWidth + r][1] | std::uint64_t{rows[kWidth + r][2]} << kWidth);
    return burnt;
  }

  /// Nothing has burnt if there are no rows.
  void begin(Point origin, std::span<const Row> rows, std::span<const Milliseconds> erased_ms = {}) {
    corner_ = corner_of(origin);
    erased_ms_ = {};
    std::ranges::copy(erased_ms, erased_ms_.begin());
    if (rows.data() != unburnt_.data()) std::ranges::copy(rows, unburnt_.begin());
    if (rows.empty()) unburnt_.fill(kAllUnburnt);
  }
  std::span<const Row> rows() const { return unburnt_; }
  bool is_partly_burnt() const {
    const auto any_but = [&](Row whole) {
      return std::ranges::any_of(unburnt_, [&](const Row& row) { return row != whole; });
    };
    return any_but(kAllUnburnt) && any_but({});
  }

  void receive(Point first_cell, Report report) {
    const Point at = within(first_cell);
    for (std::uint32_t r = 0; r < report.rows; ++r) unburnt_.at(at.y + r).at(at.x / kWidth) &= report.unburnt;
  }

  /// These two are false of a cell beyond the halo.
  bool has_burnt(Point cell) const { return (within(cell).x | within(cell).y) < kSide && !is_unburnt(cell); }
  bool is_unburnt(Point cell) const {
    const Point at = within(cell);
    return (at.x | at.y) < kSide && (unburnt_[at.y][at.x / kWidth] >> at.x % kWidth & 1) != 0;
  }
  /// Quicker, for the cell of a path that the tile has.
  bool is_unburnt(const Waiting& path) const {
    const std::uint32_t x = (path.column + kWidth) % kSide;
    return (unburnt_[(path.row + kWidth) % kSide][x / kWidth] >> x % kWidth & 1) != 0;
  }
  /// A bit for each unburnt one of the nine cells around this, row by row.
  std::uint32_t unburnt_around(Point cell) const {
    std::uint32_t bits = 0;
    for (std::uint32_t n = 0; n < 9; ++n)
      bits |= std::uint32_t{is_unburnt(Point{cell.x + n % 3 - 1, cell.y + n / 3 - 1})} << n;
    return bits;
  }
  void burn(Point cell) {
    const Point at = within(cell);
    unburnt_[at.y][at.x / kWidth] &= ~(1U << at.x % kWidth);
  }
  void burn_all() { unburnt_ = {}; }
  void put_out(Point cell) {
    const Point at = within(cell);
    unburnt_[at.y][at.x / kWidth] |= 1U << at.x % kWidth;
  }

  /// For each quarter, when an observation last found fire there that was beyond its perimeter, and touched it. Empty
  /// if none ever did.
  std::span<const Milliseconds> erased_ms() const {
    return std::span(erased_ms_).first(std::ranges::max(erased_ms_) > 0 ? kQuarters : 0);
  }
  void note_erased(Point cell, Milliseconds at_ms) { erased_ms_[quarter_of(within(cell))] = at_ms; }
  /// In the four quarters around the nearest corner of tiles. Only those are known to all that follow the cell.
  Milliseconds last_erased_around(Point cell) const {
    return last_erased_at_corners({within(cell).x & kTileSide, within(cell).y & kTileSide}, kWidth);
  }
  /// As far as the halo shows. The distance is at most half a quarter.
  Milliseconds last_erased_near(Point cell, std::uint32_t distance) const {
    return last_erased_at_corners(within({cell.x - distance, cell.y - distance}), 2 * distance);
  }

 private:
  static constexpr Row kAllUnburnt{UINT32_MAX, UINT32_MAX, UINT32_MAX, UINT32_MAX};

  static std::uint32_t across_nearest_border(std::uint32_t at) { return at - kTileSide + 4 * (at & kWidth); }
  static std::uint32_t across_farthest_border(std::uint32_t at) { return at + kTileSide - 4 * (at & kWidth); }
  static std::uint32_t quarter_of(Point at) { return at.y / kWidth * (kSide / kWidth) + at.x / kWidth; }
  Milliseconds last_erased_at_corners(Point first, std::uint32_t side) const {
    Milliseconds last_ms = 0;
    for (std::uint32_t n = 0; n < 4; ++n) {
      const Point at{first.x + n % 2 * side, first.y + n / 2 * side};
      if ((at.x | at.y) < kSide) last_ms = std::max(last_ms, erased_ms_[quarter_of(at)]);
    }
    return last_ms;
  }
  Point within(Point cell) const { return {cell.x - corner_.x, cell.y - corner_.y}; }

  Point corner_;
  std::array<Milliseconds, kQuarters> erased_ms_ = {};
  std::array<Row, kSide> unburnt_ = {};
};

}  // namespace tickgrid::models::fire
