// All the messages that processes send to each other.
//
// A link delivers in order while it lasts, and tells the sender when it has broken. Nothing more is assumed: any
// message may be lost, repeated, or arrive a generation late, and each is safe to handle when it does.
#pragma once

#include <variant>

#include "base/bytes.hpp"
#include "grid/windows/window.hpp"
#include "protocol/halt_reason.hpp"
#include "protocol/log/log.hpp"
#include "protocol/routing/messages.hpp"

namespace tickgrid::protocol {

// ---- Worker to worker ----

/// What an end-of-tick marker carries so that its transit can be timed. See LinkMeter.
struct MarkerStamp {
  Duration sent_at{};  ///< by the sender's clock
  /// The apparent transit time of the last marker in the other direction: its arrival by this sender's clock, less its
  /// `sent_at`.
  std::optional<Duration> echo;
};

/// Of a small frame that travels inside markers, by way of a forwarder. It holds all that one shard sends another in
/// one tick. See partition/forwarding.hpp.
struct SubframeHeader {
  ShardId from{};
  ShardId to{};
  u64 bytes = 0;
  u64 weight = 0;
};

/// Part of what one shard sends another in one tick: messages, and tiles that change owner.
struct Frame {
  Generation generation{};
  Epoch epoch{};  ///< of tick+1, by whose table it is addressed
  Tick tick = 0;
  WorkerId sender{};
  u32 sequence = 0;
  /// The end-of-tick marker: the sender has sent frames 0 .. sequence, and will send no more.
  bool last = false;
  bool ships_tiles = false;
  /// Those of its subframes come last, in their order. Messages may be tight: see grid/messages/tight.hpp.
  Bytes batches;
  std::optional<MarkerStamp> stamp;
  ShardId shard{};  ///< the sender's
  /// Set only in a marker. A subframe whose `from` is this marker's `shard` is on its first hop, and the receiver must
  /// forward it. Any other is on its second hop, and is for the receiver itself.
  std::vector<SubframeHeader> subframes;
  /// The process at a lost worker's address may have another shard before all senders have heard of that.
  ShardId to{};
  /// Of its own batches, without its subframes. See grid::WeighedBatches.
  u64 weight = 0;
};

/// A worker sends its markers when it has stepped. If it is a forwarder, those for its group follow in a second hop.
enum class Hop : u8 { first, second };

/// From a replica to its partner, after the markers of each hop.
struct TickFinished {
  Generation generation{};
  Tick tick = 0;
  WorkerId sender{};
  Hop hop = Hop::first;
};

/// Asks a replica on the other side for its frames of this tick and the next few.
struct FrameRequest {
  Generation generation{};
  Tick tick = 0;
  WorkerId sender{};
};

/// Acknowledges a frame that ships tiles. It serves only to measure the link's speed.
struct Receipt {
  Generation generation{};
  Tick tick = 0;
  WorkerId receiver{};
};

/// Tiles that were shipped in an earlier tick, and how long they took to arrive.
struct Delivery {
  Tick tick = 0;
  WorkerId target{};
  u64 bytes = 0;
  Duration took{};
  ShardId target_shard{};
  u64 blank_bytes = 0;  ///< the part of `bytes` that their sparse form left out
};

/// The transit times of two markers, one each way, added up.
struct RoundTrip {
  WorkerId peer{};
  Duration took{};
};

/// A worker's frames to and from other machines since its last report.
struct LinkUse {
  u64 bytes = 0;  ///< in the busier direction
  RoundTrip slowest;
  /// The longest round trip to any other machine than the slowest's.
  Duration second_slowest{};
  /// The part of `bytes` that went to or came from the slowest's machine.
  u64 bytes_with_slowest = 0;
  /// What it sent besides, of a checkpoint that lags or presses. Frames that wait behind those are no sign of a slow
  /// link.
  u64 overdue_bytes = 0;
};

/// How one tick went for one worker.
struct WorkerTick {
  WorkerId worker{};
  u64 cells = 0;
  u64 memory_bytes = 0;
  Duration busy{};
  /// When it began and finished, measured from when the tick was due to be published or, in an unpaced run, from when
  /// it finished the tick before. They are negative while it is ahead.
  Duration began{};
  Duration finished{};
  /// What it was still waiting for when it could otherwise have begun.
  enum class Wait : u8 { nothing, neighbour, seal, inputs, replica } waited_for = Wait::nothing;
  WorkerId neighbour{};  ///< the one whose marker came last
  std::vector<Delivery> deliveries;
  /// Two parts of `busy`, as means over its threads: the time for which a thread had tiles to step but was descheduled,
  /// and the time for which it was stepping them.
  Duration stolen{};
  Duration work{};
  LinkUse link;
  ShardId shard{};
  /// A crew has stepped the tick in this worker's place, and the leader has added up their results.
  bool is_rebuilt = false;

  bool is_by(const Member& member) const { return worker == member.id && !is_rebuilt; }
  bool is_by_same(const WorkerTick& other) const { return worker == other.worker && is_rebuilt == other.is_rebuilt; }
};

/// What a worker holds, for a gateway that has no WorkerTick to tell it.
struct WorkerFigures {
  WorkerId worker{};
  u64 cells = 0;
  u64 memory_bytes = 0;
  Duration busy{};  ///< in its last tick; 0 if it has only loaded one
};

/// A sum over ranges that equals that of kAllKeys only if they cover every key exactly once.
struct Coverage {
  u64 keys = 0;
  u64 hash = 0;

  friend bool operator==(Coverage, Coverage) = default;
};

/// What a shard has computed in one tick. It is the same for both replicas.
struct ShardResult {
  grid::TickSummary summary;
  Coverage coverage;
  /// The digest of the tiles that the tick began with. It reveals a shipped or loaded tile that was lost or duplicated,
  /// as the ledger does for messages.
  u64 inherited_digest = 0;
  u64 cross_worker = 0;
  u64 moved_bytes = 0;

