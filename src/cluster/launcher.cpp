#include "cluster/launcher.hpp"

#include <fmt/format.h>
#include <sys/mman.h>

#include "net/ports.hpp"
#include "os/build.hpp"
#include "os/resources.hpp"

namespace tickgrid::cluster {
namespace {

/// A store that shares a core with a busy worker then gets a quarter of it, so checkpoints are never starved.
constexpr int kStoreNiceness = 5;

}  // namespace

Launcher::Launcher(supervisor::Supervisor& supervisor)
    : supervisor_(supervisor), executable_(os::own_executable()), build_(os::build_id()) {}

void Launcher::start(const WorkerArguments& worker) {
  std::vector<std::string> more{fmt::format("--memory={}", worker.memory_bytes),
                                fmt::format("--sharers={}", worker.sharers),
                                fmt::format("--threads={}", worker.threads)};
  if (worker.as_large) more.emplace_back("--as-large");
  if (worker.numa_node) more.push_back(fmt::format("--numa-node={}", *worker.numa_node));
  start({"worker"}, worker.role, std::move(more));
}

void Launcher::start(const CoordinatorArguments& coordinator) {
  std::vector<std::string> more = coordinator.run.arguments();
  more.push_back(fmt::format("--workers={}", coordinator.workers));
  more.push_back(fmt::format("--etcd={}", fmt::join(coordinator.etcd, ",")));
  for (const auto& [endpoint, socket] : coordinator.etcd_sockets)
    more.push_back(fmt::format("--etcd-socket={}={}", endpoint, socket.string()));
  more.push_back("--etcd-prefix=" + coordinator.etcd_prefix);
  if (!coordinator.etcd_credentials.empty())
    more.push_back("--etcd-credentials=" + coordinator.etcd_credentials.string());
  if (!coordinator.beginning.empty()) more.push_back("--beginning=" + coordinator.beginning.string());
  for (const std::string& machine : coordinator.machines) more.push_back("--expect-machine=" + machine);
  if (coordinator.keeps_stops) more.emplace_back("--keep-stops");
  start({"coordinator"}, coordinator.role, std::move(more));
}

void Launcher::start(const StoreArguments& store) {
  std::vector<std::string> more{"--data=" + store.data.string()};
  if (!store.is_lasting) more.emplace_back("--not-lasting");
  // It has no name, so nothing but this process can bring it back. It stays open for as long as that lives.
  const int memory = ::memfd_create("witness", MFD_CLOEXEC);
  if (memory != -1) more.emplace_back("--supervised");
  start({.role = "store", .data_dir = store.data}, store.role, std::move(more), kStoreNiceness, memory);
}

void Launcher::start(const GatewayArguments& gateway, const std::vector<std::string>& urls, int memory) {
  std::vector<std::string> more{"--http=" + gateway.http};
  if (!gateway.snapshots.empty())
    more.push_back("--snapshots=" + std::filesystem::absolute(gateway.snapshots).string());
  if (!gateway.amendments.empty()) more.push_back("--amendments=" + gateway.amendments.string());
  if (!gateway.synced_marks.empty())
    more.push_back("--synced-marks=" + std::filesystem::absolute(gateway.synced_marks).string());
  const RoleArguments& role = gateway.role;
  // Each gateway's list begins with the next gateway, so that the clients of different gateways fail over to different
  // ones.
  for (std::size_t after = 1; after < urls.size(); ++after)
    more.push_back("--other-gateways=" + urls[(role.id + after) % urls.size()]);
  if (memory == -1) memory = ::memfd_create("published", MFD_CLOEXEC);
  if (memory != -1) more.emplace_back("--supervised");
  start({.role = "gateway", .url = urls.at(role.id)}, role, std::move(more), 0, memory);
}

void Launcher::start(supervisor::ProcessInfo info, const RoleArguments& role, std::vector<std::string> more,
                     int niceness, int shared) {
  std::vector<std::string> words{info.role, role.scenario, fmt::format("--id={}", role.id)};
  const auto add = [&](std::string_view option, const std::string& value) {
    if (!value.empty()) words.push_back(fmt::format("--{}={}", option, value));
  };
  add("build", build_);
  add("cluster", role.cluster);
  add("listen", role.listen);
  add("advertise", role.advertise);
  add("metrics", role.metrics);
  add("credentials", role.credentials);
  add("ending-file", role.ending_file);
  for (const Path& mark : role.begun_marks) add("begun-mark", mark);
  add("cluster-file", role.cluster_file);
  if (!role.cluster_file.empty()) add("seat", std::to_string(role.seat));
  add("coordinators", fmt::to_string(fmt::join(role.coordinators, ",")));
  if (info.role != "coordinator") {
    add("machine", role.machine);
    add("zone", role.zone);
  }
  if (role.insecure) words.emplace_back("--insecure");
  if (role.owner_only) words.emplace_back("--owner-only");
  if (role.ports_are_kept) words.emplace_back("--kept-ports");
  words.insert(words.end(), more.begin(), more.end());

  info.id = role.id;
  info.address =
      role.advertise.empty() ? role.listen : net::join_address({role.advertise, net::parse_address(role.listen).port});
  info.metrics = role.metrics;
  supervisor_.start(std::move(info), supervisor::plain_service({.program = executable_,
                                                                .arguments = std::move(words),
                                                                .niceness = niceness,
                                                                .is_this_program = true,
                                                                .shared = shared}));
}

}  // namespace tickgrid::cluster
