#include "cli/guard_command.hpp"

#include <unistd.h>

#include "cluster/etcd_guard.hpp"

namespace tickgrid::cli {
namespace {

struct GuardArguments {
  Address peers;
  Address clients;
  Path sockets;
  Path folder;
  std::size_t own_index = 0;
  /// Each one's name and beacon.
  std::vector<std::pair<std::string, Address>> seats;
};

[[noreturn]] int run(const GuardArguments& guard) {
  etcd::EtcdServiceOptions member{.own_index = guard.own_index, .folder = guard.folder};
  for (const auto& [name, beacon] : guard.seats) member.members.push_back({.name = name, .status = beacon});
  const etcd::MemberProxy peers(guard.peers, guard.sockets / "peers:0", std::nullopt, cluster::guard_of_log(member),
                                true);
  const etcd::MemberProxy clients(guard.clients, guard.sockets / "clients:0", std::nullopt, {}, true);
  while (true) ::pause();
}

}  // namespace

void add_etcd_guard(CommandLine& line) {
  auto [command, guard] = line.add<GuardArguments>("", "etcd-guard", "Listen for a member of etcd; `node` starts this");
  command.add_option("--peers", guard.peers)->check(host_and_port())->required();
  command.add_option("--clients", guard.clients)->check(host_and_port())->required();
  command.add_option("--sockets", guard.sockets)->required();
  command.add_option("--data", guard.folder)->required();
  command.add_option("--id", guard.own_index)->required();
  command.add_option("--seat", guard.seats)->required();
}

}  // namespace tickgrid::cli
