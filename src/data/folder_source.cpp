#include "data/folder_source.hpp"

#include <fmt/format.h>

#include "data/run_storage.hpp"
#include "http/formats/record_json.hpp"
#include "os/build.hpp"
#include "os/folder.hpp"
#include "protocol/codec.hpp"

namespace tickgrid::data {
namespace {

std::optional<Bytes> sound_chunk(const protocol::ChunkKey& key, const os::UniqueFd& file) try {
  const Bytes bytes = os::read_from_disk(file);
  return chunk_file_damage(key, bytes.span()).empty() ? std::optional(protocol::chunk_in(bytes)) : std::nullopt;
} catch (const std::system_error&) {
  return std::nullopt;
}

/// If the saved tick is not whole, a stale folder's may be, and shortens the replay.
void add_older_checkpoints(const StoreRemains& remains, std::vector<protocol::Manifest>& checkpoints) {
  for (const protocol::Testimony& store : remains.testimonies) {
    const std::string text = protocol::text_of_chain(remains.pieces, store.essentials.saved).value_or("");
    if (text.empty()) continue;
    auto manifest = protocol::decode<protocol::Manifest>(text);
    if (std::ranges::count(checkpoints, manifest.order, &protocol::Manifest::order) == 0)
      checkpoints.push_back(std::move(manifest));
  }
}

/// Adds what the furthest of the stores that keep the manifests has. `saved_tick` is that of the furthest of all.
void read_catalogue(const StoreRemains& remains, Tick saved_tick, FolderSource::Catalogue& catalogue) {
  const protocol::Testimony& keeper = *std::ranges::max_element(
      remains.testimonies, {},
      [](const protocol::Testimony& one) { return std::pair(one.essentials.history != 0, one.position.index); });
  std::vector<std::string>& gaps = catalogue.gaps.other;
  if (keeper.essentials.history == 0) {
    gaps.emplace_back("none of these stores keeps the manifests; add the folders of the others");
  } else if (keeper.essentials.saved_tick != saved_tick) {
    gaps.push_back(
        fmt::format("the folders that keep the manifests, such as {}, are older than saved tick {}; add a newer one",
                    keeper.folder, saved_tick));
  }
  const auto text_of = [&](u64 chain) -> std::optional<std::string> {
    if (chain == 0) return std::nullopt;
    std::optional<std::string> text = protocol::text_of_chain(remains.pieces, chain);
    if (!text)
      gaps.push_back(protocol::describe_missing_piece(keeper, protocol::chain_of(remains.pieces, chain).back()));
    return text;
  };
  for (const u64 chain : {keeper.essentials.saved, keeper.essentials.previous}) {
    if (const auto text = text_of(chain)) catalogue.checkpoints.push_back(protocol::decode<protocol::Manifest>(*text));
  }
  if (const auto text = text_of(keeper.essentials.history)) {
    auto history = protocol::decode<protocol::History>(*text);
    catalogue.archives = std::move(history.archives);
    catalogue.run.builds = std::move(history.builds);
    catalogue.run.origin = history.origin;
    catalogue.run.follows_clock = history.follows_clock;
    std::ranges::copy(history.kept, std::back_inserter(catalogue.checkpoints));
    catalogue.kept = std::move(history.kept);
  }
  if (const auto text = text_of(keeper.essentials.records)) {
    catalogue.entries.push_back({.index = keeper.position.index,
                                 .metadata = {protocol::Records{protocol::unpack<protocol::TickRecord>(*text)}}});
  }
  add_older_checkpoints(remains, catalogue.checkpoints);
  std::erase_if(catalogue.checkpoints, [&](const auto& one) { return is_withdrawn(catalogue.run.builds, one); });
  for (const protocol::Manifest& one : catalogue.checkpoints)
    catalogue.run.highest_tick = std::max(catalogue.run.highest_tick, one.tick);
}

void add_body_hashes(std::span<const protocol::Input> logged, std::span<protocol::Input> stored) {
  for (std::size_t n = 0; n < std::min(logged.size(), stored.size()); ++n) {
    if (!stored[n].body_hash && stored[n].key == logged[n].key) stored[n].body_hash = logged[n].body_hash;
  }
}

/// A log from before storage version 15 has not withdrawn them.
void drop_doubted_checkpoints(const protocol::RunMetadata& metadata, FolderSource::Catalogue& catalogue) {
  std::erase_if(catalogue.checkpoints, [&](const auto& one) { return one.tick >= metadata.first_in_doubt; });
}

/// The stores had no refusals, no pause, no hashes of bodies and no alarm's doubt before storage version 15. `dir` may
/// be the folder of an `up`, or anything.
void add_what_only_etcd_has(const Path& dir, scenario::Models models, FolderSource::Catalogue& catalogue) try {
  const RunStorage storage(dir, models);
  const LogInspection inspection = inspect_sound_log(storage.etcd(), storage.folders());
  if (inspection.run != catalogue.run.run) throw UserError("that etcd is another run's");
  catalogue.run.refused_inputs = inspection.log.value().metadata().refused_inputs;
  catalogue.run.is_paused = is_paused(inspection.log.value().metadata());
  add_body_hashes(excerpt_of(inspection.log.value(), {}).inputs, catalogue.run.inputs);
  drop_doubted_checkpoints(inspection.log.value().metadata(), catalogue);
} catch (const std::exception&) {
  catalogue.gaps.other.push_back(
      fmt::format("build {} kept the refused keys and the pause in etcd alone; if that can still be started, "
                  "take the snapshot with --cluster",
                  catalogue.run.builds.back().id));
}

/// A branch looks like any new run until its leader has stored its beginning, and would be taken to start at tick 0.
void require_beginning(const FolderSource::Catalogue& catalogue) {
  const protocol::Excerpt& run = catalogue.run;
  if (run.origin || !run.inputs.empty() || std::max(run.highest_tick, run.last_possible_tick) != kNoTick ||
      !catalogue.gaps.empty())
    return;
  throw UserError(
      "the run has stored no tick and no input yet; resume it, or go back to its scenario, with any --from and "
      "--inputs that it was given. If `amend --dir` has made it, go back to the old run in superseded/ instead");
}

}  // namespace

std::unique_ptr<FolderSource> FolderSource::of_run(const Path& dir, scenario::Models models) {
  const RunStorage storage(dir, models);
  LogInspection inspection = inspect_sound_log(storage.etcd(), storage.folders());
  const protocol::RunMetadata& metadata = inspection.log.value().metadata();
  Catalogue catalogue{
      .run = excerpt_of(*inspection.log, {}), .archives = metadata.archives, .entries = std::move(inspection.entries)};
  catalogue.run.run = inspection.run;
  catalogue.kept = metadata.kept;
  catalogue.runnable_tick = inspection.log->highest_runnable();
  for (const protocol::Manifest* checkpoint : metadata.checkpoints()) catalogue.checkpoints.push_back(*checkpoint);
  drop_doubted_checkpoints(metadata, catalogue);
  std::multimap<protocol::ChunkKey, Path> files;
  for (const auto& [machine, folder] : storage.folders()) files.merge(chunk_files_in(folder));
  return std::make_unique<FolderSource>(storage.scenario(), std::move(catalogue), std::move(files));
}

std::unique_ptr<FolderSource> FolderSource::of_stores(StoreRemains remains, const Path& scenario,
                                                      scenario::Models models) {
  protocol::Salvage salvage = salvage_inputs(remains.testimonies, remains.pieces);
  const protocol::Essentials& witnessed = salvage.source.essentials;
  Catalogue catalogue{.run = {.run = salvage.source.provenance.run,
                              .inputs = std::move(salvage.inputs),
                              .refused_inputs = std::move(salvage.refusals),
                              .is_paused = witnessed.is_paused != 0,
                              .last_possible_tick = witnessed.last_possible_tick},
                      .gaps = {std::move(salvage.doubts)}};
  read_catalogue(remains, witnessed.saved_tick, catalogue);
  const std::vector<protocol::Build>& builds = catalogue.run.builds;
  if (witnessed == witnessed.plain() && !builds.empty() && builds.back().id != os::build_id())
    add_what_only_etcd_has(remains.folders.front() / ".." / "..", models, catalogue);
  Scenario found = scenario.empty() ? remains.find_scenario(models)
                                    : scenario::load_scenario(scenario, models, Acceptance::accepted);
  // A TOML file does not say which release began the run.
  for (int edition = 0; edition < kEdition && found.fingerprint != remains.run.scenario; ++edition)
    found = scenario::load_scenario(scenario, models, Acceptance::accepted, scenario::Notes::skip, {}, edition);
  if (found.fingerprint != remains.run.scenario)
    throw UserError(
        fmt::format("{}: is not the scenario with which this run began; name its scenario-copy", scenario.string()));
  return std::make_unique<FolderSource>(std::move(found), std::move(catalogue), std::move(remains.chunks));
}

FolderSource::FolderSource(Scenario scenario, Catalogue catalogue, std::multimap<protocol::ChunkKey, Path> files,
                           std::unique_ptr<os::ScratchFolder> scratch)
    : scratch_(std::move(scratch)),
      scenario_(std::move(scenario)),
      catalogue_(std::move(catalogue)),
      files_(std::move(files)) {
  require_beginning(catalogue_);
  std::ranges::stable_sort(catalogue_.checkpoints, std::greater(), &protocol::Manifest::tick);
}

void FolderSource::add_from_log(const protocol::Excerpt& run) {
  protocol::Excerpt& known = catalogue_.run;
  if (run.run != known.run) throw std::runtime_error("the stores' folders are of another run than the log");
  if (run.inputs.size() > known.inputs.size()) known.inputs = run.inputs;
  add_body_hashes(run.inputs, known.inputs);
  if (run.refused_inputs.size() > known.refused_inputs.size()) known.refused_inputs = run.refused_inputs;
  known.highest_tick = std::max(known.highest_tick, run.highest_tick);
}

Tick FolderSource::present() {
  return std::max({catalogue_.run.highest_tick, catalogue_.runnable_tick, tick_by_clock(scenario_, catalogue_.run)});
}

std::string FolderSource::open(std::string_view what, std::span<const protocol::ChunkRef> chunks) {
  std::map<protocol::ChunkKey, std::vector<os::UniqueFd>> copies;
  for (const protocol::ChunkRef& chunk : chunks) {
    if (chunk.size == 0 || opened_.contains(key_of(chunk))) continue;
    std::vector<os::UniqueFd>& files = copies[key_of(chunk)];
    for (auto [copy, end] = files_.equal_range(key_of(chunk)); copy != end; ++copy)
      files.push_back(os::open_to_read(copy->second));
  }
  std::vector<std::string> missing;
  for (auto& [key, files] : copies) {
    const auto sound = std::ranges::find_if(
        files, [&, &key = key](const os::UniqueFd& file) { return file && sound_chunk(key, file); });
    if (sound != files.end())
      opened_.emplace(key, std::move(*sound));
    else
      missing.push_back(chunk_file_name(key));
  }
  if (missing.empty()) return {};
  return fmt::format("there is no sound copy of {} of the chunks of {}; add the folder of a store that has {}",
                     missing.size(), what, missing.front());
}

protocol::Excerpt FolderSource::excerpt(Tick tick) {
  protocol::Excerpt found = catalogue_.run;
  for (const protocol::Manifest& checkpoint : catalogue_.checkpoints) {
    if (checkpoint.tick > tick) continue;
    std::vector<protocol::ChunkRef> chunks;
    std::ranges::transform(checkpoint.chunks, std::back_inserter(chunks), &protocol::CheckpointChunk::ref);
    std::string gap = open(fmt::format("saved tick {}", checkpoint.tick), chunks);
    if (gap.empty()) {
      found.checkpoint = checkpoint;
      break;
    }
    // A replay can start from any earlier tick.
    if (tick == protocol::kAnyTick)
      catalogue_.gaps.other.push_back(fmt::format("{}, or compute it again with --tick {}", gap, checkpoint.tick));
  }
  return found;
}

Bytes FolderSource::chunk(const protocol::ChunkRef& ref) {
  if (auto bytes = sound_chunk(key_of(ref), opened_.at(key_of(ref)))) return *std::move(bytes);
  throw std::runtime_error(fmt::format("{} can no longer be read", chunk_file_name(key_of(ref))));
}

std::string FolderSource::records(Tick first, Tick last) {
  std::string lines;
  // A tick that was replayed is given its original record.
  const auto add = [&](const protocol::Entry& entry) {
    for (const protocol::TickRecord& record : standing_records(catalogue_.run.builds, entry)) {
      if (record.tick < first || record.tick > last) continue;
      lines += http::record_json(scenario_.kernel->schema(), record) + '\n';
      first = record.tick + 1;
    }
  };
  for (const protocol::ArchiveRef& archive : catalogue_.archives) {
    if (archive.last_tick < first || first > last) continue;
    if (std::string gap = open("the records of past ticks", {&archive.chunk, 1}); !gap.empty())
      catalogue_.gaps.other.push_back(std::move(gap));
    else
      std::ranges::for_each(protocol::decode<protocol::Archive>(chunk(archive.chunk).text()).entries, add);
    opened_.erase(key_of(archive.chunk));
  }
  std::ranges::for_each(catalogue_.entries, add);
  return lines;
}

}  // namespace tickgrid::data
