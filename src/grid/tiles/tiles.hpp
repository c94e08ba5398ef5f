// The tiles that one process holds.
#pragma once

#include <array>
#include <atomic>
#include <list>
#include <map>
#include <utility>
#include <vector>

#include "base/bytes.hpp"
#include "grid/step/tick_summary.hpp"
#include "grid/tiles/keys.hpp"
#include "grid/tiles/tile_arena.hpp"
#include "tickgrid/kernel.hpp"

namespace tickgrid::grid {

/// The start of a tile. As it is shipped and saved, the model's cells follow it, and any memo takes the place of their
/// blank end. So it is in memory too, except that the planes of a tile with a memo lie apart, for versions to share.
struct alignas(64) TileRecord {
  // Measurements, and values that are derived from the state.
  u64 digest = 0;
  u32 active_cells = 0;
  u32 cost_ns = 0;
  u32 last_step_ns = 0;
  u32 foreseen_ns = 0;                ///< what the model expects a coming step to take beyond `cost_ns`
  u64 planes_digest = 0;              ///< zero unless it has a memo
  std::byte* planes_apart = nullptr;  ///< null as it is shipped and saved

  // The state, which the digest covers from here up to the blank bytes at the end of the cells. It also covers the
  // memo.
  alignas(64) TileKey key = 0;
  u32 asleep = 0;
  u32 blank_bytes = 0;  ///< this many bytes at the end of the cells are zero, and need not be read
  Totals totals = {};
  u32 memo_bytes = 0;  ///< a multiple of 8
  alignas(64) Mask active = {};

  std::byte* cells() { return planes_apart != nullptr ? planes_apart : memo(); }
  const std::byte* cells() const { return planes_apart != nullptr ? planes_apart : memo(); }
  std::byte* memo() { return reinterpret_cast<std::byte*>(this + 1); }
  const std::byte* memo() const { return reinterpret_cast<const std::byte*>(this + 1); }
};

constexpr std::size_t tile_bytes(const Schema& schema) {
  return sizeof(TileRecord) + (schema.cells_bytes + 63) / 64 * 64;
}

inline std::span<const std::byte> memo_of(const TileRecord& tile) { return {tile.memo(), tile.memo_bytes}; }

/// Writes a tile as it is shipped and saved.
void write_stored(const TileRecord& tile, std::size_t stored_bytes, std::byte* to);

/// A thread keeps room for a memo of this size from one step to the next.
inline constexpr std::size_t kMemoScratchBytes = 1 * MiB;

/// How large the tiles of one model are.
class TileSizes {
 public:
  explicit TileSizes(const Schema& schema)
      : whole_(tile_bytes(schema)), varies_(schema.tile_size == TileSize::varying) {}

  bool varies() const { return varies_; }
  /// With every plane and no memo.
  std::size_t whole() const { return whole_; }
  /// Without its blank planes, and with its memo. Only these bytes are shipped and saved.
  std::size_t stored(std::size_t blank_bytes, std::size_t memo_bytes) const {
    return whole_ - blank_bytes / 8 * 8 + memo_bytes;
  }
  std::size_t stored(const TileRecord& tile) const { return stored(tile.blank_bytes, tile.memo_bytes); }
  /// The memory that a tile takes. A worker has room for each tile twice. A large memo cannot be cut into pieces, so it
  /// has a further copy while it is stepped, and two while it is packed or shipped, whose pages are kept as spares.
  std::size_t held(std::size_t stored_bytes) const {
    if (!varies_ || stored_bytes == whole_) return whole_;
    const std::size_t beyond_scratch = stored_bytes - std::min(stored_bytes, whole_ + kMemoScratchBytes);
    return TileArena::loose_bytes(stored_bytes + beyond_scratch * 3 / 2);
  }
  std::size_t held(const TileRecord& tile) const { return held(stored(tile)); }
  std::size_t planes(std::size_t blank_bytes) const { return stored(blank_bytes, 0) - sizeof(TileRecord); }
  /// The slot that starts with its record.
  std::size_t main_slot(std::size_t blank_bytes, std::size_t memo_bytes) const {
    return memo_bytes > 0 ? TileArena::loose_bytes(sizeof(TileRecord) + memo_bytes) : held(stored(blank_bytes, 0));
  }
  /// The slot of its planes, or 0 unless they lie apart.
  std::size_t slot_apart(std::size_t blank_bytes, std::size_t memo_bytes) const {
    return memo_bytes > 0 && planes(blank_bytes) > 0 ? TileArena::exact_loose_bytes(planes(blank_bytes)) : 0;
  }

