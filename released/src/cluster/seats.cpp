#include "cluster/seats.hpp"

#include <sys/mman.h>
#include <unistd.h>

#include "os/resources.hpp"

namespace tickgrid::cluster {

partition::SeatPlan seat_plan(bool as_large) {
  return as_large ? partition::SeatPlan{.most_fully_linked = 2, .group_size = 2} : partition::SeatPlan{};
}

Path share_with_roles(const ClusterFile& cluster) {
  const std::string text = cluster.text();
  const int memory = ::memfd_create("cluster.toml", MFD_CLOEXEC);
  if (memory == -1 || ::write(memory, text.data(), text.size()) != std::ssize(text))
    throw std::system_error(errno, std::generic_category(), "cannot keep a copy of the cluster file in memory");
  return std::filesystem::canonical("/proc/self") / "fd" / std::to_string(memory);
}

std::shared_ptr<const protocol::routing::RouterOptions> routing_for(const ClusterFile& cluster, u32 seat,
                                                                    protocol::Seated::Kind kind) {
  using enum protocol::Seated::Kind;
  auto listed = std::make_shared<protocol::routing::SeatList>(
      [](const Address& address) { return address.substr(0, address.rfind(':')); });
  for (u32 number = 0; number < cluster.machines.size(); ++number) {
    const std::string& name = cluster.machines[number];
    // Without a store, this only says where the machine sits.
    listed->add({cluster.address(name, Port::store), number, place_of(name, cluster.no_store) ? other : store});
    if (!place_of(name, cluster.no_workers))
      listed->add({cluster.address(name, Port::first_worker), number, first_worker});
    if (place_of(name, cluster.coordinators)) listed->add({cluster.address(name, Port::coordinator), number, central});
    if (place_of(name, cluster.gateways)) listed->add({cluster.address(name, Port::gateway), number, central});
  }
  return std::make_shared<const protocol::routing::RouterOptions>(
      protocol::routing::RouterOptions{.self = {.seat = seat, .kind = kind},
                                       .incarnation = protocol::Incarnation{os::random_word()},
                                       .listed = std::move(listed),
                                       .coordinators = cluster.addresses(cluster.coordinators, Port::coordinator),
                                       .plan = seat_plan(cluster.run.as_large)});
}

}  // namespace tickgrid::cluster
