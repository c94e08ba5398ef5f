#include "grid/tiles.hpp"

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

TileRecord& Tiles::Writer::make(TileKey key) {
  const TileSizes& sizes = tiles_.sizes_;
  const std::size_t bytes = sizes.varies() ? sizeof(TileRecord) : sizes.whole();
  std::byte* slot = tiles_.arena_.take(thread_, sizes.held(bytes));
  std::memset(slot, 0, bytes);
  tile_in(slot)->key = key;
  tile_in(slot)->blank_bytes = u32(sizes.whole() - bytes);
  return *tile_in(slot);
}

TileRecord& Tiles::Writer::reshape(TileRecord& tile, u32 blank_bytes, u32 memo_bytes) {
  const TileSizes& sizes = tiles_.sizes_;
  std::byte* slot = slot_of(tile);
  if (const std::size_t held = sizes.held(sizes.stored(blank_bytes, memo_bytes)); held != sizes.held(tile)) {
    slot = tiles_.arena_.take(thread_, held);
    std::memcpy(slot, slot_of(tile), sizes.stored(std::max(blank_bytes, tile.blank_bytes), 0));
    tiles_.arena_.give_back(slot_of(tile), sizes.held(tile));
  }
  tile_in(slot)->blank_bytes = blank_bytes;
  tile_in(slot)->memo_bytes = memo_bytes;
  return *tile_in(slot);
}

void Tiles::Writer::check_out(const TileRecord& tile) {
  sum_ -= share_of(tile);
  stored_bytes_ -= tiles_.sizes_.stored(tile);
}

bool Tiles::Writer::measure(TileRecord& tile, bool planes_are_unchanged) const {
  tile.active_cells = active_cells_of(tile);
  const std::span<const std::byte> used(slot_of(tile), tiles_.sizes_.whole() - tile.blank_bytes);
  if (tile.memo_bytes == 0) {
    tile.planes_digest = 0;
    tile.digest = tile.active_cells > 0 ? hash_bytes(used.subspan(offsetof(TileRecord, key))) : 0;
    return tile.active_cells > 0;
  }
  if (!planes_are_unchanged || tile.planes_digest == 0)
    tile.planes_digest = hash_bytes(used.subspan(sizeof(TileRecord)));
  const u64 of_record = hash_bytes(used.first(sizeof(TileRecord)).subspan(offsetof(TileRecord, key)));
  const u64 of_memo = hash_bytes({used.data() + used.size(), tile.memo_bytes});
  tile.digest = hash_pair(hash_pair(of_record, tile.planes_digest), of_memo);
  return true;
}

void Tiles::Writer::check_in(TileRecord& tile, Block* block) {
  sum_ += share_of(tile);
  stored_bytes_ += tiles_.sizes_.stored(tile);
  const TileRecord* indexed = block != nullptr ? block->tiles[tile.key % kBlockTiles] : nullptr;
  if (indexed == &tile && ((block->awake & bit_of(tile.key)) == 0) == (tile.asleep != 0))
    return tiles_.note_measurements(tile, *block);
  if (block == nullptr && (changes_.empty() || block_of(changes_.back().key) != block_of(tile.key)))
    ++tiles_.block_count_;
  const bool has_moved = indexed != nullptr && indexed != &tile;
  if (has_moved) changes_.push_back({tile.key, nullptr});
  changes_.push_back({tile.key, &tile});
}

void Tiles::Writer::drop(TileRecord& tile, const Block* block) {
  if (block != nullptr && (block->present & bit_of(tile.key)) != 0) changes_.push_back({tile.key, nullptr});
  tiles_.arena_.give_back(slot_of(tile), tiles_.sizes_.held(tile));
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
  std::byte* slot = tiles_.arena_.take(thread_, sizes.held(header));
  std::memcpy(slot, stored.data(), stored.size());
  if (!sizes.varies()) std::memset(slot + whole - header.blank_bytes, 0, header.blank_bytes);
  TileRecord& tile = *tile_in(slot);
  ensure(measure(tile) && tile.digest == header.digest && tile.active_cells == header.active_cells,
         "a tile was damaged on its way");
  check_in(tile, nullptr);
}

void Tiles::Writer::relocate(TileRecord& tile) {
  const std::size_t whole = tiles_.sizes_.whole();
  std::byte* slot = tiles_.arena_.take(thread_, whole);
  std::memcpy(slot, slot_of(tile), whole);
  tiles_.find(block_of(tile.key))->tiles[tile.key % kBlockTiles] = tile_in(slot);
  tiles_.arena_.give_back(slot_of(tile), whole);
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
  std::ranges::transform(arena_.begin_compaction(), std::back_inserter(tiles), tile_in);
  return tiles;
}

}  // namespace tickgrid::grid
