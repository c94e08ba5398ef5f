#include "protocol/worker/frames/frame_sender.hpp"

#include <algorithm>

namespace tickgrid::protocol {
namespace {

/// Sending a packet costs as much processor time as many kilobytes of payload. So fewer bytes of messages than this are
/// held until there are more, or until the marker.
constexpr u64 kWorthSendingBytes = 48 * KiB;
/// A FrameRequest also covers this many more ticks, so that a path which stays bad does not cost its receiver every
/// tick.
constexpr Tick kRequestLasts = 8;

using Markers = boost::container::flat_map<ShardId, std::vector<Subframe>>;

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
  }
  return kept->second;
}

/// The two replicas of a shard must choose the same route to a receiver, or neither could stand in for the other. So
/// the choice depends only on what the tick sends, and not on how that is batched.
bool FrameSender::add_to_subframe(const grid::SendBuffer& buffer) {
  const auto open = open_subframes_.find(ShardId{buffer.destination});
  if (open == open_subframes_.end()) return false;
  auto& [to, subframe] = *open;
  if (buffer.tile_bytes == 0 &&
      (subframe.item_bytes += buffer.sizes.item_bytes) <= neighbours_.forwarding.most_subframe_bytes) {
    subframe.batches.push_back(buffer.weighed());
    return true;
  }
  for (grid::WeighedBatches& messages : subframe.batches) send_messages(kept_for(to), std::move(messages));
  open_subframes_.erase(open);
  return false;
}

std::vector<u32> FrameSender::remote_receivers() const {
  const Layout& next = context_.schedule.layout_at(tick_ + 1);
  std::vector<u32> remote;
  for (const ShardId to : neighbours_.receivers) {
    if (next.replicas_of(to).on_side(context_.replica.side).machine != context_.options.self.machine)
      remote.push_back(raw(to));
  }
  return remote;
}

void FrameSender::send(grid::SendBuffer buffer) {
  const ShardId to{buffer.destination};
  ensure(std::ranges::binary_search(neighbours_.receivers, to), "a message is for a shard beyond the model's reach");
  if (add_to_subframe(buffer)) return;
  Kept& kept = kept_for(to);
  if (buffer.tile_bytes == 0) return send_messages(kept, buffer.weighed());
  for (const Recipient& recipient : kept.recipients) {
    if (!recipient.is_served) continue;
    Shipment& shipment =
        shipments_.try_emplace({tick_, recipient.id}, Shipment{to, context_.options.stopwatch()}).first->second;
    shipment.bytes += buffer.tile_bytes;
    shipment.blank_bytes += buffer.tile_bytes - std::min<u64>(buffer.tile_bytes, buffer.batches.size());
    ++shipment.receipts_due;
  }
  send_held(kept);
  send(kept, {.ships_tiles = true, .batches = std::move(buffer.batches)});
}

void FrameSender::send_messages(Kept& kept, grid::WeighedBatches messages) {
  kept.held_bytes += messages.bytes.size();
  kept.held.push_back(std::move(messages));
  if (kept.held_bytes >= kWorthSendingBytes) send_held(kept);
}

void FrameSender::send_held(Kept& kept) {
  kept.held_bytes = 0;
  for (auto& [bytes, weight] : std::exchange(kept.held, {}))
    send(kept, {.batches = std::move(bytes), .weight = weight});
}

void FrameSender::finish(const Stamper& stamp) {
  const partition::Forwarding& forwarding = neighbours_.forwarding;
  Markers markers;
  for (const ShardId forwarder : forwarding.forwarders()) markers[forwarder];
  for (const ShardId receiver : neighbours_.receivers) {
    if (const auto open = open_subframes_.extract(receiver)) {
      markers[forwarding.forwarder_of.at(receiver)].push_back(
          {context_.shard(), receiver, std::move(open.mapped().batches)});
    } else if (!neighbours_.is_in_group(receiver)) {
      markers[receiver];
    }
  }
  for (const auto& [to, subframes] : markers) send_marker(to, subframes, stamp);
  // It may be told to cover before it has sent its group anything.
  for (const ShardId member : forwarding.group) kept_for(member);
  finished_tick_ = tick_;
  if (forwarding.group.empty()) closed_tick_ = tick_;
  note_deliveries();
}

