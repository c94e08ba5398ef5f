#pragma once

#include "etcd/files/release.hpp"
#include "etcd/files/wal.hpp"

namespace tickgrid::etcd {

/// A member's folder, with etcd's data and the supervisor's own files. A failed read throws, so that it is never
/// mistaken for a swapped or empty disk.
class EtcdDisk {
 public:
  explicit EtcdDisk(Path folder) : folder_(std::move(folder)) {}

  bool has_data() const { return has_wal(folder_); }
  /// etcd makes it before its log, and silently makes another if it is gone.
  bool has_database() const;
  /// The last entry that the database claims to have applied, or 0. etcd must not be running.
  u64 applied_index() const;
  /// Damage to the database that etcd would not report, as a relative clause. It is empty if none is
  /// found. etcd must not be running.
  std::string find_silent_damage(const WalSummary& log) const;
  /// The series of releases to which its cluster has moved on, if the database says. No earlier one starts on it.
  std::optional<Release> series() const;
  /// A member without a quorum answers no request, so this is the only way to learn how far its log goes.
  WalSummary read_log() const;
  /// Of one of copies().
  static WalSummary read_log_of_copy(const Path& copy);
  void follow_log(WalSummary& reading) const;
  void append_to_log(std::span<const RaftEntry> entries) const { append_to_wal(folder_, entries); }
  void commit_whole_log() const { commit_whole_wal(folder_); }

  /// Reads the log and the database from the disk itself, and not from the system's cache. etcd may be running. The
  /// result completes a sentence that begins with the member's name, and is empty if they are sound.
  std::string find_rot() const;
  /// About how much that reads.
  u64 used_bytes() const;
  /// Of the files that a start reads beside the log and the database, those that are damaged, or needed and missing.
  std::vector<Path> find_unsound_small_files() const;
  /// Whether a new member, with a database of this size, would fit beside all that is there.
  bool has_room_for_member(u64 database_bytes) const;

  /// The stamp is the time at which the member was last seen running, and it only rises. A disk with no stamp has never
  /// been in a cluster.
  std::optional<i64> stamp_ms() const;
  i64 stamp(os::Durability durability) const;

  /// The id of the run whose log this is, or 0 if that is not known. It is kept inside etcd's data, and goes with that.
  u64 run() const;
  void note_run(u64 run) const;
  /// The peer URL under which it has served, if that is known. It goes with etcd's data too.
  std::optional<std::string> peer_url() const;
  void note_peer_url(const std::string& url) const;

  /// A random number that makes the cluster which it founds differ from every other. It is drawn now, unless one is
  /// kept.
  u64 lot() const;
  void keep_lot(u64 lot) const;
  /// The sum of all the lots with which it last began to found a cluster, or 0.
  u64 founding() const;
  void note_founding(u64 lots) const;

  /// True from just before the member is removed from the cluster until it has been promoted to a voter again.
  bool is_joining() const;
  void set_joining(bool joining) const;

  /// In one step, so that an interruption cannot leave half of the data to start from.
  void set_data_aside() const;
  void copy_data_aside() const;
  void discard_data() const;
  /// The folders that have been set aside, newest first.
  std::vector<Path> copies() const;
  /// Those of them that are too old or too large to keep, unless they hold something that the others lack.
  std::vector<Path> surplus_copies() const;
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
  std::vector<RaftPosition> recall_heard(std::size_t members) const;

 private:
  os::UniqueFd memory_;
};

}  // namespace tickgrid::etcd
