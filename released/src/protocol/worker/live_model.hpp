#pragma once

#include "protocol/job_handle.hpp"
#include "protocol/log/schedule.hpp"
#include "tickgrid/kernel.hpp"

namespace tickgrid::protocol {

/// A worker's model, with the live inputs so far. Each version is immutable: a job adds inputs to a clone of the last.
class LiveModel {
 public:
  LiveModel(std::shared_ptr<const Kernel> model, const Schedule& schedule, Effects& effects)
      : model_(std::move(model)), schedule_(schedule), job_(effects) {}

  /// Starts to add those of the schedule's inputs that can no longer be lost, unless it is doing so already.
  void add_sealed_inputs();
  void handle(JobOutput& output);
  /// Throws if the model has refused an input.
  void handle(const JobDone& done);

  /// Null until it holds every input through this tick.
  std::shared_ptr<const Kernel> for_tick(Tick tick) const;

 private:
  std::shared_ptr<const Kernel> model_;
  std::size_t inputs_added_ = 0;
  const Schedule& schedule_;
  JobHandle job_;
};

}  // namespace tickgrid::protocol
