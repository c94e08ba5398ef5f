#include "protocol/worker/versions.hpp"

namespace tickgrid::protocol {
namespace {

/// Of the time in the copies, the step would have spent the rest on fetching the same tiles. A fifth to a third has
/// been measured with tiles of one size, and three quarters with the wildfire, whose copies are few.
constexpr double kCostOverCopying = 0.5;
/// Fresh pages or a stolen core make a step's copies slow. Unless that is forgotten, the worker never tries again. So
/// each step without copies keeps this much of the excess over the best one, and this much of the best one's time.
constexpr double kKeptOfSlowness = 0.75;
constexpr double kKeptOfLeast = 1 - 1.0 / 512;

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
    least_ns_per_byte_ = std::min(least_ns_per_byte_.value_or(ns_per_byte_), ns_per_byte_);
  } else if (least_ns_per_byte_) {
    *least_ns_per_byte_ *= kKeptOfLeast;
    ns_per_byte_ = *least_ns_per_byte_ + kKeptOfSlowness * (ns_per_byte_ - *least_ns_per_byte_);
  }
}

Duration Versions::cost(const grid::Shard& shard) const {
  return Duration(i64(kCostOverCopying * ns_per_byte_ * double(shard.tiles().bytes()) / shard.threads()));
}

}  // namespace tickgrid::protocol
