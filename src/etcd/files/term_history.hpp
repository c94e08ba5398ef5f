// etcd deletes the old files of its log, and with them the terms that would show a fork. Nor do they come with a
// leader's database. Two files beside the log keep them.
#pragma once

#include <optional>

#include "etcd/files/wal.hpp"

namespace tickgrid::etcd {

/// The terms of a log, after those that `earlier` has from before its oldest. None is added unless both have that term.
std::vector<TermStart> with_earlier_terms(std::span<const TermStart> starts, std::span<const TermStart> earlier);

/// Writes nothing while the log has one file, since etcd keeps two, unless a database may have replaced it.
void keep_term_starts(const Path& data_dir, const WalSummary& log);

/// For a member that is about to be sent a database. It is another file than the member's own, which may be written
/// again before the database has arrived.
void keep_senders_terms(const Path& data_dir, std::span<const TermStart> terms);

/// Adds to the log and to the file the terms that `earlier` has from before the log's oldest.
void adopt_earlier_terms(const Path& data_dir, std::span<const TermStart> earlier, WalSummary& log);

/// Adds the terms from before the log's oldest file. Nothing is added if what was kept is damaged or ends too soon.
/// `member` is that folder of the data, or a copy of it.
void recall_term_starts(const Path& member, WalSummary& log);

/// The member's own file, if it is there and damaged.
std::optional<Path> find_damaged_term_starts(const Path& member);

}  // namespace tickgrid::etcd
