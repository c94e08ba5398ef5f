#pragma once

#include "etcd/wal.hpp"

namespace tickgrid::etcd {

/// A member's folder, with etcd's data and the supervisor's own files. A failed read throws, so that it is never
/// mistaken for a swapped or empty disk.
class EtcdDisk {
 public:
  explicit EtcdDisk(Path folder) : folder_(std::move(folder)) {}

  bool has_data() const { return has_wal(folder_); }
  /// A member without a quorum answers no request, so this is the only way to learn how far its log goes.
  WalSummary read_log() const { return has_data() ? read_wal(folder_) : WalSummary{}; }

  /// The stamp is the time at which the member was last seen running, and it only rises. A disk with no stamp has never
  /// been in a cluster.
  std::optional<i64> stamp_ms() const;
  i64 stamp(runtime::Durability durability) const;

  /// True from just before the member is removed from the cluster until it has been promoted to a voter again.
  bool is_joining() const;
  void set_joining(bool joining) const;

  /// Moves the data to a backup folder with one rename, so that an interruption cannot leave half of it. The last few
  /// backups are kept.
  void set_data_aside() const;
  void copy_data_aside() const;

 private:
  Path make_room_aside() const;

  Path folder_;
};

/// Keeps a disk's last stamp in shared memory, which outlives a supervisor, but is lost on a reboot and is in no
/// backup. A disk that still has this stamp therefore cannot be an old copy.
class StampMemory {
 public:
  StampMemory() = default;
  /// If the system has no such memory to give, it remembers nothing.
  explicit StampMemory(std::string_view member);

  void keep(std::optional<i64> stamp_ms) const;
  bool vouches_for(std::optional<i64> stamp_ms) const;

 private:
  runtime::UniqueFd memory_;
};

}  // namespace tickgrid::etcd
