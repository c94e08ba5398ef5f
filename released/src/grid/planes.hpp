// Reading a field of a tile, which may be stored, blank, derived or computed.
#pragma once

#include "grid/tiles.hpp"

namespace tickgrid::grid {

/// Enough for a plane of any type.
struct alignas(64) PlaneRoom {
  std::array<std::byte, sizeof(Plane<u64>)> bytes;
};

inline constexpr PlaneRoom kBlankPlane{};

/// A field's values: in the tile, in kBlankPlane, or painted into `room`. Only the selected cells may be read.
inline const std::byte* plane_of(const TileRecord& tile, const Schema& schema, const FieldLayout& field,
                                 Selection cells, PlaneRoom& room) {
  const bool is_computed = field.offset == schema.cells_bytes;
  if (field.paint && tile.memo_bytes > 0 && !(is_computed && tile.blank_bytes > 0)) {
    const std::span planes(tile.cells(), schema.cells_bytes - tile.blank_bytes);
    field.paint(is_computed ? planes : memo_of(tile, schema), cells, room.bytes.data());
    return room.bytes.data();
  }
  return field.offset + tile.blank_bytes < schema.cells_bytes ? tile.cells() + field.offset : kBlankPlane.bytes.data();
}

}  // namespace tickgrid::grid
