#include "data/snapshots/snapshot_source.hpp"

#include <fmt/format.h>

#include "cluster/folders/beginning_folder.hpp"
#include "data/progress.hpp"
#include "data/snapshots/snapshot_index.hpp"
#include "protocol/codec.hpp"

namespace tickgrid::data {
namespace {

protocol::Excerpt read_excerpt(const Path& snapshot) {
  return protocol::decode<protocol::Excerpt>(os::read_required_file(snapshot / kExcerptFile));
}

Tick tick_of(const protocol::Excerpt& stored) { return stored.checkpoint ? stored.checkpoint->tick : kNoTick; }

/// Whether its tick was asked for, and so is its present.
bool has_gone_back(const protocol::Excerpt& stored) {
  const bool is_amendment = stored.origin && stored.origin->run == stored.run;
  return stored.highest_tick > tick_of(stored) && stored.last_possible_tick == kNoTick && !is_amendment;
}

}  // namespace

boost::json::object check_snapshot_files(const Path& folder) {
  boost::json::object index = read_index(folder);
  const boost::json::object& files = index.at("files").as_object();
  Progress progress("checking the snapshot", files.size());
  for (const auto& [name, listed] : files) {
    const Path path = folder / std::string_view(name);
    const os::UniqueFd file = os::open_to_read(path);
    if (!file || listed != describe_file(os::map_file(file).text()))
      throw UserError(
          fmt::format("{}: is {}; copy the snapshot again", path.string(), file ? "damaged" : "missing or unreadable"));
    progress.add(1);
  }
  return index;
}

SnapshotSource::SnapshotSource(const Path& folder, scenario::Models models)
    : folder_(std::filesystem::weakly_canonical(folder)),
      index_(check_snapshot_files(folder_)),
      scenario_(scenario::load_scenario(scenario::scenario_copy_in(folder_), models)) {}

void SnapshotSource::require_complete() const {
  const auto [in_inputs, other] = gaps();
  if (in_inputs.empty() && other.empty()) return;
  throw UserError(
      fmt::format("{}; take it again from more stores' folders, or say --accept-incomplete if those are gone",
                  in_inputs.empty() ? other.front() : in_inputs.front()));
}

Path SnapshotSource::chunks_folder() const { return folder_ / kChunksFolder; }

protocol::Excerpt SnapshotSource::excerpt(Tick tick) {
  protocol::Excerpt found = read_excerpt(folder_);
  // To a snapshot that has gone back in time, the run's later inputs are mere plans.
  if (has_gone_back(found)) {
    found.inputs = protocol::plan_inputs(std::move(found.inputs));
    if (found.origin) found.origin->last_input_tick = kNoTick;
  }
  found.highest_tick = tick_of(found);
  if (found.highest_tick <= tick) return found;
  found.checkpoint.reset();
  for (protocol::Manifest& kept : std::exchange(found.past, {}).kept) {
    if (kept.tick <= tick) found.checkpoint = std::move(kept);
  }
  return found;
}

std::vector<protocol::Manifest> SnapshotSource::kept_checkpoints() { return excerpt(protocol::kAnyTick).past.kept; }

/// Until an amended run has caught up, it stands for the run that it supersedes.
Tick SnapshotSource::present() {
  const protocol::Excerpt run = read_excerpt(folder_);
  const bool catches_up = run.origin && !run.origin->superseded.empty() && !has_gone_back(run);
  return std::max(tick_of(run), catches_up ? run.origin->superseded.back().last_tick : kNoTick);
}

Bytes SnapshotSource::chunk(const protocol::ChunkRef& ref) { return cluster::read_chunk(chunks_folder(), ref); }

std::string SnapshotSource::records(Tick first, Tick last) {
  return std::string(select_records(os::read_required_file(folder_ / kRecordsFile), first, last));
}

RunSource::Gaps SnapshotSource::gaps() const {
  const std::string name = folder_ / kIndexFile;
  if (index_.at("has_every_input") != true)
    return {.in_inputs = {name + ": the snapshot is incomplete, and may lack acknowledged inputs"}};
  if (index_.at("complete") != true)
    return {.other = {name + ": the snapshot is incomplete, and lacks the saved tick, or some records or refusals"}};
  return {};
}

}  // namespace tickgrid::data
