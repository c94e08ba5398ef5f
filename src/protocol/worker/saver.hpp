#pragma once

#include "grid/shard.hpp"
#include "protocol/store/uploader.hpp"
#include "protocol/worker/context.hpp"

namespace tickgrid {

/// A worker's part of a checkpoint: copied while the worker rests between two ticks, and trickled out afterwards.
class Saver {
 public:
  Saver(const WorkerContext& context, Effects& effects)
      : context_(context), effects_(effects), uploader_(context.options.bulk_sharers) {}

  /// If a checkpoint of `tick` is ordered and not all copied yet, copies one more chunk and returns true.
  bool copy_some(Shard& shard, Tick tick, const Ranges& ranges);

  void handle(Instant now, const ChunkAck& ack) { uploader_.handle(now, ack); }
  void handle(Instant now, const LinkBroken& broken) { uploader_.handle(now, broken); }
  Instant advance(Instant now, bool yield);
  /// Tells the leader again, if the part is stored.
  void resend();
  bool uploading() const { return uploader_.busy(); }

 private:
  void start(const CheckpointOrder& order, const Ranges& ranges);

  const WorkerContext& context_;
  Effects& effects_;
  Uploader uploader_;

  PartStored part_;
  Copyset copyset_;
  Ranges left_;  ///< the last is next
  bool stored_ = false;
};

/// The tiles in the ranges, as at most about `limit` pieces.
std::vector<Piece> load_of(const Tiles& tiles, std::span<const Range> ranges, std::size_t limit);

}  // namespace tickgrid
