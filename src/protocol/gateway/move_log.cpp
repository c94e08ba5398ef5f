#include "protocol/gateway/move_log.hpp"

namespace tickgrid::gateway {
namespace {

constexpr std::size_t kHeldStories = 4096;
constexpr std::size_t kMostRanges = 64;
/// Slices further apart than this belong to different moves.
constexpr Tick kLongestBreak = 8;
/// A delivery is reported within this many ticks.
constexpr Tick kReportedWithin = 256;

void add_range(Ranges& ranges, Range added) {
  const auto first = std::ranges::lower_bound(ranges, added.from, {}, &Range::end);
  const auto end = std::ranges::upper_bound(ranges, added.end, {}, &Range::from);
  if (first != end) added = {std::min(added.from, first->from), std::max(added.end, std::prev(end)->end)};
  ranges.insert(ranges.erase(first, end), added);
}

MoveStory::State state_of(const MoveStory& story, Generation generation, Tick current) {
  if (story.state == MoveStory::State::voided) return story.state;
  if (story.generation != generation || current >= story.last_tick) return MoveStory::State::done;
  return current >= story.first_tick - 1 ? MoveStory::State::moving : MoveStory::State::sealed;
}

}  // namespace

void MoveLog::follow(const ScheduleChange& change, Generation generation, Tick current) {
  if (const auto* restart = std::get_if<Restart>(&change)) {
    for (MoveStory& story : stories_) {
      if (story.last_tick >= restart->first_tick) story.state = MoveStory::State::voided;
    }
    shipments_.clear();
  }
  const auto* cutover = std::get_if<Cutover>(&change);
  if (!cutover) return;
  for (const Move& move : cutover->moves) {
    MoveStory& story = story_for(move, *cutover, generation);
    add_range(story.ranges, move.range);
    story.last_epoch = cutover->epoch;
    story.last_tick = cutover->first_tick;
    story.expected_bytes += move.expected_bytes;
    shipments_[{cutover->first_tick - 1, move.source, move.target}] = story.id;
  }
  shipments_.erase(shipments_.begin(), shipments_.lower_bound({current - kReportedWithin, {}, {}}));
}

MoveStory& MoveLog::story_for(const Move& move, const Cutover& cutover, Generation generation) {
  u64& id = newest_[{move.source, move.target, move.reason}];
  MoveStory* story = find(id);
  if (story && story->generation == generation && cutover.first_tick - story->last_tick <= kLongestBreak &&
      story->ranges.size() < kMostRanges) {
    return *story;
  }
  id = next_id_++;
  stories_.push_back({.id = id,
                      .source = move.source,
                      .target = move.target,
                      .reason = move.reason,
                      .generation = generation,
                      .first_epoch = cutover.epoch,
                      .first_tick = cutover.first_tick});
  if (stories_.size() > kHeldStories) {
    const MoveStory& oldest = stories_.front();
    const auto listed = newest_.find({oldest.source, oldest.target, oldest.reason});
    if (listed->second == oldest.id) newest_.erase(listed);
    stories_.pop_front();
  }
  return stories_.back();
}

void MoveLog::credit(std::span<const WorkerTick> workers) {
  for (const WorkerTick& source : workers) {
    for (const Delivery& delivery : source.deliveries) {
      const auto shipment = shipments_.extract({delivery.tick, source.worker, delivery.target});
      if (MoveStory* story = shipment ? find(shipment.mapped()) : nullptr) {
        story->bytes += delivery.bytes;
        story->took += delivery.took;
      }
    }
  }
}

MoveStory* MoveLog::find(u64 id) {
  return !stories_.empty() && id >= stories_.front().id ? &stories_[id - stories_.front().id] : nullptr;
}

std::vector<MoveStory> MoveLog::latest(std::size_t most, Generation generation, Tick current) const {
  std::vector<MoveStory> found;
  for (auto story = stories_.rbegin(); story != stories_.rend() && found.size() < most; ++story) {
    found.push_back(*story);
    found.back().state = state_of(*story, generation, current);
  }
  return found;
}

}  // namespace tickgrid::gateway
