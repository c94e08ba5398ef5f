#pragma once

#include <memory>

#include "runtime/address.hpp"
#include "runtime/tls.hpp"

namespace tickgrid::etcd {

class MemberServer;

/// A proxy for one of etcd's ports, since etcd does not limit what unauthenticated connections may cost it. Connections
/// that show the cluster's certificate are forwarded, again under TLS. An Admission limits all others.
class MemberProxy {
 public:
  /// The host of `target` is an IP address. Throws a UserError if it cannot listen.
  MemberProxy(const Address& listen, const Address& target, const runtime::Credentials& credentials);
  ~MemberProxy();

 private:
  std::unique_ptr<MemberServer> server_;
};

}  // namespace tickgrid::etcd
