#pragma once

#include "protocol/coordinator/context.hpp"
#include "protocol/coordinator/ticks/activation_lookahead.hpp"

namespace tickgrid::protocol {

/// Leaves out any input that the model refuses.
std::shared_ptr<const Kernel> with_inputs(const Kernel& bare, std::span<const Input> inputs);

/// The leader's copy of the model, with every input that is in the log or on its way there. Model code may take any
/// time, so only jobs run it, each on a clone. The leader's own thread just holds the copy, and what the jobs found.
class LeaderModel {
 public:
  /// Sealing looks this many ticks ahead, which is twice the most that one entry can seal.
  static constexpr Tick kLookahead = 128;

  /// Starts a job that adds the log's inputs.
  explicit LeaderModel(const LeaderContext& context);

  /// Null until that job has ended.
  const std::shared_ptr<const Kernel>& newest() const { return newest_; }
  /// The model has more inputs, which are bound to the first tick of `activations`.
  void adopt(std::shared_ptr<const Kernel> model, ActivationsByTick activations);

  /// The tiles that activate in the next tick to be sealed, and in the first tick of a new generation. Each gives null
  /// while a job has yet to find them.
  std::shared_ptr<const ActivatedTiles> activations_to_seal(Tick tick) { return activations(sealing_, tick); }
  std::shared_ptr<const ActivatedTiles> activations_to_start(Tick tick) { return activations(starting_, tick); }
  /// The same for a tick after the next to be sealed. Nothing waits for it.
  std::shared_ptr<const ActivatedTiles> activations_ahead(Tick tick) const { return sealing_.known(tick); }
  /// What sealing or a new generation is waiting for the model to do, if anything.
  std::string describe_wait() const;

  void handle(JobOutput& output);
  void handle(const JobDone& done);

 private:
  std::shared_ptr<const ActivatedTiles> activations(ActivationLookahead& lookahead, Tick tick);

  const LeaderContext& context_;
  std::shared_ptr<const Kernel> newest_;
  JobHandle replay_;
  ActivationLookahead sealing_;
  ActivationLookahead starting_;
};

}  // namespace tickgrid::protocol
