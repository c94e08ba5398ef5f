#include "protocol/worker/shared_part.hpp"

namespace tickgrid::protocol {
namespace {

/// The first tile of the second half, by bytes. It depends only on what the digest covers, so the replicas agree.
TileKey find_middle(const grid::Shard& shard, const Ranges& ranges) {
  const auto for_each_tile = [&](auto&& visit) {
    for (const Range range : ranges) {
      grid::for_each_indexed(shard.tiles().blocks(), range, [&](TileKey key, const grid::Tiles::Block& block) {
        visit(key, block.stored_bytes[key % grid::kBlockTiles]);
      });
    }
  };
  u64 all = 0;
  for_each_tile([&](TileKey, u64 bytes) { all += bytes; });
  u64 before = 0;
  TileKey middle = 0;
  for_each_tile([&](TileKey key, u64 bytes) {
    if (2 * std::exchange(before, before + bytes) <= all) middle = key;
  });
  return middle;
}

Ranges cut_at(const Ranges& ranges, TileKey key) {
  Ranges cut;
  for (Range range : ranges) {
    if (range.from < key && key < range.end) cut.push_back({std::exchange(range.from, key), key});
    cut.push_back(range);
  }
  return cut;
}

}  // namespace

std::optional<SharedPart> SharedPart::find(const CheckpointOrder& order, WorkerId writer, const grid::Shard& shard,
                                           const Ranges& ranges) {
  const WriterPair* pair = order.pair_of(writer);
  if (pair == nullptr) return std::nullopt;
  const bool is_first = pair->first.worker == writer;
  const auto& [own, other] = is_first ? std::tie(pair->first, pair->second) : std::tie(pair->second, pair->first);
  const TileKey middle = find_middle(shard, ranges);
  return SharedPart{.ranges = cut_at(ranges, middle),
                    .own_half = is_first ? Range{0, middle} : Range{middle, grid::kEndKey},
                    .own_store = order.location_of(own.store),
                    .partner = other.worker,
                    .partner_store = order.location_of(other.store)};
}

}  // namespace tickgrid::protocol
