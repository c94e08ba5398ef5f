#include "protocol/excerpt.hpp"

namespace tickgrid::protocol {

std::optional<Manifest> nearest_checkpoint(std::span<const Manifest* const> checkpoints, Tick tick) {
  const Manifest* nearest = nullptr;
  for (const Manifest* one : checkpoints) {
    if (one->tick <= tick && (nearest == nullptr || one->tick > nearest->tick)) nearest = one;
  }
  return nearest != nullptr ? std::optional(*nearest) : std::nullopt;
}

bool is_paused(const RunMetadata& metadata) {
  return metadata.commanded.keeps_pause || (metadata.intent == Intent::pause && metadata.commanded.holder == 0);
}

Excerpt excerpt_of(const RunState& log, std::optional<Manifest> checkpoint) {
  const RunMetadata& metadata = log.metadata();
  std::vector<Input> inputs = log.inputs_to_come();
  inputs.insert(inputs.begin(), log.witnessed_inputs().begin(), log.witnessed_inputs().end());
  return {.origin = metadata.origin,
          .builds = metadata.builds,
          .inputs = std::move(inputs),
          .checkpoint = std::move(checkpoint),
          .highest_tick = metadata.highest_recorded,
          .refused_inputs = metadata.refused_inputs,
          .is_paused = is_paused(metadata),
          .last_possible_tick = log.last_possible_tick(),
          .follows_clock = metadata.follows_clock.holds};
}

}  // namespace tickgrid::protocol
