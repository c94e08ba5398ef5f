// The JSON documents of docs/reference/http.md, except those for ticks and cells.
#pragma once

#include <boost/json/value.hpp>

#include "grid/scenario.hpp"
#include "protocol/gateway/move_log.hpp"
#include "protocol/gateway/overview.hpp"

namespace tickgrid::http {

std::string name_of(protocol::RunId run);
std::string_view name_of(protocol::RunPhase phase);
std::string_view name_of(protocol::SlowCause cause);

/// Null if there is none.
boost::json::value origin_of(const std::optional<protocol::Origin>& origin);
std::string status_json(const gateway::Overview& run, bool with_workers, std::span<const std::string> other_gateways,
                        std::span<const protocol::StoreLocation> stores = {}, std::string_view snapshot_problem = {});
std::string model_json(const Scenario& scenario, const Description& description, const protocol::Status& status);
std::string table_json(const gateway::EpochTable& epoch);
std::string moves_json(std::span<const gateway::MoveRecord> moves);
std::string slow_ticks_json(const std::deque<gateway::SlowTick>& slow_ticks);
/// In the Trace Event Format of Chrome and Perfetto.
std::string trace_json(const gateway::TickTimings& timings, Duration period);

}  // namespace tickgrid::http
