#pragma once

#include "checkers/referee.hpp"
#include "etcd_rot.hpp"

namespace tickgrid::sim {

/// Strikes the cluster with faults until the plan's storm ends, and undoes each in time. Every seed uses only some
/// kinds, since a rare path often needs the absence of a common fault as much as the presence of another.
class Storm {
 public:
  Storm(World& world, Cluster& cluster, Referee& referee, const Plan& plan);

  /// Some faults strike a process just as it takes a step of the protocol.
  void see_note(Process& process, const Note& note);

  /// Every kind of fault, and how often each of those that did has fired.
  static std::set<std::string_view> fault_names();
  const std::map<std::string_view, u64>& fired() const { return fired_; }

  const EtcdRot& etcd_rot() const { return etcd_rot_; }

  /// No fault lasts longer, but for the stranding of a chunk, a dead disk, the barring of a worker, and a slow machine.
  static constexpr Duration kLongestFault = 6s;

 private:
  struct Kind {
    std::string_view name;
    Weather least_weather;
    bool (Storm::*strike)();
  };
  static std::span<const Kind> kinds();

  void strike_next();
  void count(bool (Storm::*strike)());
  /// Only a new leader reads the log, so damage to it is often followed by a takeover. Returns `damaged`.
  bool hasten_takeover(bool damaged);
  bool raging() const { return world_.timeline.now() < plan_.storm; }
  Post& any(Role role);
  /// Of the processes that this weather lets die.
  Post& any_mortal();
  Duration any_length() { return random_.scale(50ms, kLongestFault); }
  void cut(std::span<const NodeId> from, std::span<const NodeId> to, bool both_ways);
  std::vector<NodeId> nodes();
  /// If the supervisor lives, only the process and its disk are cut off.
  void cut_power(Post& post, bool supervisor_lives = false);
  /// How often a store's disk has been damaged, swapped or destroyed.
  u64 spoiled_disks() const;
  bool may_lose(const Post& store, const Drive::Files& remaining) const;

  // Each returns whether it fired, which it has not if it found nothing to strike. One that strikes later returns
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
  bool destroy_worker();
  bool bar_worker();

  /// Only one node is ever made slow. Returns whether this is the first.
  bool may_slow(NodeId node);
  bool slow_link_for_good();
  bool slow_disk_for_good();
  bool steal_processor_for_good();

  bool upset_etcd();
  bool stop_etcd();
  void turn_etcd_back();
  void turn_etcd_and_stores_back();
  /// The store must not be running.
  void mislay_disk(Post& store);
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
  Referee& referee_;
  const Plan& plan_;
  EtcdRot etcd_rot_{world_};
  std::vector<Kind> chosen_;
  std::map<std::string_view, u64> fired_;
  /// A note whose event hashes to this, modulo a small number, may get its process killed or paused.
  std::optional<u64> ambush_;
  Duration next_stall_at_{};
  bool has_stranded_ = false;
  bool has_killed_disk_ = false;
};

}  // namespace tickgrid::sim
