// A file that says that a run has begun. It lies apart from the run's data, so that disks which have all come back
// empty are not taken for those of a new run.
#pragma once

#include <span>

#include "io/process/supervisor.hpp"

namespace tickgrid {

inline Path begun_mark_in(const Path& folder) { return folder / "begun"; }

/// A folder that cannot be written is reported, and stops nothing.
void write_begun_mark(const Path& mark, const Notify& notify);

/// What to tell an operator whose etcd is empty. It is empty if none of the marks is there.
std::string refusal_to_begin(std::span<const Path> marks);

}  // namespace tickgrid
