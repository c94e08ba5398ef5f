#include "world/network.hpp"

namespace tickgrid::sim {

struct Link {
  struct Packet {
    Duration arrival;
    EncodedMessage message;
    /// Packets are numbered in the order in which they were sent, from 1, across all of the link's connections.
    u64 number = 0;
    /// While it is in a bottleneck, `arrival` lacks the time that it spends there.
    bool in_bottleneck = false;
    /// The last part of the time until `arrival`, in which it is lost and nothing is acknowledged.
    Duration lost_for{};
    /// What it costs the core at each end, if that is modelled.
    Duration cost{};
  };

  std::weak_ptr<Endpoint> sender;
  Address from;
  NodeId from_node = 0;
  Address to;
  Lane lane = Lane::control;
  /// The incarnation of the peer that it is connected to, if it is.
  std::shared_ptr<Endpoint> receiver;
  std::deque<Packet> packets;
  u64 packets_sent = 0;
  /// These two are kept only where a dial takes time.
  bool dialling = false;
  std::optional<Duration> last_sent_at;
  Duration used_at{};
  bool pumping = false;
  bool watched = false;  ///< for LinkReceiving
  Duration stalled_until{};
  Duration silent_since{};
  Duration broken_at = -1s;
};

namespace {

constexpr u64 kFramingBytes = 16;
constexpr Duration kRedialEvery = 100ms;
constexpr Duration kRetransmitEvery = 40ms;
constexpr Duration kRetransmissionTimeout = 200ms;

u64 wire_bytes(const EncodedMessage& message) { return kFramingBytes + message.head.size() + message.body.size(); }

void count(Traffic& traffic, const EncodedMessage& message) {
  ++traffic.messages;
  traffic.bytes += wire_bytes(message);
}

void hand_over(const Link& link, Endpoint& receiver, EncodedMessage encoded) {
  if (!receiver.open) return;
  count(receiver.received[raw(link.lane)], encoded);
  std::optional<Message> message = decode_message(encoded.head, std::move(encoded.body));
  ensure(message.has_value(), "a message does not survive the codec");
  // A hub counts a parcel's body until it is freed, which must not depend on what the receiver keeps.
  if (auto* parcel = std::get_if<Parcel>(&*message))
    parcel->body = parcel->body.empty() ? Bytes{} : Bytes::copy_of(parcel->body.span());
  receiver.deliver(Received{link.from, std::move(*message)});
}

}  // namespace

/// Open endpoints hold each other through their links.
Network::~Network() {
  for (const auto& [address, endpoint] : listeners_) endpoint->links.clear();
}

std::shared_ptr<Endpoint> Network::open(Address address, NodeId node, std::function<void(Event)> deliver) {
  return listeners_[address] = std::make_shared<Endpoint>(Endpoint{address, node, std::move(deliver)});
}

void Network::close(Endpoint& endpoint, bool reset) {
  endpoint.open = false;
  for (const auto& [peer, link] : std::exchange(endpoint.links, {}))
    link->packets.resize(random_.below(link->packets.size() + 1));
  for (const std::weak_ptr<Link>& each : std::exchange(links_to_[endpoint.address], {})) {
    const auto link = each.lock();
    if (link && reset && link->receiver.get() == &endpoint && !is_cut(endpoint.node, link->from_node)) break_link(link);
  }
  listeners_.erase(Address(endpoint.address));
}

void Network::send(const std::shared_ptr<Endpoint>& from, Send send) {
  std::shared_ptr<Link>& link = from->links[{send.to, send.lane}];
  if (!link) link = std::make_shared<Link>(Link{from, from->address, from->node, send.to, send.lane});
  if (send.best_effort && (!link->receiver || is_backlogged(*link))) return;
  if (send.best_effort && (link->dialling || needs_dial(*link))) return;
  const auto listener = listeners_.find(send.to);
  const NodeId to_node = listener == listeners_.end() ? from->node : listener->second->node;
  paths_.use(from->node, to_node);
  link->used_at = timeline_.now();
  if (needs_dial(*link)) dial(link, to_node);
  if (link->dialling && on_wait_for_dial) on_wait_for_dial(*from, send);
  if (send.lane != Lane::bulk && !std::exchange(from->polling, true)) poll_after(kStalledAfter, from);
  if (link->packets.empty() && timeline_.now() > link->broken_at + kRedialEvery) link->silent_since = timeline_.now();
  const u64 number = link->packets_sent + 1;
  if (on_queued) on_queued(*from, send, {number, link->packets.empty() ? number : link->packets.front().number});
  EncodedMessage encoded = encode_message(std::move(send.message));
  count(from->sent[raw(send.lane)], encoded);

  const u64 bytes = wire_bytes(encoded);
  Duration arrival = arrival_time(from->node, to_node, bytes);
  Duration lost_for{};
  Duration cost{};
  if (Core* core = core_of(from->node)) {
    cost = conditions_.one_core->of(bytes, std::exchange(link->last_sent_at, timeline_.now()) != timeline_.now());
    arrival += core->reserve(cost) - timeline_.now();
  }
  std::vector<Bottleneck*> bottlenecks;
  for (const NodeId node : {from->node, to_node}) {
    const auto loss = losses_.find(node);
    if (from->node == to_node || loss == losses_.end()) continue;
    bottlenecks.push_back(&bottlenecks_.at({node, node == to_node}));
    if (static_cast<double>(random_.below(10'000)) < 10'000 * loss->second) lost_for += kRetransmissionTimeout;
  }
  arrival += lost_for;
  link->packets.push_back({std::max(arrival, link->broken_at + kRedialEvery), std::move(encoded), ++link->packets_sent,
                           !bottlenecks.empty(), lost_for, cost});
  if (!bottlenecks.empty() && !link->watched) watch_progress(link);
  pass_bottlenecks(link, link->packets_sent, bytes, std::move(bottlenecks));
}

void Network::close_links(Endpoint& from, const Address& peer) {
  const auto is_idle = [&](const auto& link) { return link.second->to == peer && link.second->packets.empty(); };
  if (std::erase_if(from.links, is_idle) == 0 || !listeners_.contains(peer)) return;
  const NodeId far = listeners_.at(peer)->node;
  for (const auto& [address, endpoint] : listeners_) {
    if (endpoint->node != from.node && endpoint->node != far) continue;
    for (const auto& [name, link] : endpoint->links) {
      const auto to = listeners_.find(link->to);
      const bool joins_them = to != listeners_.end() && to->second->node == (endpoint->node == far ? from.node : far);
      if (joins_them && timeline_.now() - link->used_at <= kLinkIdleTimeout) return;
    }
  }
  paths_.unlink(from.node, far);
}

void Network::watch_progress(const std::shared_ptr<Link>& link) {
  link->watched = !link->packets.empty();
  if (!link->watched) return;
  timeline_.after(kHeartbeatInterval, [this, link, number = link->packets.front().number] {
    const auto listener = listeners_.find(link->to);
    const auto receiver = link->receiver || listener == listeners_.end() ? link->receiver : listener->second;
    const bool is_passing =
        !link->packets.empty() && link->packets.front().number == number && link->packets.front().in_bottleneck;
    if (is_passing && receiver && receiver->open && !is_cut(link->from_node, receiver->node) &&
        timeline_.now() >= link->stalled_until)
      receiver->deliver(LinkReceiving{link->from, link->lane});
    watch_progress(link);
  });
}

void Network::impair(NodeId node, Impairment impairment) {
  losses_[node] = impairment.loss;
  for (const bool inbound : {false, true})
    bottlenecks_.try_emplace({node, inbound}, timeline_).first->second.set_rate(impairment.bytes_per_s);
}

bool Network::is_backlogged(const Link& link) const {
  return !link.packets.empty() && timeline_.now() - link.silent_since >= kBackloggedAfter;
}

Duration Network::silence_of(const Link& link) const {
  if (link.packets.empty() || link.packets.front().in_bottleneck) return {};
  const Link::Packet& first = link.packets.front();
  const Duration moved_at = link.receiver ? first.arrival - first.lost_for : link.silent_since;
  return std::max(timeline_.now() - std::max(link.silent_since, moved_at), 0ns);
}

void Network::poll_after(Duration wait, const std::shared_ptr<Endpoint>& endpoint) {
  timeline_.after(wait, [this, endpoint] {
    std::vector<LinkStalled> stalled;
    bool is_congested = false;
    endpoint->polling = false;
    for (const auto& [peer, link] : endpoint->links) {
      if (link->lane == Lane::bulk) continue;
      endpoint->polling |= !link->packets.empty();
      is_congested |= link->lane == Lane::tick && is_backlogged(*link) && link->packets.front().in_bottleneck;
      if (silence_of(*link) < kStalledAfter) continue;
      u64& bytes = stalled.emplace_back(LinkStalled{link->to, link->lane}).undelivered_bytes;
      for (const Link::Packet& packet : link->packets) bytes += wire_bytes(packet.message);
    }
    if (endpoint->polling) poll_after(kPollLinksEvery, endpoint);
    if (is_congested) return;
    for (LinkStalled& one : stalled) endpoint->deliver(std::move(one));
  });
}

void Network::break_links(Endpoint& from, u64 one_in) {
  for (const auto& [peer, link] : from.links)
    if (random_.one_in(one_in)) break_link(link);
}

void Network::stall_links(Endpoint& from, u64 one_in, Duration length) {
  for (const auto& [peer, link] : from.links)
    if (random_.one_in(one_in)) link->stalled_until = std::max(link->stalled_until, timeline_.now() + length);
}

void Network::stall_path(NodeId one, NodeId other, Duration length) {
  stall_where(length, [=](NodeId from, NodeId to) { return std::minmax(from, to) == std::minmax(one, other); });
}

void Network::stall_node(NodeId node, Duration length) {
  stall_where(length, [=](NodeId from, NodeId to) { return from == node || to == node; });
}

void Network::stall_where(Duration length, const std::function<bool(NodeId from, NodeId to)>& applies) {
  for (const auto& [address, endpoint] : listeners_) {
    for (const auto& [peer, link] : endpoint->links) {
      if (link->receiver && applies(link->from_node, link->receiver->node))
        link->stalled_until = std::max(link->stalled_until, timeline_.now() + length);
    }
  }
}

Core* Network::core_of(NodeId node) {
  return conditions_.one_core ? &cores_.try_emplace(node, timeline_).first->second : nullptr;
}

bool Network::needs_dial(const Link& link) const {
  const bool is_open = link.last_sent_at && timeline_.now() - *link.last_sent_at <= kLinkIdleTimeout;
  return conditions_.one_core && !is_open && !link.dialling;
}

/// TCP's handshake and then TLS's each take a round trip, and the second also waits for the core at each end.
void Network::dial(const std::shared_ptr<Link>& link, NodeId to) {
  link->dialling = true;
  const Duration latency = link->from_node == to ? conditions_.local_latency : conditions_.latency;
  const auto handshake_at = [this](NodeId node) { return core_of(node)->reserve(conditions_.one_core->per_handshake); };
  const auto finish = [=, this] {
    link->dialling = false;
    for (Link::Packet& packet : link->packets) packet.arrival = std::max(packet.arrival, timeline_.now() + latency);
    if (!link->pumping) pump(link);
  };
  timeline_.after(3 * latency, [=, this] {
    timeline_.at(handshake_at(to) + latency, [=, this] { timeline_.at(handshake_at(link->from_node), finish); });
  });
}

Duration Network::arrival_time(NodeId from, NodeId to, u64 bytes) {
  if (from == to) return timeline_.now() + conditions_.local_latency + random_.between(10us, 50us);
  Duration& free_at = uplink_free_at_[from];
  free_at = std::max(free_at, timeline_.now()) +
            Duration(static_cast<i64>(1e9 * static_cast<double>(bytes) / conditions_.node_bytes_per_s));
  return free_at + conditions_.latency + random_.between(0ns, conditions_.jitter);
}

void Network::pass_bottlenecks(const std::shared_ptr<Link>& link, u64 number, u64 bytes,
                               std::vector<Bottleneck*> ahead) {
  if (ahead.empty()) {
    if (!link->pumping && !link->packets.empty()) pump_at(link->packets.front().arrival, link);
    return;
  }
  Bottleneck& next = *ahead.front();
  ahead.erase(ahead.begin());
  next.carry(link.get(), bytes, [=, this, entered_at = timeline_.now()] {
    // The packet is gone if its link has broken in the meantime.
    const auto packet = std::ranges::lower_bound(link->packets, number, {}, &Link::Packet::number);
    if (packet == link->packets.end() || packet->number != number) return;
    packet->arrival += timeline_.now() - entered_at;
    packet->in_bottleneck = !ahead.empty();
    pass_bottlenecks(link, number, bytes, ahead);
  });
}

void Network::pump_at(Duration when, const std::shared_ptr<Link>& link) {
  link->pumping = true;
  timeline_.at(when, [this, link] {
    link->pumping = false;
    pump(link);
  });
}

void Network::pump(const std::shared_ptr<Link>& link) {
  const Duration now = timeline_.now();
  while (!link->dialling && !link->packets.empty() && !link->packets.front().in_bottleneck) {
    const Duration due = std::max(link->packets.front().arrival, link->stalled_until);
    if (due > now) return pump_at(due, link);
    if (const auto listener = listeners_.find(link->to); !link->receiver && listener != listeners_.end()) {
      link->receiver = listener->second;
      links_to_[link->to].push_back(link);
    }
    if (link->receiver &&
        (is_cut(link->from_node, link->receiver->node) || !paths_.is_open(link->from_node, link->receiver->node)))
      return now - due > conditions_.timeout ? break_link(link) : pump_at(now + kRetransmitEvery, link);
    if (!link->receiver || !link->receiver->open) return break_link(link);
    Link::Packet& packet = link->packets.front();
    if (Core* core = core_of(link->receiver->node)) {
      timeline_.at(core->reserve(packet.cost),
                   [link, receiver = link->receiver, message = std::move(packet.message)]() mutable {
                     hand_over(*link, *receiver, std::move(message));
                   });
    } else {
      hand_over(*link, *link->receiver, std::move(packet.message));
    }
    link->packets.pop_front();
    link->silent_since = now;
  }
}

void Network::break_link(const std::shared_ptr<Link>& link) {
  auto lost = std::exchange(link->packets, {});
  const auto receiver = std::exchange(link->receiver, nullptr);
  // What had reached the peer's socket may yet be read, even after what the next connection brings.
  if (receiver && !is_cut(link->from_node, receiver->node) && paths_.is_open(link->from_node, receiver->node) &&
      random_.one_in(3)) {
    lost.resize(random_.below(lost.size() + 1));
    timeline_.after(random_.scale(1ms, 3s), [link, receiver, lost] {
      for (const Link::Packet& packet : lost) hand_over(*link, *receiver, packet.message);
    });
  }
  link->broken_at = timeline_.now();
  link->last_sent_at.reset();
  if (const auto sender = link->sender.lock(); sender && sender->open)
    sender->deliver(LinkBroken{link->to, link->lane});
}

}  // namespace tickgrid::sim
