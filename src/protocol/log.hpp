// The log in etcd, and the state of a run that follows from it. docs/formats.md describes how it is stored.
#pragma once

#include "protocol/schedule.hpp"

namespace tickgrid {

/// A published tick.
struct TickRecord {
  Tick tick = 0;
  Epoch epoch{};
  Generation generation{};
  bool replay = false;
  Tick saved_tick = kNoTick;
  Tally tally;
  u64 cross_worker = 0;
  u64 moved_bytes = 0;
};

/// Ticks that were published since the entry before, in order, each in the generation that it names.
struct Records {
  std::vector<TickRecord> records;
};

/// A stretch of the log that has left etcd for the stores. Its chunk holds an encoded Archive.
struct ArchiveRef {
  ChunkRef chunk;
  /// It holds the first record of each tick, and the start of each epoch, above the archive before and up to these.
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
};

/// What happens to the older of the two checkpoints that are kept.
enum class Previous : u8 {
  released,  ///< the saved one has all its copies
  restored,  ///< a chunk of the saved one is gone from all its stores, so the previous one, or none, takes its place
};

/// A checkpoint that was saved, until a chunk of it was gone from all its stores. Its files are kept until the run has
/// saved that far again.
struct GivenUp {
  LogIndex order{};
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

  friend bool operator==(const Commanded&, const Commanded&) = default;
};

/// A promise was about to be broken. The run stays halted until all its processes are started again.
struct Alarm {
  std::string reason;
};

/// The horizon may go this far once the entry is witnessed. A new leader cannot know whether etcd has lost the last few
/// entries, but it knows that they sealed nothing beyond the ceiling.
struct Ceiling {
  Tick tick = kNoTick;
};

/// Goes with a Restart. Entries that etcd has lost may have let the ticks through here be published.
struct Replay {
  Tick through = kNoTick;
};

/// A worker has overflowed without reporting this tick, so the generation never publishes it, whatever is sealed.
struct Impasse {
  Tick tick = std::numeric_limits<Tick>::max();
};

/// What a majority of the stores has witnessed, so that etcd cannot lose it unnoticed. Clients are told only this.
struct Witnessed {
  Tick saved_tick = kNoTick;
  u64 inputs = 0;  ///< how many of the schedule's
  Tick ceiling = kNoTick;
  /// The order of the saved tick's checkpoint, since a tick can be saved twice.
  LogIndex checkpoint{};

  /// The lesser of each.
  Witnessed within(const Witnessed& other) const;
  friend bool operator==(const Witnessed&, const Witnessed&) = default;
};

/// A build of the program takes charge of the run. No other may compute its ticks until it has taken over in turn.
struct Build {
  /// Why it was allowed to.
  enum class Basis : u8 {
    first,     ///< it began the run
    verified,  ///< it has computed all the published ticks again, and they were the same
    forced,    ///< the operator said so
  };

  std::string id;
  Tick first_tick = 0;
  Basis basis = Basis::first;
};

/// Room for the tiles that a live input ignites in this tick, and for their messages. Until they exist, no other input
/// is accepted for it.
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
  etcd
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

/// The changes that workers need not hear of. A Manifest saves its tick; a StoreLocation adds or moves a store.
using BookChange = std::variant<Records, Manifest, Previous, ArchiveRef, StoreLocation, Rehome, Retirement, Intent,
                                Commanded, Alarm, Ceiling, Replay, Witnessed, Build, Reservation, RefusedInput,
                                FailedAttempts, SlowMachines, Repartition, Impasse>;

struct Entry {
  LogIndex index{};
  Term term{};
  u64 previous_hash = 0;
  /// Applied first, so that ticks are recorded in their generation before a restart ends it.
  std::vector<BookChange> books;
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

/// What the leader and the gateways know beyond the schedule.
struct Books {
  std::optional<Manifest> saved;
  std::optional<Manifest> previous;
  std::vector<GivenUp> given_up;
  /// The tally of the schedule's recorded tick, against which the next tick's ledger must balance.
  Tally last_tally;
  /// The highest tick with a record, in any generation. A tick is published first, so clients may have later ones.
  Tick highest_recorded = kNoTick;
  /// The highest tick that an earlier generation may have published.
  Tick replay_through = kNoTick;
  /// Fingerprints of the tallies of the ticks up to highest_recorded that a rollback may run again.
  std::vector<u64> originals;
  std::vector<ArchiveRef> archives;
  std::vector<StoreLocation> stores;
  Intent intent = Intent::run;
  Commanded commanded;
  std::string alarm;
  Tick ceiling = kNoTick;
  Witnessed witnessed;
  /// Oldest first. They reach back to the first entry, since a store may return from any time.
  std::vector<Tenure> tenures;
  /// Oldest first. The last is in charge.
  std::vector<Build> builds;
  /// Those for ticks after the saved one.
  std::vector<Reservation> reservations;
  /// The latest, oldest first.
  std::vector<RefusedInput> refused_inputs;
  FailedAttempts failures;
  std::vector<SlowMachine> slow_machines;
  bool owes_repartition = false;
  Impasse impasse;
  /// The tick that the pause or stop in force had named when an impasse came. Nobody has seen it, but the run goes on
  /// to it if there is room.
  Tick promised_rest = kNoTick;
};

struct RunImage {
  LogPosition position;
  ScheduleImage schedule;
  Books books;
};

/// The contents of an archive's chunk. Manifests, which nobody needs again, are left out, and the image has only what
/// its schedule needs to follow the entries.
struct Archive {
  ScheduleImage before;
  std::vector<Entry> entries;
};

u64 fingerprint(const Tally& tally);

/// The log, folded.
class RunState {
 public:
  RunState() = default;
  explicit RunState(RunImage image);
  RunImage image() const;

  /// Throws a Violation unless the entry follows position().
  void apply(const Entry& entry);

  LogPosition position() const { return position_; }
  const Schedule& schedule() const { return schedule_; }
  const Books& books() const { return books_; }

  Tick saved_tick() const { return books_.saved ? books_.saved->tick : kNoTick; }
  LogIndex saved_order() const { return books_.saved ? books_.saved->order : LogIndex{}; }
  /// The last tick that this generation can publish, unless more is sealed.
  Tick last_reachable_tick() const { return std::min(schedule_.horizon(), books_.impasse.tick) - 1; }
  /// What will have been witnessed once position() is.
  Witnessed facts() const { return {saved_tick(), schedule_.inputs().size(), books_.ceiling, saved_order()}; }
  std::span<const Input> witnessed_inputs() const {
    return std::span(schedule_.inputs()).first(books_.witnessed.inputs);
  }
  /// Who wrote the entry, which must not be beyond position().
  Author author_of(LogIndex index) const;
  /// The fingerprint of the tick's first record, if there is one and it is still kept.
  std::optional<u64> original(Tick tick) const;

 private:
  void apply(const BookChange& change);
  void record(const TickRecord& record);
  void save(const Manifest& manifest);
  void restore_previous();
  void remember(const RefusedInput& refused);
  void rehome(const Rehome& rehome);
  void retire(Retirement gone);
  void note_impasse(Impasse impasse);
  void note_restart();

  LogPosition position_;
  Schedule schedule_;
  Books books_;
};

}  // namespace tickgrid
