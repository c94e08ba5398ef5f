#pragma once

#include <thread>

#include "cluster/run_options.hpp"
#include "data/gateway_source.hpp"
#include "supervisor/supervisor.hpp"

namespace tickgrid::data {

/// The snapshots that a run leaves of itself, every so often and at its end, in a folder that all its machines share.
///
/// The link `latest` there leads to the newest. The link `final` is there only while the run has ended on that
/// snapshot, so that starting from it loses nothing. Several machines may write, and take turns by the folder's lock.
/// If the options name no folder, this does nothing.
class SnapshotSeries {
 public:
  /// A machine that is no writer only waits for the last snapshot, since its store is needed for that.
  SnapshotSeries(cluster::SnapshotOptions options, bool is_writer, std::vector<net::HttpServer> gateways,
                 const Scenario& scenario, supervisor::Notify notify);

  /// Call whenever the run is seen not to have ended.
  void note_that_run_goes_on();

  /// What this machine has heard of the run's end.
  struct End {
    Tick saved_tick = kNoTick;
    /// A run whose machines all leave goes on and saves until they have gone, so others may have heard of another tick.
    bool is_at_rest = true;
  };
  /// Returns once the run has a final snapshot, or false if that has failed. `is_interrupted` waits for up to the time
  /// that it is given.
  bool conclude(End end, const std::function<bool(Duration)>& is_interrupted);

 private:
  void write_periodically(const std::stop_token& stop);
  bool write_final(End end, const std::stop_token& stop);
  /// Returns false if another machine is writing.
  bool write(bool is_final, const std::stop_token& stop);
  /// Whether the link leads to a snapshot of this end, and no other is being written.
  bool is_of(End end, const char* link) const;

  const cluster::SnapshotOptions options_;
  const bool is_writer_;
  const std::vector<net::HttpServer> gateways_;
  const Scenario& scenario_;
  const supervisor::Notify notify_;
  bool may_have_final_ = true;
  /// The tick of a final snapshot that is left from an earlier end.
  std::optional<Tick> earlier_final_;
  std::optional<bool> conclusion_;
  std::jthread writer_;
};

/// What the operator is told if there is none.
std::string no_final_snapshot(const Path& folder, std::string_view cause);

/// Call once a store has exited. If it has witnessed an input since the final snapshot was written, that is not final.
/// Returns whether that was so.
bool retract_final_if_behind(const Path& folder, const Path& store, const supervisor::Notify& notify);

}  // namespace tickgrid::data
