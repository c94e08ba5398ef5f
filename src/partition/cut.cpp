#include <unordered_set>

#include "partition/balancer.hpp"
#include "partition/planner.hpp"

namespace tickgrid {
namespace {

/// Holds what no seated worker does, until that is drained from it.
constexpr WorkerId kNobody{UINT32_MAX};
/// A boundary may be off by this much of a share, to lie on a coarser seam.
constexpr double kSeamSlack = 0.01;
constexpr int kRevisions = 16;

void extend(Table& table, TileKey from, WorkerId worker) {
  if (!table.rows.empty() && table.rows.back().from == from) table.rows.pop_back();
  if (table.rows.empty() || table.rows.back().worker != worker) table.rows.push_back({from, worker});
}

/// One range for each worker, with an amount of `measure` that is in proportion to its `weight`. The workers of one
/// machine are side by side.
Table even_cut(const LoadMap& map, std::vector<WorkerCapacity> seats, double Load::*measure, auto weight) {
  std::ranges::stable_sort(seats, {}, &WorkerCapacity::machine);
  const double total = map.total().level.*measure;
  std::vector<double> weight_before{0};
  for (const WorkerCapacity& seat : seats)
    weight_before.push_back(weight_before.back() + std::max<double>(seat.*weight, 1));
  const auto bracket = [&](double amount) {
    return map.bracket(kAllKeys, Side::front, [&](const Estimate& part) { return part.level.*measure <= amount; });
  };
  const auto before = [&](TileKey key) { return map.in({0, key}).level.*measure; };
  Table table{{{0, seats.front().id}}};
  for (std::size_t seat = 1; seat < seats.size(); ++seat) {
    const double wanted = total * weight_before[seat] / weight_before.back();
    const double share =
        total * static_cast<double>(std::min(seats[seat - 1].*weight, seats[seat].*weight)) / weight_before.back();
    const auto [under, over] = bracket(wanted);
    const double nearest = before(wanted - before(under) <= before(over) - wanted ? under : over);
    if (nearest <= before(table.rows.back().from) || nearest >= total) continue;
    const TileKey least = bracket(nearest - kSeamSlack * share).over;
    const TileKey most = bracket(nearest + kSeamSlack * share).under;
    const TileKey seam = coarsest_seam(std::min(least, most), std::max(least, most));
    if (seam > table.rows.back().from && seam < kEndKey) extend(table, seam, seats[seat].id);
  }
  return table;
}

Table as_owned(std::span<const OwnedLoad> pieces, std::span<const WorkerCapacity> seats) {
  std::unordered_set<WorkerId> seated;
  for (const WorkerCapacity& seat : seats) seated.insert(seat.id);
  Table table;
  TileKey done = 0;
  for (const auto& [piece, owner] : pieces) {
    extend(table, coarsest_seam(done, piece.range.from), owner && seated.contains(*owner) ? *owner : kNobody);
    done = piece.range.end;
  }
  return table;
}

Table revised(Table table, std::span<const WorkerCapacity> seats, Forecaster& forecast) {
  const Tuning tuning;
  for (int revision = 0; revision < kRevisions; ++revision) {
    Plan draft(table, seats, forecast, forecast.outlook(0));
    revise(draft, {.tolerance = 2 * tuning.tolerance, .merge = true}, {}, tuning);
    if (draft.transfers().empty()) break;
    std::vector<Move> moves;
    for (const Transfer& transfer : draft.transfers()) moves.push_back(transfer.move);
    table = table.after(moves);
  }
  return table;
}

}  // namespace

Table cut(std::span<const OwnedLoad> pieces, std::span<const WorkerCapacity> seats) {
  ensure(!seats.empty(), "a table needs a worker");
  std::vector<WorkerCapacity> staying(seats.begin(), seats.end());
  std::erase_if(staying, [](const WorkerCapacity& seat) { return seat.leaving; });
  if (staying.empty()) staying.assign(seats.begin(), seats.end());
  for (WorkerCapacity& seat : staying) seat.leaving = false;
  if (pieces.empty()) return {{{0, staying.front().id}}};

  const bool costed = std::ranges::any_of(pieces, [](const OwnedLoad& owned) { return owned.piece.cost_ns > 0; });
  LoadSample survey{.profiles = {{.worker = kNobody}}};
  for (const auto& [piece, owner] : pieces) {
    survey.profiles[0].pieces.push_back({piece.range, costed ? piece.cost_ns : piece.bytes + 1, piece.bytes});
  }
  Forecaster forecast{Tuning{}};
  forecast.observe(survey);
  const LoadMap& map = forecast.outlook(0).map;

  Table table = as_owned(pieces, staying);
  if (table == Table{{{0, kNobody}}}) table = even_cut(map, staying, &Load::work_ns, &WorkerCapacity::threads);
  std::vector<WorkerCapacity> with_nobody = staying;
  with_nobody.push_back({.id = kNobody, .leaving = true});
  table = revised(std::move(table), with_nobody, forecast);
  return table.ranges_of(kNobody).empty() ? table
                                          : even_cut(map, staying, &Load::bytes, &WorkerCapacity::capacity_bytes);
}

}  // namespace tickgrid
