#include "grid/tiles/tiles.hpp"

#include <utility>

#include "base/hash.hpp"
#include "tickgrid/simd.hpp"

namespace tickgrid::grid {
namespace {

/// The first x86-64 processors cannot count bits in one instruction, so the compiler will not unless it is told.
[[TICKGRID_AVX2, gnu::flatten]] int count_quickly(const Mask& mask) { return count(mask); }

u32 active_cells_of(const TileRecord& tile) {
  static const bool quick = simd::level() >= simd::Level::avx2;
  return quick ? count_quickly(tile.active) : count(tile.active);
}

std::byte* slot_of(TileRecord& tile) { return reinterpret_cast<std::byte*>(&tile); }
TileRecord* tile_in(std::byte* slot) { return reinterpret_cast<TileRecord*>(slot); }

}  // namespace

TileSet tiles_within(TileKey block, std::span<const Range> ranges) {
  const auto below = [&](TileKey key) {
    return key <= block ? 0 : key >= block + kBlockTiles ? ~TileSet{0} : bit_of(key) - 1;
  };
  TileSet tiles = 0;
  auto range = std::ranges::upper_bound(ranges, block, {}, &Range::end);
  for (; range != ranges.end() && range->from < block + kBlockTiles; ++range)
    tiles |= below(range->end) & ~below(range->from);
  return tiles;
}

void write_stored(const TileRecord& tile, std::size_t stored_bytes, std::byte* to) {
  const std::size_t planes_bytes = stored_bytes - sizeof tile - tile.memo_bytes;
  std::memcpy(to, &tile, sizeof tile);
  std::memset(to + offsetof(TileRecord, planes_apart), 0, sizeof(std::uintptr_t));
  std::memcpy(to + sizeof tile, tile.cells(), planes_bytes);
  std::memcpy(to + sizeof tile + planes_bytes, tile.memo(), tile.memo_bytes);
}

TileArena::Slot Tiles::Writer::main_slot_of(TileRecord& tile) const {
  return {slot_of(tile), tiles_.sizes_.main_slot(tile.blank_bytes, tile.memo_bytes)};
}

TileArena::Slot Tiles::Writer::slot_apart_of(TileRecord& tile) const {
  return {tile.planes_apart, tiles_.sizes_.slot_apart(tile.blank_bytes, tile.memo_bytes)};
}

/// A new tile with this record, whose planes and memo have any contents.
TileRecord& Tiles::Writer::allocate(const TileRecord& header) {
  const TileSizes& sizes = tiles_.sizes_;
  TileRecord& tile = *tile_in(tiles_.arena_.take(thread_, sizes.main_slot(header.blank_bytes, header.memo_bytes)));
  std::memcpy(slot_of(tile), &header, sizeof header);
  const std::size_t apart = sizes.slot_apart(header.blank_bytes, header.memo_bytes);
  tile.planes_apart = apart > 0 ? tiles_.arena_.take(thread_, apart) : nullptr;
  tiles_.held_bytes_ += sizes.held(tile);
  ++tiles_.tile_count_;
  return tile;
}

TileRecord& Tiles::Writer::make(TileKey key) {
  const TileSizes& sizes = tiles_.sizes_;
  const std::size_t bytes = sizes.varies() ? sizeof(TileRecord) : sizes.whole();
  TileRecord& tile = allocate({.key = key, .blank_bytes = u32(sizes.whole() - bytes)});
  // Its padding is hashed too.
  std::memset(slot_of(tile), 0, bytes);
  tile.key = key;
  tile.blank_bytes = u32(sizes.whole() - bytes);
  return tile;
}

TileRecord& Tiles::Writer::reshape(TileRecord& tile, u32 blank_bytes, u32 memo_bytes) {
  const TileSizes& sizes = tiles_.sizes_;
  if (const u64 held = sizes.held(sizes.stored(blank_bytes, memo_bytes)); held != sizes.held(tile))
    tiles_.held_bytes_ += held - sizes.held(tile);
  const TileArena::Slot main = main_slot_of(tile);
  const TileArena::Slot apart = slot_apart_of(tile);
  const std::size_t main_bytes = sizes.main_slot(blank_bytes, memo_bytes);
  const std::size_t apart_bytes = sizes.slot_apart(blank_bytes, memo_bytes);
  const std::byte* const planes = tile.cells();

  TileRecord& moved = main_bytes == main.size() ? tile : *tile_in(tiles_.arena_.take(thread_, main_bytes));
  if (&moved != &tile) std::memcpy(slot_of(moved), slot_of(tile), sizeof tile);
  const bool gives_up_planes = apart_bytes != apart.size() && !apart.empty();
  const bool are_held = gives_up_planes && has_pinned_planes(tile);
  if (apart_bytes != apart.size())
    moved.planes_apart = apart_bytes > 0 ? tiles_.arena_.take(thread_, apart_bytes) : nullptr;
  if (moved.cells() != planes)
    std::memcpy(moved.cells(), planes, sizes.planes(std::max(blank_bytes, tile.blank_bytes)));
  moved.blank_bytes = blank_bytes;
  moved.memo_bytes = memo_bytes;
  if (gives_up_planes) give_up(moved, apart, are_held);
  if (&moved != &tile) give_up(moved, main, false);
  return moved;
}

void Tiles::Writer::check_out(const TileRecord& tile) {
  sum_ -= share_of(tile);
  stored_bytes_ -= tiles_.sizes_.stored(tile);
}

bool Tiles::Writer::measure(TileRecord& tile, bool planes_are_unchanged) const {
  tile.active_cells = active_cells_of(tile);
  const std::size_t used_bytes = tiles_.sizes_.whole() - tile.blank_bytes;
  const auto hash_up_to = [&](std::size_t end) {
    return hash_bytes(std::span(slot_of(tile), end).subspan(offsetof(TileRecord, key)));
  };
  if (tile.memo_bytes == 0) {
    tile.planes_digest = 0;
    tile.digest = tile.active_cells > 0 ? hash_up_to(used_bytes) : 0;
    return tile.active_cells > 0;
  }
  if (!planes_are_unchanged || tile.planes_digest == 0)
    tile.planes_digest = hash_bytes({tile.cells(), used_bytes - sizeof tile});
  tile.digest = hash_pair(hash_pair(hash_up_to(sizeof tile), tile.planes_digest), hash_bytes(memo_of(tile)));
  return true;
}

void Tiles::Writer::check_in(TileRecord& tile, Block* block) {
  sum_ += share_of(tile);
  stored_bytes_ += tiles_.sizes_.stored(tile);
  if (block != nullptr && (block->present & bit_of(tile.key)) != 0) {
    // Another thread may be reading the pointer, only to prefetch what it points to.
    std::atomic_ref(block->tiles[tile.key % kBlockTiles]).store(&tile, std::memory_order_relaxed);
    if (((block->awake & bit_of(tile.key)) == 0) == (tile.asleep != 0)) return tiles_.note_measurements(tile, *block);
  }
  if (block == nullptr && (changes_.empty() || block_of(changes_.back().key) != block_of(tile.key)))
    ++tiles_.block_count_;
  changes_.push_back({tile.key, &tile});
}

void Tiles::Writer::drop(TileRecord& tile, const Block* block) {
  if (block != nullptr && (block->present & bit_of(tile.key)) != 0) changes_.push_back({tile.key, nullptr});
  tiles_.held_bytes_ -= tiles_.sizes_.held(tile);
  --tiles_.tile_count_;
  if (tile.planes_apart != nullptr) give_up(tile, slot_apart_of(tile), has_pinned_planes(tile));
  give_up(tile, main_slot_of(tile), is_pinned(tile));
}

void Tiles::Writer::adopt(std::span<const std::byte> stored) {
  const TileSizes& sizes = tiles_.sizes_;
  const std::size_t whole = sizes.whole();
  ensure(stored.size() >= sizeof(TileRecord), "a tile has the wrong size");
  const auto header = read_value<TileRecord>(stored.data());
  ensure(header.key < kEndKey, "a tile lies beyond the map");
  ensure(header.blank_bytes <= whole - sizeof(TileRecord), "a tile is more than blank");
  ensure(stored.size() == sizes.stored(header) && (sizes.varies() || header.memo_bytes == 0),
         "a tile has the wrong size");
  TileRecord& tile = allocate(header);
  const std::span planes = stored.subspan(sizeof header, sizes.planes(header.blank_bytes));
  std::memcpy(tile.cells(), planes.data(), planes.size());
  std::memcpy(tile.memo(), planes.data() + planes.size(), header.memo_bytes);
  if (!sizes.varies()) std::memset(slot_of(tile) + whole - header.blank_bytes, 0, header.blank_bytes);
  ensure(measure(tile) && tile.digest == header.digest && tile.active_cells == header.active_cells,
         "a tile was damaged on its way");
  check_in(tile, nullptr);
}

void Tiles::Writer::relocate(TileRecord& tile) {
  const std::size_t whole = tiles_.sizes_.whole();
  std::byte* slot = tiles_.arena_.take(thread_, whole);
  std::memcpy(slot, slot_of(tile), whole);
  tiles_.find(block_of(tile.key))->tiles[tile.key % kBlockTiles] = tile_in(slot);
  give_up(tile, {slot_of(tile), whole}, is_pinned(tile));
}

Tiles::Tiles(const Schema& schema, u32 threads) : sizes_(schema), arena_(sizes_.whole(), threads) {
  for (u32 thread = 0; thread < threads; ++thread) writers_.emplace_back(*this, thread);
}

Tiles::Block* Tiles::find(TileKey block) {
  const auto found = blocks_.find(block);
  return found != blocks_.end() ? &found->second : nullptr;
}

void Tiles::commit() {
  for (Writer& writer : writers_) {
    sum_ += std::exchange(writer.sum_, {});
    stored_bytes_ += std::exchange(writer.stored_bytes_, 0);
    for (const Writer::Change& change : writer.changes_) apply(change);
    writer.changes_.clear();
    if (!writer.retired_.slots.empty()) versions_.back().keep(std::exchange(writer.retired_, {}));
  }
  block_count_ = blocks_.size();
}

void Tiles::apply(const Writer::Change& change) {
  const TileSet bit = bit_of(change.key);
  if (change.tile == nullptr) {
    const auto found = blocks_.find(block_of(change.key));
    Block& block = found->second;
    block.tiles[change.key % kBlockTiles] = nullptr;
    block.present &= ~bit;
    block.awake &= ~bit;
    if (block.present == 0) blocks_.erase(found);
    return;
  }
  Block& block = blocks_[block_of(change.key)];
  const TileRecord* before = std::exchange(block.tiles[change.key % kBlockTiles], change.tile);
  ensure(before == nullptr || before == change.tile, "a tile has two owners");
  block.present |= bit;
  block.awake = change.tile->asleep != 0 ? block.awake & ~bit : block.awake | bit;
  note_measurements(*change.tile, block);
}

void Tiles::note_measurements(const TileRecord& tile, Block& block) const {
  block.cost_ns[tile.key % kBlockTiles] = tile.asleep != 0 ? 0 : tile.cost_ns + tile.foreseen_ns;
  block.stored_bytes[tile.key % kBlockTiles] = u32(sizes_.stored(tile));
}

std::vector<TileRecord*> Tiles::begin_compaction() {
  std::vector<TileRecord*> tiles;
  for (std::byte* slot : arena_.begin_compaction()) {
    // One that only versions hold goes with them.
    TileRecord* tile = tile_in(slot);
    const Block* block = find(block_of(tile->key));
    if (block != nullptr && block->tiles[tile->key % kBlockTiles] == tile) tiles.push_back(tile);
  }
  return tiles;
}

}  // namespace tickgrid::grid