 private:
  std::size_t whole_;
  bool varies_;
};

/// A set of the tiles in one block: bit n is the tile whose key is the block's plus n.
using TileSet = u64;

constexpr TileSet bit_of(TileKey key) { return TileSet{1} << key % kBlockTiles; }

/// The tiles of a block that lie in the ranges.
TileSet tiles_within(TileKey block, std::span<const Range> ranges);

/// What one tile adds to its tick's summary.
inline TickSummary share_of(const TileRecord& tile) {
  return {.totals = tile.totals, .cells = tile.active_cells, .digest = tile.digest};
}

/// Calls visit(key, block) for each tile of an index that lies in the range, in key order.
void for_each_indexed(const auto& index, Range range, auto&& visit) {
  for (auto at = index.lower_bound(block_of(range.from)); at != index.end() && at->first < range.end; ++at) {
    const TileSet tiles = at->second.present & tiles_within(at->first, {&range, 1});
    for_each_column(tiles, [&](int n) { visit(at->first + n, at->second); });
  }
}

/// A shard's tiles. Any number of threads may read them. They are changed through Writers, one for each thread.
class Tiles {
 public:
  /// The index of one block. It repeats what is needed to plan a tick or a snapshot without reading every tile.
  struct Block {
    TileSet present = 0;
    TileSet awake = 0;
    std::array<TileRecord*, kBlockTiles> tiles = {};
    std::array<u32, kBlockTiles> cost_ns = {};
    std::array<u32, kBlockTiles> stored_bytes = {};
  };
  using Index = std::map<TileKey, Block>;
  /// What it takes to keep track of a block and of a tile, as bytes of tiles, for which there is room twice over. The
  /// index is held three times while a survey and a snapshot have their copies, and both also list every tile.
  static constexpr u64 kBlockWeight = 3 * (sizeof(Block) + 64) / 2;
  static constexpr u64 kTileWeight = 64;

  /// The tiles as they were when they were pinned. Any thread may read them, beside any writer: a writer leaves a tile
  /// that a version holds as it is, and changes a copy.
  class Version {
   public:
    explicit Version(Index blocks) : blocks_(std::move(blocks)) {}

    const Index& blocks() const { return blocks_; }
    /// The memory that it has kept from being freed, as of the last commit().
    u64 bytes() const { return blocks_.size() * sizeof(Index::value_type) + retired_bytes_; }

   private:
    friend class Tiles;
    /// Slots that it holds, and that no newer version holds nor the live tiles, each with the key of its tile.
    struct Retired {
      std::vector<TileArena::Slot> slots;
      std::vector<TileKey> keys;
      u64 bytes = 0;

      void add(TileKey key, TileArena::Slot slot);
    };

    /// Whether this is where that tile, or its planes, lie in this version.
    bool holds(TileKey key, const std::byte* slot) const;
    void keep(Retired retired);

    const Index blocks_;
    std::vector<Retired> retired_;
    u64 retired_bytes_ = 0;
    std::atomic<bool> is_released_ = false;
  };

  /// One thread's changes. Several writers may work at once, each on different tiles. The index learns of tiles that
  /// appear, go, fall asleep or wake only in commit(), so that the threads can read it without a lock meanwhile.
  class alignas(64) Writer {
   public:
    Writer(Tiles& tiles, u32 thread) : tiles_(tiles), thread_(thread) {}

    /// A new tile, all zeros, which is checked out. If tiles vary in size, it holds no planes yet.
    TileRecord& make(TileKey key);
    /// Gives a tile that is checked out room for other planes and another memo, for which it may have to move. The
    /// planes that it has both before and after keep their values. It must not be pinned, but its planes may be.
    TileRecord& reshape(TileRecord& tile, u32 blank_bytes, u32 memo_bytes);
    /// Takes a tile out of the sums, in order to change it or to drop it.
    void check_out(const TileRecord& tile);
    /// Whether a version holds this tile, or these planes of it. Then they must not be changed.
    bool is_pinned(const TileRecord& tile) { return pinned(tile.key) == &tile; }
    bool has_pinned_planes(const TileRecord& tile);
    /// Leaves a pinned tile to its versions, and returns a copy, which still shares any planes that lie apart.
    TileRecord& unshare(TileRecord& tile);
    /// Likewise for those planes.
    void unshare_planes(TileRecord& tile);
    /// Undoes the last call of unshare_planes(), which was for this tile, since the copy has not been changed.
    void share_planes_again(TileRecord& tile);
    /// Brings a changed tile's count and digest up to date. Returns whether it has an active cell or a memo.
    bool measure(TileRecord& tile, bool planes_are_unchanged = false) const;
    /// Takes back a tile that is checked out and measured. `block` is its entry in the index, if there is one.
    void check_in(TileRecord& tile, Block* block);
    /// Frees a tile that is checked out.
    void drop(TileRecord& tile, const Block* block);

