#include "data/forecasts/held_tick.hpp"

#include <fmt/format.h>

#include <mutex>

#include "data/tick_reader.hpp"
#include "os/resources.hpp"

namespace tickgrid::data {

HeldTick::HeldTick(RunSource& run, std::optional<Tick> tick) : scenario_(run.scenario()) {
  retry_if_checkpoint_goes([&] { read(run, tick); });
}

void HeldTick::read(RunSource& run, std::optional<Tick> tick) {
  constexpr u32 kReadingThreads = 4;
  const Tick present = tick ? *tick : std::min(run.present(), scenario_.ticks - 1);
  const protocol::Excerpt newest = run.excerpt(protocol::kAnyTick);
  // The chunks are held beside the tiles that are loaded from them, and those grow.
  if (const u64 bytes = newest.checkpoint ? newest.checkpoint->bytes() : 0; bytes > os::process_memory_bytes() / 3) {
    throw UserError(
        fmt::format("a forecast must hold the whole grid, and {} MiB are too much for this machine; take a "
                    "snapshot, and start a cluster --from that",
                    bytes / MiB));
  }
  const Tick highest = std::max(newest.highest_tick, newest.checkpoint ? newest.checkpoint->tick : kNoTick);
  if (!tick && std::max(highest, present) == kNoTick) {
    excerpt_ = newest;
    return;
  }
  TickReader reader(run, tick.value_or(highest) != kNoTick ? std::optional(tick.value_or(highest)) : std::nullopt);
  reader.go_on_to(present);
  std::mutex mutex;
  chunks_.clear();
  reader.read(kReadingThreads, [&](const protocol::CheckpointChunk& chunk, const Bytes& bytes) {
    const std::scoped_lock lock(mutex);
    chunks_[chunk.ref.hash] = bytes;
  });
  excerpt_ = reader.excerpt();
  excerpt_.highest_tick = reader.tick();
}

protocol::Excerpt HeldTick::excerpt(Tick tick) {
  protocol::Excerpt found = excerpt_;
  if (found.highest_tick > tick) found.checkpoint.reset();
  return found;
}

}  // namespace tickgrid::data
