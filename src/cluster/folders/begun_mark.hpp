// A file that says that a run has begun. It lies apart from the run's data, so that disks which have all come back
// empty are not taken for those of a new run.
#pragma once

#include <span>

#include "protocol/ids.hpp"
#include "supervisor/supervisor.hpp"

namespace tickgrid::cluster {

inline Path begun_mark_in(const Path& folder) { return folder / "begun"; }

/// The mark in a folder of snapshots. That folder outlives the machines, and several clusters may share it.
Path begun_mark_beside_snapshots(const Path& snapshots, std::string_view cluster);

/// `run` is the run's id, or empty if no gateway has told it. A folder that cannot be written is reported, and stops
/// nothing.
void write_begun_mark(const Path& mark, const std::string& run, const supervisor::Notify& notify);

/// Empty if the mark is not there, is damaged, or names no run. write_begun_mark() replaces such a one.
std::string run_in_begun_mark(const Path& mark);

/// The run that the marks name. It is 0 if they name none, or several.
protocol::RunId run_in_begun_marks(std::span<const Path> marks);

/// Throws a UserError if the mark is of another run, as when coordinators that have lost theirs have begun again.
void refuse_mark_of_other_run(const Path& mark, const std::string& run);

/// What to tell an operator whose etcd is empty. It is empty if none of the marks is there.
std::string refusal_to_begin(std::span<const Path> marks);

}  // namespace tickgrid::cluster
