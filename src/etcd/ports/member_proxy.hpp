#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "net/address.hpp"
#include "net/security/tls.hpp"
#include "os/files.hpp"

namespace tickgrid::etcd {

class MemberServer;

/// A request that begins like this is held until `allows` has answered, on a thread of its own. If it is refused, its
/// connection is closed.
struct RequestGuard {
  std::string_view beginning;
  /// It is given the request's first bytes, which as a rule hold its head.
  std::function<bool(const std::string&)> allows;
};

/// etcd 3.5 serves its peers' Unix socket without TLS, whatever it is told. Only its owner can reach that socket.
enum class SocketSpeaks : u8 { plainly, tls };

/// Stands in front of a socket of etcd, which has no limit on what strangers may cost it. It passes on the connections
/// of members, and holds all others under an Admission. Without credentials it passes on all.
class MemberProxy {
 public:
  /// `target` is a Unix socket. Throws a UserError if it cannot listen.
  MemberProxy(const Address& listen, const Path& target, const std::optional<net::Credentials>& credentials,
              SocketSpeaks speaks, const RequestGuard& guard = {}, bool port_is_kept = false);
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
