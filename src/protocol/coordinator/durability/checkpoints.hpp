#pragma once

#include "protocol/coordinator/durability/copysets.hpp"
#include "protocol/coordinator/health/store_probe.hpp"
#include "protocol/coordinator/ticks/publisher.hpp"

namespace tickgrid::protocol {

/// With the saving so far in arrears, a machine that holds it up is evicted. If it still has tiles at the deadline, the
/// run rolls back without it, which leaves time to save again within a minute of the fault.
inline constexpr Duration kLongArrears = 15s;
inline constexpr Duration kSavingDeadline = 36s;

/// Orders checkpoints, one at a time, and saves a tick when every part is durable and the parts add up to what was
/// published.
class Checkpoints {
 public:
  /// A new leader finishes the checkpoint that the log has ordered.
  Checkpoints(const LeaderContext& context, Quarantine& quarantine, const Publisher& publisher, Instant now);

  void restart(Instant now);
  /// The checkpoint under way goes on for as long as the lost workers' parts may come. The next is due at once, since
  /// until then another rebuild would have to replay the lost shards too.
  void note_rebuild(Instant now);
  void observe(Instant now, const TickRecord& record);
  void add(PartStored part);
  void handle(Instant now, const ChunkAck& ack);
  /// Asks again for a part that has been stored, if its PartStored has not arrived.
  void hear(const WorkerHeartbeat& heartbeat) const;
  /// The next checkpoint is ordered at once, unless this tick is saved by then.
  void request(Tick tick) { requested_ = std::max(requested_, tick); }

  /// Adds the manifest to the entry once every part is stored, the tick is recorded and beyond dispute, and the
  /// previous manifest is witnessed. Abandons a checkpoint that cannot finish. Throws a Violation if the parts
  /// do not add up. The manifest also waits for `is_checked`, which is SaveCheck::verdict().
  void save(Instant now, Entry& entry, std::optional<bool> is_checked = true);
  /// Adds an order for `tick`, if one is due or `comes_to_rest` is set. That means that the workers will stop after
  /// `tick`, because the run pauses, halts or ends there. `next` is the layout of tick+1.
  void order(Instant now, Tick tick, const Layout& next, bool comes_to_rest, Entry& entry);

  /// Whether the checkpoint under way may still need something of this worker.
  bool awaits(WorkerId worker) const;
  /// Those that it has so far, by their writers. Null unless it is the one that the log has ordered.
  const std::map<WorkerId, PartStored>* stored_parts() const;
  std::set<StoreId> receiving_stores() const;
  /// How long the checkpoint under way has taken.
  Duration age(Instant now) const { return current_ ? now - ordered_at_ : Duration{}; }
  /// For how long a newer tick than the saved one should have been saved. It is 0 unless a checkpoint is under way.
  Duration arrears(Instant now) const { return current_ && now > owed_at_ ? now - owed_at_ : Duration{}; }
  /// Whether the writer's stores have shown, by taking other parts, that they are not what keeps its own.
  bool stores_are_proven(Instant now, const Member& writer) const;
  /// Why nothing is being saved, for the operator. It stays set until a checkpoint succeeds.
  std::string problem(Instant now) const;
  /// Whether the saved tick is much older than the time between checkpoints explains.
  bool is_far_behind(Instant now) const;
  /// How old the tick is that clients are told is saved, and what the next save is waiting for.
  void describe(Instant now, Status& status) const;
  /// The worker for which the checkpoint under way is waiting, in words for the operator. Empty if there is none.
  std::string describe_wait() const;

 private:
  struct UnderWay {
    CheckpointOrder order;
    /// Known once the tick is published.
    std::optional<grid::TickSummary> summary;
    Epoch epoch{};
    std::map<WorkerId, PartStored> parts;
    /// Those that the parts name, or that have taken the `proof`.
    std::set<StoreId> proven_stores;
    /// StoreHeartbeat::taken_bytes when it was ordered.
    std::map<StoreId, u64> taken_before;
    /// Once it is being written: the manifest, without the chunks that earlier entries have.
    std::optional<Manifest> unwritten;
    std::optional<Retention> retention;
    u64 written_chunks = 0;
    /// The most chunks that the writers have been known to have stored.
    u64 stored_chunks = 0;
    /// How many of their bytes had arrived when it last made progress.
    u64 arrived_bytes = 0;
    bool is_hurried = false;
    bool is_trial = false;
    bool has_outlived_rebuild = false;
    /// For as long as writers are stuck.
    std::optional<StoreProbe> probe;
    /// For the stores of stuck writers whose links are known to be slow, if no other writer's part proves them.
    std::optional<StoreProbe> proof;
    /// Stuck writers whose links are known to be slow, but that have been seen to reach no store at all.
    std::set<WorkerId> cut_off;
    u32 probes = 0;
    /// When the last tick that could dispute it was recorded.
    Instant recorded_at = kNever;
  };

