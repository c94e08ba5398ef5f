#include "grid/outbox.hpp"

#include <fmt/format.h>

#include <map>

namespace tickgrid {
namespace {

/// Messages leave in mid-tick once there are this many bytes of them, so that the network works while the processor
/// does.
constexpr u64 kSendEarlyBytes = 640 * KiB;
/// But messages that are spread thinly over many blocks wait longer, or they would be mostly headers.
constexpr u64 kLeastMeanBatchBytes = 128;
constexpr std::size_t kMostBuckets = 16'384;
constexpr std::size_t kMostUnsortedWords = 48 * KiB;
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

/// A cell's place is one entry for its x and one for its y, both within the block.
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
  u64 west = 0;
  u64 east = 0;
  for (int r = kLast; r >= 0; --r) {
    west = west << 1 | (active[r] & 1);
    east = east << 1 | active[r] >> kLast;
  }
  return {west, east, active[0], active[kLast], west & 1, east >> kLast, east & 1, west >> kLast};
}

[[noreturn]] void refuse_flight(const TileStep& step, Point target, u32 reach) {
  throw Violation(
      fmt::format("in tick {} the tile at ({}, {}) sent a message to ({}, {}), beyond the model's reach of {}",
                  step.tick, step.origin.x, step.origin.y, target.x, target.y, reach));
}

}  // namespace

Outbox::Outbox(const BatchFormat& format) : format_(format) {}

void Outbox::post_strips(const TileRecord& tile) {
  if (format_.near_bytes() == 0) return;
  const std::size_t directions = format_.schema().neighbourhood == Neighbourhood::four ? 4 : kDirections;
  const auto senders = active_edges(tile.active);
  for (std::size_t towards = 0; towards < directions; ++towards) {
    if (senders[towards] != 0) post_strip(tile, Direction(towards), senders[towards]);
  }
}

void Outbox::post_strip(const TileRecord& tile, Direction towards, u64 senders) {
  const Edge& edge = kEdges[raw(towards)];
  const Point origin = origin_of(tile.key);
  const Point target{origin.x + edge.dx * kTileSide, origin.y + edge.dy * kTileSide};
  if (!on_map(target)) return;

  const Contents contents = strips_from(towards);
  const std::size_t size = format_.item_bytes(contents);
  const std::span strip(strips_for(tile, target, contents).extend(size), size);
  const StripHeader header{place_of(target) | (raw(towards) ^ 1U), senders};
  std::memcpy(strip.data(), &header, sizeof header);
  std::byte* values = strip.data() + sizeof header;
  for (const FieldLayout& field : format_.schema().fields) {
    if (field.visibility != Visibility::near) continue;
    copy_edge(tile.cells() + field.offset, field.value_bytes, edge, values);
    values += edge.cells * field.value_bytes;
  }
  std::fill(values, strip.data() + strip.size(), std::byte{0});
  sent_ += format_.ledger_of_strip(block_of(key_of(target)), strip);
}

Buffer& Outbox::strips_for(const TileRecord& sender, Point target, Contents contents) {
  if (contents == Contents::corners || block_of(key_of(target)) != block_of(sender.key)) {
    bytes_ += format_.item_bytes(contents);
    return contents == Contents::sides ? bucket_at(target).sides : bucket_at(target).corners;
  }
  if (inner_sides_.empty()) {
    inner_block_ = block_of(sender.key);
    inner_sides_.reserve(sizeof(BatchHeader) + kInnerSides * format_.item_bytes(contents));
    inner_sides_.extend(sizeof(BatchHeader));
  }
  return inner_sides_;
}

void Outbox::pass_on_inner_sides(Router& router) {
  if (inner_sides_.empty()) return;
  const std::span sides = inner_sides_.span().subspan(sizeof(BatchHeader));
  const Route route = router.route(inner_block_);
  if (route.end >= inner_block_ + kBlockTiles && sides.size() >= inner_sides_.capacity() * 3 / 4) {
    const BatchHeader header{inner_block_, Contents::sides, u32(sides.size())};
    std::memcpy(inner_sides_.data(), &header, sizeof header);
    return router.send({route.destination, inner_sides_.share()});
  }
  bucket_at(origin_of(inner_block_)).sides.append(sides);
  bytes_ += sides.size();
  inner_sides_.clear();
}

