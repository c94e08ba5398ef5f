#include "grid/snapshot.hpp"

#include <utility>

namespace tickgrid::grid {

Snapshot::Snapshot(std::shared_ptr<const Shard> shard, Ranges ranges, u64 chunk_bytes)
    : shard_(std::move(shard)), view_(shard_->view()), ranges_(std::move(ranges)), chunk_bytes_(chunk_bytes) {}

void Snapshot::lay_out() {
  if (laid_out_) return;
  const std::lock_guard lock(laying_out_);
  if (laid_out_) return;
  messages_ = MessageIndex::of(view_.inbox);
  for (const Range range : ranges_) lay_out(range);
  uncopied_ = slots_.size();
  laid_out_ = true;
}

void Snapshot::lay_out(Range range) {
  std::map<TileKey, u64> message_bytes;
  for (const BatchGroup& group : messages_->groups(range)) message_bytes[group.block] += group.bytes;
  for (auto at = view_.blocks.lower_bound(block_of(range.from)); at != view_.blocks.end() && at->first < range.end;
       ++at)
    message_bytes.try_emplace(at->first);

  chunks_.emplace_back(range, slots_.size(), 0);
  for (const auto& [block, messages] : message_bytes) {
    const Range part{std::max(block, range.from), std::min(block + kBlockTiles, range.end)};
    if (messages > chunk_bytes_) {
      lay_out_crowded(part);
      continue;
    }
    room_for(part.from, messages, 0).message_bytes += messages;
    for_each_indexed(view_.blocks, part, [&, block_messages = messages](TileKey key, const Tiles::Block& tiles) {
      add_slot(key, tiles, room_for(key, sizeof(BatchHeader) + tiles.stored_bytes[key % kBlockTiles], block_messages));
    });
  }
}

/// For part of a block whose messages no chunk can hold.
void Snapshot::lay_out_crowded(Range part) {
  std::array<u64, kBlockTiles> message_bytes{};
  for (const BatchGroup& group : messages_->groups(part)) {
    for (const Batch& batch : group.batches) {
      TileSet addressed = 0;
      shard_->format().for_each_item(batch, [&](u32 n, std::span<const std::byte> item) {
        message_bytes[n] += item.size();
        addressed |= TileSet{1} << n;
      });
      for_each_column(addressed, [&](int n) { message_bytes[n] += sizeof(BatchHeader); });
    }
  }
  for (TileKey key = part.from; key < part.end; ++key) {
    u64 tile_bytes = 0;
    const auto if_it_exists = [&](auto&& visit) { for_each_indexed(view_.blocks, Range{key, key + 1}, visit); };
    if_it_exists([&](TileKey, const Tiles::Block& tiles) {
      tile_bytes = sizeof(BatchHeader) + tiles.stored_bytes[key % kBlockTiles];
    });
    const u64 messages = message_bytes[key % kBlockTiles];
    if (tile_bytes + messages == 0) continue;
    ChunkSpace& space = room_for(key, tile_bytes + messages, 0);
    space.message_bytes += messages;
    if_it_exists([&](TileKey, const Tiles::Block& tiles) { add_slot(key, tiles, space); });
  }
}

void Snapshot::add_slot(TileKey key, const Tiles::Block& tiles, ChunkSpace& space) {
  const u32 stored = tiles.stored_bytes[key % kBlockTiles];
  slots_.push_back({key, tiles.tiles[key % kBlockTiles], u32(chunks_.size() - 1), stored, space.tile_bytes});
  space.tile_bytes += sizeof(BatchHeader) + stored;
}

/// The chunk for something at `key`. A chunk that starts inside a block needs room for that block's messages too.
Snapshot::ChunkSpace& Snapshot::room_for(TileKey key, u64 bytes, u64 block_message_bytes) {
  ChunkSpace& last = chunks_.back();
  const u64 size = last.tile_bytes + last.message_bytes;
  if (size + bytes <= chunk_bytes_ || 2 * (size - block_message_bytes) < chunk_bytes_) return last;
  const Range rest{key, std::exchange(last.range.end, key)};
  return chunks_.emplace_back(rest, slots_.size(), block_message_bytes);
}

std::size_t Snapshot::chunk_count() {
  lay_out();
  return chunks_.size();
}

const MessageIndex& Snapshot::messages() {
  lay_out();
  return *messages_;
}

bool Snapshot::refers_to_tiles() {
  lay_out();
  return uncopied_ > 0;
}

void Snapshot::preserve(TileKey key) {
  if (!refers_to_tiles()) return;
  const auto slot = std::ranges::lower_bound(slots_, key, {}, &Slot::key);
  if (slot == slots_.end() || slot->key != key) return;
  ChunkSpace& space = chunks_[slot->chunk];
  const std::lock_guard lock(space.mutex);
  copy(*slot, space);
}

void Snapshot::copy(Slot& slot, ChunkSpace& space) {
  if (slot.source == nullptr) return;
  if (!discarded_) {
    space.buffer.reserve(space.tile_bytes + space.message_bytes);
    write_tile_batch(*slot.source, slot.stored_bytes, space.buffer.data() + slot.offset);
  }
  slot.source = nullptr;
  --uncopied_;
}

Snapshot::Chunk Snapshot::pack(std::size_t index) {
  lay_out();
  ChunkSpace& space = chunks_.at(index);
  const std::size_t end_slot = index + 1 < chunks_.size() ? chunks_[index + 1].first_slot : slots_.size();
  const std::span slots = std::span(slots_).first(end_slot).subspan(space.first_slot);
  for (Slot& slot : slots) {
    const std::lock_guard lock(space.mutex);
    copy(slot, space);
  }
  Chunk chunk{space.range};
  if (discarded_) return chunk;

  Buffer& buffer = space.buffer;
  buffer.reserve(space.tile_bytes + space.message_bytes);
  buffer.extend(space.tile_bytes);
  for (const Slot& slot : slots)
    chunk.digest += read_value<u64>(buffer.data() + slot.offset + sizeof(BatchHeader) + offsetof(TileRecord, digest));
  const BatchFormat& format = shard_->format();
  for (const BatchGroup& group : messages_->groups(chunk.range)) {
    for (const Batch& batch : group.batches) format.append(batch, tiles_within(batch.block, {&chunk.range, 1}), buffer);
  }
  for (const Batch& batch : format.parse(buffer.span().subspan(space.tile_bytes)))
    chunk.pending += format.ledger_of(batch);
  chunk.batches = buffer.share();
  return chunk;
}

Snapshot::Chunk copy_range(Shard& shard, Range range) { return shard.snapshot({range}, UINT64_MAX)->pack(0); }

std::shared_ptr<Shard> load_range(const Schema& schema, const Bytes& chunk, Range range) {
  auto shard = Shard::create(schema, 1);
  run_inline(shard->load({chunk}, {range}));
  return shard;
}

}  // namespace tickgrid::grid
