#include "protocol/routing/transit.hpp"

namespace tickgrid::protocol::routing {
namespace {

/// One is the rule. The others are for empty seats and missing links.
constexpr std::size_t kMostHubs = 4;

}  // namespace

Address step_back(Parcel& acks) {
  if (acks.hubs.empty()) return acks.to;
  Address hub = std::move(acks.hubs.back());
  acks.hubs.pop_back();
  return hub;
}

void Transit::pass_on(Instant now, Parcel parcel) {
  const Lane lane = parcel.lane;
  const bool has_room = *held_bytes_ < (lane == Lane::bulk ? kMostTransitBytes / 2 : kMostTransitBytes);
  Address next = has_room ? next_hop(now, parcel) : Address();
  // If the link from here is stalled too, the fault is at the far end, and a probe would only add to its backlog.
  if (next.empty() || (parcel.kind == Parcel::Kind::probe && contacts_.is_stalled(now, next, lane)) ||
      is_one_probe_too_many(now, parcel, next)) {
    ++dropped_;
    return;
  }
  if (parcel.kind == Parcel::Kind::probe && next != parcel.to) probed_hub_ = {next, now + kHeartbeatInterval};
  const u64 bytes = parcel.head.size() + parcel.body.size();
  passed_bytes_ += bytes;
  parcel.body = count_while_held(parcel.body, sizeof parcel + bytes);
  // Frames to that machine left here at about the same time as the prober's, so a stall may not have been reported yet.
  const bool needs_clear_link =
      parcel.kind == Parcel::Kind::probe && lane == Lane::tick && contacts_.carries_frames(next);
  sends_.push_back({std::move(next), lane, std::move(parcel), needs_clear_link});
}

/// Probes from several senders at once suggest that their target has stopped, but an idle link takes a moment to show
/// that. Until then the first is enough.
bool Transit::is_one_probe_too_many(Instant now, const Parcel& parcel, const Address& next) {
  if (parcel.kind != Parcel::Kind::probe || parcel.lane != Lane::tick || next != parcel.to) return false;
  std::erase_if(probed_at_, [&](const auto& target) { return now - target.second > kStalledAfter + kPollLinksEvery; });
  return !probed_at_.try_emplace(next, now).second;
}

Address Transit::next_hop(Instant now, Parcel& parcel) const {
  if (parcel.kind == Parcel::Kind::acks_only) return step_back(parcel);
  parcel.hubs.push_back(seating_.self().address);
  if (contacts_.reaches(now, parcel.to)) return parcel.to;
  const Machine* target = seating_.find(parcel.to);
  if (target == nullptr || parcel.hubs.size() >= kMostHubs) return {};
  // All the pieces of a flow take the same way, so that they stay in order.
  Contacts::Need need{.target = *target, .lane = parcel.lane, .salt = parcel.flow};
  const auto avoid = [&](const Address& passed) {
    if (const Machine* machine = seating_.find(passed)) need.avoided_seats.push_back(machine->seat);
  };
  avoid(parcel.from);
  std::ranges::for_each(parcel.hubs, avoid);
  Address hub = contacts_.choose_hub(now, need);
  if (!hub.empty() || parcel.kind != Parcel::Kind::piece || now >= probed_hub_.until) return hub;
  // Each probe puts the next hub in doubt. If there is no other, the pieces that follow the probes would never pass.
  const Machine* probed = seating_.find(probed_hub_.address);
  return probed != nullptr && std::ranges::count(need.avoided_seats, probed->seat) == 0 ? probed_hub_.address
                                                                                        : Address();
}

/// A link holds a parcel's body, even an empty one, for as long as it holds the rest.
Bytes Transit::count_while_held(const Bytes& body, u64 bytes) {
  *held_bytes_ += bytes;
  const auto release = [body, bytes, held = held_bytes_](const void*) { *held -= bytes; };
  return {std::shared_ptr<const void>(body.data(), release), body.span()};
}

}  // namespace tickgrid::protocol::routing
