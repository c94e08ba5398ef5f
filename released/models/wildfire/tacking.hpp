// The quickest way between two points in weather that has changed. It is not a straight line: the fire goes with each
// wind in turn, and its piece of the front faces the same way throughout. So we look for the ray that ends at the goal.
// A ray runs over the real ground, so it is always a way that a fire could take.
#pragma once

#include "wildfire/behaviour.hpp"
#include "wildfire/firebreaks.hpp"

namespace tickgrid::models::fire {

/// Where a point of the front has got to that always faces the same way, which is Huygens's principle.
struct Ray {
  Vector at;
  double time_ms = 0;
  double radius = 0;  ///< how far sideways it would be if it faced a radian further round
  Vector present_at;  ///< where it was when the present period of weather began
  bool arrived = false;
};

class Tacking {
 public:
  /// In cells: how far from its line a ray may stray. The fire makes wider turns by steps from cell to cell.
  static constexpr int kWidestTack = 8;

  struct Way {
    Timing timing;
    double bearing_deg = 0;  ///< which way the front faces
    bool tacks = false;      ///< If not, no ray was found that is quicker than the line.
  };

  /// No firebreak may block the line, and all its ground must be able to burn.
  Tacking(Behaviour& behaviour, const Firebreaks::Nearby& firebreaks, const Segment& line, double left_ms)
      : behaviour_(behaviour), firebreaks_(firebreaks), line_(line), left_ms_(left_ms) {}

  /// A straight front that has the bearing `guess` reaches the goal at `soonest_ms`.
  Way quickest(std::uint32_t guess, double soonest_ms);
  /// Follows the ray of that bearing until it is no further than `cells` from the goal. Nothing if it does not get
  /// there.
  std::optional<Ray> approach(double bearing_deg, double cells);

 private:
  Ray follow(Vector normal, double longest_stretch, auto may_go_on);
  bool may_run(const Segment& stretch) const;

  Behaviour& behaviour_;
  const Firebreaks::Nearby& firebreaks_;
  Segment line_;
  double length_ = length(line_.to - line_.from);
  double left_ms_;
};

}  // namespace tickgrid::models::fire
