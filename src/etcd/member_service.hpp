// Runs one member of etcd so that it never votes with less than it once acknowledged, and so that it rejoins with a
// fresh disk if its database is damaged. journal/etcd-membership.md and journal/etcd-rot.md have the reasons.
#pragma once

#include "etcd/admin.hpp"
#include "supervisor/folder_owner.hpp"

namespace tickgrid::etcd {

struct EtcdMemberConfig {
  std::string name;
  /// "unix://NAME:0" names a socket beside the folder.
  std::string peer_url;
  Address client;
  /// The address of its supervisor's StatusPort.
  Address status;
};

enum class DamagedMember : u8 { rejoins, is_left_alone };

struct EtcdServiceOptions {
  Path program;
  std::vector<EtcdMemberConfig> members;
  std::size_t own_index = 0;
  Path folder;
  /// The member refuses a folder that belongs to another run, or to another member.
  supervisor::RunIdentity run;
  std::string cluster;
  /// The prefix of the run's keys, which are checked for damage.
  std::string prefix = EtcdOptions().prefix;
  std::string listen_peer_url;
  Address listen_client;
  Address listen_status;
  Address listen_metrics;
  std::optional<runtime::Credentials> credentials;
  /// The operator guarantees that the disk was not restored from an old copy.
  bool trusts_disk = false;
  /// Whether to record the disk's stamp in shared memory. The next supervisor on this machine then recognises the disk,
  /// and need not wait for all the other members.
  bool remembers_disk = false;
  DamagedMember damaged_member = DamagedMember::rejoins;
  supervisor::Notify notify;
};

inline supervisor::FolderOwner etcd_owner(std::size_t index, const supervisor::RunIdentity& run) {
  return {"etcd member " + std::to_string(index), run};
}

std::unique_ptr<supervisor::Service> etcd_service(EtcdServiceOptions options);

}  // namespace tickgrid::etcd
