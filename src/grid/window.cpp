#include "grid/window.hpp"

#include "grid/field_type.hpp"
#include "grid/maxima.hpp"
#include "grid/planes.hpp"
#include "grid/tiles_in_box.hpp"

namespace tickgrid::grid {
namespace {

/// Which of the 64 positions from `origin` on are among start, start + step, ... below start + length.
u64 sampled(i64 origin, i64 start, i64 length, i64 step) {
  const i64 first = start >= origin ? start : origin + (step - (origin - start) % step) % step;
  const i64 end = std::min(start + length, origin + kTileSide);
  u64 bits = 0;
  for (i64 at = first; at < end; at += step) bits |= u64{1} << (at - origin);
  return bits;
}

/// The rows and columns of one tile that a window samples.
struct Samples : Selection {
  /// Calls visit(row, columns) with the active cells among them in each row.
  void for_each_row(const TileRecord& tile, auto&& visit) const {
    for_each_column(rows, [&](int r) { visit(r, tile.active[r] & columns); });
  }
};

/// Calls visit(tile, samples) for each of the block's tiles that holds a sample. A wide step misses most tiles, and
/// their memory is not touched.
void for_each_sampled_tile(TileKey key, const Tiles::Block& block, const Window& window, auto&& visit) {
  const Point origin = origin_of(key);
  std::array<u64, kBlockSide / kTileSide> rows;
  std::array<u64, kBlockSide / kTileSide> columns;
  for (std::size_t n = 0; n < rows.size(); ++n) {
    rows[n] = sampled(origin.y + i64(n) * kTileSide, window.box.y, window.box.height, window.step);
    columns[n] = sampled(origin.x + i64(n) * kTileSide, window.box.x, window.box.width, window.step);
  }
  for_each_column(block.present, [&](int n) {
    const Point within = origin_of(n);
    const Samples samples{{rows[within.y / kTileSide], columns[within.x / kTileSide]}};
    if (samples.rows != 0 && samples.columns != 0) visit(std::as_const(*block.tiles[n]), samples);
  });
}

/// Returns the end of the rows that it has written.
std::byte* copy_samples(const TileRecord& tile, Samples samples, const Schema& schema, std::byte* rows) {
  std::array<std::uint16_t, std::size_t{kTileSide} * kTileSide> all;
  std::size_t count = 0;
  samples.for_each_row(
      tile, [&](int r, u64 columns) { for_each_column(columns, [&](int c) { all[count++] = r * kTileSide + c; }); });
  if (count == 0) return rows;

  const std::size_t stride = row_bytes(schema);
  std::byte* column = rows;
  const auto fill_column = [&](auto value_of) {
    for (std::size_t row = 0; row < count; ++row) {
      const auto value = value_of(all[row]);
      std::memcpy(column + row * stride, &value, sizeof value);
    }
    column += sizeof(value_of(0));
  };
  const Point origin = origin_of(tile.key);
  fill_column([origin](u32 cell) { return Point{origin.x + cell % kTileSide, origin.y + cell / kTileSide}; });
  PlaneRoom room;
  for (const FieldLayout& field : schema.fields) {
    const std::byte* plane = plane_of(tile, schema, field, samples, room);
    visit_type(field,
               [&]<class T>(T) { fill_column([plane](u32 cell) { return read_value<T>(plane + cell * sizeof(T)); }); });
  }
  return rows + count * stride;
}

/// A patch of one cell is its own maximum.
bool takes_maxima(const Window& window) { return window.reduce == Reduce::max && window.step > 1; }

}  // namespace

WindowCapture::WindowCapture(const Tiles& tiles, const Schema& schema, const Window& window)
    : schema_(schema), window_(window) {
  for_each_block_in(tiles, window.box, [&](const Tiles::Index::value_type& block) { parts_.push_back({&block}); });
}

void WindowCapture::count(std::size_t block) {
  const auto& [key, tiles] = *parts_[block].block;
  u64 rows = 0;
  if (takes_maxima(window_)) {
    rows = count_maxima(key, tiles, window_);
  } else {
    for_each_sampled_tile(key, tiles, window_, [&](const TileRecord& tile, Samples samples) {
      samples.for_each_row(tile, [&](int /*row*/, u64 columns) { rows += std::popcount(columns); });
    });
  }
  parts_[block].rows = rows;
}

u64 WindowCapture::rows() const {
  u64 rows = 0;
  for (const Part& part : parts_) rows += part.rows;
  return rows;
}

Bytes WindowCapture::allocate() {
  const std::size_t stride = row_bytes(schema_);
  Buffer answer(rows() * stride);
  for (Part& part : parts_) part.destination = answer.extend(part.rows * stride);
  return answer.share();
}

void WindowCapture::copy(std::size_t block) const {
  const Part& part = parts_[block];
  if (part.rows == 0) return;
  const auto& [key, tiles] = *part.block;
  if (takes_maxima(window_)) return copy_maxima(key, tiles, schema_, window_, part.destination);
  std::byte* next = part.destination;
  for_each_sampled_tile(key, tiles, window_, [&](const TileRecord& tile, Samples samples) {
    next = copy_samples(tile, samples, schema_, next);
  });
}

Bytes capture(const Tiles& tiles, const Schema& schema, const Window& window) {
  WindowCapture capture(tiles, schema, window);
  for (std::size_t block = 0; block < capture.blocks(); ++block) capture.count(block);
  Bytes rows = capture.allocate();
  for (std::size_t block = 0; block < capture.blocks(); ++block) capture.copy(block);
  return rows;
}

}  // namespace tickgrid::grid
