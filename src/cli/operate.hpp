// Reaching a live run through its gateways.
#pragma once

#include "cli/commands.hpp"
#include "cli/run_status.hpp"

namespace tickgrid {

std::vector<HttpServer> gateways_of(const RunLocation& where);

/// Repeats a request for as long as the gateway says that the run cannot take it just now, or is away though it
/// has answered an earlier one, up to two minutes.
HttpAnswer insist(const GatewayClient& gateway, const std::function<HttpAnswer()>& request);

/// Throws the gateway's complaint unless the status is 2xx.
void require_success(const GatewayClient& gateway, const HttpAnswer& answer);

/// Every order may be repeated, so it insists. Returns the body of the answer.
std::string send_order(GatewayClient& gateway, const std::string& target);

}  // namespace tickgrid
