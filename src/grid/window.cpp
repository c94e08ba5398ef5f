#include "grid/window.hpp"

#include <numeric>

#include "grid/field_type.hpp"
#include "grid/maxima.hpp"
#include "grid/tiles_in_box.hpp"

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

/// Calls visit(row, columns) with the window's active cells in each of the tile's rows.
void for_each_sampled_row(const TileRecord& tile, const Window& window, auto&& visit) {
  const Point origin = origin_of(tile.key);
  const u64 columns = sampled(origin.x, window.box.x, window.box.width, window.step);
  if (columns == 0) return;
  for_each_column(sampled(origin.y, window.box.y, window.box.height, window.step),
                  [&](int r) { visit(r, tile.active[r] & columns); });
}

void capture_tile(const TileRecord& tile, const Schema& schema, const Window& window, Buffer& rows) {
  std::array<std::uint16_t, std::size_t{kTileSide} * kTileSide> all;
  std::size_t count = 0;
  for_each_sampled_row(tile, window, [&](int r, u64 columns) {
    for_each_column(columns, [&](int c) { all[count++] = r * kTileSide + c; });
  });
  if (count == 0) return;

  const std::size_t stride = row_bytes(schema);
  std::byte* column = rows.extend(count * stride);
  const auto fill_column = [&](auto value_of) {
    for (std::size_t row = 0; row < count; ++row) {
      const auto value = value_of(all[row]);
      std::memcpy(column + row * stride, &value, sizeof value);
    }
    column += sizeof(value_of(0));
  };
  const Point origin = origin_of(tile.key);
  fill_column([origin](u32 cell) { return Point{origin.x + cell % kTileSide, origin.y + cell / kTileSide}; });
  for (const FieldLayout& field : schema.fields) {
    const std::byte* plane = tile.cells() + field.offset;
    visit_type(field,
               [&]<class T>(T) { fill_column([plane](u32 cell) { return read_value<T>(plane + cell * sizeof(T)); }); });
  }
}

/// A patch of one cell is its own maximum.
bool takes_maxima(const Window& window) { return window.reduce == Reduce::max && window.step > 1; }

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

u64 count_rows(const Tiles& tiles, const Window& window) {
  if (takes_maxima(window)) return count_maxima(tiles, window);
  u64 rows = 0;
  for_each_tile_in(tiles, window.box, [&](const TileRecord& tile) {
    for_each_sampled_row(tile, window, [&](int /*row*/, u64 columns) { rows += std::popcount(columns); });
  });
  return rows;
}

Bytes capture(const Tiles& tiles, const Schema& schema, const Window& window, u64 expected_rows) {
  Buffer rows(expected_rows * row_bytes(schema));
  if (takes_maxima(window)) {
    append_maxima(tiles, schema, window, rows);
  } else {
    for_each_tile_in(tiles, window.box, [&](const TileRecord& tile) { capture_tile(tile, schema, window, rows); });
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
  sort_by_patch(rows, window.patches());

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
