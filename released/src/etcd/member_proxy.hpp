#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "net/address.hpp"
#include "net/tls.hpp"
#include "os/files.hpp"

namespace tickgrid::etcd {

class MemberServer;

/// A request that begins like this is held until `allows` has answered, on a thread of its own. If it is refused, its
/// connection is closed.
struct RequestGuard {
  std::string_view beginning;
  std::function<bool()> allows;
};

/// Stands in front of a socket of etcd, which has no limit on what strangers may cost it. It passes on the connections
/// of members, again under TLS, and holds all others under an Admission. Without credentials it passes on all.
class MemberProxy {
 public:
  /// `target` is a Unix socket. Throws a UserError if it cannot listen.
  MemberProxy(const Address& listen, const Path& target, const std::optional<net::Credentials>& credentials,
              const RequestGuard& guard = {}, bool port_is_kept = false);
  ~MemberProxy();

 private:
  std::unique_ptr<MemberServer> server_;
};

/// Dials for etcd, which remembers no address, and so could not reach its peers again while the name server is down.
/// It is an HTTPS proxy on loopback that only members can use. It passes on their own TLS without reading it.
/// Without TLS it speaks SOCKS, since etcd would send an HTTP proxy the requests for all its peers on one connection.
/// It then serves only those who have the password in its URL.
class MemberDialler {
 public:
  /// Throws a UserError if it cannot listen.
  MemberDialler(const std::optional<net::Credentials>& credentials, std::uint16_t peer_port);
  ~MemberDialler();

  std::string url() const;

 private:
  /// Empty under TLS.
  std::string password_;
  std::unique_ptr<MemberServer> server_;
};

}  // namespace tickgrid::etcd
