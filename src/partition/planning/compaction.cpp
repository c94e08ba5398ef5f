#include "partition/planning/compaction.hpp"

namespace tickgrid::partition {
namespace {

/// A worker is freed only if the workers around it have room for this share of its load.
constexpr double kLeastRoomAround = 0.9;
/// A worker that sheds outliers keeps this share of an even load, since the others have to carry the difference.
constexpr double kKeptShare = 0.8;
/// Less than this share of an average load is not worth a move, unless it is a whole segment.
constexpr double kLeastShare = 0.015;

/// Whether shipping so many bytes pays, if it saves this share of the neighbours that a worker has in one place. What a
/// neighbour costs does not grow with the workers, and what it takes to be rid of one does.
bool is_repaid(const SearchContext& context, double bytes, double saved_share = 1) {
  return bytes <= saved_share * context.bytes_for_a_place;
}

/// Compaction may fill a near worker to just below the point at which that one would shed load again.
Constraints compacting(const SearchContext& context) {
  return {MoveReason::merge,
          context.by_work() + context.by_bytes(),
          context.thresholds.above_even_ns(1),
          context.thresholds.ceiling_fill,
          Targets::near,
          context.tuning.most_size};
}

/// The work that overloaded workers have to shed, less what free workers can take.
double unplaced_work_ns(const SearchContext& context) {
  double work_ns = 0;
  for (const WorkerLoad& worker : context.plan.workers()) {
    const bool counts = worker.time_ns() > context.thresholds.above_even_ns(1) || context.is_free(worker);
    if (counts && !worker.capacity.leaving)
      work_ns += std::min(worker.work_above(context.thresholds.even_ns), context.sheddable_ns(worker));
  }
  return work_ns;
}

/// How many times over the workers around one could take its load. It is 0 for a worker that should stay as it is.
double room_around(const SearchContext& context, const MoveSearch& search, const WorkerLoad& worker) {
  const WorkerIndex index = context.plan.index_of(worker.capacity.id);
  const std::optional<Point>& centre = context.locality.centre_of(index);
  const auto moved = [&](SegmentIndex segment) { return context.plan.segments()[segment].moved; };
  if (!centre || worker.time_ns() > context.thresholds.even_ns || context.is_free(worker)) return 0;
  // It is near the least that it keeps, so its time is not its load's, and it could take no other load either.
  if (2 * context.sheddable_ns(worker) < worker.load.work_ns) return 0;
  if (std::ranges::any_of(worker.segments, moved) || worker.load.bytes > worker.shippable_bytes()) return 0;
  if (!is_repaid(context, worker.load.bytes)) return 0;
  Load room;
  for (const auto& [cells, other] : context.locality.around(*centre).workers) {
    if (other != index) room = room + search.room_of(other);
  }
  return std::min(room.work_ns / (worker.load.work_ns + 1), room.bytes / (worker.load.bytes + 1));
}

}  // namespace

void merge_segments(const SearchContext& context) {
  const Plan& plan = context.plan;
  MoveSearch search(context, compacting(context));
  for (SegmentIndex index = 0; index < plan.segments().size(); ++index) {
    const Segment& segment = plan.segments()[index];
    const WorkerLoad& owner = plan.workers()[segment.owner];
    if (segment.moved || owner.segments.size() < 2 || segment.load.bytes > owner.load.bytes / 3) continue;
    if (!segment.empty() && segment.load.bytes > owner.shippable_bytes()) continue;
    std::optional<Candidate> best;
    for (const Side side : {Side::front, Side::back}) {
      const WorkerIndex target = plan.owner_beside(index, side);
      if (target == kNone || target == segment.owner) continue;
      const std::optional<Candidate> candidate = search.whole(index, target);
      if (!candidate || candidate->price >= (best ? best->price : 0)) continue;
      const double bytes = plan.forecast().shipped_bytes(segment.range);
      if (!is_repaid(context, bytes, bytes / context.thresholds.mean.bytes - candidate->price)) continue;
      const auto is_near = [&](Point end) { return context.locality.is_near(target, context.locality.around(end)); };
      if (segment.empty() || std::ranges::all_of(segment.ends, is_near)) best = candidate;
    }
    if (best) search.accept(*best);
  }
}

void free_workers(const SearchContext& context) {
  double wanted_ns = unplaced_work_ns(context);
  if (wanted_ns <= 0) return;
  MoveSearch search(context, compacting(context));
  const auto ease = [&](const WorkerLoad& worker) {
    const bool needed = wanted_ns >= worker.speed.work_ns(context.thresholds.even_ns) / 2;
    return needed ? room_around(context, search, worker) - kLeastRoomAround : 0;
  };
  // A worker that is far from the rest of its group goes first.
  const auto precedence = [&](const WorkerLoad& worker) {
    const WorkerIndex index = context.plan.index_of(worker.capacity.id);
    const double score = ease(worker);
    if (score <= 0 || !worker.capacity.seat) return score;
    return 1 + context.locality.loneliness(index, context.locality.centre_of(index).value_or(Point{}));
  };
  for (const WorkerIndex index : context.plan.ranked(precedence)) {
    const WorkerLoad& worker = context.plan.workers()[index];
    if (ease(worker) <= 0) continue;
    while (const auto candidate = search.best_candidate(index, {kUnlimited, kUnlimited})) search.accept(*candidate);
    context.locality.update(index);
    wanted_ns += worker.work_above(context.thresholds.even_ns);
  }
}

void shed_outliers(const SearchContext& context) {
  Plan& plan = context.plan;
  Ranges outliers;
  Constraints constraints = compacting(context);
  constraints.may_move = [&](const Segment& segment) { return grid::overlaps(outliers, segment.range); };
  MoveSearch search(context, constraints);
  for (WorkerIndex source = 0; source < plan.workers().size(); ++source) {
    outliers = context.locality.outliers_of(source);
    double bytes = 0;
    for (const Range range : outliers) bytes += plan.forecast().shipped_bytes(range);
    if (!is_repaid(context, bytes)) continue;
    for (const Range range : outliers) plan.isolate(range);
    const auto spare_ns = [&] {
      const WorkerLoad& worker = plan.workers()[source];
      return context.relief_ns(worker, worker.work_above(kKeptShare * context.thresholds.even_ns));
    };
    const auto budget_bytes = [&] { return plan.workers()[source].shippable_bytes(); };
    while (!outliers.empty() && spare_ns() > 0 && budget_bytes() > 0) {
      const std::optional<Candidate> candidate = search.best_candidate(source, {spare_ns(), budget_bytes()});
      if (!candidate) break;
      const Segment& segment = plan.segments()[candidate->segment];
      if (context.locality.is_outlier(candidate->target, segment.ends[raw(candidate->side)])) break;
      const bool is_whole = candidate->part == segment.range;
      if (!is_whole && candidate->load.work_ns < kLeastShare * context.thresholds.mean.work_ns) break;
      search.accept(*candidate);
    }
  }
}

}  // namespace tickgrid::partition
