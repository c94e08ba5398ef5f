// The log in etcd, and the state of a run that follows from it. docs/reference/formats.md describes how it is stored.
#pragma once

#include "protocol/log/schedule.hpp"

namespace tickgrid::protocol {

/// A published tick.
struct TickRecord {
  Tick tick = 0;
  Epoch epoch{};
  Generation generation{};
  bool replay = false;
  Tick saved_tick = kNoTick;
  grid::TickSummary summary;
  u64 cross_worker = 0;
  u64 moved_bytes = 0;
};

/// The ticks on which all replicas have agreed since the previous entry, in order. Each record names its own
/// generation.
struct Records {
  std::vector<TickRecord> records;
};

/// A part of the log that has been moved from etcd to the stores. Its chunk holds an encoded Archive.
struct ArchiveRef {
  ChunkRef chunk;
  /// The archive holds the original record of each tick and the start of each epoch, from the end of the previous
  /// archive up to these.
  Tick last_tick = kNoTick;
  Epoch last_epoch{};
};

/// These chunks now belong on these stores.
struct Rehome {
  struct Chunk {
    ChunkName name;
    std::vector<StoreId> stores;
  };

  std::vector<Chunk> chunks;
};

/// A store that is away, failing or leaving is a witness no more. A chunk of which it may have the last copy still
/// names it, unless the operator has said that its disk is gone for good.
struct Retirement {
  StoreId store{};
  bool is_gone_for_good = false;
  /// It has not asked to leave, so it still belongs to the cluster.
  bool may_return = false;
};

/// How an entry has changed the list of witnesses. A reader of an older log asks the former ones, so nothing counts as
/// witnessed until enough of those have witnessed that entry. It is then logged again, with a quorum of 0.
struct WitnessChange {
  LogIndex entry{};
  /// How many of the former witnesses it takes. Each that is gone for good can mislead no reader, and lowers this.
  u64 quorum = 0;
  std::vector<StoreId> joined;  ///< ascending
  std::vector<StoreLocation> left;

  bool is_pending() const { return quorum > 0; }
};

/// What happens to the older of the two checkpoints that are kept.
enum class Previous : u8 {
  released,  ///< the saved one has all its copies
  restored,  ///< a chunk of the saved one cannot be had, so the previous one, or none, takes its place
};

/// A checkpoint that was saved, until a chunk of it was gone from all its stores. Its files are kept until the run has
/// saved that far again.
struct GivenUp {
  LogIndex order{};
  /// None if it was never announced as saved.
  Tick tick = kNoTick;
};

/// What the operator has asked for.
enum class Intent : u8 { run, pause, stop };

/// The commands that have set the intent.
struct Commanded {
  /// The numbers of the latest, oldest first. A gateway repeats a command to each leader, and only one may obey it.
  std::vector<u64> requests;
  /// The entry that has the last of them.
  LogIndex entry{};
  /// If not 0, the run is paused for this Command::Hold, and for nobody else. A stop puts an id of its own here.
  u64 holder = 0;
  /// If the last was a stop during a start from cold: the processes that were there. That start does not lift it.
  std::vector<Incarnation> launch;
  /// The last was a Command::Suspend of a run that the operator had paused.
  bool keeps_pause = false;
  /// The entry that has the last Command::Repartition. That sets no intent, and so outruns no order that does.
  LogIndex repartition_entry{};

  LogIndex last_order() const { return std::max(entry, repartition_entry); }

  friend bool operator==(const Commanded&, const Commanded&) = default;
};

/// A check has failed, and going on would break one of the guarantees in docs/guarantees.md. The run stays halted until
/// all its processes are started again.
struct Alarm {
  static constexpr Tick kNoDoubt = std::numeric_limits<Tick>::max();

  std::string reason;
  /// This tick and all later ones may be wrong.
  Tick first_in_doubt = kNoDoubt;

