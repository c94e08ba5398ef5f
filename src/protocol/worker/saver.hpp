#pragma once

#include "grid/shard.hpp"
#include "protocol/store/uploader.hpp"
#include "protocol/worker/context.hpp"
#include "protocol/worker/room.hpp"

namespace tickgrid {

/// A worker's part of a checkpoint: copied while the worker rests between two ticks, and trickled out afterwards.
class Saver {
 public:
  Saver(const WorkerContext& context, Effects& effects)
      : context_(context), effects_(effects), uploader_(context.options.bulk_sharers) {}

  /// If a checkpoint of `tick` is ordered and not all copied yet, copies one more chunk and returns true.
  bool copy_some(Shard& shard, const Room& room, Tick tick, const Ranges& ranges);

  void handle(Instant now, const ChunkAck& ack);
  void handle(Instant now, const LinkBroken& broken) { uploader_.handle(now, broken); }
  Instant advance(Instant now, bool yield);
  /// Tells the leader again, if the part is stored.
  void resend();
  bool uploading() const { return !queued_.empty() || uploader_.busy(); }
  /// Whether chunks are due faster than they have been leaving, or one has waited so long that its stores would soon
  /// seem silent.
  bool behind() const { return uploader_.unsent_chunks() > 1 || (queued_.empty() && late_) || impatient_; }
  /// The order, if its stores have long been silent.
  LogIndex stuck_order() const { return stuck_ ? part_.order : LogIndex{}; }

 private:
  struct Queued {
    ChunkRef ref;
    Bytes bytes;
  };

  void start(const CheckpointOrder& order, const Ranges& ranges);
  /// Hands the uploader the chunks whose time has come, and returns that of the next.
  Instant release_chunks(Instant now);

  const WorkerContext& context_;
  Effects& effects_;
  Uploader uploader_;

  PartStored part_;
  Copyset copyset_;
  Ranges left_;  ///< the last is next
  std::deque<Queued> queued_;
  Duration spread_{};
  /// Both are set once all is copied.
  std::optional<Instant> next_release_;
  double release_ns_per_byte_ = 0;
  bool late_ = false;
  bool stored_ = false;
  /// Since when it has been owed an answer, and has had none.
  std::optional<Instant> unanswered_since_;
  bool impatient_ = false;
  bool stuck_ = false;
};

}  // namespace tickgrid
