#include "partition/planning.hpp"

#include <numeric>

#include "partition/market.hpp"

namespace tickgrid {
namespace {

constexpr double kShuffledShare = 0.1;
/// A target is filled this far into the tolerance. The rest keeps it from shedding again at once.
constexpr double kCeilingShare = 0.5;

/// The cluster as a whole, if all were even.
struct Level {
  Load mean;
  double time_ns = 0;
  double fill = 0;
};

Level level_of(const Draft& draft) {
  Load total;
  double seats = 0;
  double speed = 0;
  double overhead = 0;
  double capacity_bytes = 0;
  for (const Account& account : draft.accounts()) {
    total = total + account.load;
    if (account.seat.leaving) continue;
    seats += 1;
    speed += 1 / account.pace.slowness;
    overhead += account.pace.overhead_ns / account.pace.slowness;
    capacity_bytes += static_cast<double>(account.seat.capacity_bytes);
  }
  if (seats == 0) return {{1, 1}, 0, 1};
  return {{std::max(total.work_ns / seats, 1.0), std::max(total.bytes / seats, 1.0)},
          std::max((total.work_ns + overhead) / speed, 0.0),
          std::min(total.bytes / (capacity_bytes + 1), 1.0)};
}

class Planner {
 public:
  Planner(Draft& draft, const Aims& aims, const Tuning& tuning)
      : draft_(draft),
        aims_(aims),
        tuning_(tuning),
        level_(level_of(draft)),
        slack_ns_(std::max(level_.time_ns * aims.tolerance, aims.negligible_ns)),
        ceiling_ns_(level_.time_ns + kCeilingShare * slack_ns_),
        most_fill_(std::max(0.85, std::lerp(level_.fill, 1, 0.4))),
        shedding_(draft.accounts().size()),
        joining_(draft.accounts().size()) {}

  void resume(std::span<const Transfer> unfinished);
  void shuffle();
  void spread_ignitions();
  void relieve_memory();
  void drain();
  void shed_time(MoveReason reason);
  void welcome();
  void merge();

 private:
  const Account& account(SeatIndex seat) const { return draft_.accounts()[seat]; }
  double work_above(SeatIndex seat, double time_ns) const {
    return account(seat).load.work_ns - account(seat).pace.work_ns(time_ns);
  }
  double bytes_above(SeatIndex seat, double fill) const {
    return account(seat).load.bytes - fill * static_cast<double>(account(seat).seat.capacity_bytes);
  }
  Load by_work() const { return {1 / level_.mean.work_ns, 0}; }
  Load by_bytes() const { return {0, 1 / level_.mean.bytes}; }
  Market market(const Terms& terms) { return {draft_, terms, level_.mean, aims_.reach, tuning_}; }

  /// The seats for which excess(seat) is positive, by descending excess.
  std::vector<SeatIndex> ranked(auto&& excess) const {
    std::vector<std::pair<double, SeatIndex>> over;
    for (SeatIndex seat = 0; seat < draft_.accounts().size(); ++seat) {
      if (const double amount = excess(seat); amount > 0) over.emplace_back(-amount, seat);
    }
    std::ranges::sort(over);
    std::vector<SeatIndex> seats;
    for (const auto& entry : over) seats.push_back(entry.second);
    return seats;
  }

  double pass_round(double share, bool at_least_a_tile);

