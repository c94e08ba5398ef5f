// Finds the cheapest way for a worker to be rid of some load: which end of which range, and to whom.
#pragma once

#include <functional>
#include <limits>
#include <set>

#include "partition/plan.hpp"

namespace tickgrid {

inline constexpr double kUnlimited = std::numeric_limits<double>::infinity();

/// Along the axis on which they are furthest apart, as a model's reach is measured.
inline i64 cells_between(Point a, Point b) { return std::max(std::abs(i64{a.x} - b.x), std::abs(i64{a.y} - b.y)); }

/// What stays the same through a whole plan.
struct Pricing {
  Load mean;  ///< a worker's even share, which is the unit of worth and of price
  u32 reach = 0;
  const Tuning& tuning;

  Load by_work() const { return {1 / mean.work_ns, 0}; }
  Load by_bytes() const { return {0, 1 / mean.bytes}; }
};

/// What one pass over the workers is after, and how far it may fill a target.
struct Constraints {
  MoveReason reason = MoveReason::time;
  /// What it is worth to be rid of a nanosecond, and of a byte.
  Load worth;
  double ceiling_ns = kUnlimited;
  /// Of a target's capacity.
  double most_fill = 1;
  /// Whether a target must already hold something close to what it is given.
  bool near_only = false;
  /// If set, a target is offered an end of a lot only where this holds.
  std::function<bool(const Segment&, Side, WorkerIndex target)> allows;
};

/// A part of a lot, and somebody who has room for it.
struct Candidate {
  SegmentIndex lot = 0;
  Range part;
  Side side = Side::front;
  WorkerIndex target = 0;
  Load load;
  /// For the bytes to ship, and for what it does to ranges and neighbours. Negative if it tidies more than it ships.
  double price = 0;
};

class MoveSearch {
 public:
  MoveSearch(Plan& draft, const Pricing& pricing, const Constraints& terms);

  /// The offer that sheds most for its price, and not much more than `most`. To `target` alone, if one is named.
  std::optional<Candidate> best_offer(WorkerIndex source, Load most, WorkerIndex target = kNone);
  /// All of a lot, if the target has room.
  std::optional<Candidate> whole(SegmentIndex lot, WorkerIndex target) const;
  void accept(const Candidate& offer);

 private:
  Load room_of(WorkerIndex seat) const;
  double vacancy_of(WorkerIndex seat) const;
  double remoteness(Point point, WorkerIndex seat, SegmentIndex without = kNone) const;
  WorkerIndex best_nearby(const Segment& lot, Side side, double enough) const;
  WorkerIndex roomiest_but(WorkerIndex source);
  std::array<WorkerIndex, 3> targets_for(SegmentIndex index, Side side, Load most);
  bool for_sale(const Segment& lot) const;
  std::optional<Candidate> carve(SegmentIndex lot, Side side, WorkerIndex target, Load most) const;
  Candidate priced(Candidate offer) const;

  Plan& draft_;
  Constraints terms_;
  Load mean_;
  i64 probe_cells_;  ///< about as far as neighbours are
  const Tuning& tuning_;
  std::set<std::pair<double, WorkerIndex>, std::greater<>> by_vacancy_;  ///< made when first needed
};

}  // namespace tickgrid
