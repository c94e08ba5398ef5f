// Finds the workers that are alive, but whose links keep the run from finishing a tick or a checkpoint.
#pragma once

#include "protocol/coordinator/context.hpp"

namespace tickgrid {

class Blockage {
 public:
  struct Verdict {
    SlowCause cause{};
    /// Sets of workers that the run might do without, the likeliest to end the blockage first. None is empty.
    std::vector<Roster> remedies;
  };

  explicit Blockage(const LeaderContext& context) : context_(context) {}

  void restart() { waits_.clear(); }
  void hear(Instant now, const WorkerBeat& beat);
  /// Nothing until some worker has waited in vain for longer than relays and new connections take to help.
  std::optional<Verdict> judge() const;

  /// The generation is ending. This notes which of its workers have been taken for dead.
  void note_losses();
  /// Whether the worker's silences have ended several generations, none of which saved a tick. It says so only once.
  bool catch_flapping(const Member& worker);

 private:
  /// What a worker is waiting for, and should have had at once.
  struct Wait {
    u64 received = 0;
    bool for_stores = false;
    bool for_leader = false;
    std::vector<WorkerId> for_workers;

    friend bool operator==(const Wait&, const Wait&) = default;
  };
  struct TimedWait {
    Member worker;
    Wait wait;
    Instant heard_at;
    Duration length{};
  };

  Wait wait_of(const WorkerBeat& beat) const;
  const Member* member_of(WorkerId worker) const;
  bool stores_can_serve() const;
  std::optional<Verdict> judge_waiters(bool Wait::*waits, SlowCause cause) const;
  std::optional<Verdict> judge_neighbours() const;
  /// The workers, with all others on their machines.
  Roster whole_machines_of(const Roster& workers) const;

  const LeaderContext& context_;
  std::map<WorkerId, TimedWait> waits_;
  /// The generations that each process was lost in, while this tick was the saved one.
  std::map<Incarnation, std::set<Generation>> losses_;
  Tick losses_saved_tick_ = kNoTick;
};

}  // namespace tickgrid
