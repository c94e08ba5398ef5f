#include "partition/plan.hpp"

#include <utility>

namespace tickgrid::partition {

Plan::Plan(const Table& table, std::span<const WorkerCapacity> workers, const Forecaster& forecaster,
           const LoadForecast& forecast)
    : table_(table), forecast_(forecast) {
  const auto worker_of = [](const WorkerLoad& each) { return each.capacity.id; };
  workers_.reserve(workers.size());
  for (const WorkerCapacity& worker : workers)
    workers_.push_back({.capacity = worker, .speed = forecaster.speed_of(worker)});
  if (!std::ranges::is_sorted(workers_, {}, worker_of)) std::ranges::sort(workers_, {}, worker_of);

  const auto rows = static_cast<SegmentIndex>(table.rows.size());
  segments_.reserve(2 * std::size_t{rows});
  LoadMap::Reader reader(forecast.map);
  for (SegmentIndex row = 0; row < rows; ++row) {
    Segment& segment =
        segments_.emplace_back(Segment{.range = table.range_of(row),
                                       .owner = index_of(table.rows[row].worker),
                                       .beside = {row > 0 ? row - 1 : kNone, row + 1 < rows ? row + 1 : kNone}});
    ensure(segment.owner != kNone, "an owner is not among the workers");
    workers_[segment.owner].segments.push_back(row);
    set_load(segment, reader.up_to(segment.range.end));
  }
  for (WorkerLoad& each : workers_) each.joining = each.segments.empty();
}

WorkerIndex Plan::index_of(ShardId worker) const {
  const auto found =
      std::ranges::partition_point(workers_, [&](const WorkerLoad& each) { return each.capacity.id < worker; });
  if (found == workers_.end() || found->capacity.id != worker) return kNone;
  return static_cast<WorkerIndex>(found - workers_.begin());
}

WorkerIndex Plan::owner_beside(SegmentIndex segment, Side side) const {
  const SegmentIndex other = segments_[segment].beside[raw(side)];
  return other == kNone ? kNone : segments_[other].owner;
}

void Plan::set_load(Segment& segment, const Estimate& estimate) {
  WorkerLoad& owner = workers_[segment.owner];
  const Load change = forecast_.expect(estimate) - segment.load;
  owner.load = owner.load + change;
  owner.peak_bytes += change.bytes;
  segment.load = forecast_.expect(estimate);
  const Range hull = forecast_.map.hull(segment.range);
  segment.ends = {grid::origin_of(hull.from), grid::origin_of(hull.empty() ? hull.from : hull.end - 1)};
}

SegmentIndex Plan::segment_at(TileKey key) const {
  auto segment = static_cast<SegmentIndex>(table_.row_at(key));
  while (!segments_[segment].range.contains(key)) segment = segments_[segment].beside[raw(Side::back)];
  return segment;
}

SegmentIndex Plan::divide(SegmentIndex segment, TileKey key) {
  const auto added = static_cast<SegmentIndex>(segments_.size());
  const SegmentIndex next = std::exchange(segments_[segment].beside[raw(Side::back)], added);
  const TileKey end = std::exchange(segments_[segment].range.end, key);
  if (next != kNone) segments_[next].beside[raw(Side::front)] = added;
  segments_.push_back({.range = {key, end},
                       .owner = segments_[segment].owner,
                       .moved = segments_[segment].moved,
                       .beside = {segment, next}});
  workers_[segments_[segment].owner].segments.push_back(added);
  for (const SegmentIndex half : {segment, added}) set_load(segments_[half], forecast_.map.in(segments_[half].range));
  return added;
}

SegmentIndex Plan::isolate(Range range) {
  for (const TileKey key : {range.from, range.end}) {
    if (key < grid::kEndKey && segments_[segment_at(key)].range.from != key) divide(segment_at(key), key);
  }
  return segment_at(range.from);
}

void Plan::resume(const Transfer& transfer) {
  const Move& move = transfer.move;
  const WorkerIndex source = index_of(move.source);
  const WorkerIndex target = index_of(move.target);
  if (source == kNone || target == kNone || workers_[target].capacity.leaving) return;
  workers_[target].joining |= move.reason == MoveReason::join;
  workers_[source].shedding |= move.reason == MoveReason::join || move.reason == MoveReason::time;
  if (move.reason != MoveReason::requested && move.reason != MoveReason::merge) return;
  const SegmentIndex segment = isolate(move.range);
  const bool fits = workers_[target].peak_bytes + segments_[segment].load.bytes <= workers_[target].capacity_bytes();
  if (fits && segments_[segment].range == move.range && segments_[segment].owner == source) {
    hand_over(segment, move.range, transfer.side, target, move.reason);
  }
}

void Plan::hand_over(SegmentIndex segment, Range part, Side side, WorkerIndex target, MoveReason reason) {
  if (part.from > segments_[segment].range.from) segment = divide(segment, part.from);
  if (part.end < segments_[segment].range.end) divide(segment, part.end);
  Segment& moving = segments_[segment];
  WorkerLoad& from = workers_[moving.owner];
  WorkerLoad& to = workers_[target];
  std::erase(from.segments, segment);
  from.load = from.load - moving.load;
  to.segments.push_back(segment);
  to.load = to.load + moving.load;
  to.peak_bytes += moving.load.bytes;
  to.received_bytes += forecast_.shipped_bytes(moving.range);
  moving.owner = target;
  moving.moved = true;
  if (reason == MoveReason::time && to.joining) reason = MoveReason::join;
  transfers_.push_back({{part, from.capacity.id, to.capacity.id, reason}, side});
}

}  // namespace tickgrid::partition
