#pragma once

#include <atomic>
#include <future>
#include <thread>

#include "cluster/settings/run_options.hpp"
#include "data/gateway_source.hpp"
#include "data/snapshots/kept_records.hpp"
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

  /// Call whenever the run is seen not to have ended. The status is blank on a machine that polls no gateway.
  void note_that_run_goes_on(const cluster::RunStatus& status);

  /// Call before leaving a run that an alarm has halted. No snapshot of a tick that it has withdrawn is left behind.
  void end_at_alarm(const cluster::RunStatus& status);

  /// What this machine has heard of the run's end.
  struct End {
    Tick saved_tick = kNoTick;
    /// The longest that this machine can wait while no other is seen to write.
    Duration patience = Duration::max();
    /// The run's name. It is empty on a machine that has never heard it, and so holds nothing of the run.
    std::string run;
  };
  /// Returns once the run has a final snapshot, or false if that has failed. `is_undone` tells whether the run has gone
  /// on, in which case the next end is awaited afresh.
  ///
  /// `is_interrupted` waits for up to the time that it is given. If it is true, this returns nothing. The work then
  /// goes on for as long as this object lives, and can be awaited again.
  std::optional<bool> conclude(const End& end, const std::function<bool(Duration)>& is_interrupted,
                               const std::function<bool()>& is_undone = {});

 private:
  /// A writer's work while the run goes on.
  void tend(const cluster::RunStatus& run, const std::stop_token& stop);
  /// Removes the run's snapshots of withdrawn ticks, with their links. Returns whether there were any.
  bool remove_withdrawn(const cluster::RunStatus& status) const;
  /// For the status. An empty problem takes back an earlier one.
  void tell_gateways(std::string_view problem, const std::stop_token& stop) const;
  /// Adds some to the kept records. Returns when to add more, at the earliest.
  Instant keep_records(const cluster::RunStatus& status, const std::stop_token& stop);
  void begin_to_conclude(const End& end);
  /// Tells all who wait that the snapshot is being written, for as long as the run can be read.
  void show_life(const std::stop_token& stop);
  bool write_final(const End& end, const std::stop_token& stop);
  /// Returns false if another machine is writing, or the gateway had yet to hear of the end.
  bool write(std::optional<End> end, const std::stop_token& stop);
  /// Whether the run still is as that snapshot has it. Sets `is_undone_` if it goes on.
  bool has_ended_on(const protocol::Excerpt& written, const End& end, GatewaySource& source);
  /// Whether the link leads to a snapshot of this end, and no other is being written.
  bool is_of(const End& end, const char* link) const;

  const cluster::SnapshotOptions options_;
  const bool is_writer_;
  const std::vector<net::HttpServer> gateways_;
  const Scenario& scenario_;
  const supervisor::Notify notify_;
  bool may_have_final_ = true;
  std::optional<bool> conclusion_;
  Tick concluded_tick_ = kNoTick;
  std::atomic<bool> is_undone_ = false;
  /// If this machine has set it. A gateway removes it if the run goes on, however briefly.
  Path final_link_;
  /// Whether the run was seen to go on before this end, so that a `final` is the work of another writer just now.
  bool has_gone_on_ = false;
  /// For whichever thread holds the folder's lock.
  KeptRecords records_{options_.folder};
  /// Set whenever a writer of the last snapshot is seen to live.
  std::atomic<bool> is_being_written_ = false;
  std::atomic<bool> is_given_up_ = false;
  std::future<bool> outcome_;
  /// It runs tend() or write_final().
  std::jthread writer_;
};

/// See SnapshotLinks::remove_ends().
void remove_ends(const Path& folder, protocol::RunId run, const protocol::Origin& origin, std::size_t least_inputs);

/// What the operator is told if there is none.
std::string no_final_snapshot(const Path& folder, std::string_view cause);

/// The name of the run that the store in this folder has witnessed, or empty.
std::string run_witnessed_in(const Path& store);

/// Call once a store has exited. If it has witnessed an input or a save that the final snapshot lacks, that is not
/// final. Returns whether that was so.
bool retract_final_if_behind(const Path& folder, const Path& store, const supervisor::Notify& notify);

}  // namespace tickgrid::data
