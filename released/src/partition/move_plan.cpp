#include "partition/move_plan.hpp"

#include <map>
#include <ranges>

#include "partition/slicing.hpp"

namespace tickgrid::partition {
namespace {

constexpr Tick kTicksBetweenPauses = 10;

bool stays(ShardId id, std::span<const WorkerCapacity> workers) {
  const auto worker = std::ranges::lower_bound(workers, id, {}, &WorkerCapacity::id);
  return worker != workers.end() && worker->id == id && !worker->leaving;
}

/// The parts of the transfers that their sources still own.
std::vector<Transfer> still_owned(std::span<const Transfer> transfers, const Table& table) {
  std::vector<Transfer> parts;
  for (const Transfer& transfer : transfers) {
    const Range range = transfer.move.range;
    for (std::size_t row = table.row_at(range.from); row < table.rows.size() && table.rows[row].from < range.end;
         ++row) {
      if (table.rows[row].worker != transfer.move.source) continue;
      const Range owned = table.range_of(row);
      parts.emplace_back(transfer).move.range = {std::max(range.from, owned.from), std::min(range.end, owned.end)};
    }
  }
  return parts;
}

}  // namespace

void MovePlan::revise(Forecast forecast, std::span<const WorkerCapacity> workers, std::vector<Transfer> transfers) {
  forecast_ = std::move(forecast);
  workers_.assign(workers.begin(), workers.end());
  transfers_ = std::move(transfers);
}

bool MovePlan::is_for(std::span<const WorkerCapacity> workers) const {
  const auto member = [](const WorkerCapacity& worker) { return std::tuple(worker.id, worker.leaving, worker.share); };
  return std::ranges::equal(workers_, workers, {}, member, member);
}

std::vector<Move> MovePlan::take_moves(const Situation& situation) {
  std::erase_if(transfers_, [&](const Transfer& transfer) { return !stays(transfer.move.target, situation.workers); });
  if (transfers_.empty() || !(measured() || forecast_.expects_new_tiles(situation.tick))) return {};
  std::vector<WorkerCapacity> workers(situation.workers.begin(), situation.workers.end());
  if (!situation.policy.sliced) {
    for (WorkerCapacity& worker : workers) worker.slice_bytes = UINT64_MAX;
    next_pause_ = situation.tick + kTicksBetweenPauses;
  }
  return take_slices(transfers_, workers, forecast_.at(situation.tick));
}

// The old plan and this one fill the same targets, often from different ranges. So what a target has received meanwhile
// counts towards what this plan meant it to have, and its least pressing transfers are shortened by the rest.
void MovePlan::catch_up(Tick tick, const Table& table, std::span<const Move> moves) {
  if (moves.empty()) return;
  const LoadForecast forecast = forecast_.at(tick);
  std::map<ShardId, double> excess_bytes;
  const auto count = [&](const Move& move, double sign) {
    excess_bytes[move.target] += sign * forecast.in(move.range).bytes;
  };
  for (const Move& move : moves) count(move, 1);
  for (const Transfer& transfer : transfers_) count(transfer.move, -1);
  transfers_ = still_owned(transfers_, table);
  for (const Transfer& transfer : transfers_) count(transfer.move, 1);

  for (Transfer& transfer : transfers_ | std::views::reverse) {
    Move& move = transfer.move;
    // No later plan would make up for a part of a request that is left out here.
    if (excess_bytes[move.target] < 1 || move.reason == MoveReason::requested) continue;
    count(move, -1);
    const double room_bytes = -excess_bytes[move.target];
    const auto fits = [&](const Estimate& part) { return forecast.expect(part).bytes <= room_bytes; };
    move.range = room_bytes < 1
                     ? Range{}
                     : part_of(move.range, transfer.side, forecast.map.bracket(move.range, transfer.side, fits).under);
    count(move, 1);
  }
  std::erase_if(transfers_, [](const Transfer& transfer) { return transfer.move.range.empty(); });
}

RangeLoad MovePlan::expected_load(Tick tick) const {
  const Load total = forecast_.total(tick);
  return {grid::kAllKeys, static_cast<u64>(std::clamp(total.work_ns, 0.0, 1e18)),
          static_cast<u64>(std::clamp(total.bytes, 0.0, 1e18))};
}

MemoryFit MovePlan::memory_fit(Tick tick, std::span<const WorkerCapacity> workers) const {
  // Assumed load is left out. A guess must never halt the run, because a halted run takes no sample that could correct
  // it.
  return {forecast_.firm_bytes(tick), workers};
}

}  // namespace tickgrid::partition
