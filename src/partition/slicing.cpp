#include "partition/slicing.hpp"

namespace tickgrid {
namespace {

/// With a smaller budget, a range that is mostly empty would be crossed in too many steps that ship nothing.
constexpr double kLeastSliceBytes = 4 * KiB;

/// One direction of one worker's link, in one tick.
struct Link {
  double budget_bytes = 0;
  double used_bytes = 0;

  double left_bytes(double urgency) const { return budget_bytes * urgency - used_bytes; }
  bool idle() const { return used_bytes < 1; }
};

/// The part of a transfer that ships no more than `most_bytes`. If not even a tile fits, the part is empty, unless
/// `at_least_a_tile` is set.
Range slice_of(const Transfer& transfer, double most_bytes, bool at_least_a_tile, const LoadForecast& forecast) {
  const Range range = transfer.move.range;
  if (forecast.shipped_bytes(range) <= most_bytes) return range;
  const auto [under, over] = forecast.existing.bracket(
      range, transfer.side, [&](const Estimate& part) { return forecast.bytes_now(part) <= most_bytes; });
  const Range fitting = part_of(range, transfer.side, under);
  if (forecast.shipped_bytes(fitting) > 0) return fitting;
  return at_least_a_tile ? part_of(range, transfer.side, over) : Range{};
}

}  // namespace

std::vector<Move> take_slices(std::vector<Transfer>& transfers, std::span<const WorkerCapacity> workers,
                              const LoadForecast& forecast) {
  std::vector<Link> sending;
  for (const WorkerCapacity& worker : workers) {
    sending.push_back({std::max(static_cast<double>(worker.slice_bytes), kLeastSliceBytes)});
  }
  std::vector<Link> receiving = sending;
  const auto index_of = [&](WorkerId worker) {
    return std::ranges::lower_bound(workers, worker, {}, &WorkerCapacity::id) - workers.begin();
  };

  std::vector<Move> moves;
  for (Transfer& transfer : transfers) {
    Link& out = sending[index_of(transfer.move.source)];
    Link& in = receiving[index_of(transfer.move.target)];
    const double most_bytes =
        std::max(std::min(out.left_bytes(transfer.urgency), in.left_bytes(transfer.urgency)), 1.0);
    const Range slice = slice_of(transfer, most_bytes, out.idle() && in.idle(), forecast);
    if (slice.empty()) continue;
    const double bytes = forecast.shipped_bytes(slice);
    out.used_bytes += bytes;
    in.used_bytes += bytes;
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
