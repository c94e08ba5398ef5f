#include "grid/model/activation_trial.hpp"

#include "base/hash.hpp"
#include "grid/step/shard_stepper.hpp"

namespace tickgrid::grid {
namespace {

constexpr std::size_t kMostSampledTiles = 256;
/// The sample is stepped in parts of this size, which bounds the memory for its tiles and messages.
constexpr std::size_t kTilesAtOnce = 16;

using Model = std::shared_ptr<const Kernel>;

std::shared_ptr<ShardStepper> empty_grid(const Kernel& model) {
  return ShardStepper::create(Shard::create(model.schema(), 1));
}

/// Messages for other tiles are weighed as their receivers would weigh them, and thrown away.
TrialLoad most_in_a_tick(const Model& model, Tick first, Tick last, const Ranges& tiles) {
  const auto route = [&](TileKey key) {
    const auto next = std::ranges::upper_bound(tiles, key, {}, &Range::end);
    if (next == tiles.end()) return Route{1, kEndKey};
    return key < next->from ? Route{1, next->from} : Route{0, next->end};
  };
  const std::shared_ptr<ShardStepper> stepper = empty_grid(*model);
  const u64 whole_bytes = tiles.size() * tile_bytes(model->schema());
  TrialLoad most;
  for (Tick tick = first; tick <= last; ++tick) {
    const SteppedTick stepped = step_and_wait(*stepper, {.tick = tick, .model = model, .owned = tiles, .route = route});
    u64 weight = stepped.outcome.local_bytes;
    for (const SendBuffer& buffer : stepped.sent) weight += buffer.sizes.weight;
    most.sent_bytes = std::max(most.sent_bytes, weight);
    most.memo_bytes = std::max(whole_bytes + most.memo_bytes, stepped.outcome.tile_bytes) - whole_bytes;
  }
  return most;
}

/// The mean for each tile of what measure(model, some of the tiles) gives.
double mean_of(const Kernel& model, std::span<const TileKey> tiles, auto&& measure) {
  if (tiles.empty()) return 0;
  const Model clone = model.clone();
  const std::size_t samples = std::min(tiles.size(), kMostSampledTiles);
  u64 sum = 0;
  Ranges part;
  for (std::size_t n = 0; n < samples; ++n) {
    // Pick one tile at random from each of `samples` equal runs. A fixed stride could alias with a regular pattern.
    const std::size_t first = n * tiles.size() / samples;
    const std::size_t end = (n + 1) * tiles.size() / samples;
    const TileKey key = tiles[first + hash_pair(n, tiles.size()) % (end - first)];
    part.push_back({key, key + 1});
    if (part.size() == kTilesAtOnce || n + 1 == samples) sum += measure(clone, std::exchange(part, {}));
  }
  return double(sum) / double(samples);
}

}  // namespace

TrialLoad estimate_load(const Kernel& model, Tick first, Tick last, std::span<const TileKey> tiles) {
  if (tiles.empty()) return {};
  u64 memo_bytes = 0;
  const auto sent = [&](const Model& clone, const Ranges& part) {
    const TrialLoad load = most_in_a_tick(clone, first, last, part);
    memo_bytes += load.memo_bytes;
    return load.sent_bytes;
  };
  const auto sent_bytes = u64(mean_of(model, tiles, sent) * double(tiles.size()));
  return {sent_bytes, memo_bytes / std::min(tiles.size(), kMostSampledTiles) * tiles.size()};
}

double estimate_lit_share(const Kernel& model, Tick tick, std::span<const TileKey> tiles) {
  const auto held = [&](const Model& clone, const Ranges& part) {
    return step_and_wait(*empty_grid(model), {.tick = tick, .model = clone, .owned = part}).outcome.tile_bytes;
  };
  return mean_of(model, tiles, held) / double(tile_bytes(model.schema()));
}

}  // namespace tickgrid::grid
