// Reaching a live run through its gateways.
#pragma once

#include "cli/commands.hpp"
#include "cluster/gateway_client.hpp"

namespace tickgrid::cli {

/// If `where` is a single URL, that gateway is asked for the others.
std::vector<net::HttpServer> gateways_of(const RunLocation& where);

/// Repeats a request for as long as the gateway says that the run cannot take it just now, or is away though it
/// has answered an earlier one, up to two minutes.
net::HttpAnswer retry_while_unavailable(const cluster::GatewayClient& gateway,
                                        const std::function<net::HttpAnswer()>& request);

/// Throws the gateway's error message unless the status is 2xx.
void require_success(const cluster::GatewayClient& gateway, const net::HttpAnswer& answer);

/// Posts a command, and returns the body of the answer. It retries after a 503, since every such command is idempotent.
std::string send_order(cluster::GatewayClient& gateway, const std::string& target);

}  // namespace tickgrid::cli
