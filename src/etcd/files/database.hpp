// The only code that knows the format of etcd's database.
#pragma once

#include <map>
#include <optional>

#include "os/files.hpp"

namespace tickgrid::etcd {

/// The last entry of Raft's log that the database claims to have applied, which etcd calls its consistent index. It is
/// 0 if that cannot be read, for whatever reason. etcd must not be running.
u64 read_applied_index(const Path& database);
/// A page in use that claims to reach beyond the database's end. etcd notes each of those pages as it starts, which
/// takes minutes and many gigabytes, and says nothing. etcd must not be running.
std::optional<u64> find_endless_page(const Path& database);
/// Of the members that it lists, by their ids. There are none if that cannot be read.
std::map<u64, std::string> read_peer_urls(const Path& database);
/// The version that all its cluster's members have reached, such as "3.5.0". It is empty if that cannot be read.
std::string read_cluster_version(const Path& database);

}  // namespace tickgrid::etcd
