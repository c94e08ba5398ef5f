#include "partition/locality.hpp"

#include <boost/geometry.hpp>

#include "partition/seats.hpp"

namespace tickgrid::partition {
namespace {

/// A worker is not near a point if it is more than this many times as far from it as the second nearest is.
constexpr double kMostSpacings = 4;
/// Load within this share of the model's reach brings a worker few new neighbours, however small the regions are.
constexpr double kNearShareOfReach = 0.3;
/// A worker is centred on its outliers if the outliers of all the workers there come to this share of its load.
constexpr double kLeastUnclaimedShare = 0.75;

namespace geometry = boost::geometry;
using Position = geometry::model::point<double, 2, geometry::cs::cartesian>;
using Centre = std::pair<Position, WorkerIndex>;

Position position_of(Point point) { return {double(point.x), double(point.y)}; }

double cells_between(Point a, Point b) {
  const double dx = double(a.x) - b.x;
  const double dy = double(a.y) - b.y;
  return std::sqrt(dx * dx + dy * dy);
}

Point middle_of(Range range) { return grid::origin_of(range.from + range.width() / 2); }

struct Weighted {
  Point point;
  double weight = 0;
};

u32 weighted_median(std::vector<Weighted>& points, u32 Point::*axis) {
  std::ranges::sort(points, {}, [&](const Weighted& each) { return each.point.*axis; });
  double rest = 0;
  for (const Weighted& each : points) rest += each.weight / 2;
  for (const Weighted& each : points) {
    rest -= each.weight;
    if (rest <= 0) return each.point.*axis;
  }
  return points.back().point.*axis;
}

/// The median along each axis, because a mean would lie between the two places of a worker that is split.
std::optional<Point> centre_in(const Plan& plan, const WorkerLoad& worker, std::span<const Range> ranges) {
  std::vector<Weighted> points;
  for (const Range range : ranges) {
    plan.forecast().map.for_each(range, [&](Range patch, const Estimate& estimate) {
      const Load load = plan.forecast().expect(estimate);
      const double weight = load.work_ns / (worker.load.work_ns + 1) + load.bytes / (worker.load.bytes + 1);
      if (weight > 0) points.push_back({middle_of(patch), weight});
    });
  }
  if (points.empty()) return std::nullopt;
  return Point{weighted_median(points, &Point::x), weighted_median(points, &Point::y)};
}

/// A worker that has load in two places.
struct Split {
  WorkerIndex worker = 0;
  Point home;
  Point away;
  double away_ns = 0;
};

}  // namespace

struct Locality::Index : geometry::index::rtree<Centre, geometry::index::quadratic<8>> {};

Locality::Locality(const Plan& plan, u32 reach, const Tuning& tuning)
    : plan_(plan), reach_(reach), tuning_(tuning), centres_(plan.workers().size()), index_(std::make_unique<Index>()) {
  for (WorkerIndex worker = 0; worker < centres_.size(); ++worker) update(worker);
  recentre_split_workers();
  for (WorkerIndex worker = 0; worker < centres_.size(); ++worker) {
    if (const auto seat = plan.workers()[worker].capacity.seat) groups_[SeatPlan{}.group_of(*seat)].push_back(worker);
  }
}

Locality::~Locality() = default;

void Locality::update(WorkerIndex worker) {
  const WorkerLoad& load = plan_.workers()[worker];
  Ranges ranges;
  for (const SegmentIndex segment : load.segments) ranges.push_back(plan_.segments()[segment].range);
  set_centre(worker, load.capacity.leaving ? std::nullopt : centre_in(plan_, load, ranges));
}

void Locality::set_centre(WorkerIndex worker, std::optional<Point> centre) {
  if (const auto old = std::exchange(centres_[worker], centre)) index_->remove(Centre{position_of(*old), worker});
  if (centre) index_->insert(Centre{position_of(*centre), worker});
}

/// Outliers can only go to workers that are centred near them. If those workers cannot take them all, the workers with
/// the most outliers in that place are given their centres there instead. Their other load then counts as the outlier.
void Locality::recentre_split_workers() {
  std::vector<Split> splits;
  for (WorkerIndex worker = 0; worker < centres_.size(); ++worker) {
    const Ranges outliers = outliers_of(worker);
    const std::optional<Point> home = centres_[worker];
    const std::optional<Point> away = centre_in(plan_, plan_.workers()[worker], outliers);
    if (!home || !away) continue;
    Split& split = splits.emplace_back(Split{worker, *home, *away});
    for (const Range range : outliers) split.away_ns += plan_.forecast().in(range).work_ns;
  }
  std::ranges::stable_sort(splits, std::greater{}, &Split::away_ns);
  for (Split& split : splits) {
    const double radius_cells = outlier_cells(split.worker);
    double unclaimed_ns = 0;
    for (const Split& other : splits) {
      if (cells_between(other.away, split.away) <= radius_cells) unclaimed_ns += other.away_ns;
      if (cells_between(other.home, split.away) <= radius_cells) unclaimed_ns -= other.away_ns;
    }
    const double work_ns = plan_.workers()[split.worker].load.work_ns;
    if (unclaimed_ns < kLeastUnclaimedShare * work_ns) continue;
    split = {split.worker, split.away, split.home, work_ns - split.away_ns};
    set_centre(split.worker, split.home);
  }
}

Vicinity Locality::around(Point point) const {
  std::vector<Centre> found;
  index_->query(geometry::index::nearest(position_of(point), tuning_.near_workers), std::back_inserter(found));
  Vicinity vicinity{point};
  auto& workers = vicinity.workers;
  for (const auto& [position, worker] : found) workers.emplace_back(cells_from(worker, point), worker);
  if (workers.empty()) return vicinity;
  std::ranges::sort(workers);
  // At a fire that has only a few workers, the rest of the nearest are at another fire.
  const double spacing_cells = workers[std::min<std::size_t>(1, workers.size() - 1)].first;
  vicinity.radius_cells =
      std::max(std::min(workers.back().first, kMostSpacings * spacing_cells), kNearShareOfReach * reach_);
  std::erase_if(workers, [&](const auto& worker) { return worker.first > vicinity.radius_cells; });
  return vicinity;
}

bool Locality::is_near(WorkerIndex worker, const Vicinity& vicinity) const {
  return centres_[worker] && cells_from(worker, vicinity.point) <= vicinity.radius_cells;
}

double Locality::cells_from(WorkerIndex worker, Point point) const {
  return cells_between(centres_[worker].value_or(point), point);
}

double Locality::remoteness(WorkerIndex worker, Point point) const {
  const double cells = cells_from(worker, point);
  return cells / (cells + 1.5 * reach_ + 4 * grid::kBlockSide);
}

double Locality::loneliness(WorkerIndex worker, Point point) const {
  const std::optional<u32>& seat = plan_.workers()[worker].capacity.seat;
  if (!seat) return 0;
  double least = 1;
  for (const WorkerIndex other : groups_.at(SeatPlan{}.group_of(*seat))) {
    if (other != worker && centres_[other]) least = std::min(least, remoteness(other, point));
  }
  return least;
}

double Locality::outlier_cells(WorkerIndex worker) const {
  const std::optional<Point>& centre = centres_[worker];
  return centre ? tuning_.outlier_distance * around(*centre).radius_cells : 0;
}

bool Locality::is_outlier(WorkerIndex worker, Point point) const {
  return cells_from(worker, point) > outlier_cells(worker);
}

Ranges Locality::outliers_of(WorkerIndex worker) const {
  const double most_cells = outlier_cells(worker);
  Ranges outliers;
  for (const SegmentIndex index : plan_.workers()[worker].segments) {
    const Segment& segment = plan_.segments()[index];
    if (segment.moved) continue;
    // Each run of distant patches takes the empty keys before it, and those after it if it ends the segment.
    TileKey from = segment.range.from;
    bool distant = false;
    plan_.forecast().map.for_each(segment.range, [&](Range range, const Estimate&) {
      const bool was_distant = std::exchange(distant, cells_from(worker, middle_of(range)) > most_cells);
      if (was_distant && !distant) outliers.push_back({from, range.from});
      if (!distant) from = range.end;
    });
    if (distant) outliers.push_back({from, segment.range.end});
  }
  std::ranges::sort(outliers);
  return outliers;
}

}  // namespace tickgrid::partition
