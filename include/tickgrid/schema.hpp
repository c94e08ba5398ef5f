// What a model declares about itself.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "tickgrid/geometry.hpp"

namespace tickgrid {

/// A cell's neighbours: the four that share an edge with it, or the eight that touch it.
enum class Neighbourhood : std::uint8_t { four, eight };

enum class Visibility : std::uint8_t {
  own,   ///< Only the cell's own tile reads the field.
  halo,  ///< The tiles around it also read the field's edge cells, which are sent to them in every tick.
};

/// One plane of a model's `Cells`. T is an integer of up to 64 bits, float or double.
template <class Cells, class T>
struct Field {
  std::string_view name;
  Plane<T> Cells::*plane;
  Visibility visibility = Visibility::own;
  std::string_view unit = {};
};

template <class Cells, class T, class... Rest>
Field(std::string_view, Plane<T> Cells::*, Rest...) -> Field<Cells, T>;

/// A sum over all tiles that is published with each tick. It wraps around modulo 2^64.
struct Total {
  enum class Format : std::uint8_t {
    decimal,  ///< a signed 64-bit integer
    hex,      ///< 16 hexadecimal digits, for a checksum
  };

  std::string_view name;
  Format format = Format::decimal;
};

/// When and where a live input activates cells.
struct ActivationSite {
  Tick tick = 0;
  Bounds bounds;
};

inline constexpr std::size_t kMaxTotals = 12;
inline constexpr std::size_t kMaxMessageBytes = 16;

}  // namespace tickgrid
