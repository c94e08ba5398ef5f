#include "protocol/coordinator/commands/site_tiles.hpp"

#include "base/hash.hpp"
#include "grid/tiles/tiles.hpp"

namespace tickgrid::protocol {
namespace {

/// So many tiles are counted about as quickly as they are sampled.
constexpr u64 kFewTiles = 16'384;
/// An estimate is right on average, so it is over twice the truth at most half of the time. All of these are so at
/// most once in a million, whatever the shape.
constexpr u64 kEstimates = 20;
constexpr std::size_t kSampledNodes = 16;

/// Of the sum of `weigh` over the tiles that descend() would reach. It enters only a few nodes of each size.
double estimate_weight(const auto& enter, const auto& weigh, u64 seed) {
  std::vector<Range> nodes{grid::kAllKeys};
  for (double stands_for = 1;;) {
    std::erase_if(nodes, std::not_fn(enter));
    if (nodes.empty() || nodes.front().width() == 1) {
      double sum = 0;
      for (const Range tile : nodes) sum += double(weigh(tile));
      return stands_for * sum;
    }
    if (nodes.size() > kSampledNodes) {
      std::ranges::sort(nodes, {}, [&](Range node) { return hash_pair(hash_pair(node.from, node.end), seed); });
      stands_for *= double(nodes.size()) / kSampledNodes;
      nodes.resize(kSampledNodes);
    }
    for (const Range node : std::exchange(nodes, {})) {
      const u64 quarter = node.width() / 4;
      for (TileKey from = node.from; from < node.end; from += quarter) nodes.push_back({from, from + quarter});
    }
  }
}

double tiles_within(const Bounds& bounds) {
  return (double(bounds.east - bounds.west) / kTileSide + 2) * (double(bounds.south - bounds.north) / kTileSide + 2);
}

}  // namespace

SiteTiles find_site_tiles(Kernel& with, Kernel& without, const IgnitionSite& site, const partition::LoadMap* held,
                          u64 most_weight) {
  const u64 bytes_each = grid::tile_bytes(with.schema());
  const auto activates = [&](Range node) {
    const Square square = grid::square_of(node);
    return site.bounds.overlaps(Bounds::of(square)) && with.ignites(square, site.tick);
  };
  const auto is_added = [&](Range tile) { return !without.ignites(grid::square_of(tile), site.tick); };
  const auto held_of = [&](Range tile, u64 weight) {
    return held != nullptr ? u64(std::clamp(held->in(tile).level.bytes, 0.0, double(weight))) : 0;
  };

  const u64 least_weight = bytes_each + grid::Tiles::kTileWeight;
  const auto new_weight = [&](Range tile) { return is_added(tile) ? least_weight - held_of(tile, least_weight) : 0; };
  const u64 tiles_with_room = most_weight / least_weight;
  bool is_far_too_large = tiles_with_room > kFewTiles && tiles_within(site.bounds) > 2 * double(tiles_with_room);
  for (u64 seed = 0; is_far_too_large && seed < kEstimates; ++seed)
    is_far_too_large = estimate_weight(activates, new_weight, seed) > 2 * double(most_weight);
  if (is_far_too_large) return {.added = tiles_with_room + 1, .added_weight = most_weight + 1};

  SiteTiles tiles;
  grid::TileScale scale;
  grid::descend([&](Range node) {
    if (tiles.added_weight > most_weight || !activates(node)) return false;
    if (node.width() > 1) return true;
    tiles.keys.push_back(node.from);
    if (!is_added(node)) return true;
    ++tiles.added;
    const u64 weight = scale.weigh(node.from, bytes_each);
    const u64 held_weight = held_of(node, weight);
    tiles.held_weight += held_weight;
    tiles.added_weight += weight - held_weight;
    return true;
  });
  return tiles;
}

}  // namespace tickgrid::protocol