  /// Like `owed_at_`, but counting the checkpoint that is due next even before it is ordered.
  Instant next_owed_at() const;
  /// Whether the worker rests on this tick, so that it could save it again.
  bool holds(WorkerId worker, Tick tick) const;
  /// Whether the checkpoint under way goes to a store that could otherwise leave.
  bool holds_back_a_store() const;
  /// Whether a save, a worker's memory, or a process that could otherwise exit, is waiting for the checkpoint under
  /// way.
  bool is_waited_for() const;
  /// Gives the same order again, with no time to be spread over.
  void hurry_if_waited_for(Entry& entry);
  /// Both replicas share a shard's part if both are fit for it. Otherwise the fitter one stores it.
  void choose_writers(const Layout& layout, CheckpointOrder& order) const;
  /// Null if it is not heard, or knows nothing of this generation.
  const WorkerHeartbeat* heartbeat_of(WorkerId writer) const;
  bool has_lost_its_part(WorkerId writer) const;
  bool ticks_are_slow() const;
  /// How many writers of the last order have this flag set in their heartbeats.
  std::size_t count_writers(bool WorkerHeartbeat::*flag) const;
  /// Whether the last order is late only because its parts yield to the ticks.
  bool is_yielding() const;
  /// The time for which it yields puts off the next order, and is no part of the arrears.
  void follow_yielding(Instant now);
  bool workers_need_save() const;
  /// The time between checkpoints, which is no longer than usual while a rebuild would lack some worker's messages.
  Duration interval() const;
  /// `reached_at` is when the workers would reach the tick of an order that was given now.
  bool waits_for_newer_tick(Instant now, Instant reached_at);
  void abandon(std::string_view why);
  void withdraw_abandoned_order(Entry& entry) const;
  void drop_kept_checkpoints(Instant now, Entry& entry);
  /// Returns false if the order is put off.
  bool begin(Instant now, CheckpointOrder order);
  void observe(const TickRecord& record);
  /// A tick that is saved again keeps its summary and its epoch.
  void observe_saved_tick();
  void note_progress(Instant now);
  /// The writers that get no answer from their stores, once no other is awaited.
  Roster stuck_writers(Instant now) const;
  void probe_stores(Instant now);
  /// A slow link may take longer over one part than any probe waits, so these writers are judged by other evidence.
  void examine_slow_writers(Instant now);
  /// Keeps a probe going for as long as there are `copysets`.
  void keep_probing(Instant now, std::optional<StoreProbe>& probe, std::vector<Copyset> copysets);
  bool is_proven(const Copyset& stores) const;
  bool keeps_up(const Copyset& stores) const;
  bool stores_keep_up() const;
  void note_trouble(Instant now);
  /// Those that have taken some worker's part.
  std::vector<Copyset> working_copysets() const;
  void blame(Instant now, Roster stuck);
  std::optional<WorkerId> find_slow_writer(Instant now) const;
  /// The words on which the parts rest.
  std::vector<SyncedCopy> counted() const;
  std::string_view hopeless(Instant now) const;
  /// Whether an alarm may yet doubt the tick, as far as waiting can tell.
  bool may_be_disputed(Instant now);
  Manifest assemble() const;
  /// Adds as much of the manifest as one entry takes. Returns whether that was the last of it.
  bool write_manifest(bool is_checked, Entry& entry);

  const LeaderContext& context_;
  Quarantine& quarantine_;
  const Publisher& publisher_;
  std::optional<UnderWay> current_;
  Instant ordered_at_;
  /// When the writers had both the order and its tick. Their time counts from then.
  Instant workable_at_;
  /// When any copyset last failed to keep up, and when each store's own did.
  Instant stores_troubled_at_ = Instant::min();
  std::map<StoreId, Instant> troubled_at_;
  Instant progressed_at_;
  Instant due_at_;
  /// Since when the order that is due has been waiting for a newer tick.
  std::optional<Instant> put_off_since_;
  Instant wrote_manifest_at_ = Instant::min();
  Instant followed_at_ = due_at_;
  /// When the kept checkpoints are next reviewed.
  Instant expiry_due_at_ = due_at_;
  /// No later entry has an Expiry.
  LogIndex expired_in_ = context_.state().position().index;
  /// When the first checkpoint after the saved one would have been stored, if none had been late.
  Instant owed_at_ = kNever;
  /// When this leader, or this generation, could begin to save.
  Instant began_at_ = due_at_;
  Tick requested_ = kNoTick;
  u32 failures_ = 0;
  /// Whether any of those was for another reason than the loss of a writer.
  bool stores_have_failed_ = false;
  /// The copysets that took a part when a failure may have been the stores' fault. The next attempt is a trial on these
  /// alone.
  std::vector<Copyset> trial_;
  FlappingStores flapping_;
  /// For the rest of the generation, their partners write instead.
  std::set<WorkerId> slow_writers_;
  /// Of the last failure, if writers were stuck.
  std::string blame_;
};

}  // namespace tickgrid::protocol
