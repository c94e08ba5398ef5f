// Where each worker is on the map. A worker is the neighbour of everybody within reach of any of its ranges, and each
// neighbour costs packets in every tick, so the planner keeps a worker's ranges close to one centre. In a large cluster
// a packet goes to each group of seats within reach, so it also keeps a group's workers close to each other.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "partition/plan.hpp"

namespace tickgrid::partition {

/// The workers whose centres are closest to a point.
struct Vicinity {
  Point point;
  /// Each worker with its distance in cells, the nearest first.
  std::vector<std::pair<double, WorkerIndex>> workers;
  /// A worker is near the point if its centre is within this distance, which follows the size of the regions there.
  double radius_cells = 0;
};

class Locality {
 public:
  /// `reach` is the model's, in cells.
  Locality(const Plan& plan, u32 reach, const Tuning& tuning);
  ~Locality();

  u32 reach() const { return reach_; }
  /// Usually the middle of most of a worker's load. A worker without load has none, and may be given load anywhere.
  const std::optional<Point>& centre_of(WorkerIndex worker) const { return centres_[worker]; }
  /// Finds a worker's centre again, after the plan has changed much of its load.
  void update(WorkerIndex worker);

  Vicinity around(Point point) const;
  bool is_near(WorkerIndex worker, const Vicinity& vicinity) const;
  /// Roughly what share of the workers within reach of `point` are not within reach of a worker's centre.
  double remoteness(WorkerIndex worker, Point point) const;
  /// The remoteness of a point from the nearest other member of a worker's group of seats. It is 0 without seats.
  double loneliness(WorkerIndex worker, Point point) const;
  /// Whether load at a point would lie far from a worker's centre.
  bool is_outlier(WorkerIndex worker, Point point) const;
  /// The parts of a worker's segments that lie far from its centre.
  Ranges outliers_of(WorkerIndex worker) const;

 private:
  struct Index;

  void set_centre(WorkerIndex worker, std::optional<Point> centre);
  void recentre_split_workers();
  double outlier_cells(WorkerIndex worker) const;
  /// The distance from a worker's centre, or 0 if it has none.
  double cells_from(WorkerIndex worker, Point point) const;

  const Plan& plan_;
  u32 reach_;
  const Tuning& tuning_;
  std::vector<std::optional<Point>> centres_;
  std::map<u32, std::vector<WorkerIndex>> groups_;  ///< of seats
  std::unique_ptr<Index> index_;
};

}  // namespace tickgrid::partition
