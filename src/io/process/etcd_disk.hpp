#pragma once

#include "io/process/etcd_wal.hpp"

namespace tickgrid {

/// A member's folder: etcd's data, and what its supervisor notes beside it. Whatever cannot be read throws, for a
/// failure to read must not pass for another disk.
class EtcdDisk {
 public:
  explicit EtcdDisk(Path folder) : folder_(std::move(folder)) {}

  bool has_data() const { return has_wal(folder_); }
  /// etcd makes it before its log, and silently makes another if it is gone.
  bool has_database() const;
  /// The last entry that the database claims to have applied, or 0. etcd must not be running.
  u64 applied_index() const;
  /// A member without a quorum answers no request, so this is the only way to learn how far its log goes.
  WalReading read_log() const { return read_wal(folder_); }
  void follow_log(WalReading& reading) const { follow_wal(folder_, reading); }
  void append_to_log(std::span<const RaftEntry> entries) const { append_to_wal(folder_, entries); }
  void commit_whole_log() const { commit_whole_wal(folder_); }

  /// Reads the log and the database from the disk itself, and not from the system's cache. etcd may be running. The
  /// result completes a sentence that begins with the member's name, and is empty if they are sound.
  std::string find_rot() const;
  /// About how much that reads.
  u64 used_bytes() const;
  /// Whether a new member, with a database of this size, would fit beside all that is there.
  bool has_room_for_member(u64 database_bytes) const;

  /// When the member was last seen running; it only rises. A disk with no stamp has never been in a cluster, as far as
  /// it knows.
  std::optional<i64> stamp_ms() const;
  i64 stamp(Keeping keeping) const;

  /// The id of the run whose log this is, or 0 if that is not known. It is kept inside etcd's data, and goes with that.
  u64 run() const;
  void note_run(u64 run) const;

  /// A random number that makes the cluster which it founds differ from every other. It is drawn now, unless one is
  /// kept.
  u64 lot() const;
  void keep_lot(u64 lot) const;

  /// From before it gives up its vote until it has another.
  bool is_joining() const;
  void set_joining(bool joining) const;

  /// In one step, so that an interruption cannot leave half of the data to start from.
  void set_data_aside() const;
  void copy_data_aside() const;
  void discard_data() const;
  /// The folders that have been set aside, newest first.
  std::vector<Path> copies() const;
  void discard(const Path& data) const;

 private:
  Path make_room_aside() const;

  Path folder_;
};

/// A disk's last stamp and the end of its log, in shared memory: it outlives a supervisor, but not the machine, and no
/// backup holds it. A snapshot may, so the members also remember each other.
class StampMemory {
 public:
  StampMemory() = default;
  /// If the system has no such memory to give, it remembers nothing.
  explicit StampMemory(std::string_view member);

  void keep(std::optional<i64> stamp_ms, RaftPosition position) const;
  /// How far the log went, if this is the disk that it remembers.
  std::optional<RaftPosition> recall(std::optional<i64> stamp_ms) const;

  void keep_heard(std::size_t seat, RaftPosition committed) const;
  std::vector<RaftPosition> recall_heard(std::size_t seats) const;

 private:
  UniqueFd memory_;
};

}  // namespace tickgrid
