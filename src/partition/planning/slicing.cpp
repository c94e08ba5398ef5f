#include "partition/planning/slicing.hpp"

namespace tickgrid::partition {
namespace {

/// With a smaller budget, a range that is mostly empty would be crossed in too many steps that ship nothing.
constexpr double kLeastSliceBytes = 4 * KiB;
/// A slice of a patch that is partly empty may hold several times the tiles that are expected. Tidying can wait, so
/// each of its slices leaves room for that.
constexpr double kTidyingShare = 0.5;
/// What such a slice hides does not shrink with the budget. So on a link with less than this, it leaves more room.
constexpr double kThinLinkBytes = 128 * KiB;

double share_of(const Move& move, double budget_bytes) {
  if (move.reason != MoveReason::merge) return 1;
  return budget_bytes < kThinLinkBytes ? kTidyingShare / 2 : kTidyingShare;
}

/// One direction of one worker's link, in one tick.
struct Link {
  double budget_bytes = 0;
  double used_bytes = 0;

  double left_bytes(double urgency) const { return budget_bytes * urgency - used_bytes; }
  bool idle() const { return used_bytes < 1; }
};

/// What happens to the first tile that does not fit in a slice.
enum class Rounding : u8 { down, up_if_empty, up };

/// The part of a transfer that ships no more bytes, and moves no more work, than `most`, but for the rounding.
Range slice_of(const Transfer& transfer, Load most, Rounding rounding, const LoadForecast& forecast) {
  const Range range = transfer.move.range;
  const auto fits = [&](const Estimate& part) {
    return Load{forecast.expect(part).work_ns, forecast.bytes_now(part)}.within(most);
  };
  if (fits(forecast.existing.in(range))) return range;
  const auto [under, over] = forecast.existing.bracket(range, transfer.side, fits);
  const Range fitting = part_of(range, transfer.side, under);
  if (rounding != Rounding::up && forecast.shipped_bytes(fitting) > 0) return fitting;
  return rounding == Rounding::down ? Range{} : part_of(range, transfer.side, over);
}

}  // namespace

std::vector<Move> take_slices(std::vector<Transfer>& transfers, std::span<const WorkerCapacity> workers,
                              const LoadForecast& forecast) {
  std::vector<Link> sending;
  for (const WorkerCapacity& worker : workers) {
    sending.push_back({std::max(static_cast<double>(worker.slice_bytes), kLeastSliceBytes)});
  }
  std::vector<Link> receiving = sending;
  const auto index_of = [&](ShardId worker) {
    return std::ranges::lower_bound(workers, worker, {}, &WorkerCapacity::id) - workers.begin();
  };

  // How much more work each worker will have than it has now, once it has shipped what it gives up to be compact.
  std::vector<double> coming_ns(workers.size());
  const auto count = [&](const Move& move, double sign) {
    const double work_ns = sign * forecast.in(move.range).work_ns;
    coming_ns[index_of(move.target)] += work_ns;
    if (move.reason == MoveReason::merge) coming_ns[index_of(move.source)] -= work_ns;
  };
  for (const Transfer& transfer : transfers) count(transfer.move, 1);

  std::vector<Move> moves;
  for (Transfer& transfer : transfers) {
    Link& out = sending[index_of(transfer.move.source)];
    Link& in = receiving[index_of(transfer.move.target)];
    // A target's budget suffers from the slow shipments of such a source, though its own link is not at fault.
    const bool from_slow_link = workers[index_of(transfer.move.source)].slow_link;
    const double out_bytes = out.left_bytes(from_slow_link ? 1 : transfer.urgency);
    const double most_bytes =
        std::max(from_slow_link ? out_bytes : std::min(out_bytes, in.left_bytes(transfer.urgency)), 1.0);
    const double most_ns =
        transfer.target_headroom_ns.value_or(kUnlimited) + coming_ns[index_of(transfer.move.target)] + 1;
    if (most_ns <= 0) continue;
    // Every further tick costs a slow link that tick's messages too, so its budget is used up.
    const Rounding rounding = from_slow_link && out_bytes > 0 ? Rounding::up
                              : out.idle() && in.idle()       ? Rounding::up_if_empty
                                                              : Rounding::down;
    const double share = share_of(transfer.move, std::min(out.budget_bytes, in.budget_bytes));
    const Range slice = slice_of(transfer, {most_ns, most_bytes * share}, rounding, forecast);
    if (slice.empty()) continue;
    const double bytes = forecast.shipped_bytes(slice);
    out.used_bytes += bytes;
    in.used_bytes += bytes;
    Move& move = moves.emplace_back(transfer.move);
    move.range = slice;
    count(move, -1);
    move.expected_bytes = static_cast<u64>(std::min(bytes + 0.5, 1e18));
    const TileKey cut = transfer.side == Side::front ? slice.end : slice.from;
    transfer.move.range = part_of(transfer.move.range, opposite(transfer.side), cut);
  }
  std::erase_if(transfers, [](const Transfer& transfer) { return transfer.move.range.empty(); });
  return moves;
}

}  // namespace tickgrid::partition