void FrameSender::forward(std::vector<Subframe> subframes, const Stamper& stamp) {
  Markers markers;
  for (const ShardId member : neighbours_.forwarding.group) markers[member];
  for (Subframe& subframe : subframes) {
    ensure(markers.contains(subframe.to), "a subframe is for a shard outside its forwarder's group");
    markers[subframe.to].push_back(std::move(subframe));
  }
  for (const auto& [to, its_subframes] : markers) send_marker(to, its_subframes, stamp);
  closed_tick_ = tick_;
}

void FrameSender::send_marker(ShardId to, std::span<const Subframe> subframes, const Stamper& stamp) {
  Kept& kept = kept_for(to);
  for (Recipient& recipient : kept.recipients) {
    if (recipient.is_served) recipient.stamp = stamp(recipient.id);
  }
  // With so many neighbours that it forwards, a frame fewer for each is well worth a copy.
  if (neighbours_.forwarding.most_subframe_bytes == 0) send_held(kept);
  const auto held = std::exchange(kept.held, {});
  send(kept, marker_with({held.data(), held.size()}, subframes));
}

void FrameSender::send(Kept& kept, Frame frame) {
  frame.generation = context_.schedule.generation();
  frame.epoch = neighbours_.next_epoch;
  frame.tick = tick_;
  frame.sender = context_.id();
  frame.shard = context_.shard();
  frame.to = kept.to;
  frame.sequence = kept.frames.size();
  for (u64* bytes : {&kept.bytes, &sent_bytes_}) *bytes += frame.batches.size();
  kept.frames.push_back(std::move(frame));
  for (Recipient& recipient : kept.recipients) release(kept, recipient);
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
      bytes -= std::min<u64>(bytes, frame.batches.size());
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
    erase_recipients(at->second.recipients, [&](const Recipient& recipient) { return recipient.id == frame.sender; });
    // A forwarder that has the subframes may be lost before it has passed them on.
    const bool may_be_needed = context_.saved_tick && at->second.has_subframes_to_forward();
    at = at->second.recipients.empty() && !may_be_needed ? kept_.erase(at) : std::next(at);
  }
}

void FrameSender::go_round(ShardId forwarder, Tick first_tick) {
  for (auto at = kept_.lower_bound({forwarder, first_tick}); at != kept_.end() && at->first.first == forwarder; ++at) {
    if (!at->second.has_subframes_to_forward() || std::exchange(at->second.is_bypassed, true)) continue;
    Frame marker = at->second.frames.back();
    for (const Subframe& subframe : split_off_subframes(marker)) {
      const auto [kept, is_new] = kept_.try_emplace({subframe.to, marker.tick}, Kept{subframe.to});
      if (!is_new) continue;
      Frame& frame = kept->second.frames.emplace_back(marker);
      frame.to = subframe.to;
      frame.sequence = 0;
      const Frame alone = marker_with({subframe.batches.data(), subframe.batches.size()}, {});
      frame.batches = alone.batches;
      frame.weight = alone.weight;
      kept->second.bytes = frame.batches.size();
      const Member& receiver = *context_.schedule.layout_at(marker.tick + 1).replicas_of(subframe.to).members.front();
      release(kept->second, kept->second.recipients.emplace_back(Recipient{receiver.id, receiver.address, true}));
    }
  }
}

void FrameSender::forget_all() {
  kept_.clear();
  shipments_.clear();
}

void FrameSender::schedule_changed() {
  const Schedule& schedule = context_.schedule;
  // A tick is recorded only after every replica has stepped it, for which they needed the frames of the tick before.
  const Tick needed_from = schedule.recorded();
  std::erase_if(kept_, [&](const auto& entry) { return entry.first.second < needed_from; });
  shipments_.erase(shipments_.begin(), shipments_.lower_bound({needed_from - 1, {}}));
  for (auto& [key, kept] : kept_) {
    const Roster& roster = *schedule.layout_at(key.second + 1).roster;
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
    deliveries_.push_back({key.first, key.second, shipment.bytes, shipment.last_receipt - shipment.began,
                           shipment.shard, shipment.blank_bytes});
    return true;
  });
}

}  // namespace tickgrid::protocol
