#pragma once

#include <deque>
#include <set>
#include <unordered_map>

#include "protocol/codec.hpp"
#include "protocol/state_machine.hpp"
#include "world/bottleneck.hpp"
#include "world/core.hpp"
#include "world/paths.hpp"
#include "world/random.hpp"
#include "world/timeline.hpp"

namespace tickgrid::sim {

using namespace protocol;

struct Traffic {
  u64 messages = 0;
  u64 bytes = 0;
};

struct Link;

/// One incarnation of one process, as the network sees it.
struct Endpoint {
  Address address;
  NodeId node = 0;
  std::function<void(Event)> deliver;
  bool open = true;
  bool polling = false;  ///< for stalled links
  std::map<std::pair<Address, Lane>, std::shared_ptr<Link>> links;
  /// By lane.
  std::array<Traffic, 3> sent;
  std::array<Traffic, 3> received;
};

/// Ordered links between nodes, which carry messages through the real codec. All that a node sends to others passes
/// one queue, at the node's bandwidth.
class Network {
 public:
  struct Conditions {
    Duration latency = 100us;
    Duration jitter = 100us;
    double node_bytes_per_s = 1e9;
    /// How long a link that cannot deliver waits before it counts as broken.
    Duration timeout = 2s;
    /// Between processes on one node, on top of a few microseconds.
    Duration local_latency{};
    /// If set, each node has one core, which pays these costs, and a link must be dialled before it carries anything.
    std::optional<NetworkCosts> one_core;
    std::optional<Coldness> cold;
  };

  Network(Timeline& timeline, Random& random, Conditions conditions)
      : timeline_(timeline), random_(random), conditions_(conditions) {}
  Network(const Network&) = delete;
  ~Network();

  std::shared_ptr<Endpoint> open(Address address, NodeId node, std::function<void(Event)> deliver);
  /// With `reset`, the peers' links to it break at once. Without, as in a power cut, only when they are next used.
  void close(Endpoint& endpoint, bool reset);
  void send(const std::shared_ptr<Endpoint>& from, Send send);
  /// As net::Links::close.
  void close_links(Endpoint& from, const Address& peer);

  /// Until it is healed as often, nothing passes from the one node to the other.
  void cut(NodeId from, NodeId to) { cuts_.insert({from, to}); }
  void heal(NodeId from, NodeId to) { cuts_.erase(cuts_.find({from, to})); }
  bool is_cut(NodeId from, NodeId to) const { return cuts_.contains({from, to}); }

  /// What a bad link does to all that a node sends and receives.
  struct Impairment {
    double bytes_per_s = 1e12;
    /// This share of its messages lose their last packet, and wait for a retransmission timeout.
    double loss = 0;
  };
  void impair(NodeId node, Impairment impairment);
  bool has_impaired_node() const { return !losses_.empty(); }
  /// What is already waiting in the node's bottlenecks still passes at their rate.
  void repair(NodeId node) { losses_.erase(node); }

  /// Each of these affects one in `one_in` of the endpoint's links.
  void break_links(Endpoint& from, u64 one_in);
  void stall_links(Endpoint& from, u64 one_in, Duration length);

  /// Nothing passes between the two nodes for this long, in either direction.
  void stall_path(NodeId one, NodeId other, Duration length);
  /// Nothing passes to or from the node for this long.
  void stall_node(NodeId node, Duration length);

  Paths& paths() { return paths_; }
  /// Null unless the conditions give each node one core.
  Core* core_of(NodeId node);

  /// Is told of each message that has to wait because its link is not up yet.
  std::function<void(const Endpoint& from, const Send&)> on_wait_for_dial;
  /// Where a message stands among those of its link, which are numbered from 1.
  struct Place {
    u64 number = 0;
    u64 oldest_undelivered = 0;
  };
  /// Is told of each message that a link takes.
  std::function<void(const Endpoint& from, const Send&, Place)> on_queued;
  /// What it picks out of a role's messages is lost, and its sender is not told.
  std::function<bool(const Endpoint& from, const Send&)> should_drop;

 private:
  /// Takes the link's packet of this number through each of the bottlenecks in turn, and then has it delivered.
  void pass_bottlenecks(const std::shared_ptr<Link>& link, u64 number, u64 bytes, std::vector<Bottleneck*> ahead);
  Duration arrival_time(NodeId from, NodeId to, u64 bytes);
  bool is_backlogged(const Link& link) const;
  /// For how long the sender has been waiting in vain for an acknowledgement.
  Duration silence_of(const Link& link) const;
  /// Reports LinkReceiving for as long as one message after another takes long to pass a bottleneck.
  void watch_progress(const std::shared_ptr<Link>& link);
  /// Does for an endpoint what the real host does to report LinkStalled.
  void poll_after(Duration wait, const std::shared_ptr<Endpoint>& endpoint);
  void stall_where(Duration length, const std::function<bool(NodeId from, NodeId to)>& applies);
  bool needs_dial(const Link& link) const;
  void dial(const std::shared_ptr<Link>& link, NodeId to);
  void pump_at(Duration when, const std::shared_ptr<Link>& link);
  void pump(const std::shared_ptr<Link>& link);
  void break_link(const std::shared_ptr<Link>& link);

  Timeline& timeline_;
  Random& random_;
  Conditions conditions_;
  Paths paths_{timeline_, random_, conditions_.cold};
  std::unordered_map<Address, std::shared_ptr<Endpoint>> listeners_;
  std::map<Address, std::vector<std::weak_ptr<Link>>> links_to_;
  std::unordered_map<NodeId, Core> cores_;
  std::multiset<std::pair<NodeId, NodeId>> cuts_;
  std::unordered_map<NodeId, Duration> uplink_free_at_;
  /// Has an entry for each node that is impaired now.
  std::map<NodeId, double> losses_;
  /// For each node that has ever been impaired: one for what it sends, and one (true) for what it receives.
  std::map<std::pair<NodeId, bool>, Bottleneck> bottlenecks_;
};

}  // namespace tickgrid::sim
