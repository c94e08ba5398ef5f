#pragma once

#include "cli/command_line.hpp"

namespace tickgrid::cli {

/// The hidden command that etcd_guard_job() runs.
void add_etcd_guard(CommandLine& line);

}  // namespace tickgrid::cli
