// A chunk goes to its writer's own store and to one peer. The parity of several chunks goes to yet another peer. So
// whichever two disks are lost, a stripe lacks at most one of its members.
#pragma once

#include "base/bytes.hpp"
#include "protocol/log/schedule.hpp"

namespace tickgrid::protocol {

/// The machine's own store, and then the `width` + 1 that follow it in a ring, so that each receives as much as it
/// sends. Empty if there are too few.
Copyset stores_for_stripes(const CheckpointOrder& order, std::string_view machine, std::size_t width);

/// As long as the longest. That of a stripe's parity and all its chunks but one starts with the missing chunk.
Bytes parity_of(std::span<const Bytes> chunks);

}  // namespace tickgrid::protocol
