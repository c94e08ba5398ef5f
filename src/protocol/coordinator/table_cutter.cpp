#include "protocol/coordinator/table_cutter.hpp"

namespace tickgrid::protocol {
namespace {

/// The newer pieces, and those of the older that overlap none of them.
std::vector<RangeLoad> superseded_by(std::vector<RangeLoad> older, std::span<const RangeLoad> newer) {
  Ranges ranges;
  for (const RangeLoad& piece : newer) ranges.push_back(piece.range);
  std::erase_if(older, [&](const RangeLoad& piece) { return grid::overlaps(ranges, piece.range); });
  return partition::overlay(older, newer);
}

StartingLoad sum_load(const std::optional<Manifest>& saved, const ActivatedTiles& activations,
                      const OverflowReports& overflows) {
  const std::vector<RangeLoad> held = saved_load(saved);
  std::vector<RangeLoad> coming = partition::not_yet_in(partition::LoadMap(held), activations.load());
  for (RangeLoad& piece : coming) piece.cost_ns = piece.bytes;
  std::vector<RangeLoad> overflowed;
  for (const auto& report : overflows) overflowed = superseded_by(std::move(overflowed), *report);
  // What overflowed includes the tiles that activate there.
  coming = superseded_by(std::move(coming), overflowed);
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

std::shared_ptr<const partition::Table> TableCutter::table(const std::shared_ptr<const StartingLoad>& load,
                                                           const Roster& roster,
                                                           std::span<const partition::WorkerCapacity> workers) {
  std::map<WorkerId, ShardId> shards;
  for (const Member& member : roster) shards[member.id] = member.shard;
  return table_.get({load, shards}, [&] {
    return serial_job("cut_table", [load, shards, copy = std::vector(workers.begin(), workers.end())] {
      return cut_table(*load, shards, copy);
    });
  });
}

void TableCutter::clear() {
  load_.clear();
  table_.clear();
}

void TableCutter::handle(JobOutput& output) {
  load_.handle(output);
  table_.handle(output);
}

void TableCutter::handle(const JobDone& done) {
  load_.job.ends(done);
  table_.job.ends(done);
}

}  // namespace tickgrid::protocol
