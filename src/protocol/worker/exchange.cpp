#include "protocol/worker/exchange.hpp"

#include "partition/neighbours.hpp"
#include "protocol/worker/measured_load.hpp"

namespace tickgrid {
namespace {

constexpr Duration kOverdueAfter = 15ms;
/// A packet costs as much as many kilobytes, so fewer bytes of messages than this wait for more, or for the marker.
constexpr u64 kWorthSendingBytes = 48 * KiB;
constexpr u64 kDetourShare = 8;
constexpr u64 kMostDetourBytes = 16 * MiB;
constexpr std::size_t kDroppedPieces = 1024;

}  // namespace

void Neighbours::find(const WorkerContext& context, Tick tick) {
  const Layout& now = context.schedule.layout_at(tick);
  const Layout& next = context.schedule.layout_at(tick + 1);
  if (now.epoch == epoch && next.epoch == next_epoch) return;
  epoch = now.epoch;
  next_epoch = next.epoch;
  const auto ranges_in = [&](const Layout& layout) {
    return context.member_in(layout) != nullptr ? layout.table.ranges_of(context.id()) : Ranges{};
  };
  owned = ranges_in(now);
  owned_next = ranges_in(next);
  next_table = std::make_shared<const Table>(next.table);
  const u32 reach = context.kernel->schema().reach;
  senders = owners_within_reach(now.table, owned_next, reach);
  receivers = epoch == next_epoch ? senders : owners_within_reach(next.table, owned, reach);
  std::erase(senders, context.id());
  std::erase(receivers, context.id());
}

void FrameReceiver::add(Frame frame) {
  if (frame.tick < awaited_tick_) return;
  if (frame.tick == awaited_tick_) last_sender_ = frame.sender;
  FromSender& from = ticks_[frame.tick][frame.sender];
  if (frame.sequence < from.next || from.waiting.contains(frame.sequence)) return;
  frame.batches = admit(frame.tick, std::move(frame.batches));
  from.waiting.emplace(frame.sequence, std::move(frame));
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
  if (batches.empty() || starts_with_tile(batches.span()) || count(tick, batches.size())) return batches;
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

u32 FrameReceiver::first_missing_from(WorkerId sender) const {
  const auto tick = ticks_.find(awaited_tick_);
  return tick != ticks_.end() && tick->second.contains(sender) ? tick->second.at(sender).next : 0;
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

void FrameSender::finish() {
  for (const WorkerId receiver : neighbours_.receivers) send(receiver, {.last = true});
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
  if (frame.last) sent.overdue_at = context_.options.stopwatch() + kOverdueAfter;
  detour_bytes_ = std::min(detour_bytes_ + frame.batches.size() / kDetourShare, kMostDetourBytes);
  sent.held_bytes += frame.batches.size();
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
    for (const Frame& frame : sent.frames) effects_.send(peer, Lane::tick, frame);
  }
}

void FrameSender::handle(Instant now, const Plea& plea) {
  const auto sent = kept_.find({plea.receiver, plea.tick});
  if (sent == kept_.end() || now < sent->second.overdue_at) return;
  sent->second.overdue_at = now + kOverdueAfter;
  for (Frame frame : sent->second.frames) {
    if (frame.sequence < plea.sequence) continue;
    if (frame.batches.size() > detour_bytes_) return;
    detour_bytes_ -= frame.batches.size();
    frame.ships_tiles = false;  // its receipt would time the wrong link
    effects_.send(plea.relay, Lane::tick, Detour{sent->second.to, Lane::tick, std::move(frame)});
  }
  effects_.debug("frames_detoured", sent->second.to);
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
