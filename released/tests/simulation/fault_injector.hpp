#pragma once

#include "checkers/checker.hpp"
#include "etcd_rot.hpp"

namespace tickgrid::sim {

/// Injects faults until the plan's fault period ends, and undoes each after a while. Every seed uses only some kinds,
/// since a rare path often needs the absence of a common fault as much as the presence of another.
class FaultInjector {
 public:
  FaultInjector(World& world, Cluster& cluster, Checker& checker, const Plan& plan);

  /// Some faults kill or pause a process just as it takes a step of the protocol.
  void see_log_event(Process& process, const LogEvent& logged);

  /// Every kind of fault, and how often each of those that did has fired.
  static std::set<std::string_view> fault_names();
  const std::map<std::string_view, u64>& fired() const { return fired_; }

  EtcdRot& etcd_rot() { return etcd_rot_; }
  const EtcdRot& etcd_rot() const { return etcd_rot_; }

  /// No fault lasts longer, but for the stranding of a chunk, a dead disk, the barring of a worker, and a slow machine.
  static constexpr Duration kLongestFault = 6s;

 private:
  struct Kind {
    std::string_view name;
    Severity least_severity;
    bool (FaultInjector::*inject)();
  };
  static std::span<const Kind> kinds();

  void inject_next();
  void count(bool (FaultInjector::*inject)());
  /// Only a new leader reads the log, so damage to it is often followed by a takeover. Returns `damaged`.
  bool maybe_force_takeover(bool damaged);
  bool is_active() const { return world_.timeline.now() < plan_.fault_period; }
  Post& any(Role role);
  /// A random one of the processes that may die at this severity.
  Post& any_killable();
  Duration any_length() { return random_.scale(50ms, kLongestFault); }
  void cut(std::span<const NodeId> from, std::span<const NodeId> to, bool both_ways);
  std::vector<NodeId> nodes();
  /// If the supervisor lives, only the process and its disk are cut off.
  void cut_power(Post& post, bool supervisor_lives = false);
  /// How often a store's disk has been damaged, swapped or destroyed.
  u64 spoiled_disks() const;
  bool may_lose(const Post& store, const Drive::Files& remaining) const;

  // Each returns whether it fired, which it does not if it finds no suitable target. One that fires later returns
  // false, and calls count() when it does.
  bool kill();
  bool pause();
  bool stall_briefly();
  bool break_links();
  bool cut_off_coordinator();
  bool partition();
  bool lose_node();
  bool lose_all_power();
  bool terminate_worker();
  bool fail_replica();
  void fail_stepping_worker();
  bool destroy_worker();
  bool bar_worker();

  /// Only one node is ever made slow. Returns whether this is the first.
  bool may_slow(NodeId node);
  bool slow_link_for_good();
  bool slow_disk_for_good();
  bool steal_processor_for_good();

  bool upset_etcd();
  bool stop_etcd();
  bool depose_etcd_leader();
  void turn_etcd_back();
  void turn_etcd_and_stores_back();
  /// The store must not be running.
  void mislay_disk(Post& store);
  void find_disk(Post& store);
  void restore_etcd(const LogCopy& contents, const LogChecker& log);
  bool rot_etcd_value();
  bool rot_etcd_key();
  bool rot_etcd_head();
  bool turn_etcd_member_back();

  bool fail_writes();
  bool slow_disk();
  bool damage_file();
  bool swap_disk();
  bool destroy_store();
  void take_back_spot_stores();
  bool kill_disk();
  bool fail_reads();
  bool remove_store();
  void pause_and_drain_machine(Post& store);
  bool destroy_checkpoint();
  bool strand_chunk();

  World& world_;
  Random& random_;
  Cluster& cluster_;
  Checker& checker_;
  const Plan& plan_;
  EtcdRot etcd_rot_{world_};
  std::vector<Kind> chosen_;
  std::map<std::string_view, u64> fired_;
  /// A log event whose name hashes to this, modulo a small number, may get its process killed or paused.
  std::optional<u64> failpoint_group_;
  Duration next_stall_at_{};
  /// Replicas that have been made to fail, by their incarnations, and whose partners must therefore be spared.
  std::set<Incarnation> failed_replicas_;
  bool has_stranded_ = false;
  std::vector<std::pair<Post*, Drive::Files>> mislaid_disks_;
  bool has_killed_disk_ = false;
};

}  // namespace tickgrid::sim
