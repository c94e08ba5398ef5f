// Reaching a live run through its gateways.
#pragma once

#include "cli/commands.hpp"
#include "cluster/gateway_requests.hpp"

namespace tickgrid::cli {

/// If `where` is a single URL, that gateway is asked for the others.
std::vector<net::HttpServer> gateways_of(const RunLocation& where);

}  // namespace tickgrid::cli
