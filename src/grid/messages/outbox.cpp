#include "grid/messages/outbox.hpp"

#include <fmt/format.h>

namespace tickgrid::grid {
namespace {

/// A queue starts small, since a lane may get only one message, and grows by this factor until it can fill a packet.
constexpr std::size_t kLeastQueueBytes = 128;
constexpr std::size_t kQueueGrowth = 4;
constexpr std::size_t kPacketBytes = 2 * KiB;
constexpr std::size_t kPacketsPooledAtOnce = 16;
/// Beyond this the messages are spread so thinly that their lanes take more memory than they do, and all are sent.
constexpr u64 kMostHeldBytes = 1280 * KiB;
constexpr std::size_t kMostSpareQueues = 256;
constexpr std::size_t kInnerSidesBytes = 96 * KiB;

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

/// Lookup tables for a cell's place in its region, which is the bitwise or of the entries for its tile's x and y, with
/// the cell's own bits.
constexpr auto kTilePlaces = [] {
  std::array<std::array<u32, kRegionSide / kTileSide>, 2> places{};
  for (u32 n = 0; n < places[0].size(); ++n) {
    places[0][n] = u32(key_of({n * kTileSide, 0})) << kCellBits;
    places[1][n] = u32(key_of({0, n * kTileSide})) << kCellBits;
  }
  return places;
}();

u32 place_in_region(Point cell) {
  return kTilePlaces[0][cell.x % kRegionSide / kTileSide] | kTilePlaces[1][cell.y % kRegionSide / kTileSide] |
         cell.y % kTileSide * kTileSide | cell.x % kTileSide;
}

u32 in_block(u32 place) { return place % (1 << kPlaceBits); }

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

Outbox::Outbox(const BatchFormat& format, Router& router, MessagePool& pool)
    : format_(format), router_(router), pool_(pool), outer_strip_(format.item_bytes(Contents::halo_sides)) {}

inline Outbox::Lane& Outbox::lane_at(const FirstLanes& first_lanes, u32 place) {
  Lane* lane = &lanes_[first_lanes[place >> kPlaceBits]];
  while (place >= lane->end) [[unlikely]]
    ++lane;
  return *lane;
}

inline Outbox::Lane* Outbox::ready_lane(Point target, u32 place, Contents kind, std::size_t item_bytes) {
  const Shortcut& shortcut = shortcut_for(target);
  if (shortcut.corner != corner_of(target)) [[unlikely]]
    return nullptr;
  Lane& lane = lane_at(*shortcut.first_lanes, place);
  const Buffer& queue = lane.queue_of(kind);
  return item_bytes <= queue.capacity() - queue.size() ? &lane : nullptr;
}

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
  const HaloStripHeader header{in_block(place_in_region(target)) | (raw(towards) ^ 1U), active};
  const TileKey block = block_of(key_of(target));
  const bool inner = contents == Contents::halo_sides && block == block_of(tile.key) && open_inner_batch(block);
  const std::span strip(inner ? add_inner_side() : outer_strip_.data(), size);
  std::memcpy(strip.data(), &header, sizeof header);
  std::byte* values = strip.data() + sizeof header;
  for (const FieldLayout& field : format_.schema().fields) {
    if (field.visibility != Visibility::near) continue;
    copy_edge(cells + field.offset, field.value_bytes, edge, values);
    values += edge.cells * field.value_bytes;
  }
  std::fill(values, strip.data() + strip.size(), std::byte{0});
  sent_ += format_.ledger_of_strip(block, strip);
  if (!inner) enqueue_strip(target, contents, strip);
}

void Outbox::enqueue_strip(Point target, Contents kind, std::span<const std::byte> strip) {
  const u32 place = place_in_region(target) | read_value<u32>(strip.data());
  Lane* lane = ready_lane(target, place, kind, strip.size());
  if (lane == nullptr) lane = &prepare_lane(target, place, kind);
  std::byte* to = lane->queue_of(kind).extend(strip.size());
  std::memcpy(to, strip.data(), strip.size());
  std::memcpy(to, &place, sizeof place);
}

/// Returns whether the block's inner sides may go into a batch of their own.
bool Outbox::open_inner_batch(TileKey block) {
  if (block == inner_block_) return inner_block_is_whole_;
  const Route route = router_.route(block);
  inner_block_is_whole_ = route.end >= block + kBlockTiles;
  if (inner_block_is_whole_ && route.destination != inner_destination_) {
    send_inner_sides();
    inner_destination_ = route.destination;
  }
  inner_block_ = block;
  inner_batch_ = nullptr;
  return inner_block_is_whole_;
}

std::byte* Outbox::add_inner_side() {
  const std::size_t size = format_.item_bytes(Contents::halo_sides);
  const TileKey block = inner_block_;
  if (inner_sides_.size() + sizeof(BatchHeader) + size > inner_sides_.capacity()) {
    send_inner_sides();
    inner_block_ = block;
    inner_sides_.reserve(std::max(kInnerSidesBytes, sizeof(BatchHeader) + size));
  }
  if (inner_batch_ == nullptr)
    inner_batch_ = new (inner_sides_.extend(sizeof(BatchHeader))) BatchHeader{block, Contents::halo_sides, 0};
  inner_batch_->item_bytes += size;
  return inner_sides_.extend(size);
}

void Outbox::send_inner_sides() {
  inner_block_ = kEndKey;
  inner_batch_ = nullptr;
  if (inner_sides_.empty()) return;
  // Only a buffer's size counts against the worker's memory.
  const bool is_full = inner_sides_.size() >= inner_sides_.capacity() * 7 / 8;
  Bytes batches = is_full ? inner_sides_.share() : Bytes::copy_of(inner_sides_.span());
  inner_sides_.clear();
  router_.send({inner_destination_, std::move(batches)});
}

void Outbox::post_cell_messages(const TileStep& step) {
  if (step.sent_words > 0)
    with_cell_message_type(format_.schema(), [&]<class Item>(Item) { post_cell_messages_as<Item>(step); });
}

template <class Item>
void Outbox::post_cell_messages_as(const TileStep& step) {
  constexpr std::size_t kWords = 1 + sizeof(Item) / sizeof(u32);
  const u32 reach = format_.schema().reach;
  const Point corner{step.origin.x - reach, step.origin.y - reach};
  const u64 span = 2 * u64{reach} + kTileSide;
  Ledger sent;
  for (const u32 *words = step.sent_messages.data(), *end = words + step.sent_words; words < end; words += kWords) {
    const Point target{words[0], words[1]};
    if (std::max(target.x - corner.x, target.y - corner.y) >= span) [[unlikely]]
      refuse_beyond_reach(step, target, reach);
    const u32 place = place_in_region(target);
    Lane* lane = ready_lane(target, place, Contents::cell_messages, sizeof(Item));
    if (lane == nullptr) [[unlikely]] {
      if (!on_map(target)) continue;
      lane = &prepare_lane(target, place, Contents::cell_messages);
    }
    std::byte* to = lane->queue_of(Contents::cell_messages).extend(sizeof(Item));
    // It is hashed first, and stored in parts: reading back two stores as one word would stall the processor.
    Item message{in_block(place)};
    std::memcpy(message.payload.data(), words + 2, sizeof message.payload);
    sent += {1, message.hash(lane->region + (place >> kPlaceBits) * kBlockTiles)};
    std::memcpy(to, &place, sizeof place);
    std::memcpy(to + sizeof place, words + 2, sizeof message.payload);
    __builtin_prefetch(to + 64, 1);
  }
  sent_ += sent;
}

/// Makes a lane ready. It first sends whatever is due, which may end all lanes.
Outbox::Lane& Outbox::prepare_lane(Point target, u32 place, Contents kind) {
  if (held_bytes_ + full_.size() * kPacketBytes > kMostHeldBytes) {
    for (Bundle& bundle : MessagePool(1).drain(take_all())) send(std::move(bundle));
  } else if (full_.size() >= kPacketsPooledAtOnce) {
    for (Bundle& bundle : pool_.try_add(full_)) send(std::move(bundle));
  }
  Shortcut& shortcut = shortcut_for(target);
  if (shortcut.corner != corner_of(target))
    shortcut = {corner_of(target), &find_region(key_of(target) / kRegionTiles * kRegionTiles)};
  Lane& lane = lane_at(*shortcut.first_lanes, place);
  make_room(lane, kind);
  return lane;
}

const Outbox::FirstLanes& Outbox::find_region(TileKey region) {
  static_assert(kMostHeldBytes / sizeof(Lane) + kRegionTiles <= UINT16_MAX);
  std::unique_ptr<FirstLanes>& first_lanes = regions_[region];
  if (first_lanes) return *first_lanes;
  first_lanes = std::make_unique<FirstLanes>();
  held_bytes_ += sizeof(FirstLanes);
  const auto first_block_from = [&](TileKey tile) {
    return first_lanes->data() + (tile + kBlockTiles - 1) / kBlockTiles;
  };
  for (TileKey from = 0; from < kRegionTiles;) {
    const Route route = router_.route(region + from);
    const TileKey end = std::min(route.end - region, kRegionTiles);
    std::fill(first_block_from(from), first_block_from(end), std::uint16_t(lanes_.size()));
    lanes_.push_back({u32(end << kCellBits), route.destination, region});
    held_bytes_ += sizeof(Lane);
    from = end;
  }
  return *first_lanes;
}

void Outbox::make_room(Lane& lane, Contents kind) {
  Buffer& queue = lane.queue_of(kind);
  const std::size_t needed = queue.size() + format_.item_bytes(kind);
  const std::size_t capacity = queue.capacity();
  if (needed <= capacity) return;
  if (capacity >= kPacketBytes) {
    full_.push_back({{lane.destination, kind, lane.region}, std::exchange(queue, {})});
    if (capacity > kPacketBytes || spare_queues_.empty()) return queue.reserve(capacity);
    queue = std::move(spare_queues_.back());
    return spare_queues_.pop_back();
  }
  queue.reserve(std::max(needed, std::clamp(kQueueGrowth * capacity, kLeastQueueBytes, kPacketBytes)));
  held_bytes_ += queue.capacity() - capacity;
}

void Outbox::send(Bundle bundle) {
  SendBuffer buffer = sort_into_batches(format_, bundle);
  for (Packet& packet : bundle) {
    if (packet.items.capacity() == kPacketBytes && spare_queues_.size() < kMostSpareQueues)
      spare_queues_.emplace_back(std::move(packet.items)).clear();
  }
  router_.send(std::move(buffer));
}

std::vector<Packet> Outbox::take_all() {
  std::vector<Packet> packets = std::exchange(full_, {});
  for (Lane& lane : lanes_) {
    for (const Contents kind : kKinds) {
      if (Buffer& queue = lane.queue_of(kind); !queue.empty())
        packets.push_back({{lane.destination, kind, lane.region}, std::move(queue)});
    }
  }
  lanes_.clear();
  regions_.clear();
  shortcuts_.fill({});
  held_bytes_ = 0;
  return packets;
}

}  // namespace tickgrid::grid
