#pragma once

#include "data/replay.hpp"

namespace tickgrid::data {

/// A scenario, a tick and an input log, which together give one future. An ensemble's members differ in the first.
struct Future {
  Scenario scenario;
  std::vector<protocol::Input> inputs;
  /// Nothing if it begins with tick 0. `source` has its chunks.
  std::optional<protocol::Manifest> checkpoint;
  RunSource* source = nullptr;
  /// The tick after its last.
  Tick end = 0;

  Tick first() const { return checkpoint ? checkpoint->tick + 1 : 0; }

  /// Steps all of its ticks under that scenario, and calls stepped() after each.
  Replay compute(const Scenario& under, u32 threads, auto&& stepped) const {
    Replay replay(under, inputs, threads);
    if (checkpoint) replay.load(*source, *checkpoint);
    for (; replay.tick() + 1 < end; stepped()) replay.step();
    return replay;
  }
};

}  // namespace tickgrid::data
