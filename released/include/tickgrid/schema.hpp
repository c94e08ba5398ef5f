// What a model declares about itself.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

#include "tickgrid/geometry.hpp"

namespace tickgrid {

/// Which cells hear a cell's near message: the four that share an edge with it, or the eight that touch it.
enum class Neighbourhood : std::uint8_t { four, eight };

enum class Visibility : std::uint8_t {
  own,   ///< Only the cell's own tile reads the field.
  near,  ///< Each tick, every active cell sends the field's value to its neighbours.
};

/// How much memory a model's tiles take.
enum class TileSize : std::uint8_t {
  fixed,  ///< Each holds all its planes. That is quickest if most tiles use them all.
  /// Each holds only the planes that are not blank, and may keep a memo. See Tile::leave_blank_from() and Tile::keep().
  varying,
};

/// Some cells of a tile: those that are in one of these rows and in one of these columns. Each has a bit.
struct Selection {
  std::uint64_t rows = ~std::uint64_t{0};
  std::uint64_t columns = ~std::uint64_t{0};
};

/// One plane of a model's `Cells`. T is an integer of up to 64 bits, float or double.
template <class Cells, class T>
struct Field {
  std::string_view name;
  Plane<T> Cells::*plane;
  Visibility visibility = Visibility::own;
  std::string_view unit = {};
  /// Makes the field derived: whoever reads it from a tile that has a memo gets what this paints, whatever step() has
  /// left in the plane. It must write at least the selected cells, and is called from any thread.
  void (*paint)(std::span<const std::byte> memo, Selection cells, Plane<T>& values) = nullptr;
};

template <class Cells, class T, class... Rest>
Field(std::string_view, Plane<T> Cells::*, Rest...) -> Field<Cells, T>;

/// A sum over all tiles, modulo 2^64, that is published with each tick.
struct Total {
  enum class Format : std::uint8_t { decimal, hex };

  std::string_view name;
  Format format = Format::decimal;
};

/// The functions that a model may do without, if it lists them in `omits`.
enum class Optional : std::uint8_t { habitable, add_input, pages, describe };

inline constexpr std::size_t kMaxTotals = 12;
inline constexpr std::size_t kMaxFarBytes = 16;
inline constexpr std::size_t kMaxMemoBytes = std::size_t{64} << 20;

}  // namespace tickgrid
