#include "cluster/folders/amended_folder.hpp"

#include <fmt/format.h>

#include "cluster/folders/begun_mark.hpp"
#include "cluster/folders/first_command.hpp"
#include "cluster/local_cluster.hpp"
#include "os/build.hpp"
#include "os/failpoint.hpp"
#include "protocol/store/files.hpp"

namespace tickgrid::cluster {
namespace {

namespace fs = std::filesystem;

Path draft_in(const Path& run_folder) { return run_folder / "amendment.draft"; }
Path amendment_in(const Path& run_folder) { return run_folder / "amendment"; }
Path snapshots_in(const Path& folder) { return folder / "superseded"; }
/// That folder may be on another disk, from which nothing can be renamed. So a draft has only a link to this.
Path new_snapshots_in(const Path& run_folder) { return snapshots_in(run_folder) / "draft"; }

bool is_unfinished(const Path& run_folder) {
  std::error_code absent;
  return fs::exists(beginning_in(amendment_in(run_folder)), absent);
}

/// A beginning that is damaged is for `verify` to report.
bool awaits_first_launch(const Path& run_folder) try {
  bool is_witnessed = false;
  for (u32 id = 0; id < RunFolder::kStores; ++id)
    is_witnessed |= fs::exists(RunFolder{run_folder}.store(id) / protocol::kWitnessFile);
  return !is_witnessed && !fs::exists(begun_mark_in(run_folder)) && !superseded_in(run_folder).empty();
} catch (const UserError&) {
  return false;
}

/// The folder itself stays, since it may be a link, or another disk.
void empty_folder(const Path& folder) {
  if (!fs::exists(folder)) return;
  for (const Path& entry : std::vector<Path>(fs::directory_iterator(folder), fs::directory_iterator())) {
    if (entry.filename() != "lost+found") fs::remove_all(entry);
  }
  os::sync_folder(folder);
}

void move_durably(const Path& from, const Path& to) {
  fs::rename(from, to);
  os::sync_folder(to.parent_path());
  os::sync_folder(from.parent_path());
}

void replace_run(const RunFolder& run) {
  const Path amendment = amendment_in(run.path);
  run.refuse_shared_data();
  read_beginning(beginning_in(amendment));
  const Path kept = os::create_private_folder(snapshots_in(run.path));
  // The operator may have deleted them.
  const Path drafted = snapshots_in(amendment);
  for (const fs::directory_entry& snapshot :
       fs::exists(drafted) ? fs::directory_iterator(drafted) : fs::directory_iterator()) {
    fs::remove_all(kept / snapshot.path().filename());
    move_durably(snapshot, kept / snapshot.path().filename());
  }
  for (const Path& part : run.data_folders()) {
    empty_folder(run.path / part);
    os::reach_failpoint("amend_emptied");
  }
  for (u32 id = 0; id < kMostLocalGateways; ++id) {
    fs::remove(run.published(id));
    fs::remove(run.synced_published(id));
  }
  fs::remove(begun_mark_in(run.path));
  fs::remove_all(beginning_in(run.path));
  os::sync_folder(run.path);
  os::reach_failpoint("amend_cleared");
  move_durably(beginning_in(amendment), beginning_in(run.path));
  os::reach_failpoint("amend_replaced");
}

}  // namespace

void prepare_for_amendment(const RunFolder& run) {
  os::create_private_folder(run.path);
  os::create_private_folder(snapshots_in(run.path));
  run.refuse_shared_data();
}

AmendmentDraft::AmendmentDraft(Path run_folder) : run_folder_(std::move(run_folder)) {
  fs::remove_all(draft_in(run_folder_));
  fs::remove_all(new_snapshots_in(run_folder_));
  os::create_private_folder(beginning());
  os::create_private_folder(new_snapshots_in(run_folder_));
  fs::create_directory_symlink(new_snapshots_in(".."), snapshots_in(draft_in(run_folder_)));
  inherit_first_beginning(run_folder_, beginning());
  inherit_first_command(run_folder_, beginning());
}

AmendmentDraft::~AmendmentDraft() {
  std::error_code ignored;
  if (fs::exists(draft_in(run_folder_), ignored)) fs::remove_all(new_snapshots_in(run_folder_), ignored);
  fs::remove_all(draft_in(run_folder_), ignored);
}

Path AmendmentDraft::beginning() const { return beginning_in(draft_in(run_folder_)); }

Path AmendmentDraft::snapshot_of(std::string_view superseded_run) const {
  return new_snapshots_in(run_folder_) / superseded_run;
}

void AmendmentDraft::commit() const {
  const Path draft = draft_in(run_folder_);
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(draft)) {
    if (entry.is_directory()) os::sync_folder(entry);
  }
  os::sync_folder(draft);
  os::reach_failpoint("amend_drafted");
  move_durably(draft, amendment_in(run_folder_));
  os::reach_failpoint("amend_committed");
}

void finish_amendment(const RunFolder& run) {
  if (is_unfinished(run.path)) {
    // The rename that decided may not have been synced yet.
    os::sync_folder(run.path);
    replace_run(run);
  }
  fs::remove_all(amendment_in(run.path));
  fs::remove_all(draft_in(run.path));
  std::error_code out_of_reach;
  fs::remove_all(new_snapshots_in(run.path), out_of_reach);
}

void refuse_unfinished_amendment(const Path& run_folder) {
  if (!is_unfinished(run_folder) && (os::FolderLock::is_held(run_folder) || !awaits_first_launch(run_folder))) return;
  throw UserError(fmt::format("{}: has been amended, and the new run has yet to begin; start it with the same `up`",
                              run_folder.string()));
}

void refuse_amendment_of_other_build(const Path& run_folder) {
  if (!awaits_first_launch(run_folder)) return;
  if (read_beginning(beginning_in(run_folder)).founding.builds.back().id == os::build_id()) return;
  throw UserError(fmt::format(
      "{}: was amended with another build; start it with that one and stop it first, or say --force-upgrade",
      run_folder.string()));
}

std::vector<protocol::Superseded> superseded_in(const Path& run_folder) {
  const Path beginning = beginning_in(is_unfinished(run_folder) ? amendment_in(run_folder) : run_folder);
  if (!fs::exists(beginning)) return {};
  return read_beginning(beginning).founding.origin.value_or(protocol::Origin{}).superseded;
}

}  // namespace tickgrid::cluster
