#include "partition/plan.hpp"

#include <utility>

namespace tickgrid {

Plan::Plan(const Table& table, std::span<const WorkerCapacity> seats, const Forecaster& forecast,
           const LoadForecast& outlook)
    : table_(table), outlook_(outlook) {
  const auto worker_of = [](const WorkerLoad& account) { return account.seat.id; };
  accounts_.reserve(seats.size());
  for (const WorkerCapacity& seat : seats) accounts_.push_back({.seat = seat, .speed = forecast.speed_of(seat)});
  if (!std::ranges::is_sorted(accounts_, {}, worker_of)) std::ranges::sort(accounts_, {}, worker_of);

  const auto rows = static_cast<SegmentIndex>(table.rows.size());
  lots_.reserve(2 * std::size_t{rows});
  LoadMap::Reader reader(outlook.map);
  for (SegmentIndex row = 0; row < rows; ++row) {
    Segment& lot = lots_.emplace_back(Segment{.range = table.range_of(row),
                                              .holder = seat_of(table.rows[row].worker),
                                              .beside = {row > 0 ? row - 1 : kNone, row + 1 < rows ? row + 1 : kNone}});
    ensure(lot.holder != kNone, "an owner has no seat");
    accounts_[lot.holder].lots.push_back(row);
    appraise(lot, reader.up_to(lot.range.end));
  }
  for (WorkerLoad& account : accounts_) account.joining = account.lots.empty();
}

WorkerIndex Plan::seat_of(WorkerId worker) const {
  const auto found =
      std::ranges::partition_point(accounts_, [&](const WorkerLoad& account) { return account.seat.id < worker; });
  if (found == accounts_.end() || found->seat.id != worker) return kNone;
  return static_cast<WorkerIndex>(found - accounts_.begin());
}

WorkerIndex Plan::holder_beside(SegmentIndex lot, Side side) const {
  const SegmentIndex other = lots_[lot].beside[raw(side)];
  return other == kNone ? kNone : lots_[other].holder;
}

void Plan::appraise(Segment& lot, const Estimate& estimate) {
  WorkerLoad& account = accounts_[lot.holder];
  const Load change = outlook_.expect(estimate) - lot.load;
  account.load = account.load + change;
  account.peak_bytes += change.bytes;
  lot.load = outlook_.expect(estimate);
  const Range hull = outlook_.map.hull(lot.range);
  lot.ends = {origin_of(hull.from), origin_of(hull.empty() ? hull.from : hull.end - 1)};
}

SegmentIndex Plan::lot_at(TileKey key) const {
  auto lot = static_cast<SegmentIndex>(table_.row_at(key));
  while (!lots_[lot].range.contains(key)) lot = lots_[lot].beside[raw(Side::back)];
  return lot;
}

SegmentIndex Plan::divide(SegmentIndex lot, TileKey key) {
  const auto added = static_cast<SegmentIndex>(lots_.size());
  const SegmentIndex next = std::exchange(lots_[lot].beside[raw(Side::back)], added);
  const TileKey end = std::exchange(lots_[lot].range.end, key);
  if (next != kNone) lots_[next].beside[raw(Side::front)] = added;
  lots_.push_back({.range = {key, end}, .holder = lots_[lot].holder, .moved = lots_[lot].moved, .beside = {lot, next}});
  accounts_[lots_[lot].holder].lots.push_back(added);
  for (const SegmentIndex half : {lot, added}) appraise(lots_[half], outlook_.map.in(lots_[half].range));
  return added;
}

SegmentIndex Plan::isolate(Range range) {
  for (const TileKey key : {range.from, range.end}) {
    if (key < kEndKey && lots_[lot_at(key)].range.from != key) divide(lot_at(key), key);
  }
  return lot_at(range.from);
}

void Plan::resume(const Transfer& transfer) {
  const Move& move = transfer.move;
  const WorkerIndex source = seat_of(move.source);
  const WorkerIndex target = seat_of(move.target);
  if (source == kNone || target == kNone || accounts_[target].seat.leaving) return;
  accounts_[target].joining |= move.reason == MoveReason::join;
  accounts_[source].shedding |= move.reason == MoveReason::join || move.reason == MoveReason::time;
  if (move.reason != MoveReason::requested) return;
  const SegmentIndex lot = isolate(move.range);
  const bool fits = accounts_[target].peak_bytes + lots_[lot].load.bytes <= accounts_[target].capacity_bytes();
  if (fits && lots_[lot].range == move.range && lots_[lot].holder == source) {
    hand_over(lot, move.range, transfer.side, target, move.reason);
  }
}

void Plan::hand_over(SegmentIndex lot, Range part, Side side, WorkerIndex target, MoveReason reason) {
  if (part.from > lots_[lot].range.from) lot = divide(lot, part.from);
  if (part.end < lots_[lot].range.end) divide(lot, part.end);
  Segment& parcel = lots_[lot];
  WorkerLoad& giver = accounts_[parcel.holder];
  WorkerLoad& taker = accounts_[target];
  std::erase(giver.lots, lot);
  giver.load = giver.load - parcel.load;
  taker.lots.push_back(lot);
  taker.load = taker.load + parcel.load;
  taker.peak_bytes += parcel.load.bytes;
  parcel.holder = target;
  parcel.moved = true;
  if (reason == MoveReason::time && taker.joining) reason = MoveReason::join;
  transfers_.push_back({{part, giver.seat.id, taker.seat.id, reason}, side});
}

}  // namespace tickgrid
