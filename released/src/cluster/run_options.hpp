#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "protocol/roles.hpp"

namespace tickgrid::cluster {

/// The options of a run, in the units that the operator uses. None of them affects the published results.
struct RunOptions {
  std::optional<Tick> ticks;
  u32 replicas = 1;
  /// `rebuild` cuts the gap after a lost worker to a third or less, and `init` chooses it. It is off for `up` and for
  /// cluster files that do not name it, since it takes memory and leaves one of few workers idle. Turn it on there if
  /// somebody is waiting for the ticks (journal/rebuild-gap.md).
  protocol::RecoveryMode recovery = protocol::CoordinatorOptions().recovery;
  double tick_ms = in_ms(protocol::CoordinatorOptions().period);
  /// `pause` gains quicker drains: 2.0 s against 4.6 on 24 workers with capped links, in one run each of two different
  /// builds. It is off, since the worst gap was then 1,314 ms against 120. Turn it on if a move must end soon and ticks
  /// may wait (journal/cutover.md). The third mode in that entry, `shadow`, is not in this program.
  protocol::CutoverMode cutover = protocol::CoordinatorOptions().cutover;
  bool balance = true;
  /// Spreads the grid before it has grown. On 300 workers that moved 3.0 times the state against 4.2, in one run each
  /// of two different builds. Off, since a small grid is not worth spreading and spares replace lost workers. Turn it
  /// on if the fire will soon need every worker, or to measure them all (journal/relief.md).
  bool use_all_workers = false;
  /// Forces needless moves, so that they can be tested and measured. It gains a run nothing and costs traffic, so it is
  /// off (0). Turn it on only for such trials (journal/cutover.md).
  double repartition_every_s = 0;
  /// Has a cluster of any size take the paths of a large one, so that a few processes can test them. It gains a run
  /// nothing and costs each message a hop, so it is off. Turn it on only for such trials (journal/forwarding.md).
  bool as_large = false;
  double checkpoint_every_s = in_ms(protocol::CoordinatorOptions().checkpoint_every) / 1000;
  /// Gains a short replay to any past tick. Off (0), since each kept checkpoint takes three times the grid's size of
  /// disk. Turn it on if you may want to go back (journal/snapshots.md).
  Tick keep_every = 0;
  u64 keep_bytes = protocol::CoordinatorOptions().keep_bytes;

  static constexpr u32 kMostReplicas = 2;
  static constexpr double kMostMs = 3'600'000;
  static constexpr double kMostSeconds = 30 * 86'400;

  /// These options as arguments of the `coordinator` command.
  std::vector<std::string> arguments() const;
  protocol::CoordinatorOptions for_coordinator(const Scenario& scenario) const;
};

/// Where a run leaves snapshots of itself.
struct SnapshotOptions {
  /// Gains a run that outlives all its machines. Off (empty), since only the operator knows a folder that does. Turn it
  /// on if there is one (journal/snapshots.md).
  std::filesystem::path folder;
  double every_s = 600;  ///< 0: only at the end
};

/// What RunOptions::as_large does to each role: it lowers the sizes from which a cluster counts as large.
void behave_as_large(protocol::CoordinatorOptions& options);
void behave_as_large(protocol::WorkerOptions& options);

Duration from_seconds(double seconds);

const std::map<std::string, protocol::CutoverMode>& cutover_modes();
std::string name_of(protocol::CutoverMode mode);
const std::map<std::string, protocol::RecoveryMode>& recovery_modes();
std::string name_of(protocol::RecoveryMode mode);

/// How many ticks to run. Throws a UserError if more are asked for than the scenario has.
Tick ticks_to_run(const Scenario& scenario, std::optional<Tick> asked);

/// Reads a size such as "256MiB". Throws a UserError if it is not one.
u64 parse_size(const std::string& text);
/// The same, but it also throws if the size is too small for a worker.
u64 parse_worker_memory(const std::string& text);

/// A worker's share of this machine's memory.
u64 default_worker_memory(u32 workers);

}  // namespace tickgrid::cluster
