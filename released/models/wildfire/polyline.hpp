// Lines of many thousands of edges, such as a mapped perimeter, of which a search looks only at the few that matter.
#pragma once

#include <optional>
#include <vector>

#include "wildfire/vector.hpp"

namespace tickgrid::models::fire {

struct Segment {
  Vector from;
  Vector to;

  double distance_to(Vector point) const;
  /// Where it crosses a line of latitude, if one of its ends is south of that and the other is not.
  std::optional<double> crossing_of(double y) const {
    if ((from.y > y) == (to.y > y)) return std::nullopt;
    return from.x + (y - from.y) / (to.y - from.y) * (to.x - from.x);
  }
  bool crosses(const Segment& other) const;
  bool comes_within(double distance, const Segment& other) const;
};

/// In cells, and far more than any rounding error. Searches look this much further than they need to, and leave the
/// decision to an exact test of each edge, so that no result depends on how the edges are grouped.
inline constexpr double kSlack = 0.01;

/// All that is within `radius` of a segment.
struct Capsule {
  Segment axis;
  double radius = 0;

  /// Where it meets a line of latitude. If it does not, `west` is greater than `east`.
  struct Chord {
    double west = HUGE_VAL;
    double east = -HUGE_VAL;
  };
  Chord chord(double y) const;

  bool may_come_within(double distance, Vector point) const {
    return axis.distance_to(point) <= radius + distance + kSlack;
  }
  bool may_pass_within(double distance, const Segment& line) const {
    return axis.comes_within(radius + distance + kSlack, line);
  }
  /// The cells that it may touch.
  Bounds bounds() const;
};

/// One or more chains of edges. A binary tree over runs of consecutive edges has a capsule around each run, which,
/// unlike a box, stays tight around a long diagonal.
class Polyline {
 public:
  /// Each chain has at least two points.
  explicit Polyline(const std::vector<std::vector<Vector>>& chains);
  /// One chain, whose runs are of edges that lie close together, in whatever order. A search then stays short even if
  /// the chain winds around the same place many times. crosses_oddly() must not be asked of it.
  static Polyline grouped_by_place(const std::vector<Vector>& chain);

  struct Run {
    Capsule hull;
    /// Its first and last points, unless the edges are grouped by place.
    std::uint32_t first = 0;
    std::uint32_t last = 0;
  };

  /// The cells that may be within `distance` of it.
  Bounds bounds(double distance) const;

  /// Whether holds(edge) for any edge. It skips each run for which enter(run) is false.
  bool any_edge(auto&& enter, auto&& holds) const {
    return any_numbered_edge(enter, [&](const Segment& edge, std::uint32_t /*end*/) { return holds(edge); });
  }
  /// Also passes the place of the edge's end among all the chains' points.
  bool any_numbered_edge(auto&& enter, auto&& holds) const {
    return search(1, run(1, 0, std::uint32_t(points_.size() - 1)), enter, holds);
  }
  void for_each_edge(auto&& enter, auto&& visit) const {
    any_edge(enter, [&](const Segment& edge) {
      visit(edge);
      return false;
    });
  }

  /// Whether an odd number of the run's edges have one end south of `y`, and the other not. The chains must be closed.
  bool crosses_oddly(const Run& run, double y) const;

 private:
  static constexpr std::uint32_t kLeafEdges = 8;

  /// A run's hull, whose axis joins two of its points.
  struct Node {
    std::uint32_t from = 0;
    std::uint32_t to = 0;
    float radius = 0;
  };

  Polyline(const std::vector<std::vector<Vector>>& chains, std::vector<std::uint32_t> edge_ends);

  /// The point at which the nth edge of the tree ends, counting from 1.
  std::uint32_t end_of(std::uint32_t n) const { return edge_ends_.empty() ? n : edge_ends_[n - 1]; }
  void split_by_place(std::uint32_t first, std::uint32_t last);
  void build(std::size_t node, std::uint32_t first, std::uint32_t last);
  Run run(std::size_t node, std::uint32_t first, std::uint32_t last) const {
    const Node& at = nodes_[node];
    return {{{points_[at.from], points_[at.to]}, at.radius}, first, last};
  }

  bool search(std::size_t node, const Run& here, auto& enter, auto& holds) const {
    if (!enter(here)) return false;
    if (here.last - here.first > kLeafEdges) {
      const std::uint32_t middle = (here.first + here.last) / 2;
      return search(2 * node, run(2 * node, here.first, middle), enter, holds) ||
             search(2 * node + 1, run(2 * node + 1, middle, here.last), enter, holds);
    }
    for (std::uint32_t n = here.first + 1; n <= here.last; ++n) {
      const std::uint32_t end = end_of(n);
      if (!starts_chain_[end] && holds(Segment{points_[end - 1], points_[end]}, end)) return true;
    }
    return false;
  }

  std::vector<Vector> points_;
  std::vector<bool> starts_chain_;
  std::vector<std::uint32_t> chain_starts_;
  std::vector<std::uint32_t> edge_ends_;  ///< empty if the edges are in their own order
  std::vector<Node> nodes_;               ///< the children of node n are 2n and 2n + 1
};

}  // namespace tickgrid::models::fire
