#pragma once

#include "protocol/log/log.hpp"

namespace tickgrid::protocol {

/// Stands for "the newest" where a checkpoint at or before some tick is asked for.
inline constexpr Tick kAnyTick = std::numeric_limits<std::int32_t>::max();

/// What it takes to go on from one of a run's checkpoints somewhere else, besides its scenario and the chunks.
/// It has all that the run's clients may have been told, whether it comes from the log, the stores or a snapshot.
struct Excerpt {
  RunId run{};
  std::optional<Origin> origin;
  std::vector<Build> builds;
  /// All of the run's, also those of later ticks.
  std::vector<Input> inputs;
  std::optional<Manifest> checkpoint;
  /// The run has published the ticks through this one, so no input can be added to them.
  Tick highest_tick = kNoTick;
  std::vector<RefusedInput> refused_inputs;
  /// Whether the operator's pause would hold if the run were started again.
  bool is_paused = false;
  /// No client has seen a later tick. It says nothing unless it is beyond `highest_tick`, as after a crash.
  Tick last_possible_tick = kNoTick;
  /// Only in that of an amended run which has yet to begin.
  Past past = {};
  /// Its ticks were due by the wall clock, so its present moves on while it is down.
  bool follows_clock = false;
};

/// As in Excerpt.
bool is_paused(const RunMetadata& metadata);

/// The latest checkpoint at or before the tick, and the first of equals.
std::optional<Manifest> nearest_checkpoint(std::span<const Manifest* const> checkpoints, Tick tick);
Excerpt excerpt_of(const RunState& log, std::optional<Manifest> checkpoint);

}  // namespace tickgrid::protocol
