// The latest observed perimeter: where the fire was at one moment, and so where it was not. What agrees with it goes on
// untouched (journal/bugs/bug-observations-stop-the-fire.md).
#pragma once

#include <map>
#include <tuple>

#include "wildfire/events/events.hpp"
#include "wildfire/spread/halo.hpp"

namespace tickgrid::models::fire {

class Observation {
 public:
  /// Must be called in each step before what follows.
  void begin_step(const Events& events, const Options& options, Tick tick);
  /// Must be called when an input is added.
  void forget() { held_.clear(); }

  /// Zero if there has been none, so that nothing is older.
  Milliseconds at_ms() const { return at_ms_; }
  /// Land that was not seen counts as held, so that nothing there is refuted.
  bool holds(Point cell);
  /// Whether it holds any cell that is so near this one.
  bool comes_within(std::uint32_t steps, Point cell);
  /// Whether `refutes()` is true of any observation after that time. This stands for each in turn, from the latest back
  /// to one of all the land.
  bool any_after(Milliseconds time_ms, auto&& refutes) {
    const std::pair latest(tick_, at_ms_);
    bool is_refuted = false;
    while (time_ms < at_ms_ && !(is_refuted = refutes())) go_back();
    std::tie(tick_, at_ms_) = latest;
    return is_refuted;
  }
  /// Of the cells that had burnt when it came, puts out those beyond it. So it does to its rim beside them, which is
  /// then lit anew.
  void put_out(Point origin, Halo& halo);

 private:
  const Mask& held_in(Point origin);
  void go_back();

  const Events* events_ = nullptr;
  Tick tick_ = 0;
  Milliseconds at_ms_ = 0;
  Milliseconds tick_ms_ = 0;
  std::map<std::tuple<Tick, std::uint32_t, std::uint32_t>, Mask> held_;  ///< by the tick and the tile's origin
};

}  // namespace tickgrid::models::fire
