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

void gather_files(const Path& folder, StoreRemains& remains) {
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder, error)) {
    const std::string name = entry.path().filename();
    if (const auto key = protocol::parse_chunk_file_name(name)) remains.chunks.emplace(*key, entry.path());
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

}  // namespace

StoreRemains StoreRemains::read(std::span<const Path> paths) {
  StoreRemains remains;
  for (const Path& path : paths) {
    for (const Path& folder : stores_in(path)) {
      hear_witness(folder, remains);
      gather_files(folder, remains);
    }
  }
  return remains;
}

std::optional<std::string> StoreRemains::chunk_file(const protocol::ChunkKey& key) const {
  for (auto [copy, end] = chunks.equal_range(key); copy != end; ++copy) {
    std::optional<std::string> file = os::read_file(copy->second);
    if (file && chunk_file_damage(key, std::as_bytes(std::span(*file))).empty()) return file;
  }
  return std::nullopt;
}

}  // namespace tickgrid::data
