#include "data/amendments/folder_amendment.hpp"

#include "cluster/folders/amended_folder.hpp"
#include "data/amendments/final_link.hpp"
#include "data/folder_source.hpp"
#include "data/snapshots/snapshot_writer.hpp"
#include "data/start.hpp"
#include "http/formats/views.hpp"

namespace tickgrid::data {
namespace {

namespace fs = std::filesystem;

/// A branch keeps no checkpoint from before its origin, and the next amendment may go back further than this one. So
/// the newest of the old run's are carried along, each in a folder of its own.
constexpr const char* kEarlierFolder = "earlier";
constexpr int kMostEarlier = 16;
constexpr u64 kMostEarlierBytes = 1024 * MiB;

/// One that is damaged only makes the replay longer.
void add_earlier_checkpoints(const Path& dir, FolderSource& run) {
  std::error_code absent;
  for (const fs::directory_entry& folder :
       fs::directory_iterator(cluster::beginning_in(dir) / kEarlierFolder, absent)) {
    try {
      if (auto checkpoint = cluster::read_beginning(folder).checkpoint) run.add_checkpoint(*checkpoint, folder);
    } catch (const UserError&) {
      continue;
    }
  }
}

void write_with_chunks(RunSource& source, const protocol::Beginning& beginning, const Path& folder) {
  os::create_private_folder(folder);
  for (const protocol::CheckpointChunk& chunk : beginning.checkpoint.value_or(protocol::Manifest{}).chunks) {
    if (chunk.ref.size > 0) cluster::write_chunk(folder, chunk.ref, source.chunk(chunk.ref));
  }
  cluster::write_plan(folder, beginning);
}

void carry_checkpoints_through(Tick last, RunSource& run, const Path& beginning) {
  u64 bytes = 0;
  for (int count = 0; count < kMostEarlier && last >= 0; ++count) {
    const std::optional<protocol::Manifest> checkpoint = run.excerpt(last).checkpoint;
    if (!checkpoint) return;
    bytes += checkpoint->bytes();
    if (bytes > kMostEarlierBytes) return;
    write_with_chunks(run, {.checkpoint = checkpoint}, beginning / kEarlierFolder / std::to_string(checkpoint->tick));
    last = checkpoint->tick - 1;
  }
}

}  // namespace

LastWords LastWords::of(RunSource& run) {
  protocol::Excerpt excerpt = run.excerpt(0);
  std::string records = run.records(excerpt.origin ? excerpt.origin->tick + 1 : 0, excerpt.highest_tick);
  return {std::move(excerpt), std::move(records)};
}

protocol::Superseded amend_folder(const Path& dir, const Amendment& amendment, LastWords log, scenario::Models models) {
  const std::unique_ptr<FolderSource> run =
      FolderSource::of_stores(StoreRemains::read({&dir, 1}), scenario::scenario_copy_in(dir), models);
  require_whole_catalogue(*run);
  run->add_from_log(log.excerpt, std::move(log.records));
  const cluster::AmendmentDraft draft(dir);
  write_snapshot(*run, std::nullopt, draft.snapshot_of(http::name_of(log.excerpt.run)));

  add_earlier_checkpoints(dir, *run);
  AmendedRun amended(*run, amendment, AmendedRun::Vetting::done);
  const protocol::Beginning beginning = beginning_of_branch(amended.excerpt(protocol::kAnyTick), {.keep_pause = true});
  write_with_chunks(amended, beginning, draft.beginning());
  carry_checkpoints_through(beginning.founding.origin.value().tick, *run, draft.beginning());
  remove_final_link(dir, http::name_of(log.excerpt.run));
  draft.commit();
  return amended.superseded();
}

}  // namespace tickgrid::data
