// The one format for grid data outside a shard. Frames between workers and checkpoint chunks are runs of batches.
//
// A batch is a header followed by items of one kind for one block: a tile without its trailing blank planes, cell
// messages (those that a model sends with Tile::send), or halo strips (the edge cells along one side of a tile, or at
// one corner). The runtime routes and counts both of the last two as messages. Each starts with its `place`, whose bits
// from 12 up say which tile of the block it is for. docs/reference/formats.md gives the byte layout.
#pragma once

#include "base/hash.hpp"
#include "grid/messages/tight.hpp"
#include "grid/tiles/tiles.hpp"

namespace tickgrid::grid {

enum class Contents : u32 { tile, cell_messages, halo_sides, halo_corners };

constexpr bool are_halo_strips(Contents contents) {
  return contents == Contents::halo_sides || contents == Contents::halo_corners;
}

struct Batch {
  Batch(TileKey key, Contents kind, std::span<const std::byte> plain_items)
      : block(key), contents(kind), plain_bytes(u32(plain_items.size())), items(plain_items) {}

  /// Only cell messages may be: see tight.hpp.
  bool is_tight() const { return items.size() != plain_bytes; }

  TileKey block;
  Contents contents;
  u32 plain_bytes;  ///< of the items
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

/// A run of batches, and all that must be known of it to count it without reading it. Whoever parses it checks that.
struct WeighedBatches {
  Bytes bytes;
  /// The sum of its batches' weights, as if they were plain. It is 0 for tiles.
  u64 weight = 0;

  bool are_tiles() const { return weight == 0; }
};

/// Of a run of batches of messages.
struct MessageSizes {
  u64 weight = 0;
  /// Of the items in their plain form. Unlike the weight, it does not depend on how the messages were batched.
  u64 item_bytes = 0;
  u64 messages = 0;
  u64 tight_bytes = 0;  ///< of the whole run, once it is tightened
};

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

template <class Item>
void for_each_cell_message_in(const Batch& batch, auto&& visit) {
  const std::size_t count = batch.plain_bytes / sizeof(Item);
  if (batch.is_tight()) return read_tight<Item>(batch.items.data(), {count}, visit);
  for (const Item& message : std::span(reinterpret_cast<const Item*>(batch.items.data()), count)) {
    __builtin_prefetch(reinterpret_cast<const char*>(&message) + 1 * KiB);
    visit(message);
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
  void parse(std::span<const std::byte> bytes, std::vector<Batch>& batches) const;
  std::vector<Batch> parse(std::span<const std::byte> bytes) const;
  /// These two throw likewise, and if there is a tile among the messages.
  MessageSizes measure(std::span<const std::byte> messages) const;
  WeighedBatches weigh(const Bytes& messages) const { return {messages, measure(messages.span()).weight}; }
  /// The messages with their batches of cell messages in the tight form, or the very same bytes if they would hardly
  /// shrink. `sizes` are what measure() has returned.
  Bytes tighten(Bytes messages, const MessageSizes& sizes) const;

  /// Calls visit(n, item) for each item in its plain form, where the item belongs to tile n of the block.
  void for_each_item(const Batch& batch, auto&& visit) const {
    if (batch.is_tight()) [[unlikely]] {
      std::array<std::byte, sizeof(CellMessage<4>)> plain{};
      return with_cell_message_type(schema_, [&]<class Item>(Item) {
        for_each_cell_message_in<Item>(batch, [&](const Item& message) {
          std::memcpy(plain.data(), &message, sizeof message);
          visit(tile_of(Contents::cell_messages, plain.data()),
                std::span<const std::byte>(plain.data(), sizeof message));
        });
      });
    }
    const std::size_t size = batch.contents == Contents::tile ? batch.items.size() : item_bytes(batch.contents);
    for (auto rest = batch.items; !rest.empty(); rest = rest.subspan(size))
      visit(tile_of(batch.contents, rest.data()), rest.first(size));
  }

  /// Appends a plain batch with those of the items that belong to these tiles, unless there are none.
  void append(const Batch& batch, TileSet tiles, Buffer& out) const;

  Ledger ledger_of_strip(TileKey block, std::span<const std::byte> strip) const;
  /// The ledger of all the messages in the batch.
  Ledger ledger_of(const Batch& batch) const;

 private:
  static u32 tile_of(Contents contents, const std::byte* item) {
    if (contents == Contents::tile) return read_value<TileKey>(item + offsetof(TileRecord, key)) % kBlockTiles;
    return (read_value<u32>(item) >> kCellBits) % kBlockTiles;
  }
  /// Takes the first batch off the bytes.
  Batch take_batch(std::span<const std::byte>& bytes) const;
  Batch take_tight_batch(std::span<const std::byte>& bytes) const;
  /// How many messages the batch has in its tight form, or 0 if it has no such form.
  u32 tight_messages(const Batch& batch) const;
  bool holds_whole_items(const Batch& batch) const;
  u64 messages_in_strip(const std::byte* strip) const;

  Schema schema_;
  std::size_t halo_bytes_ = 0;
  std::array<std::size_t, 4> item_bytes_;  ///< by Contents
};

/// Writes a batch with one tile, which takes sizeof(BatchHeader) + stored_bytes.
void write_tile_batch(const TileRecord& tile, std::size_t stored_bytes, std::byte* to);

}  // namespace tickgrid::grid
