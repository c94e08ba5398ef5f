// Firebreaks. No cell within half a break's width of its line burns, and only embers cross it.
#pragma once

#include "tickgrid/input_index.hpp"
#include "wildfire/polyline.hpp"

namespace tickgrid::models::fire {

/// A line of this half width leaves no gap between cells, not even at their corners.
inline constexpr double kThinnestHalfWidth = 0.75;

struct Firebreak {
  Polyline line;
  double half_width = 0;  ///< no less than the thinnest
  double given_half_width = 0;
};

class Firebreaks {
  using Index = InputIndex<std::shared_ptr<const Firebreak>>;

 public:
  /// In cells along each axis: how far an ignition is moved at most.
  static constexpr int kFarthestAside = 2;

  /// It stands from that tick on.
  void add(Polyline line, double half_width, Tick tick);

  /// The edges that stand near one tile in one tick.
  class Nearby {
   public:
    /// They are those that may come within `distance` of the tile.
    Nearby(const Firebreaks& all, Square tile, double distance, Tick tick);

    bool any() const { return any_; }
    /// Whether one was cut in this very tick.
    bool any_is_new() const;
    /// Whether a path along the line would touch the ground that one has cleared.
    bool block(const Segment& line) const { return any_ && search_for_block(line); }
    /// For a point that lies beside a firebreak, in a cell that the break takes: the nearest free cell on its side.
    std::optional<Point> cell_in_place_of(Vector point) const;

   private:
    bool any_edge_of(const Index& index) const;
    bool search_for_block(const Segment& line, double Firebreak::*width = &Firebreak::half_width) const;

    const Firebreaks& all_;
    Square tile_;
    double distance_;
    Extent extent_;
    bool any_;
  };

 private:
  /// Each is in both: for as long as it stands, and for the tick in which it is cut.
  Index standing_;
  Index cut_;
};

}  // namespace tickgrid::models::fire
