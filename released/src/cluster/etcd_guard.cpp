#include "cluster/etcd_guard.hpp"

#include <fmt/format.h>

#include "os/resources.hpp"

namespace tickgrid::cluster {

etcd::RequestGuard guard_of_log(const etcd::EtcdServiceOptions& member) {
  return {etcd::kRequestToReplaceLog, [member] { return may_log_be_replaced(member); }};
}

std::unique_ptr<supervisor::Service> etcd_guard_job(const etcd::EtcdServiceOptions& member, const Address& peers,
                                                    const Address& clients) {
  std::vector<std::string> words{"etcd-guard",
                                 "--peers=" + peers,
                                 "--clients=" + clients,
                                 "--sockets=" + member.socket_folder.string(),
                                 "--data=" + member.folder.string(),
                                 fmt::format("--id={}", member.own_index)};
  for (const etcd::EtcdMemberConfig& seat : member.members)
    words.insert(words.end(), {"--seat", seat.name, seat.status});
  return supervisor::plain_service(
      {.program = os::own_executable(), .arguments = std::move(words), .is_this_program = true});
}

}  // namespace tickgrid::cluster