  friend bool operator==(const ShardResult&, const ShardResult&) = default;
};

struct ReplicaReport {
  ShardResult result;
  WorkerTick timing;
};

/// The log's last order, and whether the run goes on. Every resume raises it, and so does a start that lifts a stop.
struct OrderMark {
  LogIndex entry{};
  bool runs = true;

  friend auto operator<=>(OrderMark, OrderMark) = default;
};

/// When a paced run's ticks are due, in a form that needs no common clock: when this was sent, tick 0 had been due for
/// `elapsed`.
struct Pace {
  LogIndex id{};  ///< a pace of a later term replaces this one, and so does one with a higher id
  Duration elapsed{};
  Duration period{};
  /// This pace began with this tick. Earlier ticks are replays, and are all due together with it.
  Tick first_tick = 0;
  Term term{};  ///< in which it began
  /// It is void once the log has a later order, unless a leader that has seen that order renews it.
  OrderMark order;
};

/// One tick's reports from a branch of the tree. It goes to the parent or, from the top level, to the leader and the
/// gateways.
struct Report {
  Generation generation{};
  Tick tick = 0;
  WorkerId sender{};
  std::vector<ReplicaReport> replicas;
  /// From the top level. Whoever has a tick so knows when it is due, even if it has heard nothing else lately.
  std::optional<Pace> pace;
};

struct ProfileReport {
  Generation generation{};
  Tick tick = 0;
  partition::Profile profile;
  WorkerId sender{};
};

/// It has no effect, but sending it makes the link, or keeps it from being closed as idle.
struct Ping {};

/// Asks a worker to forward a message. The link between two machines can stall for a second while their other links
/// work.
struct Relay {
  Address to;
  std::variant<Frame, Report, ProfileReport> message;
};

// ---- Worker and coordinator ----

struct ScheduleEntry {
  LogPosition position;
  std::vector<ScheduleChange> changes;
  u64 previous_hash = 0;
};

/// The changes to the schedule that a worker has not received yet.
struct ScheduleDelta {
  /// If present, the schedule at `image_position`, for a worker that is too far behind for updates.
  std::optional<ScheduleImage> image;
  LogPosition image_position;
  std::vector<ScheduleEntry> entries;
};

/// From the leader, down the tree or directly.
struct ScheduleUpdate {
  Term term{};
  Address leader;
  /// An encoded ScheduleDelta. It may hold every input of the run, so all the copies of a schedule update share it.
  Bytes delta;
  bool paced = false;
  std::optional<Pace> pace;
  /// How long before it is due a tick may be stepped.
  Duration lead{};
  Tick sample_every = 1;
  /// The whole grid's MemoryBudget::message_share(), if it is known.
  std::optional<double> message_share;
  /// What the run's inputs take in each worker, with those that are planned and not in the schedule yet.
  u64 input_memory_bytes = 0;
  bool pass_down = false;
  /// The machines that are evicted because their links are full. The hand-over needs all that such a link can carry.
  std::vector<std::string> slow_links;
  /// Set if lost shards are rebuilt. Workers then keep what they have sent since this tick.
  std::optional<Tick> saved_tick;
  /// The gateways to which workers send their reports, so that ticks can be published while there is no leader.
  /// It is empty in an unpaced run.
  std::vector<Address> gateways;
};

/// What a worker is doing or waiting for. If the tick stands still, the leader shows the operator the activity of the
/// worker that is furthest behind.
struct Activity {
  /// It has sent all its frames and its report for the ticks through this one.
  Tick stepped = kNoTick;
  /// Completes "worker 3 ...". If the worker is waiting, it says for whom and for what.
  std::string text = "has not taken up its ranges";
  /// Whether it is waiting for data that should come at once, rather than for its own work or for the schedule.
  bool is_blocked = false;
  /// Whose data that is, if it is the stores' or other workers'.
  bool awaits_stores = false;
  std::vector<WorkerId> awaited_workers;
  bool awaits_pages = false;
  /// It rises whenever a store answers, a request for pages is answered, or a frame comes that is not a repeat.
  u64 received = 0;
  /// Its children in the tree, if it has stepped a tick and cannot pass the report on without theirs.
  std::vector<WorkerId> awaited_reporters;
  /// The data is to come from a forwarder, which may itself be waiting for it.
  bool awaits_forwarder = false;
  /// It has passed on the frames of others for the ticks through this one.
  Tick forwarded = stepped;

