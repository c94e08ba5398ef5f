#include "grid/samples.hpp"

#include <boost/container/static_vector.hpp>

#include "grid/field_type.hpp"
#include "grid/packed_rows.hpp"
#include "grid/planes.hpp"

namespace tickgrid::grid {
namespace {

constexpr i64 kLeastPrefetchedStep = 16;
constexpr std::size_t kTilesPrefetchedAhead = 2;
constexpr std::size_t kTilesAcross = kBlockSide / kTileSide;

/// Where a window samples a block, along one axis.
struct Axis {
  /// For each tile, which of its 64 positions.
  std::array<u64, kTilesAcross> sampled = {};
  /// How many samples lie before each tile, and in all.
  std::array<u32, kTilesAcross + 1> before = {};
  u32 first = 0;

  Axis(i64 origin, i64 start, i64 length, i64 step) {
    const i64 from = start >= origin ? start - origin : (step - (origin - start) % step) % step;
    const i64 end = std::min<i64>(start + length - origin, kBlockSide);
    first = u32(origin + from);
    i64 at = from;
    for (std::size_t tile = 0; tile < kTilesAcross; ++tile) {
      u32 count = 0;
      for (; at < std::min(end, i64(tile + 1) * kTileSide); at += step, ++count)
        sampled[tile] |= u64{1} << at % kTileSide;
      before[tile + 1] = before[tile] + count;
    }
  }

  u32 within(std::size_t tile) const { return before[tile + 1] - before[tile]; }
  u32 size() const { return before.back(); }
};

/// The rows and columns of one tile that a window samples.
struct SampledTile : Selection {
  const TileRecord* record;
  u32 width, height;      ///< in samples
  u32 to_west, to_north;  ///< how many columns and rows of samples the block has before this tile's

  /// Calls visit(row, columns, count) with the active samples of each row that has any.
  void for_each_row(auto&& visit) const {
    // A full tile's mask need not be fetched. Counting bits is a call on plain x86-64.
    const bool is_full = record->active_cells == kTileSide * kTileSide;
    for_each_column(rows, [&](int r) {
      const u64 active = is_full ? columns : record->active[r] & columns;
      if (active != 0) visit(r, active, active == columns ? width : u32(std::popcount(active)));
    });
  }

  /// Whether these samples of a row are enough to be packed, and none is missing between them.
  bool make_a_run(u64 active, u32 count) const {
    const u64 from_first = -(active & -active);
    const u64 gaps = columns & ~active & from_first;
    return count >= kLeastPackedRows && (gaps == 0 || (gaps & -gaps) > active);
  }
};

/// The tiles of a block that hold a sample. A wide step misses most tiles, and their memory is not touched.
struct SampledBlock {
  Axis across, down;
  boost::container::static_vector<SampledTile, kBlockTiles> tiles;

  SampledBlock(TileKey key, const Tiles::Block& block, const Window& window)
      : across(origin_of(key).x, window.box.x, window.box.width, window.step),
        down(origin_of(key).y, window.box.y, window.box.height, window.step) {
    for (u32 y = 0; y < kTilesAcross; ++y) {
      for (u32 x = 0; x < kTilesAcross && down.within(y) > 0; ++x) {
        const TileRecord* tile = across.within(x) > 0 ? block.tiles[morton({x, y})] : nullptr;
        if (tile == nullptr) continue;
        prefetch(tile, 1);
        tiles.push_back({{down.sampled[y], across.sampled[x]},
                         tile,
                         across.within(x),
                         down.within(y),
                         across.before[x],
                         down.before[y]});
      }
    }
  }

