#pragma once

#include "protocol/coordinator/balance/capacities.hpp"
#include "protocol/coordinator/ticks/activation_lookahead.hpp"

namespace tickgrid::protocol {

/// The load that a generation is expected to have in its first tick.
struct StartingLoad {
  std::vector<RangeLoad> pieces;
  RangeLoad total;
  /// For each piece, the worker that saved it and so has a copy on its own machine. Empty if nothing is saved.
  std::vector<WorkerId> writers;
};

/// What workers that overflowed in one tick would have added in it, in the order of their reports. The list only grows.
using OverflowReports = std::vector<std::shared_ptr<const std::vector<RangeLoad>>>;

/// Sums up the load of a new generation and cuts its first table. Both grow with the grid and with the activations, so
/// jobs do the work. Each call gives null until its job has ended: then ask again with the same arguments.
class TableCutter {
 public:
  explicit TableCutter(Effects& effects)
      : load_(effects), least_load_(effects), resting_load_(effects), table_(effects) {}

  /// `activations` and `overflows` are those of the tick after the saved one.
  std::shared_ptr<const StartingLoad> load(const std::optional<Manifest>& saved,
                                           const std::shared_ptr<const ActivatedTiles>& activations,
                                           const OverflowReports& overflows);
  /// The same if every doubt about the ignitions turns out well. This steps the model, to see how many of them are
  /// real.
  std::shared_ptr<const StartingLoad> least_load(const std::optional<Manifest>& saved,
                                                 const std::shared_ptr<const ActivatedTiles>& activations,
                                                 const OverflowReports& overflows,
                                                 const std::shared_ptr<const Kernel>& model);
  /// The saved tick's alone.
  std::shared_ptr<const StartingLoad> resting_load(const Manifest& saved);
  /// The workers are told apart by their processes alone, since their capacities may change with every heartbeat.
  std::shared_ptr<const partition::Table> table(const std::shared_ptr<const StartingLoad>& load, const Roster& roster,
                                                std::span<const partition::WorkerCapacity> workers);
  /// Forgets the cached results. Call it when a generation has begun.
  void clear();

  void handle(JobOutput& output);
  void handle(const JobDone& done);

 private:
  /// The result of the job that was started for the latest key.
  template <class Key, class Value>
  struct Cached {
    explicit Cached(Effects& effects) : job(effects) {}

    std::shared_ptr<const Value> get(Key wanted, auto&& make_job) {
      if (key == wanted) return value;
      key = std::move(wanted);
      value = nullptr;
      job.start(make_job());
      return nullptr;
    }
    void clear() {
      job.cancel();
      key.reset();
      value = nullptr;
    }
    void handle(JobOutput& output) {
      if (Value* result = job.output<Value>(output)) value = std::make_shared<const Value>(std::move(*result));
    }

    JobHandle job;
    std::optional<Key> key;
    std::shared_ptr<const Value> value;
  };

  /// The key is the checkpoint's order, the hash of the activations, and the number of overflows.
  Cached<std::tuple<LogIndex, u64, std::size_t>, StartingLoad> load_;
  Cached<std::tuple<LogIndex, u64, std::size_t>, StartingLoad> least_load_;
  Cached<LogIndex, StartingLoad> resting_load_;
  Cached<std::pair<std::shared_ptr<const StartingLoad>, std::map<Incarnation, ShardId>>, partition::Table> table_;
};

}  // namespace tickgrid::protocol
