// A gateway process: the gateway's state machine on a Host, behind an HTTP server. docs/reference/http.md says
// what it serves.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "grid/scenario.hpp"
#include "protocol/gateway/options.hpp"

namespace tickgrid::host {
class Host;
}  // namespace tickgrid::host

namespace tickgrid::http {

/// Removes whatever says that the named run has ended with fewer inputs than so many. It may wait for a file system for
/// any time, and throws if that fails.
using RemoveEnds = std::function<void(const std::string& run, std::size_t least_inputs)>;

struct HttpOptions {
  Address listen = "127.0.0.1:8700";
  /// PEM files. With them the server speaks only HTTPS.
  std::string certificate_file;
  std::string key_file;
  /// Bearer tokens. An operator may read too. With neither, whoever can connect may do anything.
  std::string read_token;
  std::string operator_token;
  /// On loopback and without tokens, serve only the user who runs this process, and root.
  bool owner_only = false;
  /// Its supervisor keeps the port from other users: see PortBook.
  bool port_is_kept = false;
  /// Allows listening beyond loopback without both HTTPS and an operator's token.
  bool insecure = false;
  /// The URLs of the cluster's other gateways. Clients are told of them, and their map pages may use this gateway.
  std::vector<std::string> other_gateways;
  /// The names and contents of the files in a copy of the scenario.
  std::vector<std::pair<std::string, Bytes>> scenario_files;
  /// PEM files from another authority than the cluster's. A client gets this certificate if it asks for a name in it.
  std::string public_certificate_file;
  std::string public_key_file;
  RemoveEnds remove_ends;
};

/// Returns what Host::run() returns. Throws a UserError if it cannot listen, or if the options would leave it
/// unprotected.
int run_gateway(host::Host& host, const Scenario& scenario, protocol::GatewayOptions options, const HttpOptions& http);

}  // namespace tickgrid::http
