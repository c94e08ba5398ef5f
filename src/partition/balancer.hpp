// Decides which ranges move, and to whom. It sees measurements and tables, but never a model, a clock or a socket, so
// the same calls always give the same answers.
#pragma once

#include <memory>
#include <optional>

#include "partition/memory_fit.hpp"
#include "partition/tuning.hpp"

namespace tickgrid {

struct OwnedLoad {
  RangeLoad load;
  std::optional<WorkerId> owner;
};

/// Makes a table for the first tick, or for the tick after a rollback. `loads` are ascending and disjoint. They may be
/// coarse, and there may be none. Each stays with its owner if that is one of `workers` and the balance allows it.
Table cut(std::span<const OwnedLoad> loads, std::span<const WorkerCapacity> workers);

/// The tick that is about to be sealed.
struct Situation {
  Tick tick = 0;
  /// The table of the tick before. It holds every move that was returned earlier, whether or not a sample shows it yet.
  const Table& table;
  /// Every owner in `table`, and any worker that has just joined.
  std::span<const WorkerCapacity> workers;
  /// The tiles that may ignite in `tick`, ascending and disjoint. Some may exist already. A cost of 0 is unknown.
  std::span<const RangeLoad> ignitions;
  /// The time between ticks, or 0 when the run goes as fast as it can.
  u64 budget_ns = 0;
  /// Whether moves are cut to fit the workers' slice_bytes. If not, each epoch pauses the run, so there are few.
  bool sliced = true;
  /// If this is not set, only drains, requests and memory limits move anything.
  bool balance = true;
  /// How long it takes a worker to ship its slice_bytes.
  u64 shipping_ns = 25'000'000;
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

  /// Samples come every few ticks, in ascending order of tick, and are some ticks older than the one being sealed.
  void observe(const LoadSample& sample);

  /// Asks for a needless move of a tenth of the cells, starting with the next epoch.
  void request_repartition();

  /// The moves that take effect in `situation.tick`. It must be called once for each tick, in order, and every move
  /// that it returns must be carried out. A leaving worker ends up with no range at all.
  std::vector<Move> plan(const Situation& situation);

  /// The cost and the size that the whole grid is expected to have in `tick` and a little after.
  RangeLoad expected_load(Tick tick, std::span<const RangeLoad> ignitions) const;

  /// Whether the workers that stay can hold the grid as it is expected to be in `situation.tick` and a little after.
  /// Nothing is sealed or planned until they can.
  MemoryFit memory_fit(const Situation& situation) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace tickgrid
