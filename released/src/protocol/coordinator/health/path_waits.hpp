// Finds the machines whose links work, but so slowly that nothing is saved. See journal/bug-slow-link-stops-saving.md.
#pragma once

#include "protocol/coordinator/durability/checkpoints.hpp"

namespace tickgrid::protocol {

/// Adds up, from the heartbeats, how long the run has waited for each path since its last save. It needs no tick to be
/// published, since on such a link one tick can take a minute.
class PathWaits {
 public:
  struct Verdict {
    /// All the workers of those machines. Some of them are still needed.
    Roster workers;
    /// The saving is past its deadline, and they have had their chance to hand over.
    bool is_out_of_time = false;
  };

  PathWaits(const LeaderContext& context, const Checkpoints& checkpoints)
      : context_(context), checkpoints_(checkpoints) {}

  /// A new generation has begun.
  void restart();
  void hear(Instant now, const WorkerHeartbeat& heartbeat);
  /// Nothing unless the saving is long in arrears, and a few machines are far more to blame than the rest.
  std::optional<Verdict> judge(Instant now);
  /// A wait has two ends, and one slow link hides another. So after a long wait, the chief suspects' links are tested.
  void test_suspects(Instant now, Quarantine& quarantine);
  std::set<std::string> failed_links() const;

 private:
  using Machines = std::set<std::string>;
  /// A worker, and the worker whose frames it has waited for. Without one, it has waited for the stores, and with
  /// itself, for large news of the log or for its load order.
  using Path = std::pair<WorkerId, std::optional<WorkerId>>;
  struct Wait {
    Machines ends;
    Duration length{};
    /// The part of it for which the stores were not to blame.
    Duration blamed{};

    bool involves(const Machines& machines) const;
  };
  /// Activity::received of a worker that is loading, and when some bytes last arrived.
  struct Arrival {
    u64 count = 0;
    Instant at = Instant::min();
  };
  /// The waits of one machine.
  struct Suspect {
    Duration total{};
    u64 tile_bytes = 0;
  };

  void forget();
  void note_saved_tick(Instant now);
  bool is_out_of_time(Instant now) const;
  const WorkerHeartbeat* heartbeat_of(WorkerId worker) const;
  bool stores_are_prompt() const;
  bool is_being_served(Instant now, const WorkerHeartbeat& loader);
  std::vector<std::pair<std::string, Suspect>> rank_suspects(const Machines& except, const Machines& at_fault) const;
  Machines find_culprits() const;
  Duration longest_wait_without(const Machines& machines) const;
  Duration longest_blame_on(const std::string& machine, const Machines& at_fault) const;

  const LeaderContext& context_;
  const Checkpoints& checkpoints_;
  std::map<WorkerId, Instant> heard_at_;
  std::map<WorkerId, Arrival> arrivals_;
  std::map<Path, Wait> waits_;
  /// The saved tick to which the waits belong.
  Tick saved_tick_ = kNoTick;
  /// They stay so until they have no tiles, or the saving has caught up.
  std::map<std::string, bool> has_passed_;
  Machines culprits_;
  Instant blamed_at_;
  /// Since when the run has been doing the work that a rollback would undo.
  Instant unsaved_since_ = kNever;
  /// How many generations have ended on culprits since a tick was last saved without any.
  u32 drops_ = 0;
};

}  // namespace tickgrid::protocol
