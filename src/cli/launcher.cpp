#include "cli/launcher.hpp"

#include <fmt/format.h>
#include <sys/mman.h>

#include "io/process/build.hpp"
#include "io/process/ports.hpp"
#include "io/process/resources.hpp"

namespace tickgrid {
namespace {

/// Against a busy worker this leaves a store a quarter of the core: enough that checkpoints are never starved.
constexpr int kStoreNiceness = 5;

}  // namespace

Launcher::Launcher(Supervisor& supervisor)
    : supervisor_(supervisor), executable_(own_executable()), build_(build_id()) {}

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
  for (const auto& [endpoint, socket] : coordinator.etcd_sockets)
    more.push_back(fmt::format("--etcd-socket={}={}", endpoint, socket.string()));
  more.push_back("--etcd-prefix=" + coordinator.etcd_prefix);
  if (!coordinator.etcd_credentials.empty())
    more.push_back("--etcd-credentials=" + coordinator.etcd_credentials.string());
  for (const Path& mark : coordinator.begun_marks) more.push_back("--begun-mark=" + mark.string());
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

void Launcher::start(const GatewayArguments& gateway) {
  std::vector<std::string> more{"--http=" + gateway.http};
  if (gateway.owner_only) more.emplace_back("--owner-only");
  start({"gateway"}, gateway.role, std::move(more));
}

void Launcher::start(Listing listing, const RoleArguments& role, std::vector<std::string> more, int niceness,
                     int shared) {
  std::vector<std::string> words{listing.role, role.scenario, fmt::format("--id={}", role.id)};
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
  add("coordinators", fmt::to_string(fmt::join(role.coordinators, ",")));
  if (listing.role != "coordinator") add("machine", role.machine);
  if (role.insecure) words.emplace_back("--insecure");
  if (role.ports_are_kept) words.emplace_back("--kept-ports");
  words.insert(words.end(), more.begin(), more.end());

  listing.id = role.id;
  listing.address =
      role.advertise.empty() ? role.listen : join_address({role.advertise, parse_address(role.listen).port});
  listing.metrics = role.metrics;
  supervisor_.start(std::move(listing), plain_job({.program = executable_,
                                                   .arguments = std::move(words),
                                                   .niceness = niceness,
                                                   .is_this_program = true,
                                                   .shared = shared}));
}

}  // namespace tickgrid
