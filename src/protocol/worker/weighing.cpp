#include "protocol/worker/weighing.hpp"

namespace tickgrid {

std::vector<RangeLoad> load_of(Shard& shard, const Room& room, std::span<const Range> ranges, std::size_t limit) {
  const Tiles& tiles = shard.tiles();
  std::vector<RangeLoad> pieces;
  for (const Range range : ranges) {
    tiles.for_each(range, [&](const TileRecord& tile) {
      pieces.push_back({{tile.key, tile.key + 1}, tile.asleep != 0 ? 0 : tile.cost_ns, tiles.bytes_each()});
    });
  }
  if (!ranges.empty() && shard.mail_bytes() > room.negligible_mail_bytes()) {
    const std::vector<RangeLoad> mail = mail_by_block(shard.mail({ranges.front().from, ranges.back().end}));
    pieces = overlay(pieces, surplus_of(mail, tiles, room, ranges));
  }
  return summarise(pieces, ranges, limit);
}

std::vector<RangeLoad> mail_by_block(std::span<const Parcel> parcels) {
  std::map<TileKey, u64> blocks;
  for (const Parcel& parcel : parcels) blocks[parcel.block] += sizeof(ParcelHeader) + parcel.items.size();
  std::vector<RangeLoad> pieces;
  for (const auto& [block, bytes] : blocks) pieces.push_back({{block, block + kBlockTiles}, 0, bytes});
  return pieces;
}

std::vector<RangeLoad> surplus_of(std::span<const RangeLoad> mail, const Tiles& tiles, const Room& room,
                                  std::span<const Range> ranges) {
  std::vector<RangeLoad> surplus;
  for (const RangeLoad& piece : confine(mail, ranges)) {
    u64 tile_bytes = 0;
    tiles.for_each(piece.range, [&](const TileRecord&) { tile_bytes += tiles.bytes_each(); });
    if (const u64 bytes = room.weigh_surplus(tile_bytes, piece.bytes); bytes > 0)
      surplus.push_back({piece.range, 0, bytes});
  }
  return surplus;
}

}  // namespace tickgrid