  /// Whether it has sent what a worker that waits for it needs. Until then the path between them is not to blame.
  bool has_sent_to(const Activity& waiter) const {
    return (waiter.awaits_forwarder ? forwarded : stepped) >= waiter.stepped;
  }
};

/// What a worker could give to the rebuilding of another's shard.
struct RebuildMeans {
  /// Its log has all that it has sent after this tick.
  Tick log_lacks_through = std::numeric_limits<Tick>::max();
  /// The first tick that it has stepped. It knows no earlier tables.
  Tick first_tick = 0;
  u64 room_bytes = 0;
  /// How much of their stepping time its threads have lately been kept from a processor.
  u8 preempted_percent = 0;
  /// It has stepped on without the subframes that these workers were to send or to forward, so only a crew can go on
  /// in their places.
  std::vector<Incarnation> passed_over;
};

/// What a worker without a shard, which could hold these tiles, has for a replay: the room of both their copies.
constexpr u64 idle_room_bytes(u64 tile_bytes, bool is_uploading) { return is_uploading ? tile_bytes : 2 * tile_bytes; }

/// To every coordinator, four times a second, and to the leader at once when there is news.
struct WorkerHeartbeat {
  Member member;
  /// The bytes of tiles that it may be given, and that it holds.
  u64 capacity_bytes = 0;
  u64 tile_bytes = 0;
  /// How much more of its capacity the latest tick's messages took.
  u64 message_load_bytes = 0;
  /// See MemoryBudget::message_share(). Its capacity allows for that many messages.
  double message_share = 0;
  /// The most memory that it can ever give to the run's inputs.
  u64 most_input_bytes = 0;
  Term term{};
  LogPosition position;
  bool missed_update = false;
  Generation generation{};
  enum class Phase : u8 { idle, loading, stepping } phase = Phase::idle;
  /// The last tick of which it has held the whole state of its ranges, messages included.
  std::optional<Tick> whole_tick;
  std::optional<Pace> pace;
  /// It has dialled the other machines, so that no tick would wait for its links if it joined.
  bool links_ready = false;
  bool leaving = false;
  bool uploading = false;
  /// The latest checkpoint that it has begun, how many chunks of its part count so far, and how many of its bytes have
  /// reached a quorum of their stores.
  LogIndex latest_order{};
  u32 stored_chunks = 0;
  u64 arrived_bytes = 0;
  /// The checkpoint for which its stores have long been silent, if any.
  LogIndex stuck_order{};
  /// Once the time over which its part was to be spread is over, an upload either keeps the pace of its floor while it
  /// yields to the ticks, or lags behind even that. See UploadFloor.
  bool upload_yields = false;
  bool upload_lags = false;
  /// The messages that it keeps for a rebuild are near their budget, and only a save makes room.
  bool needs_save = false;
  Activity activity;
  /// The lanes on which it has lately had LinkReceiving.
  std::vector<Lane> receiving_lanes;
  /// A violation or an error of the model, in `generation`.
  std::string alarm;
  /// While loading: whether it needs a fresh LoadOrder, and whether all stores of some chunk deny having it.
  bool needs_load_order = false;
  bool chunk_lost = false;
  /// Set if the tick after `whole_tick` does not fit in its memory. This is the load that the tick would add. None of
  /// it has been timed, so each range's cost is given as its bytes of tiles.
  std::optional<std::vector<RangeLoad>> overflow;
  /// It has no room to keep more frames for the replicas that are behind, and is waiting for them.
  bool waits_for_replicas = false;
  /// Its part of `latest_order` is stored, and it has said so.
  bool part_stored = false;
  RebuildMeans rebuild_means;
  /// The log has given it ranges of a lost worker, and it does not hold them.
  bool lacks_inheritance = false;
  /// Numbers its heartbeats, since those that go through an aggregator can arrive out of order.
  u64 sequence = 0;
  /// The first tick that it will then never report. It has reported one that it has stepped, but cannot hold whole.
  OverflowedTick overflowed_tick;
  WorkerFigures figures;
  /// What its machine's host has lately taken, for each second that the machine ran.
  double steal_ratio = 0;
  /// The date and time on its machine, since 1970.
  std::optional<Duration> wall_time;

  bool is_receiving(Lane lane) const { return std::ranges::count(receiving_lanes, lane) > 0; }
};

/// Asks a worker for a heartbeat at once. A rollback waits until it knows which workers are alive.
struct HeartbeatRequest {
  /// The answer must not take an aggregator, whose silence would pass for the worker's.
  bool is_direct = false;
};

struct LoadOrder {
  Generation generation{};
  std::vector<ChunkRef> chunks;
  std::vector<StoreLocation> stores;
  /// The stores that the leader has not heard lately, as when a store was lost together with a worker.
  std::vector<StoreId> silent_stores;
};

/// A store's word that it has synced a chunk. It does not bind the store's next process, which may have another disk.
struct SyncedCopy {
  StoreId store{};
  Incarnation process{};

  friend bool operator==(const SyncedCopy&, const SyncedCopy&) = default;
};

/// Every chunk of this worker's part of a checkpoint is durable.
struct PartStored {
  LogIndex order{};
  WorkerId worker{};
  std::vector<CheckpointChunk> chunks;
  /// The digest of the chunks' tiles and the ledger of their messages. The leader checks both against the published
  /// tick.
  u64 digest = 0;
  grid::Ledger pending;
  /// The words on which the chunks' quorums rest.
  std::vector<SyncedCopy> synced;
};

/// The leader has not received a worker's PartStored, which may have been lost, or have gone to an earlier leader.
struct PartRequest {};

/// The leader asks a worker to drain, and later tells it, or a store that is leaving, that it may exit.
struct Leave {
  Incarnation incarnation{};
  /// The sender's term. A worker that has heard of a later one ignores this, since the new leader may count on it.
  Term term{};
  bool now = false;
};

/// From the leader to an evicted worker, which sends it back. It tests the worker's link without risking a tick.
struct Probe {
  u64 id = 0;
  Bytes padding;
};

/// Goes from the leader to a worker, on to `far_end` if there is one, and back the same way.
struct PathProbe {
  u64 id = 0;
  bool is_for_stores = false;
  Address far_end;
  Address leader;
  bool is_echo = false;
  std::string padding;
};

/// To any coordinator or PageMirror, for pages of the model's imported data. Each gets a reply of its own.
struct PageRequest {
  std::vector<PageNumber> numbers;
  /// For a mirror: the rest of the way, which ends with a coordinator.
  std::vector<Address> upstream;
};

struct PageReply {
  PageNumber number = 0;
  Bytes packed;  ///< empty if that machine lacks the pages
};

// ---- Rebuilding a shard ----

/// One attempt. A later one puts an end to all before it.
struct RebuildId {
  Term term{};
  u64 number = 0;

