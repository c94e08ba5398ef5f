#include "partition/fronts.hpp"

#include <numeric>

namespace tickgrid {
namespace {

/// Bounds the time taken. Growth in the lesser patches stays where it was measured.
constexpr std::size_t kMostFronts = 256;

struct Spill {
  Range range;
  Load trend;
};

/// Spreads a patch's growth over the nine squares around it, by how empty each is.
void spill(const LoadMap& map, Range patch, const Estimate& estimate, double ticks, double tile_bytes,
           std::vector<Spill>& spills) {
  const auto& [level, trend] = estimate;
  const double tiles = std::max(level.bytes / tile_bytes, 1.0);
  const double advance = trend.bytes * ticks / tile_bytes / std::sqrt(tiles);
  const u64 side = std::bit_floor(static_cast<u64>(std::clamp(1.4 * std::max(std::sqrt(tiles), advance), 1.0, 1024.0)));
  const auto step = static_cast<i64>(side) * kTileSide;
  const Point first = origin_of(patch.from);
  const Point last = origin_of(patch.end - 1);
  const std::size_t start = spills.size();
  double room = 0;
  for (const i64 dy : {-step, i64{0}, step}) {
    for (const i64 dx : {-step, i64{0}, step}) {
      const i64 x = std::midpoint(first.x, last.x) + dx;
      const i64 y = std::midpoint(first.y, last.y) + dy;
      if (std::min(x, y) < 0 || std::max(x, y) >= kMapSide) continue;
      const TileKey from = key_of({static_cast<u32>(x), static_cast<u32>(y)}) & ~(side * side - 1);
      const Range square{from, from + side * side};
      const double empty = 1 - map.in(square).level.bytes / (tile_bytes * static_cast<double>(square.width()));
      if (empty < 0.1) continue;
      const double weight = empty * (dx == 0 ? 2 : 1) * (dy == 0 ? 2 : 1);
      spills.push_back({square, {weight, weight}});
      room += weight;
    }
  }
  if (room == 0) return;
  const Load growth{std::clamp(trend.work_ns, 0.0, 2 * trend.bytes * level.work_ns / level.bytes), trend.bytes};
  for (Spill& added : std::span(spills).subspan(start)) added.trend = growth * (added.trend.bytes / room);
  spills.push_back({patch, growth * -1});
}

LoadMap sum_of(std::span<const Spill> spills) {
  LoadMap map;
  if (spills.size() > 1) return sum_of(spills.first(spills.size() / 2)) + sum_of(spills.subspan(spills.size() / 2));
  for (const Spill& only : spills) map.append(only.range, {{}, only.trend});
  return map;
}

}  // namespace

LoadMap spill_of(const LoadMap& map, double ticks, double least_growth) {
  double tile_bytes = 1;
  std::vector<std::pair<Range, Estimate>> growing;
  map.for_each([&](Range range, const Estimate& estimate) {
    const double bytes = estimate.level.bytes;
    if (bytes > tile_bytes * static_cast<double>(range.width()))
      tile_bytes = bytes / static_cast<double>(range.width());
    if (bytes > 0 && estimate.trend.bytes * ticks > least_growth * bytes) growing.emplace_back(range, estimate);
  });
  if (growing.size() > kMostFronts) {
    const auto growth = [](const auto& patch) { return patch.second.trend.bytes; };
    std::ranges::nth_element(growing, growing.begin() + kMostFronts, std::greater{}, growth);
    growing.resize(kMostFronts);
  }
  std::vector<Spill> spills;
  for (const auto& [range, estimate] : growing) spill(map, range, estimate, ticks, tile_bytes, spills);
  return sum_of(spills);
}

}  // namespace tickgrid
