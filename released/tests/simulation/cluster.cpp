#include "cluster.hpp"

#include "protocol/store/files.hpp"
#include "protocol/store/store.hpp"
#include "timed_model.hpp"

namespace tickgrid::sim {
namespace {

constexpr std::array kRoleNames{"worker", "coordinator", "store", "gateway"};
/// Stores share the workers' nodes. Coordinators and gateways have their own, so that they can be cut off alone.
constexpr NodeId kFirstCoordinatorNode = 100'000;
constexpr NodeId kFirstGatewayNode = 200'000;
constexpr u64 kAmpleMemoryBytes = 1024 * MiB;

}  // namespace

Post::Post(World& world, Role its_role, u32 its_id, NodeId node)
    : role(its_role),
      id(its_id),
      drive(role == Role::store ? std::make_unique<Drive>(world.timeline, world.random) : nullptr),
      process(world, fmt::format("{}{}", kRoleNames[raw(role)], id), node, drive.get()) {}

Cluster::Cluster(World& world, const Plan& plan) : world_(world), plan_(plan) {
  world.etcd.members.resize(plan.etcd_members);
  for (u32 id = 0; id < plan.coordinators; ++id)
    coordinators_.push_back(add(Role::coordinator, id, kFirstCoordinatorNode + id).process.name());
  for (u32 id = 0; id < plan.stores; ++id) stores_.push_back(&add(Role::store, id, id / plan.stores_per_node));
  for (u32 id = 0; id < plan.gateways; ++id) add(Role::gateway, id, kFirstGatewayNode + id);
  while (workers_.size() < plan.workers) add_worker(false);
  listed_ = std::make_shared<routing::SeatList>([this](const Address& address) { return machines_[address]; });
  for (const Post& post : posts_) listed_->add(seated(post));
}

bool Cluster::is_central(NodeId node) { return node >= kFirstCoordinatorNode; }

/// The central machines have the first groups to themselves, so that a worker's id still tells its group.
Seated Cluster::seated(const Post& post) const {
  using enum Seated::Kind;
  const Address& address = post.process.name();
  if (post.role == Role::coordinator) return {address, post.id, central};
  if (post.role == Role::gateway) return {address, plan_.coordinators + post.id, central};
  const u32 group_size = plan_.forwarding.seats.group_size;
  const u32 seat =
      (plan_.coordinators + plan_.gateways + group_size - 1) / group_size * group_size + post.process.node();
  if (post.role == Role::store) return {address, seat, store};
  return {address, seat, post.id % plan_.workers_per_node == 0 ? first_worker : other};
}

std::unique_ptr<routing::Router> Cluster::make_router(const Post& post) {
  if (listed_->machines() <= plan_.forwarding.seats.most_fully_linked) return nullptr;
  return std::make_unique<routing::Router>(routing::RouterOptions{seated(post), Incarnation{world_.random.next()},
                                                                  listed_, coordinators_, plan_.forwarding.seats});
}

void Cluster::add_worker(bool ample_memory) {
  const auto id = u32(workers_.size());
  const bool ample = ample_memory || plan_.scarce_memory_bytes == 0;
  const u32 threads = plan_.most_threads > 1 ? world_.random.between(plan_.least_threads, plan_.most_threads) : 1;
  const u64 bytes = ample ? kAmpleMemoryBytes : worker_headroom_bytes(threads) + plan_.scarce_memory_bytes;
  Post& post = add(Role::worker, id, id / plan_.workers_per_node);
  workers_.push_back(&post);
  post.process.threads.count = threads;
  // A sixteenth of the whole goes to imported pages.
  post.memory_bytes = bytes + (plan_.scenario.kernel->imported ? bytes / 15 : 0);
}

void Cluster::replace_lost_stores() {
  for (Post* store : stores_)
    if (std::exchange(store->retired, false)) start(*store);
}

std::vector<Post*> Cluster::posts_of(Role role) {
  std::vector<Post*> found;
  for (Post& post : posts_)
    if (post.role == role && !post.retired) found.push_back(&post);
  return found;
}

std::vector<Post*> Cluster::staying_workers() {
  std::vector<Post*> workers = posts_of(Role::worker);
  std::erase_if(workers, [](const Post* post) { return post->leaving; });
  return workers;
}

std::vector<LogPosition> Cluster::witnessed_beyond(LogIndex index) {
  std::vector<LogPosition> positions;
  for (const Post* store : posts_of(Role::store)) {
    const auto file = store->drive->durable().find(std::string(kWitnessFile));
    if (file == store->drive->durable().end()) continue;
    const LogPosition position = parse_witness_file(file->second.span()).value_or(LogPosition{});
    if (position.index > index) positions.push_back(position);
  }
  return positions;
}

Post& Cluster::add(Role role, u32 id, NodeId node) {
  Post& post = posts_.emplace_back(world_, role, id, node);
  machines_[post.process.name()] = fmt::format("node{}", node);
  post.process.slowest_step = world_.random.between(plan_.slowest_step / 2, plan_.slowest_step);
  if (role == Role::coordinator)
    post.process.threads = {kCoordinatorThreads,
                            [this](std::string_view job) { return planning_time(job, plan_, world_); }};
  post.process.on_end = [this, &post](bool finished) {
    post.gateway = nullptr;
    post.retired |= finished && post.role == Role::worker;
    world_.timeline.after(world_.random.scale(20ms, slowest_restart), [this, &post] { start(post); });
  };
  world_.timeline.after(world_.random.between(0ms, 200ms), [this, &post] { start(post); });
  return post;
}

void Cluster::start(Post& post) {
  if (post.retired) return;
  std::unique_ptr<routing::Router> router = make_router(post);
  // Only coordinators and seated processes must come back at the same port. For the other roles, the same port and a
  // new port are both worth testing.
  if (post.role != Role::coordinator && !router && world_.random.one_in(2)) ++post.port;
  const Address address = post.process.name() + (post.port > 0 ? fmt::format(":{}", post.port) : "");
  std::unique_ptr<StateMachine> machine = make_machine(post, address, router.get());
  post.process.start(address, std::move(machine), std::move(router));
}

std::unique_ptr<StateMachine> Cluster::make_machine(Post& post, const Address& address, const routing::Router* router) {
  partition::ForwardingOptions forwarding = plan_.forwarding;
  forwarding.ids_per_machine = plan_.workers_per_node;
  const Incarnation incarnation{world_.random.next()};
  const std::string node = fmt::format("node{}", post.process.node());
  const std::string zone = plan_.zones > 0 ? fmt::format("zone{}", post.process.node() % plan_.zones) : "";
  switch (post.role) {
    case Role::worker:
      return make_worker(plan_.scenario,
                         {.self = {WorkerId{post.id}, incarnation, address, node, post.process.threads.count, zone},
                          .coordinators = coordinators_,
                          .memory_bytes = post.memory_bytes,
                          .bulk_sharers = plan_.workers_per_node,
                          .forwarding = forwarding,
                          .stopwatch = [&post] { return post.process.stopwatch(); },
                          .time_not_running = [&post] { return post.process.stolen_time(); },
                          .resident_bytes = [] { return worker_headroom_bytes(1); },
                          .router = router});
    case Role::coordinator: {
      CoordinatorOptions options = plan_.run;
      options.id = CoordinatorId{post.id};
      options.incarnation = incarnation;
      options.address = address;
      options.machine = machines_.at(post.process.name());
      options.coordinators = coordinators_;
      options.router = router;
      options.ids_per_machine = forwarding.ids_per_machine;
      options.etcd_members.clear();
      for (u32 id = 0; id < plan_.etcd_members; ++id) options.etcd_members.push_back(fmt::format("etcd{}", id));
      Scenario scenario = plan_.scenario;
      if (plan_.slowest_model_call > Duration{}) scenario.kernel = timed_model(plan_, world_, post.process);
      return make_coordinator(scenario, options);
    }
    case Role::store:
      return make_store({{StoreId{post.id}, address, node, is_lasting(StoreId{post.id}), zone},
                         incarnation,
                         coordinators_,
                         post.drive->open(),
                         post.remembered,
                         [&post](LogIndex index) { post.remembered = index; }});
    case Role::gateway:
      break;
  }
  auto machine = std::make_unique<gateway::Gateway>(plan_.scenario.kernel->schema(),
                                                    GatewayOptions{incarnation, coordinators_, node});
  post.gateway = machine.get();
  return machine;
}

}  // namespace tickgrid::sim
