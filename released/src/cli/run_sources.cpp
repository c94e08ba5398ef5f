#include "cli/run_sources.hpp"

#include <sys/resource.h>

#include "cli/operate.hpp"
#include "data/folder_source.hpp"
#include "data/gateway_source.hpp"
#include "os/process.hpp"

namespace tickgrid::cli {

bool is_live(const RunLocation& where) { return where.dir.empty() || os::FolderLock::is_held(where.dir); }

std::unique_ptr<data::RunSource> source_at(const RunLocation& where, const Path& scenario, scenario::Models models) {
  if (!is_live(where)) return data::FolderSource::of_run(where.dir, models);
  const std::vector<net::HttpServer> gateways = gateways_of(where);
  const auto read_scenario = [&] {
    if (!scenario.empty()) return scenario::load_scenario(scenario, models, Acceptance::accepted);
    if (!where.urls.empty()) return data::download_scenario(gateways, models);
    const Path folder = where.dir.empty() ? cluster::ClusterFile::load(where.cluster).folder : where.dir;
    return scenario::load_scenario(scenario::scenario_copy_in(folder), models);
  };
  return std::make_unique<data::GatewaySource>(gateways, read_scenario());
}

void prepare_for_background_work() {
  constexpr int kNiceness = 10;
  ::setpriority(PRIO_PROCESS, 0, std::max(kNiceness, ::getpriority(PRIO_PROCESS, 0)));
  os::raise_descriptor_limit();
  os::tune_allocator();
}

}  // namespace tickgrid::cli
