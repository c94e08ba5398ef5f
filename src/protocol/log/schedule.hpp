// The sealed schedule: all that a worker must know to step a tick. It changes only by entries that are in etcd.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <variant>

#include "protocol/chunks.hpp"
#include "protocol/roster.hpp"

namespace tickgrid::protocol {

/// Starts a generation, from the tick after the saved one. Every epoch and checkpoint order of the previous generation
/// is void.
struct Restart {
  Generation generation{};
  Epoch epoch{};
  Tick first_tick = 0;
  partition::Table table;
  Roster roster;
};

/// The next epoch, as a change to the one before. Its first tick must not be sealed yet; the same entry seals it.
struct Cutover {
  Epoch epoch{};
  Tick first_tick = 0;
  std::vector<partition::Move> moves;
  std::vector<Member> joining;
  std::vector<ShardId> leaving;
  /// Set only with `--cutover pause`. The horizon then stays at `first_tick` until every worker holds its new tiles and
  /// their messages.
  bool pauses = false;
  /// Set if a crew has rebuilt what these workers held, and keeps it. Every tick before the horizon is then recorded,
  /// and every survivor holds the last of them whole. So the epoch can begin with the horizon itself, which nobody has
  /// stepped, and its moves ship nothing. The lost workers leave the earlier rosters too. An order for a checkpoint of
  /// that last tick is void, since its writers might take their parts before they inherit, or after.
  std::vector<WorkerId> lost;
};

/// A replica is no longer waited for, and becomes a spare. This applies to ticks that are sealed already, which is safe
/// because its partner computes the same. It is never a shard's last replica.
struct Drop {
  WorkerId worker{};
};

/// Only in logs from before format 14: an heir has taken the place of a shard's only worker.
struct Rebuild {
  WorkerId lost{};
  Member heir;
};

/// A live input. It keeps its tick for ever.
struct Input {
  Tick tick = 0;
  std::string key;  ///< for idempotency
  std::string json;
  /// Of the larger body that a model has condensed to this. Another build may do that otherwise.
  std::optional<u64> body_hash;
};

/// Two replicas that share their shard's part of a checkpoint, each with the store on its own machine.
struct WriterPair {
  struct Writer {
    WorkerId worker{};
    StoreId store{};
  };

  Writer first;
  Writer second;
};

/// So many of the equal slices of a writer's part go to one of an order's copysets.
struct Portion {
  WorkerId writer{};
  u32 copyset = 0;
  u32 slices = 1;
};

/// Asks each shard to store the state after `tick`. Tiles that move have been shipped by then, so the
/// shards and their ranges are those of tick+1. It replaces any order before it, and one without writers does only
/// that.
struct CheckpointOrder {
  LogIndex id{};
  Tick tick = 0;
  std::vector<Copyset> copysets;
  /// The uploads are spread evenly over this time, so that they do not compete with the ticks' messages.
  Duration spread{};
  /// Ascending. One replica of each shard, or both of those in `pairs`.
  std::vector<WorkerId> writers;
  /// Their stores are in the copysets, and never in the same one.
  std::vector<WriterPair> pairs;
  /// By ascending writer. There are none while the stores have room for whole parts.
  std::vector<Portion> portions;

  /// For a whole part. One on the worker's machine if there is any: a copy then costs no network, and a reload is
  /// likely to find it there.
  const Copyset& copyset_of(const Member& writer) const;
  /// Where its part goes, whole or not.
  std::vector<Portion> portions_of(const Member& writer) const;
  std::vector<Copyset> copysets_of(const Member& writer) const;
  /// Null if it writes alone.
  const WriterPair* pair_of(WorkerId writer) const;
  const StoreLocation& location_of(StoreId store) const;
};

/// Nothing about the ticks through `horizon` will change in this generation. Tick t may run once t+1 is sealed.
struct Seal {
  Tick horizon = kNoTick;
  /// The results of this generation's ticks through here are in the log. Every replica has reported them, and they
  /// agree, so nobody needs their reports, or the frames that led to them. Later ticks may be published already.
  Tick recorded = kNoTick;
};

/// The workers that may join the roster later, so that links to them can be dialled beforehand. No tick depends on it.
struct Spares {
  Roster workers;
};

using ScheduleChange = std::variant<Restart, Cutover, Input, CheckpointOrder, Seal, Spares, Drop, Rebuild>;

/// One epoch's table and roster.
struct Layout {
  Epoch epoch{};
  Tick first_tick = 0;
  partition::Table table;
  std::shared_ptr<const Roster> roster;
  /// The same members, by their shards.
  std::shared_ptr<const ReplicaSets> shards;
  /// See Cutover::lost. What was sent in the tick before is addressed by an earlier table.
  bool follows_rebuild = false;

