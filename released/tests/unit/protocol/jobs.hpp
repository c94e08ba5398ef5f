#pragma once

#include "protocol/state_machine.hpp"

namespace tickgrid::protocol {

/// Runs the jobs that a part of a state machine has started, and those that it starts in turn, and reports back to it.
void run_jobs(Effects& effects, auto& part) {
  while (!effects.jobs.empty()) {
    for (const JobRequest& request : std::exchange(effects.jobs, {})) {
      for (std::any& value : run_inline(request.job)) {
        JobOutput output{request.id, std::move(value)};
        part.handle(output);
      }
      part.handle(JobDone{request.id});
    }
  }
}

}  // namespace tickgrid::protocol
