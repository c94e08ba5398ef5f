#pragma once

#include <memory>

#include "io/address.hpp"
#include "io/tls.hpp"

namespace tickgrid {

class MemberServer;

/// Stands in front of a port of etcd, which has no limit on what strangers may cost it. It passes on the connections
/// of members, again under TLS, and holds all others under an Admission.
class MemberProxy {
 public:
  /// The host of `target` is an IP address. Throws a UserError if it cannot listen.
  MemberProxy(const Address& listen, const Address& target, const Credentials& credentials);
  ~MemberProxy();

 private:
  std::unique_ptr<MemberServer> server_;
};

}  // namespace tickgrid
