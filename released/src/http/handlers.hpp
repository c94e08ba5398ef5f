// One function for each route. Each throws a Problem for what it cannot answer.
#pragma once

#include <limits>

#include "http/api.hpp"

namespace tickgrid::http {

inline constexpr Tick kLastPossibleTick = std::numeric_limits<Tick>::max() / 2;

using Handler = Task<Response>(Services& services, const Request& request);

Handler get_cells, get_places, get_map_tile, get_backdrop;
Handler get_page, get_script, get_style, get_openapi;
Handler get_table, get_status, get_model, get_moves, get_slow_ticks, get_trace, get_inputs, get_metrics;
Handler post_input, post_repartition, post_drain, post_pause, post_resume, post_save, post_stop, post_upgrade;
Handler post_trust_log;
Handler post_forget;
Handler get_excerpt, get_chunk, get_records, get_scenario, post_snapshot_problem;
Handler get_health, get_readiness;

u64 most_body_bytes(const Services& services, const Request& request);
/// For a body of over kMaxBodyBytes, which is still to be read.
Task<Response> post_large_input(Services& services, Connection& connection, Request& request);

/// A gateway that has just been cut off does not know it yet, so only this shows that something does not exist.
Task<void> catch_up(Services& services, const Request& request);

}  // namespace tickgrid::http
