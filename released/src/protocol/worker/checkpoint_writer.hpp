#pragma once

#include <set>

#include "grid/snapshot.hpp"
#include "protocol/job_handle.hpp"
#include "protocol/memory/budget.hpp"
#include "protocol/transfer/uploader.hpp"
#include "protocol/worker/context.hpp"

namespace tickgrid::protocol {

/// A worker's part of a checkpoint. A snapshot freezes it at a tick boundary, jobs pack its chunks while the ticks go
/// on, and the chunks are then uploaded evenly over the time that the order allows: the copies that make a quorum in
/// its first half, and the last copies in the second. It outlives a tick loop, since a worker that has handed over its
/// ranges may still have chunks to deliver.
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
  /// Nothing is sent unless `may_send` is set.
  Instant advance(Instant now, bool may_send);
  /// Tells the leader again, if the part is stored.
  void resend();
  bool uploading() const { return snapshot_ || !queued_.empty() || uploader_.busy(); }
  /// Whether the workers have come to rest behind this checkpoint, so that the run is waiting for it.
  bool is_awaited() const { return uploading() && context_.schedule.recorded() + 1 == context_.schedule.horizon(); }
  /// Whether its chunks leave more slowly than they fall due.
  bool has_backlog() const { return uploader_.unsent_chunks() > kMostUnsentChunks; }
  /// Whether that backlog has outlasted the time for the quorum.
  bool quorum_is_late() const { return has_backlog() && queued_.empty() && !stored_; }
  bool is_overdue(Instant now) const { return now > deadline_; }
  /// Whether the part is sent at any time. While the links are crowded, it also takes a growing share of them.
  bool presses(Instant now) const { return is_overdue(now) && !makes_way_ && !stored_; }
  /// Whether the last tick has left little of the links to others.
  void set_crowded(bool is_crowded) { is_crowded_ = is_crowded; }
  /// For how long the next tick should leave the link to it, if the last tick's frames took it for this long.
  Duration time_claimed(Instant now, Duration frames_took) const;
  /// What it has sent since the last call, if that may have delayed the frames.
  u64 take_pressing_bytes(Instant now);
  /// The order, if its stores have long been silent.
  LogIndex stuck_order() const { return stuck_ ? part_.order : LogIndex{}; }
  /// Fills in the heartbeat's fields about checkpoints.
  void describe(WorkerHeartbeat& heartbeat) const;
  /// Gives up the part, if there is one.
  void abandon();

 private:
  static constexpr std::size_t kMostUnsentChunks = 2;

  struct Queued {
    ChunkRef ref;
    Bytes bytes;
  };

  void pack_more();
  void adjust_pressure(Instant now);
  /// Hands the uploader the chunks whose time has come, and returns that of the next.
  Instant release_chunks(Instant now);

  const WorkerContext& context_;
  const MemoryBudget& budget_;
  Effects& effects_;
  JobHandle job_;
  Uploader uploader_;

  PartStored part_;
  Copyset copyset_;
  std::shared_ptr<grid::Snapshot> snapshot_;  ///< until all its chunks are packed
  std::size_t chunk_count_ = 0;
  std::deque<Queued> queued_;
  Duration spread_{};
  Instant spread_until_ = kNever;
  Instant deadline_ = kNever;
  /// Its machine is being emptied for a slow link, and the checkpoint will be ordered again without it.
  bool makes_way_ = false;
  bool lags_ = false;
  bool is_crowded_ = false;
  /// For how much longer the links have been crowded than free, since the part began to press.
  Duration pressure_{};
  Instant advanced_at_;
  /// These three are set once all chunks are packed.
  std::optional<Instant> next_release_;
  double release_ns_per_byte_ = 0;
  Duration last_copies_after_{};
  bool stored_ = false;
  /// Since when it has been owed an answer, and has had none.
  std::optional<Instant> unanswered_since_;
  std::set<StoreId> failing_stores_;
  bool stuck_ = false;
};

}  // namespace tickgrid::protocol
