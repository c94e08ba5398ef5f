// The layer between a role and its links. In a large cluster it carries every message over links that are already up,
// by way of hubs if need be, and goes round those that stall. The role still sees one ordered link to each peer on each
// lane, whose breaks are reported. Like a role, it has no socket or clock. See journal/router.md.
#pragma once

#include "protocol/routing/copy_credit.hpp"
#include "protocol/routing/flow.hpp"
#include "protocol/routing/transit.hpp"

namespace tickgrid::protocol::routing {

struct RouterOptions {
  Seated self;
  Incarnation incarnation{};
  /// The processes that the cluster file implies.
  std::shared_ptr<const SeatList> listed;
  std::vector<Address> coordinators;
  partition::SeatPlan plan;
};

class Router {
 public:
  explicit Router(RouterOptions options);
  Router(const Router&) = delete;

  /// From the role.
  void send(Instant now, Send send);
  /// From the links. Any other event is passed to the role as it is.
  void handle(Instant now, Event event);
  /// Returns when to be called next. It must also be called after each batch of sends or events.
  Instant advance(Instant now);

  /// For the links.
  std::vector<Send> take_sends() { return std::exchange(sends_, {}); }
  /// The peers whose links are to be closed.
  std::vector<Address> take_closures() { return contacts_.take_closures(); }
  /// For the role.
  std::vector<Event> take_events() { return std::exchange(events_, {}); }

  /// Whether the cluster is too large for all its machines to be linked.
  bool is_routing() const { return seating_.is_large(); }
  /// Whether the cluster file alone makes it so, and every process has therefore known it from the start.
  bool has_always_routed() const { return seating_.was_listed_large(); }
  const partition::SeatPlan& plan() const { return seating_.plan(); }
  /// Whether enough of its links are up for its process to be given work.
  bool has_settled() const { return contacts_.has_settled(); }
  /// Whether the two processes are in one group of seats. In a small cluster all are.
  bool are_close(const Address& a, const Address& b) const;
  /// The most memory that its links and the parcels of others take, if a connection takes so much.
  u64 most_memory_bytes(u64 connection_bytes) const;
  std::vector<Metric> metrics(Instant now) const;

 private:
  struct Sending {
    Outflow flow;
    Lane lane = Lane::control;
    /// The peer itself, or a hub. It is empty while there is no way.
    Address first_hop;
    /// From then on it looks for the best way again.
    Instant keeps_way_until = Instant::min();
    /// Until then it does not return to a direct link that it has gone round.
    Instant avoids_peer_until = Instant::min();
    /// When the peer last answered, and when it last acknowledged a piece. Neither is before the flow was last idle.
    Instant heard_at;
    Instant progressed_at;
    Duration usual_wait{};
    Instant probe_at = kNever;
    u32 probes = 0;
    /// Whether the flow holds nothing but heartbeats and the like.
    bool is_routine = false;
  };

  struct Receiving {
    Inflow flow;
    Lane lane = Lane::control;
    /// Those that its latest parcel passed.
    std::vector<Address> hubs;
    Instant heard_at;
    Instant ack_at = kNever;
    /// When LinkReceiving is next due for the message that is arriving.
    Instant report_at = kNever;
  };

  struct Peer {
    Address address;
    std::map<Lane, Sending> sending;
    std::vector<Receiving> receiving;
    /// What it has been sent since then.
    u64 recent_bytes = 0;
    u32 recent_markers = 0;
    Instant counted_from;
    bool expects_much = false;
  };

  /// Messages go as they are within a machine, in a small cluster, and to processes that have no seat.
  bool is_routed(Instant now, const Address& peer) const;
  Peer& peer_at(const Address& address);

  void note_break(Instant now, LinkBroken broken);
  void note_stall(Instant now, LinkStalled stalled);
  void receive(Instant now, const Address& last_hop, Parcel parcel);
  void accept(Instant now, Peer& peer, Parcel parcel);
  void note_ack(Instant now, Peer& peer, const Parcel::Ack& ack, const Address& last_hop);

  void choose_way(Instant now, const Peer& peer, Sending& sending);
  void pump(Instant now, Peer& peer, Sending& sending);
  void await_ack(Instant now, const Peer& peer, Sending& sending);
  void probe(Instant now, Peer& peer, Sending& sending);
  void go_round(Instant now, const Peer& peer, Sending& sending, const Address& first_hop);
  void give_up(Peer& peer, Lane lane);
  std::optional<TrafficKind> wants_shortcut(Instant now, Peer& peer, Lane lane, u64 bytes);
  void acknowledge(Peer& peer, const Receiving& receiving);
  void dispatch(Peer& peer, Address first_hop, Lane lane, Parcel parcel);
  void review(Instant now, Peer& peer);
  void review_by(Instant when) { review_at_ = std::min(review_at_, when); }

  std::vector<Send> sends_;
  std::vector<Event> events_;
  Seating seating_;
  Contacts contacts_;
  Transit transit_{seating_, contacts_, sends_};
  std::map<Address, Peer> peers_;
  u64 last_flow_;
  Instant review_at_ = kNever;
  CopyCredit credit_;
  u64 sent_bytes_ = 0;
  Instant aggregator_is_sound_until_ = Instant::min();
  u64 probes_ = 0;
  u64 detours_ = 0;
};

/// A role may have no router.
inline bool is_routing(const Router* router) { return router != nullptr && router->is_routing(); }

}  // namespace tickgrid::protocol::routing