  friend bool operator==(const Alarm&, const Alarm&) = default;
};

/// Takes back the records and the checkpoints of this tick and all later ones, which an alarm doubts. The newest
/// checkpoint that is left becomes the saved one.
struct Withdrawal {
  Tick first_tick = 0;
};

/// The horizon may go this far once the entry is witnessed. A new leader cannot know whether etcd has lost the last few
/// entries, but it knows that they sealed nothing beyond the seal limit.
struct SealLimit {
  Tick tick = kNoTick;
};

/// Accompanies a Restart. The ticks through `through` may have been published under entries that etcd has since lost,
/// so they count as replays.
struct Replay {
  Tick through = kNoTick;
};

/// A worker has overflowed without reporting this tick, so the generation never publishes it, whatever is sealed.
struct OverflowedTick {
  Tick tick = std::numeric_limits<Tick>::max();
};

/// What a quorum of the stores has witnessed, so that etcd cannot lose it unnoticed. Clients are told only this.
struct Witnessed {
  Tick saved_tick = kNoTick;
  u64 inputs = 0;  ///< how many of the schedule's inputs
  Tick seal_limit = kNoTick;
  /// The order of the saved tick's checkpoint, since a tick can be saved twice.
  LogIndex checkpoint{};

  /// The lesser of each.
  Witnessed within(const Witnessed& other) const;
  friend bool operator==(const Witnessed&, const Witnessed&) = default;
};

/// Records which build of the program computes the run from now on. No other build may compute a tick until it has such
/// a record of its own.
struct Build {
  /// Why this build was allowed to take over.
  enum class Basis : u8 {
    first,       ///< it began the run
    verified,    ///< it has computed all the published ticks again, and they were the same
    forced,      ///< the operator said so
    recomputed,  ///< it is the same build, after a Withdrawal
  };

  std::string id;
  Tick first_tick = 0;
  Basis basis = Basis::first;
  /// The entry with which a forced build took over. It withdraws the records of the ticks that were not saved, since
  /// the build may compute those differently. Or that of the Withdrawal.
  LogIndex forced_at{};
};

/// Room for the tiles that a live input activates in this tick, and for their messages. Until the tiles exist, this
/// memory is not available to other inputs.
struct Reservation {
  Tick tick = 0;
  u64 bytes = 0;
  /// What an input's cells will have grown by in that tick. Workers that have yet to join may have to hold it.
  u64 growth_bytes = 0;
};

/// An input that was refused. It keeps that answer, since an earlier attempt with its key may still be on its way.
struct RefusedInput {
  u64 hash = 0;  ///< of its key and its JSON
  LogIndex entry{};
  /// Otherwise it is in conflict with the state of the run.
  bool is_invalid = false;
  /// The books keep this only for the latest few.
  std::string reason;

  static constexpr std::size_t kMostReasons = 512;
};

/// How many generations in a row have lost a worker on their way to this tick, which none has published.
struct FailedAttempts {
  Tick tick = kNoTick;
  /// The last of them, and the worker that it lost.
  Generation generation{};
  WorkerId worker{};
  u32 count = 0;

  friend bool operator==(const FailedAttempts&, const FailedAttempts&) = default;
};

enum class SlowCause : u8 {
  link,
  disk,
  processor,
  stores_unreachable,
  workers_unreachable,
  silences,
  leader_unheard,
  reports_lost,
  /// Only in a status. No quarantine follows from it.
  etcd,
  lag
};

/// A machine that is in quarantine.
struct SlowMachine {
  std::string machine;
  /// Set if it concerns only this one of the machine's workers.
  std::optional<WorkerId> worker;
  SlowCause cause{};
  /// How much of its usual load it gets. It is 0 while it is evicted.
  double share = 1;

