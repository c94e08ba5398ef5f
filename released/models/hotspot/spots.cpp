#include "hotspot/spots.hpp"

#include <algorithm>
#include <cmath>
#include <functional>
#include <numbers>

namespace tickgrid::models {
namespace {

using i64 = std::int64_t;

constexpr i64 kDistrictSide = 512;
constexpr i64 kLatestKey = i64{1} << 31;

i64 floor_divide(i64 a, i64 b) { return a / b - (a % b < 0 ? 1 : 0); }

/// The least and the greatest squared distance from a point to the cells of a square.
std::array<i64, 2> distances(i64 x, i64 y, Square square) {
  const auto least = [&](i64 at, i64 from) { return at - std::clamp(at, from, from + square.side - 1); };
  const auto most = [&](i64 at, i64 from) { return std::max(at - from, from + square.side - 1 - at); };
  const auto squared = [](i64 dx, i64 dy) { return dx * dx + dy * dy; };
  return {squared(least(x, square.x), least(y, square.y)), squared(most(x, square.x), most(y, square.y))};
}

/// The columns c of a tile's row for which (c - centre)^2 < limit.
std::uint64_t columns_nearer(i64 centre, i64 limit) {
  if (limit <= 0) return 0;
  auto half = i64(std::sqrt(double(limit)));  // never too low, and at most one too high
  if (half * half >= limit) --half;
  const auto below = [](i64 column) {
    return column <= 0 ? 0 : column >= kTileSide ? ~std::uint64_t{0} : (std::uint64_t{1} << column) - 1;
  };
  return below(centre + half + 1) & ~below(centre - half);
}

}  // namespace

bool Ring::touches(Square square) const {
  const auto [least, most] = distances(x, y, square);
  return hole < radius && least < radius * radius && most >= hole * hole;
}

bool Ring::covers_all(Square square) const {
  const auto [least, most] = distances(x, y, square);
  return most < radius * radius && least >= hole * hole;
}

Mask Ring::cells_in(Square tile) const {
  Mask cells;
  cells.fill(~std::uint64_t{0});
  const auto nearer = [&](i64 distance, int r) {
    const i64 dy = tile.y + r - y;
    return columns_nearer(x - tile.x, distance * distance - dy * dy);
  };
  const auto [least, most] = distances(x, y, tile);
  for (int r = 0; r < kTileSide && most >= radius * radius; ++r) cells[r] = nearer(radius, r);
  for (int r = 0; r < kTileSide && least < hole * hole; ++r) cells[r] &= ~nearer(hole, r);
  return cells;
}

std::uint64_t Ring::tiles() const {
  if (hole >= radius) return 0;
  // A tile touches it if the tile's centre is within about this distance.
  constexpr double kMargin = 2 * kTileSide / std::numbers::pi;
  const double outer = (double(radius) + kMargin) / kTileSide;
  const double inner = std::max(double(hole) - kMargin, 0.0) / kTileSide;
  return std::uint64_t(std::numbers::pi * (outer * outer - inner * inner));
}

Ring Spots::Spot::at(Tick tick) const {
  const auto next = std::ranges::upper_bound(keys, tick, {}, &Key::tick);
  const Key& key = *std::prev(next);
  auto shape = key.shape;
  for (std::size_t i = 0; next != keys.end() && i < shape.size(); ++i) {
    shape[i] += floor_divide((next->shape[i] - shape[i]) * (tick - key.tick), next->tick - key.tick);
  }
  return {shape[0], shape[1], shape[2], shape[3], rounds, tick == keys.front().tick};
}

/// Between two keys each value is rounded down, which moves a ring by less than the cell that bounds() has to spare.
Extent Spots::Spot::extent() const {
  Extent extent{at(keys.front().tick).bounds(), keys.front().tick};
  for (const Key& key : keys) extent.bounds = extent.bounds.hull(at(key.tick).bounds());
  if (const Ring last = at(keys.back().tick); last.hole >= last.radius) extent.last = keys.back().tick;
  return extent;
}

IgnitionSite Spots::Spot::site() const {
  const Ring first = at(keys.front().tick);
  IgnitionSite site{keys.front().tick, first.bounds()};
  const auto weigh = [&](Tick tick) {
    const Ring ring = at(tick);
    if (ring.tiles() <= std::max(site.most_tiles, first.tiles())) return;
    site.most_tiles = ring.tiles();
    // Without embers, a fire spreads by one cell in a tick.
    site.grown_by = tick + ring.radius;
  };
  for (std::size_t key = 1; key < keys.size(); ++key) {
    const Tick from = keys[key - 1].tick;
    const Tick to = keys[key].tick;
    weigh(to);
    // A ring whose hole overtakes its radius is largest between two keys, and may be so very near to either.
    for (Tick part = (to - from) / 2; part > 0; part = part * 3 / 4) {
      weigh(from + part);
      weigh(to - part);
    }
  }
  return site;
}

IgnitionSite Spots::add(const Settings& spot, Tick offset) {
  Spot added{int(spot["rounds"].integer(1, 4096)), {}};
  for (const Settings& key : spot["keys"].list()) {
    const Key read = read_key(key, offset);
    if (!added.keys.empty() && read.tick <= added.keys.back().tick)
      key.refuse("its tick must be after that of the key before");
    added.keys.push_back(read);
  }
  if (added.keys.empty()) spot["keys"].refuse("needs at least one [tick, x, y, radius, hole]");
  added.keys.shrink_to_fit();
  const Extent extent = added.extent();
  const Ring first = added.at(extent.first);
  ignitions_.add({first.bounds(), extent.first, extent.first}, first);
  const IgnitionSite site = added.site();
  spots_.add(extent, std::move(added));
  rings_tick_ = -1;
  return site;
}

Spots::Key Spots::read_key(const Settings& key, Tick offset) const {
  const std::vector<Settings> values = key.list();
  if (values.size() != 5) key.refuse("must be [tick, x, y, radius, hole]");
  const auto length = [&](std::size_t i) { return values[i].integer(0, kMapSide - 1); };
  const Key read{values[0].integer(0, kLatestKey) + offset, {length(1), length(2), length(3), length(4)}};
  const auto [x, y, radius, hole] = read.shape;
  // The outermost covered cell is radius - 1 from the centre.
  if (std::min({x, y, kMapSide - 1 - x, kMapSide - 1 - y}) - (radius - 1) < ember_reach_ + 1) {
    key.refuse("the spot comes within ember_reach + 1 of the map's edge; move it inwards, or make it smaller");
  }
  return read;
}

const std::vector<Ring>& Spots::near(Square square, Tick tick) {
  const i64 side = std::max(square.side, kDistrictSide);
  const Square district{square.x & -side, square.y & -side, side};
  if (tick == rings_tick_ && district.x == district_.x && district.y == district_.y && side == district_.side)
    return rings_;
  rings_tick_ = tick;
  district_ = district;
  rings_.clear();
  spots_.for_each({Bounds::of(district), tick, tick}, [&](const Spot& spot) {
    if (const Ring ring = spot.at(tick); ring.touches(district)) rings_.push_back(ring);
  });
  std::ranges::sort(rings_, std::greater{}, &Ring::rounds);
  return rings_;
}

bool Spots::ignite(Square square, Tick tick) const {
  return ignitions_.any_of({Bounds::of(square), tick, tick}, [&](const Ring& ring) { return ring.touches(square); });
}

}  // namespace tickgrid::models
