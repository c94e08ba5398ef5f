#include "partition/draft.hpp"

#include <utility>

namespace tickgrid {

Draft::Draft(const Table& table, std::span<const Seat> seats, const Forecast& forecast, const Outlook& outlook)
    : table_(table), outlook_(outlook) {
  const auto worker_of = [](const Account& account) { return account.seat.worker; };
  accounts_.reserve(seats.size());
  for (const Seat& seat : seats) accounts_.push_back({.seat = seat, .speed = forecast.speed_of(seat.worker)});
  if (!std::ranges::is_sorted(accounts_, {}, worker_of)) std::ranges::sort(accounts_, {}, worker_of);

  const auto rows = static_cast<LotIndex>(table.rows.size());
  lots_.reserve(2 * std::size_t{rows});
  LoadMap::Reader reader(outlook.map);
  for (LotIndex row = 0; row < rows; ++row) {
    Lot& lot = lots_.emplace_back(Lot{.range = table.range_of(row),
                                      .holder = seat_of(table.rows[row].worker),
                                      .beside = {row > 0 ? row - 1 : kNone, row + 1 < rows ? row + 1 : kNone}});
    ensure(lot.holder != kNone, "an owner has no seat");
    accounts_[lot.holder].lots.push_back(row);
    appraise(lot, reader.up_to(lot.range.end));
  }
  for (Account& account : accounts_) account.joining = account.lots.empty();
}

SeatIndex Draft::seat_of(WorkerId worker) const {
  const auto found =
      std::ranges::partition_point(accounts_, [&](const Account& account) { return account.seat.worker < worker; });
  if (found == accounts_.end() || found->seat.worker != worker) return kNone;
  return static_cast<SeatIndex>(found - accounts_.begin());
}

SeatIndex Draft::holder_beside(LotIndex lot, Side side) const {
  const LotIndex other = lots_[lot].beside[raw(side)];
  return other == kNone ? kNone : lots_[other].holder;
}

void Draft::appraise(Lot& lot, const Estimate& estimate) {
  Account& account = accounts_[lot.holder];
  const Load change = outlook_.expect(estimate) - lot.load;
  account.load = account.load + change;
  account.peak_bytes += change.bytes;
  lot.load = outlook_.expect(estimate);
  const Range hull = outlook_.map.hull(lot.range);
  lot.ends = {origin_of(hull.from), origin_of(hull.empty() ? hull.from : hull.end - 1)};
}

LotIndex Draft::lot_at(TileKey key) const {
  auto lot = static_cast<LotIndex>(table_.row_at(key));
  while (!lots_[lot].range.contains(key)) lot = lots_[lot].beside[raw(Side::back)];
  return lot;
}

LotIndex Draft::divide(LotIndex lot, TileKey key) {
  const auto added = static_cast<LotIndex>(lots_.size());
  const LotIndex next = std::exchange(lots_[lot].beside[raw(Side::back)], added);
  const TileKey end = std::exchange(lots_[lot].range.end, key);
  if (next != kNone) lots_[next].beside[raw(Side::front)] = added;
  lots_.push_back({.range = {key, end}, .holder = lots_[lot].holder, .moved = lots_[lot].moved, .beside = {lot, next}});
  accounts_[lots_[lot].holder].lots.push_back(added);
  for (const LotIndex half : {lot, added}) appraise(lots_[half], outlook_.map.in(lots_[half].range));
  return added;
}

LotIndex Draft::isolate(Range range) {
  for (const TileKey key : {range.from, range.end}) {
    if (key < kEndKey && lots_[lot_at(key)].range.from != key) divide(lot_at(key), key);
  }
  return lot_at(range.from);
}

void Draft::resume(const Transfer& transfer) {
  const Move& move = transfer.move;
  const SeatIndex source = seat_of(move.source);
  const SeatIndex target = seat_of(move.target);
  if (source == kNone || target == kNone || accounts_[target].seat.leaving) return;
  accounts_[target].joining |= move.reason == MoveReason::join;
  accounts_[source].shedding |= move.reason == MoveReason::join || move.reason == MoveReason::time;
  if (move.reason != MoveReason::requested) return;
  const LotIndex lot = isolate(move.range);
  const bool fits = accounts_[target].peak_bytes + lots_[lot].load.bytes <= accounts_[target].capacity_bytes();
  if (fits && lots_[lot].range == move.range && lots_[lot].holder == source) {
    hand_over(lot, move.range, transfer.side, target, move.reason);
  }
}

void Draft::hand_over(LotIndex lot, Range part, Side side, SeatIndex target, MoveReason reason) {
  if (part.from > lots_[lot].range.from) lot = divide(lot, part.from);
  if (part.end < lots_[lot].range.end) divide(lot, part.end);
  Lot& parcel = lots_[lot];
  Account& giver = accounts_[parcel.holder];
  Account& taker = accounts_[target];
  std::erase(giver.lots, lot);
  giver.load = giver.load - parcel.load;
  taker.lots.push_back(lot);
  taker.load = taker.load + parcel.load;
  taker.peak_bytes += parcel.load.bytes;
  parcel.holder = target;
  parcel.moved = true;
  if (reason == MoveReason::time && taker.joining) reason = MoveReason::join;
  transfers_.push_back({{part, giver.seat.worker, taker.seat.worker, reason}, side});
}

}  // namespace tickgrid
