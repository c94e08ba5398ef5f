#include "grid/window.hpp"

#include "grid/tiles.hpp"

namespace tickgrid {
namespace {

/// Which of the 64 positions from `origin` on are among start, start + step, ... below start + length.
u64 sampled(i64 origin, i64 start, i64 length, i64 step) {
  const i64 first = start >= origin ? start : origin + (step - (origin - start) % step) % step;
  const i64 end = std::min(start + length, origin + kTileSide);
  u64 bits = 0;
  for (i64 at = first; at < end; at += step) bits |= u64{1} << (at - origin);
  return bits;
}

void append_row(const TileRecord& tile, const Schema& schema, Point origin, int r, int c, Buffer& rows) {
  rows.append_value(Point{origin.x + c, origin.y + r});
  for (const FieldLayout& field : schema.fields) {
    const std::byte* value = tile.cells() + field.offset + (r * kTileSide + c) * field.value_bytes;
    if (field.value_bytes == sizeof(u32)) {
      rows.append_value(read_value<u32>(value));
    } else {
      rows.append({value, field.value_bytes});
    }
  }
}

void capture_tile(const TileRecord& tile, const Schema& schema, const Window& window, Buffer& rows) {
  const Point origin = origin_of(tile.key);
  const u64 columns = sampled(origin.x, window.box.x, window.box.width, window.step);
  if (columns == 0) return;
  for_each_column(sampled(origin.y, window.box.y, window.box.height, window.step), [&](int r) {
    for_each_column(tile.active[r] & columns, [&](int c) { append_row(tile, schema, origin, r, c, rows); });
  });
}

}  // namespace

std::optional<Bytes> capture(const Tiles& tiles, const Schema& schema, const Window& window, u64 most_cells) {
  const u64 most_bytes = most_cells * row_bytes(schema);
  Buffer rows;
  for (const auto& [key, block] : tiles.blocks()) {
    if (!window.box.overlaps(square_of({key, key + kBlockTiles}))) continue;
    for (const TileRecord* tile : block.tiles) {
      if (tile != nullptr) capture_tile(*tile, schema, window, rows);
      if (rows.size() > most_bytes) return std::nullopt;
    }
  }
  return rows.share();
}

}  // namespace tickgrid
