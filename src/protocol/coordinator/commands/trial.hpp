// The job that vets a batch of live inputs.
#pragma once

#include "protocol/coordinator/commands/vetting.hpp"
#include "protocol/coordinator/leader_model.hpp"

namespace tickgrid::protocol {

/// See vet().
struct Trial {
  ModelAtPlace start;
  std::vector<Input> inputs;
  Enclosures enclosures;
  InputBudget room;
  Tick last_tick = 0;
  /// If it is set: the start's model with the inputs that it lacks. Inputs that commute are tried on that.
  std::shared_ptr<const Kernel> whole;

  VettedBatch run(const Sandbox& sandbox) const;
  /// For a model that cannot run in a copy of this process, as when it has threads of its own. The inputs are tried
  /// here only once a new process has survived the same trial. `from_bare` is the start for a model that has no input.
  VettedBatch run_after(const std::function<void(std::string_view)>& try_in_new_process, ModelAtPlace from_bare) const;
};

/// The model may crash.
void run_packed_trial(std::shared_ptr<const Kernel> bare, std::string_view packed);

}  // namespace tickgrid::protocol
