#pragma once

#include "data/run_source.hpp"
#include "grid/step/shard_stepper.hpp"

namespace tickgrid::data {

/// The whole grid in this process, from before tick 0 or from a checkpoint.
class Replay {
 public:
  Replay(const Scenario& scenario, std::span<const protocol::Input> inputs, u32 threads);

  /// Only before the first step.
  void load(RunSource& source, const protocol::Manifest& checkpoint);
  const grid::TickSummary& step();
  /// Shows its progress. It throws once the source is interrupted.
  void step_through(Tick last, const RunSource* source = nullptr);

  /// The one that was loaded or stepped last.
  Tick tick() const { return tick_; }
  const grid::TickSummary& summary() const { return summary_; }
  grid::Shard& shard() { return *shard_; }

 private:
  JobRunner runner_;
  std::shared_ptr<Kernel> model_;
  std::shared_ptr<grid::Shard> shard_;
  std::shared_ptr<grid::ShardStepper> stepper_;
  Tick tick_ = kNoTick;
  grid::TickSummary summary_;
};

/// The builds that computed the tick, or have since reproduced it. The oldest is first.
std::vector<std::string> builds_of_tick(std::span<const protocol::Build> builds, Tick tick);

/// Whether the run was forced to go on with this build, after that tick at the latest.
bool was_forced(std::span<const protocol::Build> builds, Tick tick);

/// If another build computed the excerpt's checkpoint, computes it again from tick 0. Throws a UserError if it differs,
/// which names `option` as the way to do without the check.
void require_same_model(const Scenario& scenario, const protocol::Excerpt& excerpt, std::string_view option);

}  // namespace tickgrid::data