void Outbox::post_far_messages(const TileStep& step) {
  const u32 reach = format_.schema().reach;
  const Point corner{step.origin.x - reach, step.origin.y - reach};
  const u64 span = 2 * u64{reach} + kTileSide;
  const std::span sent = std::span(step.far_sent).first(step.far_sent_words);
  for (std::size_t at = 0, words = 2 + format_.schema().far_words; at < sent.size(); at += words) {
    const Point target{sent[at], sent[at + 1]};
    if (std::max(target.x - corner.x, target.y - corner.y) >= span) [[unlikely]]
      refuse_flight(step, target, reach);
  }
  unsorted_.insert(unsorted_.end(), sent.begin(), sent.end());
  if (unsorted_.size() >= kMostUnsortedWords) sort_far_messages();
}

void Outbox::sort_far_messages() {
  if (!unsorted_.empty()) with_far_message_type(format_.schema(), [&]<class L>(L) { sort_far_messages_as<L>(); });
  unsorted_.clear();
}

template <class L>
void Outbox::sort_far_messages_as() {
  Ledger sent;
  const u32* end = unsorted_.data() + unsorted_.size();
  for (const u32* words = unsorted_.data(); words < end; words += 1 + sizeof(L) / sizeof(u32)) {
    const Point target{words[0], words[1]};
    if (!on_map(target)) [[unlikely]]
      continue;
    L message{place_of(target), {}};
    std::memcpy(message.payload.data(), words + 2, sizeof message.payload);
    Bucket& bucket = bucket_at(target);
    sent += {1, message.hash(bucket.block)};
    std::byte* to = bucket.far_messages.extend(sizeof message);
    std::memcpy(to, &message, sizeof message);
    __builtin_prefetch(to + 64, 1);
  }
  sent_ += sent;
  bytes_ += sent.count * sizeof(L);
}

Outbox::Bucket& Outbox::find_bucket(Point target) {
  const TileKey block = block_of(key_of(target));
  auto& bucket = buckets_[block];
  if (!bucket) bucket = std::make_unique<Bucket>(Bucket{.block = block});
  return *bucket;
}

void Outbox::pass_on(Router& router) {
  pass_on_inner_sides(router);
  if (bytes_ >= std::max(kSendEarlyBytes, kLeastMeanBatchBytes * buckets_.size())) empty_into(router);
}

void Outbox::shed_buckets(Router& router) {
  if (buckets_.size() <= kMostBuckets) return;
  empty_into(router);
  buckets_.clear();
  shortcuts_.fill({});
}

void Outbox::empty_into(Router& router) {
  sort_far_messages();
  struct Share {
    const Bucket* bucket;
    TileSet tiles;
  };
  std::map<u32, std::vector<Share>> shares;
  for (const auto& [block, bucket] : buckets_) {
    if (bucket->bytes() == 0) continue;
    for (Range part{block, block}; part.end < block + kBlockTiles;) {
      const Route route = router.route(part.end);
      part = {part.end, route.end};
      shares[route.destination].push_back({bucket.get(), tiles_within(block, {&part, 1})});
    }
  }
  for (const auto& [destination, list] : shares) {
    std::size_t most_bytes = 0;
    for (const auto& [bucket, tiles] : list) most_bytes += 3 * sizeof(BatchHeader) + bucket->bytes();
    Buffer batches(most_bytes);
    for (const auto& [bucket, tiles] : list) {
      format_.append({bucket->block, Contents::far_messages, bucket->far_messages.span()}, tiles, batches);
      format_.append({bucket->block, Contents::sides, bucket->sides.span()}, tiles, batches);
      format_.append({bucket->block, Contents::corners, bucket->corners.span()}, tiles, batches);
    }
    if (!batches.empty()) router.send({destination, batches.share()});
  }
  for (auto& [block, bucket] : buckets_) {
    bucket->used |= bucket->bytes() > 0;
    bucket->far_messages.clear();
    bucket->sides.clear();
    bucket->corners.clear();
  }
  bytes_ = 0;
}

void Outbox::free_unused_buckets() {
  const auto unused = [](const auto& entry) { return !std::exchange(entry.second->used, false); };
  if (boost::unordered::erase_if(buckets_, unused) > 0) shortcuts_.fill({});
}

}  // namespace tickgrid
