#include "grid/step/snapshot.hpp"

#include <utility>

#include "grid/messages/merge.hpp"

namespace tickgrid::grid {
namespace {

ShardView pinned_view(Shard& shard) {
  const std::shared_ptr<const Tiles::Version> version = shard.pin();
  return {{version, &version->blocks()}, shard.tiles().sizes(), shard.inbox()};
}

}  // namespace

Snapshot::Snapshot(Shard& shard, Ranges ranges, u64 chunk_bytes)
    : shard_(shard.shared_from_this()),
      view_(pinned_view(shard)),
      ranges_(std::move(ranges)),
      chunk_bytes_(chunk_bytes) {}

void Snapshot::lay_out() {
  if (laid_out_) return;
  const std::lock_guard lock(laying_out_);
  if (laid_out_) return;
  messages_ = MessageIndex::of(view_.inbox);
  for (const Range range : ranges_) lay_out(range);
  laid_out_ = true;
}

void Snapshot::lay_out(Range range) {
  std::map<TileKey, u64> message_bytes;
  for (const BatchGroup& group : messages_->groups(range)) {
    u64& bytes = message_bytes.try_emplace(group.block, kMergedHeaderBytes).first->second;
    bytes += group.bytes - group.batches.size() * sizeof(BatchHeader);
  }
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
      shard_->format().for_each_item(batch, [&](u32 n, std::span<const std::byte> item) {
        message_bytes[n] = std::max(message_bytes[n], kMergedHeaderBytes) + item.size();
      });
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
  slots_.push_back({tiles.tiles[key % kBlockTiles], stored, space.tile_bytes});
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

Snapshot::Chunk Snapshot::pack(std::size_t index, Form form) {
  lay_out();
  const ChunkSpace& space = chunks_.at(index);
  const std::size_t end_slot = index + 1 < chunks_.size() ? chunks_[index + 1].first_slot : slots_.size();
  const std::span slots = std::span(slots_).first(end_slot).subspan(space.first_slot);
  Chunk chunk{space.range};
  Buffer buffer;
  buffer.reserve(space.tile_bytes + space.message_bytes);
  buffer.extend(space.tile_bytes);
  for (const Slot& slot : slots) {
    write_tile_batch(*slot.source, slot.stored_bytes, buffer.data() + slot.offset);
    chunk.digest += slot.source->digest;
  }
  const BatchFormat& format = shard_->format();
  append_merged(format, messages_->groups(chunk.range), chunk.range, buffer);
  if (form == Form::canonical) make_canonical(format, buffer);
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
