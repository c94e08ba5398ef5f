#include "grid/outbox.hpp"

#include <fmt/format.h>

#include <boost/container/flat_map.hpp>

namespace tickgrid::grid {
namespace {

/// Messages leave in mid-tick once there are this many bytes of them, so that the network works while the processor
/// does.
constexpr u64 kSendEarlyBytes = 640 * KiB;
/// But messages that are spread thinly over many blocks wait longer, or they would be mostly headers.
constexpr u64 kLeastMeanBatchBytes = 128;
/// Messages also leave early beyond this many buckets, which would otherwise take more memory than the messages.
constexpr std::size_t kMostBuckets = 16'384;
/// However many messages one tile sends, a buffer stays far below what a link can carry.
constexpr std::size_t kMostFarMessagesAtOnce = 1 << 18;
constexpr std::size_t kInnerSides = 4 * (kBlockTiles - kBlockSide / kTileSide);

/// One side or corner of a tile: where its neighbour lies, and which of its own cells face it.
struct Edge {
  int dx, dy;
  int first_cell, stride, cells;
};
constexpr int kLast = kTileSide - 1;
constexpr std::array<Edge, kDirections> kEdges{{
    {-1, 0, 0, kTileSide, kTileSide},
    {1, 0, kLast, kTileSide, kTileSide},
    {0, -1, 0, 1, kTileSide},
    {0, 1, kLast* kTileSide, 1, kTileSide},
    {-1, -1, 0, 1, 1},
    {1, 1, kLast* kTileSide + kLast, 1, 1},
    {1, -1, kLast, 1, 1},
    {-1, 1, kLast* kTileSide, 1, 1},
}};

/// Lookup tables for a cell's `place`, which is the bitwise or of the entries for its x and its y within the block.
constexpr auto kPlaces = [] {
  std::array<std::array<u32, kBlockSide>, 2> places{};
  for (u32 at = 0; at < kBlockSide; ++at) {
    places[0][at] = u32(key_of({at, 0})) << kCellBits | at % kTileSide;
    places[1][at] = u32(key_of({0, at})) << kCellBits | at % kTileSide * kTileSide;
  }
  return places;
}();

u32 place_of(Point cell) { return kPlaces[0][cell.x % kBlockSide] | kPlaces[1][cell.y % kBlockSide]; }

/// A step off the west or north edge wraps around to a large number.
bool on_map(Point cell) { return (cell.x | cell.y) < kMapSide; }

template <std::size_t Size>
void copy_column(const std::byte* from, std::byte* to) {
#pragma GCC unroll 8
  for (std::size_t r = 0; r < kTileSide; ++r) std::memcpy(to + r * Size, from + r * kTileSide * Size, Size);
}

void copy_edge(const std::byte* plane, std::size_t value_bytes, const Edge& edge, std::byte* to) {
  const std::byte* from = plane + edge.first_cell * value_bytes;
  if (edge.stride == 1) {
    std::memcpy(to, from, edge.cells * value_bytes);
    return;
  }
  constexpr std::array kBySize{copy_column<1>, copy_column<2>, copy_column<4>, copy_column<8>};
  kBySize[std::countr_zero(value_bytes)](from, to);
}

std::array<u64, kDirections> active_edges(const Mask& active) {
  constexpr u64 kAll = ~u64{0};
  if (is_full(active)) return {kAll, kAll, kAll, kAll, 1, 1, 1, 1};
  u64 west = 0;
  u64 east = 0;
  for (int r = kLast; r >= 0; --r) {
    west = west << 1 | (active[r] & 1);
    east = east << 1 | active[r] >> kLast;
  }
  return {west, east, active[0], active[kLast], west & 1, east >> kLast, east & 1, west >> kLast};
}

[[noreturn]] void refuse_beyond_reach(const TileStep& step, Point target, u32 reach) {
  throw Violation(
      fmt::format("in tick {} the tile at ({}, {}) sent a message to ({}, {}), beyond the model's reach of {}",
                  step.tick, step.origin.x, step.origin.y, target.x, target.y, reach));
}

}  // namespace

Outbox::Outbox(const BatchFormat& format, Router& router) : format_(format), router_(router) {}

void Outbox::post_halo_strips(const TileRecord& tile, const std::byte* cells) {
  if (format_.halo_bytes() == 0) return;
  const std::size_t directions = format_.schema().neighbourhood == Neighbourhood::four ? 4 : kDirections;
  const auto active = active_edges(tile.active);
  for (std::size_t towards = 0; towards < directions; ++towards) {
    if (active[towards] != 0) post_halo_strip(tile, cells, Direction(towards), active[towards]);
  }
}

void Outbox::post_halo_strip(const TileRecord& tile, const std::byte* cells, Direction towards, u64 active) {
  const Edge& edge = kEdges[raw(towards)];
  const Point origin = origin_of(tile.key);
  const Point target{origin.x + edge.dx * kTileSide, origin.y + edge.dy * kTileSide};
  if (!on_map(target)) return;

  const Contents contents = strips_from(towards);
  const std::size_t size = format_.item_bytes(contents);
  const HaloStripHeader header{place_of(target) | (raw(towards) ^ 1U), active};
  const bool inner = contents == Contents::halo_sides && block_of(key_of(target)) == block_of(tile.key);
  if (inner && inner_sides_.empty()) {
    inner_block_ = block_of(tile.key);
    inner_sides_.reserve(sizeof(BatchHeader) + kInnerSides * size);
    inner_sides_.extend(sizeof(BatchHeader));
  }
  const std::span strip(
      inner ? inner_sides_.extend(size) : enqueue_strip(contents, buckets_at(target), u32(header.place)), size);
  std::memcpy(strip.data(), &header, sizeof header);
  std::byte* values = strip.data() + sizeof header;
  for (const FieldLayout& field : format_.schema().fields) {
    if (field.visibility != Visibility::near) continue;
    copy_edge(cells + field.offset, field.value_bytes, edge, values);
    values += edge.cells * field.value_bytes;
  }
  std::fill(values, strip.data() + strip.size(), std::byte{0});
  sent_ += format_.ledger_of_strip(block_of(key_of(target)), strip);
}

std::byte* Outbox::enqueue_strip(Contents kind, const BlockBuckets& buckets, u32 place) {
  Queue& queue = queue_of(kind);
  const u32 bucket = buckets.first + splits_[buckets.split][place >> kCellBits];
  ++queue.counts[bucket];
  queue.bucket_of_each.append_value(bucket);
  return queue.items.extend(format_.item_bytes(kind));
}

void Outbox::end_block() {
  if (inner_sides_.empty()) return;
  const Batch sides{inner_block_, Contents::halo_sides, inner_sides_.span().subspan(sizeof(BatchHeader))};
  const Route route = router_.route(inner_block_);
  if (route.end >= inner_block_ + kBlockTiles && sides.items.size() >= inner_sides_.capacity() * 3 / 4) {
    const BatchHeader header{inner_block_, Contents::halo_sides, u32(sides.items.size())};
    std::memcpy(inner_sides_.data(), &header, sizeof header);
    return router_.send({route.destination, inner_sides_.share()});
  }
  const BlockBuckets& buckets = buckets_at(origin_of(inner_block_));
  format_.for_each_item(sides, [&](u32 n, std::span<const std::byte> strip) {
    std::memcpy(enqueue_strip(Contents::halo_sides, buckets, n << kCellBits), strip.data(), strip.size());
  });
  inner_sides_.clear();
}

void Outbox::post_cell_messages(const TileStep& step) {
  const std::size_t most_words = kMostFarMessagesAtOnce * (2 + format_.schema().message_words);
  for (std::size_t done = 0; done < step.sent_words; done += most_words) {
    if (done > 0) flush();
    const std::span<const u32> words(step.sent_messages.data() + done, std::min(most_words, step.sent_words - done));
    with_cell_message_type(format_.schema(), [&]<class Item>(Item) { post_cell_messages_as<Item>(step, words); });
  }
}

template <class Item>
void Outbox::post_cell_messages_as(const TileStep& step, std::span<const u32> sent_words) {
  constexpr std::size_t kWords = 1 + sizeof(Item) / sizeof(u32);
  const u32 reach = format_.schema().reach;
  const Point corner{step.origin.x - reach, step.origin.y - reach};
  const u64 span = 2 * u64{reach} + kTileSide;
  const std::size_t most = sent_words.size() / kWords;
  Queue& queue = queue_of(Contents::cell_messages);
  Item* const messages = reinterpret_cast<Item*>(queue.items.extend(most * sizeof(Item)));
  u32* const bucket_of_each = reinterpret_cast<u32*>(queue.bucket_of_each.extend(most * sizeof(u32)));

  // These move when a block is first met. They are copied, since the compiler must assume that any store moves them.
  u32* counts = queue.counts.data();
  const auto* splits = splits_.data();
  Ledger sent;
  for (const u32 *words = sent_words.data(), *end = words + sent_words.size(); words < end; words += kWords) {
    const Point target{words[0], words[1]};
    if (std::max(target.x - corner.x, target.y - corner.y) >= span) [[unlikely]]
      refuse_beyond_reach(step, target, reach);
    const Shortcut& shortcut = shortcut_for(target);
    if (shortcut.corner != corner_of(target)) [[unlikely]] {
      if (!on_map(target)) continue;
      buckets_at(target);
      counts = queue.counts.data();
      splits = splits_.data();
    }
    // It is hashed first, and stored in parts: reading back two stores as one word would stall the processor.
    Item message{place_of(target)};
    std::memcpy(message.payload.data(), words + 2, sizeof message.payload);
    const u32 bucket = shortcut.buckets.first + splits[shortcut.buckets.split][message.place >> kCellBits];
    sent.hash += message.hash(shortcut.buckets.block);
    messages[sent.count].place = message.place;
    std::memcpy(messages[sent.count].payload.data(), words + 2, sizeof message.payload);
    bucket_of_each[sent.count++] = bucket;
    ++counts[bucket];
  }
  queue.items.truncate(queue.items.size() - (most - sent.count) * sizeof(Item));
  queue.bucket_of_each.truncate(queue.bucket_of_each.size() - (most - sent.count) * sizeof(u32));
  sent_ += sent;
}

Outbox::BlockBuckets Outbox::find_buckets(TileKey block) {
  const auto [found, is_new] = blocks_.try_emplace(block, BlockBuckets{block, u32(buckets_.size())});
  BlockBuckets& buckets = found->second;
  if (!is_new) return buckets;
  for (TileKey from = block; from < block + kBlockTiles;) {
    const Route route = router_.route(from);
    if (from > block) {
      if (buckets.split == 0) {
        buckets.split = u32(splits_.size());
        splits_.emplace_back();
      }
      std::ranges::fill(std::span(splits_.back()).subspan(from - block), u8(buckets_.size() - buckets.first));
    }
    buckets_.push_back({block, route.destination});
    from = route.end;
  }
  for (Queue& queue : queues_) queue.counts.resize(buckets_.size());
  return buckets;
}

bool Outbox::is_full() const {
  u64 bytes = 0;
  for (const Queue& queue : queues_) bytes += queue.items.size();
  return bytes >= std::max(kSendEarlyBytes, kLeastMeanBatchBytes * buckets_.size()) || buckets_.size() > kMostBuckets;
}

void Outbox::flush() {
  const auto for_each_batch = [&](Contents kind, auto&& visit) {
    const std::vector<u32>& counts = queue_of(kind).counts;
    for (std::size_t n = 0; n < counts.size(); ++n) {
      if (counts[n] > 0) visit(n, u64{counts[n]} * format_.item_bytes(kind));
    }
  };
  boost::container::flat_map<u32, u64> sizes;
  for (const Contents kind : kKinds)
    for_each_batch(kind,
                   [&](std::size_t n, u64 bytes) { sizes[buckets_[n].destination] += sizeof(BatchHeader) + bytes; });
  boost::container::flat_map<u32, Buffer> buffers;
  for (const auto& [destination, size] : sizes) buffers[destination].reserve(size);

  std::vector<std::byte*> cursors(buckets_.size());
  for (const Contents kind : kKinds) {
    for_each_batch(kind, [&](std::size_t n, u64 bytes) {
      ensure(bytes <= UINT32_MAX, "one block's messages exceed 4 GiB");
      Buffer& buffer = buffers.at(buckets_[n].destination);
      buffer.append_value(BatchHeader{buckets_[n].block, kind, u32(bytes)});
      cursors[n] = buffer.extend(bytes);
    });
    scatter(kind, cursors);
  }
  for (auto& [destination, buffer] : buffers) router_.send({destination, buffer.share()});

  buckets_.clear();
  blocks_.clear();
  splits_.resize(1);
  shortcuts_.fill({});
}

/// Empties a queue. Each item goes to the cursor of its bucket.
void Outbox::scatter(Contents kind, std::span<std::byte*> cursors) {
  Queue& queue = queue_of(kind);
  const auto copy_items = [&](auto item_bytes) {
    const std::byte* item = queue.items.data();
    const auto* buckets = reinterpret_cast<const u32*>(queue.bucket_of_each.data());
    for (const u32 bucket : std::span(buckets, queue.bucket_of_each.size() / sizeof(u32))) {
      std::byte* to = std::exchange(cursors[bucket], cursors[bucket] + item_bytes);
      std::memcpy(to, std::exchange(item, item + item_bytes), item_bytes);
      __builtin_prefetch(to + 64, 1);
    }
  };
  if (kind == Contents::cell_messages) {
    with_cell_message_type(format_.schema(),
                           [&]<class Item>(Item) { copy_items(std::integral_constant<std::size_t, sizeof(Item)>{}); });
  } else {
    copy_items(format_.item_bytes(kind));
  }
  queue.items.clear();
  queue.bucket_of_each.clear();
  queue.counts.clear();
}

}  // namespace tickgrid::grid
