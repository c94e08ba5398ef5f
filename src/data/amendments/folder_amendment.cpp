#include "data/amendments/folder_amendment.hpp"

#include "cluster/folders/amended_folder.hpp"
#include "cluster/local_cluster.hpp"
#include "data/amendments/final_link.hpp"
#include "data/snapshots/snapshot_writer.hpp"
#include "data/start.hpp"
#include "http/formats/views.hpp"

namespace tickgrid::data {

void vet_in_folder(const Path& dir, RunSource& run, const Amendment& amendment) {
  vet(run, amendment, cluster::workers_noted_in(dir));
  cluster::prepare_for_amendment({std::filesystem::canonical(dir)});
}

protocol::Superseded amend_folder(const Path& dir, const Amendment& amendment, const protocol::Excerpt& log,
                                  scenario::Models models) {
  const std::unique_ptr<FolderSource> run =
      FolderSource::of_stores(StoreRemains::read({&dir, 1}), scenario::scenario_copy_in(dir), models);
  require_whole_catalogue(*run);
  run->add_from_log(log);
  const cluster::AmendmentDraft draft(dir);
  write_snapshot(*run, std::nullopt, draft.snapshot_of(http::name_of(log.run)));

  AmendedRun amended(*run, amendment, std::filesystem::space(dir).available);
  const protocol::Beginning beginning = beginning_of_branch(amended.excerpt(protocol::kAnyTick), {});
  for (const protocol::ChunkRef& chunk : cluster::chunks_of(beginning))
    cluster::write_chunk(draft.beginning(), chunk, amended.chunk(chunk));
  cluster::write_plan_twice(draft.beginning(), beginning);
  remove_final_link(dir, http::name_of(log.run));
  draft.commit();
  return amended.superseded();
}

}  // namespace tickgrid::data
