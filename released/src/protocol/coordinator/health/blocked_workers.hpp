// Finds the workers that are alive, but whose links keep the run from finishing a tick or a checkpoint.
#pragma once

#include "protocol/coordinator/ticks/publisher.hpp"

namespace tickgrid::protocol {

class BlockedWorkers {
 public:
  struct Verdict {
    SlowCause cause{};
    /// Sets of workers that the run might do without, the likeliest to end the blockage first. None is empty.
    std::vector<Roster> remedies;
    /// If not, the fault may as well be the stores'. Other workers are tried, but these are not evicted.
    bool blames = true;
    /// What is overdue is still arriving, so the link works, and may be better than another that is slow.
    bool is_only_slow = false;
  };

  BlockedWorkers(const LeaderContext& context, const Publisher& publisher) : context_(context), publisher_(publisher) {}

  /// Stores that have answered nobody in so many rounds of turns may just be slow, so each round is twice as long.
  void restart(u32 rounds);
  void hear(Instant now, const WorkerHeartbeat& heartbeat);
  /// The worker has left the roster.
  void forget(WorkerId worker);
  /// While workers have long waited for chunks, the leader asks the stores for a part too, to see whether they serve.
  void probe_stores(Instant now);
  void hear_part(Instant now, const Address& store) { served_at_.try_emplace(store, now); }
  /// While frames are overdue, tests whether the chief suspects reach any other worker. If not, no relay can help.
  void test_paths(Instant now, PathTests& paths);
  /// Nothing until some worker has failed that test, or has waited in vain for longer than relays and new connections
  /// take to help.
  std::optional<Verdict> judge(Instant now) const;

  /// The generation is ending. This notes which of its workers have been taken for dead.
  void note_losses();
  /// Whether the worker's silences have ended several generations, none of which saved a tick. It says so only once.
  bool catch_flapping(const Member& worker);

 private:
  /// Each is timed by itself, since one that comes and goes must not hide another that lasts.
  enum class Need : u8 { schedule, load_order, pages, chunks, frames, branch_reports, own_report };
  /// What a worker is waiting for, and should have had at once. For its own report it is the leader that waits.
  struct Wait {
    /// It changes whenever some of that arrives.
    u64 progress = 0;
    std::vector<WorkerId> senders;

    friend bool operator==(const Wait&, const Wait&) = default;
  };
  struct TimedWait {
    Member worker;
    Wait wait;
    Instant heard_at;
    Duration length{};
    /// The same, but it counts for less while a message is arriving.
    Duration silence{};
  };

  /// The lane on which a slow message would hold it up.
  static Lane lane_of(Need need);
  std::map<Need, Wait> waits_of(const WorkerHeartbeat& heartbeat) const;
  /// How much of a wait that a new leader finds it has already seen as a standby.
  Duration inherited(WorkerId worker, Need need, const Wait& wait) const;
  const Member* member_of(WorkerId worker) const;
  bool stores_can_serve() const;
  /// Whether every chunk of the saved tick is on a store that has served the leader, well before the workers' time ran
  /// out.
  bool stores_are_cleared(Instant now) const;
  /// Where the copy can be had, or null.
  const Address* holder_of(const ChunkCopyCounts::Copy& copy) const;
  /// Those that have long waited for any of these.
  Roster stuck_for(std::initializer_list<Need> needs) const;
  bool are_few(const Roster& stuck) const { return 2 * stuck.size() <= context_.detector.workers().size(); }
  std::optional<Verdict> judge_links_to_leader(Roster stuck, SlowCause cause) const;
  std::optional<Verdict> judge_loaders(Instant now) const;
  std::optional<Verdict> judge_neighbours() const;
  std::optional<Verdict> judge_overdue_waits(Instant now) const;
  /// Those that are most likely at fault for the paths between workers that have been silent for so long.
  Roster chief_suspects(Duration least_wait) const;
  /// Whether the probes of a worker on another machine have been getting through for some time. If not, the fault is no
  /// suspect's.
  bool do_others_get_through(Instant now, const Roster& suspects, PathTests& paths);
  /// The workers, with all others on their machines.
  Roster whole_machines_of(const Roster& workers) const;

  const LeaderContext& context_;
  const Publisher& publisher_;
  std::map<std::pair<WorkerId, Need>, TimedWait> waits_;
  /// Those that reach the leader, but no other worker.
  Roster cut_off_;
  Instant got_through_at_ = Instant::min();
  Instant gets_through_since_ = Instant::min();
  /// The workers that this leader has heard.
  std::set<WorkerId> heard_;
  /// When each store first answered the probe, since workers have been stuck.
  std::map<Address, Instant> served_at_;
  Instant probe_at_ = Instant::min();
  /// What stores_can_serve() said last. It reads the whole manifest, which is too much to do for every heartbeat.
  bool stores_serve_ = false;
  Instant check_stores_at_ = Instant::min();
  /// How long a worker's turn at loading lasts if nothing arrives.
  Duration turn_{};
  /// The generations that each process was lost in, while this tick was the saved one.
  std::map<Incarnation, std::set<Generation>> losses_;
  Tick losses_saved_tick_ = kNoTick;
};

}  // namespace tickgrid::protocol
