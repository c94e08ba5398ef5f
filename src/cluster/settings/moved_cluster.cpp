#include "cluster/settings/moved_cluster.hpp"

#include <fmt/format.h>

namespace tickgrid::cluster {
namespace {

constexpr std::array kRoles{&ClusterFile::etcd,       &ClusterFile::coordinators, &ClusterFile::gateways,
                            &ClusterFile::no_workers, &ClusterFile::no_store,     &ClusterFile::lasting};

Names without(Names names, const Names& others) {
  std::erase_if(names, [&](const std::string& name) { return place_of(name, others).has_value(); });
  return names;
}

/// Changes only the lists that were not `given`.
void fit_to_fewer_machines(ClusterFile& fresh, const ClusterFile& given, const ClusterFile& earlier) {
  const auto count_but = [&](const Names& names) { return without(fresh.machines, names).size(); };
  const auto lasting = [&] {
    return fresh.lasting.empty() ? fresh.machines : without(fresh.machines, without(fresh.machines, fresh.lasting));
  };
  if (count_but(fresh.no_workers) < fresh.run.replicas) fresh.no_workers = given.no_workers;
  if (count_but(fresh.no_store) < protocol::kCopies) fresh.no_store = given.no_store;
  if (given.lasting.empty()) {
    for (const std::string& machine : without(without(fresh.machines, fresh.no_store), lasting())) {
      if (without(lasting(), fresh.no_store).size() < protocol::kCopies) fresh.lasting.push_back(machine);
    }
  }
  for (const auto role : {&ClusterFile::etcd, &ClusterFile::coordinators, &ClusterFile::gateways}) {
    if (!(given.*role).empty()) continue;
    for (const std::string& machine : without(lasting(), fresh.*role)) {
      if ((fresh.*role).size() < (earlier.*role).size()) (fresh.*role).push_back(machine);
    }
  }
  if (given.etcd.empty() && fresh.etcd.size() == 4) fresh.etcd.pop_back();
}

}  // namespace

ClusterFile settings_of(ClusterFile earlier) {
  for (const auto role : kRoles) (earlier.*role).clear();
  earlier.machines.clear();
  earlier.zones.clear();
  return earlier;
}

void inherit_roles(ClusterFile& fresh, ClusterFile earlier) {
  const ClusterFile given = fresh;
  const Names gone = without(earlier.machines, fresh.machines);
  const Names newcomers = without(fresh.machines, earlier.machines);
  // That list may name machines from outside the cluster, and none may be there twice.
  earlier.lasting = without(earlier.lasting, newcomers);
  if (!fresh.external_etcd.empty()) earlier.etcd.clear();
  for (const auto role : kRoles) {
    if (!(fresh.*role).empty()) continue;
    for (const std::string& machine : earlier.*role) {
      const auto place = place_of(machine, gone);
      if (!place || *place < newcomers.size()) (fresh.*role).push_back(place ? newcomers[*place] : machine);
    }
  }
  if (newcomers.size() < gone.size()) fit_to_fewer_machines(fresh, given, earlier);
}

void inherit_zones(ClusterFile& fresh, const ClusterFile& earlier) {
  if (earlier.zones.empty()) return;
  for (const std::string& machine : fresh.machines) {
    if (!fresh.zone_of(machine).empty()) continue;
    const std::string name = earlier.zone_of(machine);
    if (name.empty()) {
      throw UserError(fmt::format(
          "--moved-from: that cluster has zones, and {0} is in none; say --zone ZONE={0}, or --zone none to do without",
          machine));
    }
    const auto zone = std::ranges::find(fresh.zones, name, &Zone::name);
    (zone != fresh.zones.end() ? *zone : fresh.zones.emplace_back(Zone{name})).machines.push_back(machine);
  }
}

void inherit_etcd_credentials(const ClusterFile& fresh, const ClusterFile& earlier) {
  const auto to = tls_from(fresh.external_etcd.empty() ? Path() : fresh.etcd_credentials());
  const auto from = tls_from(earlier.etcd_credentials());
  if (!to || !from || fresh.external_etcd_credentials != earlier.external_etcd_credentials) return;
  if (fresh.external_etcd_credentials.is_absolute() || os::read_file(to->key) || !os::read_file(from->key)) return;
  os::create_private_folder(fresh.etcd_credentials());
  for (const auto file : {&net::Credentials::authority, &net::Credentials::certificate, &net::Credentials::key})
    os::replace_file((*to).*file, os::read_required_file((*from).*file), os::Durability::secret);
}

}  // namespace tickgrid::cluster
