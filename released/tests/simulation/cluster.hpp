#pragma once

#include "plan.hpp"
#include "protocol/gateway/gateway.hpp"
#include "world/process.hpp"

namespace tickgrid::sim {

enum class Role : u8 { worker, coordinator, store, gateway };

/// A slot for one role in the cluster. When its process dies, a new one takes its place.
struct Post {
  Post(World& world, Role its_role, u32 its_id, NodeId node);

  Role role;
  u32 id;
  std::unique_ptr<Drive> drive;  ///< a store's
  Process process;
  /// A gateway's state machine, while the process is alive.
  gateway::Gateway* gateway = nullptr;
  u64 memory_bytes = 0;
  /// What a store's supervisor remembers for it.
  LogIndex remembered{};
  u32 port = 0;
  /// It was drained or destroyed, and is not started again.
  bool retired = false;
  /// It has been asked to drain.
  bool leaving = false;
};

/// The production state machines, under a supervisor that restarts any process that dies.
class Cluster {
 public:
  Cluster(World& world, const Plan& plan);

  void add_worker(bool ample_memory);
  /// Starts a process for a post that has none, unless the post is retired.
  void start(Post& post);
  /// Starts each store that was gone for good again, under its old id and with an empty disk.
  void replace_lost_stores();

  /// Whether it is the node of a coordinator or a gateway.
  static bool is_central(NodeId node);

  std::deque<Post>& posts() { return posts_; }
  /// The posts of this role that are not retired.
  std::vector<Post*> posts_of(Role role);
  /// The workers that can be counted on to stay.
  std::vector<Post*> staying_workers();
  Post& worker(WorkerId id) { return *workers_.at(raw(id)); }
  const Drive& drive_of(StoreId store) const { return *stores_.at(raw(store))->drive; }
  bool is_retired(StoreId store) const { return stores_.at(raw(store))->retired; }
  bool is_lasting(StoreId store) const { return raw(store) < plan_.stores - plan_.spot_stores; }
  /// The positions beyond this entry that stores have synced as witnesses.
  std::vector<LogPosition> witnessed_beyond(LogIndex index);

  /// How long the supervisor may take to start a process again.
  Duration slowest_restart = 200ms;

 private:
  Post& add(Role role, u32 id, NodeId node);
  std::unique_ptr<StateMachine> make_machine(Post& post, const Address& address, const routing::Router* router);
  Seated seated(const Post& post) const;
  std::unique_ptr<routing::Router> make_router(const Post& post);

  World& world_;
  const Plan& plan_;
  std::deque<Post> posts_;
  std::vector<Post*> stores_;
  std::vector<Address> coordinators_;
  std::vector<Post*> workers_;
  /// The machines of all posts, by their names; and the posts that there were at first, as in a cluster file.
  std::unordered_map<Address, std::string> machines_;
  std::shared_ptr<routing::SeatList> listed_;
};

}  // namespace tickgrid::sim
