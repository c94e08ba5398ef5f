#include "data/amendments/final_link.hpp"

#include "data/snapshots/snapshot_links.hpp"

namespace tickgrid::data {
namespace {

Path note_in(const Path& run_folder) { return run_folder / "snapshots-folder"; }

}  // namespace

void note_snapshots_folder(const Path& run_folder, const Path& snapshots) {
  if (!snapshots.empty()) os::update_file(note_in(run_folder), std::filesystem::absolute(snapshots).string());
}

void remove_final_link(const Path& run_folder, const std::string& run) {
  if (const std::optional<std::string> snapshots = os::read_file(note_in(run_folder)))
    SnapshotLinks(*snapshots, run).remove_ends({}, SIZE_MAX);
}

}  // namespace tickgrid::data
