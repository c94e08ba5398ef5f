// Runs one StateMachine in a real process. Sockets, etcd, a folder and signals become its Events, and its Effects are
// carried out. The state machine runs on the thread that calls run(), and its jobs on a pool of other threads.
#pragma once

#include <algorithm>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "etcd/calls/admin.hpp"
#include "net/readers.hpp"
#include "net/security/tls.hpp"
#include "protocol/state_machine.hpp"
#include "protocol/timing/heartbeats.hpp"

namespace boost::asio {
class io_context;
}

namespace tickgrid::net {
struct LinkOptions;
}

namespace tickgrid::protocol::routing {
class Router;
struct RouterOptions;
}  // namespace tickgrid::protocol::routing

namespace tickgrid::host {

struct HostOptions {
  /// "host:port". Port 0 takes any free one.
  Address listen = "127.0.0.1:0";
  /// The name or IP address by which others reach this process. If empty, the host of `listen`.
  std::string advertised_host;
  /// A process that differs in either of these, or in its build, is refused.
  std::string cluster;
  u64 scenario_fingerprint = 0;
  /// For mutual TLS on every link. Without them, links are plain TCP.
  std::optional<net::Credentials> credentials;
  /// How many connections may be in the middle of a TLS handshake, which takes about 50 KiB.
  std::size_t most_handshakes = 192;
  /// A process keeps its address even once its links have closed, since it may still be heard through an aggregator.
  bool remembers_owners = false;
  /// How many threads run the state machine's jobs.
  u32 threads = 0;
  /// How many threads carry the tick and bulk lanes. With none, the state machine's thread does.
  u32 link_threads = 0;
  /// How many cores this process can count on. Its threads busy-poll only if each of them has a core.
  u32 cores = 0;
  /// If set, it is called on every thread between pieces of work, to give back freed memory.
  std::function<void()> shed_memory;
  /// For a state machine that makes Transactions.
  std::optional<etcd::EtcdOptions> etcd;
  /// For a state machine that makes DiskRequests. It is created if need be, and belongs to this process alone.
  std::optional<std::filesystem::path> folder;
  /// Where to serve GET /metrics, in plain HTTP. Port 0 takes any free one.
  std::optional<Address> metrics_listen;
  net::Readers metrics_readers = net::Readers::anybody;
  /// Its supervisor keeps both ports from other users: see PortReservations.
  bool ports_are_kept = false;
  /// Addresses that a person has written, so that their members may call themselves otherwise. Any other name must lead
  /// to the member of that name.
  std::vector<Address> aliases;
  /// If set, it is given the leader's Ending, for which `coordinators` are asked every second while
  /// there is an `ending_question`. A state machine that asks for itself needs none here.
  std::function<void(const protocol::Ending&)> on_ending;
  std::function<std::optional<protocol::AskEnding>()> ending_question = [] { return protocol::AskEnding{}; };
  std::vector<Address> coordinators;
  /// Without these, every message goes straight to its receiver. The host fills in its own address.
  std::shared_ptr<const protocol::routing::RouterOptions> routing;

  net::LinkOptions for_links() const;
};

/// For a worker that steps on so many threads. One with few cores has none to spare while it waits for frames.
constexpr u32 link_threads_for(u32 threads) { return threads < 4 ? 0 : std::min(threads / 2, 8U); }

using protocol::kAskForEndingEvery;
/// What to send in this second.
std::vector<protocol::Send> questions_for_ending(const HostOptions& options);
/// Null unless the event brings one.
const protocol::Ending* ending_in(const protocol::Event& event);

class Host {
 public:
  /// Binds its addresses, and from now on catches SIGTERM and SIGINT. Throws a UserError if it cannot have an address,
  /// its folder or its credentials.
  explicit Host(HostOptions options);
  ~Host();

  /// Where others reach it.
  const Address& address() const;
  std::optional<Address> metrics_address() const;
  /// Null if it has none.
  const protocol::routing::Router* router() const;
  /// The files in its folder.
  std::vector<std::string> files() const;

  /// Runs the state machine until it sets Effects::exit, and returns 0. An exception that escapes the state machine, or
  /// any handler on context(), is logged, and gives 1.
  int run(protocol::StateMachine& machine);

  /// For other I/O on the same thread. Destroy whatever uses it before the host.
  boost::asio::io_context& context();
  /// For a handler on context() that has called the state machine: it is advanced, and its effects are carried out,
  /// before the thread sleeps again.
  void wake();
  /// For any thread. Runs `task` on the state machine's thread, then does as wake() does.
  void post(std::function<void()> task);
  /// For the state machine's thread. The process's, the host's and the running state machine's metrics, in Prometheus's
  /// text format.
  std::string metrics() const;

 private:
  class Loop;
  std::unique_ptr<Loop> loop_;
};

}  // namespace tickgrid::host
