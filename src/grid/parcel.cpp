#include "grid/parcel.hpp"

namespace tickgrid {

ParcelFormat::ParcelFormat(const Schema& schema)
    : schema_(schema), letter_bytes_((1 + schema.far_words) * sizeof(u32)) {
  for (const FieldLayout& field : schema.fields) {
    if (field.visibility == Visibility::near) near_bytes_ += field.value_bytes;
  }
}

std::vector<Parcel> ParcelFormat::parse(std::span<const std::byte> bytes) const {
  ensure(reinterpret_cast<std::uintptr_t>(bytes.data()) % alignof(u32) == 0, "parcels are misaligned");
  std::vector<Parcel> parcels;
  while (!bytes.empty()) {
    ensure(bytes.size() >= sizeof(ParcelHeader), "a parcel is cut off");
    const auto header = read_value<ParcelHeader>(bytes.data());
    bytes = bytes.subspan(sizeof header);
    ensure(header.item_bytes <= bytes.size(), "a parcel is cut off");
    parcels.push_back({header.block, header.contents, bytes.first(header.item_bytes)});
    ensure(header.block < kEndKey && header.block == block_of(header.block) && holds_whole_items(parcels.back()),
           "a parcel is malformed");
    bytes = bytes.subspan(header.item_bytes);
  }
  return parcels;
}

bool ParcelFormat::holds_whole_items(const Parcel& parcel) const {
  const std::size_t size = parcel.items.size();
  if (parcel.contents == Contents::tiles) return size % tile_bytes(schema_) == 0;
  if (parcel.contents == Contents::letters) return schema_.far_words > 0 && size % letter_bytes_ == 0;
  if (parcel.contents != Contents::strips) return false;
  std::size_t offset = 0;
  while (offset < size) offset += item_bytes(Contents::strips, parcel.items.subspan(offset));
  return offset == size;
}

void ParcelFormat::append(const Parcel& parcel, TileSet tiles, Buffer& out) const {
  const auto for_each_chosen = [&](auto&& visit) {
    if (tiles == ~TileSet{0}) return visit(parcel.items);
    for_each_item(parcel, [&](u32 n, std::span<const std::byte> item) {
      if ((tiles >> n & 1) != 0) visit(item);
    });
  };
  std::size_t size = 0;
  for_each_chosen([&](std::span<const std::byte> items) { size += items.size(); });
  if (size == 0) return;
  ensure(size <= UINT32_MAX, "one block's mail exceeds 4 GiB");
  out.append_value(ParcelHeader{parcel.block, parcel.contents, u32(size)});
  for_each_chosen([&](std::span<const std::byte> items) { out.append(items); });
}

u64 ParcelFormat::messages_in_strip(const std::byte* strip) const {
  const auto header = read_value<StripHeader>(strip);
  const u64 senders = std::popcount(header.senders);
  if (schema_.neighbourhood == Neighbourhood::four || is_corner(header.from())) return senders;
  // Each cell is heard by three across the side, but for the two at its ends, whose third is across a corner.
  return 3 * senders - (header.senders & 1) - (header.senders >> (kTileSide - 1));
}

Ledger ParcelFormat::ledger_of_strip(TileKey block, std::span<const std::byte> strip) const {
  return {messages_in_strip(strip.data()), hash_pair(hash_bytes(strip), block)};
}

Ledger ParcelFormat::ledger_of(const Parcel& parcel) const {
  Ledger ledger;
  if (parcel.contents == Contents::strips) {
    for_each_item(parcel,
                  [&](u32, std::span<const std::byte> strip) { ledger += ledger_of_strip(parcel.block, strip); });
  } else if (parcel.contents == Contents::letters) {
    with_letter_type(schema_, [&]<class L>(L) {
      for (const L& letter : letters_in<L>(parcel)) ledger += {1, letter.hash(parcel.block)};
    });
  }
  return ledger;
}

u64 ParcelFormat::messages_in(const Parcel& parcel) const {
  if (parcel.contents != Contents::strips)
    return parcel.contents == Contents::letters ? parcel.items.size() / letter_bytes_ : 0;
  u64 messages = 0;
  for_each_item(parcel, [&](u32, std::span<const std::byte> strip) { messages += messages_in_strip(strip.data()); });
  return messages;
}

Tally pack_tiles(const Tiles& tiles, Range range, Buffer& out) {
  Tally packed;
  TileKey block = kEndKey;
  tiles.for_each(range, [&](const TileRecord& tile) {
    if (block_of(tile.key) != block) {
      block = block_of(tile.key);
      const int count = std::popcount(tiles.blocks().at(block).present & tiles_within(block, {&range, 1}));
      out.append_value(ParcelHeader{block, Contents::tiles, u32(count * tiles.bytes_each())});
    }
    tiles.copy(tile, out.extend(tiles.bytes_each()));
    packed += share_of(tile);
  });
  return packed;
}

}  // namespace tickgrid