  friend auto operator<=>(RebuildId, RebuildId) = default;
};

struct CrewMember {
  WorkerId id{};
  Address address;
};

/// It holds until the next one's first tick.
struct PastTable {
  Tick first_tick = 0;
  partition::Table table;
};

/// From the leader to all that take part, and again to each until it is done. The crew loads what the `replayed` shards
/// held after `saved_tick`, and steps that through `last_tick` with what all other shards had sent them. That touches
/// no live tick. It then steps the sealed ticks in place of the `lost` workers, and keeps their tiles.
struct RebuildOrder {
  RebuildId id;
  Generation generation{};
  /// A worker obeys once it has the log this far.
  LogIndex entry{};
  /// That of the checkpoint under way, if the replayed shards have stored their parts of it.
  Tick saved_tick = kNoTick;
  Tick last_tick = kNoTick;
  /// The last tick that is sealed. It is set once the replay of `last_tick` has proved right.
  std::optional<Tick> rest_tick;
  Roster lost;
  /// Ascending: their shards, and any others whose logs are missing.
  std::vector<ShardId> replayed;
  /// An order without a crew only ends the attempts before it.
  std::vector<CrewMember> crew;
  /// The first key of each window, ascending from 0. The members take the windows in turn. Some may be empty.
  std::vector<TileKey> windows;
  /// Only for a member of the crew whose log does not go back so far: those after `saved_tick`, through `last_tick`.
  std::vector<PastTable> tables;

  /// Nothing is lost. The crew replays the whole grid as one shard, by `tables` alone, and only reports its summary.
  bool is_check() const { return lost.empty(); }
  bool replays(ShardId shard) const { return std::ranges::binary_search(replayed, shard); }
  /// The rest only send their logs, and step on.
  bool has_in_crew(WorkerId worker) const { return std::ranges::count(crew, worker, &CrewMember::id) > 0; }
  /// A member steps each lost shard by itself, in the group that has its place in `lost`, since a survivor may have
  /// the frames of one and lack those of another. The other replayed shards make up one more group.
  u32 groups() const { return u32(lost.size()) + 1; }
  /// The group that takes what is sent to the shard in this tick, unless only the shard's own worker does.
  std::optional<u32> group_of(ShardId shard, Tick sent_in) const {
    const auto place = u32(std::ranges::find(lost, shard, &Member::shard) - lost.begin());
    return place < lost.size() || (sent_in <= last_tick && replays(shard)) ? std::optional(place) : std::nullopt;
  }
  /// Calls visit(range, owner, member) for each run of the `keys` that has one owner and lies in one window.
  void cut(const partition::Table& table, Range keys, auto&& visit) const {
    while (!keys.empty()) {
      const std::size_t row = table.row_at(keys.from);
      const std::size_t window = window_at(keys.from);
      const Range run{keys.from, std::min({keys.end, table.range_of(row).end, end_of(window)})};
      visit(run, table.rows[row].worker, member_of(window));
      keys.from = run.end;
    }
  }
  std::size_t window_at(TileKey key) const { return std::ranges::upper_bound(windows, key) - windows.begin() - 1; }
  u32 member_of(std::size_t window) const { return u32(window % crew.size()); }
  TileKey end_of(std::size_t window) const { return window + 1 < windows.size() ? windows[window + 1] : grid::kEndKey; }
};

/// To the leader, in answer to each order, and whenever there is news.
struct RebuildProgress {
  RebuildId id;
  Incarnation worker{};
  /// It rises for as long as the worker is getting anywhere.
  u64 steps = 0;
  /// It needs a ReplayChunks for these.
  Ranges unloaded;
  /// What it has logged and replayed of the order's last tick, added up.
  std::optional<grid::TickSummary> summary;
  bool knows_rest_tick = false;
  /// From a member of the crew: its part of each lost shard, for each later tick that it has stepped.
  std::vector<std::vector<ShardResult>> results;
  /// It holds the rest tick whole, with all that it is to keep.
  bool is_done = false;
  /// Completes "worker 3 ...".
  std::string failure;
  bool may_try_again = false;
  /// For a member of the crew: the last tick that it has begun to replay, and how long it has spent on each phase.
  Tick replaying = kNoTick;
  Duration loading_took{};
  Duration replaying_took{};
  /// The places of the other members whose exchange it has not heard at all.
  std::vector<u32> unheard_members;
};

struct ReplayChunks {
  RebuildId id;
  LoadOrder order;
  /// One for each of its chunks.
  Ranges ranges;
};

/// The next part of a stream. If a link breaks, except at its first use, the attempt fails.
struct ReplayPart {
  enum class Stream : u8 {
    log,       ///< from a shard to a member of the crew
    exchange,  ///< between members
    output,    ///< from a member to a survivor, in place of a lost shard's frames
    pace,      ///< from a member to a shard that has more of its log to send: `through` is the tick that has begun
  };
  /// Some batches that were sent in this tick, to this group or, in an output, by it.
  struct Piece {
    Tick tick = 0;
    u32 group = 0;
    u64 offset = 0;
    u64 bytes = 0;
    u64 weight = 0;  ///< see grid::WeighedBatches
  };

  RebuildId id;
  Stream stream{};
  u32 sender = 0;  ///< the shard, or the place in the crew
  u64 sequence = 0;
  /// The stream has now brought all that it has for the ticks through this one, even if that is nothing.
  Tick through = std::numeric_limits<Tick>::min();
  std::vector<Piece> pieces;
  Bytes batches;
};

// ---- Stores ----

/// A chunk that a store should hold, and cannot vouch for.
struct Shortfall {
  enum class Cause : u8 { unchecked, unreadable, absent };

