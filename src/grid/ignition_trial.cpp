#include "grid/ignition_trial.hpp"

#include "base/hash.hpp"
#include "grid/shard_stepper.hpp"

namespace tickgrid {
namespace {

constexpr std::size_t kMostSampledTiles = 256;
/// The sample is stepped in parts of this size, which bounds the memory for its tiles and messages.
constexpr std::size_t kTilesAtOnce = 16;

TickOutcome step_on_empty_grid(const std::shared_ptr<const Kernel>& model, Tick tick, const Ranges& ranges) {
  const std::shared_ptr<ShardStepper> stepper = ShardStepper::create(Shard::create(model->schema(), 1));
  return step_and_wait(*stepper, {.tick = tick, .model = model, .owned = ranges}).outcome;
}

/// The mean of one figure of the outcome, for each tile.
double mean_of(u64 TickOutcome::*figure, const Kernel& model, Tick tick, std::span<const TileKey> tiles) {
  if (tiles.empty()) return 0;
  const std::shared_ptr<const Kernel> clone = model.clone();
  const std::size_t samples = std::min(tiles.size(), kMostSampledTiles);
  u64 sum = 0;
  Ranges part;
  for (std::size_t n = 0; n < samples; ++n) {
    // One tile from each of so many equal runs. A fixed stride could keep in step with a regular pattern.
    const std::size_t first = n * tiles.size() / samples;
    const std::size_t end = (n + 1) * tiles.size() / samples;
    const TileKey key = tiles[first + hash_pair(n, tiles.size()) % (end - first)];
    part.push_back({key, key + 1});
    if (part.size() == kTilesAtOnce || n + 1 == samples)
      sum += step_on_empty_grid(clone, tick, std::exchange(part, {})).*figure;
  }
  return double(sum) / double(samples);
}

}  // namespace

u64 estimate_sent_bytes(const Kernel& model, Tick tick, std::span<const TileKey> tiles) {
  return u64(mean_of(&TickOutcome::sent_bytes, model, tick, tiles) * double(tiles.size()));
}

double estimate_lit_share(const Kernel& model, Tick tick, std::span<const TileKey> tiles) {
  return mean_of(&TickOutcome::tile_bytes, model, tick, tiles) / double(tile_bytes(model.schema()));
}

}  // namespace tickgrid
