// A build is the code that can shape a run's results: the executable, and the shared libraries that are loaded with it
// or by its model's constructor. journal/upgrades.md says which of the system's libraries are left out, and why.
#pragma once

#include <string>

namespace tickgrid::os {

/// The executable's GNU build id. If the build has libraries, a dash and a hash of theirs follow.
/// The first call of any function here fixes the build, so the model must have been constructed by then.
const std::string& build_id();

/// A line for each of the build's libraries, with its id and its path. Each line begins with a line break.
std::string list_build_libraries();

/// Throws if a library has been loaded, unloaded or overwritten since the build was fixed. Call it before trusting a
/// result of the model. It may be called from any thread, and is cheap unless something has changed.
void require_unchanged_build();

}  // namespace tickgrid::os