  ChunkName name;
  Cause cause{};
};

/// To every coordinator, four times a second, and to the leader at once when `witnessed` advances on request.
struct StoreHeartbeat {
  StoreLocation location;
  Incarnation incarnation{};
  /// The furthest log position that it has synced to its disk. etcd must never be behind it.
  LogPosition witnessed;
  /// The ChunkAssignment that it follows, and how many of those chunks it does not hold yet.
  LogIndex assignment{};
  u64 missing_chunks = 0;
  /// Why it cannot write just now, such as a full disk. Empty if it can.
  std::string problem;
  /// For how long its oldest request to the disk has been waiting, to within a heartbeat.
  Duration disk_backlog{};
  /// The chunks that `missing_chunks` counts.
  std::vector<Shortfall> shortfalls;
  /// The last ChunkAssignment::inspection that it has begun. What it has not read again since is unchecked.
  u64 inspection = 0;
  /// It has been asked to drain, and waits for a Leave.
  bool leaving = false;
  /// Of `witnessed`.
  Provenance provenance;
  /// It has caught up with a leader, or its supervisor knows its disk. Otherwise it may lack what it once witnessed.
  bool is_current = false;
  /// The number of the RollCall that it answers, if any.
  u64 roll_call = 0;
  /// Its disk is not known to hold the Essentials of `witnessed`, so it can contradict a log but not witness one.
  bool lacks_essentials = false;
  bool keeps_catalogue = false;
  u64 sequence = 0;  ///< as in a WorkerHeartbeat
  /// It is not current, and its folder is known to be a copy.
  bool is_copy = false;
  /// Some of the chunks of which it has a file, though they are not assigned to it.
  std::vector<ChunkName> unassigned;
  /// How many bytes of chunks this process has taken in, from writers and from other stores.
  u64 taken_bytes = 0;
  /// As in its last DiskResult. The first is as large as can be while files may be about to go.
  u64 free_bytes = std::numeric_limits<u64>::max();
  u64 last_free_bytes = std::numeric_limits<u64>::max();
  std::optional<Duration> wall_time;  ///< as in a WorkerHeartbeat
  /// As in a GatewayHeartbeat, since the gateways may restart together with the leader.
  Tick saved_tick = kNoTick;
  Duration saved_age{};
};

/// Asks a store for a heartbeat at once. Any other may have been on its way since before the leader was cut off.
struct RollCall {
  u64 number = 0;
  /// The leader is waiting, so an aggregator must not hold the answer back.
  bool urgent = true;
};

/// What a store keeps of the log, each as the hash of the last piece of a chain (essentials.hpp), or 0 for none.
struct Essentials {
  u64 inputs = 0;
  u64 lineage = 0;
  /// The catalogue, which only a few stores keep: the History, and the manifests of the two checkpoints.
  u64 history = 0;
  u64 saved = 0;
  u64 previous = 0;
  /// Not a chain. Every store keeps it, so that a catalogue is known to be old even if all of its keepers' disks are.
  Tick saved_tick = kNoTick;
  u64 refusals = 0;
  /// In the catalogue: those of the saved ticks that no archive has yet.
  u64 records = 0;
  /// These are no chains either. See Excerpt.
  Tick last_possible_tick = kNoTick;
  u64 is_paused = 0;

  /// What a build before storage version 15 keeps.
  Essentials plain() const { return {inputs, lineage, history, saved, previous, saved_tick}; }
  /// The last piece of each, the inputs' first.
  std::array<u64, 7> chains() const { return {inputs, lineage, refusals, history, saved, previous, records}; }
  friend bool operator==(const Essentials&, const Essentials&) = default;
};

/// From the leader to a store. Unless it is urgent, a store syncs it within a heartbeat or so.
struct Witness {
  LogPosition position;
  bool urgent = false;
  Provenance provenance;
  /// The process whose own witness the leader has checked. Another may hold evidence that this would overwrite.
  Incarnation store{};
  /// The sender still led after that process had started, so the position covers all that its disk may have forgotten.
  bool is_current = false;
  /// Of the log up to `position`. The store syncs these first.
  Essentials essentials;
  /// The tick that clients are told is saved, and the highest that has a record.
  Tick saved_tick = kNoTick;
  Tick recorded_tick = kNoTick;
};

/// To the sender of a Witness, for a piece of its essentials. There is no answer if it no longer has that.
struct PieceRequest {
  StoreId store{};
  u64 hash = 0;
  /// A piece that the store has, and with which the other may begin.
  u64 known_hash = 0;
  u64 known_bytes = 0;
};

struct PieceReply {
  u64 hash = 0;
  /// If not 0, `bytes` follow those of this piece.
  u64 goes_on_from = 0;
  Bytes bytes;
};

/// What a store should hold. It states only facts from the log, so a stale assignment does no harm. The last witnessed
/// checkpoint is always in `live`.
struct ChunkAssignment {
  LogIndex version{};
  /// The store fetches from the others any of these that it lacks or finds damaged.
  std::vector<ChunkRef> chunks;
  std::vector<StoreLocation> stores;
  /// Checkpoints that were ordered before `dead_before` and are not in `live` will never be read again.
  LogIndex dead_before{};
  std::vector<LogIndex> live;
  /// Each time that this rises, the store reads its chunks of checkpoints again before it vouches for them.
  u64 inspection = 0;
  /// A store follows it only after a Witness of this run.
  RunId run{};
  /// The stores on machines that are in quarantine. The ticks need all of a slow link, so repairs avoid them.
  std::vector<StoreId> slow_stores;
  /// Of the store's unassigned chunks, those that have all their copies elsewhere. It deletes them.
  std::vector<ChunkName> surplus;
};

/// Some bytes of a chunk on their way to a store, or on their way from one in answer to a ChunkRequest.
struct ChunkPart {
  ChunkName name;
  u64 size = 0;
  u64 hash = 0;
  u64 offset = 0;
  Bytes bytes;
};

/// Acknowledges a ChunkPart. The store has the chunk's first `received` bytes in memory, or has synced the chunk, or
/// has failed to.
struct ChunkAck {
  enum class State : u8 { receiving, synced, failed };

