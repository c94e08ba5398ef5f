#include "data/store_remains.hpp"

#include <fmt/format.h>

#include <charconv>

#include "cluster/local_cluster.hpp"
#include "cluster/machine_roles.hpp"
#include "cluster/store_folder.hpp"
#include "os/scratch_folder.hpp"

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
  const os::ScratchFolder links;
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(fs::absolute(folder), error)) {
    const std::string name = entry.path().filename();
    if (name.starts_with(prefix)) fs::create_symlink(entry.path(), links.path() / name.substr(prefix.size()), error);
  }
  try {
    Scenario found = scenario::load_scenario(links.path(), models);
    return scenario::find_import_damage(found).empty() ? std::optional(std::move(found)) : std::nullopt;
  } catch (const UserError&) {
    return std::nullopt;
  }
}

}  // namespace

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
  // A stale folder may be from before the run was made longer.
  std::vector<Path> newest_first = folders;
  std::ranges::stable_sort(newest_first, std::greater(), [&](const Path& folder) {
    const auto heard = std::ranges::find(testimonies, folder.string(), &protocol::Testimony::folder);
    return heard != testimonies.end() ? heard->position.index : protocol::LogIndex{};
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
