#include "grid/window.hpp"

#include <numeric>

#include "grid/maxima.hpp"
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

struct PlacedRow {
  u64 patch = 0;  ///< numbered densely, so that sorting needs few passes
  const std::byte* bytes = nullptr;
};

/// A radix sort, from the lowest digit up.
void sort_by_patch(std::vector<PlacedRow>& rows, u64 patches) {
  constexpr int kDigitBits = 9;
  constexpr u64 kDigits = u64{1} << kDigitBits;
  std::vector<PlacedRow> sorted(rows.size());
  for (int shift = 0; (patches - 1) >> shift != 0; shift += kDigitBits) {
    std::array<u32, kDigits> next{};
    for (const PlacedRow& row : rows) ++next[(row.patch >> shift) % kDigits];
    std::exclusive_scan(next.begin(), next.end(), next.begin(), u32{0});
    for (const PlacedRow& row : rows) sorted[next[(row.patch >> shift) % kDigits]++] = row;
    rows.swap(sorted);
  }
}

}  // namespace

std::optional<Bytes> capture(const Tiles& tiles, const Schema& schema, const Window& window, u64 most_cells) {
  if (window.reduce == Reduce::max && window.step > 1) return capture_maxima(tiles, schema, window, most_cells);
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

Bytes join_rows(std::span<const Bytes> parts, const Schema& schema, const Window& window) {
  const std::size_t size = row_bytes(schema);
  const auto step = u32(window.step);
  const u64 columns = window.columns();
  std::vector<PlacedRow> rows;
  std::size_t bytes = 0;
  for (const Bytes& part : parts) bytes += part.size();
  rows.reserve(bytes / size);
  for (const Bytes& part : parts) {
    for (const std::byte* row = part.data(); row != part.data() + part.size(); row += size) {
      const auto point = read_value<Point>(row);
      rows.push_back({u32(point.y - window.box.y) / step * columns + u32(point.x - window.box.x) / step, row});
    }
  }
  sort_by_patch(rows, columns * window.rows());

  Buffer joined(bytes);
  for (std::size_t i = 0; i < rows.size(); ++i) {
    if (i > 0 && rows[i].patch == rows[i - 1].patch) {
      raise_row(joined.data() + joined.size() - size, rows[i].bytes, schema);
    } else {
      joined.append({rows[i].bytes, size});
    }
  }
  return joined.share();
}

}  // namespace tickgrid
