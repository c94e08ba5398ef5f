#include "cli/etcd_guard.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include "io/process/resources.hpp"

namespace tickgrid {
namespace {

struct GuardArguments {
  Address listen;
  Path socket;
  Path folder;
  std::size_t own_seat = 0;
  /// Each one's name and beacon.
  std::vector<std::pair<std::string, Address>> seats;
};

[[noreturn]] int run(const GuardArguments& guard) {
  EtcdJobOptions member{.own_seat = guard.own_seat, .folder = guard.folder};
  for (const auto& [name, beacon] : guard.seats) member.seats.push_back({.name = name, .beacon = beacon});
  const MemberProxy proxy(guard.listen, guard.socket, std::nullopt, guard_of_log(member));
  while (true) ::pause();
}

}  // namespace

RequestGuard guard_of_log(const EtcdJobOptions& member) {
  return {kRequestToReplaceLog, [member] { return may_log_be_replaced(member); }};
}

std::unique_ptr<Service> etcd_guard_job(const EtcdJobOptions& member, const Address& listen, const Path& socket) {
  std::vector<std::string> words{"etcd-guard", "--listen=" + listen, "--socket=" + socket.string(),
                                 "--data=" + member.folder.string(), fmt::format("--id={}", member.own_seat)};
  for (const EtcdSeat& seat : member.seats) words.insert(words.end(), {"--seat", seat.name, seat.beacon});
  return plain_job({.program = own_executable(), .arguments = std::move(words), .is_this_program = true});
}

void add_etcd_guard(CommandLine& line) {
  auto [command, guard] = line.add<GuardArguments>("", "etcd-guard", "Listen for a member of etcd; `node` starts this");
  command.add_option("--listen", guard.listen)->check(host_and_port())->required();
  command.add_option("--socket", guard.socket)->required();
  command.add_option("--data", guard.folder)->required();
  command.add_option("--id", guard.own_seat)->required();
  command.add_option("--seat", guard.seats)->required();
}

}  // namespace tickgrid
