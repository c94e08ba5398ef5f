#include "partition/move_search.hpp"

namespace tickgrid {
namespace {

/// Where to look for a target that is near, in halves of the probing distance.
constexpr std::array<std::pair<int, int>, 8> kProbes{
    {{1, 1}, {1, -1}, {-1, 1}, {-1, -1}, {2, 0}, {0, 2}, {-2, 0}, {0, -2}}};
/// A part may be this much smaller than was wanted, to end on a coarser seam.
constexpr double kSeamSlack = 0.15;
/// A remoteness below this is near.
constexpr double kNear = 0.4;
/// Any move costs an epoch and a line in the operator's log.
constexpr double kLeastPrice = 0.002;

double value_of(Load load, Load worth) { return load.work_ns * worth.work_ns + load.bytes * worth.bytes; }

Load lesser(Load a, Load b) { return {std::min(a.work_ns, b.work_ns), std::min(a.bytes, b.bytes)}; }

}  // namespace

MoveSearch::MoveSearch(Plan& draft, const Pricing& pricing, const Constraints& terms)
    : draft_(draft),
      terms_(terms),
      mean_(pricing.mean),
      probe_cells_(i64{pricing.reach} * 3 / 4 + 2 * kBlockSide),
      tuning_(pricing.tuning) {}

Load MoveSearch::room_of(WorkerIndex seat) const {
  const WorkerLoad& account = draft_.accounts()[seat];
  if (account.seat.leaving) return {-1, -1};
  return {std::max(account.speed.work_ns(terms_.ceiling_ns) - account.load.work_ns, 0.0),
          std::max(account.capacity_bytes() * terms_.most_fill - account.peak_bytes, 0.0)};
}

/// A seat's room as one number, in mean shares. The side of it that is not being shed counts for less.
double MoveSearch::vacancy_of(WorkerIndex seat) const {
  const Load room = room_of(seat);
  return std::min(room.work_ns / mean_.work_ns * (terms_.worth.work_ns > 0 ? 1 : 3),
                  room.bytes / mean_.bytes * (terms_.worth.bytes > 0 ? 1 : 3));
}

/// Roughly what share of the workers within reach of `point` would be new neighbours to a seat.
double MoveSearch::remoteness(Point point, WorkerIndex seat, SegmentIndex without) const {
  i64 nearest = -1;
  for (const SegmentIndex index : draft_.accounts()[seat].lots) {
    const Segment& lot = draft_.lots()[index];
    if (lot.vacant() || index == without) continue;
    for (const Point end : lot.ends) {
      const i64 distance = cells_between(end, point);
      if (nearest < 0 || distance < nearest) nearest = distance;
    }
  }
  const auto cells = static_cast<double>(std::max<i64>(nearest, 0));
  return cells / (cells + 2.0 * static_cast<double>(probe_cells_));
}

/// Of the holders of the land around an end of a lot, the one that is best for `enough` mean shares.
WorkerIndex MoveSearch::best_nearby(const Segment& lot, Side side, double enough) const {
  const Point end = lot.ends[raw(side)];
  const u32 machine = draft_.accounts()[lot.holder].seat.machine;
  WorkerIndex nearby = kNone;
  double best = 0;
  for (const auto& [dx, dy] : kProbes) {
    const i64 x = std::clamp<i64>(end.x + dx * probe_cells_ / 2, 0, kMapSide - 1);
    const i64 y = std::clamp<i64>(end.y + dy * probe_cells_ / 2, 0, kMapSide - 1);
    const WorkerIndex holder = draft_.lots()[draft_.lot_at(key_of({static_cast<u32>(x), static_cast<u32>(y)}))].holder;
    const int distance = std::max(std::abs(dx), std::abs(dy)) + (draft_.accounts()[holder].seat.machine != machine);
    const double appeal = std::min(vacancy_of(holder), enough) / (4 + distance);
    if (holder != lot.holder && appeal > best) std::tie(nearby, best) = std::pair(holder, appeal);
  }
  return nearby;
}

WorkerIndex MoveSearch::roomiest_but(WorkerIndex source) {
  if (by_vacancy_.empty()) {
    for (WorkerIndex seat = 0; seat < draft_.accounts().size(); ++seat) by_vacancy_.emplace(vacancy_of(seat), seat);
  }
  const auto found = std::ranges::find_if(by_vacancy_, [&](const auto& entry) { return entry.second != source; });
  return found == by_vacancy_.end() ? kNone : found->second;
}

/// The holder beside the lot, the best of those nearby, and the one with most room. Any may be kNone.
std::array<WorkerIndex, 3> MoveSearch::targets_for(SegmentIndex index, Side side, Load most) {
  const Segment& lot = draft_.lots()[index];
  const Load wanted = lesser(most, lot.load);
  const WorkerIndex adjacent = draft_.holder_beside(index, side);
  const WorkerIndex nearby =
      best_nearby(lot, side, std::max(wanted.work_ns / mean_.work_ns, wanted.bytes / mean_.bytes));
  const WorkerIndex roomiest = roomiest_but(lot.holder);
  const bool another = roomiest != kNone && roomiest != adjacent && roomiest != nearby &&
                       (!terms_.near_only || remoteness(lot.ends[raw(side)], roomiest) < kNear);
  return {adjacent, nearby == adjacent ? kNone : nearby, another ? roomiest : kNone};
}

Candidate MoveSearch::priced(Candidate offer) const {
  const Segment& lot = draft_.lots()[offer.lot];
  const auto range_price = [&](WorkerIndex seat) {
    return tuning_.range_price * static_cast<double>(draft_.accounts()[seat].lots.size());
  };
  const bool all = offer.part == lot.range;
  const bool joins_here = draft_.holder_beside(offer.lot, offer.side) == offer.target;
  const bool joins_there = all && draft_.holder_beside(offer.lot, opposite(offer.side)) == offer.target;
  offer.price = draft_.outlook().cargo_bytes(offer.part) / mean_.bytes;
  offer.price += range_price(offer.target) * (1 - joins_here - joins_there);
  if (joins_there && !joins_here) offer.side = opposite(offer.side);
  if (lot.vacant()) {
    offer.price -= range_price(lot.holder);
    return offer;
  }
  // Shrinking a lot is a step towards being rid of it.
  const Point point = lot.ends[raw(offer.side)];
  const double progress = all ? 1 : offer.load.bytes / (2 * lot.load.bytes + 1);
  offer.price -=
      progress * (range_price(lot.holder) + tuning_.distance_price * remoteness(point, lot.holder, offer.lot));
  if (!joins_here && !joins_there) offer.price += tuning_.distance_price * remoteness(point, offer.target);
  return offer;
}

std::optional<Candidate> MoveSearch::whole(SegmentIndex lot, WorkerIndex target) const {
  const Segment& all = draft_.lots()[lot];
  if (!all.load.within(room_of(target))) return std::nullopt;
  return priced({.lot = lot, .part = all.range, .target = target, .load = all.load});
}

std::optional<Candidate> MoveSearch::carve(SegmentIndex lot, Side side, WorkerIndex target, Load most) const {
  const LoadForecast& outlook = draft_.outlook();
  const Range range = draft_.lots()[lot].range;
  const Load room = room_of(target);
  if (draft_.lots()[lot].load.within(lesser(most * 1.25, room))) return whole(lot, target);
  const auto bracket = [&](Load limit) {
    return outlook.map.bracket(range, side, [&](const Estimate& part) { return outlook.expect(part).within(limit); });
  };
  const Load limit = lesser(most, room);
  const auto [under, over] = bracket(limit);
  const Load fitting = outlook.in(part_of(range, side, under));
  const bool one_tile = value_of(fitting, terms_.worth) <= 0;
  const Load load = one_tile ? outlook.in(part_of(range, side, over)) : fitting;
  if (value_of(load, terms_.worth) <= 0 || !load.within(room)) return std::nullopt;

  const TileKey near = one_tile ? over : bracket(fitting * (1 - kSeamSlack)).over;
  const TileKey far = one_tile ? bracket(load).under : under;
  const Range part = part_of(range, side, coarsest_seam(std::min(near, far), std::max(near, far)));
  if (part.empty() || !outlook.in(part).within(room)) return std::nullopt;
  return priced({.lot = lot, .part = part, .side = side, .target = target, .load = outlook.in(part)});
}

bool MoveSearch::for_sale(const Segment& lot) const {
  if (lot.moved || value_of(lot.load, terms_.worth) <= 0) return false;
  return terms_.reason != MoveReason::ignition || !draft_.outlook().unborn.hull(lot.range).empty();
}

std::optional<Candidate> MoveSearch::best_offer(WorkerIndex source, Load most, WorkerIndex target) {
  std::optional<Candidate> best;
  double best_bargain = 0;
  for (const SegmentIndex lot : draft_.accounts()[source].lots) {
    if (!for_sale(draft_.lots()[lot])) continue;
    for (const Side side : {Side::front, Side::back}) {
      for (const WorkerIndex taker :
           target == kNone ? targets_for(lot, side, most) : std::array{target, kNone, kNone}) {
        if (taker == kNone || taker == source || room_of(taker).bytes <= 0) continue;
        if (terms_.worth.bytes == 0 && room_of(taker).work_ns <= 0) continue;
        if (terms_.allows && !terms_.allows(draft_.lots()[lot], side, taker)) continue;
        const std::optional<Candidate> offer = carve(lot, side, taker, most);
        if (!offer) continue;
        const double relief = value_of(lesser(offer->load, most), terms_.worth);
        const double bargain = relief / (std::max(offer->price, 0.0) + kLeastPrice);
        if (bargain > best_bargain) std::tie(best, best_bargain) = std::pair(offer, bargain);
      }
    }
  }
  return best;
}

void MoveSearch::accept(const Candidate& offer) {
  const std::array parties{draft_.lots()[offer.lot].holder, offer.target};
  const bool ranked = !by_vacancy_.empty();
  for (const WorkerIndex seat : parties) by_vacancy_.erase({vacancy_of(seat), seat});
  draft_.hand_over(offer.lot, offer.part, offer.side, offer.target, terms_.reason);
  if (!ranked) return;
  for (const WorkerIndex seat : parties) by_vacancy_.emplace(vacancy_of(seat), seat);
}

}  // namespace tickgrid