  friend bool operator==(const SlowMachine&, const SlowMachine&) = default;
};

/// All the machines that are in quarantine, so that a new leader need not find them again.
struct SlowMachines {
  std::vector<SlowMachine> machines;
};

/// Whether the operator has asked for a move that no published tick shows yet.
struct Repartition {
  bool is_owed = false;
};

/// A manifest that would hold up the seals is spread over several entries. Each but the last has one of these, and the
/// last has a Manifest with the rest of the chunks.
struct ManifestPart {
  /// How many chunks come before these. A new leader begins again with 0.
  u64 first = 0;
  std::vector<CheckpointChunk> chunks;
};

/// Where an input stood until an amendment dropped it. It returns there if it is added again.
struct Vacancy {
  Tick tick = 0;
  /// Among the inputs and the vacancies of its tick.
  u64 place = 0;
  u64 hash = 0;  ///< of what its JSON means
};

/// A run whose place has been taken by one with amended inputs.
struct Superseded {
  RunId run{};
  /// The two runs have the same ticks before this one.
  Tick first_changed_tick = 0;
  /// It had come this far, and its successor catches up with that as in a replay.
  Tick last_tick = kNoTick;
  /// The hash of the request, by which a repetition is known.
  u64 amendment = 0;
  /// The tick from which it, or the run that it came of by amendments, had branched.
  std::optional<Tick> branched_from = {};
  /// Its successor has its records of so many ticks, up to that of the origin.
  Tick inherited_records = 0;
  /// Only the last run's are kept, and they include those of the earlier ones. They ascend by tick and place.
  std::vector<Vacancy> vacancies = {};
};

/// The tick of another run from which this one has branched.
struct Origin {
  RunId run{};
  Tick tick = kNoTick;
  /// Oldest first. Unless it is empty, it ends with `run`.
  std::vector<Superseded> superseded = {};
  /// That of the last input which it had bound live, if that is after `tick`. This run binds none earlier, or the two
  /// would swap.
  Tick last_input_tick = kNoTick;
};

/// What a run is given before its first generation. With an origin, the Manifest of that tick follows in the same
/// entry.
struct Founding {
  std::optional<Origin> origin;
  /// In the order of their ticks. Each enters the schedule just before its tick is sealed, so that the schedule stays
  /// in that order and a live input need not wait behind them.
  std::vector<Input> planned_inputs;
  /// Those that computed the origin's tick, and then the one that goes on from it.
  std::vector<Build> builds;
  /// The origin's. Their keys keep their answers.
  std::vector<RefusedInput> refused_inputs;
};

/// What an amended run takes over from before its origin's tick. Both lists are oldest first.
struct Past {
  std::vector<Manifest> kept;
  /// They hold only records, of epoch 0 and generation 0.
  std::vector<ArchiveRef> archives;

  /// Those that have bytes.
  std::vector<ChunkRef> chunks() const;
};

/// Keeps the saved checkpoint for going back to, and gives up older ones to make room for it.
struct Retention {
  std::vector<LogIndex> dropped;
  bool is_brief = false;  ///< see Manifest::is_kept_briefly
};

/// These checkpoints are kept no longer.
struct Expiry {
  std::vector<LogIndex> dropped;
};

/// Whether the ticks are due by the wall clock, as the latest launch has it.
struct FollowsClock {
  bool holds = false;
};

/// The whole cluster is leaving, and nobody who stays can have been overlooked.
struct Parting {
  enum class Stage : u8 {
    none,
    begun,
    /// Everybody is let go, and may have begun to exit, so no worker can call it off.
    final
  };

  Stage stage = Stage::none;
  /// The run's own, as opposed to those that have joined since.
  std::vector<WorkerId> workers;

