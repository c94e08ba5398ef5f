// The one format for grid data outside a shard. Frames between workers and checkpoint chunks are runs of batches.
//
// A batch is a header followed by items of one kind for one block: a tile without its trailing blank planes, cell
// messages (those that a model sends with Tile::send), or halo strips (the edge cells along one side of a tile, or at
// one corner). The runtime routes and counts both of the last two as messages. Each starts with its `place`, whose bits
// from 12 up say which tile of the block it is for. docs/reference/formats.md gives the byte layout.
#pragma once

#include "base/hash.hpp"
#include "grid/tiles.hpp"

namespace tickgrid::grid {

enum class Contents : u32 { tile, cell_messages, halo_sides, halo_corners };

constexpr bool are_halo_strips(Contents contents) {
  return contents == Contents::halo_sides || contents == Contents::halo_corners;
}

struct Batch {
  TileKey block = 0;
  Contents contents = Contents::tile;
  std::span<const std::byte> items;
};

struct BatchHeader {
  TileKey block;
  Contents contents;
  u32 item_bytes;
};

/// A batch counts as at least this many bytes of memory, since the indexes that keep track of a single message are many
/// times its size.
inline constexpr u64 kLeastBatchWeight = 128;

constexpr u64 weight_of_batch(u64 item_bytes) { return std::max(sizeof(BatchHeader) + item_bytes, kLeastBatchWeight); }
/// Of a run of batches of messages.
u64 weight_of(std::span<const std::byte> batches);

/// The low bits of `place` are the cell: row * 64 + column.
template <std::size_t Words>
struct CellMessage {
  u32 place;
  std::array<u32, Words> payload;

  u64 hash(TileKey block) const {
    u64 sum = hash_pair(u64{payload[0]} << 32 | place, block);
    for (std::size_t word = 1; word < Words; ++word) sum = hash_pair(sum, payload[word]);
    return sum;
  }
};

/// Calls use(CellMessage<N>{}) where N is the number of words in the model's messages.
decltype(auto) with_cell_message_type(const Schema& schema, auto&& use) {
  switch (schema.message_words) {
    case 1:
      return use(CellMessage<1>{});
    case 2:
      return use(CellMessage<2>{});
    case 3:
      return use(CellMessage<3>{});
    default:
      return use(CellMessage<4>{});
  }
}

/// The low bits of `place` are the Direction of the sender, as seen from the target. The halo fields' values follow.
struct HaloStripHeader {
  u64 place;
  u64 active;

  Direction from() const { return Direction(place % kDirections); }
};

constexpr Contents strips_from(Direction direction) {
  return direction >= Direction::north_west ? Contents::halo_corners : Contents::halo_sides;
}

/// The sizes and meanings of items, for one model.
class BatchFormat {
 public:
  explicit BatchFormat(const Schema& schema);

  const Schema& schema() const { return schema_; }
  /// The size of all the halo fields of one cell.
  std::size_t halo_bytes() const { return halo_bytes_; }
  /// The size of one item. For a tile this is the largest size, with no blank planes left out.
  std::size_t item_bytes(Contents contents) const { return item_bytes_[raw(contents)]; }

  /// Throws a Violation unless the bytes are whole batches of whole items. The batches point into them.
  std::vector<Batch> parse(std::span<const std::byte> bytes) const;

  /// Calls visit(n, item) for each item, where the item belongs to tile n of the block.
  void for_each_item(const Batch& batch, auto&& visit) const {
    const std::size_t size = batch.contents == Contents::tile ? batch.items.size() : item_bytes(batch.contents);
    for (auto rest = batch.items; !rest.empty(); rest = rest.subspan(size))
      visit(tile_of(batch.contents, rest.data()), rest.first(size));
  }

  /// Appends a batch with those of the items that belong to these tiles, unless there are none.
  void append(const Batch& batch, TileSet tiles, Buffer& out) const;

  Ledger ledger_of_strip(TileKey block, std::span<const std::byte> strip) const;
  /// The ledger of all the messages in the batch.
  Ledger ledger_of(const Batch& batch) const;
  u64 messages_in(std::span<const std::byte> batches) const;

 private:
  static u32 tile_of(Contents contents, const std::byte* item) {
    if (contents == Contents::tile) return read_value<TileKey>(item + offsetof(TileRecord, key)) % kBlockTiles;
    return (read_value<u32>(item) >> kCellBits) % kBlockTiles;
  }
  bool holds_whole_items(const Batch& batch) const;
  u64 messages_in_strip(const std::byte* strip) const;

  Schema schema_;
  std::size_t halo_bytes_ = 0;
  std::array<std::size_t, 4> item_bytes_;  ///< by Contents
};

/// Writes a batch with one tile, which takes sizeof(BatchHeader) + stored_bytes.
void write_tile_batch(const TileRecord& tile, std::size_t stored_bytes, std::byte* to);
/// Whether the first batch is a tile. What a worker sends is either all tiles or all messages, and only tiles
/// are ever sent in sparse form.
bool starts_with_tile(std::span<const std::byte> batches);
/// The size of some whole batches without their headers. For messages, it does not depend on how they were batched.
u64 item_bytes_in(std::span<const std::byte> batches);

template <class Item>
std::span<const Item> cell_messages_in(const Batch& batch) {
  return {reinterpret_cast<const Item*>(batch.items.data()), batch.items.size() / sizeof(Item)};
}

}  // namespace tickgrid::grid
