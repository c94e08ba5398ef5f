#include "cli/launcher.hpp"

#include <fmt/format.h>

#include "runtime/process/ports.hpp"
#include "runtime/process/resources.hpp"

namespace tickgrid::cli {
namespace {

/// A store that shares a core with a busy worker then gets a quarter of it, so checkpoints are never starved.
constexpr int kStoreNiceness = 5;

}  // namespace

Launcher::Launcher(supervisor::Supervisor& supervisor)
    : supervisor_(supervisor), executable_(runtime::own_executable()) {}

void Launcher::start(const WorkerArguments& worker) {
  std::vector<std::string> more{fmt::format("--memory={}", worker.memory_bytes),
                                fmt::format("--sharers={}", worker.sharers),
                                fmt::format("--threads={}", worker.threads)};
  if (worker.numa_node) more.push_back(fmt::format("--numa-node={}", *worker.numa_node));
  start({"worker"}, worker.role, std::move(more));
}

void Launcher::start(const CoordinatorArguments& coordinator) {
  std::vector<std::string> more = coordinator.run.arguments();
  more.push_back(fmt::format("--workers={}", coordinator.workers));
  more.push_back(fmt::format("--etcd={}", fmt::join(coordinator.etcd, ",")));
  more.push_back("--etcd-prefix=" + coordinator.etcd_prefix);
  if (!coordinator.etcd_credentials.empty())
    more.push_back("--etcd-credentials=" + coordinator.etcd_credentials.string());
  start({"coordinator"}, coordinator.role, std::move(more));
}

void Launcher::start(const StoreArguments& store) {
  start({.role = "store", .data_dir = store.data}, store.role, {"--data=" + store.data.string()}, kStoreNiceness);
}

void Launcher::start_gateway(const RoleArguments& role, const Address& http, const std::vector<std::string>& urls) {
  std::vector<std::string> more{"--http=" + http};
  // Each gateway's list begins with the next gateway, so that the clients of different gateways fail over to different
  // ones.
  for (std::size_t after = 1; after < urls.size(); ++after)
    more.push_back("--other-gateways=" + urls[(role.id + after) % urls.size()]);
  start({.role = "gateway", .url = urls.at(role.id)}, role, std::move(more));
}

void Launcher::start(supervisor::ProcessInfo info, const RoleArguments& role, std::vector<std::string> more,
                     int niceness) {
  std::vector<std::string> words{info.role, role.scenario, fmt::format("--id={}", role.id)};
  const auto add = [&](std::string_view option, const std::string& value) {
    if (!value.empty()) words.push_back(fmt::format("--{}={}", option, value));
  };
  add("cluster", role.cluster);
  add("listen", role.listen);
  add("advertise", role.advertise);
  add("metrics", role.metrics);
  add("credentials", role.credentials);
  if (info.role != "coordinator") {
    add("machine", role.machine);
    add("zone", role.zone);
    add("coordinators", fmt::to_string(fmt::join(role.coordinators, ",")));
  }
  if (role.insecure) words.emplace_back("--insecure");
  words.insert(words.end(), more.begin(), more.end());

  info.id = role.id;
  info.address = role.advertise.empty()
                     ? role.listen
                     : runtime::join_address({role.advertise, runtime::parse_address(role.listen).port});
  info.metrics = role.metrics;
  supervisor_.start(
      std::move(info),
      supervisor::plain_service({.program = executable_, .arguments = std::move(words), .niceness = niceness}));
}

}  // namespace tickgrid::cli
