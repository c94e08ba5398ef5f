// The only code that knows the format of etcd's write-ahead log. That format is private to etcd, so this also says
// which versions of etcd may be used. journal/etcd-membership.md explains why we read it.
#pragma once

#include <compare>
#include <optional>
#include <span>
#include <vector>

#include "os/files.hpp"

namespace tickgrid::etcd {

/// More terms than a cluster goes through in its life. One that is founded again begins so many later.
inline constexpr u64 kTermsOfAnEra = 1 << 20;

/// The last entry of a member's Raft log. The greater of two logs holds every committed entry that the lesser does.
struct RaftPosition {
  u64 term = 0;
  u64 index = 0;

  friend auto operator<=>(RaftPosition, RaftPosition) = default;
};

/// The first entry that was read of one term.
struct TermStart {
  u64 term = 0;
  u64 index = 0;
  /// The checksum of the term's first command, or 0. It tells apart two terms that a fork has given the same number.
  u32 mark = 0;
  /// The term was read from its very beginning, and has had no command yet.
  bool awaits_mark = false;

  friend bool operator==(const TermStart&, const TermStart&) = default;
};

struct RaftEntry {
  RaftPosition position;
  /// All of it, as etcd encodes it.
  std::string data;
};

struct WalSummary {
  /// From the records that are sound, as is all down to `member`.
  RaftPosition position;
  /// The last entry that the member knew a majority to have.
  RaftPosition committed;
  /// As far back as the log goes, in order.
  std::vector<TermStart> term_starts;
  /// The entries after `committed`. Any of them may have been acknowledged.
  std::vector<RaftEntry> tail;
  /// The reader also leaves the committed entries after this one in `tail`.
  u64 keeps_entries_after = UINT64_MAX;
  /// Of the last snapshot that it names, from which etcd starts.
  RaftPosition snapshot;
  /// As Raft last noted them.
  u64 current_term = 0;
  u64 commit_index = 0;
  /// etcd's id for the member that wrote it.
  u64 member = 0;
  /// Where the log is damaged, or empty. A write that a crash cut short is not damage: etcd discards it, as this does.
  /// While etcd runs, a write that is under way may look like damage.
  std::string damage;
  /// There is data beyond its end, which may be all of one write. A power cut can leave that, but a kill cannot.
  bool has_gap = false;

  /// Where the reading ended.
  struct Place {
    Path file;
    u64 frame = 0;
    u32 checksum = 0;
  } end;
};

bool has_wal(const Path& data_dir);

/// Reads and checks all the log's files. Throws if one cannot be opened.
WalSummary read_wal(const Path& data_dir);
/// The entries after this index, committed or not, as far back as the log goes.
std::vector<RaftEntry> read_entries_after(const Path& data_dir, u64 index);
/// As read_wal(), for what was once a data folder's `member`.
WalSummary read_wal_of_copy(const Path& copy);
/// Adds what has been written since the reading was made, and looks for no damage.
void follow_wal(const Path& data_dir, WalSummary& inspection);
/// Whether the log has no file, or its newest has less than the size that etcd gives it and ends within a record.
/// etcd takes that for a write that was cut short, which it can be only after an earlier one has been repaired.
bool looks_truncated(const WalSummary& inspection);
/// The file of the log's last snapshot, if it is damaged or missing.
std::optional<Path> find_unsound_snapshot(const Path& data_dir, const WalSummary& log);
/// Oldest first.
std::vector<Path> wal_files(const Path& data_dir);

/// Marks every entry of a sound log as committed, in a term that no other member has come near. etcd must not be
/// running.
void commit_whole_wal(const Path& data_dir);

/// Makes a sound log end in these entries of a greater log, as Raft's leader would. It must have the entry before them.
/// etcd must not be running.
void append_to_wal(const Path& data_dir, std::span<const RaftEntry> entries);

/// Deletes the large, empty files that etcd has allocated for later use. etcd must not be running.
void remove_spare_wal_files(const Path& data_dir);

/// Throws a UserError unless read_wal() knows the format of the etcd whose `--version` printed this.
void require_known_wal_format(const Path& program, std::string_view printed_version);

}  // namespace tickgrid::etcd
