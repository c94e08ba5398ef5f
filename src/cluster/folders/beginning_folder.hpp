// Where a run that starts from a snapshot, or with inputs, keeps those for its coordinators.
#pragma once

#include "os/files.hpp"
#include "protocol/roles.hpp"

namespace tickgrid::cluster {

inline constexpr const char* kUnknownBuild = "unknown";

/// A beginning whose chunks are still in their snapshot.
struct OfferedBeginning {
  protocol::Beginning beginning;
  Path chunks;
};

Path beginning_in(const Path& run_folder);
/// Those that have a file in its folder.
std::vector<protocol::ChunkRef> chunks_of(const protocol::Beginning& beginning);

/// For a folder that holds no run yet. The chunks are linked if they can be, and otherwise copied.
void write_beginning(const Path& run_folder, const std::optional<OfferedBeginning>& offered);
/// For a folder that holds a run. Throws a UserError if that began otherwise, and mends a damaged plan if not.
void require_same_beginning(const Path& run_folder, const OfferedBeginning& offered);

/// Has the beginning in `folder`, which is to replace the run's, answer to the same --from and --inputs.
void inherit_first_beginning(const Path& run_folder, const Path& folder);

/// The plan comes last, when the chunks are there.
void write_plan(const Path& folder, const protocol::Beginning& beginning);
/// For one that is nowhere else.
void write_plan_twice(const Path& folder, const protocol::Beginning& beginning);
void write_chunk(const Path& folder, const protocol::ChunkRef& chunk, const Bytes& bytes);

/// These throw a UserError that names the file if it is missing or damaged.
protocol::Beginning read_beginning(const Path& folder);
Bytes read_chunk(const Path& folder, const protocol::ChunkRef& chunk);

}  // namespace tickgrid::cluster
