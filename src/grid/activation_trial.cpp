#include "grid/activation_trial.hpp"

#include "base/hash.hpp"
#include "grid/shard_stepper.hpp"

namespace tickgrid::grid {
namespace {

constexpr std::size_t kMostSampledTiles = 256;
/// The sample is stepped in parts of this size, which bounds the memory for its tiles and messages.
constexpr std::size_t kTilesAtOnce = 16;

u64 step_on_empty_grid(const std::shared_ptr<const Kernel>& model, Tick tick, const Ranges& ranges) {
  const std::shared_ptr<ShardStepper> stepper = ShardStepper::create(Shard::create(model->schema(), 1));
  return step_and_wait(*stepper, {.tick = tick, .model = model, .owned = ranges}).outcome.sent_bytes;
}

}  // namespace

u64 estimate_sent_bytes(const Kernel& model, Tick tick, std::span<const TileKey> tiles) {
  if (tiles.empty()) return 0;
  const std::shared_ptr<const Kernel> clone = model.clone();
  const std::size_t samples = std::min(tiles.size(), kMostSampledTiles);
  u64 sent_bytes = 0;
  Ranges part;
  for (std::size_t n = 0; n < samples; ++n) {
    // Pick one tile at random from each of `samples` equal runs. A fixed stride could alias with a regular pattern.
    const std::size_t first = n * tiles.size() / samples;
    const std::size_t end = (n + 1) * tiles.size() / samples;
    const TileKey key = tiles[first + hash_pair(n, tiles.size()) % (end - first)];
    part.push_back({key, key + 1});
    if (part.size() == kTilesAtOnce || n + 1 == samples)
      sent_bytes += step_on_empty_grid(clone, tick, std::exchange(part, {}));
  }
  return u64(double(sent_bytes) * double(tiles.size()) / double(samples));
}

}  // namespace tickgrid::grid