  ChunkName name;
  StoreId store{};
  State state = State::receiving;
  u64 received = 0;
  u64 hash = 0;
  Incarnation process{};  ///< the store's
};

struct ChunkRequest {
  ChunkName name;
  u64 hash = 0;
  u64 offset = 0;
  u64 length = 0;
};

/// The store has no such chunk, or only a damaged one.
struct ChunkMissing {
  ChunkName name;
  StoreId store{};
  /// Or else its disk has failed to read the file, which may yet be sound.
  bool unreadable = false;
};

// ---- Aggregators ----

/// An encoded Message, which an aggregator passes on unread.
struct WrappedMessage {
  std::string head;
  std::string body;
};

/// From a worker or a store, in place of a message to a coordinator.
struct ToAggregator {
  Address coordinator;  ///< empty for all of them
  bool urgent = false;
  WrappedMessage message;
};

/// From an aggregator to a coordinator.
struct HeartbeatBatch {
  struct Item {
    Address from;
    /// For how long the aggregator has held it.
    Duration age{};
    WrappedMessage message;
  };

  std::vector<Item> items;
};

/// From a coordinator to an aggregator. Even an empty reply shows that batches are getting through.
struct BatchReply {
  struct Item {
    Address to;
    WrappedMessage message;
    /// The spares of one aggregator mostly lack the same entries.
    std::vector<Address> also_to;
  };

  std::vector<Item> items;
  /// The processes that should use this aggregator from now on.
  std::vector<Address> invited;
};

/// From an aggregator to a worker or a store.
struct FromAggregator {
  /// The coordinators that have lately answered the aggregator.
  std::vector<Address> reached;
  /// The coordinator that sends the invitation or the messages, if there are any.
  Address origin;
  bool invites = false;
  std::vector<WrappedMessage> messages;
};

// ---- Gateways ----

/// To every coordinator, four times a second, and to the leader at once after a gap in its log update.
struct GatewayHeartbeat {
  Incarnation incarnation{};
  LogPosition position;
  Term term{};
  /// Rises whenever the gateway needs to know that its log is up to date.
  u64 question = 0;
  /// It has not seen the current tick computed.
  bool lacks_figures = false;
  /// The checkpoints that its clients are copying. The stores keep their files, even once the log has let go of them.
  std::vector<LogIndex> pinned_checkpoints;
  /// It has compared all that it has seen with the log's records through this tick.
  Tick compared = kNoTick;
  /// It has found a difference, and the leader has yet to take its alarm.
  bool owes_alarm = false;
  /// For how long it has known of a tick after the saved one. A new leader has not seen that tick being published.
  Tick saved_tick = kNoTick;
  Duration saved_age{};
};

enum class RunPhase : u8 { starting, running, recovering, halted, finished };

/// What the stores say of a leader's log. Gateways are sent none of it unless it is confirmed.
enum class LogCredit : u8 { confirmed, unconfirmed, contradicted };

/// Whether the run is over, which the leader alone decides. It is in the status, and is the answer to an AskEnding.
struct Ending {
  /// It is `undecided` between going on and being over, while the whole cluster leaves, and if nobody leads.
  enum class Kind : u8 { goes_on, stopped, finished, undecided };
  /// Which workers are leaving. If all are, they have nowhere to drain to, and the leader saves the run instead.
  /// After that it is `all_and_saved` while their stores can still hand over their chunks. If too few stores stay for
  /// that, the run is first brought to rest, and `everybody` says that it is over.
  enum class Leavers : u8 { none, some, all, all_and_saved, everybody };
  static constexpr std::array<std::string_view, 4> kKindNames{"goes_on", "stopped", "finished", "undecided"};
  static constexpr std::array<std::string_view, 5> kLeaversNames{"none", "some", "all", "all_and_saved", "everybody"};

  Term term{};
  Kind kind = Kind::goes_on;
  Tick saved_tick = kNoTick;
  /// With `stopped`: the Command::Hold::holder that lifts this stop, and no other.
  u64 stop = 0;
  Leavers leavers = Leavers::none;
  /// The run has had a first generation.
  bool has_begun = false;
  /// An alarm has halted it.
  bool is_alarmed = false;

  /// No later tick will be saved, and no input taken.
  bool is_over() const { return kind == Kind::stopped || kind == Kind::finished || leavers == Leavers::everybody; }
  friend bool operator==(const Ending&, const Ending&) = default;
};

struct Status {
  struct Spare {
    WorkerId id{};
    std::string machine;

    friend bool operator==(const Spare&, const Spare&) = default;
  };

  struct AilingStore {
    enum class State : u8 { silent, failing, leaving };

    StoreId id{};
    std::string machine;
    State state{};

    friend bool operator==(const AilingStore&, const AilingStore&) = default;
  };

  /// What the next save is waiting for.
  enum class Saving : u8 { interval, ticks, urgent, links, stores };
  static constexpr std::array kSavingNames{"interval", "ticks", "urgent", "links", "stores"};

