#include "protocol/store/upload_receiver.hpp"

namespace tickgrid::protocol::store {
namespace {

constexpr u64 kMaxReservedBytes = 2 * kLargeChunkBytes;
constexpr std::size_t kMaxPartials = 4096;

using State = ChunkAck::State;

/// A chunk that is larger than large leaves too little for a second one, and some room for ordinary ones.
u64 reservation_for(u64 size) { return size <= kLargeChunkBytes ? size : kMaxReservedBytes * 3 / 4; }

}  // namespace

void UploadReceiver::handle(Instant now, const Address& from, const ChunkPart& part) {
  last_entry_ = part.name.entry;
  last_part_at_ = now;
  // A sender may interrupt one chunk for another that has no quorum yet. It has not abandoned the first.
  for (auto& [other, partial] : partials_)
    if (other.name.entry == part.name.entry && other.name.worker == part.name.worker) partial.heard_at = now;
  const ChunkKey key{part.name, part.hash};
  if (chunks_.condition(key) == ChunkFiles::Condition::synced) return acknowledge(from, key, State::synced, part.size);
  if (chunks_.is_writing(key)) return acknowledge(from, key, State::receiving, part.size);
  if (!partials_.contains(key) && !admit(now, part)) return acknowledge(from, key, State::failed);

  Partial& partial = partials_.at(key);
  const u64 have = partial.received();
  if (part.size != partial.size || part.offset > have || part.bytes.size() > part.size - part.offset) {
    take(key);
    return acknowledge(from, key, State::failed);
  }
  partial.sender = from;
  partial.heard_at = now;
  if (part.offset + part.bytes.size() > have) partial.file.append(part.bytes.span().subspan(have - part.offset));

  acknowledge(from, key, State::receiving, partial.received());
  if (partial.received() == partial.size) write_chunk(key, take(key));
}

void UploadReceiver::handle(Instant now, const LinkReceiving& receiving) {
  if (receiving.lane != Lane::bulk) return;
  for (auto& [key, partial] : partials_) {
    if (partial.sender != receiving.peer) continue;
    partial.heard_at = now;
    acknowledge(partial.sender, key, State::receiving, partial.received());
  }
}

void UploadReceiver::advance() {
  if (chunks_.backlogged()) return;
  for (const auto& [key, ack] : std::exchange(withheld_, {}))
    acknowledge(ack.sender, key, State::receiving, ack.received);
}

void UploadReceiver::drop_abandoned(Instant now) {
  for (auto each = partials_.begin(); each != partials_.end();) {
    const auto& [key, partial] = *each++;
    if (now < partial.heard_at + kAbandonUploadAfter) continue;
    effects_.debug("upload_abandoned", chunk_file_name(key));
    take(ChunkKey(key));
  }
}

bool UploadReceiver::admit(Instant now, const ChunkPart& part) {
  if (part.offset != 0) return false;
  if (reserved_bytes_ + reservation_for(part.size) > kMaxReservedBytes || partials_.size() >= kMaxPartials)
    return false;
  const ChunkKey key{part.name, part.hash};
  partials_[key] = {
      .sender = {}, .size = part.size, .file = begin_chunk_file(key, part.size), .began_at = now, .heard_at = now};
  reserved_bytes_ += reservation_for(part.size);
  return true;
}

void UploadReceiver::write_chunk(const ChunkKey& key, Partial partial) {
  if (const std::string damage = chunk_file_damage(key, partial.file.span()); !damage.empty()) {
    effects_.warn("upload_damaged", chunk_file_name(key) + " arrived damaged: " + damage);
    return acknowledge(partial.sender, key, State::failed);
  }
  chunks_.write(key, partial.file.share(), [this, key, sender = partial.sender, size = partial.size](bool synced) {
    acknowledge(sender, key, synced ? State::synced : State::failed, size);
  });
}

UploadReceiver::Partial UploadReceiver::take(const ChunkKey& key) {
  Partial partial = std::move(partials_.extract(key).mapped());
  reserved_bytes_ -= reservation_for(partial.size);
  return partial;
}

void UploadReceiver::acknowledge(const Address& to, const ChunkKey& key, State state, u64 received) {
  if (state == State::receiving && chunks_.backlogged()) {
    withheld_[key] = {to, received};
    return;
  }
  withheld_.erase(key);
  effects_.send(to, Lane::control, ChunkAck{key.name, self_, state, received, key.hash, process_});
}

}  // namespace tickgrid::protocol::store
