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

  const EtcdRot& etcd_rot() const { return etcd_rot_; }

  /// No fault lasts longer, but for the stranding of a chunk and the barring of a worker.
  static constexpr Duration kLongestFault = 6s;

 private:
  struct Kind {
    std::string_view name;
    Weather least_weather;
    void (Storm::*strike)();
  };
  static std::span<const Kind> kinds();

  void strike_next();
  bool raging() const { return world_.timeline.now() < plan_.storm; }
  Post& any(Role role);
  /// Of the processes that this weather lets die.
  Post& any_mortal();
  Duration any_length() { return random_.scale(50ms, kLongestFault); }
  void cut(std::span<const NodeId> from, std::span<const NodeId> to, bool both_ways);
  std::vector<NodeId> nodes();
  void cut_power(Post& post);
  bool may_lose(const Post& store, const Drive::Files& remaining) const;

  void kill();
  void pause();
  void stall_briefly();
  void break_links();
  void cut_off_coordinator();
  void partition();
  void lose_node();
  void lose_all_power();
  void terminate_worker();
  void destroy_worker();
  void bar_worker();

  void upset_etcd();
  void stop_etcd();
  void turn_etcd_back();
  void rot_etcd_value();
  void rot_etcd_key();
  void rot_etcd_head();
  void turn_etcd_member_back();
  /// Only a new leader reads the log, so damage is followed by a takeover more often than chance would have it.
  void hasten_takeover();

  void fail_writes();
  void slow_disk();
  void damage_file();
  void swap_disk();
  void destroy_store();
  void destroy_checkpoint();
  void strand_chunk();

  World& world_;
  Random& random_;
  Cluster& cluster_;
  Referee& referee_;
  const Plan& plan_;
  EtcdRot etcd_rot_{world_};
  std::vector<Kind> chosen_;
  /// A note whose event hashes to this, modulo a small number, may get its process killed or paused.
  std::optional<u64> ambush_;
  Duration next_stall_at_{};
  bool has_stranded_ = false;
};

}  // namespace tickgrid::sim
