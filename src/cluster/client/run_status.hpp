// A run's status, as a gateway reports it.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "protocol/halt_reason.hpp"
#include "protocol/messages.hpp"

namespace tickgrid::cluster {

struct WorkerStatus {
  u32 id = 0;
  std::string machine;
  u64 cells = 0;
  double busy_ms = 0;
  u64 memory_bytes = 0;
  bool leaving = false;
  std::optional<u32> shard;  ///< nothing for a spare
};

/// The run has halted because it was computed by another build than the cluster's.
struct PendingUpgrade {
  std::string from;
  std::string to;
  Tick through_tick = kNoTick;        ///< the last that has a record
  Tick last_possible_tick = kNoTick;  ///< the last that a client may have seen
  Tick first_tick = 0;                ///< a branch has no records of earlier ticks
};

/// The answer to GET /v1/status.
struct RunStatus {
  std::string state = "starting";
  std::string reason;
  std::string reason_kind;  ///< the name of a HaltReason::Kind
  std::string run;          ///< empty until the gateway knows its run
  /// Where the workers are, which after a rollback is behind the newest tick published.
  Tick tick = kNoTick;
  Tick saved_tick = kNoTick;
  u32 saved_age_s = 0;
  Tick present_tick = kNoTick;
  std::string save_waits_for;
  bool save_pending = false;
  Tick last_tick = kNoTick;  ///< unknown until there is a leader
  /// If not 0, the run has been told to end before a tick that it may have published.
  Tick ticks_needed = 0;
  /// Of the newest tick. The workers' own figures are 0 until the gateway has seen a tick computed.
  u64 cells = 0;
  u64 epoch = 0;
  u64 generation = 0;
  std::optional<u32> leader;
  bool at_rest = false;
  std::string intent;
  u64 stop_id = 0;
  std::optional<u64> last_order;
  u64 roll_call = 0;
  std::string alarm;
  u64 missing_copies = 0;
  bool saved_tick_is_held = true;
  Tick given_up_tick = kNoTick;
  bool everyone_is_leaving = false;
  protocol::Ending::Kind ending = protocol::Ending::Kind::undecided;
  protocol::Ending::Leavers leavers = protocol::Ending::Leavers::none;
  std::string snapshot_problem;
  std::optional<double> weather_ran_out_s;
  std::string gateway_build;
  std::optional<PendingUpgrade> upgrade;
  u32 replicas = 1;
  u32 unprotected_shards = 0;
  std::vector<std::string> other_gateways;
  double busy_ms = 0;  ///< the busiest worker's time, which is what a tick waits for
  double balance = 1;  ///< that time divided by the mean
  u32 worker_count = 0;
  u32 leaving_count = 0;
  /// Empty in a brief status.
  std::vector<WorkerStatus> workers;
  /// A description of each that is not up.
  std::vector<std::string> ailing_stores;
  std::vector<std::string> ailing_etcd_members;
  std::vector<std::string> awaited_machines;
  u32 store_count = 0;
  u32 etcd_count = 0;
  /// Empty unless the run is a branch.
  std::string origin_run;
  Tick origin_tick = kNoTick;
  /// The runs whose place it has taken, oldest first.
  std::vector<std::string> superseded;
  /// The last of those had come this far.
  Tick superseded_tick = kNoTick;
  std::vector<Tick> kept_ticks;
  /// For each of the run's builds: the first tick that an alarm withdrew, if that is why it is listed.
  std::vector<std::optional<Tick>> withdrawals;

  /// Nothing if the text is not a status.
  static std::optional<RunStatus> parse(std::string_view text);

  bool finished() const {
    return last_tick != kNoTick && saved_tick >= last_tick && saved_tick_is_held && !upgrade && ticks_needed == 0;
  }
  /// Whether an operator's `stop` has brought it to rest, and saved all that this launch can.
  bool stopped() const { return ending == protocol::Ending::Kind::stopped; }
  /// Unlike the lack of finished() and stopped(), this does not hold while the machines of a run that has ended exit.
  bool goes_on() const {
    return leader && ending == protocol::Ending::Kind::goes_on && saved_tick < last_tick && state != "starting";
  }
  /// Whether an alarm is what halts the run. One that is left in the log from before the cluster started does not.
  bool alarmed() const {
    return !alarm.empty() && (is(protocol::HaltReason::Kind::alarm) || is(protocol::HaltReason::Kind::log_lost));
  }
  bool is(protocol::HaltReason::Kind kind) const { return reason_kind == name_of(kind); }
};

}  // namespace tickgrid::cluster
