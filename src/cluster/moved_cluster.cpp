#include "cluster/moved_cluster.hpp"

namespace tickgrid::cluster {
namespace {

constexpr std::array kRoles{&ClusterFile::etcd,       &ClusterFile::coordinators, &ClusterFile::gateways,
                            &ClusterFile::no_workers, &ClusterFile::no_store,     &ClusterFile::lasting};

Names without(Names names, const Names& others) {
  std::erase_if(names, [&](const std::string& name) { return place_of(name, others).has_value(); });
  return names;
}

}  // namespace

ClusterFile settings_of(ClusterFile earlier) {
  for (const auto role : kRoles) (earlier.*role).clear();
  earlier.machines.clear();
  earlier.zones.clear();
  return earlier;
}

void inherit_roles(ClusterFile& fresh, ClusterFile earlier) {
  const Names gone = without(earlier.machines, fresh.machines);
  const Names newcomers = without(fresh.machines, earlier.machines);
  if (newcomers.size() < gone.size()) return;
  // That list may name machines from outside the cluster, and none may be there twice.
  earlier.lasting = without(earlier.lasting, newcomers);
  if (!fresh.external_etcd.empty()) earlier.etcd.clear();
  for (const auto role : kRoles) {
    if (!(fresh.*role).empty()) continue;
    for (const std::string& machine : earlier.*role) {
      const auto place = place_of(machine, gone);
      (fresh.*role).push_back(place ? newcomers[*place] : machine);
    }
  }
}

}  // namespace tickgrid::cluster
