// The tiles that one process holds.
#pragma once

#include <array>
#include <map>
#include <vector>

#include "base/bytes.hpp"
#include "grid/keys.hpp"
#include "grid/tally.hpp"
#include "tickgrid/kernel.hpp"

namespace tickgrid {

/// The start of a tile; the model's cells follow it. There are no pointers: the same bytes are stepped, shipped and
/// saved.
struct alignas(64) TileRecord {
  // Measurements, and what follows from the state.
  u64 digest = 0;
  u32 active_cells = 0;
  u32 cost_ns = 0;
  u32 last_step_ns = 0;

  // The state, which the digest covers from here to the blank end of the cells.
  alignas(64) TileKey key = 0;
  u32 asleep = 0;
  u32 blank_bytes = 0;  ///< so many at the end of the cells are zero, and need not be read
  Totals totals = {};
  alignas(64) Mask active = {};

  std::byte* cells() { return reinterpret_cast<std::byte*>(this + 1); }
  const std::byte* cells() const { return reinterpret_cast<const std::byte*>(this + 1); }
};

constexpr std::size_t tile_bytes(const Schema& schema) {
  return sizeof(TileRecord) + (schema.cells_bytes + 63) / 64 * 64;
}

/// A set of the tiles in one block: bit n is the tile whose key is the block's plus n.
using TileSet = u64;

/// The tiles of a block that lie in the ranges.
TileSet tiles_within(TileKey block, std::span<const Range> ranges);

class Tiles {
 public:
  struct Block {
    std::array<TileRecord*, kBlockTiles> tiles = {};
    TileSet present = 0;
    TileSet awake = 0;
  };

  explicit Tiles(const Schema& schema);

  const std::map<TileKey, Block>& blocks() const { return blocks_; }
  std::size_t bytes_each() const { return bytes_each_; }
  u64 bytes() const { return count_ * bytes_each_; }
  /// Writes all bytes_each() of a tile.
  void copy(const TileRecord& tile, std::byte* to) const;
  /// The totals, cells and digest of all the tiles that are not checked out.
  const Tally& sum() const { return sum_; }

  /// Takes a tile out to change it; a missing one is made, all zeros. It must be checked in before any other call.
  TileRecord& check_out(TileKey key);
  /// Takes the tile back with its new digest, or drops it if it has no active cell. Returns whether it was kept.
  bool check_in(TileRecord& tile);

  /// Copies in a tile from another process. Throws a Violation if it is damaged, or already here.
  void adopt(std::span<const std::byte> bytes);
  void drop(TileKey key);

  /// Moves tiles together, to give back the memory of dropped ones. No reference to a tile survives it.
  void compact();

  /// Calls visit(tile) for each tile in the range, in key order.
  void for_each(Range range, auto&& visit) const {
    for (auto at = blocks_.lower_bound(block_of(range.from)); at != blocks_.end() && at->first < range.end; ++at) {
      const auto& [key, block] = *at;
      for_each_column(block.present & tiles_within(key, {&range, 1}), [&](int n) { visit(*block.tiles[n]); });
    }
  }

 private:
  u64 digest_of(const TileRecord& tile) const;
  TileRecord& allocate(TileKey key);
  void release(TileKey key);
  void enlist(const TileRecord& tile);
  TileRecord* slot(std::size_t index);

  std::size_t bytes_each_;
  std::size_t tiles_per_slab_;
  std::vector<Buffer> slabs_;
  std::vector<TileRecord*> holes_;
  std::size_t slots_used_ = 0;  ///< tiles and holes together
  std::size_t count_ = 0;
  std::map<TileKey, Block> blocks_;
  Tally sum_;
};

/// What one tile adds to its tick's tally.
inline Tally share_of(const TileRecord& tile) {
  return {.totals = tile.totals, .cells = tile.active_cells, .digest = tile.digest};
}

}  // namespace tickgrid
