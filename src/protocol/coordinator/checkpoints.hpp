#pragma once

#include "protocol/coordinator/publisher.hpp"
#include "protocol/coordinator/store_probe.hpp"

namespace tickgrid {

/// Sets of three stores in different failure domains, with each usable store in one. None without a lasting quorum.
/// A store whose machine is in quarantine is used only if there would otherwise be fewer than three, and one that is
/// leaving only if there would otherwise be no quorum.
std::vector<Copyset> choose_copysets(const LeaderContext& context, u32 rotation);

/// With the saving so far in arrears, a machine that holds it up is evicted. If it still has tiles at the deadline, the
/// run rolls back without it, which leaves time to save again within a minute of the fault.
inline constexpr Duration kLongArrears = 15s;
inline constexpr Duration kSavingDeadline = 36s;

/// Orders checkpoints, one at a time, and saves a tick when every part counts and adds up to what was published.
class Checkpoints {
 public:
  /// A new leader cannot finish the checkpoint of the one before, so its first is due at once.
  Checkpoints(const LeaderContext& context, Quarantine& quarantine, const Publisher& publisher, Instant now)
      : context_(context), quarantine_(quarantine), publisher_(publisher), due_at_(now) {}

  void restart(Instant now);
  void observe(const TickRecord& record);
  void add(PartStored part);
  void handle(Instant now, const ChunkAck& ack);
  /// The next checkpoint is ordered at once, unless this tick is saved by then.
  void request(Tick tick) { requested_ = std::max(requested_, tick); }

  /// Adds the manifest to an entry that has its tick's record. Throws a Violation if the parts do not add up.
  void save(Instant now, Entry& entry);
  /// Adds an order, if one is due. If the workers are coming to rest on a tick, it is for that one.
  void order(Instant now, std::optional<Tick> rest_tick, Entry& entry);

  /// Whether the checkpoint under way may still need something of this worker.
  bool awaits(WorkerId worker) const;
  std::set<StoreId> receiving_stores() const;
  /// How long the checkpoint under way has taken.
  Duration age(Instant now) const { return current_ ? now - ordered_at_ : Duration{}; }
  /// For how long a newer tick than the saved one should have been saved. It is 0 unless a checkpoint is under way.
  Duration arrears(Instant now) const { return current_ && now > owed_at_ ? now - owed_at_ : Duration{}; }
  /// Whether the stores have shown, by taking other parts, that they are not what keeps the rest.
  bool stores_are_proven(Instant now) const;
  /// Why nothing is being saved, for the operator. It stands until something is.
  std::string trouble(Instant now) const;
  /// The worker for which the checkpoint under way is waiting, in words for the operator. Empty if there is none.
  std::string describe_wait() const;

 private:
  struct UnderWay {
    CheckpointOrder order;
    /// Known once the tick is published.
    std::optional<Tally> tally;
    Epoch epoch{};
    std::shared_ptr<const Roster> writers;
    std::map<WorkerId, PartStored> parts;
    /// The most chunks that the writers have been known to have stored.
    u64 stored_chunks = 0;
    /// How many of their bytes had arrived when it last made progress.
    u64 arrived_bytes = 0;
    bool is_hurried = false;
    bool is_trial = false;
    /// For as long as writers are stuck.
    std::optional<StoreProbe> probe;
    u32 probes = 0;
  };

  bool can_save_again(Tick tick) const;
  void note_published(const Tally& tally);
  /// Whether a save, or a worker that could otherwise exit, is waiting for the checkpoint under way.
  bool is_waited_for() const;
  /// Gives the same order again, with no time to be spread over.
  void hurry_if_waited_for(Entry& entry);
  void note_progress(Instant now);
  /// The writers that get no answer from their stores, once no other is awaited.
  Roster stuck_writers(Instant now) const;
  void probe_stores(Instant now);
  bool stores_keep_up() const;
  /// Those that have taken some worker's part.
  std::vector<Copyset> working_copysets() const;
  void blame(Instant now, Roster stuck);
  std::string_view hopeless(Instant now) const;
  Manifest assemble() const;

  const LeaderContext& context_;
  Quarantine& quarantine_;
  const Publisher& publisher_;
  std::optional<UnderWay> current_;
  Instant ordered_at_;
  Instant stores_troubled_at_ = Instant::min();
  Instant progressed_at_;
  Instant due_at_;
  /// When the first checkpoint after the saved one would have been stored, if none had been late.
  Instant owed_at_ = kNever;
  Tick requested_ = kNoTick;
  u32 failures_ = 0;
  /// The copysets that took a part when a failure may have been the stores' fault. The next attempt is a trial on these
  /// alone.
  std::vector<Copyset> trial_;
  /// Of the last failure, if writers were stuck.
  std::string blame_;
};

}  // namespace tickgrid