  Draft& draft_;
  const Aims& aims_;
  const Tuning& tuning_;
  Level level_;
  double slack_ns_;
  double ceiling_ns_;
  double most_fill_;
  std::vector<bool> shedding_;  ///< it had not finished shedding time, and goes on until it is even
  std::vector<bool> joining_;
};

void Planner::resume(std::span<const Transfer> unfinished) {
  for (SeatIndex seat = 0; seat < joining_.size(); ++seat) joining_[seat] = account(seat).lots.empty();
  for (const auto& [move, side] : unfinished) {
    const SeatIndex source = draft_.seat_of(move.source);
    const SeatIndex target = draft_.seat_of(move.target);
    if (source == kNone || target == kNone || account(target).seat.leaving) continue;
    if (move.reason == MoveReason::join) joining_[target] = true;
    if (move.reason == MoveReason::join || move.reason == MoveReason::time) shedding_[source] = true;
    if (move.reason != MoveReason::requested) continue;
    const LotIndex index = draft_.isolate(move.range);
    const Lot& lot = draft_.lots()[index];
    const bool fits = account(target).peak_bytes + lot.load.bytes <= account(target).seat.capacity_bytes;
    if (lot.range == move.range && lot.holder == source && fits) {
      draft_.hand_over(index, move.range, side, target, move.reason);
    }
  }
}

/// Each worker passes a share of its load to the next along the curve. Returns the bytes passed.
double Planner::pass_round(double share, bool at_least_a_tile) {
  const auto home = [&](SeatIndex seat) {
    const auto bytes = [&](LotIndex lot) { return draft_.lots()[lot].load.bytes; };
    const auto& lots = account(seat).lots;
    return lots.empty() ? 0 : draft_.lots()[std::ranges::max(lots, {}, bytes)].range.from;
  };
  std::vector<SeatIndex> ring =
      ranked([&](SeatIndex seat) { return account(seat).seat.leaving ? 0 : static_cast<double>(home(seat) + 1); });
  if (aims_.shuffle < 0) std::ranges::reverse(ring);
  if (ring.size() < 2) return 0;
  std::vector<Load> quotas;
  for (const SeatIndex seat : ring) quotas.push_back(account(seat).load * share);

  Market market = this->market({MoveReason::requested, by_work() + by_bytes() * 0.1, kUnlimited, kMostFill});
  double passed_bytes = 0;
  for (std::size_t place = 0; place < ring.size(); ++place) {
    const double left_bytes = 1.2 * kShuffledShare * level_.mean.bytes * ring.size() - passed_bytes;
    const Load quota{quotas[place].work_ns + 1, std::min(3 * quotas[place].bytes, left_bytes)};
    for (Load owed = quota; owed.work_ns > quota.work_ns / 5 && owed.bytes > quota.bytes / 5;) {
      const auto offer = market.best_offer(ring[place], owed, ring[(place + 1) % ring.size()]);
      const bool short_of_total = at_least_a_tile && passed_bytes < kShuffledShare * level_.mean.bytes * ring.size();
      if (!offer || (!offer->load.within(owed * 2) && !short_of_total)) break;
      market.accept(*offer);
      owed = owed - offer->load;
      passed_bytes += offer->load.bytes;
    }
  }
  return passed_bytes;
}

// All pass on the same share of their work, so that each gets about what it gives. Rehearsals find the share that
// comes to a tenth of the bytes.
void Planner::shuffle() {
  const double wanted_bytes = kShuffledShare * draft_.outlook().map.total().level.bytes;
  const auto rehearse = [&](double share) {
    Draft copy = draft_;
    return Planner(copy, aims_, tuning_).pass_round(share, false);
  };
  const double passed_bytes = rehearse(kShuffledShare);
  const double share = kShuffledShare * std::clamp(wanted_bytes / (passed_bytes + 1), 0.5, 3.0);
  pass_round(share, true);
}

/// Land that is still empty moves at once and for nothing, so it goes before any tile does.
void Planner::spread_ignitions() {
  if (draft_.outlook().unborn.hull(kAllKeys).empty()) return;
  for (const Range land : draft_.outlook().unborn.runs_apart_from(draft_.outlook().map)) draft_.isolate(land);
  if (aims_.balance) shed_time(MoveReason::ignition);
  Market market = this->market({MoveReason::ignition, by_bytes(), kUnlimited, most_fill_});
  for (const SeatIndex source : ranked([&](SeatIndex seat) { return bytes_above(seat, most_fill_); })) {
    while (bytes_above(source, most_fill_) > 0) {
      const auto offer = market.best_offer(source, {kUnlimited, bytes_above(source, most_fill_)});
      if (!offer) break;
      market.accept(*offer);
    }
  }
}

void Planner::relieve_memory() {
  const bool time_is_short =
      aims_.balance && !ranked([&](SeatIndex seat) {
                          return account(seat).seat.leaving ? 0 : work_above(seat, level_.time_ns + slack_ns_);
                        }).empty();
  // One that is full of cheap tiles must make room before it can take its share of the work.
  const auto blocked = [&](SeatIndex seat) {
    return time_is_short && work_above(seat, level_.time_ns - slack_ns_) < 0;
  };
  const double alarm_fill = std::lerp(most_fill_, 1, 0.4);
  const double resting_fill = std::lerp(most_fill_, level_.fill, level_.fill > 0.7 ? 0.4 : 0.2);
  const std::vector<SeatIndex> sources = ranked([&](SeatIndex seat) {
    return account(seat).seat.leaving ? 0 : bytes_above(seat, blocked(seat) ? most_fill_ - 0.01 : alarm_fill);
  });
  if (sources.empty()) return;
  for (const Terms& terms : {Terms{MoveReason::memory, by_bytes(), ceiling_ns_ + slack_ns_, resting_fill},
                             Terms{MoveReason::memory, by_bytes(), kUnlimited, resting_fill},
                             Terms{MoveReason::memory, by_bytes(), kUnlimited, most_fill_}}) {
    Market market = this->market(terms);
    const double goal_fill = terms.most_fill;
    for (const SeatIndex source : sources) {
      while (bytes_above(source, goal_fill + 0.005) > 0) {
        const auto offer = market.best_offer(source, {kUnlimited, bytes_above(source, goal_fill)});
        if (!offer) break;
        market.accept(*offer);
      }
    }
  }
}

void Planner::drain() {
  const std::vector<SeatIndex> sources =
      ranked([&](SeatIndex seat) { return account(seat).seat.leaving * account(seat).lots.size(); });
  if (sources.empty()) return;
  const Load worth = by_work() + by_bytes();
  for (const Terms& terms :
       {Terms{MoveReason::drain, worth, ceiling_ns_, most_fill_}, Terms{MoveReason::drain, worth, kUnlimited, 1}}) {
    Market market = this->market(terms);
    for (const SeatIndex source : sources) {
      while (const auto offer = market.best_offer(source, {kUnlimited, kUnlimited})) market.accept(*offer);
    }
  }
  const std::vector<SeatIndex> staying = ranked([&](SeatIndex seat) { return !account(seat).seat.leaving; });
  if (staying.empty()) return;
  for (const SeatIndex source : sources) {
    for (const LotIndex lot : std::vector(account(source).lots)) {
      if (!draft_.lots()[lot].vacant()) continue;
      SeatIndex target = staying.front();
      for (const Side side : {Side::back, Side::front}) {
        const SeatIndex beside = draft_.holder_beside(lot, side);
        if (beside != kNone && !account(beside).seat.leaving) target = beside;
      }
      draft_.hand_over(lot, draft_.lots()[lot].range, Side::front, target, MoveReason::drain);
    }
  }
}

void Planner::shed_time(MoveReason reason) {
  const std::vector<SeatIndex> sources = ranked([&](SeatIndex seat) {
    if (account(seat).seat.leaving) return 0.0;
    return account(seat).time_ns() - (shedding_[seat] ? ceiling_ns_ : level_.time_ns + slack_ns_);
  });
  for (const bool near_only : {true, false}) {
if (near_only && tuning_.a==0) continue;
    Market market = this->market({reason, by_work(), ceiling_ns_, most_fill_, near_only});
    for (const SeatIndex source : sources) {
      while (account(source).time_ns() > ceiling_ns_) {
        const auto offer = market.best_offer(source, {work_above(source, level_.time_ns), kUnlimited});
        if (!offer) break;
        market.accept(*offer, joining_[offer->target] ? std::optional(MoveReason::join) : std::nullopt);
      }
    }
  }
}

/// A newcomer takes load even if nobody is overloaded: up to half a share, from the busiest.
void Planner::welcome() {
  const auto wanting = [&](SeatIndex seat) {
    return joining_[seat] && !account(seat).seat.leaving ? level_.mean.work_ns / 2 - account(seat).load.work_ns : 0;
  };
  const std::vector<SeatIndex> newcomers = ranked(wanting);
  if (newcomers.empty()) return;
  const std::vector<SeatIndex> sources = ranked([&](SeatIndex seat) { return account(seat).load.work_ns; });
  Market market = this->market({MoveReason::join, by_work(), kUnlimited, most_fill_});
  auto source = sources.begin();
  for (const SeatIndex newcomer : newcomers) {
    for (; source != sources.end() && wanting(newcomer) > level_.mean.work_ns / 10; ++source) {
      const double spare_ns = account(*source).load.work_ns - account(newcomer).load.work_ns;
      const auto offer = market.best_offer(*source, {std::min(wanting(newcomer), spare_ns / 4), kUnlimited}, newcomer);
      if (offer && offer->load.work_ns < 0.6 * spare_ns) market.accept(*offer);
    }
  }
}

void Planner::merge() {
  Market market =
      this->market({MoveReason::merge, by_work(), level_.time_ns + tuning_.merge_overfill * slack_ns_, most_fill_});
  for (LotIndex index = 0; index < draft_.lots().size(); ++index) {
    const Lot& lot = draft_.lots()[index];
    if (lot.moved || account(lot.holder).lots.size() < 2) continue;
    if (lot.load.bytes > account(lot.holder).load.bytes / 3) continue;
    std::optional<Offer> best;
    for (const Side side : {Side::front, Side::back}) {
      const SeatIndex target = draft_.holder_beside(index, side);
      if (target == kNone || target == lot.holder) continue;
      const std::optional<Offer> offer = market.whole(index, target);
      if (offer && offer->price < (best ? best->price : 0)) best = offer;
    }
    if (best) market.accept(*best);
  }
}

}  // namespace

void revise(Draft& draft, const Aims& aims, std::span<const Transfer> unfinished, const Tuning& tuning) {
  Planner planner(draft, aims, tuning);
  planner.resume(unfinished);
  planner.spread_ignitions();
  planner.relieve_memory();
  planner.drain();
  if (aims.shuffle != 0) planner.shuffle();
  if (!aims.balance) return;
  if (aims.tidy) planner.merge();
  planner.shed_time(MoveReason::time);
  planner.welcome();
}

}  // namespace tickgrid
