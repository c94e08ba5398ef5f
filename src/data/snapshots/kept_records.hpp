#pragma once

#include <boost/json/object.hpp>
#include <stop_token>

#include "base/running_hash.hpp"
#include "data/run_source.hpp"
#include "os/files.hpp"

namespace tickgrid::data {

/// The records file of a run's next automatic snapshot. It is written beside the snapshots while the run goes on, so
/// that the last one has only to add a few records and rename it, however old the run is.
///
/// The writers take turns, by the folder's lock. Each turn begins with open(). A tally says how much of the file is
/// durable, and each writer keeps its own checksum of that part. Failures throw, and lose nothing that is tallied.
class KeptRecords {
 public:
  explicit KeptRecords(Path snapshots) : snapshots_(std::move(snapshots)) {}

  /// As of this machine's last turn.
  Tick last_tick() const { return last_tick_; }

  /// Reads what others have added. If there is no sound file, it begins one with the run's latest snapshot.
  /// The run has no record through `branched_from`.
  void open(const std::string& run, Tick branched_from, const std::stop_token& stop);
  /// Adds records towards that tick. It first drops them all if they are not this source's, as after a withdrawal.
  void extend(RunSource& source, Tick tick, Instant deadline = Instant::max());
  /// The same, after which the file ends on that tick.
  void end_on(RunSource& source, Tick tick);
  /// These return the file's entry for a snapshot's index.
  boost::json::object copy_to(const Path& file, const std::stop_token& stop);
  boost::json::object move_to(const Path& file);

  /// For a run that will have no further snapshot.
  void remove(const std::string& run) const;

 private:
  bool follow_tally(const std::stop_token& stop);
  void begin_with(const Path& snapshot, const std::stop_token& stop);
  void drop_unless_of(RunSource& source);
  void add_through(RunSource& source, Tick tick, Instant deadline);
  void append(std::string_view text);
  void write_tally();
  void clear();
  void read_last_line();
  boost::json::object entry() const;

  const Path snapshots_;
  Path folder_;
  Tick branched_from_ = kNoTick;
  RunningHash hash_;
  std::string last_line_;
  Tick last_tick_ = kNoTick;
};

}  // namespace tickgrid::data
