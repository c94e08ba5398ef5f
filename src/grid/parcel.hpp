// The one format for grid data outside a shard. Frames between workers and checkpoint chunks are runs of parcels.
//
// A parcel is a header and then items of one size, all for one block: tiles, letters (far messages) or strips (the near
// messages along one side of a tile, or at one corner). A letter or a strip starts with its `place`, whose bits from 12
// up say which tile of the block it is for. docs/formats.md has the bytes.
#pragma once

#include "base/hash.hpp"
#include "grid/tiles.hpp"

namespace tickgrid {

enum class Contents : u32 { tiles, letters, sides, corners };

constexpr bool are_strips(Contents contents) { return contents == Contents::sides || contents == Contents::corners; }

struct Parcel {
  TileKey block = 0;
  Contents contents = Contents::tiles;
  std::span<const std::byte> items;
};

struct ParcelHeader {
  TileKey block;
  Contents contents;
  u32 item_bytes;
};

/// The low bits of `place` are the cell: row * 64 + column.
template <std::size_t Words>
struct Letter {
  u32 place;
  std::array<u32, Words> payload;

  u64 hash(TileKey block) const {
    u64 sum = hash_pair(u64{payload[0]} << 32 | place, block);
    for (std::size_t word = 1; word < Words; ++word) sum = hash_pair(sum, payload[word]);
    return sum;
  }
};

/// Calls use(Letter<N>{}) for the N of a model that has far messages.
decltype(auto) with_letter_type(const Schema& schema, auto&& use) {
  switch (schema.far_words) {
    case 1:
      return use(Letter<1>{});
    case 2:
      return use(Letter<2>{});
    case 3:
      return use(Letter<3>{});
    default:
      return use(Letter<4>{});
  }
}

/// The low bits of `place` are the Direction from which the target hears it. The values follow.
struct StripHeader {
  u64 place;
  u64 senders;

  Direction from() const { return Direction(place % kDirections); }
};

constexpr Contents strips_from(Direction direction) {
  return direction >= Direction::north_west ? Contents::corners : Contents::sides;
}

/// The sizes and meanings of items, for one model.
class ParcelFormat {
 public:
  explicit ParcelFormat(const Schema& schema);

  const Schema& schema() const { return schema_; }
  /// Of all near fields of one cell.
  std::size_t near_bytes() const { return near_bytes_; }
  std::size_t item_bytes(Contents contents) const { return item_bytes_[raw(contents)]; }

  /// Throws a Violation unless the bytes are whole parcels of whole items. The parcels point into them.
  std::vector<Parcel> parse(std::span<const std::byte> bytes) const;

  /// Calls visit(n, item) for each item, where the item belongs to tile n of the block.
  void for_each_item(const Parcel& parcel, auto&& visit) const {
    const std::size_t size = item_bytes(parcel.contents);
    for (auto rest = parcel.items; !rest.empty(); rest = rest.subspan(size))
      visit(tile_of(parcel.contents, rest.data()), rest.first(size));
  }

  /// Appends a parcel with those of the items that belong to these tiles, unless there are none.
  void append(const Parcel& parcel, TileSet tiles, Buffer& out) const;

  Ledger ledger_of_strip(TileKey block, std::span<const std::byte> strip) const;
  /// Of all the messages in the parcel.
  Ledger ledger_of(const Parcel& parcel) const;
  u64 messages_in(std::span<const std::byte> parcels) const;

 private:
  static u32 tile_of(Contents contents, const std::byte* item) {
    if (contents == Contents::tiles) return read_value<TileKey>(item + offsetof(TileRecord, key)) % kBlockTiles;
    return (read_value<u32>(item) >> kCellBits) % kBlockTiles;
  }
  bool holds_whole_items(const Parcel& parcel) const;
  u64 messages_in_strip(const std::byte* strip) const;

  const Schema& schema_;
  std::size_t near_bytes_ = 0;
  std::array<std::size_t, 4> item_bytes_;  ///< by Contents
};

/// Appends the tiles in the range, a parcel for each block, and returns their share of the tally.
Tally pack_tiles(const Tiles& tiles, Range range, Buffer& out);

template <class L>
std::span<const L> letters_in(const Parcel& parcel) {
  return {reinterpret_cast<const L*>(parcel.items.data()), parcel.items.size() / sizeof(L)};
}

}  // namespace tickgrid
