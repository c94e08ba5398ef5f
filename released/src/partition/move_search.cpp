#include "partition/move_search.hpp"

#include <ranges>

#include "partition/seats.hpp"

namespace tickgrid::partition {
namespace {

/// A part may be this much smaller than was wanted, so that it can end on a coarser seam.
constexpr double kSeamSlack = 0.15;
/// Every move has at least this price, since it costs an epoch and a line in the operator's log.
constexpr double kLeastPrice = 0.002;
/// However small a distant segment is, it brings its owner neighbours as if it were this share of a worker's load.
constexpr double kLeastDistantShare = 0.05;
/// A source sheds one part at a time. If each search compared all its segments, one with thousands would take quadratic
/// time, so a search that has a candidate ends after this many.
constexpr std::size_t kMostSegmentsCompared = 64;
/// Load that goes to a distant worker may go to one of this many that have the most room, and at least this share of
/// the most.
constexpr std::ptrdiff_t kMostChoices = 32;
constexpr double kLeastVacancyShare = 0.6;

double value_of(Load load, Load benefit) { return load.work_ns * benefit.work_ns + load.bytes * benefit.bytes; }

Load lesser(Load a, Load b) { return {std::min(a.work_ns, b.work_ns), std::min(a.bytes, b.bytes)}; }

}  // namespace

MoveSearch::MoveSearch(const SearchContext& context, Constraints constraints)
    : context_(context), plan_(context.plan), mean_(context.thresholds.mean), constraints_(std::move(constraints)) {}

Load MoveSearch::room_of(WorkerIndex worker) const {
  const WorkerLoad& target = plan_.workers()[worker];
  if (target.capacity.leaving) return {-1, -1};
  const double even_bytes = mean_.bytes * target.capacity.threads / context_.thresholds.mean_threads;
  const double bytes = std::min({target.capacity_bytes() * constraints_.most_fill - target.peak_bytes,
                                 constraints_.most_size * even_bytes - target.load.bytes,
                                 constraints_.reason == MoveReason::time ? target.receivable_bytes() : kUnlimited});
  return {std::max(-target.work_above(constraints_.ceiling_ns), 0.0), std::max(bytes, 0.0)};
}

/// A worker's spare capacity as one number, in multiples of an average worker's load. The resource that is not being
/// shed counts for less.
double MoveSearch::vacancy_of(WorkerIndex worker) const {
  const Load room = room_of(worker);
  return std::min(room.work_ns / mean_.work_ns * (constraints_.benefit.work_ns > 0 ? 1 : 3),
                  room.bytes / mean_.bytes * (constraints_.benefit.bytes > 0 ? 1 : 3));
}

/// For each byte. Tiles that pass through a third machine take its time too.
double MoveSearch::shipping_price(WorkerIndex source, WorkerIndex target) const {
  const std::optional<u32>& from = plan_.workers()[source].capacity.seat;
  const std::optional<u32>& to = plan_.workers()[target].capacity.seat;
  return from && to && SeatPlan{}.hops_between(*from, *to) > 1 ? 2 : 1;
}

/// Among workers that have seats and nearly as much room, it is the one whose group is nearest to `point`.
WorkerIndex MoveSearch::roomiest_but(WorkerIndex source, Point point) {
  if (by_vacancy_.empty()) {
    for (WorkerIndex worker = 0; worker < plan_.workers().size(); ++worker)
      by_vacancy_.emplace(vacancy_of(worker), worker);
  }
  WorkerIndex best = kNone;
  double least_loneliness = kUnlimited;
  for (const auto& [vacancy, worker] : by_vacancy_ | std::views::take(kMostChoices)) {
    if (worker == source) continue;
    if (best != kNone && (least_loneliness == 0 || vacancy < kLeastVacancyShare * by_vacancy_.begin()->first)) break;
    const double loneliness = context_.locality.loneliness(worker, point);
    if (loneliness < least_loneliness) std::tie(best, least_loneliness) = std::pair(worker, loneliness);
  }
  return best;
}

/// Weighs the room that each near worker has against its distance, and slightly prefers the source's own machine, and
/// linked ones.
WorkerIndex MoveSearch::best_in(const Vicinity& vicinity, const Segment& segment, Load most) const {
  const Load wanted = lesser(most, segment.load);
  const double enough = std::max(wanted.work_ns / mean_.work_ns, wanted.bytes / mean_.bytes);
  const u32 machine = plan_.workers()[segment.owner].capacity.machine;
  WorkerIndex best = kNone;
  double best_appeal = 0;
  for (const auto& [cells, worker] : vicinity.workers) {
    const bool same_machine = plan_.workers()[worker].capacity.machine == machine;
    const double distance = cells / (vicinity.radius_cells + 1) + (same_machine ? 0.4 : 0.5);
    const double appeal =
        std::min(vacancy_of(worker), enough) / distance / std::sqrt(shipping_price(segment.owner, worker));
    if (worker != segment.owner && appeal > best_appeal) std::tie(best, best_appeal) = std::pair(worker, appeal);
  }
  return best;
}

/// The owner of the next keys, the best of the near workers, and the one with the most room. Any may be kNone.
std::array<WorkerIndex, 3> MoveSearch::targets_for(SegmentIndex index, Side side, Load most) {
  const Segment& segment = plan_.segments()[index];
  const Vicinity vicinity = context_.locality.around(segment.ends[raw(side)]);
  const auto allowed = [&](WorkerIndex worker) {
    if (constraints_.targets == Targets::any || context_.locality.is_near(worker, vicinity)) return true;
    return constraints_.targets == Targets::near_or_free && context_.is_free(plan_.workers()[worker]);
  };
  std::array targets{plan_.owner_beside(index, side), best_in(vicinity, segment, most),
                     roomiest_but(segment.owner, vicinity.point)};
  for (WorkerIndex& target : targets) {
    const bool repeated = std::find(targets.data(), &target, target) != &target;
    if (target != kNone && (repeated || !allowed(target))) target = kNone;
  }
  return targets;
}

Candidate MoveSearch::priced(Candidate candidate) const {
  const Segment& segment = plan_.segments()[candidate.segment];
  const auto range_price = [&](WorkerIndex worker) {
    return context_.tuning.range_price * static_cast<double>(plan_.workers()[worker].segments.size());
  };
  const bool all = candidate.part == segment.range;
  const bool joins_here = plan_.owner_beside(candidate.segment, candidate.side) == candidate.target;
  const bool joins_there = all && plan_.owner_beside(candidate.segment, opposite(candidate.side)) == candidate.target;
  if (joins_there && !joins_here) candidate.side = opposite(candidate.side);
  // Shrinking a segment is a step towards being rid of it.
  const double progress = all ? 1 : candidate.load.bytes / (2 * segment.load.bytes + 1);
  const double per_byte = shipping_price(segment.owner, candidate.target) / mean_.bytes;
  candidate.price = plan_.forecast().shipped_bytes(candidate.part) * per_byte +
                    range_price(candidate.target) * (1 - joins_here - joins_there) -
                    range_price(segment.owner) * progress;
  if (segment.empty()) return candidate;

  const Range hull = plan_.forecast().map.hull(candidate.part);
  const double share = candidate.load.work_ns / mean_.work_ns + kLeastDistantShare * progress;
  for (const Point end : {grid::origin_of(hull.from), grid::origin_of(hull.end - 1)}) {
    const double farther =
        context_.locality.remoteness(candidate.target, end) - context_.locality.remoteness(segment.owner, end);
    candidate.price += context_.tuning.distance_price * share * farther / 2;
  }
  return candidate;
}

std::optional<Candidate> MoveSearch::whole(SegmentIndex segment, WorkerIndex target) const {
  const Segment& all = plan_.segments()[segment];
  if (!all.load.within(room_of(target))) return std::nullopt;
  return priced({.segment = segment, .part = all.range, .target = target, .load = all.load});
}

/// The part at one side of a segment that comes closest to `most` and fits the target. It is at least one tile.
std::optional<Candidate> MoveSearch::carve(SegmentIndex segment, Side side, WorkerIndex target, Load most) const {
  const LoadForecast& forecast = plan_.forecast();
  const Range range = plan_.segments()[segment].range;
  const Load room = room_of(target);
  if (plan_.segments()[segment].load.within(lesser(most * 1.25, room))) return whole(segment, target);
  const auto bracket = [&](Load limit) {
    return forecast.map.bracket(range, side, [&](const Estimate& part) { return forecast.expect(part).within(limit); });
  };
  const auto [under, over] = bracket(lesser(most, room));
  const Load fitting = forecast.in(part_of(range, side, under));
  const bool one_tile = value_of(fitting, constraints_.benefit) <= 0;
  const Load load = one_tile ? forecast.in(part_of(range, side, over)) : fitting;
  if (value_of(load, constraints_.benefit) <= 0 || !load.within(room)) return std::nullopt;

  const TileKey near = one_tile ? over : bracket(fitting * (1 - kSeamSlack)).over;
  const TileKey far = one_tile ? bracket(load).under : under;
  const Range part = part_of(range, side, coarsest_seam(std::min(near, far), std::max(near, far)));
  if (part.empty() || !forecast.in(part).within(room)) return std::nullopt;
  return priced({.segment = segment, .part = part, .side = side, .target = target, .load = forecast.in(part)});
}

bool MoveSearch::may_move(const Segment& segment) const {
  if (segment.moved || value_of(segment.load, constraints_.benefit) <= 0) return false;
  return !constraints_.may_move || constraints_.may_move(segment);
}

std::optional<Candidate> MoveSearch::best_candidate(WorkerIndex source, Load most, WorkerIndex target) {
  std::optional<Candidate> best;
  double best_ratio = 0;
  std::size_t compared = 0;
  for (const SegmentIndex segment : plan_.workers()[source].segments) {
    if (!may_move(plan_.segments()[segment])) continue;
    if (++compared > kMostSegmentsCompared && best) break;
    for (const Side side : {Side::front, Side::back}) {
      for (const WorkerIndex taker :
           target == kNone ? targets_for(segment, side, most) : std::array{target, kNone, kNone}) {
        if (taker == kNone || taker == source || room_of(taker).bytes <= 0) continue;
        if (constraints_.benefit.bytes == 0 && room_of(taker).work_ns <= 0) continue;
        const std::optional<Candidate> candidate = carve(segment, side, taker, most);
        if (!candidate) continue;
        const double relief = value_of(lesser(candidate->load, most), constraints_.benefit);
        const double ratio = relief / (std::max(candidate->price, 0.0) + kLeastPrice);
        if (ratio > best_ratio) std::tie(best, best_ratio) = std::pair(candidate, ratio);
      }
    }
  }
  return best;
}

void MoveSearch::accept(const Candidate& candidate) {
  const std::array parties{plan_.segments()[candidate.segment].owner, candidate.target};
  const bool ranked = !by_vacancy_.empty();
  for (const WorkerIndex worker : parties) by_vacancy_.erase({vacancy_of(worker), worker});
  const bool was_free = context_.is_free(plan_.workers()[candidate.target]);
  plan_.hand_over(candidate.segment, candidate.part, candidate.side, candidate.target, constraints_.reason);
  if (was_free) context_.locality.update(candidate.target);
  if (!ranked) return;
  for (const WorkerIndex worker : parties) by_vacancy_.emplace(vacancy_of(worker), worker);
}

}  // namespace tickgrid::partition
