// Runs one member of etcd so that it never votes with less than it once acknowledged, and so that it rejoins with a
// fresh disk if its data is proved bad and a replacement can catch up. journal/etcd-membership.md and
// journal/etcd-rot.md have the reasons.
#pragma once

#include "etcd/admin.hpp"
#include "supervisor/folder_owner.hpp"

namespace tickgrid::etcd {

struct EtcdMemberConfig {
  std::string name;
  /// "unix://NAME:0" names a socket.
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
  std::string listen_client_url;
  Address listen_status;
  std::string listen_metrics_url;
  /// Of the MemberDialler through which etcd reaches its peers, if any.
  std::string dialler_url;
  /// Where etcd makes the sockets that its URLs name. Only the owner can enter it.
  Path socket_folder;
  /// As in EtcdOptions, for members on this machine.
  std::map<Address, Path> client_sockets;
  std::optional<net::Credentials> credentials;
  /// The operator guarantees that the disk was not restored from an old copy.
  bool trusts_disk = false;
  /// The operator says that most of the disks are lost for good, so the best that is left may found the cluster again.
  bool may_refound = false;
  /// The stores must confirm that disk. These are their number, and the witness file of the one on this machine, if
  /// any.
  std::size_t stores = 0;
  Path witness;
  /// Whether to record the disk's stamp in shared memory. The next supervisor on this machine then recognises the disk,
  /// and need not wait for all the other members.
  bool remembers_disk = false;
  DamagedMember damaged_member = DamagedMember::rejoins;
  supervisor::Notify notify;
  /// If set, it is called with the member's index once etcd has proved its data bad, and before that is replaced.
  std::function<void(std::size_t)> on_bad_data;
};

inline supervisor::FolderOwner etcd_owner(std::size_t index, const supervisor::RunIdentity& run) {
  return {"etcd member " + std::to_string(index), run};
}

std::unique_ptr<supervisor::Service> etcd_service(EtcdServiceOptions options);
/// Whether a majority of the members, without this member, has every entry that it knows to be committed, in its log or
/// in one that it has set aside. It must have ended, since the others may lag behind one that runs.
bool do_others_hold_its_log(const EtcdServiceOptions& member);

/// How the request begins in which Raft's leader sends its own database, to take the place of a member's.
constexpr std::string_view kRequestToReplaceLog = "POST /raft/snapshot ";
/// Whether the running member may be given that. Its log is compared with the others' now, since no clock need have
/// counted the time for which it was away.
bool may_log_be_replaced(const EtcdServiceOptions& member);

}  // namespace tickgrid::etcd
