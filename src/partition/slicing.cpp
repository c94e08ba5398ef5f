#include "partition/slicing.hpp"

namespace tickgrid {
namespace {

/// Below this, a piece that is mostly empty land would be crossed in too many steps that ship nothing.
constexpr double kLeastSliceBytes = 4 * KiB;

/// One direction of one seat's link, in one tick.
struct Link {
  double left_bytes = 0;
  bool idle = true;
};

/// The part of a transfer that fits `most_bytes`. If no tile does, it is empty, or one tile if `insist`.
Range slice_of(const Transfer& transfer, double most_bytes, bool insist, const LoadForecast& outlook) {
  const Range range = transfer.move.range;
  if (outlook.cargo_bytes(range) <= most_bytes) return range;
  const auto [under, over] = outlook.map.bracket(
      range, transfer.side, [&](const Estimate& part) { return outlook.bytes_now(part) <= most_bytes; });
  const Range fitting = part_of(range, transfer.side, under);
  if (outlook.bytes_now(outlook.map.in(fitting)) > 0) return fitting;
  return insist ? part_of(range, transfer.side, over) : Range{};
}

}  // namespace

std::vector<Move> take_slices(std::vector<Transfer>& transfers, std::span<const WorkerCapacity> seats,
                              const LoadForecast& outlook) {
  std::vector<Link> sending;
  for (const WorkerCapacity& seat : seats)
    sending.push_back({std::max(static_cast<double>(seat.slice_bytes), kLeastSliceBytes)});
  std::vector<Link> receiving = sending;
  const auto place_of = [&](WorkerId worker) {
    return std::ranges::lower_bound(seats, worker, {}, &WorkerCapacity::id) - seats.begin();
  };

  std::vector<Move> moves;
  for (Transfer& transfer : transfers) {
    Link& out = sending[place_of(transfer.move.source)];
    Link& in = receiving[place_of(transfer.move.target)];
    const double most_bytes = std::max(std::min(out.left_bytes, in.left_bytes), 1.0);
    const Range slice = slice_of(transfer, most_bytes, out.idle && in.idle, outlook);
    if (slice.empty()) continue;
    const double bytes = outlook.cargo_bytes(slice);
    for (Link* link : {&out, &in}) *link = {link->left_bytes - bytes, link->idle && bytes < 1};
    Move& move = moves.emplace_back(transfer.move);
    move.range = slice;
    move.expected_bytes = static_cast<u64>(std::min(bytes + 0.5, 1e18));
    const TileKey cut = transfer.side == Side::front ? slice.end : slice.from;
    transfer.move.range = part_of(transfer.move.range, opposite(transfer.side), cut);
  }
  std::erase_if(transfers, [](const Transfer& transfer) { return transfer.move.range.empty(); });
  return moves;
}

}  // namespace tickgrid
