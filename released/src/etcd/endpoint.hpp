// Requests to one member of etcd, through its JSON gateway.
#pragma once

#include <boost/json/object.hpp>
#include <filesystem>
#include <functional>
#include <memory>
#include <vector>

#include "net/sockets.hpp"
#include "net/tls_context.hpp"

namespace tickgrid::etcd {

/// This page is not JSON. It is given as the body's field "text".
constexpr std::string_view kEtcdMetricsPath = "/metrics";

struct EtcdAnswer {
  std::string error;  ///< empty if `body` is etcd's answer
  /// Whether the member answered with an error, as opposed to not answering.
  bool refused = false;
  boost::json::object body;
};

/// Keeps a few connections alive, and makes another when they are all busy. It must not be destroyed while its context
/// can still run.
class EtcdEndpoint {
 public:
  /// If there is a `socket`, that is dialled, and the address only names the member.
  EtcdEndpoint(asio::io_context& context, Address address, net::TlsContext tls, std::filesystem::path socket = {});
  ~EtcdEndpoint();

  /// Calls `done` later, and by the deadline unless a name takes longer than that to resolve, or the answer is still
  /// arriving.
  void post(std::string_view path, std::string json, Instant deadline, std::function<void(EtcdAnswer)> done);

 private:
  struct Connection;
  class Exchange;

  asio::io_context& context_;
  Address address_;
  net::TlsContext tls_;
  std::filesystem::path socket_;
  std::vector<std::unique_ptr<Connection>> idle_;
};

}  // namespace tickgrid::etcd
