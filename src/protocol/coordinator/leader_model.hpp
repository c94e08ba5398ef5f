#pragma once

#include "protocol/coordinator/context.hpp"
#include "protocol/coordinator/ticks/activation_lookahead.hpp"

namespace tickgrid::protocol {

/// Leaves out any input that the model refuses.
std::shared_ptr<const Kernel> with_inputs(const Kernel& bare, std::span<const Input> inputs);
/// See Commuting.
bool commutes(const Kernel& model, const Input& input);

/// A model, and the inputs that it lacks before and after some place among a run's.
struct ModelAtPlace {
  std::shared_ptr<const Kernel> model;
  std::vector<Input> earlier;
  std::vector<Input> later;
};

/// A coordinator's copies of the model. A run's inputs are in the order of the schedule's and then the planned ones.
struct InputModels {
  /// Where a live input can be added: it has the first so many inputs, and those that are ahead.
  std::shared_ptr<const Kernel> so_far;
  std::size_t inputs_so_far = 0;
  std::shared_ptr<const Kernel> whole = so_far;
  std::size_t all_inputs = 0;
  /// The keys of the planned inputs that commute.
  std::shared_ptr<const std::set<std::string>> ahead = std::make_shared<const std::set<std::string>>();

  ModelAtPlace at(std::size_t place, std::span<const Input> scheduled, std::span<const Input> planned) const;
};

/// Adds the log's inputs to the model. It does so in a standby too, or no tick could be sealed after a takeover until
/// the model had taken them all.
class ModelFollower {
 public:
  ModelFollower(const std::shared_ptr<const Kernel>& bare, Effects& effects)
      : bare_(bare), models_{bare}, job_(effects) {}

  /// Null if a job has yet to add some: then ask again when it has ended. `beginning` is one that the log awaits.
  const InputModels* follow(const StoredLog& log, const Beginning* beginning = nullptr);

  void handle(JobOutput& output);
  void handle(const JobDone& done) { job_.ends(done); }

 private:
  std::shared_ptr<const Kernel> bare_;
  InputModels models_;
  JobHandle job_;
  /// The end of the log that was last followed.
  LogIndex followed_{};
  Provenance provenance_;
};

/// The leader's copy of the model, with every input that is in the log or on its way there. Model code may take any
/// time, so only jobs run it, each on a clone. The leader's own thread just holds the copy, and what the jobs found.
class LeaderModel {
 public:
  /// Sealing looks this many ticks ahead, which is twice the most that one entry can seal.
  static constexpr Tick kLookahead = 128;

  /// The follower must be told of each job's output and end before this is.
  LeaderModel(const LeaderContext& context, ModelFollower& follower);

  /// Null until the follower has added the log's inputs.
  const std::shared_ptr<const Kernel>& newest() const { return models_.whole; }
  const InputModels& models() const { return models_; }
  /// The model has more inputs, which are bound to the first tick of `activations`.
  void adopt(InputModels models, ActivationsByTick activations);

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
  void await_follower();
  std::shared_ptr<const ActivatedTiles> activations(ActivationLookahead& lookahead, Tick tick);

  const LeaderContext& context_;
  ModelFollower& follower_;
  InputModels models_;
  ActivationLookahead sealing_;
  ActivationLookahead starting_;
};

}  // namespace tickgrid::protocol
