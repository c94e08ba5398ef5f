#include "protocol/coordinator/table_cutter.hpp"

#include "grid/ignition_trial.hpp"

namespace tickgrid {
namespace {

/// Those of the pieces that overlap none of the others.
std::vector<RangeLoad> apart_from(std::vector<RangeLoad> pieces, std::span<const RangeLoad> others) {
  Ranges ranges;
  for (const RangeLoad& piece : others) ranges.push_back(piece.range);
  std::erase_if(pieces, [&](const RangeLoad& piece) { return overlaps(ranges, piece.range); });
  return pieces;
}

double lit_share(const Kernel& model, Tick tick, const IgnitedTiles& ignitions) try {
  std::vector<TileKey> keys;
  for (const Range range : ignitions.ranges) {
    for (TileKey key = range.from; key < range.end; ++key) keys.push_back(key);
  }
  return estimate_lit_share(model, tick, keys);
} catch (const std::bad_alloc&) {
  throw;
} catch (const std::exception&) {
  return 1;
}

/// Lightens the tiles that ignite until they are only as many bytes as are sure to be new.
std::vector<RangeLoad> surely_new(const LoadMap& held, std::vector<RangeLoad> tiles, double share) {
  for (RangeLoad& tile : tiles) tile.bytes = u64(double(tile.bytes) * share);
  const double sure = surely_new_bytes(held, LoadMap(tiles)) / double(total_of(tiles).bytes + 1);
  for (RangeLoad& tile : tiles) tile.bytes = u64(double(tile.bytes) * sure);
  std::erase_if(tiles, [](const RangeLoad& tile) { return tile.bytes == 0; });
  return tiles;
}

/// With the share of the ignitions that are real, it gives the least load. Without, it gives the likely one.
StartingLoad sum_load(const std::optional<Manifest>& saved, const IgnitedTiles& ignitions,
                      const OverflowReports& overflows, std::optional<double> real_share = std::nullopt) {
  const std::vector<RangeLoad> held = saved_load(saved);
  std::vector<RangeLoad> overflowed;
  for (const auto& report : overflows) overflowed = overlay(apart_from(std::move(overflowed), *report), *report);
  // What overflowed includes the tiles that ignite there.
  std::vector<RangeLoad> coming = apart_from(ignitions.load(), overflowed);
  coming = real_share ? surely_new(LoadMap(held), std::move(coming), *real_share) : not_yet_in(LoadMap(held), coming);
  for (RangeLoad& piece : coming) piece.cost_ns = piece.bytes;
  coming = overlay(coming, overflowed);
  const double cost_per_byte = double(total_of(held).cost_ns + 1) / double(total_of(held).bytes + 1);
  for (RangeLoad& piece : coming) piece.cost_ns = u64(double(piece.cost_ns) * cost_per_byte);

  StartingLoad load{.pieces = overlay(held, coming)};
  load.total = total_of(load.pieces);
  if (!saved) return load;
  const auto end_of = [](const CheckpointChunk& chunk) { return chunk.range.end; };
  for (const RangeLoad& piece : load.pieces)
    load.writers.push_back(std::ranges::upper_bound(saved->chunks, piece.range.from, {}, end_of)->ref.name.worker);
  return load;
}

Table cut_table(const StartingLoad& load, std::span<const WorkerCapacity> workers) {
  std::vector<OwnedLoad> owned;
  for (const RangeLoad& piece : load.pieces) owned.push_back({piece});
  for (std::size_t piece = 0; piece < load.writers.size(); ++piece) owned[piece].owner = load.writers[piece];
  return cut(owned, workers);
}

}  // namespace

std::shared_ptr<const StartingLoad> TableCutter::load(const std::optional<Manifest>& saved,
                                                      const std::shared_ptr<const IgnitedTiles>& ignitions,
                                                      const OverflowReports& overflows) {
  return load_.get({saved ? saved->order : LogIndex{}, ignitions->hash, overflows.size()}, [&] {
    return serial_job("sum_load", [saved, ignitions, overflows] { return sum_load(saved, *ignitions, overflows); });
  });
}

std::shared_ptr<const StartingLoad> TableCutter::least_load(const std::optional<Manifest>& saved,
                                                            const std::shared_ptr<const IgnitedTiles>& ignitions,
                                                            const OverflowReports& overflows,
                                                            const std::shared_ptr<const Kernel>& model) {
  // Nothing is known of the tiles that an incomplete search has not come to.
  if (ignitions->count == 0 || !ignitions->complete) return load(saved, ignitions, overflows);
  return least_load_.get({saved ? saved->order : LogIndex{}, ignitions->hash, overflows.size()}, [&] {
    return serial_job("sum_least_load", [saved, ignitions, overflows, model] {
      return sum_load(saved, *ignitions, overflows, lit_share(*model, saved ? saved->tick + 1 : 0, *ignitions));
    });
  });
}

std::shared_ptr<const Table> TableCutter::table(const std::shared_ptr<const StartingLoad>& load, const Roster& roster,
                                                std::span<const WorkerCapacity> workers) {
  std::map<WorkerId, Incarnation> processes;
  for (const Member& member : roster) processes[member.id] = member.incarnation;
  return table_.get({load, std::move(processes)}, [&] {
    return serial_job("cut_table",
                      [load, copy = std::vector(workers.begin(), workers.end())] { return cut_table(*load, copy); });
  });
}

void TableCutter::clear() {
  load_.clear();
  least_load_.clear();
  table_.clear();
}

void TableCutter::handle(JobOutput& output) {
  load_.handle(output);
  least_load_.handle(output);
  table_.handle(output);
}

void TableCutter::handle(const JobDone& done) {
  load_.job.ends(done);
  least_load_.job.ends(done);
  table_.job.ends(done);
}

}  // namespace tickgrid
