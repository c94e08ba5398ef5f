#include "protocol/routing/router.hpp"

#include "base/backoff.hpp"
#include "base/hash.hpp"
#include "protocol/timing/heartbeats.hpp"
#include "protocol/timing/links.hpp"

namespace tickgrid::protocol::routing {
namespace {

/// An acknowledgement waits for a parcel that it can travel with. On a direct link it can wait for long, since the
/// sender's kernel notices a stall.
constexpr Duration kDirectAckDelay = 300ms;
constexpr Duration kDirectPatience = 1500ms;
constexpr Duration kAckDelay = 20ms;
constexpr Duration kLeastPatience = kAckDelay + kStalledAfter;
constexpr Duration kLeastBulkPatience = 250ms;
constexpr Duration kLongestPatience = 1s;
/// A stall often affects several of a machine's paths, so a few ways are probed in turn before the pause doubles.
constexpr Backoff kProbePauses{.first = 10ms, .most_doublings = 5};
constexpr u32 kProbesPerDoubling = 3;
constexpr Duration kKeepWayFor = 2s;
/// One hub is about as good as another, so there is no hurry to return to one that has failed.
constexpr Duration kKeepOtherHubFor = 30s;
/// Copies of no more than this need no credit.
constexpr u64 kSmallCopyBytes = 16 * KiB;
/// A peer that is sent this much within this time is worth a link of its own.
constexpr u64 kHeavyBytes = 768 * KiB;
constexpr Duration kHeavyWithin = 3s;
/// So is one that is sent this many markers, as a forwarder is when its group lacks the sender's place. The hub would
/// be the very machine that is out of use, perhaps for being slow.
constexpr u32 kSteadyMarkers = 8;
/// The receiver of an idle flow remembers it for longer than its sender does.
constexpr Duration kSenderForgetsAfter = kLinkIdleTimeout;
constexpr Duration kReceiverForgetsAfter = 2 * kSenderForgetsAfter;
/// Two lanes are usually in use, in both directions.
constexpr u64 kConnectionsPerContact = 4;

/// No tick waits for these, and prompt acknowledgements would double a coordinator's messages.
bool can_wait(const Message& message) {
  return std::holds_alternative<HeartbeatBatch>(message) || std::holds_alternative<BatchReply>(message);
}

/// Every process sends these to every coordinator, even to one that is gone.
bool is_routine(const Message& message) {
  return std::holds_alternative<WorkerHeartbeat>(message) || std::holds_alternative<StoreHeartbeat>(message) ||
         std::holds_alternative<AskEnding>(message);
}

Lane lane_of_acks(Lane lane) { return lane == Lane::tick ? Lane::tick : Lane::control; }

}  // namespace

Router::Router(RouterOptions options)
    : seating_(std::move(options.self), std::move(options.listed), options.plan),
      contacts_(seating_, std::move(options.coordinators), sends_),
      last_flow_(hash_pair(raw(options.incarnation), 0)) {}

bool Router::is_routed(Instant now, const Address& peer) const {
  const Machine* machine = is_routing() && !contacts_.keeps_old_links(now) ? seating_.find(peer) : nullptr;
  return machine != nullptr && seating_.hops_to(*machine) > 0;
}

Router::Peer& Router::peer_at(const Address& address) {
  const auto [known, is_new] = peers_.try_emplace(address);
  if (is_new) known->second.address = address;
  return known->second;
}

// ---- Sending ----

void Router::send(Instant now, Send send) {
  if (!is_routed(now, send.to)) return sends_.push_back(std::move(send));
  // A ping asks for a link ahead of need. Only frames are worth a shortcut for that.
  const bool is_ping = std::holds_alternative<Ping>(send.message);
  if (is_ping) contacts_.note_use(now, send.to);
  if (is_ping && contacts_.reaches(now, send.to)) return sends_.push_back(std::move(send));
  if (is_ping &&
      !(send.lane == Lane::tick && contacts_.allow_shortcut(now, send.to, send.lane, TrafficKind::heavy, false)))
    return;
  Peer& peer = peer_at(send.to);
  peer.expects_much |= is_ping;
  if (const auto* frame = std::get_if<Frame>(&send.message); frame != nullptr && frame->last) ++peer.recent_markers;
  if (!peer.sending.contains(send.lane)) peer.sending.emplace(send.lane, Sending{Outflow(++last_flow_), send.lane});
  Sending& sending = peer.sending.at(send.lane);
  if (sending.flow.is_idle()) sending.heard_at = now;
  sending.is_routine = is_routine(send.message) && (sending.is_routine || sending.flow.is_idle());
  if (can_wait(send.message)) sending.usual_wait = kDirectAckDelay;
  sending.flow.push(std::move(send.message));
  pump(now, peer, sending);
}

void Router::choose_way(Instant now, const Peer& peer, Sending& sending) {
  if (now >= sending.avoids_peer_until && contacts_.reaches(now, peer.address)) {
    sending.first_hop = peer.address;
    return;
  }
  if (now < sending.keeps_way_until && !sending.first_hop.empty() && contacts_.reaches(now, sending.first_hop)) return;
  const Contacts::Need need{.target = *seating_.find(peer.address), .lane = sending.lane, .salt = seating_.self().seat};
  sending.first_hop = contacts_.reaches(now, peer.address) ? peer.address : contacts_.choose_hub(now, need);
  sending.keeps_way_until = now + kKeepWayFor;
}

void Router::pump(Instant now, Peer& peer, Sending& sending) {
  if (sending.flow.is_idle()) return;
  // The way changes only while nothing is on it, so that pieces do not overtake each other.
  if (sending.flow.bytes_on_their_way() == 0) {
    choose_way(now, peer, sending);
    await_ack(now, peer, sending);
  }
  if (sending.first_hop.empty()) return;
  if (sending.first_hop == peer.address) contacts_.note_use(now, peer.address);
  const u64 window_bytes = sending.first_hop == peer.address ? 4 * kWindowBytes : kWindowBytes;
  while (std::optional<Parcel> piece = sending.flow.next_piece(window_bytes)) {
    const u64 bytes = piece->head.size() + piece->body.size();
    accounts_[sending.lane].sent_bytes += bytes;
    piece->wants_shortcut = wants_shortcut(now, peer, sending.lane, bytes);
    dispatch(peer, sending.first_hop, sending.lane, *std::move(piece));
  }
}

std::optional<TrafficKind> Router::wants_shortcut(Instant now, Peer& peer, Lane lane, u64 bytes) {
  if (peer.recent_bytes == 0 || now - peer.counted_from > kHeavyWithin) {
    peer.counted_from = now;
    peer.recent_bytes = peer.recent_markers = 0;
  }
  peer.recent_bytes += bytes;
  const bool is_heavy = std::exchange(peer.expects_much, false) || peer.recent_bytes >= kHeavyBytes;
  if (!is_heavy && peer.recent_markers < kSteadyMarkers) return std::nullopt;
  if (is_heavy) peer.recent_bytes = 0;
  peer.recent_markers = 0;
  const TrafficKind traffic = is_heavy ? TrafficKind::heavy : TrafficKind::steady;
  return contacts_.allow_shortcut(now, peer.address, lane, traffic, false) ? std::optional(traffic) : std::nullopt;
}

void Router::await_ack(Instant now, const Peer& peer, Sending& sending) {
  const Duration least = sending.lane == Lane::bulk ? kLeastBulkPatience : kLeastPatience;
  const Duration patience = sending.first_hop.empty() ? kProbePauses.first
                            : sending.first_hop == peer.address
                                ? kDirectPatience
                                : std::clamp(2 * sending.usual_wait, least, kLongestPatience);
  sending.progressed_at = now;
  sending.probes = 0;
  review_by(sending.probe_at = now + patience);
}

void Router::dispatch(Peer& peer, Address first_hop, Lane lane, Parcel parcel) {
  parcel.from = seating_.self().address;
  parcel.to = peer.address;
  parcel.lane = lane;
  for (Receiving& receiving : peer.receiving) {
    if (std::exchange(receiving.ack_at, kNever) != kNever) parcel.acks.push_back(receiving.flow.take_ack());
  }
  sends_.push_back({std::move(first_hop), lane, std::move(parcel)});
}

// ---- Going round ----

/// Silence may mean a stalled way or a peer that is late, and copies would make a late peer later. So a probe takes
/// another way first, and the pieces follow it only if it has overtaken them.
void Router::probe(Instant now, Peer& peer, Sending& sending) {
  // Stores are tried twice each: see receive().
  const u32 attempt = sending.lane == Lane::tick ? sending.probes : sending.probes / 2;
  ++probes_;
  const Address hub = contacts_.choose_hub(now, {.target = *seating_.find(peer.address),
                                                 .lane = sending.lane,
                                                 .avoided_seats = {seating_.find(sending.first_hop)->seat},
                                                 .salt = hash_pair(sending.flow.id(), attempt),
                                                 .any_distance = attempt % 2 == 1});
  // Now and then it takes the same way, which may have lost the pieces and be the only one.
  const bool stays = hub.empty() || attempt % 4 == 2;
  const bool goes_straight =
      sending.probes % 4 == 0 && sending.first_hop != peer.address && contacts_.reaches(now, peer.address);
  const Address& first_hop = goes_straight ? peer.address : stays ? sending.first_hop : hub;
  if (!contacts_.is_stalled(now, first_hop, sending.lane))
    dispatch(peer, first_hop, sending.lane, sending.flow.probe());
  sending.probe_at = now + kProbePauses.after(sending.probes++ / kProbesPerDoubling);
  // A coordinator that a sound aggregator cannot reach is most likely gone. Quick probes from the whole cluster would
  // take the hubs' processors from their ticks.
  if (sending.is_routine && now < aggregator_is_sound_until_)
    sending.probe_at = std::max(sending.probe_at, now + kHeartbeatInterval);
}

void Router::note_ack(Instant now, Peer& peer, const Parcel::Ack& ack, const Address& last_hop) {
  const auto found = std::ranges::find(peer.sending, ack.flow, [](const auto& one) { return one.second.flow.id(); });
  if (found == peer.sending.end()) return;
  Sending& sending = found->second;
  if (ack.is_lost) return give_up(peer, sending.lane);
  sending.heard_at = now;
  const bool was_overtaken = sending.flow.was_overtaken(ack);
  if (sending.flow.acknowledge(ack.next)) {
    if (sending.first_hop != peer.address) sending.usual_wait += (now - sending.progressed_at - sending.usual_wait) / 8;
    if (sending.first_hop == peer.address && last_hop == peer.address) contacts_.note_round_trip(now, peer.address);
    await_ack(now, peer, sending);
    // The way is either slow or has only just stalled, and another probe will tell which.
    if (was_overtaken) review_by(sending.probe_at = now + kPollLinksEvery);
    // A small copy costs less than finding out.
    const u64 bytes = sending.flow.bytes_on_their_way();
    if (was_overtaken && bytes > 0 && bytes <= kSmallCopyBytes) go_round(now, peer, sending, last_hop);
  } else if (was_overtaken) {
    go_round(now, peer, sending, last_hop);
  }
  pump(now, peer, sending);
}

void Router::go_round(Instant now, const Peer& peer, Sending& sending, const Address& first_hop) {
  if (const u64 bytes = std::min(sending.flow.bytes_on_their_way(), kWindowBytes); bytes > kSmallCopyBytes) {
    auto& [sent_bytes, credit] = accounts_[sending.lane];
    credit.earn(now, sent_bytes);
    // Pieces that have been overtaken for so long are lost, and a cluster that waits for them earns hardly any credit.
    if (!credit.allows_copy(false) && now - sending.progressed_at < kLongestPatience) return;
    credit.spend(bytes);
  }
  ++detours_;
  if (first_hop != sending.first_hop) contacts_.doubt(now, sending.first_hop);
  const bool was_direct = std::exchange(sending.first_hop, first_hop) == peer.address;
  sending.keeps_way_until = now + (was_direct ? kKeepWayFor : kKeepOtherHubFor);
  if (was_direct) sending.avoids_peer_until = sending.keeps_way_until;
  sending.flow.rewind();
  if (!was_direct || first_hop == peer.address) return;
  // Other flows over that path would each wait out a patience of their own, and a tick may need two of them in turn.
  const u32 seat = seating_.find(peer.address)->seat;
  for (auto& [address, other_peer] : peers_) {
    for (auto& [lane, other] : other_peer.sending) {
      const Machine* hop = other.flow.bytes_on_their_way() > 0 ? seating_.find(other.first_hop) : nullptr;
      if (hop != nullptr && hop->seat == seat && other.probes == 0) review_by(other.probe_at = now);
    }
  }
}

void Router::give_up(Peer& peer, Lane lane) {
  peer.sending.erase(lane);
  events_.emplace_back(LinkBroken{peer.address, lane});
}

void Router::note_break(Instant now, LinkBroken broken) {
  if (!is_routed(now, broken.peer)) return events_.push_back(std::move(broken));
  contacts_.doubt(now, broken.peer);
  for (auto& [address, peer] : peers_) {
    const auto found = peer.sending.find(broken.lane);
    if (found == peer.sending.end() || found->second.first_hop != broken.peer) continue;
    found->second.flow.rewind();
    pump(now, peer, found->second);
  }
  // Until lately it may have sent that peer its messages as they were.
  if (now < contacts_.switched_at() + 3 * kLinkSilenceTimeout) events_.emplace_back(std::move(broken));
}

void Router::note_stall(Instant now, LinkStalled stalled) {
  if (!is_routed(now, stalled.peer)) return events_.push_back(std::move(stalled));
  contacts_.handle(now, stalled);
  const auto peer = peers_.find(stalled.peer);
  if (peer == peers_.end()) return;
  for (Receiving& receiving : peer->second.receiving) {
    const bool would_queue =
        !stalled.is_moving && receiving.hubs.empty() && lane_of_acks(receiving.lane) == stalled.lane;
    if (would_queue) receiving.ack_at = std::max(receiving.ack_at, now + kDirectAckDelay);
  }
  if (!peer->second.sending.contains(stalled.lane)) return;
  Sending& sending = peer->second.sending.at(stalled.lane);
  if (sending.first_hop == stalled.peer && sending.probes == 0) review_by(sending.probe_at = now);
}

// ---- Receiving ----

void Router::handle(Instant now, Event event) {
  if (auto* broken = std::get_if<LinkBroken>(&event)) return note_break(now, std::move(*broken));
  if (auto* stalled = std::get_if<LinkStalled>(&event)) return note_stall(now, std::move(*stalled));
  if (auto* received = std::get_if<Received>(&event)) {
    if (auto* greeting = std::get_if<Greeting>(&received->message)) return contacts_.handle(now, std::move(*greeting));
    contacts_.note_use(now, received->from);
    if (auto* parcel = std::get_if<Parcel>(&received->message)) return receive(now, received->from, std::move(*parcel));
  }
  events_.push_back(std::move(event));
}

void Router::receive(Instant now, const Address& last_hop, Parcel parcel) {
  if (parcel.to != seating_.self().address) {
    const bool is_probe = parcel.kind == Parcel::Kind::probe && parcel.lane != Lane::tick;
    const std::size_t before = sends_.size();
    transit_.pass_on(now, std::move(parcel));
    // Every way may lead to one frozen store. The sender's next probe then goes round it from here.
    if (is_probe && sends_.size() > before && sends_.back().to != std::get<Parcel>(sends_.back().message).to)
      contacts_.doubt(now, sends_.back().to);
    return;
  }
  Peer& peer = peer_at(parcel.from);
  for (const Parcel::Ack& ack : parcel.acks) note_ack(now, peer, ack, last_hop);
  if (parcel.wants_shortcut) contacts_.allow_shortcut(now, parcel.from, parcel.lane, *parcel.wants_shortcut, true);
  if (parcel.kind != Parcel::Kind::acks_only) accept(now, peer, std::move(parcel));
}

void Router::accept(Instant now, Peer& peer, Parcel parcel) {
  const auto known = std::ranges::find(peer.receiving, parcel.flow, [](const Receiving& one) { return one.flow.id(); });
  const bool is_new = known == peer.receiving.end();
  if (is_new) {
    std::erase_if(peer.receiving, [&](const Receiving& earlier) {
      return earlier.lane == parcel.lane && now - earlier.heard_at > kLinkSilenceTimeout;
    });
  }
  Receiving& receiving = is_new ? peer.receiving.emplace_back(Receiving{Inflow(parcel.flow), parcel.lane}) : *known;
  std::optional<Message> message = receiving.flow.accept(parcel);
  const Duration ack_delay = parcel.hubs.empty() || (message && can_wait(*message)) ? kDirectAckDelay : kAckDelay;
  if (const auto* news = message ? std::get_if<FromAggregator>(&*message) : nullptr; news && !news->reached.empty())
    aggregator_is_sound_until_ = now + kHeardLately;
  if (message) events_.emplace_back(Received{peer.address, *std::move(message)});

  const bool is_report_due = receiving.flow.is_amid_message() && now >= receiving.report_at;
  if (is_report_due) events_.emplace_back(LinkReceiving{peer.address, parcel.lane});
  if (is_report_due || receiving.report_at == kNever) receiving.report_at = now + kHeartbeatInterval;
  if (!receiving.flow.is_amid_message()) receiving.report_at = kNever;

  receiving.heard_at = now;
  receiving.hubs = std::move(parcel.hubs);
  receiving.ack_at = std::min(receiving.ack_at, now + ack_delay);
  review_by(receiving.ack_at);
  if (receiving.flow.owes_ack_at_once()) acknowledge(peer, receiving);
}

void Router::acknowledge(Peer& peer, const Receiving& receiving) {
  Parcel acks{.kind = Parcel::Kind::acks_only, .to = peer.address, .hubs = receiving.hubs};
  Address first_hop = step_back(acks);
  dispatch(peer, std::move(first_hop), lane_of_acks(receiving.lane), std::move(acks));
}

// ---- Timers ----

Instant Router::advance(Instant now) {
  if (now >= review_at_) {
    review_at_ = kNever;
    for (auto& [address, peer] : peers_) review(now, peer);
    std::erase_if(peers_, [](const auto& one) { return one.second.sending.empty() && one.second.receiving.empty(); });
    if (!peers_.empty()) review_at_ = std::clamp(review_at_, now + kPollLinksEvery, now + kSenderForgetsAfter / 4);
  }
  return std::min(review_at_, contacts_.advance(now));
}

void Router::review(Instant now, Peer& peer) {
  for (auto next = peer.sending.begin(); next != peer.sending.end();) {
    Sending& sending = next++->second;
    if (sending.flow.is_idle()) {
      if (now - sending.heard_at > kSenderForgetsAfter) peer.sending.erase(Lane{sending.lane});
    } else if (now - sending.heard_at > kLinkSilenceTimeout) {
      give_up(peer, sending.lane);
    } else {
      if (now >= sending.probe_at && now - sending.heard_at > kLongestPatience) contacts_.reach_out(now, peer.address);
      if (now >= sending.probe_at) sending.first_hop.empty() ? pump(now, peer, sending) : probe(now, peer, sending);
      review_by(sending.probe_at);
    }
  }
  std::erase_if(peer.receiving, [&](const Receiving& one) { return now - one.heard_at > kReceiverForgetsAfter; });
  for (const Receiving& receiving : peer.receiving) {
    if (now >= receiving.ack_at) acknowledge(peer, receiving);
    review_by(receiving.ack_at);
  }
}

// ---- For the role ----

bool Router::are_close(const Address& a, const Address& b) const {
  const Machine* of_a = is_routing() ? seating_.find(a) : nullptr;
  const Machine* of_b = of_a != nullptr ? seating_.find(b) : nullptr;
  return of_b == nullptr || seating_.plan().group_of(of_a->seat) == seating_.plan().group_of(of_b->seat);
}

u64 Router::most_memory_bytes(u64 connection_bytes) const {
  const bool passes_on = is_routing() && seating_.self().is_hub() && connection_bytes > 0;
  return contacts_.size() * kConnectionsPerContact * connection_bytes + (passes_on ? kMostTransitBytes : 0);
}

std::vector<Metric> Router::metrics(Instant now) const {
  u64 sent_bytes = 0;
  for (const auto& [lane, account] : accounts_) sent_bytes += account.sent_bytes;
  return {
      {"tickgrid_router_missing_links", "Machines to which it should have a link, and has none.",
       double(contacts_.missing_seats(now).size())},
      {"tickgrid_router_sent_bytes_total", "Bytes of its own that it has routed.", double(sent_bytes)},
      {"tickgrid_router_probes_total", "Probes sent for messages that were not acknowledged in time.", double(probes_)},
      {"tickgrid_router_detours_total", "Times that messages were sent again by another way.", double(detours_)},
      {"tickgrid_router_passed_bytes_total", "Bytes passed on for others.", double(transit_.passed_bytes())},
      {"tickgrid_router_dropped_total", "Parcels of others for which it had no way or no room.",
       double(transit_.dropped())}};
}

}  // namespace tickgrid::protocol::routing
