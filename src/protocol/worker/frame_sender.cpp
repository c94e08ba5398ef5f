#include "protocol/worker/frame_sender.hpp"

#include <algorithm>

namespace tickgrid {
namespace {

/// A packet costs as much as many kilobytes, so fewer bytes of messages than this wait for more, or for the marker.
constexpr u64 kWorthSendingBytes = 48 * KiB;

}  // namespace

void FrameSender::begin(Tick tick) {
  tick_ = tick;
  sequences_.clear();
}

void FrameSender::send(SendBuffer buffer) {
  const WorkerId to{buffer.destination};
  ensure(std::ranges::binary_search(neighbours_.receivers, to), "a message is for a worker beyond the model's reach");
  if (buffer.tile_bytes > 0) {
    Shipment& shipment = shipments_.try_emplace({tick_, to}, Shipment{context_.options.stopwatch()}).first->second;
    shipment.bytes += buffer.tile_bytes;
    ++shipment.receipts_due;
  }
  send(to, {.ships_tiles = buffer.tile_bytes > 0, .batches = std::move(buffer.batches)});
}

void FrameSender::finish(const std::function<MarkerStamp(WorkerId to)>& stamp) {
  for (const WorkerId receiver : neighbours_.receivers) send(receiver, {.last = true, .stamp = stamp(receiver)});
  finished_tick_ = tick_;
  note_deliveries();
}

void FrameSender::send(WorkerId to, Frame frame) {
  frame.generation = context_.schedule.generation();
  frame.epoch = neighbours_.next_epoch;
  frame.tick = tick_;
  frame.sender = context_.id();
  frame.sequence = sequences_[to]++;
  const Member* member = find_member(*context_.schedule.layout_at(tick_ + 1).roster, to);
  ensure(member != nullptr, "a range's owner is not in the roster");
  Sent& sent = kept_[{to, tick_}];
  sent.to = member->address;
  sent.held_bytes += frame.batches.size();
  sent_bytes_ += frame.batches.size();
  const bool goes_now = frame.last || frame.ships_tiles || sent.held_bytes >= kWorthSendingBytes;
  sent.frames.push_back(std::move(frame));
  if (!goes_now) return;
  for (; sent.released < sent.frames.size(); ++sent.released)
    effects_.send(sent.to, Lane::tick, sent.frames[sent.released]);
  sent.held_bytes = 0;
}

void FrameSender::resend_to(const Address& peer) {
  for (const auto& [key, sent] : kept_) {
    if (sent.to != peer) continue;
    effects_.debug("frames_resent", peer);
    for (const Frame& frame : std::span(sent.frames).first(sent.released)) effects_.send(peer, Lane::tick, frame);
  }
}

std::vector<Frame> FrameSender::last_sent_to(const Address& peer, u64 bytes) const {
  std::vector<Frame> frames;
  for (auto kept = kept_.rbegin(); kept != kept_.rend(); ++kept) {
    const auto& [key, sent] = *kept;
    if (sent.to != peer) continue;
    for (std::size_t n = sent.released; n > 0 && bytes > 0; --n) {
      const Frame& frame = sent.frames[n - 1];
      bytes -= std::min<u64>(bytes, frame.batches.size());
      if (key.second <= finished_tick_) frames.push_back(frame);
    }
  }
  std::ranges::reverse(frames);
  return frames;
}

void FrameSender::heard_from(WorkerId worker, Tick tick) {
  kept_.erase(kept_.lower_bound({worker, kNoTick}), kept_.lower_bound({worker, std::max(tick, kNoTick)}));
}

void FrameSender::forget_through(Tick tick) {
  std::erase_if(kept_, [&](const auto& entry) { return entry.first.second <= tick; });
  shipments_.erase(shipments_.begin(), shipments_.lower_bound({tick, {}}));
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
    deliveries_.push_back({key.first, key.second, shipment.bytes, shipment.last_receipt - shipment.began});
    return true;
  });
}

}  // namespace tickgrid
