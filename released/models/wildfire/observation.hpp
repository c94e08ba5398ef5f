// The latest observed perimeter: where the fire was at one moment, and so where it was not. What agrees with it goes on
// untouched (journal/bug-observations-stop-the-fire.md).
#pragma once

#include <map>

#include "wildfire/events.hpp"
#include "wildfire/halo.hpp"

namespace tickgrid::models::fire {

class Observation {
 public:
  /// Must be called in each step before what follows.
  void begin_step(const Events& events, const Options& options, Tick tick);
  /// Must be called when an input is added.
  void forget() { held_.clear(); }

  /// Zero if there has been none, so that nothing is older.
  Milliseconds at_ms() const { return at_ms_; }
  bool holds(Point cell);
  /// Whether it holds any cell that is so near this one.
  bool comes_within(std::uint32_t steps, Point cell);
  /// Of the cells that had burnt when it came, puts out those beyond it. So it does to its rim beside them, which is
  /// then lit anew.
  void put_out(Point origin, Halo& halo);

 private:
  const Mask& held_in(Point origin);

  const Events* events_ = nullptr;
  Tick tick_ = 0;
  Milliseconds at_ms_ = 0;
  std::map<std::pair<std::uint32_t, std::uint32_t>, Mask> held_;  ///< by the tiles' origins
};

}  // namespace tickgrid::models::fire
