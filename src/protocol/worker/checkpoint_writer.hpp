#pragma once

#include <set>

#include "grid/step/snapshot.hpp"
#include "protocol/job_handle.hpp"
#include "protocol/memory/budget.hpp"
#include "protocol/transfer/uploader.hpp"
#include "protocol/worker/context.hpp"
#include "protocol/worker/shared_part.hpp"
#include "protocol/worker/upload_floor.hpp"
#include "protocol/worker/upload_pace.hpp"

namespace tickgrid::protocol {

/// A worker's part of a checkpoint. A snapshot freezes it at a tick boundary, jobs pack its chunks while the ticks go
/// on, and the chunks are then uploaded evenly over the time that the order allows: the copies that make a quorum in
/// its first half, and the last copies in the second. If the ticks leave too little time for that, it keeps to its
/// pace, and if they fill the link, to its floor. With reserve to spare, it goes as fast as the link allows. It presses
/// on the ticks only if the order allows no time. It outlives a tick loop, since a worker that has handed over its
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
  /// Unless the ticks `have_time`, it sends only to keep to its pace and its floor, or because it presses.
  Instant advance(Instant now, bool have_time);
  /// Tells the leader again, if the part is stored.
  void resend();
  /// Whether it pins the shard's tiles.
  bool is_packing() const { return snapshot_ != nullptr; }
  bool is_packing(Tick tick) const { return is_packing() && snapshot_tick_ == tick; }
  /// The next step waits for the packing anyway, so that need not leave room for one.
  void pack_the_rest_at_once() { packs_at_once_ = true; }
  bool uploading() const { return snapshot_ || !queued_.empty() || uploader_.busy(); }
  /// Whether the workers have come to rest behind this checkpoint, so that the run is waiting for it.
  bool is_awaited() const { return uploading() && context_.schedule.recorded() + 1 == context_.schedule.horizon(); }
  /// Whether the last tick has left little of the links to others.
  void set_crowded(bool is_crowded) { is_crowded_ = is_crowded; }
  /// How long before it was due the last tick was whole here.
  void set_reserve(Duration reserve) { reserve_ = reserve; }
  /// What it has sent since the last call, if that may have delayed the frames.
  u64 take_pressing_bytes() { return std::exchange(pressing_bytes_, 0); }
  /// The order, if its stores have long been silent.
  LogIndex stuck_order() const { return stuck_ ? part_.order : LogIndex{}; }
  /// Fills in the heartbeat's fields about checkpoints.
  void describe(WorkerHeartbeat& heartbeat) const;
  /// Gives up the part, if there is one.
  void abandon();

 private:
  struct Queued {
    ChunkRef ref;
    Bytes bytes;
    std::size_t target = 0;
  };
  /// A copyset that gets so many slices of the part.
  struct Target {
    Copyset stores;
    u32 slices = 0;
    u64 given_bytes = 0;
  };

  u64 chunk_bytes(const grid::Shard& shard) const;
  /// Gives so many bytes to the target that is furthest behind its share, and returns its place.
  std::size_t deal(u64 bytes);
  void pack_more();
  void set_windows(Instant now);
  /// From when on the part is sent even if the ticks have no time for it.
  Instant insists_at() const;
  bool trickles() const { return !presses_ && !hurries(); }
  /// When it may send again. The stores owe no answer for the time before that.
  Instant sends_at(bool have_time) const;
  /// Sends what is due, and returns when more will be.
  Instant send(Instant now, bool have_time);
  /// Whether it is sent as fast as the windows allow.
  bool hurries() const {
    return is_awaited() || spread_ == Duration{} || (had_room_ && !shared_ && spare_reserve() > 0s);
  }
  /// The part of the reserve that is beyond the three quarters which are kept for stalls.
  Duration spare_reserve() const;
  /// Hands the uploader the chunks whose time has come, and returns that of the next.
  Instant release_chunks(Instant now);
  void upload(const Queued& chunk, Instant last_copy_at);
  /// The chunks of a shared part name the two stores that have turned out to be their quorum, and the partner's.
  void list_shared_copies();

  const WorkerContext& context_;
  const MemoryBudget& budget_;
  Effects& effects_;
  JobHandle job_;
  Uploader uploader_;

  PartStored part_;
  std::vector<Target> targets_;
  std::shared_ptr<grid::Snapshot> snapshot_;  ///< until all its chunks are packed
  Tick snapshot_tick_ = kNoTick;
  bool packs_at_once_ = false;
  std::optional<SharedPart> shared_;
  std::size_t chunk_count_ = 0;
  std::size_t packed_count_ = 0;
  std::deque<Queued> queued_;
  Duration spread_{};
  Instant spread_until_ = kNever;
  bool yields_ = false;
  bool lags_ = false;
  bool is_crowded_ = false;
  bool presses_ = false;
  bool makes_way_ = false;
  Duration reserve_{};
  /// Whether this part has outlasted its spread, and whether the one before did not.
  bool was_late_ = false;
  bool had_room_ = false;
  /// For how much longer the links have been crowded than free, since the part began to press.
  Duration pressure_{};
  Instant advanced_at_;
  u64 pressing_bytes_ = 0;
  u64 released_bytes_ = 0;
  /// These are set once all chunks are packed.
  u64 part_bytes_ = 0;
  std::optional<UploadPace> pace_;
  std::optional<UploadFloor> floor_;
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
