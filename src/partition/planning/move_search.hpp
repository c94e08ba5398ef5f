// Finds the cheapest way for a worker to shed some load: which end of which segment, and to whom.
#pragma once

#include <functional>
#include <set>

#include "partition/planning/locality.hpp"
#include "partition/planning/thresholds.hpp"

namespace tickgrid::partition {

/// A search takes a whole segment that is up to this many times as large as was asked for.
inline constexpr double kMostOvershoot = 1.25;
/// However long a worker takes, it keeps this much of an even load. One preemption can outlast a light step, and
/// whether a machine is better left out is for the quarantine to say.
inline constexpr double kLeastKeptShare = 1.0 / 8;

/// What all the searches for one plan share.
struct SearchContext {
  Plan& plan;
  Locality& locality;
  const Thresholds& thresholds;
  const Tuning& tuning;
  double bytes_for_a_place = 0;  ///< as in Tuning, with the slack that the run has now

  // Benefits and prices are measured in shares of an average worker's load.
  Load by_work() const { return {1 / thresholds.mean.work_ns, 0}; }
  Load by_bytes() const { return {0, 1 / thresholds.mean.bytes}; }
  /// Whether a worker has so little load that it may as well make a new start anywhere on the map.
  bool is_free(const WorkerLoad& worker) const { return worker.time_ns() <= thresholds.even_ns / 2; }
  /// The most work that a worker may shed because of its time.
  double sheddable_ns(const WorkerLoad& worker) const {
    const double share = worker.capacity.share * worker.capacity.threads / thresholds.mean_threads;
    return std::max(worker.load.work_ns - kLeastKeptShare * share * thresholds.mean.work_ns, 0.0);
  }
  /// What to ask a search for, so that it takes this much work from a worker, or else all that the worker may shed.
  double relief_ns(const WorkerLoad& worker, double work_ns) const {
    return std::min(work_ns, sheddable_ns(worker) / kMostOvershoot);
  }
};

/// Which workers may be given a segment.
enum class Targets : u8 { near, near_or_free, any };

/// What a search is for, and which moves it may make.
struct Constraints {
  MoveReason reason = MoveReason::time;
  /// The benefit of shedding a nanosecond, and of shedding a byte.
  Load benefit;
  /// No target is filled beyond this time for a tick, or beyond this share of its memory.
  double ceiling_ns = kUnlimited;
  double most_fill = 1;
  Targets targets = Targets::any;
  /// No target is filled beyond this many times its even share of all the bytes.
  double most_size = kUnlimited;
  /// If set, only the segments for which this holds may move.
  std::function<bool(const Segment&)> may_move;
};

/// A part of a segment, and a worker that has room for it.
struct Candidate {
  SegmentIndex segment = 0;
  Range part;
  Side side = Side::front;
  WorkerIndex target = 0;
  Load load;
  /// The cost of the move: for the bytes that it ships, the ranges that it adds, and its distance from the target. The
  /// price is negative if the move saves more in ranges and distance than it ships.
  double price = 0;
};

class MoveSearch {
 public:
  MoveSearch(const SearchContext& context, Constraints constraints);

  /// The candidate that sheds the most for its price, and not much more than `most`. If `target` is given, no other
  /// worker is considered.
  std::optional<Candidate> best_candidate(WorkerIndex source, Load most, WorkerIndex target = kNone);
  /// All of a segment, if the target has room for it.
  std::optional<Candidate> whole(SegmentIndex segment, WorkerIndex target) const;
  void accept(const Candidate& candidate);

  /// How much more load the constraints let a worker take.
  Load room_of(WorkerIndex worker) const;

 private:
  double vacancy_of(WorkerIndex worker) const;
  double shipping_price(WorkerIndex source, WorkerIndex target) const;
  WorkerIndex roomiest_but(WorkerIndex source, Point point);
  WorkerIndex best_in(const Vicinity& vicinity, const Segment& segment, Load most) const;
  std::array<WorkerIndex, 3> targets_for(SegmentIndex index, Side side, Load most);
  bool may_move(const Segment& segment) const;
  std::optional<Candidate> carve(SegmentIndex segment, Side side, WorkerIndex target, Load most) const;
  Candidate priced(Candidate candidate) const;

  const SearchContext& context_;
  Plan& plan_;
  Load mean_;
  Constraints constraints_;
  std::set<std::pair<double, WorkerIndex>, std::greater<>> by_vacancy_;  ///< filled when it is first needed
};

}  // namespace tickgrid::partition
