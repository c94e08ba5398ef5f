#include "fault_injector.hpp"

#include "base/hash.hpp"
#include "protocol/store/files.hpp"

namespace tickgrid::sim {
namespace {

constexpr u64 kFailpointGroups = 4;
/// Longer than a leader waits before it gives a store's chunks to another.
constexpr Duration kStranded = 30s;
/// These are not drawn from kinds().
constexpr std::string_view kFailpoint = "failpoint";
constexpr std::string_view kTurnEtcdBack = "turn etcd back";
constexpr std::string_view kTurnStoresBack = "turn etcd and stores back";
constexpr std::string_view kEmptyMostStores = "turn etcd back and empty most stores";
constexpr std::string_view kRemovePausedMachine = "remove a machine from a paused run";

}  // namespace

std::span<const FaultInjector::Kind> FaultInjector::kinds() {
  using enum Severity;
  static constexpr Kind kKinds[] = {
      {"kill", gentle, &FaultInjector::kill},
      {"kill", gentle, &FaultInjector::kill},
      {"pause", gentle, &FaultInjector::pause},
      {"stall briefly", gentle, &FaultInjector::stall_briefly},
      {"break links", gentle, &FaultInjector::break_links},
      {"break links", gentle, &FaultInjector::break_links},
      {"cut off a coordinator", gentle, &FaultInjector::cut_off_coordinator},
      {"terminate a worker", gentle, &FaultInjector::terminate_worker},
      {"fail a replica", gentle, &FaultInjector::fail_replica},
      {"fail a replica", gentle, &FaultInjector::fail_replica},
      {"upset etcd", gentle, &FaultInjector::upset_etcd},
      {"stop etcd", gentle, &FaultInjector::stop_etcd},
      {"hold an election in etcd", gentle, &FaultInjector::depose_etcd_leader},
      {"rot a value in etcd", gentle, &FaultInjector::rot_etcd_value},
      {"rot a key in etcd", gentle, &FaultInjector::rot_etcd_key},
      {"rot a head in etcd", gentle, &FaultInjector::rot_etcd_head},
      {"turn one etcd member back", gentle, &FaultInjector::turn_etcd_member_back},
      {"fail writes", gentle, &FaultInjector::fail_writes},
      {"slow a disk", gentle, &FaultInjector::slow_disk},
      {"damage a file", gentle, &FaultInjector::damage_file},
      {"swap a disk", gentle, &FaultInjector::swap_disk},
      {"slow a link for good", gentle, &FaultInjector::slow_link_for_good},
      {"slow a disk for good", gentle, &FaultInjector::slow_disk_for_good},
      {"steal a processor for good", gentle, &FaultInjector::steal_processor_for_good},
      {"partition", rough, &FaultInjector::partition},
      {"lose a node", rough, &FaultInjector::lose_node},
      {"lose all power", rough, &FaultInjector::lose_all_power},
      {"destroy a worker", rough, &FaultInjector::destroy_worker},
      {"bar a worker", rough, &FaultInjector::bar_worker},
      {"destroy a store", rough, &FaultInjector::destroy_store},
      {"kill a disk", rough, &FaultInjector::kill_disk},
      {"fail reads", rough, &FaultInjector::fail_reads},
      {"remove a store", rough, &FaultInjector::remove_store},
      {"destroy a checkpoint", rough, &FaultInjector::destroy_checkpoint},
      {"strand a chunk", rough, &FaultInjector::strand_chunk},
  };
  return kKinds;
}

std::set<std::string_view> FaultInjector::fault_names() {
  std::set names{kFailpoint, kTurnEtcdBack, kTurnStoresBack, kEmptyMostStores, kRemovePausedMachine};
  for (const Kind& kind : kinds()) names.insert(kind.name);
  return names;
}

FaultInjector::FaultInjector(World& world, Cluster& cluster, Checker& checker, const Plan& plan)
    : world_(world), random_(world.random), cluster_(cluster), checker_(checker), plan_(plan) {
  if (plan.severity == Severity::calm) return;
  while (chosen_.empty())
    for (const Kind& kind : kinds())
      if (kind.least_severity <= plan.severity && random_.one_in(3)) chosen_.push_back(kind);
  if (random_.one_in(3)) failpoint_group_ = random_.below(kFailpointGroups);
  if (plan.severity == Severity::log_loss)
    world.timeline.at(random_.between(0s, plan.fault_period / 2),
                      [this] { random_.one_in(2) ? turn_etcd_back() : turn_etcd_and_stores_back(); });
  if (plan.spot_stores > 0 && plan.severity == Severity::rough)
    world.timeline.at(random_.between(0s, plan.fault_period), [this] { take_back_spot_stores(); });
  cluster.slowest_restart = random_.scale(100ms, kLongestFault);
  inject_next();
}

void FaultInjector::inject_next() {
  world_.timeline.after(random_.between(0s, 2 * plan_.mean_fault_gap), [this] {
    if (!is_active()) return;
    // Many faults pick a store, and the last may have gone before its replacement has come.
    if (cluster_.posts_of(Role::store).empty()) return inject_next();
    if (plan_.loses_many_workers && plan_.severity >= Severity::rough && random_.one_in(3)) fail_stepping_worker();
    const Kind& kind = random_.pick_from(chosen_);
    world_.timeline.trace("FAULT", "{}", kind.name);
    if ((this->*kind.inject)()) count(kind.inject);
    inject_next();
  });
}

void FaultInjector::count(bool (FaultInjector::*inject)()) {
  ++fired_[std::ranges::find(kinds(), inject, &Kind::inject)->name];
}

void FaultInjector::see_log_event(Process& process, const LogEvent& logged) {
  if (!is_active() || hash_text(logged.event) % kFailpointGroups != failpoint_group_ || !random_.one_in(12)) return;
  if (plan_.severity == Severity::gentle && process.name().starts_with("worker")) return;
  world_.timeline.trace("FAULT", "failpoint {}", process.name());
  ++fired_[kFailpoint];
  if (random_.one_in(2)) return process.kill();
  world_.timeline.after(random_.between(0ms, 3ms),
                        [this, &process] { random_.one_in(2) ? process.kill() : process.pause(any_length()); });
}

Post& FaultInjector::any(Role role) {
  const std::vector<Post*> posts = cluster_.posts_of(role);
  return *random_.pick_from(posts);
}

Post& FaultInjector::any_killable() {
  if (plan_.severity >= Severity::rough && random_.one_in(3)) return any(Role::worker);
  return any(random_.pick({Role::coordinator, Role::coordinator, Role::store, Role::gateway}));
}

// ---- Processes and the network ----

bool FaultInjector::kill() {
  Process& process = any_killable().process;
  const bool was_alive = process.alive();
  process.kill();
  return was_alive;
}

bool FaultInjector::pause() {
  Process& process = any_killable().process;
  const Duration length = any_length();
  world_.timeline.trace(process.name(), "is paused for {:.0f} ms", in_ms(length));
  process.pause(length);
  return process.alive();
}

/// Stalls never overlap, so none lasts a second.
bool FaultInjector::stall_briefly() {
  Process& worker = any(Role::worker).process;
  if (!worker.alive() || world_.timeline.now() < next_stall_at_) return false;
  const Duration length = random_.between(100ms, 990ms);
  next_stall_at_ = world_.timeline.now() + length + 500ms;
  world_.timeline.trace(worker.name(), "stalls for {:.0f} ms", in_ms(length));
  random_.one_in(2) ? worker.pause(length) : world_.network.stall_links(worker.endpoint(), 2, length);
  return true;
}

bool FaultInjector::break_links() {
  const u64 one_in = random_.pick<u64>({1, 3, 10});
  for (Post& post : cluster_.posts())
    if (post.process.alive() && random_.one_in(2)) world_.network.break_links(post.process.endpoint(), one_in);
  return true;
}

std::vector<NodeId> FaultInjector::nodes() {
  std::set<NodeId> nodes;
  for (const Post& post : cluster_.posts()) nodes.insert(post.process.node());
  return {nodes.begin(), nodes.end()};
}

void FaultInjector::cut(std::span<const NodeId> from, std::span<const NodeId> to, bool both_ways) {
  std::vector<std::pair<NodeId, NodeId>> cuts;
  for (const NodeId a : from) {
    for (const NodeId b : to) {
      if (a == b) continue;
      cuts.emplace_back(a, b);
      if (both_ways) cuts.emplace_back(b, a);
    }
  }
  const Duration length = any_length();
  world_.timeline.trace("network", "{} {} {} for {:.0f} ms", fmt::join(from, ","), both_ways ? "<-x->" : "-x->",
                        fmt::join(to, ","), in_ms(length));
  for (const auto& [a, b] : cuts) world_.network.cut(a, b);
  world_.timeline.after(length, [this, cuts] {
    for (const auto& [a, b] : cuts) world_.network.heal(a, b);
  });
}

bool FaultInjector::cut_off_coordinator() {
  const std::array one{any(Role::coordinator).process.node()};
  std::vector<NodeId> rest = random_.one_in(4) ? std::vector<NodeId>{} : nodes();
  if (rest.empty() || random_.one_in(2)) rest.push_back(Etcd::kNode);
  const bool both_ways = random_.one_in(2);
  random_.one_in(2) ? cut(one, rest, both_ways) : cut(rest, one, both_ways);
  return true;
}

bool FaultInjector::partition() {
  std::array<std::vector<NodeId>, 3> sides;  // the third reaches both
  std::vector<NodeId> all = nodes();
  all.push_back(Etcd::kNode);
  const u64 count = random_.pick<u64>({2, 3});
  for (const NodeId node : all) sides[random_.below(count)].push_back(node);
  if (random_.one_in(3)) sides = {std::vector{random_.pick_from(all)}, random_.one_in(2) ? all : sides[1], {}};
  const bool both_ways = random_.one_in(2);
  random_.one_in(2) ? cut(sides[0], sides[1], both_ways) : cut(sides[1], sides[0], both_ways);
  return true;
}

void FaultInjector::cut_power(Post& post, bool supervisor_lives) {
  post.process.kill(false);
  if (!post.drive) return;
  post.drive->lose_power();
  checker_.doubt_disk(StoreId{post.id});
  if (!supervisor_lives) post.remembered = {};
}

bool FaultInjector::lose_node() {
  const NodeId node = any(Role::worker).process.node();
  for (Post& post : cluster_.posts())
    if (post.process.node() == node) cut_power(post);
  return true;
}

bool FaultInjector::lose_all_power() {
  for (Post& post : cluster_.posts()) cut_power(post);
  return true;
}

bool FaultInjector::terminate_worker() {
  const std::vector<Post*> workers = cluster_.staying_workers();
  Post& worker = *random_.pick_from(workers);
  if (workers.size() < 2) {
    cluster_.add_worker(false);
    return false;
  }
  worker.leaving = true;
  worker.process.deliver(Terminate{});
  return worker.process.alive();
}

/// Its partner is left alone, so no rollback is excused.
bool FaultInjector::fail_replica() {
  const Schedule& schedule = checker_.state().schedule();
  Post& worker = any(Role::worker);
  const ReplicaSet* shard = schedule.replicas_with(WorkerId{worker.id});
  if (shard == nullptr || !shard->is_pair() || !worker.process.alive()) return false;
  // The leader may be about to drop a partner that is leaving or slow, and cannot know of this fault in time.
  const auto is_at_risk = [&](const Member* replica) {
    const Post& post = cluster_.worker(replica->id);
    return failed_replicas_.contains(replica->incarnation) || post.leaving || !checker_.slow_nodes.empty();
  };
  if (std::ranges::any_of(shard->members, is_at_risk)) return false;
  failed_replicas_.insert(shard->partner_of(shard->partner_of(WorkerId{worker.id})->id)->incarnation);
  world_.timeline.trace(worker.process.name(), "fails, as a replica of shard {}", raw(shard->shard));
  if (random_.one_in(3))
    worker.process.pause(any_length());
  else
    worker.process.kill(random_.one_in(2));
  return true;
}

void FaultInjector::fail_stepping_worker() {
  const Schedule& schedule = checker_.state().schedule();
  // Two rebuilds at one tick may have taken all its workers out.
  if (schedule.layouts().empty() || schedule.layouts().front().roster->empty()) return;
  Post& worker = cluster_.worker(random_.pick_from(*schedule.layouts().front().roster).id);
  world_.timeline.trace("FAULT", "{} fails", worker.process.name());
  if (random_.one_in(3)) return worker.process.pause(any_length());
  worker.process.kill(!random_.one_in(3));
}

bool FaultInjector::destroy_worker() {
  const std::vector<Post*> workers = cluster_.staying_workers();
  if (workers.size() < 2) cluster_.add_worker(false);
  Post& worker = *random_.pick_from(workers);
  worker.retired = true;
  cut_power(worker);
  return true;
}

/// Permanently drops one worker's chunks on their way to the stores, or all its messages to the coordinators. The other
/// workers must finish the run.
bool FaultInjector::bar_worker() {
  if (world_.network.should_drop || plan_.scarce_memory_bytes > 0) return false;
  Post& worker = any(Role::worker);
  const auto peers = random_.pick<std::string_view>({"store", "coordinator", "worker"});
  // A path may carry a worker's short questions to the stores, and lose its chunks.
  const bool only_chunks = peers == "store" && random_.one_in(2);
  world_.timeline.trace(worker.process.name(), "is barred from {}the {}s", only_chunks ? "writing to " : "", peers);
  world_.network.should_drop = [this, &worker, peers, only_chunks](const Endpoint& from, const Send& send) {
    if (!worker.process.alive() || &from != &worker.process.endpoint()) return false;
    if (cluster_.staying_workers().size() < 3) cluster_.add_worker(false);
    if (only_chunks) return std::holds_alternative<ChunkPart>(send.message);
    if (std::holds_alternative<ToAggregator>(send.message) && peers == "coordinator") return true;
    return send.to.starts_with(peers) && (peers != "worker" || send.lane == Lane::tick);
  };
  return true;
}

// ---- Slow machines ----

bool FaultInjector::may_slow(NodeId node) {
  if (!checker_.slow_nodes.empty()) return false;
  checker_.slow_nodes.insert(node);
  world_.timeline.trace("FAULT", "node{} is slow from now on", node);
  return true;
}

bool FaultInjector::slow_link_for_good() {
  const NodeId node = any(Role::worker).process.node();
  if (!may_slow(node)) return false;
  world_.network.impair(node, {.bytes_per_s = random_.pick({1e6, 4e6}), .loss = random_.pick({0.0, 0.01, 0.1})});
  return true;
}

bool FaultInjector::slow_disk_for_good() {
  Post& store = any(Role::store);
  if (!may_slow(store.process.node())) return false;
  store.drive->added_delay = random_.scale(50ms, 800ms);
  return true;
}

bool FaultInjector::steal_processor_for_good() {
  const NodeId node = any(Role::worker).process.node();
  if (!may_slow(node)) return false;
  for (Post& post : cluster_.posts())
    if (post.process.node() == node) post.process.stolen_share = 0.5;
  return true;
}

// ---- etcd ----

bool FaultInjector::upset_etcd() {
  ++world_.etcd.unreliable_periods;
  world_.etcd.slowest_answer = random_.scale(2ms, 200ms);
  world_.timeline.after(any_length(), [this] {
    if (--world_.etcd.unreliable_periods == 0) world_.etcd.slowest_answer = 4ms;
  });
  return true;
}

bool FaultInjector::stop_etcd() {
  ++world_.etcd.outages;
  world_.timeline.after(any_length(), [this] { --world_.etcd.outages; });
  return true;
}

bool FaultInjector::depose_etcd_leader() {
  world_.etcd.lose_leader();
  return true;
}

void FaultInjector::turn_etcd_back() {
  world_.timeline.after(any_length(), [this, contents = world_.etcd.contents(), log = checker_.remember()] {
    if (random_.one_in(2)) lose_all_power();
    restore_etcd(contents, log);
  });
}

/// One minority of the stores lags, and after a power cut another comes back with disks as old as etcd's. The rest,
/// which alone know what was lost, are late.
void FaultInjector::turn_etcd_and_stores_back() {
  std::vector<Post*> late = cluster_.posts_of(Role::store);
  const auto take_any = [&] {
    std::swap(late[random_.below(late.size())], late.back());
    Post* store = late.back();
    late.pop_back();
    return store;
  };
  const Duration length = any_length();
  std::vector<std::pair<Post*, Drive::Files>> backups;
  for (std::size_t left = (late.size() - 1) / 2; left > 0; --left) {
    take_any()->process.pause(length);
    Post* old = take_any();
    backups.emplace_back(old, old->drive->durable());
  }
  world_.timeline.after(length, [this, late, backups, spoiled = spoiled_disks(), contents = world_.etcd.contents(),
                                 log = checker_.remember()] {
    const bool supervisors_live = random_.one_in(2);
    for (Post& post : cluster_.posts()) cut_power(post, supervisors_live);
    restore_etcd(contents, log);
    // Otherwise more than a minority would have forgotten, or the log would not list those that remember.
    if (spoiled_disks() > spoiled || cluster_.posts_of(Role::store).size() < plan_.stores ||
        log.state().metadata().stores.size() < plan_.stores)
      return;
    if (log.state().metadata().highest_recorded != kNoTick && random_.one_in(3)) {
      for (Post* store : late) mislay_disk(*store);
      for (const auto& [store, files] : backups) mislay_disk(*store);
      ++fired_[kEmptyMostStores];
      return;
    }
    ++fired_[kTurnStoresBack];
    for (const auto& [store, files] : backups) {
      world_.timeline.trace(store->process.name(), "gets a disk as old as etcd's");
      store->drive->overwrite(files);
    }
    std::vector<NodeId> cut_off;
    for (const Post* store : late) cut_off.push_back(store->process.node());
    cut(cut_off, nodes(), true);
  });
}

void FaultInjector::mislay_disk(Post& store) {
  world_.timeline.trace(store.process.name(), "gets an empty disk, until its own is found");
  mislaid_disks_.emplace_back(&store, store.drive->durable());
  world_.timeline.after(any_length(), [this, &store] {
    find_disk(store);
    // Half of the disks confirm the log. If the rest had a chunk's last copy, the run would be right to give it up.
    if (2 * mislaid_disks_.size() > plan_.stores || !checker_.copies().is_a_saved_chunk_on_no_disk()) return;
    while (!mislaid_disks_.empty()) find_disk(*mislaid_disks_.front().first);
  });
  store.drive->overwrite({});
}

void FaultInjector::find_disk(Post& store) {
  const auto own = std::ranges::find_if(mislaid_disks_, [&](const auto& disk) { return disk.first == &store; });
  if (own == mislaid_disks_.end()) return;
  cut_power(store);
  Drive::Files files = own->second;
  // The disk that it was lent may have the last copy of a chunk that was written meanwhile.
  if (!may_lose(store, files)) {
    for (const auto& [name, bytes] : store.drive->durable())
      if (parse_chunk_file_name(name)) files.try_emplace(name, bytes);
  }
  store.drive->overwrite(std::move(files));
  mislaid_disks_.erase(own);
}

void FaultInjector::restore_etcd(const LogCopy& contents, const LogChecker& log) {
  world_.timeline.trace("FAULT", "etcd goes back to entry {}", raw(log.state().position().index));
  ++fired_[kTurnEtcdBack];
  world_.etcd.turn_back(contents);
  checker_.turn_back(log, cluster_.witnessed_beyond(log.state().position().index));
}

bool FaultInjector::rot_etcd_value() { return maybe_force_takeover(etcd_rot_.change_value()); }

bool FaultInjector::rot_etcd_key() { return maybe_force_takeover(etcd_rot_.rename_or_lose_key()); }

bool FaultInjector::rot_etcd_head() { return maybe_force_takeover(etcd_rot_.change_head()); }

bool FaultInjector::turn_etcd_member_back() {
  world_.timeline.after(random_.scale(10ms, 2s), [this, older = world_.etcd.contents()] {
    if (maybe_force_takeover(etcd_rot_.turn_member_back(older))) count(&FaultInjector::turn_etcd_member_back);
  });
  return false;
}

bool FaultInjector::maybe_force_takeover(bool damaged) {
  if (!damaged || random_.one_in(2)) return damaged;
  for (Post* coordinator : cluster_.posts_of(Role::coordinator)) coordinator->process.kill();
  any_killable().process.kill();
  return true;
}

// ---- Disks ----

u64 FaultInjector::spoiled_disks() const {
  u64 count = 0;
  for (const Kind& kind : kinds()) {
    const bool spoils = kind.inject == &FaultInjector::damage_file || kind.inject == &FaultInjector::swap_disk ||
                        kind.inject == &FaultInjector::destroy_store;
    if (spoils && fired_.contains(kind.name)) count += fired_.at(kind.name);
  }
  return count;
}

/// Once etcd has gone back, the stores' disks are the only evidence of it.
bool FaultInjector::may_lose(const Post& store, const Drive::Files& remaining) const {
  return checker_.log() != nullptr && checker_.copies().can_spare(StoreId{store.id}, remaining);
}

bool FaultInjector::fail_writes() {
  Drive& drive = *any(Role::store).drive;
  drive.health = random_.pick({Drive::Health::full, Drive::Health::failing_fsync});
  world_.timeline.after(any_length(), [&drive] { drive.health = Drive::Health::good; });
  return true;
}

bool FaultInjector::slow_disk() {
  Drive& drive = *any(Role::store).drive;
  drive.slowest_request = random_.scale(100ms, 3s);
  world_.timeline.after(any_length(), [&drive] { drive.slowest_request = 5ms; });
  return true;
}

bool FaultInjector::damage_file() {
  Post& store = any(Role::store);
  Drive::Files files = store.drive->durable();
  if (files.empty()) return false;
  auto& [name, bytes] = random_.pick_from(files);
  if (bytes.empty()) return false;
  std::string text(bytes.text());
  const std::size_t at = random_.below(random_.one_in(4) ? std::min(text.size(), kChunkHeaderBytes) : text.size());
  if (random_.one_in(2))
    text.resize(at);
  else
    text[at] = static_cast<char>(text[at] ^ 1 << random_.below(8));
  bytes = Bytes::copy_of(text);
  if (!may_lose(store, files)) return false;
  world_.timeline.trace(store.process.name(), "has {} damaged", name);
  store.drive->overwrite(std::move(files));
  return true;
}

/// The store comes back with an empty disk, or with the one that it has now.
bool FaultInjector::swap_disk() {
  Post& store = any(Role::store);
  world_.timeline.after(any_length(),
                        [this, &store, older = random_.one_in(2) ? Drive::Files{} : store.drive->durable()] {
                          if (store.retired) return;
                          cut_power(store);
                          if (!may_lose(store, older)) return;
                          world_.timeline.trace(store.process.name(), "gets a disk with {} files", older.size());
                          store.drive->overwrite(older);
                          count(&FaultInjector::swap_disk);
                        });
  return false;
}

bool FaultInjector::destroy_store() {
  Post& store = any(Role::store);
  cut_power(store);
  if (cluster_.posts_of(Role::store).size() <= kQuorum || !may_lose(store, {})) return false;
  world_.timeline.trace(store.process.name(), "is gone for good");
  store.retired = true;
  store.drive->overwrite({});
  return true;
}

/// One stays only if other faults have left it with a last copy.
void FaultInjector::take_back_spot_stores() {
  if (!is_active()) return;
  for (Post* store : cluster_.posts_of(Role::store)) {
    if (cluster_.is_lasting(StoreId{store->id})) continue;
    cut_power(*store);
    if (!may_lose(*store, {})) continue;
    world_.timeline.trace(store->process.name(), "is taken back");
    store->retired = true;
    store->drive->overwrite({});
  }
}

/// The store lives on. Its disk is dead for long enough to be replaced, and then has all its files again.
bool FaultInjector::kill_disk() {
  if (std::exchange(has_killed_disk_, true)) return false;
  Post& store = any(Role::store);
  world_.timeline.trace(store.process.name(), "has a dead disk");
  store.drive->dead = true;
  world_.timeline.after(kStranded, [&store] { store.drive->dead = false; });
  return true;
}

/// No store can read a chunk for a while, just when the saved tick is needed.
bool FaultInjector::fail_reads() {
  for (Post* store : cluster_.posts_of(Role::store)) {
    store->drive->unreadable = true;
    world_.timeline.after(any_length(), [store] { store->drive->unreadable = false; });
  }
  any(Role::worker).process.kill();
  return true;
}

/// The store is asked to drain, and its disk is taken away as soon as it has.
bool FaultInjector::remove_store() {
  Post& store = any(Role::store);
  if (!store.process.alive() || std::exchange(store.leaving, true)) return false;
  store.process.on_end = [this, &store, supervise = store.process.on_end](bool drained) {
    // It cannot know of damage that the others have yet to find.
    if (drained && cluster_.posts_of(Role::store).size() > kQuorum && may_lose(store, {})) {
      world_.timeline.trace(store.process.name(), "is removed");
      store.retired = true;
      store.drive->overwrite({});
    }
    supervise(drained);
  };
  if (random_.one_in(2))
    pause_and_drain_machine(store);
  else
    store.process.deliver(Terminate{.for_good = true});
  return true;
}

/// While the run rests, no new checkpoint can hide that the saved one has left with the machine.
void FaultInjector::pause_and_drain_machine(Post& store) {
  const Command pause{random_.next(), Intent::pause, checker_.state().position().index};
  for (Post* coordinator : cluster_.posts_of(Role::coordinator))
    coordinator->process.deliver(Received{any(Role::gateway).process.name(), pause});
  checker_.ticks_may_be_late = checker_.is_kept_paused = true;
  world_.timeline.after(kLongestFault, [this] { checker_.is_kept_paused = false; });
  world_.timeline.after(random_.between(0s, kLongestFault / 2), [this, &store] {
    if (checker_.state().metadata().intent == Intent::pause) ++fired_[kRemovePausedMachine];
    for (Post* worker : cluster_.staying_workers()) {
      if (worker->process.node() != store.process.node() || cluster_.staying_workers().size() < 2) continue;
      worker->leaving = true;
      worker->process.deliver(Terminate{});
    }
    store.process.deliver(Terminate{.for_good = true});
  });
}

/// More than the design promises to survive. The run must still find its way, from an older tick or from the start.
bool FaultInjector::destroy_checkpoint() {
  const std::optional<Manifest>& saved = checker_.state().metadata().saved;
  if (!saved || saved->tick == plan_.run.ticks - 1 || !random_.one_in(3)) return false;
  const std::string file = chunk_file_name(key_of(random_.pick_from(saved->chunks).ref));
  world_.timeline.trace("stores", "all lose {}", file);
  checker_.checkpoint_destroyed = true;
  checker_.copies().write_off(file);
  for (Post* store : cluster_.posts_of(Role::store)) {
    Drive::Files files = store->drive->durable();
    files.erase(file);
    store->drive->overwrite(std::move(files));
  }
  return true;
}

/// Every store of one saved chunk is out of reach for a long time, and the chunk is needed meanwhile.
bool FaultInjector::strand_chunk() {
  const std::optional<Manifest>& saved = checker_.state().metadata().saved;
  if (!saved || std::exchange(has_stranded_, true)) return false;
  const std::vector<StoreId>& holders = random_.pick_from(saved->chunks).ref.stores;
  for (Post* store : cluster_.posts_of(Role::store)) {
    if (std::ranges::count(holders, StoreId{store->id}) == 0) continue;
    world_.timeline.trace(store->process.name(), "is stranded");
    store->process.pause(kStranded);
  }
  any(Role::worker).process.kill();
  return true;
}

}  // namespace tickgrid::sim