  void set_roster(Roster members);
  /// Throws a Violation if the roster has no such shard.
  const ReplicaSet& replicas_of(ShardId shard) const;
  Layout after(const Cutover& cutover) const;
};

/// A schedule as it is sent and stored.
struct ScheduleImage {
  Tick generation_first_tick = 0;
  /// The oldest epoch that anybody may still need, in the form of a restart, and the changes since.
  Restart oldest;
  std::vector<Cutover> cutovers;
  std::vector<Input> inputs;
  std::optional<CheckpointOrder> checkpoint;
  Seal seal;
  Spares spares;
};

class Schedule {
 public:
  Schedule() = default;
  explicit Schedule(ScheduleImage image);
  ScheduleImage image() const;

  /// Throws a Violation if the change would alter a sealed tick.
  void apply(const ScheduleChange& change);

  /// 0 until the first restart. Until then there is no layout.
  Generation generation() const { return generation_; }
  Tick generation_first_tick() const { return generation_first_tick_; }
  Tick horizon() const { return seal_.horizon; }
  Tick recorded() const { return seal_.recorded; }
  /// The last tick in which a dropped replica's reports or frames may still show a difference.
  Tick last_disputable() const { return last_disputable_; }
  /// A difference that shows from now on arose after this tick. It is the recorded one, except that it stands still
  /// from a drop until last_disputable() is recorded.
  Tick settled() const { return settled_; }
  /// Two replicas of every shard have computed each of this generation's recorded ticks after this one.
  Tick last_unpaired() const { return last_unpaired_; }
  const std::vector<Input>& inputs() const { return inputs_; }
  /// The sums of what memory/inputs.hpp gives for each of the inputs.
  u64 input_log_bytes() const { return input_log_bytes_; }
  u64 input_memory_bytes() const { return input_memory_bytes_; }
  const std::optional<CheckpointOrder>& checkpoint() const { return checkpoint_; }
  /// Some of them may have joined the roster or died since.
  const Roster& spares() const { return spares_.workers; }

  /// The epochs from that of the recorded tick on. References last until the next apply().
  const std::deque<Layout>& layouts() const { return layouts_; }
  /// Whether the newest epoch takes ranges from this shard because it is leaving.
  bool is_draining(ShardId shard) const;
  const Layout& newest() const { return layouts_.back(); }
  const Layout& layout_at(Tick tick) const;
  /// The rosters of the layouts, oldest first. Most epochs share a roster with the previous one, and such a roster is
  /// listed once.
  std::vector<const Roster*> rosters() const;
  /// The replicas of the shard that this worker steps in any of the layouts, or null.
  const ReplicaSet* replicas_with(WorkerId worker) const;
  /// Whether the horizon is held at the first tick of a cutover that pauses.
  bool awaits_commit() const;

 private:
  void cut_over(const Cutover& cutover);
  void drop(WorkerId worker);
  void rebuild(const Rebuild& rebuild);
  /// Changes every list of members: the rosters, and those who join.
  void edit_members(const std::function<void(Roster&)>& edit);
  void cancel_part(std::size_t place, const std::string& cancellation);
  void count_bytes(const Input& input);

  Generation generation_{};
  Tick generation_first_tick_ = 0;
  std::deque<Layout> layouts_;
  std::deque<Cutover> cutovers_;  ///< cutovers_[i] leads from layouts_[i] to layouts_[i + 1]
  std::vector<Input> inputs_;
  u64 input_log_bytes_ = 0;
  u64 input_memory_bytes_ = 0;
  std::optional<CheckpointOrder> checkpoint_;
  Seal seal_;
  Spares spares_;
  /// An image has none of these, and so counts as if a replica had just been dropped.
  Tick last_disputable_ = seal_.horizon;
  Tick settled_ = generation_first_tick_ - 1;
  Tick last_unpaired_ = seal_.recorded;
};

}  // namespace tickgrid::protocol
