#include "grid/messages/batch.hpp"

#include <utility>

namespace tickgrid::grid {
namespace {

/// Each header leads to the next, so without this a walk would wait for memory at every batch.
constexpr std::size_t kPrefetchAheadBytes = 1 * KiB;

std::span<const std::byte> take(std::span<const std::byte>& bytes, std::size_t count) {
  ensure(count <= bytes.size(), "a batch is cut off");
  const std::span first = bytes.first(count);
  bytes = bytes.subspan(count);
  return first;
}

void require_aligned(std::span<const std::byte> bytes) {
  ensure(reinterpret_cast<std::uintptr_t>(bytes.data()) % alignof(u32) == 0, "batches are misaligned");
}

}  // namespace

BatchFormat::BatchFormat(const Schema& schema) : schema_(schema) {
  for (const FieldLayout& field : schema.fields) {
    if (field.visibility == Visibility::near) halo_bytes_ += field.value_bytes;
  }
  item_bytes_ = {tile_bytes(schema), (1 + schema.message_words) * sizeof(u32),
                 sizeof(HaloStripHeader) + halo_bytes_ * kTileSide,
                 sizeof(HaloStripHeader) + (halo_bytes_ + 7) / 8 * 8};
}

[[gnu::always_inline]] inline Batch BatchFormat::take_tight_batch(std::span<const std::byte>& bytes) const {
  const auto header = read_value<TightHeader>(take(bytes, sizeof(TightHeader)).data());
  ensure(header.block() < kEndKey && header.messages() > 0 && schema_.message_words > 0, "a batch is malformed");
  Batch batch{header.block(), Contents::cell_messages,
              take(bytes, TightLayout{header.messages()}.bytes(schema_.message_words))};
  batch.plain_bytes = header.messages() * item_bytes(Contents::cell_messages);
  return batch;
}

[[gnu::always_inline]] inline Batch BatchFormat::take_batch(std::span<const std::byte>& bytes) const {
  for (const std::size_t line : {0, 64, 128})
    __builtin_prefetch(bytes.data() + std::min(bytes.size(), kPrefetchAheadBytes + line));
  if (bytes.size() >= sizeof(TightHeader) && read_value<TightHeader>(bytes.data()).is_marked())
    return take_tight_batch(bytes);
  const auto header = read_value<BatchHeader>(take(bytes, sizeof(BatchHeader)).data());
  const Batch batch{header.block, header.contents, take(bytes, header.item_bytes)};
  ensure(header.block < kEndKey && header.block == block_of(header.block) && holds_whole_items(batch),
         "a batch is malformed");
  return batch;
}

void BatchFormat::parse(std::span<const std::byte> bytes, std::vector<Batch>& batches) const {
  require_aligned(bytes);
  while (!bytes.empty()) batches.push_back(take_batch(bytes));
}

std::vector<Batch> BatchFormat::parse(std::span<const std::byte> bytes) const {
  std::vector<Batch> batches;
  parse(bytes, batches);
  return batches;
}

u32 BatchFormat::tight_messages(const Batch& batch) const {
  if (batch.contents != Contents::cell_messages) return 0;
  const u32 count = batch.plain_bytes / u32(item_bytes(batch.contents));
  return count <= TightHeader::kMostMessages ? count : 0;
}

MessageSizes BatchFormat::measure(std::span<const std::byte> messages) const {
  require_aligned(messages);
  MessageSizes sizes;
  while (!messages.empty()) {
    const Batch batch = take_batch(messages);
    ensure(batch.contents != Contents::tile, "a tile came among messages");
    sizes.weight += weight_of_batch(batch.plain_bytes);
    sizes.item_bytes += batch.plain_bytes;
    if (batch.contents == Contents::cell_messages) {
      sizes.messages += batch.plain_bytes / u32(item_bytes(batch.contents));
    } else {
      for_each_item(batch, [&](u32, auto strip) { sizes.messages += messages_in_strip(strip.data()); });
    }
    const u32 count = tight_messages(batch);
    sizes.tight_bytes += count > 0 ? sizeof(TightHeader) + TightLayout{count}.bytes(schema_.message_words)
                                   : sizeof(BatchHeader) + batch.plain_bytes;
  }
  return sizes;
}

Bytes BatchFormat::tighten(Bytes messages, const MessageSizes& sizes) const {
  if (sizes.tight_bytes >= messages.size() - messages.size() / 32) return messages;
  Buffer tight(sizes.tight_bytes);
  with_cell_message_type(schema_, [&]<class Item>(Item) {
    for (std::span rest = messages.span(); !rest.empty();) {
      const Batch batch = take_batch(rest);
      const u32 count = tight_messages(batch);
      if (count > 0) {
        tight.append_value(TightHeader::of(batch.block, count));
      } else {
        tight.append_value(BatchHeader{batch.block, batch.contents, batch.plain_bytes});
      }
      if (count == 0 || batch.is_tight()) {
        tight.append(batch.items);
      } else {
        write_tight(std::span(reinterpret_cast<const Item*>(batch.items.data()), count),
                    tight.extend(TightLayout{count}.bytes(schema_.message_words)));
      }
    }
  });
  return tight.share();
}

bool BatchFormat::holds_whole_items(const Batch& batch) const {
  if (raw(batch.contents) >= item_bytes_.size()) return false;
  if (batch.contents == Contents::tile) return batch.items.size() >= sizeof(TileRecord) && batch.items.size() % 8 == 0;
  if (batch.contents == Contents::cell_messages && schema_.message_words == 0) return false;
  return batch.plain_bytes % u32(item_bytes(batch.contents)) == 0;
}

void BatchFormat::append(const Batch& batch, TileSet tiles, Buffer& out) const {
  if (batch.items.empty()) return;
  const std::size_t start = out.size();
  std::byte* const header = out.extend(sizeof(BatchHeader) + batch.plain_bytes);
  std::byte* const items = header + sizeof(BatchHeader);
  std::size_t size = 0;
  const auto keep = [&](const auto& item, u32 n) {
    // Every item is copied, and an unwanted one is then overwritten. A branch here would often be mispredicted.
    std::memcpy(items + size, item.data(), item.size());
    size += (tiles >> n & 1) * item.size();
  };
  if (tiles == ~TileSet{0} && !batch.is_tight()) {
    keep(batch.items, 0);
  } else if (batch.contents == Contents::cell_messages) {
    with_cell_message_type(schema_, [&]<class Item>(Item) {
      for_each_cell_message_in<Item>(batch, [&](const Item& message) {
        keep(std::as_bytes(std::span<const Item, 1>(&message, 1)), (message.place >> kCellBits) % kBlockTiles);
      });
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
      for_each_cell_message_in<Item>(batch, [&](const Item& message) { ledger += {1, message.hash(batch.block)}; });
    });
  }
  return ledger;
}

void write_tile_batch(const TileRecord& tile, std::size_t stored_bytes, std::byte* to) {
  const BatchHeader header{block_of(tile.key), Contents::tile, u32(stored_bytes)};
  std::memcpy(to, &header, sizeof header);
  write_stored(tile, stored_bytes, to + sizeof header);
}

}  // namespace tickgrid::grid
