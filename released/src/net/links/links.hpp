// All of a process's links. They turn Sends into bytes, and bytes into Received and the events of links.
#pragma once

#include <map>
#include <set>

#include "net/links/inbound.hpp"
#include "net/links/outbound.hpp"
#include "net/tls.hpp"
#include "os/metrics.hpp"

namespace tickgrid::net {

/// HostOptions describes these.
struct LinkOptions {
  Address listen;
  std::string advertised_host;
  std::string cluster;
  u64 scenario_fingerprint = 0;
  std::optional<Credentials> credentials;
  u32 threads = 0;
  std::size_t most_handshakes = 0;
  bool remembers_owners = false;
  bool ports_are_kept = false;
  std::vector<Address> aliases;
};

class Links {
 public:
  Links(asio::io_context& context, std::vector<protocol::Event>& events, const LinkOptions& options);

  const Address& address() const { return common_.self.address; }

  /// Writes at once what it can: a system call for each link, the urgent lanes first.
  void send(std::vector<protocol::Send> sends);
  bool sending() const;
  /// Closes the links to that peer as if they had long been idle, unless they have something to write.
  void close(const Address& peer);

  void add_metrics(os::MetricsPage& page) const;

 private:
  /// An address that two processes claim belongs to the one that a new call reaches.
  void find_owner(const Address& peer);
  void poll_soon();
  void poll();
  void sweep();

  Listener listener_;
  LinkCommon common_;
  Inbound inbound_;
  std::array<std::map<Address, std::shared_ptr<Outbound>>, kLanes> outbound_;
  std::map<Address, std::shared_ptr<Outbound>> calls_;
  /// The links that await an acknowledgement. They are polled for as long as there are any.
  std::set<std::shared_ptr<Outbound>> polled_;
  asio::steady_timer poll_timer_;
  asio::steady_timer sweep_timer_;
};

}  // namespace tickgrid::net
