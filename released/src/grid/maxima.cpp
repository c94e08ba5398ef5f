#include "grid/maxima.hpp"

#include <cmath>
#include <limits>
#include <numeric>

#include "grid/field_type.hpp"
#include "grid/planes.hpp"
#include "grid/tiles_in_box.hpp"

namespace tickgrid::grid {
namespace {

/// The rows or the columns of a tile that lie in one patch.
struct Run {
  u64 patch = 0;
  int from = 0;
  int end = 0;

  u64 bits() const { return ~u64{0} >> (kTileSide - (end - from)) << from; }
};

void find_runs(i64 origin, i64 start, i64 length, i64 step, std::vector<Run>& runs) {
  runs.clear();
  const i64 end = std::min(start + length, origin + kTileSide);
  i64 at = std::max(start, origin);
  for (i64 patch = (at - start) / step; at < end; ++patch) {
    const i64 next = std::min(start + (patch + 1) * step, end);
    runs.push_back({u64(patch), int(at - origin), int(next - origin)});
    at = next;
  }
}

/// The columns in which a band of a tile's rows has an active cell.
u64 occupied_columns(const TileRecord& tile, Run band) {
  u64 occupied = 0;
  for (int r = band.from; r < band.end; ++r) occupied |= tile.active[r];
  return occupied;
}

/// Calls visit(tile, band, runs) for each band of rows in each of the block's tiles, with those runs across the band
/// that have an active cell.
void for_each_band(TileKey key, const Tiles::Block& block, const Window& window, auto&& visit) {
  std::vector<Run> across;
  std::vector<Run> down;
  std::vector<Run> active;
  for_each_tile_in(key, block, window.box, [&](const TileRecord& tile) {
    const Point origin = origin_of(tile.key);
    find_runs(origin.x, window.box.x, window.box.width, window.step, across);
    find_runs(origin.y, window.box.y, window.box.height, window.step, down);
    for (const Run band : down) {
      const u64 occupied = occupied_columns(tile, band);
      active.clear();
      std::ranges::copy_if(across, std::back_inserter(active), [&](Run run) { return (occupied & run.bits()) != 0; });
      visit(tile, band, std::span<const Run>(active));
    }
  });
}

/// The window's patches that touch one block, numbered line by line.
class BlockPatches {
 public:
  BlockPatches(TileKey block, const Window& window)
      : across_(span_of(origin_of(block).x, window.box.x, window.box.width, window.step)),
        down_(span_of(origin_of(block).y, window.box.y, window.box.height, window.step)) {}

  u64 size() const { return across_.count * down_.count; }
  u64 number_of(u64 column, u64 line) const { return (line - down_.first) * across_.count + column - across_.first; }

 private:
  struct Span {
    u64 first = 0;
    u64 count = 0;
  };

  static Span span_of(i64 origin, i64 start, i64 length, i64 step) {
    const i64 first = (std::max(start, origin) - start) / step;
    const i64 last = (std::min(start + length, origin + kBlockSide) - 1 - start) / step;
    return {u64(first), u64(last - first + 1)};
  }

  Span across_;
  Span down_;
};

/// NaN counts as less than every other value, and so shows only where there is no other.
template <class T>
constexpr T kLeast =
    std::is_floating_point_v<T> ? std::numeric_limits<T>::quiet_NaN() : std::numeric_limits<T>::lowest();

/// No NaN replaces another, so the bits of the result do not depend on the order of the cells.
template <class T>
T raised(T most, T value) {
  if constexpr (std::is_floating_point_v<T>) {
    const T number = std::isnan(most) ? -std::numeric_limits<T>::infinity() : most;
    return value >= number ? value : most;
  } else {
    return std::max(most, value);
  }
}

/// Tiles and owners come in any order, so of the two zeros, which compare as equal, the positive one always wins.
template <class T>
void raise_value(std::byte* place, T value) {
  if constexpr (std::is_floating_point_v<T>) {
    if (value == read_value<T>(place) && std::signbit(value)) return;
  }
  const T most = raised(read_value<T>(place), value);
  std::memcpy(place, &most, sizeof most);
}

/// The greatest active value in each column of a band of rows.
template <class T>
std::array<T, kTileSide> column_maxima(const Plane<T>& plane, const Mask& active, Run band) {
  std::array<T, kTileSide> most;
  most.fill(kLeast<T>);
  for (int r = band.from; r < band.end; ++r) {
    const auto raise = [&](int c) { most[c] = raised(most[c], plane[r][c]); };
    if (active[r] == ~u64{0}) {
      for (int c = 0; c < kTileSide; ++c) raise(c);
    } else {
      for_each_column(active[r], raise);
    }
  }
  return most;
}

/// Writes the rows of one block.
class Maxima {
 public:
  Maxima(TileKey block, const Schema& schema, const Window& window, std::byte* rows)
      : schema_(schema), window_(window), rows_(rows), patches_(block, window), offsets_(patches_.size(), kNoRow) {
    for (const FieldLayout& field : schema.fields) {
      visit_type(field, [&]<class T>(T) { lowest_.append_value(kLeast<T>); });
    }
  }

