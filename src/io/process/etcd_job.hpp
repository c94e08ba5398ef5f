// Runs one member of etcd so that it never votes with less than it once acknowledged, and so that it rejoins with a
// fresh disk if its data is proved bad and a replacement can catch up. journal/etcd-membership.md and
// journal/etcd-rot.md have the reasons.
#pragma once

#include "io/etcd.hpp"
#include "io/process/folder_owner.hpp"

namespace tickgrid {

struct EtcdSeat {
  std::string name;
  /// "unix://NAME:0" names a socket.
  std::string peer_url;
  Address client;
  /// Where its supervisor says how it stands.
  Address beacon;
};

enum class DamagedMember : u8 { rejoins, is_left_alone };

struct EtcdJobOptions {
  Path program;
  std::vector<EtcdSeat> seats;
  std::size_t own_seat = 0;
  Path folder;
  /// It does not start on the folder of another run, or of another member.
  RunIdentity run;
  std::string cluster;
  /// Of the run's keys, which are checked for damage.
  std::string prefix = EtcdOptions().prefix;
  std::string listen_peer_url;
  std::string listen_client_url;
  Address listen_beacon;
  std::string listen_metrics_url;
  /// Of the MemberDialler through which etcd reaches its peers, if any.
  std::string dialler_url;
  /// Where etcd makes the sockets that its URLs name. Only the owner can enter it.
  Path socket_folder;
  /// As in EtcdOptions, for members on this machine.
  std::map<Address, Path> client_sockets;
  std::optional<Credentials> credentials;
  /// The operator vouches that the disk is not an old one.
  bool trusts_disk = false;
  /// The operator says that most of the disks are lost for good, so the best that is left may found the cluster again.
  bool may_refound = false;
  /// The stores must confirm that disk. These are their number, and the witness file of the one on this machine, if
  /// any.
  std::size_t stores = 0;
  Path witness;
  /// Whether the next supervisor on this machine should know the disk too, and so need not wait for all the others.
  bool remembers_disk = false;
  DamagedMember damaged_member = DamagedMember::rejoins;
  Notify notify;
  /// If set, it is called with the member's seat once etcd has proved its data bad, and before that is replaced.
  std::function<void(std::size_t)> on_bad_data;
};

inline FolderOwner etcd_owner(std::size_t seat, const RunIdentity& run) {
  return {"etcd member " + std::to_string(seat), run};
}

std::unique_ptr<Service> etcd_job(EtcdJobOptions options);
/// Whether a majority of the seats, without this member, has every entry that it knows to be committed, in its log or
/// in one that it has set aside. It must have ended, since the others may lag behind one that runs.
bool do_others_hold_its_log(const EtcdJobOptions& member);

/// How the request begins in which Raft's leader sends its own database, to take the place of a member's.
constexpr std::string_view kRequestToReplaceLog = "POST /raft/snapshot ";
/// Whether the running member may be given that. Its log is compared with the others' now, since no clock need have
/// counted the time for which it was away.
bool may_log_be_replaced(const EtcdJobOptions& member);

}  // namespace tickgrid
