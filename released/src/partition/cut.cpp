#include <unordered_set>

#include "partition/balancer.hpp"
#include "partition/planner.hpp"

namespace tickgrid::partition {
namespace {

/// A placeholder for a worker that is leaving. It owns the load whose owner is gone, until the planner has drained it.
constexpr ShardId kNobody{UINT32_MAX};
/// A boundary may be off by this much of a share, so that it can lie on a coarser seam.
constexpr double kSeamSlack = 0.01;
constexpr int kRevisions = 16;

void add_row(Table& table, TileKey from, ShardId worker) {
  if (!table.rows.empty() && table.rows.back().from == from) table.rows.pop_back();
  if (table.rows.empty() || table.rows.back().worker != worker) table.rows.push_back({from, worker});
}

/// One range for each worker, with an amount of `measure` that is in proportion to its `weight`. The workers of one
/// machine are side by side.
Table even_cut(const LoadMap& map, std::vector<WorkerCapacity> workers, double Load::*measure, auto weight) {
  std::ranges::stable_sort(workers, {}, &WorkerCapacity::machine);
  const double total = map.total().level.*measure;
  std::vector<double> weight_before{0};
  for (const WorkerCapacity& worker : workers)
    weight_before.push_back(weight_before.back() + std::max<double>(worker.*weight, 1));
  const auto bracket = [&](double amount) {
    return map.bracket(grid::kAllKeys, Side::front,
                       [&](const Estimate& part) { return part.level.*measure <= amount; });
  };
  const auto before = [&](TileKey key) { return map.in({0, key}).level.*measure; };
  Table table{{{0, workers.front().id}}};
  for (std::size_t i = 1; i < workers.size(); ++i) {
    const double wanted = total * weight_before[i] / weight_before.back();
    const double share =
        total * static_cast<double>(std::min(workers[i - 1].*weight, workers[i].*weight)) / weight_before.back();
    const auto [under, over] = bracket(wanted);
    const double nearest = before(wanted - before(under) <= before(over) - wanted ? under : over);
    if (nearest <= before(table.rows.back().from) || nearest >= total) continue;
    const TileKey least = bracket(nearest - kSeamSlack * share).over;
    const TileKey most = bracket(nearest + kSeamSlack * share).under;
    const TileKey seam = coarsest_seam(std::min(least, most), std::max(least, most));
    if (seam > table.rows.back().from && seam < grid::kEndKey) add_row(table, seam, workers[i].id);
  }
  return table;
}

Table as_owned(std::span<const OwnedLoad> loads, std::span<const WorkerCapacity> workers) {
  std::unordered_set<ShardId> present;
  for (const WorkerCapacity& worker : workers) present.insert(worker.id);
  Table table;
  TileKey done = 0;
  for (const auto& [load, owner] : loads) {
    add_row(table, coarsest_seam(done, load.range.from), owner && present.contains(*owner) ? *owner : kNobody);
    done = load.range.end;
  }
  return table;
}

Table revised(Table table, std::span<const WorkerCapacity> workers, const Forecaster& forecaster,
              const Forecast& forecast) {
  const Tuning tuning;
  for (int revision = 0; revision < kRevisions; ++revision) {
    Plan plan(table, workers, forecaster, forecast.at(0));
    const std::vector<Transfer> transfers =
        plan_transfers(plan, {.tolerance = 2 * tuning.tolerance, .compact = true}, {}, tuning);
    if (transfers.empty()) break;
    std::vector<Move> moves;
    for (const Transfer& transfer : transfers) moves.push_back(transfer.move);
    table = table.after(moves);
  }
  return table;
}

}  // namespace

Table cut(std::span<const OwnedLoad> loads, std::span<const WorkerCapacity> workers) {
  ensure(!workers.empty(), "a table needs a worker");
  std::vector<WorkerCapacity> staying(workers.begin(), workers.end());
  std::erase_if(staying, [](const WorkerCapacity& worker) { return worker.leaving; });
  if (staying.empty()) staying.assign(workers.begin(), workers.end());
  for (WorkerCapacity& worker : staying) worker.leaving = false;
  if (loads.empty()) return {{{0, staying.front().id}}};

  const bool costed = std::ranges::any_of(loads, [](const OwnedLoad& owned) { return owned.load.cost_ns > 0; });
  LoadSample sample{.profiles = {{.worker = kNobody}}};
  for (const auto& [load, owner] : loads) {
    sample.profiles[0].pieces.push_back({load.range, costed ? load.cost_ns : load.bytes + 1, load.bytes});
  }
  Forecaster forecaster{Tuning{}};
  forecaster.observe(sample);
  const Forecast forecast = forecaster.forecast(0);
  const LoadMap& map = forecast.at(0).map;

  Table table = as_owned(loads, staying);
  if (table == Table{{{0, kNobody}}}) table = even_cut(map, staying, &Load::work_ns, &WorkerCapacity::threads);
  std::vector<WorkerCapacity> with_nobody = staying;
  with_nobody.push_back({.id = kNobody, .leaving = true});
  table = revised(std::move(table), with_nobody, forecaster, forecast);
  return table.ranges_of(kNobody).empty() ? table
                                          : even_cut(map, staying, &Load::bytes, &WorkerCapacity::capacity_bytes);
}

}  // namespace tickgrid::partition
