#pragma once

#include <memory>

#include "base/job.hpp"
#include "grid/tick_summary.hpp"
#include "grid/window.hpp"

namespace tickgrid::grid {

class Shard;
class ShardStepper;

/// The single-machine run, which defines what every cluster must publish: one shard that owns all keys.
class Reference {
 public:
  explicit Reference(const Kernel& model, JobRunner runner = {});

  /// The input's tick must not have been stepped yet.
  void add_input(std::string_view json, Tick tick);

  /// Steps tick 0, then tick 1, and so on.
  TickSummary step();

  /// The window's rows in the tick that was stepped last.
  Bytes capture(const Window& window) const;

 private:
  JobRunner runner_;
  std::shared_ptr<const Kernel> model_;
  std::shared_ptr<Shard> shard_;
  std::shared_ptr<ShardStepper> stepper_;
  Tick next_tick_ = 0;
};

}  // namespace tickgrid::grid