  friend bool operator==(const Parting&, const Parting&) = default;
};

/// The changes that workers need not hear of. A Manifest saves its tick; a StoreLocation adds or moves a store.
using MetadataChange = std::variant<Records, Manifest, Previous, ArchiveRef, StoreLocation, Rehome, Retirement, Intent,
                                    Commanded, Alarm, SealLimit, Replay, Witnessed, Build, Reservation, RefusedInput,
                                    FailedAttempts, SlowMachines, Repartition, OverflowedTick, ManifestPart, Founding,
                                    Retention, Expiry, WitnessChange, Withdrawal, FollowsClock, Parting>;

struct Entry {
  LogIndex index{};
  Term term{};
  u64 previous_hash = 0;
  /// Applied first, so that ticks are recorded in their generation before a restart ends it.
  std::vector<MetadataChange> metadata;
  std::vector<ScheduleChange> schedule;
  Author author{};
  /// Set if the entry was read in an older format. Its hash is that of the bytes that were stored, which encode() would
  /// not give again.
  std::optional<u64> stored_hash;
};

/// The entries from this one until the next tenure are by one author.
struct Tenure {
  LogIndex first{};
  Author author{};
};

/// A shard has left the roster after stepping this tick, and its log of what it sent has gone with it.
struct Departure {
  ShardId shard{};
  Tick last_tick = 0;
};

/// What the leader and the gateways know beyond the schedule.
struct RunMetadata {
  std::optional<Manifest> saved;
  std::optional<Manifest> previous;
  std::vector<GivenUp> given_up;
  /// The summary of the last recorded tick. The next tick must apply exactly the messages that this one sent.
  grid::TickSummary last_summary;
  /// The highest tick with a record, in any generation. A tick is published first, so clients may have later ones.
  Tick highest_recorded = kNoTick;
  /// The highest tick that an earlier generation may have published.
  Tick replay_through = kNoTick;
  /// Fingerprints of the summaries of the ticks up to highest_recorded that a rollback may run again.
  std::vector<u64> originals;
  std::vector<ArchiveRef> archives;
  std::vector<StoreLocation> stores;
  Intent intent = Intent::run;
  Commanded commanded;
  std::string alarm;
  Tick seal_limit = kNoTick;
  Witnessed witnessed;
  /// Oldest first. They reach back to the first entry, since a store may return from any time.
  std::vector<Tenure> tenures;
  /// Oldest first. The last one is the current build.
  std::vector<Build> builds;
  /// The reservations for ticks after the saved one.
  std::vector<Reservation> reservations;
  /// The latest, oldest first.
  std::vector<RefusedInput> refused_inputs;
  FailedAttempts failures;
  std::vector<SlowMachine> slow_machines;
  bool owes_repartition = false;
  OverflowedTick overflowed_tick;
  /// The tick that the pause or stop in force had named when an impasse came. Nobody has seen it, but the run goes on
  /// to it if there is room.
  Tick promised_rest = kNoTick;
  /// From the ManifestParts since the last manifest.
  std::vector<CheckpointChunk> staged_chunks;
  bool is_founded = false;
  std::optional<Origin> origin;
  /// Those that are not in the schedule yet.
  std::vector<Input> planned_inputs;
  /// Oldest first. The newest may also be the saved one or the previous one.
  std::vector<Manifest> kept;
  /// Those after the saved tick, in this generation.
  std::vector<Departure> departures;
  /// The tick, epoch and summary of this generation's last checkpoint whose tick is recorded. A new leader needs them
  /// to finish it.
  std::optional<TickRecord> checkpoint_record;
  /// Those that a chunk, or the checkpoint under way, named at the last retirement. The run may wait for them.
  std::vector<StoreLocation> retired_stores;
  /// The alarm's.
  Tick first_in_doubt = Alarm::kNoDoubt;
  /// The lasting stores that are retired, but have neither left nor been forgotten.
  std::vector<StoreLocation> absent_stores;
  WitnessChange witness_change;
  FollowsClock follows_clock;
  Parting parting;

