#pragma once

#include "grid/snapshot.hpp"
#include "protocol/job_handle.hpp"
#include "protocol/memory/budget.hpp"
#include "protocol/transfer/uploader.hpp"
#include "protocol/worker/context.hpp"

namespace tickgrid::protocol {

/// A worker's part of a checkpoint. A snapshot freezes it at a tick boundary, jobs pack its chunks while the ticks go
/// on, and the chunks are then uploaded under a throttle. It outlives a tick loop, since a worker that has handed over
/// its ranges may still have chunks to deliver.
class CheckpointWriter {
 public:
  CheckpointWriter(const WorkerContext& context, const MemoryBudget& budget, Effects& effects)
      : context_(context),
        budget_(budget),
        effects_(effects),
        job_(effects),
        uploader_(context.options.bulk_sharers, context.options.self.machine) {}

  /// For a worker at the boundary after `tick`. Takes the snapshot if a checkpoint of that tick is newly ordered,
  /// and this worker is one of its writers.
  void begin_if_ordered(Instant now, grid::Shard& shard, Tick tick, const Ranges& ranges);

  void handle(JobOutput& output);
  void handle(const JobDone& done);
  void handle(Instant now, const ChunkAck& ack);
  void handle(Instant now, const LinkBroken& broken) { uploader_.handle(now, broken); }
  Instant advance(Instant now, TickPhase phase);
  /// Tells the leader again, if the part is stored.
  void resend();
  bool uploading() const { return snapshot_ || uploader_.busy(); }
  /// Whether it is uploading while the workers have no sealed tick left to step, as in a pause or at the end of the
  /// run. The run is then waiting for the checkpoint.
  bool is_awaited() const { return uploading() && context_.schedule.recorded() + 1 == context_.schedule.horizon(); }
  /// The order, if its stores have long been silent.
  LogIndex stuck_order() const { return stuck_ ? part_.order : LogIndex{}; }
  /// Fills in the heartbeat's fields about checkpoints.
  void describe(WorkerHeartbeat& heartbeat) const;
  /// Gives up the part, if there is one.
  void abandon();

 private:
  void pack_more();

  const WorkerContext& context_;
  const MemoryBudget& budget_;
  Effects& effects_;
  JobHandle job_;
  Uploader uploader_;

  PartStored part_;
  Copyset copyset_;
  std::shared_ptr<grid::Snapshot> snapshot_;  ///< until all its chunks are packed
  std::size_t chunk_count_ = 0;
  bool stored_ = false;
  /// Since when it has been owed an answer, and has had none.
  std::optional<Instant> unanswered_since_;
  bool stuck_ = false;
};

}  // namespace tickgrid::protocol