  RunPhase phase = RunPhase::starting;
  HaltReason reason;
  /// The last tick published in the current generation or, until there is one, the tick that it started from.
  Tick tick = kNoTick;
  /// No later tick can ever have been published, by this leader or another.
  bool caught_up = false;
  /// The workers have stopped on `tick` (paused, halted or finished), and no later one is sealed for them to run.
  bool at_rest = false;
  /// The run is at rest, but some shard has no live worker that holds that tick.
  bool lacks_owners = false;
  Tick last_tick = 0;
  /// If not 0, the run cannot end on `last_tick`, since this many ticks may have been published already.
  Tick ticks_needed = 0;
  /// Earlier leaders may have published the ticks through this one, with or without a record.
  Tick must_reach = kNoTick;
  Duration period{};
  /// As in a ScheduleUpdate, but 0 in an unpaced run.
  Duration lead{};
  /// Live workers that are leaving, and live workers that are in no roster.
  std::vector<WorkerId> leaving;
  std::vector<Spare> spare;
  /// The endpoints of the members that the leader has found damaged, and whose answers it ignores.
  std::vector<Address> damaged_etcd_members;
  /// Those that have long served none of its requests: they are down, cut off, or have no vote.
  std::vector<Address> missing_etcd_members;
  std::vector<SlowMachine> slow_machines;
  /// If not 0, the cluster is too small to keep the pace, and needs this many stepping threads in all.
  u32 cores_needed = 0;
  /// How many copies the chunks of the saved tick and the archives lack, of three each on separate machines.
  u64 missing_copies = 0;
  /// Whether the stores that are up hold two copies of every chunk of the tick that clients are told is saved.
  bool saved_tick_is_held = true;
  /// For how long there has been a newer tick than that, in whole seconds.
  u32 saved_age_s = 0;
  Saving saving = Saving::interval;
  /// The highest saved tick that the run has ever had to give up.
  Tick given_up_tick = kNoTick;
  /// Every store and worker that is up has been asked to drain, so there is nowhere to drain to.
  bool everyone_is_leaving = false;
  Ending ending{.kind = Ending::Kind::undecided};
  LogCredit credit = LogCredit::confirmed;
  /// Names the leader's present roll call of the stores, for which the operator may vouch.
  u64 roll_call = 0;
  /// How many replicas each shard should have.
  u32 replicas = 1;
  /// The leader has raised an alarm, or has seen evidence that etcd lost part of the log, so the gateways must not
  /// publish by themselves either.
  bool withholds_ticks = false;
  /// The log has yet to get the inputs and the checkpoint with which the run is to begin.
  bool awaits_founding = false;
  /// The stores that the log lists, and that are silent, cannot write, or are leaving.
  std::vector<AilingStore> ailing_stores;
  std::vector<Address> etcd_members;
  /// While the run is starting: the machines of the cluster file from which no worker or store is heard.
  std::vector<std::string> awaited_machines;
  u64 cells = 0;  ///< in `tick`
  /// If the run follows the wall clock, the last tick that is due by it.
  Tick clock_tick = kNoTick;

  friend bool operator==(const Status&, const Status&) = default;
};

/// From the leader: after each entry, when the status changes, and in answer to each heartbeat. A leader sends the
/// first update to a gateway's incarnation only after its next write to etcd. That write proves that it still leads, so
/// the first update is never out of date.
struct LogUpdate {
  Incarnation gateway{};
  Term term{};
  CoordinatorId leader{};
  /// If present, `entries` follow this, and all that came before it is in archives: those that it and the entries list.
  std::optional<RunImage> image;
  std::vector<Entry> entries;
  /// Where the log ends. A gateway that cannot reach it with `entries` has missed a log update.
  LogPosition position;
  Status status;
  RunId run{};
  /// The sender still led after it had heard this GatewayHeartbeat::question.
  u64 answered = 0;
  std::optional<Pace> pace;
  /// Only in answer to a heartbeat that lacks them.
  std::vector<WorkerFigures> figures;
};

/// A standby's answer to a gateway's heartbeat, while something that an operator must fix keeps it from leading.
struct CannotLead {
  std::string reason;
  std::vector<Address> damaged_etcd_members;
};

/// From the leader to the standbys, after each write that etcd has confirmed. It saves them a poll.
struct HeadWritten {
  std::string head;  ///< as it is stored
  /// The head's last entry, as it is stored, if this write has added it and it is small.
  std::string entry;
};

/// A tick that is due, and that every shard has reported. The leader sends it to the gateways, in case their own copies
/// of the reports are delayed. A later entry repeats the record, but not the timings.
struct Published {
  Term term{};
  TickRecord record;
  /// How long after it was due; 0 in an unpaced run.
  Duration lateness{};
  /// The timings from each shard's first report.
  std::vector<WorkerTick> workers;
  /// The timings from the second replicas' reports of this tick or earlier ones, each with the first tick to be
  /// published after it has arrived.
  std::vector<WorkerTick> partners;
  /// How long before it was due it was whole, which is negative if it was late. Nothing in an unpaced run.
  std::optional<Duration> reserve;

  std::vector<WorkerTick> all_reports() const {
    std::vector<WorkerTick> all = workers;
    all.insert(all.end(), partners.begin(), partners.end());
    return all;
  }
};

struct Command {
  struct AddInput {
    std::string key;  ///< never empty: the gateway makes one up, so that it can retry
    std::string json;
    /// Inputs without effect that are logged before it, if it and they all would be accepted. See input_in_parts.hpp.
    std::vector<std::string> parts;
    std::optional<u64> body_hash;  ///< as in Input
    Survey survey;                 ///< against which it is weighed
  };
  struct Repartition {};
  struct Drain {
    WorkerId worker{};
  };
  struct Save {};
  /// Pauses a run that is running. With `lifts`, it resumes the run, unless somebody has given another order since.
  struct Hold {
    u64 holder = 0;  ///< never 0
    bool lifts = false;
  };
  /// Lets the cluster's build take over a run that another has computed.
  struct Upgrade {
    bool force = false;
    /// Unless forced: how many ticks this build has reproduced, from tick 0, and the fingerprint of the last.
    Tick ticks = 0;
    u64 fingerprint = 0;
  };
  /// The operator's word that the log is this run's and lacks nothing, where the stores that are up cannot show it.
  struct TrustLog {};
  /// A stop that a program gives, and not the operator. It does not overrule the operator's pause, which comes back
  /// when the stop is lifted.
  struct Suspend {};
  /// The operator's word that these machines and their disks will never return.
  struct Forget {
    std::vector<std::string> machines;
    /// It is a TrustLog too, for which those machines need not be heard.
    bool trusts_log = false;
  };
  /// A `node` is about to exit for this stop. It is refused if that has been lifted. If not, only a start lifts it now.
  struct Depart {
    u64 stop = 0;
  };
  /// An Alarm comes from the gateway itself, when one of its own checks has failed.
  using Action =
      std::variant<AddInput, Repartition, Drain, Save, Intent, Hold, Alarm, Upgrade, TrustLog, Suspend, Forget, Depart>;

