#include "grid/parcel.hpp"

namespace tickgrid {

ParcelFormat::ParcelFormat(const Schema& schema) : schema_(schema) {
  for (const FieldLayout& field : schema.fields) {
    if (field.visibility == Visibility::near) near_bytes_ += field.value_bytes;
  }
  item_bytes_ = {tile_bytes(schema), (1 + schema.far_words) * sizeof(u32),
                 sizeof(StripHeader) + near_bytes_ * kTileSide, sizeof(StripHeader) + (near_bytes_ + 7) / 8 * 8};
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
  if (raw(parcel.contents) >= item_bytes_.size()) return false;
  if (parcel.contents == Contents::letters && schema_.far_words == 0) return false;
  return parcel.items.size() % item_bytes(parcel.contents) == 0;
}

void ParcelFormat::append(const Parcel& parcel, TileSet tiles, Buffer& out) const {
  if (parcel.items.empty()) return;
  ensure(parcel.items.size() <= UINT32_MAX, "one block's mail exceeds 4 GiB");
  const std::size_t start = out.size();
  std::byte* const header = out.extend(sizeof(ParcelHeader) + parcel.items.size());
  std::byte* const items = header + sizeof(ParcelHeader);
  std::size_t size = 0;
  const auto keep = [&](const auto& item, u32 n) {
    // Always copied, and then perhaps overwritten: which way an item goes cannot be guessed.
    std::memcpy(items + size, item.data(), item.size());
    size += (tiles >> n & 1) * item.size();
  };
  if (tiles == ~TileSet{0}) {
    keep(parcel.items, 0);
  } else if (parcel.contents == Contents::letters) {
    with_letter_type(schema_, [&]<class L>(L) {
      for (const L& letter : letters_in<L>(parcel))
        keep(std::as_bytes(std::span<const L, 1>(&letter, 1)), (letter.place >> kCellBits) % kBlockTiles);
    });
  } else {
    for_each_item(parcel, [&](u32 n, std::span<const std::byte> item) {
      if ((tiles >> n & 1) != 0) keep(item, n);
    });
  }
  const ParcelHeader written{parcel.block, parcel.contents, u32(size)};
  std::memcpy(header, &written, sizeof written);
  out.truncate(size > 0 ? start + sizeof written + size : start);
}

u64 ParcelFormat::messages_in_strip(const std::byte* strip) const {
  const auto header = read_value<StripHeader>(strip);
  const u64 senders = std::popcount(header.senders);
  if (schema_.neighbourhood == Neighbourhood::four || strips_from(header.from()) == Contents::corners) return senders;
  // Each cell is heard by three across the side, but for the two at its ends, whose third is across a corner.
  return 3 * senders - (header.senders & 1) - (header.senders >> (kTileSide - 1));
}

Ledger ParcelFormat::ledger_of_strip(TileKey block, std::span<const std::byte> strip) const {
  return {messages_in_strip(strip.data()), hash_pair(hash_bytes(strip), block)};
}

Ledger ParcelFormat::ledger_of(const Parcel& parcel) const {
  Ledger ledger;
  if (are_strips(parcel.contents)) {
    for_each_item(parcel,
                  [&](u32, std::span<const std::byte> strip) { ledger += ledger_of_strip(parcel.block, strip); });
  } else if (parcel.contents == Contents::letters) {
    with_letter_type(schema_, [&]<class L>(L) {
      for (const L& letter : letters_in<L>(parcel)) ledger += {1, letter.hash(parcel.block)};
    });
  }
  return ledger;
}

u64 ParcelFormat::messages_in(std::span<const std::byte> parcels) const {
  u64 messages = 0;
  for (const Parcel& parcel : parse(parcels)) {
    if (parcel.contents == Contents::letters) messages += parcel.items.size() / item_bytes(Contents::letters);
    if (!are_strips(parcel.contents)) continue;
    for_each_item(parcel, [&](u32, std::span<const std::byte> strip) { messages += messages_in_strip(strip.data()); });
  }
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
