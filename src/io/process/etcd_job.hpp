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
  /// How to tell that it has never been in a cluster: by its folder, if that is on this machine, or else by its beacon.
  Path folder;
  Address beacon;
};

struct EtcdJobOptions {
  Path program;
  std::vector<EtcdSeat> seats;
  std::size_t own_seat = 0;
  std::string cluster;
  std::string listen_peer_url;
  Address listen_client;
  Address listen_beacon;
  Address listen_metrics;
  std::optional<Credentials> credentials;
  /// No member is running yet, so that its first start need not ask the others.
  bool all_start_together = false;
  Notify notify;
};

std::unique_ptr<Job> etcd_job(EtcdJobOptions options);

}  // namespace tickgrid
