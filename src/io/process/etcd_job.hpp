// Runs one member of etcd so that it never votes with less than it once acknowledged. journal/etcd-membership.md has
// the reasons.
#pragma once

#include "io/etcd.hpp"
#include "io/process/supervisor.hpp"

namespace tickgrid {

struct EtcdSeat {
  std::string name;
  std::string peer_url;
  Address client;
  /// Lit while the member knows of no cluster, for members that are on different machines.
  Address beacon;
};

/// What a member does if it is the first time that its launcher starts it.
enum class EtcdStart {
  ask,      ///< finds out from the other members
  found,    ///< no member has a disk, and all start together
  restart,  ///< no member is running, and all start together
};

struct EtcdJobOptions {
  Path program;
  /// Its folder. A peer URL of the form "unix://NAME:0" names a socket beside it.
  Path folder;
  std::vector<EtcdSeat> seats;
  std::size_t own_seat = 0;
  std::string cluster;
  std::string listen_peer_url;
  Address listen_client;
  Address listen_beacon;
  Address listen_metrics;
  std::optional<Credentials> credentials;
  EtcdStart start = EtcdStart::ask;
  Notify notify;
};

std::unique_ptr<Job> etcd_job(EtcdJobOptions options);

/// How to start members that are all on this machine and all at rest. One whose disk is older than the others' is told
/// to ask, which gives them the time to elect a leader without it.
std::vector<EtcdStart> plan_etcd_start(const std::vector<Path>& folders);

}  // namespace tickgrid
