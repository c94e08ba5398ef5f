// What is left in the folders of a run's stores. Reading changes nothing in them.
#pragma once

#include "data/audit.hpp"
#include "protocol/salvage.hpp"
#include "protocol/store/files.hpp"
#include "scenario/scenario_files.hpp"
#include "supervisor/folder_owner.hpp"

namespace tickgrid::data {

/// None if the folder cannot be read.
std::multimap<protocol::ChunkKey, Path> chunk_files_in(const Path& folder);

/// What a restart or a rescue would miss in a store's folder, besides chunks: a line for each piece that its file
/// `witness` names and that is not sound, and one if its copy of the scenario is not. The store may be running.
void audit_essentials(const Path& folder, const Scenario& scenario, scenario::Models models, AuditReport& report);

struct StoreRemains {
  /// Each path is a store's folder, the data folder of a `node`, or the folder of an `up`. Throws a UserError if one is
  /// no folder.
  static StoreRemains read(std::span<const Path> paths);

  /// The run's scenario, from a sound copy in or beside these folders. Throws a UserError if there is none.
  Scenario find_scenario(scenario::Models models) const;

  std::vector<Path> folders;
  supervisor::RunIdentity run;
  std::vector<protocol::Testimony> testimonies;
  /// The sound ones of all the folders.
  protocol::Pieces pieces;
  std::multimap<protocol::ChunkKey, Path> chunks;
  /// Why some folders do not count.
  std::vector<std::string> remarks;
};

}  // namespace tickgrid::data
