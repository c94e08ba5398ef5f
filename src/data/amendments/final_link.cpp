#include "data/amendments/final_link.hpp"

#include <fmt/format.h>

#include <sstream>

#include "cluster/folders/store_folder.hpp"
#include "data/snapshots/snapshot_links.hpp"
#include "http/formats/views.hpp"

namespace tickgrid::data {
namespace {

Path note_in(const Path& run_folder) { return run_folder / "snapshots-folder"; }

/// The note has their paths, with a zero byte between them.
std::vector<std::string> folders_noted_in(const Path& run_folder) {
  std::vector<std::string> folders;
  std::istringstream note(os::read_file(note_in(run_folder)).value_or(""));
  for (std::string folder; std::getline(note, folder, '\0');) folders.push_back(folder);
  return folders;
}

void remove_all_ends(const Path& snapshots, const std::string& run) {
  SnapshotLinks(snapshots, run).remove_ends({}, SIZE_MAX);
}

void remove_noted_ends(const Path& run_folder, const Path& snapshots, const std::string& run) try {
  remove_all_ends(snapshots, run);
} catch (const std::runtime_error& error) {
  throw UserError(
      fmt::format("{}: may have a link `final` that would lack the run's next inputs ({}); mend that folder or, once "
                  "nobody can start from that link, delete {}",
                  snapshots.string(), error.what(), note_in(run_folder).string()));
}

}  // namespace

void note_snapshots_folder(const Path& run_folder, const Path& snapshots, const std::string& run, Tick last_tick) {
  const std::vector<std::string> earlier = folders_noted_in(run_folder);
  const std::string wanted = snapshots.empty() ? "" : std::filesystem::absolute(snapshots).string();
  std::vector<std::string> noted;
  for (const std::string& folder : earlier) {
    // That folder may hang, so it is left alone if the name is the same.
    if (std::error_code absent; folder == wanted || std::filesystem::equivalent(folder, wanted, absent)) continue;
    const bool has_finished = SnapshotLinks(folder, run).tick_of(SnapshotLinks::kFinal) >= last_tick;
    if (!has_finished) remove_noted_ends(run_folder, folder, run);
    // It may only be unmounted just now.
    if (has_finished || wanted.empty()) noted.push_back(folder);
  }
  if (!wanted.empty()) noted.push_back(wanted);
  if (noted == earlier) return;
  const std::string note = fmt::to_string(fmt::join(noted, std::string_view("\0", 1)));
  os::replace_file(note_in(run_folder), note, os::Durability::durable);
}

void remove_final_link(const Path& folder, const std::string& run) {
  for (const Path& holder : cluster::with_holders(folder)) {
    const std::vector<std::string> noted = folders_noted_in(holder);
    for (const std::string& snapshots : noted) remove_noted_ends(holder, snapshots, run);
    if (!noted.empty()) return;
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
