// The JSON documents of docs/http.md, but for ticks and cells.
#pragma once

#include "grid/scenario.hpp"
#include "protocol/gateway/move_log.hpp"
#include "protocol/gateway/overview.hpp"

namespace tickgrid::http {

std::string name_of(RunId run);
std::string_view name_of(RunPhase phase);
std::string_view name_of(SlowCause cause);

std::string status_json(const gateway::Overview& run, bool with_workers);
std::string model_json(const Scenario& scenario, const Description& description, const Status& status);
std::string table_json(const gateway::EpochTable& epoch);
std::string moves_json(std::span<const gateway::MoveStory> moves);
std::string slow_ticks_json(const std::deque<gateway::SlowTick>& slow_ticks);
/// In the Trace Event Format of Chrome and Perfetto.
std::string trace_json(const gateway::TickTimings& timings, Duration period);

}  // namespace tickgrid::http
