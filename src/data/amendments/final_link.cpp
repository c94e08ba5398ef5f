#include "data/amendments/final_link.hpp"

#include "data/snapshots/snapshot_links.hpp"
#include "http/formats/views.hpp"
#include "protocol/store/files.hpp"

namespace tickgrid::data {
namespace {

Path note_in(const Path& run_folder) { return run_folder / "snapshots-folder"; }

void remove_all_ends(const Path& snapshots, const std::string& run) {
  SnapshotLinks(snapshots, run).remove_ends({}, SIZE_MAX);
}

}  // namespace

void note_snapshots_folder(const Path& run_folder, const Path& snapshots, const std::string& run) {
  const std::optional<std::string> earlier = os::read_file(note_in(run_folder));
  const std::string wanted = snapshots.empty() ? "" : std::filesystem::absolute(snapshots).string();
  // That folder may hang, so it is left alone if the name is the same.
  if (earlier == wanted) return;
  if (std::error_code absent; earlier && !std::filesystem::equivalent(*earlier, wanted, absent))
    remove_all_ends(*earlier, run);
  if (!wanted.empty()) os::replace_file(note_in(run_folder), wanted, os::Durability::durable);
}

void remove_final_link(const Path& folder, const std::string& run) {
  const Path whole = std::filesystem::canonical(folder);
  const bool is_store = std::filesystem::exists(whole / protocol::kWitnessFile);
  for (const Path& holder :
       is_store ? std::vector{whole.parent_path(), whole.parent_path().parent_path()} : std::vector{whole}) {
    if (const std::optional<std::string> snapshots = os::read_file(note_in(holder)))
      return remove_all_ends(*snapshots, run);
  }
}

void remove_final_link_to(const Path& snapshot, const std::string& run) {
  const Path whole = std::filesystem::canonical(snapshot);
  const Path link = SnapshotLinks(whole.parent_path(), run).find(SnapshotLinks::kFinal);
  if (std::error_code absent; std::filesystem::equivalent(link, whole, absent))
    remove_all_ends(whole.parent_path(), run);
}

void remove_final_links(const Path& snapshots, std::span<const protocol::Superseded> superseded) {
  if (snapshots.empty()) return;
  for (const protocol::Superseded& old : superseded) remove_all_ends(snapshots, http::name_of(old.run));
}

}  // namespace tickgrid::data
