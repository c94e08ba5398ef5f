#include "grid/batch.hpp"

#include "grid/sparse.hpp"

namespace tickgrid::grid {

u64 weight_of(std::span<const std::byte> batches) {
  u64 weight = 0;
  for (std::size_t at = 0; at + sizeof(BatchHeader) <= batches.size();) {
    const u64 item_bytes = read_value<BatchHeader>(batches.data() + at).item_bytes;
    weight += weight_of_batch(item_bytes);
    at += sizeof(BatchHeader) + item_bytes;
  }
  return weight;
}

BatchFormat::BatchFormat(const Schema& schema) : schema_(schema) {
  for (const FieldLayout& field : schema.fields) {
    if (field.visibility == Visibility::near) halo_bytes_ += field.value_bytes;
  }
  item_bytes_ = {tile_bytes(schema), (1 + schema.message_words) * sizeof(u32),
                 sizeof(HaloStripHeader) + halo_bytes_ * kTileSide,
                 sizeof(HaloStripHeader) + (halo_bytes_ + 7) / 8 * 8};
}

std::vector<Batch> BatchFormat::parse(std::span<const std::byte> bytes) const {
  ensure(reinterpret_cast<std::uintptr_t>(bytes.data()) % alignof(u32) == 0, "batches are misaligned");
  std::vector<Batch> batches;
  while (!bytes.empty()) {
    ensure(bytes.size() >= sizeof(BatchHeader), "a batch is cut off");
    const auto header = read_value<BatchHeader>(bytes.data());
    bytes = bytes.subspan(sizeof header);
    ensure(header.item_bytes <= bytes.size(), "a batch is cut off");
    batches.push_back({header.block, header.contents, bytes.first(header.item_bytes)});
    ensure(header.block < kEndKey && header.block == block_of(header.block) && holds_whole_items(batches.back()),
           "a batch is malformed");
    bytes = bytes.subspan(header.item_bytes);
  }
  return batches;
}

bool BatchFormat::holds_whole_items(const Batch& batch) const {
  if (raw(batch.contents) >= item_bytes_.size()) return false;
  if (batch.contents == Contents::tile) return batch.items.size() >= sizeof(TileRecord) && batch.items.size() % 8 == 0;
  if (batch.contents == Contents::cell_messages && schema_.message_words == 0) return false;
  return batch.items.size() % item_bytes(batch.contents) == 0;
}

void BatchFormat::append(const Batch& batch, TileSet tiles, Buffer& out) const {
  if (batch.items.empty()) return;
  ensure(batch.items.size() <= UINT32_MAX, "one block's messages exceed 4 GiB");
  const std::size_t start = out.size();
  std::byte* const header = out.extend(sizeof(BatchHeader) + batch.items.size());
  std::byte* const items = header + sizeof(BatchHeader);
  std::size_t size = 0;
  const auto keep = [&](const auto& item, u32 n) {
    // Every item is copied, and an unwanted one is then overwritten. A branch here would often be mispredicted.
    std::memcpy(items + size, item.data(), item.size());
    size += (tiles >> n & 1) * item.size();
  };
  if (tiles == ~TileSet{0}) {
    keep(batch.items, 0);
  } else if (batch.contents == Contents::cell_messages) {
    with_cell_message_type(schema_, [&]<class Item>(Item) {
      for (const Item& message : cell_messages_in<Item>(batch))
        keep(std::as_bytes(std::span<const Item, 1>(&message, 1)), (message.place >> kCellBits) % kBlockTiles);
    });
  } else {
    for_each_item(batch, [&](u32 n, std::span<const std::byte> item) {
      if ((tiles >> n & 1) != 0) keep(item, n);
    });
  }
  const BatchHeader written{batch.block, batch.contents, u32(size)};
  std::memcpy(header, &written, sizeof written);
  out.truncate(size > 0 ? start + sizeof written + size : start);
}

u64 BatchFormat::messages_in_strip(const std::byte* strip) const {
  const auto header = read_value<HaloStripHeader>(strip);
  const u64 active = std::popcount(header.active);
  if (schema_.neighbourhood == Neighbourhood::four || strips_from(header.from()) == Contents::halo_corners)
    return active;
  // Each cell has three neighbours across the side. The cells at the two ends have two, and a third across a corner.
  return 3 * active - (header.active & 1) - (header.active >> (kTileSide - 1));
}

Ledger BatchFormat::ledger_of_strip(TileKey block, std::span<const std::byte> strip) const {
  return {messages_in_strip(strip.data()), hash_pair(hash_bytes(strip), block)};
}

Ledger BatchFormat::ledger_of(const Batch& batch) const {
  Ledger ledger;
  if (are_halo_strips(batch.contents)) {
    for_each_item(batch, [&](u32, std::span<const std::byte> strip) { ledger += ledger_of_strip(batch.block, strip); });
  } else if (batch.contents == Contents::cell_messages) {
    with_cell_message_type(schema_, [&]<class Item>(Item) {
      for (const Item& message : cell_messages_in<Item>(batch)) ledger += {1, message.hash(batch.block)};
    });
  }
  return ledger;
}

u64 BatchFormat::messages_in(std::span<const std::byte> batches) const {
  u64 messages = 0;
  for (const Batch& batch : parse(batches)) {
    if (batch.contents == Contents::cell_messages) messages += batch.items.size() / item_bytes(Contents::cell_messages);
    if (!are_halo_strips(batch.contents)) continue;
    for_each_item(batch, [&](u32, std::span<const std::byte> strip) { messages += messages_in_strip(strip.data()); });
  }
  return messages;
}

void write_tile_batch(const TileRecord& tile, std::size_t stored_bytes, std::byte* to) {
  const BatchHeader header{block_of(tile.key), Contents::tile, u32(stored_bytes)};
  std::memcpy(to, &header, sizeof header);
  std::memcpy(to + sizeof header, &tile, stored_bytes);
}

bool starts_with_tile(std::span<const std::byte> batches) {
  if (is_sparse(batches)) return true;
  return batches.size() >= sizeof(BatchHeader) && read_value<BatchHeader>(batches.data()).contents == Contents::tile;
}

u64 item_bytes_in(std::span<const std::byte> batches) {
  u64 bytes = 0;
  while (!batches.empty()) {
    const u32 item_bytes = read_value<BatchHeader>(batches.data()).item_bytes;
    bytes += item_bytes;
    batches = batches.subspan(sizeof(BatchHeader) + item_bytes);
  }
  return bytes;
}

}  // namespace tickgrid::grid
