#pragma once

#include "grid/snapshot.hpp"
#include "protocol/job_handle.hpp"
#include "protocol/memory/budget.hpp"
#include "protocol/transfer/uploader.hpp"
#include "protocol/worker/context.hpp"

namespace tickgrid {

/// A worker's part of a checkpoint. A snapshot freezes it at a tick boundary, jobs pack its chunks while the ticks go
/// on, and the chunks are then uploaded, with deadlines that follow from the order.
class CheckpointWriter {
 public:
  CheckpointWriter(const WorkerContext& context, const MemoryBudget& budget, Effects& effects)
      : context_(context), budget_(budget), effects_(effects), job_(effects), uploader_(context.options.bulk_sharers) {}

  /// For a worker at the boundary after `tick`. Takes the snapshot if a checkpoint of that tick is newly ordered.
  void begin_if_ordered(Shard& shard, Tick tick, const Ranges& ranges);

  void handle(JobOutput& output);
  void handle(const JobDone& done);
  void handle(Instant now, const ChunkAck& ack) { uploader_.handle(now, ack); }
  void handle(Instant now, const LinkBroken& broken) { uploader_.handle(now, broken); }
  Instant advance(Instant now, const TickDemand& demand);
  /// Tells the leader again, if the part is stored.
  void resend();
  bool uploading() const { return snapshot_ || !queued_.empty() || uploader_.busy(); }
  LogIndex latest_order() const { return part_.order; }
  u32 stored_chunks() const { return uploader_.counted_chunks(); }
  /// The order, if its stores have long been silent.
  LogIndex stuck_order() const { return stuck_ ? part_.order : LogIndex{}; }

 private:
  struct Queued {
    ChunkRef ref;
    Bytes bytes;
  };

  void pack_more();
  void begin_upload(Instant now);

  const WorkerContext& context_;
  const MemoryBudget& budget_;
  Effects& effects_;
  JobHandle job_;
  Uploader uploader_;

  PartStored part_;
  Copyset copyset_;
  std::shared_ptr<Snapshot> snapshot_;  ///< until all its chunks are packed
  std::size_t chunk_count_ = 0;
  std::vector<Queued> queued_;  ///< until all are packed, since the deadlines depend on their total size
  Duration spread_{};
  bool stored_ = false;
  bool stuck_ = false;
};

}  // namespace tickgrid
