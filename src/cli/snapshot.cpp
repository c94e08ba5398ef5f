#include <fmt/format.h>

#include "cli/run_sources.hpp"
#include "data/folder_source.hpp"
#include "data/old_run.hpp"
#include "data/snapshots/snapshot_index.hpp"
#include "data/snapshots/snapshot_writer.hpp"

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

}  // namespace

int run(const SnapshotArguments& snapshot, scenario::Models models) {
  prepare_for_background_work();
  data::require_room_for_snapshot(snapshot.out);
  const std::unique_ptr<data::RunSource> source = source_of(snapshot, models);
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
