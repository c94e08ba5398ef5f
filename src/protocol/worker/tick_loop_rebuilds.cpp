// The part of TickLoop that steps on without a lost worker, and takes in what has been rebuilt of its shard.
#include <fmt/format.h>

#include "protocol/worker/tick_loop.hpp"

namespace tickgrid::protocol {

std::optional<Tick> TickLoop::awaited_tick() const {
  return std::holds_alternative<AwaitingNeighbours>(phase_) ? std::optional(tick_) : std::nullopt;
}

void TickLoop::take_in_place_of(const Member& lost, std::vector<grid::WeighedBatches> batches) {
  const bool has_subframes =
      neighbours_.is_in_group(lost.shard) || std::ranges::binary_search(neighbours_.forwarding.feeders, lost.shard);
  if (has_subframes) passed_over_[lost.incarnation] = tick_;
  receiver_.add_whole(lost, neighbours_.next_epoch, std::move(batches));
  ++received_;
}

void TickLoop::go_round(const RebuildOrder& order) {
  reporter_.go_round(order.lost, order.rest_tick.value());
  relay_.go_round(order.lost, order.rest_tick.value());
  for (const Member& lost : order.lost) sender_.go_round(lost.shard, order.last_tick + 1);
}

u64 TickLoop::room_for_more_tiles() const {
  return budget_.most_tile_bytes() - std::min(budget_.most_tile_bytes(), shard_->tiles().weight());
}

bool TickLoop::has_new_table() const {
  if (is_retired() || tick_ < context_.schedule.recorded()) return false;
  const Layout& next = context_.schedule.layout_at(tick_ + 1);
  return next.follows_rebuild && next.epoch != neighbours_.next_epoch;
}

/// A version of the tick would lack the new ranges, and queries now count on those.
bool TickLoop::inherit(Inheritance inheritance) {
  Ranges held = std::move(neighbours_.owned_next);
  neighbours_.begin_with(context_, context_.schedule.layout_at(tick_ + 1));
  sender_.forget_all();
  passed_over_.clear();
  if (!rests_on(tick_)) return false;
  if (held == neighbours_.owned_next) return true;

  std::ranges::copy(inheritance.ranges, std::back_inserter(held));
  if (inheritance.generation != context_.schedule.generation() || inheritance.tick != tick_ ||
      partition::united(std::move(held)) != neighbours_.owned_next)
    return false;
  versions_.release_before(tick_ + 1);
  if (!inheritance.chunks.empty())
    shard_job_.start(shard_->load(std::move(inheritance.chunks), std::move(inheritance.ranges)));
  phase_ = Inheriting{};
  return true;
}

Instant TickLoop::advance(Instant /*now*/, Inheriting& /*inheriting*/) {
  if (shard_job_.running()) return kNever;
  last_outcome_.summary.cells = shard_->tiles().sum().cells;
  effects_.info("inherited", fmt::format("tick {}, {} cells in all", tick_, last_outcome_.summary.cells));
  reach_boundary();
  return kNever;
}

}  // namespace tickgrid::protocol
