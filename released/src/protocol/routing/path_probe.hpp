#pragma once

#include <utility>

#include "protocol/state_machine.hpp"

namespace tickgrid::protocol {

inline Lane lane_of(const PathProbe& probe) { return probe.is_for_stores ? Lane::bulk : Lane::tick; }

/// Sends a probe that a worker or a store has received on the next leg of its way.
inline void pass_probe_on(const Address& from, PathProbe probe, Effects& effects) {
  Address to = probe.is_echo ? probe.leader : from;
  probe.is_echo = probe.far_end.empty();
  if (!probe.is_echo) {
    to = std::exchange(probe.far_end, {});
    probe.leader = from;
  }
  const Lane lane = lane_of(probe);
  effects.send(to, lane, std::move(probe));
}

}  // namespace tickgrid::protocol
