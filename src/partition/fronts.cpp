#include "partition/fronts.hpp"

#include <unordered_map>

namespace tickgrid::partition {
namespace {

// The map is divided into equal squares, which are as small as these two limits allow. The limits bound the time taken.
constexpr std::size_t kMostGrowingSquares = 1024;
constexpr int kMostDistanceInSquares = 6;

struct GrowingPatch {
  Range range;
  Load trend;
};

/// The growth of all the patches whose middles are in one square.
struct Source {
  TileKey square = 0;
  Load trend;
  double unplaced = 1;  ///< the share of it for which no room has been found yet
};

struct Bin {
  double room_bytes = 0;
  Load trend;
};

/// The offsets of the squares around one, the nearest first.
const std::vector<std::pair<int, int>>& offsets_by_distance() {
  static const auto offsets = [] {
    const auto squared = [](std::pair<int, int> to) { return to.first * to.first + to.second * to.second; };
    std::vector<std::pair<int, int>> all;
    for (int dy = -kMostDistanceInSquares; dy <= kMostDistanceInSquares; ++dy) {
      for (int dx = -kMostDistanceInSquares; dx <= kMostDistanceInSquares; ++dx) all.emplace_back(dx, dy);
    }
    std::ranges::stable_sort(all, {}, squared);
    return all;
  }();
  return offsets;
}

/// The size of a tile, taken from the densest patch.
double bytes_per_tile(const LoadMap& map) {
  double bytes = 1;
  map.for_each([&](Range range, const Estimate& estimate) {
    bytes = std::max(bytes, estimate.level.bytes / static_cast<double>(range.width()));
  });
  return bytes;
}

/// Leaves out the patches that are sparse enough to hold their own growth.
std::vector<GrowingPatch> growing_patches(const LoadMap& map, double ticks, double least_growth, double tile_bytes) {
  std::vector<GrowingPatch> patches;
  map.for_each([&](Range range, const Estimate& estimate) {
    const auto& [level, trend] = estimate;
    const double growth_bytes = trend.bytes * ticks;
    if (level.bytes <= 0 || growth_bytes <= least_growth * level.bytes) return;
    if (level.bytes + growth_bytes < tile_bytes * static_cast<double>(range.width()) / 4) return;
    // Any rise in work beyond this belongs to existing tiles, not to new ones.
    const double most_ns = 2 * trend.bytes * level.work_ns / level.bytes;
    patches.push_back({range, {std::max(std::min(trend.work_ns, most_ns), 0.0), trend.bytes}});
  });
  return patches;
}

TileKey square_with_middle(Range range, u64 square_tiles) {
  return (range.from + range.width() / 2) & ~(square_tiles - 1);
}

std::vector<Source> sources_of(std::span<const GrowingPatch> patches, u64 square_tiles) {
  std::vector<Source> sources;
  for (const auto& [range, trend] : patches) {
    const TileKey square = square_with_middle(range, square_tiles);
    if (sources.empty() || sources.back().square != square) sources.push_back({square});
    sources.back().trend = sources.back().trend + trend;
  }
  return sources;
}

/// The squares are no smaller than a quarter of the mean patch, since nothing is known of the load inside a patch.
u64 tiles_per_square(std::span<const GrowingPatch> patches) {
  double mean_tiles = 0;
  for (const GrowingPatch& patch : patches) mean_tiles += double(patch.range.width()) / double(patches.size());
  u64 tiles = 4;
  while (double(4 * tiles) < mean_tiles || sources_of(patches, tiles).size() > kMostGrowingSquares) tiles *= 4;
  return tiles;
}

}  // namespace

LoadMap advance_fronts(const LoadMap& map, double ticks, double least_growth) {
  const double tile_bytes = bytes_per_tile(map);
  const std::vector<GrowingPatch> patches = growing_patches(map, ticks, least_growth, tile_bytes);
  const u64 square_tiles = tiles_per_square(patches);
  const i64 side = grid::square_of({0, square_tiles}).side;

  std::unordered_map<TileKey, Bin> squares;
  const auto square_at = [&](TileKey key) -> Bin& {
    const auto [found, is_new] = squares.try_emplace(key);
    if (is_new)
      found->second.room_bytes = tile_bytes * double(square_tiles) - map.in({key, key + square_tiles}).level.bytes;
    return found->second;
  };
  // All sources take turns at each distance, so that a front advances evenly.
  std::vector<Source> sources = sources_of(patches, square_tiles);
  for (const auto& [dx, dy] : offsets_by_distance()) {
    for (Source& source : sources) {
      const i64 x = grid::origin_of(source.square).x + dx * side;
      const i64 y = grid::origin_of(source.square).y + dy * side;
      if (std::min(x, y) < 0 || std::max(x, y) >= kMapSide) continue;
      Bin& square = square_at(grid::key_of({static_cast<u32>(x), static_cast<u32>(y)}));
      const double share = std::clamp(square.room_bytes / (source.trend.bytes * ticks), 0.0, source.unplaced);
      square = {square.room_bytes - share * source.trend.bytes * ticks, square.trend + source.trend * share};
      source.unplaced -= share;
    }
    std::erase_if(sources, [](const Source& source) { return source.unplaced <= 0; });
  }
  for (const Source& source : sources) {
    square_at(source.square).trend = square_at(source.square).trend + source.trend * source.unplaced;
  }

  std::vector<std::pair<TileKey, Load>> filled;
  for (const auto& [key, square] : squares) {
    if (square.trend.bytes * ticks >= 1) filled.emplace_back(key, square.trend);
  }
  std::ranges::sort(filled, {}, &std::pair<TileKey, Load>::first);
  LoadMap added;
  for (const auto& [key, trend] : filled) added.append({key, key + square_tiles}, {{}, trend});
  LoadMap removed;
  for (const auto& [range, trend] : patches) removed.append(range, {{}, trend * -1});
  return added + removed;
}

}  // namespace tickgrid::partition
