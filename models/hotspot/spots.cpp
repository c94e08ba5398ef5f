#include "hotspot/spots.hpp"

#include <algorithm>
#include <cmath>
#include <functional>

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
  if (covers_all(tile)) return cells;
  for (int r = 0; r < kTileSide; ++r) {
    const i64 dy = tile.y + r - y;
    cells[r] =
        columns_nearer(x - tile.x, radius * radius - dy * dy) & ~columns_nearer(x - tile.x, hole * hole - dy * dy);
  }
  return cells;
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

void Spots::add(const Settings& spot, Tick offset) {
  Spot added{int(spot["rounds"].integer(1, 4096)), {}};
  for (const Settings& key : spot["keys"].list()) {
    const Key read = read_key(key, offset);
    if (!added.keys.empty() && read.tick <= added.keys.back().tick)
      key.refuse("its tick must be after that of the key before");
    added.keys.push_back(read);
  }
  if (added.keys.empty()) spot["keys"].refuse("needs at least one [tick, x, y, radius, hole]");
  spots_.insert(std::ranges::upper_bound(spots_, added.rounds, std::greater{}, &Spot::rounds), added);
  rings_tick_ = -1;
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
  if (tick != rings_tick_) {
    rings_.clear();
    for (const Spot& spot : spots_) {
      if (spot.keys.front().tick <= tick) rings_.push_back(spot.at(tick));
    }
    rings_tick_ = tick;
    district_ = {};
  }
  if (square.side > kDistrictSide) return rings_;
  const Square district{square.x - square.x % kDistrictSide, square.y - square.y % kDistrictSide, kDistrictSide};
  if (district.x != district_.x || district.y != district_.y || district_.side == 0) {
    district_ = district;
    district_rings_.clear();
    std::ranges::copy_if(rings_, std::back_inserter(district_rings_),
                         [&](const Ring& ring) { return ring.touches(district); });
  }
  return district_rings_;
}

bool Spots::ignite(Square square, Tick tick) const {
  return std::ranges::any_of(
      spots_, [&](const Spot& spot) { return spot.keys.front().tick == tick && spot.at(tick).touches(square); });
}

}  // namespace tickgrid::models
