#include "grid/window.hpp"

#include "grid/field_type.hpp"
#include "grid/maxima.hpp"
#include "grid/memo_rows.hpp"
#include "grid/planes.hpp"
#include "grid/tiles_in_box.hpp"

namespace tickgrid::grid {
namespace {

constexpr i64 kLeastPrefetchedStep = 16;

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

  /// Counting bits is a call on plain x86-64, so it is done once for all full rows.
  u64 count_in(const TileRecord& tile) const {
    const int in_full_row = std::popcount(columns);
    u64 count = 0;
    for_each_row(tile,
                 [&](int /*row*/, u64 active) { count += active == columns ? in_full_row : std::popcount(active); });
    return count;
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

/// Writes value_of(row, column) for each active sample, `stride` bytes apart. Returns where one more would go.
std::byte* fill_column(const TileRecord& tile, Samples samples, std::byte* to, std::size_t stride, auto value_of) {
  samples.for_each_row(tile, [&](int r, u64 columns) {
    const auto write = [&](int c) {
      const auto value = value_of(r, c);
      std::memcpy(std::exchange(to, to + stride), &value, sizeof value);
    };
    if (columns != ~u64{0}) return for_each_column(columns, write);
#pragma GCC unroll 8
    for (int c = 0; c < kTileSide; ++c) write(c);
  });
  return to;
}

/// Returns the end of the rows that it has written.
[[gnu::flatten]] std::byte* copy_samples(const TileRecord& tile, Samples samples, const Schema& schema,
                                         std::byte* rows) {
  const std::size_t stride = row_bytes(schema);
  const Point origin = origin_of(tile.key);
  std::byte* const end = fill_column(tile, samples, rows, stride, [origin](u32 r, u32 c) {
    return Point{origin.x + c, origin.y + r};
  });
  if (end == rows) return end;

  std::byte* column = rows + sizeof(Point);
  PlaneRoom room;
  for (const FieldLayout& field : schema.fields) {
    const std::byte* plane = plane_of(tile, schema, field, samples, room);
    visit_type(field, [&]<class T>(T) {
      fill_column(tile, samples, column, stride, [plane](std::size_t r, std::size_t c) {
        return read_value<T>(plane + (r * kTileSide + c) * sizeof(T));
      });
    });
    column += field.value_bytes;
  }
  return end;
}

/// Samples that lie far apart each have a cache line of their own, in no order that the processor could foresee.
void prefetch_samples(const TileRecord& tile, Samples samples, const Schema& schema) {
  for (const FieldLayout& field : schema.fields) {
    if (field.offset + tile.blank_bytes >= schema.cells_bytes) continue;
    const std::byte* plane = tile.cells() + field.offset;
    samples.for_each_row(tile, [&](std::size_t r, u64 columns) {
      for_each_column(columns, [&](int c) {
        // GCC may drop a function that does nothing but __builtin_prefetch.
        asm volatile("prefetcht1 %0" : : "m"(plane[(r * kTileSide + c) * field.value_bytes]));
      });
    });
  }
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
  } else if (window_.reduce == Reduce::memo) {
    rows = count_memo_rows(tiles, schema_, window_);
  } else {
    for_each_sampled_tile(key, tiles, window_,
                          [&](const TileRecord& tile, Samples samples) { rows += samples.count_in(tile); });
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
  if (window_.reduce == Reduce::memo) return copy_memo_rows(tiles, schema_, window_, part.destination);
  if (takes_maxima(window_)) return copy_maxima(key, tiles, schema_, window_, part.destination);
  if (window_.step >= kLeastPrefetchedStep) {
    for_each_sampled_tile(key, tiles, window_,
                          [&](const TileRecord& tile, Samples samples) { prefetch_samples(tile, samples, schema_); });
  }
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
