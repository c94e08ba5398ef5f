// The target's side of a shadow.
#pragma once

#include <deque>

#include "grid/shard.hpp"
#include "protocol/worker/context.hpp"
#include "protocol/worker/page_fetcher.hpp"

namespace tickgrid {

/// A second shard, which loads a Tee's snapshot and steps it on the source's mail. All that it sends is thrown away:
/// the source is sending the same.
class Replica {
 public:
  Replica(const WorkerContext& context, Effects& effects, Tick snapshot_tick);

  /// Returns how many parts it has, in order.
  u64 receive(const ShadowPart& part);
  /// Takes in a batch, or steps until the deadline, within `most_tile_bytes`. Returns false if it could do nothing.
  bool replay_some(Range range, Instant deadline, u64 most_tile_bytes);

  /// Whether its tiles are as they are after `tick`.
  bool has_reached(Tick tick) const { return !stepping_ && overflow_.empty() && tick_ == tick; }
  /// Whether it has replayed all that the source had, when that last sent anything.
  bool has_caught_up() const { return on_latest_ && backlog_.empty() && has_reached(tick_); }
  const Tiles& tiles() const { return shard_.tiles(); }
  u64 held_bytes() const { return tiles().bytes() + shard_.mail_bytes() + backlog_bytes_ + page_bytes_; }
  PageFetcher& page_fetcher() { return page_fetcher_; }
  /// If not empty, it has stopped for good, because there was no room to make these tiles.
  const std::vector<TileKey>& overflow() const { return overflow_; }

 private:
  struct Batch {
    Bytes parcels;
    ShadowPart::Ends ends = ShadowPart::Ends::batch;
  };

  const WorkerContext& context_;
  u64 page_bytes_;
  Shard shard_;
  PageFetcher page_fetcher_;
  Tick tick_;
  bool stepping_ = false;
  bool on_latest_ = false;
  std::vector<TileKey> overflow_;

  u64 parts_ = 0;
  Buffer arriving_;
  std::deque<Batch> backlog_;
  u64 backlog_bytes_ = 0;
};

}  // namespace tickgrid
