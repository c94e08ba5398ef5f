// Authentication and authorization of HTTP requests.
#pragma once

#include "http/exchange.hpp"
#include "http/server.hpp"
#include "net/sockets.hpp"

namespace tickgrid::http {

enum class Right : u8 { none, read, operate };

class Access {
 public:
  /// Throws a UserError if these options would leave the gateway open to the network without saying so, or if
  /// another gateway's URL is malformed.
  Access(const HttpOptions& options, bool on_loopback);

  /// Whether only the owner is served, and this connection is not known to be the owner's or root's.
  bool is_other_user(const net::Tcp::socket& socket) const;
  /// Whether the request has any valid token, or none is needed.
  bool authenticates(const Request& request) const;
  /// Throws a Problem unless the request has the right.
  void check(const Request& request, Right needed) const;
  /// The CORS headers for the response. There are none unless the request comes from the map page of another of the
  /// cluster's gateways.
  Headers cross_origin_headers(const Request& request) const;

 private:
  bool has_tokens() const { return !read_token_.empty() || !operator_token_.empty(); }
  bool is_from_other_gateway(const Request& request) const;
  void check_without_tokens(const Request& request, Right needed) const;

  std::string read_token_;
  std::string operator_token_;
  bool on_loopback_;
  bool owner_only_;
  std::vector<std::string> other_origins_;
};

}  // namespace tickgrid::http
