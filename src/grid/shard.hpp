// Part of the grid, and how it takes one tick.
//
// Between ticks a shard is its tiles and its inbox, and nothing else: every message, even one to the tile next door,
// leaves through the carrier and comes back through accept(). So moving or saving a range is only a matter of keys.
#pragma once

#include <functional>
#include <optional>

#include "grid/inbox.hpp"
#include "grid/outbox.hpp"
#include "grid/page_cache.hpp"
#include "grid/tile_timer.hpp"

namespace tickgrid {

using Stopwatch = std::function<Instant()>;

struct TickPlan {
  Tick tick = 0;
  Ranges owned;
  /// Those that it owns in the next tick. Its other tiles are stepped first, and handed to the carrier.
  Ranges owned_next;
};

struct TickOutcome {
  Tally tally;
  /// Some tile could not be made for want of room, so the shard is spoilt.
  bool overflowed = false;
};

/// The state of a range between two ticks, as parcels.
struct Snapshot {
  Range range;
  Bytes parcels;
  u64 digest = 0;
  Ledger pending;
};

class Shard {
 public:
  /// With `page_bytes`, imported pages must be supplied to pages(), and about that many bytes of them are kept.
  Shard(Kernel& kernel, Stopwatch stopwatch, std::optional<u64> page_bytes = std::nullopt);
  Shard(const Shard&) = delete;

  // ---- Between ticks ----

  /// Takes in tiles, and mail for the next tick.
  void accept(const Bytes& parcels);
  /// Takes in what a snapshot holds for these ranges. Its parcels may have been made sparse.
  void load(const Bytes& snapshot, std::span<const Range> ranges);
  /// The start of the range: up to about `bytes` of tiles, and as much mail.
  Snapshot snapshot(Range range, u64 bytes);

  const ParcelFormat& format() const { return format_; }
  const Tiles& tiles() const { return tiles_; }
  PageCache& pages() { return pages_; }
  /// Whole blocks' worth.
  std::span<const Parcel> mail(Range range) { return inbox_.within(range); }
  u64 mail_bytes() const { return inbox_.bytes(); }
  /// This is much if the mail is scattered thinly over many blocks.
  u64 mail_index_bytes() const { return inbox_.index_bytes(); }
  TileTimer& timer() { return timer_; }

  // ---- A tick. These throw a Violation if the shard holds anything that it does not own ----

  void begin(TickPlan plan);
  /// From now on, no tile is made once the tiles take this much.
  void limit_tiles(u64 bytes) { most_tile_bytes_ = bytes; }
  /// Steps at least one tile, and more until the deadline. Returns the outcome once all is handed to the carrier.
  std::optional<TickOutcome> step_until(Instant deadline, Carrier& carrier);
  /// The tiles that the latest tick made, or would have made.
  std::span<const TileKey> made() const { return made_; }
  /// Whether step_until() stopped for want of a page.
  bool starved() const { return starved_; }

 private:
  /// A block in which something happens in this tick.
  struct Job {
    TileKey block = 0;
    TileSet igniting = 0;
  };

  /// The block that is being stepped.
  struct Progress {
    TileKey block = 0;
    Tiles::Block before;
    TileSet igniting = 0;
    TileSet left = 0;
  };

  void list_jobs();
  void expect_pages();
  Progress open(const Job& job);
  void step_next_tile(Progress& progress);
  const TileRecord& look_ahead(const Progress& progress, const TileRecord& otherwise) const;
  bool find_room(TileKey key);
  void charge(TileRecord& tile, Instant stepped);
  void ship(TileKey block, Carrier& carrier);
  TickOutcome finish(Carrier& carrier);

  Kernel& kernel_;
  Stopwatch stopwatch_;
  ParcelFormat format_;
  Tiles tiles_;
  Inbox inbox_;
  Outbox outbox_;
  PageCache pages_;
  TileTimer timer_;

  TickPlan plan_;
  std::vector<Job> jobs_;  ///< the last is next
  std::optional<Progress> progress_;
  BlockMail mail_;
  TileStep step_;
  Instant lap_;          ///< when the last tile was done
  TickOutcome outcome_;  ///< so far, and without the tiles that are still here
  std::vector<TileKey> made_;
  u64 most_tile_bytes_ = UINT64_MAX;
  bool starved_ = false;
};

}  // namespace tickgrid
