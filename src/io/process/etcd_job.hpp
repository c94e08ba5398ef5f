// Runs one member of etcd so that it never votes with less than it once acknowledged. journal/etcd-membership.md has
// the reasons.
#pragma once

#include "io/etcd.hpp"
#include "io/process/supervisor.hpp"

namespace tickgrid {

struct EtcdSeat {
  std::string name;
  /// "unix://NAME:0" names a socket beside the folder.
  std::string peer_url;
  Address client;
  /// Where its supervisor says how it stands.
  Address beacon;
};

struct EtcdJobOptions {
  Path program;
  std::vector<EtcdSeat> seats;
  std::size_t own_seat = 0;
  Path folder;
  std::string cluster;
  std::string listen_peer_url;
  Address listen_client;
  Address listen_beacon;
  Address listen_metrics;
  std::optional<Credentials> credentials;
  /// The operator vouches that the disk is not an old one.
  bool trusts_disk = false;
  /// Whether the next supervisor on this machine should know the disk too, and so need not wait for all the others.
  bool remembers_disk = false;
  Notify notify;
};

std::unique_ptr<Service> etcd_job(EtcdJobOptions options);

}  // namespace tickgrid