  /// Whether every sample is active, so that each line of them can be one run, through all the tiles.
  bool is_solid(u64 rows) const {
    return across.size() >= kLeastPackedRows && rows == u64{across.size()} * down.size();
  }
};

/// Some samples of one row of a tile, and where their fields go.
struct Stretch {
  std::size_t row;
  u64 columns;
  std::byte* fields;
  std::size_t stride;
};
using Stretches = boost::container::static_vector<Stretch, kTileSide>;

/// Writes the positions of a tile's samples, and returns the end of their rows.
std::byte* lay_out(const SampledTile& tile, std::size_t row_size, RowForm form, std::byte* to, Stretches& stretches) {
  const Point origin = origin_of(tile.record->key);
  tile.for_each_row([&](u32 r, u64 active, u32 count) {
    if (form == RowForm::packed && tile.make_a_run(active, count)) {
      write_run_head({origin.x + std::countr_zero(active), origin.y + r}, count, to);
      stretches.push_back({r, active, to + kRunHeadBytes, row_size - sizeof(Point)});
      to += run_bytes(count, row_size);
      return;
    }
    stretches.push_back({r, active, to + sizeof(Point), row_size});
    for_each_column(active, [&](int c) {
      const Point position{origin.x + c, origin.y + r};
      std::memcpy(std::exchange(to, to + row_size), &position, sizeof position);
    });
  });
  return to;
}

/// `lines` is the start of the solid block's runs, each of which takes `line_bytes`.
void lay_out_in_lines(const SampledTile& tile, std::size_t row_size, std::byte* lines, std::size_t line_bytes,
                      Stretches& stretches) {
  for_each_column(tile.rows, [&](std::size_t r) {
    std::byte* line = lines + (tile.to_north + stretches.size()) * line_bytes;
    stretches.push_back({r, tile.columns, line + run_bytes(tile.to_west, row_size), row_size - sizeof(Point)});
  });
}

template <std::size_t kBytes>
void copy_values(const std::byte* plane, const Stretches& stretches, std::size_t offset) {
  for (const auto [row, columns, fields, stride] : stretches) {
    const std::byte* const from = plane + row * kTileSide * kBytes;
    std::size_t at = offset;
    if (columns == ~u64{0}) {
#pragma GCC unroll 8
      for (std::size_t c = 0; c < kTileSide; ++c, at += stride) std::memcpy(fields + at, from + c * kBytes, kBytes);
      continue;
    }
    for (u64 rest = columns; rest != 0; rest &= rest - 1, at += stride)
      std::memcpy(fields + at, from + std::countr_zero(rest) * kBytes, kBytes);
  }
}

void copy_fields(const SampledTile& tile, const Schema& schema, const Stretches& stretches) {
  std::size_t offset = 0;
  PlaneRoom room;
  for (const FieldLayout& field : schema.fields) {
    const std::byte* plane = plane_of(*tile.record, schema, field, {tile.rows, tile.columns}, room);
    visit_type(field, [&]<class T>(T) { copy_values<sizeof(T)>(plane, stretches, offset); });
    offset += field.value_bytes;
  }
}

/// Samples that lie far apart each have a cache line of their own, in no order that the processor could foresee.
void prefetch_samples(const SampledTile& tile, const Schema& schema) {
  for (const FieldLayout& field : schema.fields) {
    if (field.offset + tile.record->blank_bytes >= schema.cells_bytes) continue;
    const std::byte* plane = tile.record->cells() + field.offset;
    tile.for_each_row([&](std::size_t r, u64 columns, u32 /*count*/) {
      for_each_column(columns, [&](int c) {
        // GCC may drop a function that does nothing but __builtin_prefetch.
        asm volatile("prefetcht1 %0" : : "m"(plane[(r * kTileSide + c) * field.value_bytes]));
      });
    });
  }
}

}  // namespace

RowCount count_samples(TileKey key, const Tiles::Block& block, const Schema& schema, const Window& window) {
  const SampledBlock samples(key, block, window);
  const std::size_t row_size = row_bytes(schema);
  RowCount all;
  for (const SampledTile& tile : samples.tiles) {
    tile.for_each_row([&](int /*row*/, u64 active, u32 count) {
      all.rows += count;
      all.packed_bytes += tile.make_a_run(active, count) ? run_bytes(count, row_size) : count * row_size;
    });
  }
  if (samples.is_solid(all.rows)) all.packed_bytes = samples.down.size() * run_bytes(samples.across.size(), row_size);
  return all;
}

[[gnu::flatten]] void copy_samples(TileKey key, const Tiles::Block& block, const Schema& schema, const Window& window,
                                   RowCount count, RowForm form, std::byte* to) {
  const SampledBlock samples(key, block, window);
  const std::size_t row_size = row_bytes(schema);
  const bool in_lines = form == RowForm::packed && samples.is_solid(count.rows);
  const std::size_t line_bytes = run_bytes(samples.across.size(), row_size);
  for (u32 line = 0; in_lines && line < samples.down.size(); ++line) {
    const Point first{samples.across.first, u32(samples.down.first + line * window.step)};
    write_run_head(first, samples.across.size(), to + line * line_bytes);
  }
  std::size_t prefetched = window.step >= kLeastPrefetchedStep ? 0 : samples.tiles.size();
  for (std::size_t n = 0; n < samples.tiles.size(); ++n) {
    while (prefetched < samples.tiles.size() && prefetched <= n + kTilesPrefetchedAhead)
      prefetch_samples(samples.tiles[prefetched++], schema);
    Stretches stretches;
    if (in_lines) {
      lay_out_in_lines(samples.tiles[n], row_size, to, line_bytes, stretches);
    } else {
      to = lay_out(samples.tiles[n], row_size, form, to, stretches);
    }
    if (!stretches.empty()) copy_fields(samples.tiles[n], schema, stretches);
  }
}

}  // namespace tickgrid::grid
