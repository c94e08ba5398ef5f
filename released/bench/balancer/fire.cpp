#include "fire.hpp"

#include <cmath>
#include <fstream>
#include <numbers>
#include <random>
#include <sstream>

#include "base/document.hpp"

namespace tickgrid::balancing {
namespace {

constexpr double kHome = 1'048'000;

struct Ring {
  Spot::Key shape;
  u32 rounds = 0;

  /// Roughly what share of a tile it covers, so that a tile's cost climbs as a front crosses it.
  double cover(Square tile) const {
    const double distance = std::hypot(static_cast<double>(tile.x) + kTileSide / 2.0 - shape.x,
                                       static_cast<double>(tile.y) + kTileSide / 2.0 - shape.y);
    const auto inside = [&](double radius) {
      return radius > 0 ? std::clamp((radius - distance) / 90 + 0.5, 0.0, 1.0) : 0;
    };
    return std::max(inside(shape.radius) - inside(shape.hole), 0.05);
  }

  bool touches(Square square) const {
    const double half = static_cast<double>(square.side) / 2;
    const double dx = std::abs(static_cast<double>(square.x) + half - shape.x);
    const double dy = std::abs(static_cast<double>(square.y) + half - shape.y);
    const auto squared = [](double a, double b) { return a * a + b * b; };
    return squared(std::max(dx - half, 0.0), std::max(dy - half, 0.0)) < shape.radius * shape.radius &&
           squared(dx + half, dy + half) >= shape.hole * shape.hole;
  }
};

Spot::Key shape_at(const Spot& spot, Tick tick) {
  const auto next = std::ranges::upper_bound(spot.keys, tick, {}, &Spot::Key::tick);
  if (next == spot.keys.begin()) return {};
  if (next == spot.keys.end()) return spot.keys.back();
  const Spot::Key& last = next[-1];
  const double share = static_cast<double>(tick - last.tick) / static_cast<double>(next->tick - last.tick);
  return {tick, std::lerp(last.x, next->x, share), std::lerp(last.y, next->y, share),
          std::lerp(last.radius, next->radius, share), std::lerp(last.hole, next->hole, share)};
}

/// rings[first ..] are those that touch the node's parent.
void paint(Range node, std::vector<Ring>& rings, std::size_t first, u64 tile_bytes, std::vector<RangeLoad>& tiles) {
  const std::size_t end = rings.size();
  const Square square = grid::square_of(node);
  double rounds = 0;
  for (std::size_t i = first; i < end; ++i) {
    if (!rings[i].touches(square)) continue;
    if (node.width() == 1) rounds = std::max(rounds, rings[i].rounds * rings[i].cover(square));
    rings.push_back(Ring(rings[i]));
  }
  if (rings.size() == end) return;
  if (node.width() == 1) tiles.push_back({node, rounds == 0 ? 0 : static_cast<u64>(5000 + 750 * rounds), tile_bytes});
  for (TileKey from = node.from; node.width() > 1 && from < node.end; from += node.width() / 4) {
    paint({from, from + node.width() / 4}, rings, end, tile_bytes, tiles);
  }
  rings.resize(end);
}

double radius_for(double tiles) { return kTileSide * std::sqrt(tiles / std::numbers::pi); }

}  // namespace

std::vector<RangeLoad> Fire::tiles_at(Tick tick, bool in_gale) const {
  std::vector<Ring> rings;
  for (const Spot& spot : spots)
    rings.push_back({shape_at(spot, tick), spot.rounds * (in_gale ? spot.gale_factor : 1)});
  std::vector<RangeLoad> tiles;
  paint(grid::kAllKeys, rings, 0, tile_bytes, tiles);
  for (RangeLoad& tile : tiles) tile.cost_ns = static_cast<u64>(static_cast<double>(tile.cost_ns) * cost_factor);
  return tiles;
}

std::vector<RangeLoad> Fire::activations_at(Tick tick) const {
  Fire starting = *this;
  std::erase_if(starting.spots, [&](const Spot& spot) {
    const Tick age = tick - spot.keys.front().tick;
    return (spot.activates_every > 0 ? age % spot.activates_every : age) != 0;
  });
  std::vector<RangeLoad> tiles = starting.tiles_at(tick);
  for (RangeLoad& tile : tiles) tile.cost_ns = 0;
  return tiles;
}

Fire read_fire(const std::filesystem::path& scenario) {
  std::ostringstream text;
  text << std::ifstream(scenario).rdbuf();
  const Document document = Document::from_toml(scenario.string(), text.str());
  const Settings model = document.root()["hotspot"];
  Fire fire{.ticks = document.root()["ticks"].integer(1, INT32_MAX),
            .reach = static_cast<u32>(model["ember_reach"].integer(0, 32767)),
            .embers_per_tile = model["ember_rate"].number(0, 65536) / 16};
  for (const Settings& listed : model["spots"].list()) {
    Spot& spot = fire.spots.emplace_back(Spot{static_cast<u32>(listed["rounds"].integer(1, 4096))});
    for (const Settings& key : listed["keys"].list()) {
      const auto at = [values = key.list()](std::size_t i) { return values.at(i).number(0, kMapSide); };
      spot.keys.push_back({static_cast<Tick>(at(0)), at(1), at(2), at(3), at(4)});
    }
  }
  return fire;
}

Fire coarsened(Fire fire, u32 factor) {
  const u32 area = factor * factor;
  fire.reach /= factor;
  fire.tile_bytes *= area;
  fire.embers_per_tile *= area;
  fire.cost_factor *= area;
  for (Spot& spot : fire.spots) {
    for (Spot::Key& key : spot.keys)
      key = {key.tick, key.x / factor, key.y / factor, key.radius / factor, key.hole / factor};
  }
  return fire;
}

Fire steady(double tiles) {
  const double r = radius_for(tiles);
  return {.ticks = 400, .spots = {{16, {{0, kHome, kHome, r, 0}}}, {96, {{0, kHome, kHome, r, 0.9 * r}}}}};
}

Fire with_steady_source(double tiles) {
  const double r = radius_for(tiles);
  return {.ticks = 400,
          .spots = {{32, {{0, kHome, kHome, r / 2, 0}, {300, kHome, kHome, r, 0}}},
                    {32, {{0, kHome, kHome, r / 2, 0}}, 1}}};
}

Fire with_pulsing_source(double tiles) {
  Fire fire = with_steady_source(tiles);
  fire.spots.back().activates_every = 2;
  return fire;
}

Fire explosive(double tiles) {
  const double r = radius_for(tiles * 0.45);
  Fire fire{.ticks = 200, .reach = 1024, .spots = {{32, {{0, kHome, 2 * kHome, radius_for(tiles / 10), 0}}}}};
  for (const double x : {kHome, 1.7 * kHome}) {
    fire.spots.push_back({16, {{0, x, kHome, r / 4, 0}, {200, x, kHome, r, 0}}});
    fire.spots.push_back({96, {{0, x, kHome, r / 4, 0.22 * r}, {200, x, kHome, r, 0.88 * r}}});
  }
  return fire;
}

Fire in_a_gale(double tiles) {
  const double r = radius_for(tiles / 2);
  Fire fire{.ticks = 300, .reach = 512, .embers_per_tile = 5, .gale = {200, 230, 100}};
  for (const u32 factor : {1U, 7U}) {
    const double x = factor == 1 ? kHome : 1.5 * kHome;
    fire.spots.push_back({1, {{0, x, kHome, r, 0}}});
    fire.spots.push_back(
        {400, {{0, x, kHome, 0.7 * r, 0.7 * r - 80}, {300, x, kHome, 0.8 * r, 0.8 * r - 80}}, 0, factor});
  }
  return fire;
}

Fire wandering(double tiles) {
  const double r = radius_for(tiles / 2);
  return {.ticks = 400,
          .spots = {{40, {{0, kHome, kHome, r, 0}, {400, kHome + 3 * r, kHome - r, r, 0}}},
                    {40, {{0, 2 * kHome, kHome, r, 0}, {200, 2 * kHome, kHome, r, 0}, {205, 2 * kHome, kHome, 0, 0}}}}};
}

Fire with_costly_specks(double tiles) {
  const double r = radius_for(tiles);
  return {.ticks = 400,
          .spots = {{16, {{0, kHome, kHome, r, 0}}},
                    {2200, {{50, kHome + r / 2, kHome, r / 12, 0}}},
                    {2200, {{120, kHome - r / 2, kHome, r / 20, 0}, {400, kHome - r / 2, kHome + r / 4, r / 20, 0}}}}};
}

Fire scattered(double tiles) {
  constexpr int kFires = 300;
  std::mt19937 random(1);
  const auto up_to = [&](double most) { return most * static_cast<double>(random()) / 0x1p32; };
  Fire fire{.ticks = 400, .reach = 256};
  for (int i = 0; i < kFires; ++i) {
    const double x = kHome + up_to(400'000);
    const double y = kHome + up_to(400'000);
    const double r = radius_for(up_to(3 * tiles / kFires));
    const auto start = static_cast<Tick>(std::max(up_to(450) - 150, 0.0));
    fire.spots.push_back({4 + static_cast<u32>(up_to(80)),
                          {{start, x, y, r / 3, 0}, {start + 100, x, y, r, 0}, {start + 400, x + r, y, 0, 0}}});
  }
  return fire;
}

Fire thin_front(double tiles) {
  const double r = tiles * kTileSide / 16;
  return {.ticks = 400,
          .reach = 64,
          .tile_bytes = 5000,
          .spots = {{96, {{0, kHome, kHome, r - 4000, r - 4080}, {400, kHome, kHome, r, r - 80}}}}};
}

Fire with_scar(double tiles) {
  const double r = radius_for(tiles);
  return {.ticks = 400,
          .reach = 512,
          .tile_bytes = 100'000,
          .embers_per_tile = 5,
          .spots = {{0, {{0, kHome, kHome, r / 2, 0}, {400, kHome, kHome, r, 0}}},
                    {200, {{0, kHome, kHome, r / 2, 0.4 * r}, {400, kHome, kHome, r, 0.9 * r}}}}};
}

Fire sudden(double tiles) {
  return {.ticks = 400,
          .spots = {{32, {{0, kHome, kHome, radius_for(tiles / 5), 0}}},
                    {48, {{100, 1.3 * kHome, kHome, radius_for(tiles * 3 / 5), 0}}},
                    {16, {{250, kHome, 0.7 * kHome, radius_for(tiles / 5), 0}}}}};
}

}  // namespace tickgrid::balancing