  void add(const TileRecord& tile, Run band, std::span<const Run> runs) {
    if (runs.empty()) return;
    if (std::exchange(open_tile_, &tile) != &tile) find_planes(tile);
    targets_.clear();
    for (const Run run : runs) targets_.push_back({run, row_of(run.patch, band.patch)});
    std::size_t field_offset = sizeof(Point);
    for (std::size_t n = 0; n < planes_.size(); ++n) {
      const FieldLayout& field = schema_.fields[n];
      visit_type(field, [&]<class T>(T) {
        if (planes_[n] == kBlankPlane.bytes.data()) {
          for (const Target& target : targets_) raise_value(rows_ + target.row_offset + field_offset, T{});
          return;
        }
        const auto most = column_maxima(*reinterpret_cast<const Plane<T>*>(planes_[n]), tile.active, band);
        for (const auto& [run, row_offset] : targets_) {
          raise_value(rows_ + row_offset + field_offset,
                      std::accumulate(&most[run.from], most.data() + run.end, kLeast<T>,
                                      [](T a, T b) { return raised(a, b); }));
        }
      });
      field_offset += field.value_bytes;
    }
  }

 private:
  struct Target {
    Run run;
    std::size_t row_offset = 0;
  };

  void find_planes(const TileRecord& tile) {
    planes_.clear();
    for (const FieldLayout& field : schema_.fields)
      planes_.push_back(plane_of(tile, schema_, field, {}, rooms_[planes_.size()]));
  }

  /// Where the patch's row is, after making it if need be.
  std::size_t row_of(u64 column, u64 line) {
    u32& offset = offsets_[patches_.number_of(column, line)];
    if (offset == kNoRow) {
      offset = std::exchange(written_bytes_, written_bytes_ + sizeof(Point) + lowest_.size());
      const Point corner{u32(window_.box.x + column * window_.step), u32(window_.box.y + line * window_.step)};
      std::memcpy(rows_ + offset, &corner, sizeof corner);
      std::ranges::copy(lowest_.span(), rows_ + offset + sizeof corner);
    }
    return offset;
  }

  static constexpr u32 kNoRow = ~u32{0};

  const Schema& schema_;
  const Window& window_;
  std::byte* rows_;
  u32 written_bytes_ = 0;
  Buffer lowest_;
  BlockPatches patches_;
  std::vector<u32> offsets_;  ///< of each patch's row
  std::vector<Target> targets_;
  const TileRecord* open_tile_ = nullptr;
  std::vector<const std::byte*> planes_;  ///< of its fields
  std::unique_ptr<PlaneRoom[]> rooms_ = std::make_unique_for_overwrite<PlaneRoom[]>(schema_.fields.size());
};

}  // namespace

u64 count_maxima(TileKey key, const Tiles::Block& block, const Window& window) {
  const BlockPatches patches(key, window);
  std::vector<u8> active(patches.size());
  for_each_band(key, block, window, [&](const TileRecord& /*tile*/, Run band, std::span<const Run> runs) {
    for (const Run run : runs) active[patches.number_of(run.patch, band.patch)] = 1;
  });
  return std::ranges::count(active, 1);
}

void copy_maxima(TileKey key, const Tiles::Block& block, const Schema& schema, const Window& window, std::byte* rows) {
  Maxima maxima(key, schema, window, rows);
  for_each_band(key, block, window,
                [&](const TileRecord& tile, Run band, std::span<const Run> runs) { maxima.add(tile, band, runs); });
}

void raise_row(std::byte* row, const std::byte* other, const Schema& schema) {
  std::size_t offset = sizeof(Point);
  for (const FieldLayout& field : schema.fields) {
    visit_type(field, [&]<class T>(T) { raise_value(row + offset, read_value<T>(other + offset)); });
    offset += field.value_bytes;
  }
}

}  // namespace tickgrid::grid
