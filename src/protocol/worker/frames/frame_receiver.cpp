#include "protocol/worker/frames/frame_receiver.hpp"

#include "protocol/worker/measured_load.hpp"

namespace tickgrid::protocol {
namespace {

constexpr std::size_t kDroppedPieces = 1024;

}  // namespace

bool FrameReceiver::add(Frame frame) {
  std::vector<Subframe> subframes = split_off_subframes(frame);
  const bool is_a_part = !subframes.empty();
  return add(std::move(frame), std::move(subframes), is_a_part);
}

bool FrameReceiver::add(Frame frame, std::vector<Subframe> subframes, bool is_a_part) {
  if (frame.tick < awaited_tick_) return false;
  Received& received = ticks_[frame.tick];
  if (received.complete.contains(frame.shard)) return false;
  if (frame.tick == awaited_tick_) last_sender_ = frame.sender;
  const ShardId shard = frame.shard;
  FromReplica& from = received.incomplete[shard].replicas[frame.sender];
  if (from.frames.contains(frame.sequence)) return false;
  if (is_a_part && !frame.batches.empty()) frame.batches = Bytes::copy_of(frame.batches.span());
  if (frame.last) from.subframes = std::move(subframes);
  frame.batches = admit(frame);
  from.frames.emplace(frame.sequence, std::move(frame));
  if (!from.is_complete()) return true;
  FromReplica whole = std::move(from);
  received.incomplete.erase(shard);
  received.complete.insert(shard);
  for (Subframe& subframe : whole.subframes) unpack(whole.frames.rbegin()->second, std::move(subframe));
  for (auto& [sequence, part] : whole.frames)
    received.arrivals.push_back({shard, part.epoch, {std::move(part.batches), part.weight}});
  return true;
}

void FrameReceiver::add_whole(const Member& lost, Epoch epoch, std::vector<grid::WeighedBatches> batches) {
  ticks_[awaited_tick_].incomplete[lost.shard].replicas.clear();
  Frame frame{.epoch = epoch, .tick = awaited_tick_, .sender = lost.id, .shard = lost.shard};
  for (batches.emplace_back(); frame.sequence < batches.size(); ++frame.sequence) {
    frame.last = frame.sequence + 1 == batches.size();
    frame.batches = std::move(batches[frame.sequence].bytes);
    frame.weight = batches[frame.sequence].weight;
    add(frame, {}, false);
  }
}

void FrameReceiver::unpack(const Frame& marker, Subframe subframe) {
  const u64 bytes = subframe.bytes();
  if (subframe.from != marker.shard) {
    const grid::WeighedBatches messages = bytes > 0 ? subframe.batches.front() : grid::WeighedBatches{};
    add({.epoch = marker.epoch,
         .tick = marker.tick,
         .sender = marker.sender,
         .last = true,
         .batches = messages.bytes,
         .shard = subframe.from,
         .weight = messages.weight},
        {}, true);
  } else if (bytes == 0 || count_backlog(marker.tick, bytes)) {
    // The group waits for these, so they are kept, and leave less room for this shard's own messages.
    if (bytes > 0) count_messages(ticks_[marker.tick], bytes);
    ticks_[marker.tick].to_forward.push_back(std::move(subframe));
  } else {
    ticks_[marker.tick].lacks_subframes = true;
  }
}

void FrameReceiver::count_local(u64 bytes) {
  if (bytes > 0) count_messages(ticks_[awaited_tick_], bytes);
}

bool FrameReceiver::count_messages(Received& received, u64 bytes) const {
  received.message_bytes += bytes;
  const bool fits = received.message_bytes <= most_message_bytes_;
  received.over_limit |= !fits;
  return fits;
}

bool FrameReceiver::count_backlog(Tick tick, u64 bytes) {
  Received& received = ticks_[tick];
  if (tick > awaited_tick_ + 1) {
    u64 backlog_bytes = bytes;
    for (auto later = ticks_.upper_bound(awaited_tick_ + 1); later != ticks_.end(); ++later)
      backlog_bytes += later->second.bytes;
    if (backlog_bytes > most_backlog_bytes_) {
      received.over_limit = true;
      return false;
    }
  }
  received.bytes += bytes;
  return true;
}

Bytes FrameReceiver::admit(const Frame& frame) {
  const Bytes& batches = frame.batches;
  if (batches.empty() || !count_backlog(frame.tick, batches.size())) return {};
  // Tiles are recognised by their lack of weight, since a relayed frame does not say that it ships them.
  if (frame.weight == 0) return batches;
  ensure(batches.size() <= frame.weight && frame.weight <= batches.size() * grid::kLeastBatchWeight,
         "a frame has an impossible weight");
  Received& received = ticks_[frame.tick];
  FromShard& shard = received.incomplete[frame.shard];
  const u64 from_replica = shard.replicas[frame.sender].message_bytes += frame.weight;
  const u64 before = std::exchange(shard.message_bytes, std::max(shard.message_bytes, from_replica));
  if (count_messages(received, shard.message_bytes - before)) return batches;
  received.dropped = partition::summarise(
      partition::overlay(received.dropped, messages_by_block(format_.parse(batches.span()))), {}, kDroppedPieces);
  return {};
}

std::vector<ShardId> FrameReceiver::missing_of(std::vector<ShardId> shards) const {
  if (const auto tick = ticks_.find(awaited_tick_); tick != ticks_.end())
    std::erase_if(shards, [&](ShardId shard) { return tick->second.complete.contains(shard); });
  return shards;
}

std::vector<ShardId> FrameReceiver::missing(const Neighbours& neighbours) const {
  // This tick has overflowed already. The group is waiting for the subframes that were dropped, so waiting for the
  // group would deadlock.
  if (const auto tick = ticks_.find(awaited_tick_); tick != ticks_.end() && tick->second.lacks_subframes) return {};
  for (const auto* shards : {&neighbours.forwarding.feeders, &neighbours.forwarding.group}) {
    if (std::vector<ShardId> missing = missing_of(*shards); !missing.empty()) return missing;
  }
  return missing_of(neighbours.senders);
}

std::optional<std::vector<Subframe>> FrameReceiver::take_subframes(const Neighbours& neighbours) {
  Received& received = ticks_[awaited_tick_];
  if (received.lacks_subframes || !missing_of(neighbours.forwarding.feeders).empty()) return std::nullopt;
  return std::exchange(received.to_forward, {});
}

std::vector<grid::WeighedBatches> FrameReceiver::take_batches(const Neighbours& neighbours) {
  std::vector<grid::WeighedBatches> batches;
  for (Arrival& frame : std::exchange(ticks_[awaited_tick_].arrivals, {})) {
    ensure(neighbours.hears(frame.shard), "a frame came from beyond the model's reach");
    ensure(frame.epoch == neighbours.next_epoch, "a frame was addressed by the wrong table");
    if (!frame.batches.bytes.empty()) batches.push_back(std::move(frame.batches));
  }
  return batches;
}

}  // namespace tickgrid::protocol