  /// All that the stores must hold, each once, newest first.
  std::vector<const Manifest*> checkpoints() const;
  /// The witnesses before a pending `witness_change`, but for those that are gone for good.
  std::vector<const StoreLocation*> former_witnesses() const;
  /// The first tick that this run publishes.
  Tick first_tick() const { return origin ? origin->tick + 1 : 0; }
  bool is_amended() const { return origin && !origin->superseded.empty(); }
  /// The first of which it has a record, whether its own or inherited.
  Tick first_recorded_tick() const;
  /// The first that it, or any run that it supersedes, has published.
  Tick first_published_tick() const;
};

/// Of the records in this entry and before it, a forced build has withdrawn those after the returned tick.
Tick last_standing_tick(std::span<const Build> builds, LogIndex entry);
/// The last tick whose record is to be taken from the archive.
Tick last_standing_tick(std::span<const Build> builds, const ArchiveRef& archive);
/// Whether an alarm or a forced build has taken back the checkpoint's tick since it was ordered.
bool is_withdrawn(std::span<const Build> builds, const Manifest& checkpoint);
/// The entry's records, but for those that were withdrawn.
std::vector<TickRecord> standing_records(std::span<const Build> builds, const Entry& entry);

/// Visits the ChunkRefs of a RunMetadata: the saved tick's, the previous one's, the kept ones', and the archives'.
void for_each_chunk(auto& metadata, auto&& visit) {
  for (auto* manifest : {&metadata.saved, &metadata.previous}) {
    if (!*manifest) continue;
    for (auto& chunk : (*manifest)->chunks) visit(chunk.ref);
  }
  for (auto& kept : metadata.kept) {
    for (auto& chunk : kept.chunks) visit(chunk.ref);
  }
  for (auto& archive : metadata.archives) visit(archive.chunk);
}

struct RunImage {
  LogPosition position;
  ScheduleImage schedule;
  RunMetadata metadata;
};

/// The contents of an archive's chunk. Manifests, which nobody needs again, are left out, and the image has only what
/// its schedule needs to follow the entries.
struct Archive {
  ScheduleImage before;
  std::vector<Entry> entries;
};

u64 fingerprint(const grid::TickSummary& summary);

/// Sorts inputs by their ticks, and gives them keys that no client can send.
std::vector<Input> plan_inputs(std::vector<Input> inputs);
bool is_planned(const Input& input);
/// The key with which a client sent the input, to this run or to one from which it has branched. Empty if none did.
std::string_view clients_key(const Input& input);
/// As in RefusedInput.
u64 hash_of_input(std::string_view key, std::string_view json);

/// The state that results from applying the log's entries in order.
class RunState {
 public:
  RunState() = default;
  explicit RunState(RunImage image);
  RunImage image() const;

  /// Throws a Violation unless the entry follows position().
  void apply(const Entry& entry);

  LogPosition position() const { return position_; }
  const Schedule& schedule() const { return schedule_; }
  const RunMetadata& metadata() const { return metadata_; }

  Tick saved_tick() const { return metadata_.saved ? metadata_.saved->tick : kNoTick; }
  LogIndex saved_order() const { return metadata_.saved ? metadata_.saved->order : LogIndex{}; }
  /// The last tick that this generation can publish, unless more is sealed.
  Tick last_reachable_tick() const { return std::min(schedule_.horizon(), metadata_.overflowed_tick.tick) - 1; }
  /// The highest tick that any generation has been able to publish. A client may have seen it, even without a record.
  Tick highest_runnable() const { return std::max(metadata_.replay_through, last_reachable_tick()); }
  /// The same, even if etcd has lost later entries. It changes far less often.
  Tick last_possible_tick() const;
  /// What will have been witnessed once position() is.
  Witnessed facts() const { return {saved_tick(), schedule_.inputs().size(), metadata_.seal_limit, saved_order()}; }
  std::span<const Input> witnessed_inputs() const {
    return std::span(schedule_.inputs()).first(metadata_.witnessed.inputs);
  }
  /// The planned inputs that follow those.
  std::vector<Input> inputs_to_come() const;
  /// Who wrote the entry, which must not be beyond position().
  Author author_of(LogIndex index) const;
  /// The fingerprint of the tick's first record, if there is one and it is still kept.
  std::optional<u64> original(Tick tick) const;

 private:
  void apply(const MetadataChange& change);
  void record(const TickRecord& record);
  void take_over(const Build& build);
  void withdraw(Tick first_tick);
  void stage(const ManifestPart& part);
  void save(const Manifest& manifest);
  void restore_previous();
  void found(const Founding& founding);
  void retain(const Retention& retention);
  void drop_kept(std::span<const LogIndex> orders);
  void remember(const RefusedInput& refused);
  void rehome(const Rehome& rehome);
  void retire(Retirement gone);
  void note_overflowed_tick(OverflowedTick overflowed_tick);
  void note_restart();
  void note_order(const CheckpointOrder& order);

  LogPosition position_;
  Schedule schedule_;
  RunMetadata metadata_;
};

}  // namespace tickgrid::protocol
