// The sealed schedule: all that a worker must know to step a tick. It changes only by entries that are in etcd.
#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <variant>

#include "protocol/chunks.hpp"

namespace tickgrid {

struct Member {
  WorkerId id{};
  Incarnation incarnation{};
  Address address;
  std::string machine;
  u32 threads = 1;  ///< how many threads step its tiles
};

/// The workers that step an epoch's ticks, by ascending id. Some may own nothing.
using Roster = std::vector<Member>;

const Member* find_member(const Roster& roster, WorkerId id);

/// Starts a generation, from the tick after the saved one. Every epoch and order of the generation before is void.
struct Restart {
  Generation generation{};
  Epoch epoch{};
  Tick first_tick = 0;
  Table table;
  Roster roster;
};

/// The next epoch, as a change to the one before. Its first tick is beyond the horizon.
struct Cutover {
  Epoch epoch{};
  Tick first_tick = 0;
  std::vector<Move> moves;
  std::vector<Member> joining;
  std::vector<WorkerId> leaving;
  /// The horizon stays at `first_tick` until every worker holds its new tiles and their messages.
  bool pauses = false;
};

/// A live input. It keeps its tick for ever.
struct Input {
  Tick tick = 0;
  std::string key;  ///< for idempotency
  std::string json;
};

/// Asks the owners in tick+1 to store the state after `tick`. It replaces any order before it.
struct CheckpointOrder {
  LogIndex id{};
  Tick tick = 0;
  std::vector<Copyset> copysets;
  /// Its chunks leave evenly over this time. Sent all at once, they would crowd the ticks for no gain.
  Duration spread{};

  /// One on the worker's machine if there is any: a copy then costs no network, and a reload is likely to find it
  /// there.
  const Copyset& copyset_of(const Member& writer) const;
};

/// Nothing about the ticks through `horizon` will change in this generation. Tick t may run once t+1 is sealed.
struct Seal {
  Tick horizon = kNoTick;
  /// This generation's ticks through here are published and in the log, so nobody needs their frames or reports.
  Tick recorded = kNoTick;
};

/// The workers that may be called into the roster, so that links to them can be made beforehand. No tick depends on it.
struct Spares {
  Roster workers;
};

using ScheduleChange = std::variant<Restart, Cutover, Input, CheckpointOrder, Seal, Spares>;

/// One epoch in full.
struct Layout {
  Epoch epoch{};
  Tick first_tick = 0;
  Table table;
  std::shared_ptr<const Roster> roster;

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
  const std::vector<Input>& inputs() const { return inputs_; }
  /// The sums of what memory/inputs.hpp gives for each of the inputs.
  u64 input_log_bytes() const { return input_log_bytes_; }
  u64 input_memory_bytes() const { return input_memory_bytes_; }
  const std::optional<CheckpointOrder>& checkpoint() const { return checkpoint_; }
  /// Some of them may have joined the roster or died since.
  const Roster& spares() const { return spares_.workers; }

  /// The epochs from that of the recorded tick on. References last until the next apply().
  const std::deque<Layout>& layouts() const { return layouts_; }
  const Layout& newest() const { return layouts_.back(); }
  const Layout& layout_at(Tick tick) const;
  /// Those of the layouts, oldest first. Most epochs share theirs with the one before, and it is listed once.
  std::vector<const Roster*> rosters() const;
  /// Whether the horizon is held at the first tick of a cutover that pauses.
  bool awaits_commit() const;

 private:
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
};

}  // namespace tickgrid
