// All of a process's links. They turn Sends into bytes, and bytes into Received and the events of links.
#pragma once

#include <map>

#include "net/links/inbound.hpp"
#include "net/links/link_thread.hpp"
#include "net/security/tls.hpp"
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
  u32 link_threads = 0;
  std::size_t most_handshakes = 0;
  bool remembers_owners = false;
  bool ports_are_kept = false;
  std::vector<Address> aliases;
};

/// For the loop: the thread that runs `context`, and to whose `events` it appends.
class Links {
 public:
  Links(asio::io_context& context, std::vector<protocol::Event>& events, const LinkOptions& options);

  const Address& address() const { return shared_.self.address; }

  void send(std::vector<protocol::Send> sends);
  /// Each link thread calls it, once it has given the kernel what it could of the sends so far.
  void after_sends(const std::function<void()>& task);
  /// Whether the kernel has yet to take anything. It waits for a word from each link thread.
  bool sending() const;
  /// Closes the links to that peer as if they had long been idle, unless they have something to write.
  void close(const Address& peer);

  void add_metrics(os::MetricsPage& page) const;

 private:
  /// An address that two processes claim belongs to the one that a new call reaches.
  void find_owner(const Address& peer);

  Listener listener_;
  LinkShared shared_;
  LinkThreads threads_;
  Inbound inbound_;
  std::map<Address, std::shared_ptr<Outbound>> calls_;
};

}  // namespace tickgrid::net
