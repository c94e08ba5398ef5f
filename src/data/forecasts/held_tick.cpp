#include "data/forecasts/held_tick.hpp"

#include <fmt/format.h>

#include <mutex>
#include <thread>

#include "data/tick_reader.hpp"
#include "os/resources.hpp"

namespace tickgrid::data {
namespace {

/// Until an amended run has caught up with the one that it supersedes, its newest tick is in the past.
void await_present(RunSource& run) {
  constexpr Duration kPatience = 120s;
  Tick reached = kNoTick;
  for (Instant since = std::chrono::steady_clock::now();; std::this_thread::sleep_for(100ms)) {
    const protocol::Excerpt now = run.excerpt(0);
    if (!now.origin || now.origin->superseded.empty()) return;
    const Tick present = now.origin->superseded.back().last_tick;
    if (now.highest_tick >= present) return;
    if (std::exchange(reached, now.highest_tick) != now.highest_tick) since = std::chrono::steady_clock::now();
    if (std::chrono::steady_clock::now() - since > kPatience)
      throw std::runtime_error(fmt::format("the amended run has not caught up with tick {}; see its status", present));
  }
}

}  // namespace

HeldTick::HeldTick(RunSource& run, std::optional<Tick> tick) : scenario_(run.scenario()) {
  if (!tick && run.is_live()) await_present(run);
  retry_if_checkpoint_goes([&] { read(run, tick); });
}

void HeldTick::read(RunSource& run, std::optional<Tick> tick) {
  constexpr u32 kReadingThreads = 4;
  const protocol::Excerpt newest = run.excerpt(protocol::kAnyTick);
  // The chunks are held beside the tiles that are loaded from them, and those grow.
  if (const u64 bytes = newest.checkpoint ? newest.checkpoint->bytes() : 0; bytes > os::process_memory_bytes() / 3) {
    throw UserError(
        fmt::format("a forecast must hold the whole grid, and {} MiB are too much for this machine; take a "
                    "snapshot, and start a cluster --from that",
                    bytes / MiB));
  }
  const Tick highest = std::max(newest.highest_tick, newest.checkpoint ? newest.checkpoint->tick : kNoTick);
  if (!tick && highest == kNoTick) {
    excerpt_ = newest;
    return;
  }
  TickReader reader(run, tick.value_or(highest));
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
