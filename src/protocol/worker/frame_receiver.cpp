#include "protocol/worker/frame_receiver.hpp"

#include "protocol/worker/measured_load.hpp"

namespace tickgrid {
namespace {

constexpr std::size_t kDroppedPieces = 1024;

}  // namespace

bool FrameReceiver::add(Frame frame) {
  if (frame.tick < awaited_tick_) return false;
  if (frame.tick == awaited_tick_) last_sender_ = frame.sender;
  FromSender& from = ticks_[frame.tick][frame.sender];
  if (frame.sequence < from.next || from.waiting.contains(frame.sequence)) return false;
  frame.batches = admit(frame.tick, std::move(frame.batches));
  from.waiting.emplace(frame.sequence, std::move(frame));
  return true;
}

void FrameReceiver::count_local(u64 bytes) {
  if (bytes > 0) count(awaited_tick_, bytes);
}

bool FrameReceiver::count(Tick tick, u64 message_bytes) {
  Received& received = received_[tick];
  received.message_bytes += message_bytes;
  const bool fits = received.message_bytes <= most_message_bytes_;
  received.over_limit |= !fits;
  return fits;
}

Bytes FrameReceiver::admit(Tick tick, Bytes batches) {
  // Tiles are told by their header, since a relayed frame does not say that it ships them.
  if (batches.empty() || starts_with_tile(batches.span()) || count(tick, weight_of(batches.span()))) return batches;
  std::vector<RangeLoad>& dropped = received_[tick].dropped;
  dropped = summarise(overlay(dropped, messages_by_block(format_.parse(batches.span()))), {}, kDroppedPieces);
  return {};
}

std::vector<WorkerId> FrameReceiver::missing(const Neighbours& neighbours) const {
  std::vector<WorkerId> senders = neighbours.senders;
  if (const auto tick = ticks_.find(awaited_tick_); tick != ticks_.end()) {
    std::erase_if(senders, [&](WorkerId sender) {
      const auto from = tick->second.find(sender);
      return from != tick->second.end() && from->second.complete;
    });
  }
  return senders;
}

std::vector<Bytes> FrameReceiver::take_batches(const Neighbours& neighbours) {
  std::vector<Bytes> batches;
  for (auto& [sender, from] : ticks_[awaited_tick_]) {
    for (; !from.waiting.empty() && from.waiting.begin()->first == from.next; ++from.next) {
      Frame frame = std::move(from.waiting.extract(from.waiting.begin()).mapped());
      ensure(std::ranges::binary_search(neighbours.senders, sender), "a frame came from beyond the model's reach");
      ensure(frame.epoch == neighbours.next_epoch, "a frame was addressed by the wrong table");
      from.complete = frame.last;
      if (!frame.batches.empty()) batches.push_back(std::move(frame.batches));
    }
  }
  return batches;
}

void FrameReceiver::close_tick() {
  received_.erase(awaited_tick_);
  ticks_.erase(awaited_tick_++);
}

}  // namespace tickgrid
