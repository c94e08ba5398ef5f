#include "partition/fronts.hpp"

#include <array>
#include <unordered_map>

namespace tickgrid::partition {
namespace {

// The map is divided into equal squares, which are as small as these two limits allow. The limits bound the time taken.
constexpr std::size_t kMostGrowingSquares = 8192;
constexpr int kMostDistanceInSquares = 12;

/// A margin is work that is planned for although it will probably not come, so that the land where it might come is
/// shared among many workers. The others carry the difference, so no margin exceeds this share of the grid's work.
constexpr double kMostMargin = 0.1;
/// The margin of a front reaches this many times as far as the front is expected to get.
constexpr double kMarginDepth = 3;

/// Nobody knows which way a surge will go. So its margins cover `area` times as much land as its speed suggests, at
/// this share of its cost.
struct Ring {
  double area;
  double share;
};
constexpr std::array<Ring, 2> kSurgeRings{{{2, 0.8}, {10, 0.24}}};

/// The growth of all the patches whose middles are in one square.
struct Source {
  TileKey square = 0;
  Load trend;
  double full_tile = 0;
  double unplaced = 1;  ///< the share of it for which no room has been found yet
};

struct Bin {
  double held = 0;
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
    patches.push_back({range, {std::max(std::min(trend.work_ns, most_ns), 0.0), trend.bytes}, tile_bytes});
  });
  return patches;
}

TileKey square_with_middle(Range range, u64 square_tiles) {
  return (range.from + range.width() / 2) & ~(square_tiles - 1);
}

std::vector<Source> sources_of(std::span<const GrowingPatch> patches, u64 square_tiles) {
  std::vector<Source> sources;
  for (const auto& [range, trend, full_tile] : patches) {
    const TileKey square = square_with_middle(range, square_tiles);
    if (sources.empty() || sources.back().square != square) sources.push_back({square});
    sources.back().trend = sources.back().trend + trend;
    sources.back().full_tile = std::max(sources.back().full_tile, full_tile);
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

/// Fills the squares around the patches, the nearest first, with the next `ticks` of their growth in this `kind` of
/// load.
LoadMap place_growth(const LoadMap& map, std::span<const GrowingPatch> patches, double ticks, double Load::*kind,
                     u64 square_tiles) {
  const i64 side = grid::square_of({0, square_tiles}).side;

  std::unordered_map<TileKey, Bin> squares;
  const auto square_at = [&](TileKey key) -> Bin& {
    const auto [found, is_new] = squares.try_emplace(key);
    if (is_new) found->second.held = map.in({key, key + square_tiles}).level.*kind;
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
      const double room = source.full_tile * double(square_tiles) - square.held;
      const double growth = source.trend.*kind * ticks;
      const double share = std::clamp(room / growth, 0.0, source.unplaced);
      square = {square.held + share * growth, square.trend + source.trend * share};
      source.unplaced -= share;
    }
    std::erase_if(sources, [](const Source& source) { return source.unplaced <= 0; });
  }
  for (const Source& source : sources) {
    square_at(source.square).trend = square_at(source.square).trend + source.trend * source.unplaced;
  }

  std::vector<std::pair<TileKey, Load>> filled;
  for (const auto& [key, square] : squares) {
    if (square.trend.*kind * ticks >= 1) filled.emplace_back(key, square.trend);
  }
  std::ranges::sort(filled, {}, &std::pair<TileKey, Load>::first);
  LoadMap added;
  for (const auto& [key, trend] : filled) added.append({key, key + square_tiles}, {{}, trend});
  return added;
}

/// The work in `growth` alone, times `factor`, or less if its next `ticks` would exceed kMostMargin.
LoadMap as_margin(const LoadMap& map, const LoadMap& growth, double ticks, double factor) {
  factor = std::min(factor, kMostMargin * map.total().level.work_ns / (growth.total().trend.work_ns * ticks + 1));
  LoadMap margin;
  growth.for_each([&](Range range, const Estimate& square) {
    if (factor * square.trend.work_ns > 0) margin.append(range, {{}, {factor * square.trend.work_ns, 0}});
  });
  return margin;
}

}  // namespace

LoadMap advance_fronts(const LoadMap& map, double ticks, double least_growth, double margin) {
  const std::vector<GrowingPatch> patches = growing_patches(map, ticks, least_growth, bytes_per_tile(map));
  const u64 square_tiles = tiles_per_square(patches);
  LoadMap removed;
  for (const GrowingPatch& patch : patches) removed.append(patch.range, {{}, patch.trend * -1});
  const LoadMap further =
      margin > 0 ? place_growth(map, patches, kMarginDepth * ticks, &Load::bytes, 4 * square_tiles) : LoadMap{};
  return place_growth(map, patches, ticks, &Load::bytes, square_tiles) + as_margin(map, further, ticks, margin) +
         removed;
}

LoadMap advance_surges(const LoadMap& map, std::span<const GrowingPatch> surges, double ticks) {
  LoadMap margins;
  u64 square_tiles = tiles_per_square(surges);
  for (const auto [area, share] : kSurgeRings) {
    std::vector<GrowingPatch> spread;
    for (const auto& [range, trend, tile_ns] : surges)
      spread.push_back({range, trend * (area * share), tile_ns * share});
    margins = margins + as_margin(map, place_growth(map, spread, ticks, &Load::work_ns, square_tiles), ticks, 1);
    square_tiles *= 4;
  }
  return margins;
}

}  // namespace tickgrid::partition
