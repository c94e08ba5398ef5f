// Decides which ranges move, and to whom. It sees measurements and tables, but never a model, a clock or a socket, so
// the same calls always give the same answers.
#pragma once

#include <memory>
#include <optional>

#include "partition/move_plan.hpp"

namespace tickgrid::partition {

struct OwnedLoad {
  RangeLoad load;
  std::optional<ShardId> owner;
};

/// Makes a table for the first tick, or for the tick after a rollback. `loads` are ascending and disjoint. They may be
/// coarse, and there may be none. Each stays with its owner if that is one of `workers` and the balance allows it.
Table cut(std::span<const OwnedLoad> loads, std::span<const WorkerCapacity> workers);

/// Makes plans. Its work grows with the grid and with the activations, so a leader calls it only from jobs.
class Balancer {
 public:
  /// `reach` is the model's, in cells.
  explicit Balancer(u32 reach, const Tuning& tuning = {});
  Balancer(Balancer&&) noexcept;
  Balancer& operator=(Balancer&&) noexcept;
  ~Balancer();

  /// Gives it the best guess at the load, such as a checkpoint's, to use until the first sample comes.
  void assume(std::span<const RangeLoad> load);

  /// Samples come every few ticks, in ascending order of tick, and are some ticks older than the one being sealed.
  void observe(const LoadSample& sample);

  /// Tells it which tiles may activate in `tick`, ascending and disjoint. Some may exist already, and a cost of 0 is
  /// unknown. It must be told before it observes a sample of a later tick. It may be told of a tick again.
  void activate(Tick tick, std::span<const RangeLoad> tiles);

  /// Asks for a move of a tenth of the cells that the load does not require, starting with the next plan.
  void request_repartition();

  /// The plan for `situation.tick` and the ticks after it, which takes the place of `current`. It shares out the keys
  /// of all the activations from that tick on. A leaving worker ends up with no range at all.
  MovePlan plan(const Situation& situation, MovePlan current);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace tickgrid::partition
