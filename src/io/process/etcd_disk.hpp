#pragma once

#include <compare>

#include "io/process/files.hpp"

namespace tickgrid {

/// The last entry of a member's Raft log. The greater of two logs holds every committed entry that the lesser does.
struct RaftPosition {
  u64 term = 0;
  u64 index = 0;

  friend auto operator<=>(RaftPosition, RaftPosition) = default;
};

/// A member's folder: etcd's data, and what its supervisor notes beside it. Whatever cannot be read throws, for a
/// failure to read must not pass for another disk.
class EtcdDisk {
 public:
  explicit EtcdDisk(Path folder) : folder_(std::move(folder)) {}

  bool has_data() const;
  /// From etcd's write-ahead log, since a member without a quorum answers no request. It may be running.
  RaftPosition position() const;

  /// When the member was last seen running; it only rises. A disk with no stamp has never been in a cluster, as far as
  /// it knows.
  std::optional<i64> stamp_ms() const;
  i64 stamp(Keeping keeping) const;

  /// From before it gives up its vote until it has another.
  bool is_joining() const;
  void set_joining(bool joining) const;

  /// In one step, so that an interruption cannot leave half of the data to start from. The last few are kept.
  void set_data_aside() const;
  void copy_data_aside() const;

 private:
  Path make_room_aside() const;

  Path folder_;
};

/// A disk's last stamp, in shared memory: it outlives a supervisor, but not the machine, and no backup holds it.
class StampMemory {
 public:
  StampMemory() = default;
  /// If the system has no such memory to give, it remembers nothing.
  explicit StampMemory(std::string_view member);

  void keep(std::optional<i64> stamp_ms) const;
  bool vouches_for(std::optional<i64> stamp_ms) const;

 private:
  UniqueFd memory_;
};

}  // namespace tickgrid
