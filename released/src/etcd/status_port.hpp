// The port on which the supervisor of an etcd member publishes its MemberStatus to the other members' supervisors.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "net/address.hpp"
#include "net/tls.hpp"

namespace tickgrid::etcd {

class MemberServer;

/// Sends a short text to each caller that has the cluster's credentials, and closes the connection. It reads no
/// request. An Admission limits all other callers.
class StatusPort {
 public:
  /// `make_status` is called on another thread. If it throws, the caller gets no text. The constructor throws a
  /// UserError if it cannot listen.
  StatusPort(const Address& address, const std::optional<net::Credentials>& credentials,
             std::function<std::string()> make_status);
  ~StatusPort();

  /// As much as was said in time, which may be nothing. A long answer is given more time while it keeps arriving.
  static std::string read(const Address& address, const std::optional<net::Credentials>& credentials);

 private:
  std::unique_ptr<MemberServer> server_;
};

}  // namespace tickgrid::etcd
