// What live inputs cost in memory. Every worker holds every input for the whole run. The cost follows from the log
// alone, so the leader, which refuses an input, and the workers, which set memory aside for it, always agree on it.
#pragma once

#include <utility>

#include "protocol/log/log.hpp"
#include "protocol/memory/margins.hpp"
#include "tickgrid/kernel.hpp"

namespace tickgrid::protocol {

/// However much memory the workers have, etcd, the coordinators and the gateways hold the whole input log too.
inline constexpr u64 kMostInputLogBytes = 16 * MiB;

/// An input weighs the same in a run that inherits it, whatever key it has there.
inline u64 logged_bytes(const Input& input) { return clients_key(input).size() + input.json.size(); }

/// The memory that an input takes in one worker: the input itself, and what the model stores of it.
inline u64 input_memory_bytes(const Input& input) {
  // At a rollback a worker has its old schedule, the message with the new one, the new one, and the next message.
  constexpr u64 kScheduleCopies = 4;
  constexpr u64 kOverheadBytes = 128;
  return kScheduleCopies * (kOverheadBytes + logged_bytes(input)) + model_bytes_for_input(input.json.size());
}

struct InputWeight {
  u64 log_bytes = 0;
  u64 memory_bytes = 0;
};

/// For the planned inputs of one run, which only ever lose their first ones. They are weighed again only when they
/// have.
class PlannedInputScale {
 public:
  InputWeight weigh(std::span<const Input> inputs) {
    if (std::exchange(count_, inputs.size()) == inputs.size()) return weight_;
    weight_ = {};
    for (const Input& input : inputs) {
      weight_.log_bytes += logged_bytes(input);
      weight_.memory_bytes += input_memory_bytes(input);
    }
    return weight_;
  }

 private:
  std::size_t count_ = 0;
  InputWeight weight_;
};

inline u64 beyond_headroom(u64 input_memory_bytes) {
  return input_memory_bytes - std::min(input_memory_bytes, kInputBytesInHeadroom);
}

/// A worker holds each tile at least twice, so its capacity for tiles falls by at most half of what the inputs take.
inline u64 capacity_lost_to_inputs(u64 input_memory_bytes) { return beyond_headroom(input_memory_bytes) / 2; }

/// How far the inputs' memory may grow in a worker that has this much of its capacity for tiles to spare.
inline u64 most_input_memory(u64 input_memory_bytes, u64 spare_capacity_bytes) {
  return std::max(input_memory_bytes, kInputBytesInHeadroom) + 2 * spare_capacity_bytes;
}

}  // namespace tickgrid::protocol
