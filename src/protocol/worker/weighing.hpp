// What a worker's land weighs, in the balancer's terms: its tiles, and any mail that they do not account for.
#pragma once

#include "grid/shard.hpp"
#include "partition/load.hpp"
#include "protocol/worker/room.hpp"

namespace tickgrid {

/// The tiles and the mail in the ranges, as about `limit` pieces.
std::vector<RangeLoad> load_of(Shard& shard, const Room& room, std::span<const Range> ranges, std::size_t limit);

/// A piece for each block that has mail. Its bytes are the mail's own.
std::vector<RangeLoad> mail_by_block(std::span<const Parcel> parcels);

/// Of such pieces, what lies in the ranges and is more than the tiles there have room for, as bytes of tiles.
std::vector<RangeLoad> surplus_of(std::span<const RangeLoad> mail, const Tiles& tiles, const Room& room,
                                  std::span<const Range> ranges);

}  // namespace tickgrid
