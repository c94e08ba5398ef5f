#include "protocol/coordinator/recovery/table_cutter.hpp"

#include "grid/activation_trial.hpp"

namespace tickgrid::protocol {
namespace {

/// Those of the pieces that overlap none of the others.
std::vector<RangeLoad> apart_from(std::vector<RangeLoad> pieces, std::span<const RangeLoad> others) {
  Ranges ranges;
  for (const RangeLoad& piece : others) ranges.push_back(piece.range);
  std::erase_if(pieces, [&](const RangeLoad& piece) { return grid::overlaps(ranges, piece.range); });
  return pieces;
}

double lit_share(const Kernel& model, Tick tick, const ActivatedTiles& activations) try {
  std::vector<TileKey> keys;
  for (const Range range : activations.ranges) {
    for (TileKey key = range.from; key < range.end; ++key) keys.push_back(key);
  }
  return grid::estimate_lit_share(model, tick, keys);
} catch (const std::bad_alloc&) {
  throw;
} catch (const std::exception&) {
  return 1;
}

/// Lightens the tiles that ignite until they are only as many bytes as are sure to be new.
std::vector<RangeLoad> surely_new(const partition::LoadMap& held, std::vector<RangeLoad> tiles, double share) {
  for (RangeLoad& tile : tiles) tile.bytes = u64(double(tile.bytes) * share);
  const double sure =
      partition::surely_new_bytes(held, partition::LoadMap(tiles)) / double(partition::total_of(tiles).bytes + 1);
  for (RangeLoad& tile : tiles) tile.bytes = u64(double(tile.bytes) * sure);
  std::erase_if(tiles, [](const RangeLoad& tile) { return tile.bytes == 0; });
  return tiles;
}

/// With the share of the ignitions that are real, it gives the least load. Without, it gives the likely one.
StartingLoad sum_load(const std::optional<Manifest>& saved, const ActivatedTiles& activations,
                      const OverflowReports& overflows, std::optional<double> real_share = std::nullopt) {
  const std::vector<RangeLoad> held = saved_load(saved);
  std::vector<RangeLoad> overflowed;
  for (const auto& report : overflows)
    overflowed = partition::overlay(apart_from(std::move(overflowed), *report), *report);
  // What overflowed includes the tiles that activate there.
  std::vector<RangeLoad> coming = apart_from(activations.load(), overflowed);
  coming = real_share ? surely_new(partition::LoadMap(held), std::move(coming), *real_share)
                      : partition::not_yet_in(partition::LoadMap(held), coming);
  for (RangeLoad& piece : coming) piece.cost_ns = piece.bytes;
  coming = partition::overlay(coming, overflowed);
  const double cost_per_byte =
      double(partition::total_of(held).cost_ns + 1) / double(partition::total_of(held).bytes + 1);
  for (RangeLoad& piece : coming) piece.cost_ns = u64(double(piece.cost_ns) * cost_per_byte);

  StartingLoad load{.pieces = partition::overlay(held, coming)};
  load.total = partition::total_of(load.pieces);
  if (!saved) return load;
  const auto end_of = [](const CheckpointChunk& chunk) { return chunk.range.end; };
  for (const RangeLoad& piece : load.pieces)
    load.writers.push_back(std::ranges::upper_bound(saved->chunks, piece.range.from, {}, end_of)->ref.name.worker);
  return load;
}

partition::Table cut_table(const StartingLoad& load, const std::map<WorkerId, ShardId>& shards,
                           std::span<const partition::WorkerCapacity> workers) {
  std::vector<partition::OwnedLoad> owned;
  for (const RangeLoad& piece : load.pieces) owned.push_back({piece});
  for (std::size_t piece = 0; piece < load.writers.size(); ++piece) {
    if (const auto writer = shards.find(load.writers[piece]); writer != shards.end())
      owned[piece].owner = writer->second;
  }
  return partition::cut(owned, workers);
}

}  // namespace

std::shared_ptr<const StartingLoad> TableCutter::load(const std::optional<Manifest>& saved,
                                                      const std::shared_ptr<const ActivatedTiles>& activations,
                                                      const OverflowReports& overflows) {
  return load_.get({saved ? saved->order : LogIndex{}, activations->hash, overflows.size()}, [&] {
    return serial_job("sum_load", [saved, activations, overflows] { return sum_load(saved, *activations, overflows); });
  });
}

std::shared_ptr<const StartingLoad> TableCutter::least_load(const std::optional<Manifest>& saved,
                                                            const std::shared_ptr<const ActivatedTiles>& activations,
                                                            const OverflowReports& overflows,
                                                            const std::shared_ptr<const Kernel>& model) {
  // Nothing is known of the tiles that an incomplete search has not come to.
  if (activations->count == 0 || !activations->complete) return load(saved, activations, overflows);
  return least_load_.get({saved ? saved->order : LogIndex{}, activations->hash, overflows.size()}, [&] {
    return serial_job("sum_least_load", [saved, activations, overflows, model] {
      return sum_load(saved, *activations, overflows, lit_share(*model, saved ? saved->tick + 1 : 0, *activations));
    });
  });
}

std::shared_ptr<const StartingLoad> TableCutter::resting_load(const Manifest& saved) {
  return resting_load_.get(saved.order,
                           [&] { return serial_job("sum_load", [saved] { return sum_load(saved, {}, {}); }); });
}

std::shared_ptr<const partition::Table> TableCutter::table(const std::shared_ptr<const StartingLoad>& load,
                                                           const Roster& roster,
                                                           std::span<const partition::WorkerCapacity> workers) {
  std::map<WorkerId, ShardId> shards;
  std::map<Incarnation, ShardId> processes;
  for (const Member& member : roster) shards[member.id] = processes[member.incarnation] = member.shard;
  return table_.get({load, std::move(processes)}, [&] {
    return serial_job("cut_table", [load, shards, copy = std::vector(workers.begin(), workers.end())] {
      return cut_table(*load, shards, copy);
    });
  });
}

void TableCutter::clear() {
  load_.clear();
  least_load_.clear();
  resting_load_.clear();
  table_.clear();
}

void TableCutter::handle(JobOutput& output) {
  load_.handle(output);
  least_load_.handle(output);
  resting_load_.handle(output);
  table_.handle(output);
}

void TableCutter::handle(const JobDone& done) {
  load_.job.ends(done);
  least_load_.job.ends(done);
  resting_load_.job.ends(done);
  table_.job.ends(done);
}

}  // namespace tickgrid::protocol
