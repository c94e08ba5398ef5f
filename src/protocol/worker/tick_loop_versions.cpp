// The part of TickLoop that decides which versions of the tiles are kept, and when queries read them.
#include <cmath>

#include "base/pages.hpp"
#include "protocol/worker/tick_loop.hpp"

namespace tickgrid::protocol {
namespace {

/// No event says that an answer has left and has made room for the next, so that is polled this often.
constexpr Duration kPollUnsentAnswersEvery = 1ms;
/// A virtual machine can take this long over the first touch of memory.
constexpr double kColdNsPerByte = 5;
/// Rather than spend more of the reserve on that, a worker waits for an old version's memory or for warmed pages.
constexpr Duration kLongestColdCopy = 20ms;

}  // namespace

PendingQueries::Budget TickLoop::query_budget(Duration until_next_tick) const {
  const u64 arrived_bytes = shard_job_.running() ? 0 : shard_->inbox().bytes();
  const u64 message_bytes = std::max({arrived_bytes, waiting_message_bytes_, inherited_message_bytes_});
  return {budget_.answer_bytes(shard_->tiles().weight(), message_bytes), until_next_tick, checkpoint_.is_awaited()};
}

/// Returns whether a capture is running.
bool TickLoop::capture_at_boundary(Duration until_next_tick) {
  if (queries_.has_query_for(tick_)) versions_.keep(*shard_, tick_);
  return queries_.capture(versions_, query_budget(until_next_tick));
}

/// A worker that is behind has no idle time at the boundary, but it has some while it waits for its neighbours. Their
/// messages are for the next tick, so unless they also bring tiles, its cells are final already.
void TickLoop::pin_while_waiting(Instant now) {
  if (shard_job_.running() || now < next_tick_due() || neighbours_.gains_ranges || !queries_.has_query_for(tick_))
    return;
  versions_.keep(*shard_, tick_);
}

/// Returns when to be called again.
Instant TickLoop::capture_beside_step(Instant now) {
  const std::deque<Versions::Kept>& kept = versions_.all();
  if (kept.empty() || !queries_.has_query_through(kept.back().tick)) return kNever;
  if (!std::holds_alternative<AtBoundary>(phase_)) {
    PendingQueries::Budget budget = query_budget(shard_job_.running() ? Duration{} : Duration::max());
    budget.only_small_windows = now >= next_tick_due() && !is_retired();
    budget.is_beside_step = shard_job_.running();
    queries_.capture(versions_, budget);
  }
  return queries_.is_capturing() ? kNever : now + kPollUnsentAnswersEvery;
}

u64 TickLoop::version_room_bytes() const {
  const u64 room =
      budget_.version_bytes(shard_->tiles().weight(), std::max(waiting_message_bytes_, inherited_message_bytes_));
  const u64 relayed_bytes = std::max<u64>(*context_.relayed_bytes, kLeastBacklogBytes) - kLeastBacklogBytes;
  return room - std::min(room, sent_log_.bytes() + sender_.bytes_kept_before(tick_) + relayed_bytes);
}

/// A gateway asks for a tick only until the next is due, which the log says a little later.
Tick TickLoop::first_needed_version(Instant now) const {
  Tick first = versions_.all().empty() ? tick_ : versions_.all().front().tick;
  while (first < tick_ && context_.clock.due(first + 1) <= now && !queries_.has_query_for(first)) ++first;
  return first;
}

/// What the next step's copies may take beyond their usual cost, for lack of memory that has been touched before. So
/// much of that is `spoken_for`.
Duration TickLoop::cold_copy_time(u64 spoken_for_bytes) const {
  const grid::Tiles& tiles = shard_->tiles();
  if (!context_.options.expect_memory || tiles.sizes().varies()) return {};
  const double warm = double(tiles.slab_bytes() - tiles.bytes() + spare_page_bytes());
  const double cold = std::clamp(double(spoken_for_bytes + tiles.bytes()) - warm, 0.0, double(tiles.bytes()));
  return Duration(i64(kColdNsPerByte * cold / context_.threads()));
}

/// Whether the next step could leave this tick's tiles as they are, and still end no later than if it began when it is
/// due, and changed them. So a run that cannot afford the copies makes none.
bool TickLoop::can_keep_version(Instant now) const {
  const Instant due = next_tick_due();
  if (next_tick_allowed() >= due) return false;
  const Instant begins = std::max(now, next_tick_allowed());
  const u64 kept_bytes = versions_.bytes(first_needed_version(begins));
  const u64 copies = checkpoint_.is_packing() ? 2 : 1;
  // A checkpoint keeps its own share of the warm pages, and while it is packed, a version too.
  const grid::Tiles& tiles = shard_->tiles();
  const u64 for_checkpoint = checkpoint_.is_packing()  ? tiles.stored_bytes() + tiles.bytes()
                             : checkpoint_.uploading() ? 0
                                                       : tiles.stored_bytes();
  const Duration cold = cold_copy_time(kept_bytes + for_checkpoint);
  return cold <= kLongestColdCopy && due - begins > versions_.cost() + cold &&
         kept_bytes + copies * tiles.weight() <= version_room_bytes();
}

/// A step beside a snapshot makes a third copy of the tiles. An unpaced run would gain nothing by that, and on cold
/// pages it takes longer than the packing. Only the first step copies, and it has the warm pages before the chunks do.
bool TickLoop::waits_for_packing() const {
  return checkpoint_.is_packing() && (!context_.paced || shard_->tiles().weight() > version_room_bytes() ||
                                      (checkpoint_.is_packing(tick_) && cold_copy_time(0) > kLongestColdCopy));
}

void TickLoop::release_versions_before(Tick tick) {
  versions_.release_before(tick);
  queries_.leave_before(tick);
}

/// Versions give way to the tiles, oldest first.
void TickLoop::fit_versions() {
  const u64 room = version_room_bytes();
  const grid::Tiles& tiles = shard_->tiles();
  if (versions_.bytes() > room) release_versions_before(versions_.first_that_fits(room, tick_));
  if (tiles.bytes_with_versions() > tiles.bytes() + room) shard_->free_versions();
}

/// A worker that has the time to get further ahead wants pages for one more version. One that is behind still wants
/// them for the step beside a snapshot, since it has no reserve to hide the packing.
void TickLoop::warm_memory(bool may_get_ahead) const {
  if (!context_.options.expect_memory) return;
  const grid::Tiles& tiles = shard_->tiles();
  // Tiles that vary in size come from the heap, and pages that were warmed for them would only take their room.
  const bool varies = tiles.sizes().varies();
  const u64 for_tiles = budget_.warm_bytes(varies ? 0 : tiles.bytes(), tiles.stored_bytes() + shard_->inbox().bytes());
  u64 for_versions = context_.paced && context_.lead > 0s && !varies ? tiles.bytes() : 0;
  if (may_get_ahead && !varies) {
    const double most_versions = std::ceil(in_ms(context_.lead) / in_ms(context_.clock.period()));
    for_versions = tiles.slab_bytes() - tiles.bytes();
    if (double(for_versions) < (most_versions - 0.5) * double(tiles.bytes())) for_versions += tiles.bytes();
  }
  context_.options.expect_memory(for_tiles + sent_log_.warm_bytes() + std::min(for_versions, version_room_bytes()));
}

}  // namespace tickgrid::protocol
