#include "protocol/gateway/move_log.hpp"

namespace tickgrid::protocol::gateway {
namespace {

constexpr std::size_t kHeldRecords = 4096;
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

MoveRecord::State state_of(const MoveRecord& record, Generation generation, Tick current) {
  if (record.state == MoveRecord::State::voided) return record.state;
  if (record.generation != generation || current >= record.last_tick) return MoveRecord::State::done;
  return current >= record.first_tick - 1 ? MoveRecord::State::moving : MoveRecord::State::sealed;
}

}  // namespace

void MoveLog::follow(const ScheduleChange& change, Generation generation, Tick current) {
  if (const auto* restart = std::get_if<Restart>(&change)) {
    for (MoveRecord& record : records_) {
      if (record.last_tick >= restart->first_tick) record.state = MoveRecord::State::voided;
    }
    shipments_.clear();
  }
  const auto* cutover = std::get_if<Cutover>(&change);
  if (!cutover) return;
  for (const partition::Move& move : cutover->moves) {
    MoveRecord& record = record_for(move, *cutover, generation);
    add_range(record.ranges, move.range);
    record.last_epoch = cutover->epoch;
    record.last_tick = cutover->first_tick;
    record.expected_bytes += move.expected_bytes;
    shipments_[{cutover->first_tick - 1, move.source, move.target}] = record.id;
  }
  shipments_.erase(shipments_.begin(), shipments_.lower_bound({current - kReportedWithin, {}, {}}));
}

MoveRecord& MoveLog::record_for(const partition::Move& move, const Cutover& cutover, Generation generation) {
  u64& id = newest_[{move.source, move.target, move.reason}];
  MoveRecord* record = find(id);
  if (record && record->generation == generation && cutover.first_tick - record->last_tick <= kLongestBreak &&
      record->ranges.size() < kMostRanges) {
    return *record;
  }
  id = next_id_++;
  records_.push_back({.id = id,
                      .source = move.source,
                      .target = move.target,
                      .reason = move.reason,
                      .generation = generation,
                      .first_epoch = cutover.epoch,
                      .first_tick = cutover.first_tick});
  if (records_.size() > kHeldRecords) {
    const MoveRecord& oldest = records_.front();
    const auto listed = newest_.find({oldest.source, oldest.target, oldest.reason});
    if (listed->second == oldest.id) newest_.erase(listed);
    records_.pop_front();
  }
  return records_.back();
}

void MoveLog::credit(std::span<const WorkerTick> workers) {
  for (const WorkerTick& source : workers) {
    for (const Delivery& delivery : source.deliveries) {
      const auto shipment = shipments_.extract({delivery.tick, source.shard, delivery.target_shard});
      if (MoveRecord* record = shipment ? find(shipment.mapped()) : nullptr) {
        record->bytes += delivery.bytes;
        record->took += delivery.took;
      }
    }
  }
}

MoveRecord* MoveLog::find(u64 id) {
  return !records_.empty() && id >= records_.front().id ? &records_[id - records_.front().id] : nullptr;
}

std::vector<MoveRecord> MoveLog::latest(std::size_t most, Generation generation, Tick current) const {
  std::vector<MoveRecord> found;
  for (auto record = records_.rbegin(); record != records_.rend() && found.size() < most; ++record) {
    found.push_back(*record);
    found.back().state = state_of(*record, generation, current);
  }
  return found;
}

}  // namespace tickgrid::protocol::gateway
