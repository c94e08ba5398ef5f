#include "protocol/coordinator/table_cutter.hpp"

namespace tickgrid {
namespace {

/// The newer pieces, and those of the older that overlap none of them.
std::vector<RangeLoad> superseded_by(std::vector<RangeLoad> older, std::span<const RangeLoad> newer) {
  Ranges ranges;
  for (const RangeLoad& piece : newer) ranges.push_back(piece.range);
  std::erase_if(older, [&](const RangeLoad& piece) { return overlaps(ranges, piece.range); });
  return overlay(older, newer);
}

StartingLoad sum_load(const std::optional<Manifest>& saved, const IgnitedTiles& ignitions,
                      const OverflowReports& overflows) {
  const std::vector<RangeLoad> held = saved_load(saved);
  std::vector<RangeLoad> coming = not_yet_in(LoadMap(held), ignitions.load());
  for (RangeLoad& piece : coming) piece.cost_ns = piece.bytes;
  std::vector<RangeLoad> overflowed;
  for (const auto& report : overflows) overflowed = superseded_by(std::move(overflowed), *report);
  // What overflowed includes the tiles that ignite there.
  coming = superseded_by(std::move(coming), overflowed);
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

}  // namespace tickgrid
