#pragma once

#include "cli/commands.hpp"
#include "data/run_source.hpp"

namespace tickgrid::cli {

/// Whether the run is to be reached through its gateways. Otherwise it is an `up` that is down.
bool is_live(const RunLocation& where);

/// `scenario` may be empty. Otherwise a live run's scenario is read from there.
std::unique_ptr<data::RunSource> source_at(const RunLocation& where, const Path& scenario, scenario::Models models);

/// For a command that copies or replays ticks: a live run on the same machine comes first.
void prepare_for_background_work();

}  // namespace tickgrid::cli