    /// Copies in a tile from another process. Throws a Violation if it is damaged.
    void adopt(std::span<const std::byte> stored);
    /// Moves a tile to another slot, for compaction.
    void relocate(TileRecord& tile);

   private:
    friend class Tiles;
    struct Change {
      TileKey key = 0;
      TileRecord* tile = nullptr;  ///< null if it was dropped
    };

    /// The tile in the newest version, or null.
    const TileRecord* pinned(TileKey key);
    TileRecord& allocate(const TileRecord& header);
    void give_up(const TileRecord& tile, TileArena::Slot slot, bool is_held);
    TileArena::Slot main_slot_of(TileRecord& tile) const;
    TileArena::Slot slot_apart_of(TileRecord& tile) const;

    Tiles& tiles_;
    u32 thread_;
    /// The block that pinned() has looked up last.
    std::pair<TileKey, const Block*> looked_up_{kEndKey, nullptr};
    Version::Retired retired_;
    TickSummary sum_;
    u64 stored_bytes_ = 0;  ///< like the sum, a difference modulo 2^64
    std::vector<Change> changes_;
  };

  Tiles(const Schema& schema, u32 threads);
  Tiles(const Tiles&) = delete;

  const Index& blocks() const { return blocks_; }
  /// For planning a step. Only writers may change the blocks.
  Index& blocks() { return blocks_; }
  Block* find(TileKey block);
  const TileSizes& sizes() const { return sizes_; }
  /// Unlike the other accessors, this may be called while writers are at work.
  /// It does not depend on whether there are versions.
  u64 bytes() const { return held_bytes_; }
  /// With what keeps track of them, which is much if they lie far apart. This too may be called at any time.
  u64 weight() const { return bytes() + tile_count_ * kTileWeight + block_count_ * kBlockWeight; }
  /// The memory that the tiles and their versions really take. Likewise.
  u64 bytes_with_versions() const { return arena_.bytes_in_use(); }
  /// All that the slabs take, with their holes. Likewise.
  u64 slab_bytes() const { return arena_.slab_bytes(); }
  /// The size of all the tiles, without their blank bytes.
  u64 stored_bytes() const { return stored_bytes_; }
  /// The totals, cells and digest of all the tiles.
  const TickSummary& sum() const { return sum_; }

  Writer& writer(u32 thread) { return writers_.at(thread); }
  /// Applies all the writers' changes, while none of them is at work. Throws a Violation if a tile came twice.
  void commit();
  /// The tiles that must now be relocated, to give back the memory of dropped ones.
  std::vector<TileRecord*> begin_compaction();

  /// Makes a version, which lasts for as long as the pointer has a copy, and keeps `owner` alive. Any thread may drop
  /// the last one. For this call and the next two, all changes must be committed, and no writer may be at work.
  std::shared_ptr<const Version> pin(std::shared_ptr<const void> owner);
  /// Takes back the slots that only released versions hold, for the next copies.
  void recycle_versions();
  /// Frees some of those that were not needed, or all of them.
  void trim_recycled(bool all);

  /// Calls visit(tile) for each tile in the range, in key order.
  void for_each(Range range, auto&& visit) const {
    for_each_indexed(blocks_, range, [&](TileKey key, const Block& block) { visit(*block.tiles[key % kBlockTiles]); });
  }

 private:
  void note_measurements(const TileRecord& tile, Block& block) const;
  void apply(const Writer::Change& change);
  void dissolve(std::list<Version>::iterator version);

  TileSizes sizes_;
  TileArena arena_;
  Index blocks_;
  std::list<Version> versions_;  ///< oldest first
  std::atomic<u64> held_bytes_ = 0;
  std::atomic<u64> tile_count_ = 0;
  std::atomic<u64> block_count_ = 0;  ///< with those that the next commit() may add
  TickSummary sum_;
  u64 stored_bytes_ = 0;
  std::vector<Writer> writers_;
};

/// Gives tiles, in ascending order, their parts of Tiles::weight(). The first of each block bears the block's.
class TileScale {
 public:
  u64 weigh(TileKey key, u64 held_bytes) {
    const bool opens_block = std::exchange(block_, block_of(key)) != block_of(key);
    return held_bytes + Tiles::kTileWeight + (opens_block ? Tiles::kBlockWeight : 0);
  }

 private:
  TileKey block_ = kEndKey;
};

}  // namespace tickgrid::grid
