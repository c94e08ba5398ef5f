// What goes into the job that steps a shard through one tick, and what comes out of it.
#pragma once

#include <functional>

#include "base/job.hpp"
#include "grid/page_cache.hpp"
#include "grid/router.hpp"
#include "grid/tally.hpp"
#include "tickgrid/kernel.hpp"

namespace tickgrid {

/// Its functions are called from several threads at once. In its limits, tiles and the messages that stay in the shard
/// count with their indexes: see Tiles::weight() and weight_of().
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

  /// For how long the calling thread has not been running, in all. Only differences between readings mean anything.
  std::function<Duration()> time_not_running = [] { return Duration{}; };

  /// No tile is made beyond this, once the tick has sent so many bytes of messages.
  std::function<u64(u64 sent_bytes)> most_tile_bytes = [](u64) { return UINT64_MAX; };
  /// No message is sent beyond this, while the shard holds so many bytes of tiles.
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
  std::size_t required = 0;         ///< with this many of the first, at least one block can be stepped
};

/// Emitted after all the tick's buffers.
struct TickOutcome {
  Tally tally;
  /// A tile or a message did not fit in the limits, so the tick is incomplete and the shard must be thrown away.
  bool overflowed = false;
  /// The tiles that the tick made, or would have made.
  std::vector<TileKey> made;
  /// The blocks in which anything happened, in order.
  std::vector<TileKey> blocks;

  u64 cross_worker = 0;  ///< messages
  u64 moved_bytes = 0;
  u64 tile_bytes = 0;   ///< held afterwards, or shipped
  u64 sent_bytes = 0;   ///< of all messages
  u64 local_bytes = 0;  ///< of those that stay in the shard
  u64 index_bytes = 0;  ///< see Inbox::index_bytes()

  Duration elapsed{};
  Duration stepping{};   ///< in the model and in digests, added up over the threads
  Duration preempted{};  ///< in which threads had tiles to step and were not being run, added up likewise
  /// See TileTimer.
  double speed = 0;
  double overhead_ns = 0;
};

}  // namespace tickgrid
