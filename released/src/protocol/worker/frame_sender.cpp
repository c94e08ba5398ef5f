#include "protocol/worker/frame_sender.hpp"

#include <algorithm>

#include "grid/tight.hpp"

namespace tickgrid::protocol {
namespace {

/// Sending a packet costs as much processor time as many kilobytes of payload. So fewer bytes of messages than this are
/// held until there are more, or until the marker.
constexpr u64 kWorthSendingBytes = 48 * KiB;
/// A FrameRequest also covers this many more ticks, so that a path which stays bad does not cost its receiver every
/// tick.
constexpr Tick kRequestLasts = 8;

void erase_recipients(auto& recipients, auto&& leaves) {
  recipients.erase(std::remove_if(recipients.begin(), recipients.end(), leaves), recipients.end());
}

}  // namespace

void FrameSender::begin(Tick tick) {
  tick_ = tick;
  std::erase_if(requested_through_, [&](const auto& request) { return request.second < tick; });
  for (const auto& [receiver, forwarder] : neighbours_.forwarding.forwarder_of) {
    if (receiver != forwarder) open_subframes_.try_emplace(receiver);
  }
}

FrameSender::Kept& FrameSender::kept_for(ShardId to) {
  const auto [kept, is_new] = kept_.try_emplace({to, tick_}, Kept{to});
  if (!is_new) return kept->second;
  kept->second.hop = neighbours_.is_in_group(to) ? Hop::second : Hop::first;
  for (const Member* member : context_.schedule.layout_at(tick_ + 1).replicas_of(to).members) {
    const bool is_served =
        !has_partner_ || member->side == context_.replica.side || requested_through_.contains(member->id);
    kept->second.recipients.push_back({member->id, member->address, is_served});
    kept->second.rebuilt_at = member->rebuilt_at;
  }
  return kept->second;
}

/// The two replicas of a shard must choose the same route to a receiver, or neither could stand in for the other. So
/// the choice depends only on what the tick sends, and not on how that is batched.
bool FrameSender::add_to_subframe(const grid::SendBuffer& buffer) {
  const auto open = open_subframes_.find(ShardId{buffer.destination});
  if (open == open_subframes_.end()) return false;
  auto& [to, subframe] = *open;
  if (buffer.tile_bytes == 0 && (subframe.item_bytes += grid::item_bytes_in(buffer.batches.span())) <=
                                    neighbours_.forwarding.most_subframe_bytes) {
    subframe.batches.push_back(buffer.batches);
    return true;
  }
  for (Bytes& batches : subframe.batches) send(kept_for(to), {.batches = std::move(batches)});
  open_subframes_.erase(open);
  return false;
}

void FrameSender::send(grid::SendBuffer buffer) {
  const ShardId to{buffer.destination};
  ensure(std::ranges::binary_search(neighbours_.receivers, to), "a message is for a shard beyond the model's reach");
  if (add_to_subframe(buffer)) return;
  Kept& kept = kept_for(to);
  for (const Recipient& recipient : kept.recipients) {
    if (buffer.tile_bytes == 0 || !recipient.is_served) continue;
    Shipment& shipment =
        shipments_.try_emplace({tick_, recipient.id}, Shipment{to, context_.options.stopwatch()}).first->second;
    shipment.bytes += buffer.tile_bytes;
    ++shipment.receipts_due;
  }
  send(kept, {.ships_tiles = buffer.tile_bytes > 0, .batches = std::move(buffer.batches)});
}

void FrameSender::finish(const Stamper& stamp) {
  const partition::Forwarding& forwarding = neighbours_.forwarding;
  std::map<ShardId, std::vector<Subframe>> markers;
  for (const ShardId forwarder : forwarding.forwarders()) markers[forwarder];
  for (const ShardId receiver : neighbours_.receivers) {
    if (const auto open = open_subframes_.extract(receiver)) {
      Subframe& subframe =
          markers[forwarding.forwarder_of.at(receiver)].emplace_back(Subframe{context_.shard(), receiver});
      for (const Bytes& batches : open.mapped().batches) grid::append_tight(format_, batches.span(), subframe.batches);
    } else if (!neighbours_.is_in_group(receiver)) {
      markers[receiver];
    }
  }
  for (auto& [to, subframes] : markers) send_marker(to, std::move(subframes), stamp);
  // It may be told to cover before it has sent its group anything.
  for (const ShardId member : forwarding.group) kept_for(member);
  finished_tick_ = tick_;
  if (forwarding.group.empty()) closed_tick_ = tick_;
  note_deliveries();
}

void FrameSender::forward(std::vector<Subframe> subframes, const Stamper& stamp) {
  std::map<ShardId, std::vector<Subframe>> markers;
  for (const ShardId member : neighbours_.forwarding.group) markers[member];
  for (Subframe& subframe : subframes) {
    ensure(markers.contains(subframe.to), "a subframe is for a shard outside its forwarder's group");
    markers[subframe.to].push_back(std::move(subframe));
  }
  for (auto& [to, its_subframes] : markers) send_marker(to, std::move(its_subframes), stamp);
  closed_tick_ = tick_;
}

void FrameSender::send_marker(ShardId to, std::vector<Subframe> subframes, const Stamper& stamp) {
  Kept& kept = kept_for(to);
  for (Recipient& recipient : kept.recipients) {
    if (recipient.is_served) recipient.stamp = stamp(recipient.id);
  }
  send(kept, {.last = true, .subframes = std::move(subframes)});
}

void FrameSender::send(Kept& kept, Frame frame) {
  frame.generation = context_.schedule.generation();
  frame.epoch = neighbours_.next_epoch;
  frame.tick = tick_;
  frame.sender = context_.id();
  frame.shard = context_.shard();
  frame.rebuilt_at = context_.replica.rebuilt_at;
  frame.to = kept.to;
  frame.sequence = kept.frames.size();
  for (u64* bytes : {&kept.bytes, &kept.held_bytes, &sent_bytes_}) *bytes += frame.payload_bytes();
  const bool goes_now = frame.last || frame.ships_tiles || kept.held_bytes >= kWorthSendingBytes;
  kept.frames.push_back(std::move(frame));
  if (!goes_now) return;
  for (Recipient& recipient : kept.recipients) release(kept, recipient);
  kept.held_bytes = 0;
}

void FrameSender::release(const Kept& kept, Recipient& recipient) {
  for (; recipient.is_served && recipient.released < kept.frames.size(); ++recipient.released) {
    Frame frame = kept.frames[recipient.released];
    if (frame.last) frame.stamp = recipient.stamp;
    effects_.send(recipient.address, Lane::tick, std::move(frame));
  }
}

void FrameSender::serve(auto&& chosen) {
  for (auto& [key, kept] : kept_) {
    for (Recipient& recipient : kept.recipients) {
      if (recipient.is_served || !chosen(key.second, kept.hop, recipient)) continue;
      recipient.is_served = true;
      release(kept, recipient);
    }
  }
}

void FrameSender::cover(Tick tick, Hop hop) {
  serve([&](Tick its_tick, Hop its_hop, const Recipient&) { return its_tick == tick && its_hop >= hop; });
}

void FrameSender::handle(const FrameRequest& request) {
  // A worker that is late itself takes on no more work.
  if (request.tick > finished_tick_) return;
  requested_through_[request.sender] = tick_ + kRequestLasts;
  serve([&](Tick tick, Hop, const Recipient& recipient) {
    return recipient.id == request.sender && tick >= request.tick;
  });
}

void FrameSender::resend_to(const Address& peer) {
  for (auto& [key, kept] : kept_) {
    for (Recipient& recipient : kept.recipients) {
      if (recipient.address != peer || !recipient.is_served) continue;
      effects_.debug("frames_resent", peer);
      for (const Frame& frame : std::span(kept.frames).first(recipient.released))
        effects_.send(peer, Lane::tick, frame);
    }
  }
}

std::vector<Frame> FrameSender::last_sent_to(const Address& peer, u64 bytes) const {
  std::vector<Frame> frames;
  for (auto at = kept_.rbegin(); at != kept_.rend(); ++at) {
    const auto& [key, kept] = *at;
    const auto recipient = std::ranges::find(kept.recipients, peer, &Recipient::address);
    if (recipient == kept.recipients.end()) continue;
    for (std::size_t n = recipient->released; n > 0 && bytes > 0; --n) {
      const Frame& frame = kept.frames[n - 1];
      bytes -= std::min<u64>(bytes, frame.payload_bytes());
      if (key.second <= finished_tick_) frames.push_back(frame);
    }
  }
  std::ranges::reverse(frames);
  return frames;
}

bool FrameSender::has_second_source(const Address& peer) const {
  const Layout& layout = context_.schedule.newest();
  const auto worker = std::ranges::find(*layout.roster, peer, &Member::address);
  return has_partner_ && worker != layout.roster->end() && layout.replicas_of(worker->shard).is_pair();
}

u64 FrameSender::bytes_kept_before(Tick tick) const {
  u64 bytes = 0;
  for (const auto& [key, kept] : kept_) bytes += key.second < tick ? kept.bytes : 0;
  return bytes;
}

void FrameSender::heard_from(const Frame& frame) {
  // A worker that is behind may still be making frames which its partner has already delivered.
  const std::pair end{frame.shard, std::min(frame.tick, closed_tick_ + 1)};
  for (auto at = kept_.lower_bound({frame.shard, kNoTick}); at != kept_.end() && at->first < end;) {
    if (at->second.rebuilt_at != frame.rebuilt_at) return;
    erase_recipients(at->second.recipients, [&](const Recipient& recipient) { return recipient.id == frame.sender; });
    at = at->second.recipients.empty() && !context_.saved_tick ? kept_.erase(at) : std::next(at);
  }
}

void FrameSender::forget_delivered() {
  for (auto& [key, kept] : kept_) {
    if (kept.recipients.empty() && key.second <= closed_tick_ && context_.saved_tick)
      kept = {.to = kept.to, .rebuilt_at = kept.rebuilt_at, .is_forgotten = true};
  }
}

void FrameSender::readdress(Tick tick, Kept& kept, const Member& heir) {
  for (const Recipient& lost : std::exchange(kept.recipients, {})) shipments_.erase({tick, lost.id});
  kept.rebuilt_at = heir.rebuilt_at;
  if (tick < heir.rebuilt_at) return;
  fails_heir_ |= kept.is_forgotten;
  kept.recipients.push_back({heir.id, heir.address, true});
  release(kept, kept.recipients.back());
}

void FrameSender::schedule_changed() {
  const Schedule& schedule = context_.schedule;
  // A tick is recorded only after every replica has stepped it, for which they needed the frames of the tick before.
  const Tick needed_from = schedule.recorded();
  std::erase_if(kept_, [&](const auto& entry) { return entry.first.second < needed_from; });
  shipments_.erase(shipments_.begin(), shipments_.lower_bound({needed_from - 1, {}}));
  for (auto& [key, kept] : kept_) {
    const Layout& next = schedule.layout_at(key.second + 1);
    const Member& receiver = *next.replicas_of(key.first).members.front();
    if (receiver.rebuilt_at != kept.rebuilt_at) readdress(key.second, kept, receiver);
    const Roster& roster = *next.roster;
    erase_recipients(kept.recipients, [&](const Recipient& one) { return find_member(roster, one.id) == nullptr; });
  }
  if (has_partner_ && context_.partner() == nullptr) {
    has_partner_ = false;
    serve([](Tick, Hop, const Recipient&) { return true; });
  }
}

void FrameSender::handle(const Receipt& receipt) {
  const auto found = shipments_.find({receipt.tick, receipt.receiver});
  if (found == shipments_.end() || found->second.receipts_due == 0) return;
  --found->second.receipts_due;
  found->second.last_receipt = context_.options.stopwatch();
  note_deliveries();
}

void FrameSender::note_deliveries() {
  std::erase_if(shipments_, [&](const auto& entry) {
    const auto& [key, shipment] = entry;
    if (key.first > finished_tick_ || shipment.receipts_due > 0) return false;
    deliveries_.push_back(
        {key.first, key.second, shipment.bytes, shipment.last_receipt - shipment.began, shipment.shard});
    return true;
  });
}

}  // namespace tickgrid::protocol
