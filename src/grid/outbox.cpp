#include "grid/outbox.hpp"

#include <fmt/format.h>

#include <map>

namespace tickgrid {
namespace {

/// Mail leaves in mid-tick once there is this much, so that the network works while the processor does.
constexpr u64 kSendEarlyBytes = 640 * KiB;
/// But mail that is spread thinly over many blocks waits longer, or it would be mostly headers.
constexpr u64 kLeastMeanParcelBytes = 128;
constexpr std::size_t kMostBuckets = 16'384;
constexpr std::size_t kMostUnsortedWords = 48 * KiB;
constexpr std::size_t kInnerSides = 4 * (kBlockTiles - kBlockSide / kTileSide);

/// One side or corner of a tile: where its neighbour lies, and which of its own cells face it.
struct Rim {
  int dx, dy;
  int first_cell, stride, cells;
};
constexpr int kLast = kTileSide - 1;
constexpr std::array<Rim, kDirections> kRims{{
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

void copy_rim(const std::byte* plane, std::size_t value_bytes, const Rim& rim, std::byte* to) {
  const std::byte* from = plane + rim.first_cell * value_bytes;
  if (rim.stride == 1) {
    std::memcpy(to, from, rim.cells * value_bytes);
    return;
  }
  constexpr std::array kBySize{copy_column<1>, copy_column<2>, copy_column<4>, copy_column<8>};
  kBySize[std::countr_zero(value_bytes)](from, to);
}

std::array<u64, kDirections> active_rims(const Mask& active) {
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

Outbox::Outbox(const ParcelFormat& format) : format_(format) {}

void Outbox::post_strips(const TileRecord& tile) {
  if (format_.near_bytes() == 0) return;
  const std::size_t directions = format_.schema().neighbourhood == Neighbourhood::four ? 4 : kDirections;
  const auto senders = active_rims(tile.active);
  for (std::size_t towards = 0; towards < directions; ++towards) {
    if (senders[towards] != 0) post_strip(tile, Direction(towards), senders[towards]);
  }
}

void Outbox::post_strip(const TileRecord& tile, Direction towards, u64 senders) {
  const Rim& rim = kRims[raw(towards)];
  const Point origin = origin_of(tile.key);
  const Point target{origin.x + rim.dx * kTileSide, origin.y + rim.dy * kTileSide};
  if (!on_map(target)) return;

  const Contents contents = strips_from(towards);
  const std::size_t size = format_.item_bytes(contents);
  const std::span strip(strips_for(tile, target, contents).extend(size), size);
  const StripHeader header{place_of(target) | (raw(towards) ^ 1U), senders};
  std::memcpy(strip.data(), &header, sizeof header);
  std::byte* values = strip.data() + sizeof header;
  for (const FieldLayout& field : format_.schema().fields) {
    if (field.visibility != Visibility::near) continue;
    copy_rim(tile.cells() + field.offset, field.value_bytes, rim, values);
    values += rim.cells * field.value_bytes;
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
    inner_sides_.reserve(sizeof(ParcelHeader) + kInnerSides * format_.item_bytes(contents));
    inner_sides_.extend(sizeof(ParcelHeader));
  }
  return inner_sides_;
}

void Outbox::pass_on_inner_sides(Carrier& carrier) {
  if (inner_sides_.empty()) return;
  const std::span sides = inner_sides_.span().subspan(sizeof(ParcelHeader));
  const Carrier::Route route = carrier.route(inner_block_);
  if (route.end >= inner_block_ + kBlockTiles && sides.size() >= inner_sides_.capacity() * 3 / 4) {
    const ParcelHeader header{inner_block_, Contents::sides, u32(sides.size())};
    std::memcpy(inner_sides_.data(), &header, sizeof header);
    return carrier.carry({route.destination, inner_sides_.share()});
  }
  bucket_at(origin_of(inner_block_)).sides.append(sides);
  bytes_ += sides.size();
  inner_sides_.clear();
}

void Outbox::post_letters(const TileStep& step) {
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
  if (unsorted_.size() >= kMostUnsortedWords) sort_letters();
}

void Outbox::sort_letters() {
  if (!unsorted_.empty()) with_letter_type(format_.schema(), [&]<class L>(L) { sort_letters_as<L>(); });
  unsorted_.clear();
}

template <class L>
void Outbox::sort_letters_as() {
  Ledger sent;
  const u32* end = unsorted_.data() + unsorted_.size();
  for (const u32* words = unsorted_.data(); words < end; words += 1 + sizeof(L) / sizeof(u32)) {
    const Point target{words[0], words[1]};
    if (!on_map(target)) [[unlikely]]
      continue;
    L letter{place_of(target), {}};
    std::memcpy(letter.payload.data(), words + 2, sizeof letter.payload);
    Bucket& bucket = bucket_at(target);
    sent += {1, letter.hash(bucket.block)};
    std::byte* to = bucket.letters.extend(sizeof letter);
    std::memcpy(to, &letter, sizeof letter);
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

void Outbox::pass_on(Carrier& carrier) {
  pass_on_inner_sides(carrier);
  if (bytes_ >= std::max(kSendEarlyBytes, kLeastMeanParcelBytes * buckets_.size())) empty_into(carrier);
}

void Outbox::shed_buckets(Carrier& carrier) {
  if (buckets_.size() <= kMostBuckets) return;
  empty_into(carrier);
  buckets_.clear();
  shortcuts_.fill({});
}

void Outbox::empty_into(Carrier& carrier) {
  sort_letters();
  struct Share {
    const Bucket* bucket;
    TileSet tiles;
  };
  std::map<u32, std::vector<Share>> shares;
  for (const auto& [block, bucket] : buckets_) {
    if (bucket->bytes() == 0) continue;
    for (Range part{block, block}; part.end < block + kBlockTiles;) {
      const Carrier::Route route = carrier.route(part.end);
      part = {part.end, route.end};
      shares[route.destination].push_back({bucket.get(), tiles_within(block, {&part, 1})});
    }
  }
  for (const auto& [destination, list] : shares) {
    std::size_t most_bytes = 0;
    for (const auto& [bucket, tiles] : list) most_bytes += 3 * sizeof(ParcelHeader) + bucket->bytes();
    Buffer parcels(most_bytes);
    for (const auto& [bucket, tiles] : list) {
      format_.append({bucket->block, Contents::letters, bucket->letters.span()}, tiles, parcels);
      format_.append({bucket->block, Contents::sides, bucket->sides.span()}, tiles, parcels);
      format_.append({bucket->block, Contents::corners, bucket->corners.span()}, tiles, parcels);
    }
    if (!parcels.empty()) carrier.carry({destination, parcels.share()});
  }
  for (auto& [block, bucket] : buckets_) {
    bucket->used |= bucket->bytes() > 0;
    bucket->letters.clear();
    bucket->sides.clear();
    bucket->corners.clear();
  }
  bytes_ = 0;
}

Ledger Outbox::close_tick() {
  const auto unused = [](const auto& entry) { return !std::exchange(entry.second->used, false); };
  if (boost::unordered::erase_if(buckets_, unused) > 0) shortcuts_.fill({});
  return std::exchange(sent_, {});
}

}  // namespace tickgrid
