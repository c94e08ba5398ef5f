// A run's final snapshot has all its inputs, so it must cease to be final when the run is amended.
#pragma once

#include "os/files.hpp"
#include "protocol/log/log.hpp"

namespace tickgrid::data {

/// In the folder of an `up` or the data folder of a `node`, so that the run's --snapshots can be found while it is
/// down. If it had another such folder before, nothing would withdraw its `final` there, so this does, unless
/// that is of `last_tick`, beyond which this launch cannot go.
void note_snapshots_folder(const Path& run_folder, const Path& snapshots, const std::string& run, Tick last_tick);

// These remove the links that say that a run has ended. They throw unless they are sure.

/// `folder` has such a note, or is a store's folder within one that has.
void remove_final_link(const Path& folder, const std::string& run);
/// If they lie beside this snapshot, and lead to it.
void remove_final_link_to(const Path& snapshot, const std::string& run);
/// Those of all the runs that a new one is to supersede. Does nothing if `snapshots` is empty.
void remove_final_links(const Path& snapshots, std::span<const protocol::Superseded> superseded);

}  // namespace tickgrid::data
