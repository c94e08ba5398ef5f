// Reaching a live run through its gateways.
#pragma once

#include "cli/commands.hpp"
#include "cluster/client/gateway_requests.hpp"

namespace tickgrid::cli {

/// If `where` is a single URL, that gateway is asked for the others.
std::vector<net::HttpServer> gateways_of(const RunLocation& where);

/// Adds `after` to an order's target, so that it is refused if it arrives after an order that is yet to be given.
std::string with_fence(const std::string& target, cluster::GatewayClient& gateway,
                       const std::vector<net::HttpServer>& all);

}  // namespace tickgrid::cli