  u64 request = 0;  ///< repeated until it is answered
  Action action;
  /// How far the gateway had the log when it sent this. If it `overrules()`: how far its sender knew the log at first.
  LogIndex log_end{};
  /// The last tick that the gateway had published then. Its reports may not have reached the leader yet.
  Tick published = kNoTick;
  /// If it vouches for the log: the Status::roll_call for which it does.
  u64 roll_call = 0;
  /// If it is an Alarm: the generation in which it was raised.
  Generation raised_in{};
};

inline constexpr std::size_t kMaxInputBytes = 64 * KiB;

/// Whether a gateway full of such commands could fill a slow link by repeating them.
inline bool is_large(const Command::Action& action) {
  const auto* input = std::get_if<Command::AddInput>(&action);
  return input != nullptr && input->json.size() > 4 * KiB;
}

/// Whether it is the operator's word for the log as it is now.
inline bool vouches_for_log(const Command::Action& action) {
  const auto* forget = std::get_if<Command::Forget>(&action);
  return std::holds_alternative<Command::TrustLog>(action) || (forget != nullptr && forget->trusts_log);
}

/// Whether it could undo a later order. To lift one's own pause undoes nobody's, and a Suspend is due in any case.
inline bool overrules(const Command::Action& action) {
  const auto* hold = std::get_if<Command::Hold>(&action);
  return std::holds_alternative<Intent>(action) || (hold != nullptr && !hold->lifts);
}

/// Whether it changes how the run is computed. Any order of which its sender did not know outruns it.
inline bool rearranges(const Command::Action& action) {
  return std::holds_alternative<Command::Repartition>(action) || std::holds_alternative<Command::Drain>(action) ||
         std::holds_alternative<Command::Upgrade>(action);
}

struct CommandReply {
  /// `outrun`: it was given for a state of the run that has passed.
  enum class Outcome : u8 { done, invalid, not_found, conflict, unavailable, outrun };

  u64 request = 0;
  Term term{};
  Outcome outcome = Outcome::done;
  /// An input's tick; the tick that was saved; the tick on which a pause or a stop will come to rest.
  Tick tick = kNoTick;
  std::string detail;
};

/// Asks an owner *in tick+1* for its cells as they are after `tick`. The owner can answer from the arrival of the
/// tick's last marker until it begins the next tick. It keeps a query that comes early.
struct Query {
  u64 request = 0;
  Generation generation{};
  Tick tick = 0;
  grid::Window window;
  u64 most_cells = grid::kMaxWindowCells;  ///< an owner that has more copies none, and answers `too_large`
  /// Among the small or the large windows of one tick, an owner answers the highest first.
  Duration priority{};
};

struct QueryPart {
  enum class Outcome : u8 { rows, late, too_large, no_room, failed };

  u64 request = 0;
  ShardId shard{};
  Outcome outcome = Outcome::rows;
  /// With `rows`: the epoch of tick+1. With `late`: the earliest tick that it could still answer for.
  Epoch epoch{};
  Tick earliest = 0;
  bool deferred = false;  ///< with `late`: the query came in time, but the owner had no time or memory left for it
  u64 cells = 0;          ///< with `too_large`: how many the owner has in the window
  /// For how long large windows have so far kept the owner from a tick that is due.
  Duration tick_delay{};
  Bytes rows;  ///< with `failed`: the text of what the model threw
};

/// From a gateway that cannot reach an owner, to a store, which asks in its place and passes the answer back.
struct RelayedQuery {
  Address owner;
  Query query;
};

// ---- Supervisors ----

/// To every coordinator, from a role whose supervisor must learn of the end even if no gateway can tell it.
struct AskEnding {
  /// If not empty, the machine remembers that the run had begun, and this tells the operator why no new one begins.
  std::string refusal_to_begin;
  /// The run that it remembers, or 0 if it cannot tell.
  RunId run{};
};

using MessageVariant =
    std::variant<Frame, Receipt, Report, ScheduleUpdate, WorkerHeartbeat, LoadOrder, ProfileReport, PartStored, Leave,
                 StoreHeartbeat, Witness, ChunkAssignment, ChunkPart, ChunkAck, ChunkRequest, ChunkMissing,
                 GatewayHeartbeat, LogUpdate, Published, Command, CommandReply, RebuildOrder, RebuildProgress,
                 ReplayChunks, ReplayPart, Query, QueryPart, Ping, Relay, Probe, PageRequest, PageReply, CannotLead,
                 AskEnding, Ending, RollCall, TickFinished, FrameRequest, HeadWritten, ToAggregator, HeartbeatBatch,
                 BatchReply, FromAggregator, PartRequest, HeartbeatRequest, PieceRequest, PieceReply, Greeting, Parcel,
                 PathProbe, RelayedQuery>;

/// Its copy, move and destructor are out of line, since each is code for every alternative, which took half of the time
/// to compile a file that sends one message.
struct Message : MessageVariant {
  using MessageVariant::MessageVariant;
  Message();
  Message(const Message& other);
  Message(Message&& other) noexcept;
  Message& operator=(const Message& other);
  Message& operator=(Message&& other) noexcept;
  ~Message();
};

}  // namespace tickgrid::protocol
