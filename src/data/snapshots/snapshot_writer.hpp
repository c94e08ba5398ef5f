#pragma once

#include <boost/json/object.hpp>

#include "data/run_source.hpp"

namespace tickgrid::data {

/// Makes a durable file of the records through a tick, and returns its entry for the index.
using PutRecords = std::function<boost::json::object(Tick last, const Path& file)>;

/// Writes the tick, or else the saved one, to a folder that is new, empty, or holds an unfinished snapshot. Of that, it
/// keeps what it can. Returns what the snapshot holds.
protocol::Excerpt write_snapshot(RunSource& source, std::optional<Tick> tick, const Path& folder,
                                 const PutRecords& put_records = {});

/// Throws the UserError that write_snapshot() would, if the folder holds something else.
void require_room_for_snapshot(const Path& folder);

}  // namespace tickgrid::data
