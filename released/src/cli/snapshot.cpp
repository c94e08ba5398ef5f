#include <fmt/format.h>

#include "cli/run_sources.hpp"
#include "data/folder_source.hpp"
#include "data/old_run.hpp"
#include "data/snapshot_index.hpp"
#include "data/snapshot_writer.hpp"

namespace tickgrid::cli {
namespace {

void print_error(std::string_view heading, std::span<const std::string> lines) {
  for (const std::string& line : lines) fmt::print(stderr, "{}: {}\n", heading, line);
}

std::unique_ptr<data::RunSource> source_of(const SnapshotArguments& snapshot, scenario::Models models) try {
  if (auto old = data::open_old_run(snapshot.where.dir.empty() ? snapshot.stores : std::vector{snapshot.where.dir},
                                    snapshot.scenario, models))
    return old;
  if (snapshot.stores.empty()) return source_at(snapshot.where, snapshot.scenario, models);
  data::StoreRemains remains = data::StoreRemains::read(snapshot.stores);
  print_error("warning", remains.remarks);
  return data::FolderSource::of_stores(std::move(remains), snapshot.scenario, models);
} catch (const etcd::EtcdError& error) {
  throw std::runtime_error(fmt::format("{}; `snapshot --stores` needs no etcd", error.what()));
}

/// A branch looks like any new run until its leader has stored its beginning. Its snapshot would start from tick 0.
void require_any_data(data::RunSource& source) {
  if (source.is_live() || !source.gaps().empty()) return;
  if (const protocol::Excerpt run = source.excerpt(0); run.highest_tick != kNoTick || !run.inputs.empty()) return;
  throw UserError(
      "the run has stored no tick and no input yet; resume it, or start again from its scenario, with any --from and "
      "--inputs that it was given");
}

}  // namespace

int run(const SnapshotArguments& snapshot, scenario::Models models) {
  prepare_for_background_work();
  data::require_room_for_snapshot(snapshot.out);
  const std::unique_ptr<data::RunSource> source = source_of(snapshot, models);
  require_any_data(*source);
  const protocol::Excerpt written = data::write_snapshot(*source, snapshot.tick, snapshot.out);
  const data::RunSource::Gaps gaps = source->gaps();
  print_error("acknowledged inputs may be missing", gaps.in_inputs);
  print_error("not recovered", gaps.other);
  fmt::print("inputs: {}, in {}\ntick: {}\n{}\n", written.inputs.size(), (snapshot.out / data::kInputsFile).string(),
             written.checkpoint ? std::to_string(written.checkpoint->tick) : "none",
             gaps.empty() ? "complete" : "NOT KNOWN TO BE COMPLETE");
  return gaps.empty() ? 0 : 1;
}

}  // namespace tickgrid::cli
