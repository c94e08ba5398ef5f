// What the first `up` in a folder was told to begin with, so that the same command resumes its run.
#pragma once

#include <functional>

#include "cluster/arguments.hpp"

namespace tickgrid::cluster {

/// Call once the beginning has been written.
void remember_first_command(const UpArguments& up);

/// What there is to read for this launch. A --from among the run's own --snapshots is not read again while the link of
/// that name `is_as_left` by the run, which moves it. A folder that holds a run also has its scenario.
StartArguments start_of_launch(const UpArguments& up, const std::function<bool(const std::string&)>& is_as_left);

}  // namespace tickgrid::cluster
