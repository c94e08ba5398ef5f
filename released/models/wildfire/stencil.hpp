// The cells that a polygon holds, which is all that a fire needs of it, however many corners it has.
#pragma once

#include <bitset>
#include <optional>
#include <span>
#include <string>

#include "wildfire/polyline.hpp"

namespace tickgrid::models::fire {

/// For each row, its sides: the columns at which a run of cells begins, and after which it has ended, by turns.
///
/// Its text is stored in runs' logs. It is a list of numbers, each in digits of base64url that have five bits, the
/// lowest first, and a sixth if more follow. The first is the northmost row plus 1. Each row is then told from the one
/// before:
///
///   0      ends the row
///   1      passes over a side of the row before
///   2, n   is a side n columns after the last one, or after column -2
///   3 + n  is the next side of the row before, moved east by 0, -1, 1, -2 and so on
class Stencil {
 public:
  /// The text for the cells of `within` that closed rings enclose, or that are within `radius` of them: exactly those
  /// of their Shape. Empty if there are none. It is cut short once it has more than `most_letters`.
  static std::string trace(const std::vector<std::vector<Vector>>& rings, double radius, Bounds within,
                           std::size_t most_letters);
  /// Nothing unless it is such a text.
  static std::optional<Stencil> read(std::string_view text, Bounds within);

  Bounds bounds() const { return bounds_; }
  bool holds_any(Bounds cells) const;
  std::bitset<kTileSide + 2> row_from(std::int64_t west, std::int64_t y) const;

 private:
  std::span<const std::int32_t> sides_in(std::int64_t y) const;

  Bounds bounds_;
  std::vector<std::uint32_t> row_starts_{0};
  std::vector<std::int32_t> sides_;
};

}  // namespace tickgrid::models::fire
