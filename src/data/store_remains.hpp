// What is left in the folders of a run's stores. Reading changes nothing in them.
#pragma once

#include "protocol/salvage.hpp"
#include "protocol/store/files.hpp"
#include "supervisor/folder_owner.hpp"

namespace tickgrid::data {

struct StoreRemains {
  /// Each path is a store's folder, the data folder of a `node`, or the folder of an `up`. Throws a UserError if one is
  /// no folder.
  static StoreRemains read(std::span<const Path> paths);

  /// The file of a sound copy, if there is one.
  std::optional<std::string> chunk_file(const protocol::ChunkKey& key) const;

  supervisor::RunIdentity run;
  std::vector<protocol::Testimony> testimonies;
  /// The sound ones of all the folders.
  protocol::Pieces pieces;
  std::multimap<protocol::ChunkKey, Path> chunks;
  /// Why some folders do not count.
  std::vector<std::string> remarks;
};

}  // namespace tickgrid::data
