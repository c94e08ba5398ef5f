#include "grid/tiles.hpp"

#include <utility>

#include "base/hash.hpp"
#include "tickgrid/simd.hpp"

namespace tickgrid {
namespace {

/// Marks a slot whose tile has been dropped.
constexpr TileKey kHole = kEndKey;
constexpr std::size_t kLeastTilesPerSlab = 16;

constexpr TileSet bit_of(TileKey key) { return TileSet{1} << key % kBlockTiles; }

/// The first x86-64 processors cannot count bits in one instruction, so the compiler will not unless it is told.
[[TICKGRID_AVX2, gnu::flatten]] int count_quickly(const Mask& mask) { return count(mask); }

u32 active_cells_of(const TileRecord& tile) {
  static const bool quick = simd::level() >= simd::Level::avx2;
  return quick ? count_quickly(tile.active) : count(tile.active);
}

void copy_tile(std::span<const std::byte> tile, std::size_t blank_bytes, void* to) {
  const std::size_t used = tile.size() - blank_bytes;
  std::memcpy(to, tile.data(), used);
  std::memset(static_cast<std::byte*>(to) + used, 0, blank_bytes);
}

std::size_t slab_bytes(std::size_t bytes_each) {
  return (kLeastTilesPerSlab * bytes_each + kHugePageBytes - 1) / kHugePageBytes * kHugePageBytes;
}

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

Tiles::Tiles(const Schema& schema)
    : bytes_each_(tile_bytes(schema)), tiles_per_slab_(slab_bytes(bytes_each_) / bytes_each_) {}

TileRecord& Tiles::check_out(TileKey key) {
  if (TileRecord* tile = blocks_[block_of(key)].tiles[key % kBlockTiles]) {
    sum_ -= share_of(*tile);
    return *tile;
  }
  TileRecord& tile = allocate(key);
  std::memset(static_cast<void*>(&tile), 0, bytes_each_);
  tile.key = key;
  return tile;
}

bool Tiles::check_in(TileRecord& tile) {
  tile.active_cells = active_cells_of(tile);
  if (tile.active_cells == 0) {
    release(tile.key);
    return false;
  }
  tile.digest = digest_of(tile);
  enlist(tile);
  return true;
}

void Tiles::adopt(std::span<const std::byte> bytes) {
  ensure(bytes.size() == bytes_each_, "a tile has the wrong size");
  const auto key = read_value<TileKey>(bytes.data() + offsetof(TileRecord, key));
  ensure(key < kEndKey, "a tile lies beyond the map");
  const auto blank_bytes = read_value<u32>(bytes.data() + offsetof(TileRecord, blank_bytes));
  ensure(blank_bytes <= bytes_each_ - sizeof(TileRecord), "a tile is more than blank");
  TileRecord& tile = allocate(key);
  copy_tile(bytes, blank_bytes, &tile);
  ensure(tile.digest == digest_of(tile) && tile.active_cells == active_cells_of(tile), "a tile was damaged on its way");
  enlist(tile);
}

void Tiles::copy(const TileRecord& tile, std::byte* to) const {
  copy_tile({reinterpret_cast<const std::byte*>(&tile), bytes_each_}, tile.blank_bytes, to);
}

void Tiles::drop(TileKey key) { release(check_out(key).key); }

void Tiles::compact() {
  if (holes_.size() < tiles_per_slab_) return;
  for (std::size_t hole = 0; slots_used_ > count_;) {
    const TileRecord* last = slot(--slots_used_);
    if (last->key == kHole) continue;
    while (slot(hole)->key != kHole) ++hole;
    std::memcpy(static_cast<void*>(slot(hole)), last, bytes_each_);
    blocks_.at(block_of(last->key)).tiles[last->key % kBlockTiles] = slot(hole);
  }
  holes_.clear();
  slabs_.resize((count_ + tiles_per_slab_ - 1) / tiles_per_slab_);
}

u64 Tiles::digest_of(const TileRecord& tile) const {
  const std::span used(reinterpret_cast<const std::byte*>(&tile), bytes_each_ - tile.blank_bytes);
  return hash_bytes(used.subspan(offsetof(TileRecord, key)));
}

TileRecord& Tiles::allocate(TileKey key) {
  Block& block = blocks_[block_of(key)];
  ensure((block.present & bit_of(key)) == 0, "a tile has two owners");
  if (holes_.empty()) {
    if (slots_used_ == slabs_.size() * tiles_per_slab_) slabs_.emplace_back(slab_bytes(bytes_each_));
    holes_.push_back(slot(slots_used_++));
  }
  TileRecord* tile = holes_.back();
  holes_.pop_back();
  ++count_;
  block.tiles[key % kBlockTiles] = tile;
  block.present |= bit_of(key);
  return *tile;
}

void Tiles::release(TileKey key) {
  Block& block = blocks_.at(block_of(key));
  holes_.push_back(std::exchange(block.tiles[key % kBlockTiles], nullptr));
  holes_.back()->key = kHole;
  --count_;
  block.present &= ~bit_of(key);
  block.awake &= ~bit_of(key);
  if (block.present == 0) blocks_.erase(block_of(key));
}

void Tiles::enlist(const TileRecord& tile) {
  sum_ += share_of(tile);
  TileSet& awake = blocks_.at(block_of(tile.key)).awake;
  awake = tile.asleep != 0 ? awake & ~bit_of(tile.key) : awake | bit_of(tile.key);
}

TileRecord* Tiles::slot(std::size_t index) {
  return reinterpret_cast<TileRecord*>(slabs_[index / tiles_per_slab_].data() + index % tiles_per_slab_ * bytes_each_);
}

}  // namespace tickgrid
