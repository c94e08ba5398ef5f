#include "grid/maxima.hpp"

#include <limits>

#include "grid/field_type.hpp"
#include "grid/tiles.hpp"

namespace tickgrid {
namespace {

/// Those of a tile's rows or columns that lie in one patch.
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

/// NaN is never greater than anything, and so never shows.
template <class T>
void raise_value(std::byte* place, T value) {
  if (value > read_value<T>(place)) std::memcpy(place, &value, sizeof value);
}

/// The greatest active value in each column of a band of rows.
template <class T>
std::array<T, kTileSide> column_maxima(const Plane<T>& plane, const Mask& active, Run band) {
  std::array<T, kTileSide> most;
  most.fill(std::numeric_limits<T>::lowest());
  for (int r = band.from; r < band.end; ++r) {
    const auto raise = [&](int c) { most[c] = plane[r][c] > most[c] ? plane[r][c] : most[c]; };
    if (active[r] == ~u64{0}) {
      for (int c = 0; c < kTileSide; ++c) raise(c);
    } else {
      for_each_column(active[r], raise);
    }
  }
  return most;
}

class Maxima {
 public:
  Maxima(const Schema& schema, const Window& window) : schema_(schema), window_(window), lines_(window.rows()) {
    for (const FieldLayout& field : schema.fields) {
      visit_type(field, [&]<class T>(T) { lowest_.append_value(std::numeric_limits<T>::lowest()); });
    }
  }

  void add(const TileRecord& tile) {
    const Point origin = origin_of(tile.key);
    find_runs(origin.x, window_.box.x, window_.box.width, window_.step, across_);
    find_runs(origin.y, window_.box.y, window_.box.height, window_.step, down_);
    if (across_.empty()) return;
    for (const Run band : down_) add(tile, band);
  }

  Buffer& rows() { return rows_; }

 private:
  struct Target {
    Run run;
    std::size_t row_offset = 0;
  };

  void add(const TileRecord& tile, Run band) {
    u64 occupied = 0;
    for (int r = band.from; r < band.end; ++r) occupied |= tile.active[r];
    targets_.clear();
    for (const Run run : across_) {
      if ((occupied & run.bits()) != 0) targets_.push_back({run, row_of(run.patch, band.patch)});
    }
    std::size_t field_offset = sizeof(Point);
    for (const FieldLayout& field : schema_.fields) {
      visit_type(field, [&]<class T>(T) {
        if (field.offset + tile.blank_bytes >= schema_.cells_bytes) {
          for (const Target& target : targets_) raise_value(rows_.data() + target.row_offset + field_offset, T{});
          return;
        }
        const auto most =
            column_maxima(*reinterpret_cast<const Plane<T>*>(tile.cells() + field.offset), tile.active, band);
        for (const auto& [run, row_offset] : targets_) {
          raise_value(rows_.data() + row_offset + field_offset,
                      *std::max_element(&most[run.from], most.data() + run.end));
        }
      });
      field_offset += field.value_bytes;
    }
  }

  /// Where the patch's row is, after making it if need be.
  std::size_t row_of(u64 column, u64 line) {
    if (lines_[line].empty()) lines_[line].assign(window_.columns(), kNoRow);
    u32& offset = lines_[line][column];
    if (offset != kNoRow) return offset;
    offset = u32(rows_.size());
    rows_.append_value(Point{u32(window_.box.x + column * window_.step), u32(window_.box.y + line * window_.step)});
    rows_.append(lowest_.span());
    return offset;
  }

  static constexpr u32 kNoRow = ~u32{0};

  const Schema& schema_;
  const Window& window_;
  Buffer lowest_;
  Buffer rows_;
  /// For each line of patches that these tiles touch, where each patch's row is.
  std::vector<std::vector<u32>> lines_;
  std::vector<Run> across_;
  std::vector<Run> down_;
  std::vector<Target> targets_;
};

}  // namespace

std::optional<Bytes> capture_maxima(const Tiles& tiles, const Schema& schema, const Window& window, u64 most_cells) {
  if (window.columns() * window.rows() > kMaxReducedPatches) return std::nullopt;
  Maxima maxima(schema, window);
  for (const auto& [key, block] : tiles.blocks()) {
    if (!window.box.overlaps(square_of({key, key + kBlockTiles}))) continue;
    for (const TileRecord* tile : block.tiles) {
      if (tile != nullptr) maxima.add(*tile);
    }
    if (maxima.rows().size() > most_cells * row_bytes(schema)) return std::nullopt;
  }
  return maxima.rows().share();
}

void raise_row(std::byte* row, const std::byte* other, const Schema& schema) {
  std::size_t offset = sizeof(Point);
  for (const FieldLayout& field : schema.fields) {
    visit_type(field, [&]<class T>(T) { raise_value(row + offset, read_value<T>(other + offset)); });
    offset += field.value_bytes;
  }
}

}  // namespace tickgrid
