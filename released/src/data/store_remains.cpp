#include "data/store_remains.hpp"

#include <fmt/format.h>

#include <charconv>

#include "cluster/local_cluster.hpp"
#include "cluster/machine_roles.hpp"
#include "cluster/store_folder.hpp"

namespace tickgrid::data {
namespace {

namespace fs = std::filesystem;

std::vector<Path> stores_in(const Path& path) {
  std::error_code error;
  if (!fs::is_directory(path, error)) os::refuse_path(path, "read", error ? error.value() : ENOTDIR);
  if (const Path store = cluster::DataFolder{path}.store(); fs::is_directory(store, error)) return {store};
  std::vector<Path> stores;
  for (u32 id = 0; id < cluster::RunFolder::kStores; ++id)
    if (const Path store = cluster::RunFolder{path}.store(id); fs::is_directory(store, error)) stores.push_back(store);
  return stores.empty() ? std::vector{path} : stores;
}

std::optional<protocol::StoreId> store_of(const supervisor::FolderOwner& owner) {
  const std::string& role = owner.role;
  u32 id = 0;
  std::from_chars(role.data() + (role.rfind(' ') + 1), role.data() + role.size(), id);
  return cluster::store_owner(id, owner.run) == owner ? std::optional(protocol::StoreId{id}) : std::nullopt;
}

void gather_pieces(const Path& folder, StoreRemains& remains) {
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder, error)) {
    const std::string name = entry.path().filename();
    const std::optional<u64> hash = protocol::parse_piece_file_name(name);
    if (!hash || remains.pieces.contains(*hash)) continue;
    if (const Bytes piece = Bytes::copy_of(os::read_file(entry.path()).value_or("")); protocol::is_piece(*hash, piece))
      remains.pieces[*hash] = piece;
  }
  if (error) os::refuse_path(folder, "read", error.value());
}

void hear_witness(const Path& folder, StoreRemains& remains) {
  const Bytes file = Bytes::copy_of(os::read_file(folder / protocol::kWitnessFile).value_or(""));
  const std::optional<supervisor::FolderOwner> owner = supervisor::read_owner(folder);
  const std::optional<protocol::StoreId> store = owner ? store_of(*owner) : std::nullopt;
  if (!owner || !store) {
    remains.remarks.push_back(fmt::format("{} does not count: it does not say which store's it is", folder.string()));
    return;
  }
  cluster::check_store_folder(folder, *owner);
  if (const std::optional<protocol::LogPosition> position = protocol::parse_witness_file(file.span())) {
    remains.run = owner->run;
    remains.testimonies.push_back({folder, *store, *position, protocol::provenance_in_witness_file(file.span()).value(),
                                   protocol::essentials_in_witness_file(file.span())});
  } else {
    remains.remarks.push_back(
        fmt::format("{} does not count: its file `witness` is missing or damaged", folder.string()));
  }
}

/// Nothing unless the folder has a whole and sound copy, whose files' names have this prefix.
std::optional<Scenario> scenario_in(const Path& folder, std::string_view prefix, scenario::Models models) {
  try {
    Scenario found = scenario::read_copy(folder, prefix, models);
    return scenario::find_import_damage(found).empty() ? std::optional(std::move(found)) : std::nullopt;
  } catch (const UserError&) {
    return std::nullopt;
  }
}

protocol::Essentials essentials_named_in(const Path& folder) {
  const Bytes file = Bytes::copy_of(os::read_file(folder / protocol::kWitnessFile).value_or(""));
  return protocol::parse_witness_file(file.span()) ? protocol::essentials_in_witness_file(file.span())
                                                   : protocol::Essentials{};
}

}  // namespace

void audit_essentials(const Path& folder, const Scenario& scenario, scenario::Models models, AuditReport& report) {
  const protocol::Essentials named = essentials_named_in(folder);
  if (named == protocol::Essentials{}) return;
  StoreRemains remains;
  gather_pieces(folder, remains);
  // A running store deletes the pieces that it no longer names.
  const std::vector<u64> still_named = protocol::chains_of(remains.pieces, essentials_named_in(folder));
  for (const u64 hash : protocol::chains_of(remains.pieces, named)) {
    if (remains.pieces.contains(hash) || std::ranges::count(still_named, hash) == 0) continue;
    const Path file = folder / protocol::piece_file_name(hash);
    if (fs::exists(file))
      report.fail("damaged: " + file.string());
    else
      report.doubt(fmt::format("missing: {}; a rescue needs it from another store", file.string()));
  }
  // Not every store keeps the scenario, or its pages.
  const std::string prefix = (folder / cluster::kScenarioPrefix).string();
  const auto files = scenario::files_of_copy(scenario);
  const auto is_kept = [&](const auto& file) { return fs::exists(prefix + file.first); };
  if (std::ranges::none_of(files, is_kept)) return;
  if (!std::ranges::all_of(files, is_kept)) {
    for (const auto& [name, contents] : files) {
      if (name == "imported.pages") continue;
      const std::optional<std::string> text = os::read_file(prefix + name);
      if (!text) report.doubt(fmt::format("missing: {}{}; a rescue needs it from another store", prefix, name));
      if (text && text != contents.text()) report.doubt(fmt::format("damaged or out of date: {}{}", prefix, name));
    }
    return;
  }
  const std::optional<Scenario> kept = scenario_in(folder, cluster::kScenarioPrefix, models);
  if (!kept || kept->fingerprint != scenario.fingerprint)
    report.fail(fmt::format("damaged: {}*", prefix));
  else if (kept->ticks != scenario.ticks)
    report.doubt(fmt::format("damaged or out of date: {}ticks", prefix));
}

std::multimap<protocol::ChunkKey, Path> chunk_files_in(const Path& folder) {
  std::multimap<protocol::ChunkKey, Path> files;
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder, error)) {
    if (const auto key = protocol::parse_chunk_file_name(entry.path().filename().string()))
      files.emplace(*key, entry.path());
  }
  return files;
}

StoreRemains StoreRemains::read(std::span<const Path> paths) {
  StoreRemains remains;
  for (const Path& path : paths) {
    for (const Path& folder : stores_in(path)) {
      remains.folders.push_back(folder);
      hear_witness(folder, remains);
      gather_pieces(folder, remains);
      remains.chunks.merge(chunk_files_in(folder));
    }
  }
  return remains;
}

Scenario StoreRemains::find_scenario(scenario::Models models) const {
  // A run only gets longer, so a folder with fewer ticks is stale or damaged.
  std::vector<Path> newest_first = folders;
  std::ranges::stable_sort(newest_first, std::greater(), [&](const Path& folder) {
    const auto heard = std::ranges::find(testimonies, folder.string(), &protocol::Testimony::folder);
    const std::string ticks = os::read_file(folder / fmt::format("{}ticks", cluster::kScenarioPrefix)).value_or("");
    return std::pair(std::strtoll(ticks.c_str(), nullptr, 10),
                     heard != testimonies.end() ? heard->position.index : protocol::LogIndex{});
  });
  for (const Path& folder : newest_first) {
    std::optional<Scenario> found = scenario_in(folder, cluster::kScenarioPrefix, models);
    if (!found) found = scenario_in(scenario::scenario_copy_in(folder / ".." / ".."), "", models);
    if (found && found->fingerprint == run.scenario) return *std::move(found);
  }
  throw UserError(
      "none of these folders has a sound copy of the scenario and its landscape, for a model of this program; "
      "add the folder of store 0, 1 or 2, or name the run's scenario-copy with --scenario");
}

}  // namespace tickgrid::data
