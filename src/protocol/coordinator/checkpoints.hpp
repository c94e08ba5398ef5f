#pragma once

#include "protocol/coordinator/publisher.hpp"

namespace tickgrid::protocol {

/// Orders checkpoints, one at a time, and saves a tick when every part is durable and the parts add up to what was
/// published.
class Checkpoints {
 public:
  /// A new leader finishes the checkpoint that the log has ordered.
  Checkpoints(const LeaderContext& context, Quarantine& quarantine, const Publisher& publisher, Instant now);

  void restart(Instant now);
  void observe(const TickRecord& record);
  void add(PartStored part);
  /// Asks again for a part that has been stored, if its PartStored has not arrived.
  void hear(const WorkerHeartbeat& heartbeat) const;
  /// The next checkpoint is ordered at once, unless this tick is saved by then.
  void request(Tick tick) { requested_ = std::max(requested_, tick); }

  /// Adds the manifest to the entry once every part is stored, the tick is recorded in this entry or an earlier one,
  /// and the previous manifest is witnessed. Abandons a checkpoint that cannot finish. Throws a Violation if the parts
  /// do not add up.
  void save(Instant now, Entry& entry);
  /// Adds an order for `tick`, if one is due or `comes_to_rest` is set. That means that the workers will stop after
  /// `tick`, because the run pauses, halts or ends there. `next` is the layout of tick+1.
  void order(Instant now, Tick tick, const Layout& next, bool comes_to_rest, Entry& entry);

  /// Whether the checkpoint under way may still need something of this worker.
  bool awaits(WorkerId worker) const;
  /// How long the checkpoint under way has taken.
  Duration age(Instant now) const { return current_ ? now - ordered_at_ : Duration{}; }
  /// Why nothing is being saved, for the operator. It stays set until a checkpoint succeeds.
  std::string problem() const;
  /// Whether the saved tick is much older than the time between checkpoints explains.
  bool is_far_behind(Instant now) const;
  /// The worker for which the checkpoint under way is waiting, in words for the operator. Empty if there is none.
  std::string describe_wait() const;

 private:
  struct UnderWay {
    CheckpointOrder order;
    /// Known once the tick is published.
    std::optional<grid::TickSummary> summary;
    Epoch epoch{};
    std::map<WorkerId, PartStored> parts;
    /// The most chunks that the writers have been known to have stored.
    u64 stored_chunks = 0;
  };

  /// The replica that should store the shard's part.
  WorkerId choose_writer(const ReplicaSet& shard, LogIndex order) const;
  /// Null if it is not heard, or knows nothing of this generation.
  const WorkerHeartbeat* heartbeat_of(WorkerId writer) const;
  bool has_lost_its_part(WorkerId writer) const;
  void note_progress(Instant now);
  /// The writers that get no answer from their stores, once no other is awaited.
  Roster stuck_writers() const;
  void blame(Instant now, const Roster& stuck);
  std::string_view hopeless(Instant now) const;
  Manifest assemble() const;

  const LeaderContext& context_;
  Quarantine& quarantine_;
  const Publisher& publisher_;
  std::optional<UnderWay> current_;
  Instant ordered_at_;
  Instant progressed_at_;
  Instant due_at_;
  /// When the saved tick was the newest, as far as this leader has seen.
  Instant saved_at_ = due_at_;
  Tick requested_ = kNoTick;
  u32 failures_ = 0;
  /// Whether any of those was for another reason than the loss of a writer.
  bool stores_have_failed_ = false;
  /// Explains the last failure, if a worker caused it.
  std::string blame_;
};

}  // namespace tickgrid::protocol
