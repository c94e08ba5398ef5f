// The only code that knows the format of etcd's write-ahead log. That format is private to etcd, so this also says
// which versions of etcd may be used. journal/etcd-membership.md explains why we read it.
#pragma once

#include <compare>

#include "runtime/process/files.hpp"

namespace tickgrid::etcd {

/// The last entry of a member's Raft log. The greater of two logs holds every committed entry that the lesser does.
struct RaftPosition {
  u64 term = 0;
  u64 index = 0;

  friend auto operator<=>(RaftPosition, RaftPosition) = default;
};

struct WalSummary {
  /// From the records before any damage.
  RaftPosition position;
  /// Where the log is damaged, or empty. A write that a crash cut short is not damage: etcd discards it, as this does.
  /// While etcd runs, a write that is under way may look like damage.
  std::string damage;
};

bool has_wal(const Path& data_dir);

/// Reads and checks the log's files from the newest back, as far as the last entry. Throws if one cannot be opened.
WalSummary read_wal(const Path& data_dir);

/// Deletes the large, empty files that etcd has allocated for later use. etcd must not be running.
void remove_spare_wal_files(const Path& data_dir);

/// Throws a UserError unless read_wal() knows the format of the etcd whose `--version` printed this.
void require_known_wal_format(const Path& program, std::string_view printed_version);

}  // namespace tickgrid::etcd
