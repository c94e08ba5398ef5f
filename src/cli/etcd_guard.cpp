#include "cli/etcd_guard.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include "runtime/process/resources.hpp"

namespace tickgrid::cli {
namespace {

struct GuardArguments {
  Address listen;
  Path socket;
  Path folder;
  std::size_t own_index = 0;
  /// Each one's name and beacon.
  std::vector<std::pair<std::string, Address>> seats;
};

[[noreturn]] int run(const GuardArguments& guard) {
  etcd::EtcdServiceOptions member{.own_index = guard.own_index, .folder = guard.folder};
  for (const auto& [name, beacon] : guard.seats) member.members.push_back({.name = name, .status = beacon});
  const etcd::MemberProxy proxy(guard.listen, guard.socket, std::nullopt, guard_of_log(member));
  while (true) ::pause();
}

}  // namespace

etcd::RequestGuard guard_of_log(const etcd::EtcdServiceOptions& member) {
  return {etcd::kRequestToReplaceLog, [member] { return may_log_be_replaced(member); }};
}

std::unique_ptr<supervisor::Service> etcd_guard_job(const etcd::EtcdServiceOptions& member, const Address& listen,
                                                    const Path& socket) {
  std::vector<std::string> words{"etcd-guard", "--listen=" + listen, "--socket=" + socket.string(),
                                 "--data=" + member.folder.string(), fmt::format("--id={}", member.own_index)};
  for (const etcd::EtcdMemberConfig& seat : member.members) words.insert(words.end(), {"--seat", seat.name, seat.status});
  return supervisor::plain_service(
      {.program = runtime::own_executable(), .arguments = std::move(words), .is_this_program = true});
}

void add_etcd_guard(CommandLine& line) {
  auto [command, guard] = line.add<GuardArguments>("", "etcd-guard", "Listen for a member of etcd; `node` starts this");
  command.add_option("--listen", guard.listen)->check(host_and_port())->required();
  command.add_option("--socket", guard.socket)->required();
  command.add_option("--data", guard.folder)->required();
  command.add_option("--id", guard.own_index)->required();
  command.add_option("--seat", guard.seats)->required();
}

}  // namespace tickgrid::cli
