// What commands do about a gateway's refusals.
#pragma once

#include "cluster/client/gateway_client.hpp"

namespace tickgrid::cluster {

/// Repeats a request for as long as the gateway says that the run cannot take it just now, or is away though it
/// has answered an earlier one, up to two minutes.
net::HttpAnswer retry_while_unavailable(const GatewayClient& gateway, const std::function<net::HttpAnswer()>& request);

/// Throws the gateway's error message unless the status is 2xx.
void require_success(const GatewayClient& gateway, const net::HttpAnswer& answer);

/// The text of a successful answer, without its last line break.
std::string body_of(const GatewayClient& gateway, net::HttpAnswer answer);

/// As body_of(), for a command. It throws for a success that no gateway has written, such as a proxy's own page.
std::string outcome_of(const GatewayClient& gateway, net::HttpAnswer answer);

/// The run has been amended since a command first reached it.
class RunSuperseded : public std::runtime_error {
 public:
  RunSuperseded() : std::runtime_error("the run has been amended meanwhile; give the command again") {}
};

/// Posts a command, and returns the body of the answer. It retries after a 503, since every such command is idempotent.
/// It may throw a RunSuperseded.
std::string send_order(GatewayClient& gateway, const std::string& target);

}  // namespace tickgrid::cluster
