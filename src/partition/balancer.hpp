// Decides what moves where. It sees measurements and tables, never a model, a clock or a socket: the same calls always
// give the same answers.
#pragma once

#include <memory>
#include <optional>

#include "partition/load.hpp"
#include "partition/tuning.hpp"

namespace tickgrid {

struct OwnedLoad {
  RangeLoad piece;
  std::optional<WorkerId> owner;
};

/// A table from nothing, for the first tick or after a rollback. `pieces` are ascending and disjoint, may be coarse or
/// few, and may be none. Pieces stay with their owners as far as those are seated and balance allows.
Table cut(std::span<const OwnedLoad> pieces, std::span<const WorkerCapacity> seats);

/// The tick that is about to be sealed.
struct Situation {
  Tick tick = 0;
  /// The table of the tick before. It already holds every move that was returned earlier, surveyed since or not.
  const Table& table;
  /// Every owner in `table`, and any worker that has just joined.
  std::span<const WorkerCapacity> workers;
  /// The tiles that may ignite in `tick`, ascending and disjoint. Some may exist already. A cost of 0 is unknown.
  std::span<const RangeLoad> ignitions;
  /// The time between ticks, or 0 when the run goes as fast as it can.
  u64 budget_ns = 0;
  /// Whether moves must fit the seats' slice_bytes. If not, each epoch stops the run: plan few, and whole.
  bool sliced = true;
  /// If not, only drains, requests and memory limits move anything.
  bool balance = true;
};

class Balancer {
 public:
  /// `reach` is the model's, in cells.
  explicit Balancer(u32 reach, const Tuning& tuning = {});
  Balancer(Balancer&&) noexcept;
  Balancer& operator=(Balancer&&) noexcept;
  ~Balancer();

  /// Gives it the best guess at the load, such as a checkpoint's, to use until the first sample comes.
  void assume(std::span<const RangeLoad> load);

  /// Surveys come in ascending order of tick, every few ticks, and some ticks behind the one being sealed.
  void observe(const LoadSample& survey);

  /// Asks for a needless move of a tenth of the cells, starting with the next epoch.
  void request_repartition();

  /// The moves that take effect in `situation.tick`; usually none. Called once for each tick, in order, and every
  /// move returned is carried out. A leaving worker ends up with no range at all.
  std::vector<Move> plan(const Situation& situation);

  /// The cost and the size that the whole grid is expected to have in `tick` and a little after.
  RangeLoad expected_load(Tick tick, std::span<const RangeLoad> ignitions) const;

  /// 0 if the seats that stay can hold the grid as it is expected to be in `situation.tick` and a little after.
  /// Otherwise, how many workers like them it takes in all. Nothing is sealed or planned until it is 0 again.
  u32 workers_needed(const Situation& situation) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace tickgrid
