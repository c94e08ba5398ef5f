#include "protocol/coordinator/ticks/activation_lookahead.hpp"

#include <limits>

#include "base/hash.hpp"
#include "grid/activation.hpp"
#include "grid/tiles.hpp"

namespace tickgrid::protocol {
namespace {

/// Counting this many tiles tells an operator how many workers a large activation needs.
constexpr u64 kTilesAlwaysCounted = 1'000'000;
/// A job goes on to another tick only until it has found this many tiles, since sealing may be waiting for it.
constexpr u64 kEnoughTilesForOneJob = 65'536;
/// Bounds the memory for a model that activates a large and scattered area in every tick.
constexpr std::size_t kMostRangesAhead = 1'000'000;

ActivatedTiles find_in_tick(Kernel& model, Tick tick, u64 most_tiles) try {
  ActivatedTiles tiles{.bytes_each = grid::tile_bytes(model.schema())};
  for (const TileKey key : grid::activating_tiles(model, tick, {&grid::kAllKeys, 1}, most_tiles)) {
    partition::extend(tiles.ranges, {key, key + 1});
    ++tiles.count;
  }
  tiles.hash = hash_bytes(std::as_bytes(std::span(tiles.ranges)));
  tiles.complete = tiles.count <= most_tiles;
  return tiles;
} catch (const std::bad_alloc&) {
  throw;
} catch (const std::exception&) {
  // A worker meets the same error when it comes to this tick, and halts the run there with the model's message.
  return {};
}

}  // namespace

ActivationsByTick find_activations(Kernel& model, Tick first, Tick ticks, u64 capacity_bytes) {
  const u64 most_tiles = std::max(2 * capacity_bytes / grid::tile_bytes(model.schema()), kTilesAlwaysCounted);
  ActivationsByTick activations;
  u64 found = 0;
  for (Tick tick = first; tick < first + ticks && found < kEnoughTilesForOneJob; ++tick)
    found += (activations[tick] = find_in_tick(model, tick, most_tiles)).count;
  return activations;
}

std::vector<RangeLoad> ActivatedTiles::load() const {
  std::vector<RangeLoad> load;
  for (const Range range : ranges) {
    for (TileKey key = range.from; key < range.end; ++key) load.push_back({{key, key + 1}, 0, bytes_each});
  }
  return load;
}

std::shared_ptr<const ActivatedTiles> ActivationLookahead::at(Tick tick, const std::shared_ptr<const Kernel>& model,
                                                              u64 capacity_bytes) {
  if (tick > last_tick_) return std::make_shared<const ActivatedTiles>();
  known_.erase(known_.begin(), known_.lower_bound(tick));
  // So many workers may have joined that the search gave up too soon.
  if (const auto tiles = known(tick); tiles && !tiles->complete && tiles->bytes() <= capacity_bytes) known_.erase(tick);
  if (!job_.running()) look_ahead(tick, model, capacity_bytes);
  asked_ = tick;
  return known(tick);
}

std::shared_ptr<const ActivatedTiles> ActivationLookahead::known(Tick tick) const {
  const auto found = known_.find(tick);
  return found != known_.end() ? found->second : nullptr;
}

void ActivationLookahead::learn(ActivationsByTick activations) {
  for (auto& [tick, tiles] : activations)
    known_.emplace(tick, std::make_shared<const ActivatedTiles>(std::move(tiles)));
}

void ActivationLookahead::look_ahead(Tick from, const std::shared_ptr<const Kernel>& model, u64 capacity_bytes) {
  Tick unknown = from;
  std::size_t ranges = 0;
  for (auto next = known_.begin(); next != known_.end() && next->first == unknown; ++next, ++unknown)
    ranges += next->second->ranges.size();
  if (unknown >= from + depth_ || unknown > last_tick_ || ranges > kMostRangesAhead) return;
  job_void_from_ = std::numeric_limits<Tick>::max();
  job_.start(serial_job("find_ignitions",
                        [model, unknown, ticks = std::min(depth_, last_tick_ + 1 - unknown), capacity_bytes] {
                          return find_activations(*model->clone(), unknown, ticks, capacity_bytes);
                        }));
}

void ActivationLookahead::revise(ActivationsByTick activations) {
  const Tick first = activations.begin()->first;
  job_void_from_ = std::min(job_void_from_, first);
  known_.erase(known_.lower_bound(first), known_.end());
  learn(std::move(activations));
}

void ActivationLookahead::handle(JobOutput& output) {
  ActivationsByTick* found = job_.output<ActivationsByTick>(output);
  if (found == nullptr) return;
  found->erase(found->lower_bound(job_void_from_), found->end());
  learn(std::move(*found));
}

}  // namespace tickgrid::protocol
