#include "protocol/worker/versions.hpp"

namespace tickgrid::protocol {
namespace {

/// A copy is also written back from the cache, and freed. That takes about as long again as making it.
constexpr double kCostOverCopying = 2;
/// Fresh pages or a stolen core make one step's copies slow. Unless that is forgotten, the worker never tries again.
constexpr double kKeptOfSlowness = 0.75;

}  // namespace

void Versions::keep(grid::Shard& shard, Tick tick) {
  if (kept_.empty() || kept_.back().tick < tick) kept_.push_back({tick, shard.pin()});
}

void Versions::release_before(Tick tick) {
  while (!kept_.empty() && kept_.front().tick < tick) kept_.pop_front();
}

u64 Versions::bytes(Tick first) const {
  u64 sum = 0;
  for (const Kept& kept : kept_) sum += kept.tick >= first ? kept.tiles->bytes() : 0;
  return sum;
}

Tick Versions::first_that_fits(u64 room_bytes, Tick live) const {
  const auto fits = [&](const Kept& kept) { return bytes(kept.tick) <= room_bytes; };
  const auto first = std::ranges::find_if(kept_, fits);
  return first != kept_.end() ? first->tick : live;
}

void Versions::observe(const grid::TickOutcome& outcome) {
  if (outcome.copying > Duration{} && outcome.tile_bytes > 0) {
    ns_per_byte_ = double(outcome.copying.count()) / double(outcome.tile_bytes);
    least_ns_per_byte_ = std::min(least_ns_per_byte_.value_or(kUsualNsPerByte), ns_per_byte_);
  } else if (least_ns_per_byte_) {
    ns_per_byte_ = *least_ns_per_byte_ + kKeptOfSlowness * (ns_per_byte_ - *least_ns_per_byte_);
  }
}

Duration Versions::cost(const grid::Shard& shard) const {
  return Duration(i64(kCostOverCopying * ns_per_byte_ * double(shard.tiles().bytes()) / shard.threads()));
}

}  // namespace tickgrid::protocol
