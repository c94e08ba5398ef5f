// etcd deletes the old files of its log, and with them the terms that would show a fork. A file beside it keeps those.
#pragma once

#include <optional>

#include "etcd/wal.hpp"

namespace tickgrid::etcd {

/// Writes nothing while the log has one file, since etcd keeps two.
void keep_term_starts(const Path& data_dir, const WalSummary& log);

/// Adds the terms from before the log's oldest file. Nothing is added if what was kept is damaged or ends too soon.
/// `member` is that folder of the data, or a copy of it.
void recall_term_starts(const Path& member, WalSummary& log);

/// That file, if it is there and damaged.
std::optional<Path> find_damaged_term_starts(const Path& member);

}  // namespace tickgrid::etcd
