// snapshot.json: what a snapshot holds, and a checksum of each of its files. See docs/reference/formats.md.
#pragma once

#include <boost/json/object.hpp>

#include "os/files.hpp"

namespace tickgrid::data {

inline constexpr const char* kIndexFile = "snapshot.json";
inline constexpr const char* kExcerptFile = "manifest";
inline constexpr const char* kInputsFile = "inputs.jsonl";
inline constexpr const char* kRecordsFile = "records.jsonl";
inline constexpr const char* kChunksFolder = "chunks";
/// It is there in place of the index while the snapshot is being written, and names its tick.
inline constexpr const char* kUnfinishedFile = "unfinished-snapshot";

/// Whether the folder is a snapshot, or the beginning of one.
bool is_snapshot(const Path& folder);

/// A file's entry among the index's `files`.
boost::json::object describe_file(std::string_view contents);
boost::json::object describe_file(u64 bytes, u64 hash);

void write_index(const Path& folder, boost::json::object index);
/// Throws a UserError that names the file if it is missing, damaged, or of another format.
boost::json::object read_index(const Path& folder);

}  // namespace tickgrid::data
