// What goes into the job that steps a shard through one tick, and what comes out of it.
#pragma once

#include <functional>

#include "base/job.hpp"
#include "grid/messages/send_arena.hpp"
#include "grid/pages/page_cache.hpp"
#include "grid/step/tick_summary.hpp"
#include "tickgrid/kernel.hpp"

namespace tickgrid::grid {

/// Its functions are called from several threads at once. In its limits, tiles and the messages that stay in the shard
/// count with their indexes: see Tiles::weight() and weight_of_batch().
struct TickPlan {
  Tick tick = 0;
  /// The model with every input through this tick. Each thread steps a clone.
  std::shared_ptr<const Kernel> model;
  Ranges owned{kAllKeys};
  /// Tiles outside these ranges are stepped first, and shipped to their next owners.
  Ranges owned_next{kAllKeys};
  std::function<Route(TileKey)> route = [](TileKey) { return Route{0, kEndKey}; };
  /// What is routed to this destination goes straight into the shard's own inbox.
  u32 self = 0;
  /// The destinations on other machines, in order. Their messages are emitted in the tight form.
  std::vector<u32> remote;
  /// If set, the buffers for other shards are emitted in its memory.
  std::shared_ptr<SendArena> arena;

  /// The total time for which the calling thread has been descheduled. Only differences between readings mean anything.
  std::function<Duration()> time_not_running = [] { return Duration{}; };

  /// The limit on the memory for tiles, given the bytes of messages sent so far. No tile is created beyond it.
  std::function<u64(u64 sent_bytes)> most_tile_bytes = [](u64) { return UINT64_MAX; };
  /// The limit on the bytes of messages, given the memory that the tiles take. No message is sent beyond it.
  std::function<u64(u64 tile_bytes)> most_sent_bytes = [](u64) { return UINT64_MAX; };
};

/// Emitted while the tick goes on, so that the network works while the processors do.
struct StepProgress {
  std::vector<SendBuffer> buffers;  ///< for other shards
  u64 sent_bytes = 0;               ///< of all the tick's messages so far
};

/// Emitted in place of an outcome if some blocks could not be stepped. The job must be resumed with more pages.
struct PagesNeeded {
  std::vector<PageNumber> numbers;  ///< of those blocks, in order
  std::size_t required = 0;         ///< the first `required` pages are enough to step at least one block
};

/// A tile that a tick made or enlarged, and the memory that this took.
struct Growth {
  TileKey key = 0;
  u64 bytes = 0;
};

/// Emitted after all the tick's buffers.
struct TickOutcome {
  TickSummary summary;
  /// A tile or a message did not fit in the limits, so the tick is incomplete and the shard must be thrown away.
  bool overflowed = false;
  /// It includes what did not fit.
  std::vector<Growth> made;
  /// The blocks in which anything happened, in order.
  std::vector<TileKey> blocks;

  u64 cross_worker = 0;  ///< how many messages went to other workers
  u64 moved_bytes = 0;
  u64 tile_bytes = 0;   ///< held afterwards, or shipped
  u64 sent_bytes = 0;   ///< of all messages
  u64 local_bytes = 0;  ///< of those that stay in the shard
  u64 index_bytes = 0;  ///< see MessageIndex::index_bytes()

  Duration elapsed{};
  Duration stepping{};   ///< in the model and in digests, added up over the threads
  Duration preempted{};  ///< while threads had tiles to step but were descheduled, added up likewise
  /// See TileTimer.
  double speed = 0;
  double overhead_ns = 0;
};

}  // namespace tickgrid::grid
