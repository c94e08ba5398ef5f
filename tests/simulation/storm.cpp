#include "storm.hpp"

#include "base/hash.hpp"
#include "protocol/store/files.hpp"

namespace tickgrid::sim {
namespace {

constexpr u64 kAmbushGroups = 4;
/// Longer than a leader waits before it gives a store's chunks to another.
constexpr Duration kStranded = 30s;
/// These are not drawn from kinds().
constexpr std::string_view kAmbush = "ambush";
constexpr std::string_view kTurnEtcdBack = "turn etcd back";
constexpr std::string_view kTurnStoresBack = "turn etcd and stores back";
constexpr std::string_view kEmptyMostStores = "turn etcd back and empty most stores";
constexpr std::string_view kRemovePausedMachine = "remove a machine from a paused run";

}  // namespace

std::span<const Storm::Kind> Storm::kinds() {
  using enum Weather;
  static constexpr Kind kKinds[] = {
      {"kill", gentle, &Storm::kill},
      {"kill", gentle, &Storm::kill},
      {"pause", gentle, &Storm::pause},
      {"stall briefly", gentle, &Storm::stall_briefly},
      {"break links", gentle, &Storm::break_links},
      {"break links", gentle, &Storm::break_links},
      {"cut off a coordinator", gentle, &Storm::cut_off_coordinator},
      {"terminate a worker", gentle, &Storm::terminate_worker},
      {"upset etcd", gentle, &Storm::upset_etcd},
      {"stop etcd", gentle, &Storm::stop_etcd},
      {"rot a value in etcd", gentle, &Storm::rot_etcd_value},
      {"rot a key in etcd", gentle, &Storm::rot_etcd_key},
      {"rot a head in etcd", gentle, &Storm::rot_etcd_head},
      {"turn one etcd member back", gentle, &Storm::turn_etcd_member_back},
      {"fail writes", gentle, &Storm::fail_writes},
      {"slow a disk", gentle, &Storm::slow_disk},
      {"damage a file", gentle, &Storm::damage_file},
      {"swap a disk", gentle, &Storm::swap_disk},
      {"slow a link for good", gentle, &Storm::slow_link_for_good},
      {"slow a disk for good", gentle, &Storm::slow_disk_for_good},
      {"steal a processor for good", gentle, &Storm::steal_processor_for_good},
      {"partition", rough, &Storm::partition},
      {"lose a node", rough, &Storm::lose_node},
      {"lose all power", rough, &Storm::lose_all_power},
      {"destroy a worker", rough, &Storm::destroy_worker},
      {"bar a worker", rough, &Storm::bar_worker},
      {"destroy a store", rough, &Storm::destroy_store},
      {"kill a disk", rough, &Storm::kill_disk},
      {"fail reads", rough, &Storm::fail_reads},
      {"remove a store", rough, &Storm::remove_store},
      {"destroy a checkpoint", rough, &Storm::destroy_checkpoint},
      {"strand a chunk", rough, &Storm::strand_chunk},
  };
  return kKinds;
}

std::set<std::string_view> Storm::fault_names() {
  std::set names{kAmbush, kTurnEtcdBack, kTurnStoresBack, kEmptyMostStores, kRemovePausedMachine};
  for (const Kind& kind : kinds()) names.insert(kind.name);
  return names;
}

Storm::Storm(World& world, Cluster& cluster, Referee& referee, const Plan& plan)
    : world_(world), random_(world.random), cluster_(cluster), referee_(referee), plan_(plan) {
  if (plan.weather == Weather::calm) return;
  while (chosen_.empty())
    for (const Kind& kind : kinds())
      if (kind.least_weather <= plan.weather && random_.one_in(3)) chosen_.push_back(kind);
  if (random_.one_in(3)) ambush_ = random_.below(kAmbushGroups);
  if (plan.weather == Weather::amnesia)
    world.timeline.at(random_.between(0s, plan.storm / 2),
                      [this] { random_.one_in(2) ? turn_etcd_back() : turn_etcd_and_stores_back(); });
  if (plan.spot_stores > 0 && plan.weather == Weather::rough)
    world.timeline.at(random_.between(0s, plan.storm), [this] { take_back_spot_stores(); });
  cluster.slowest_restart = random_.scale(100ms, kLongestFault);
  strike_next();
}

void Storm::strike_next() {
  world_.timeline.after(random_.between(0s, 2 * plan_.mean_fault_gap), [this] {
    if (!raging()) return;
    const Kind& kind = random_.pick_from(chosen_);
    world_.timeline.trace("FAULT", "{}", kind.name);
    if ((this->*kind.strike)()) count(kind.strike);
    strike_next();
  });
}

void Storm::count(bool (Storm::*strike)()) { ++fired_[std::ranges::find(kinds(), strike, &Kind::strike)->name]; }

void Storm::see_note(Process& process, const Note& note) {
  if (!raging() || hash_text(note.event) % kAmbushGroups != ambush_ || !random_.one_in(12)) return;
  if (plan_.weather == Weather::gentle && process.name().starts_with("worker")) return;
  world_.timeline.trace("FAULT", "ambush {}", process.name());
  ++fired_[kAmbush];
  if (random_.one_in(2)) return process.kill();
  world_.timeline.after(random_.between(0ms, 3ms),
                        [this, &process] { random_.one_in(2) ? process.kill() : process.pause(any_length()); });
}

Post& Storm::any(Role role) {
  const std::vector<Post*> posts = cluster_.posts_of(role);
  return *random_.pick_from(posts);
}

Post& Storm::any_mortal() {
  if (plan_.weather >= Weather::rough && random_.one_in(3)) return any(Role::worker);
  return any(random_.pick({Role::coordinator, Role::coordinator, Role::store, Role::gateway}));
}

// ---- Processes and the network ----

bool Storm::kill() {
  Process& process = any_mortal().process;
  const bool was_alive = process.alive();
  process.kill();
  return was_alive;
}

bool Storm::pause() {
  Process& process = any_mortal().process;
  const Duration length = any_length();
  world_.timeline.trace(process.name(), "is paused for {:.0f} ms", in_ms(length));
  process.pause(length);
  return process.alive();
}

/// Stalls do not run into each other, so none lasts a second.
bool Storm::stall_briefly() {
  Process& worker = any(Role::worker).process;
  if (!worker.alive() || world_.timeline.now() < next_stall_at_) return false;
  const Duration length = random_.between(100ms, 990ms);
  next_stall_at_ = world_.timeline.now() + length + 500ms;
  world_.timeline.trace(worker.name(), "stalls for {:.0f} ms", in_ms(length));
  random_.one_in(2) ? worker.pause(length) : world_.network.stall_links(worker.endpoint(), 2, length);
  return true;
}

bool Storm::break_links() {
  const u64 one_in = random_.pick<u64>({1, 3, 10});
  for (Post& post : cluster_.posts())
    if (post.process.alive() && random_.one_in(2)) world_.network.break_links(post.process.endpoint(), one_in);
  return true;
}

std::vector<NodeId> Storm::nodes() {
  std::set<NodeId> nodes;
  for (const Post& post : cluster_.posts()) nodes.insert(post.process.node());
  return {nodes.begin(), nodes.end()};
}

void Storm::cut(std::span<const NodeId> from, std::span<const NodeId> to, bool both_ways) {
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

bool Storm::cut_off_coordinator() {
  const std::array one{any(Role::coordinator).process.node()};
  std::vector<NodeId> rest = random_.one_in(4) ? std::vector<NodeId>{} : nodes();
  if (rest.empty() || random_.one_in(2)) rest.push_back(Etcd::kNode);
  const bool both_ways = random_.one_in(2);
  random_.one_in(2) ? cut(one, rest, both_ways) : cut(rest, one, both_ways);
  return true;
}

bool Storm::partition() {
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

void Storm::cut_power(Post& post, bool supervisor_lives) {
  post.process.kill(false);
  if (!post.drive) return;
  post.drive->lose_power();
  referee_.doubt_disk(StoreId{post.id});
  if (!supervisor_lives) post.remembered = {};
}

bool Storm::lose_node() {
  const NodeId node = any(Role::worker).process.node();
  for (Post& post : cluster_.posts())
    if (post.process.node() == node) cut_power(post);
  return true;
}

bool Storm::lose_all_power() {
  for (Post& post : cluster_.posts()) cut_power(post);
  return true;
}

bool Storm::terminate_worker() {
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

bool Storm::destroy_worker() {
  const std::vector<Post*> workers = cluster_.staying_workers();
  if (workers.size() < 2) cluster_.add_worker(false);
  Post& worker = *random_.pick_from(workers);
  worker.retired = true;
  cut_power(worker);
  return true;
}

/// For good, one worker's chunks miss the stores, or all that it says misses the coordinators. The others must finish.
bool Storm::bar_worker() {
  if (world_.network.swallows || plan_.scarce_memory_bytes > 0) return false;
  Post& worker = any(Role::worker);
  const auto peers = random_.pick<std::string_view>({"store", "coordinator", "worker"});
  // A path may carry a worker's short questions to the stores, and lose its chunks.
  const bool only_chunks = peers == "store" && random_.one_in(2);
  world_.timeline.trace(worker.process.name(), "is barred from {}the {}s", only_chunks ? "writing to " : "", peers);
  world_.network.swallows = [this, &worker, peers, only_chunks](const Endpoint& from, const Send& send) {
    if (!worker.process.alive() || &from != &worker.process.endpoint()) return false;
    if (cluster_.staying_workers().size() < 3) cluster_.add_worker(false);
    if (only_chunks) return std::holds_alternative<ChunkPart>(send.message);
    return send.to.starts_with(peers) && (peers != "worker" || send.lane == Lane::tick);
  };
  return true;
}

// ---- Slow machines ----

bool Storm::may_slow(NodeId node) {
  if (!referee_.slow_nodes.empty()) return false;
  referee_.slow_nodes.insert(node);
  world_.timeline.trace("FAULT", "node{} is slow from now on", node);
  return true;
}

bool Storm::slow_link_for_good() {
  const NodeId node = any(Role::worker).process.node();
  if (!may_slow(node)) return false;
  world_.network.impair(node, {.bytes_per_s = random_.pick({1e6, 4e6}), .loss = random_.pick({0.0, 0.01, 0.1})});
  return true;
}

bool Storm::slow_disk_for_good() {
  Post& store = any(Role::store);
  if (!may_slow(store.process.node())) return false;
  store.drive->added_delay = random_.scale(50ms, 800ms);
  return true;
}

bool Storm::steal_processor_for_good() {
  const NodeId node = any(Role::worker).process.node();
  if (!may_slow(node)) return false;
  for (Post& post : cluster_.posts())
    if (post.process.node() == node) post.process.stolen_share = 0.5;
  return true;
}

// ---- etcd ----

bool Storm::upset_etcd() {
  ++world_.etcd.moods;
  world_.etcd.slowest_answer = random_.scale(2ms, 200ms);
  world_.timeline.after(any_length(), [this] {
    if (--world_.etcd.moods == 0) world_.etcd.slowest_answer = 4ms;
  });
  return true;
}

bool Storm::stop_etcd() {
  ++world_.etcd.outages;
  world_.timeline.after(any_length(), [this] { --world_.etcd.outages; });
  return true;
}

void Storm::turn_etcd_back() {
  world_.timeline.after(any_length(), [this, contents = world_.etcd.contents(), log = referee_.remember()] {
    if (random_.one_in(2)) lose_all_power();
    restore_etcd(contents, log);
  });
}

/// One minority of the stores lags, and after a power cut another comes back with disks as old as etcd's. The rest,
/// which alone know what was lost, are late.
void Storm::turn_etcd_and_stores_back() {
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
                                 log = referee_.remember()] {
    const bool supervisors_live = random_.one_in(2);
    for (Post& post : cluster_.posts()) cut_power(post, supervisors_live);
    restore_etcd(contents, log);
    // Otherwise more than a minority would have forgotten, or the log would not list those that remember.
    if (spoiled_disks() > spoiled || cluster_.posts_of(Role::store).size() < plan_.stores ||
        log.state().books().stores.size() < plan_.stores)
      return;
    if (log.state().books().highest_recorded != kNoTick && random_.one_in(3)) {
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

void Storm::mislay_disk(Post& store) {
  world_.timeline.trace(store.process.name(), "gets an empty disk, until its own is found");
  world_.timeline.after(any_length(), [this, &store, own = store.drive->durable()] {
    cut_power(store);
    store.drive->overwrite(own);
  });
  store.drive->overwrite({});
}

void Storm::restore_etcd(const LogCopy& contents, const LogChecker& log) {
  world_.timeline.trace("FAULT", "etcd goes back to entry {}", raw(log.state().position().index));
  ++fired_[kTurnEtcdBack];
  world_.etcd.turn_back(contents);
  referee_.turn_back(log, cluster_.witnessed_beyond(log.state().position().index));
}

bool Storm::rot_etcd_value() { return hasten_takeover(etcd_rot_.change_value()); }

bool Storm::rot_etcd_key() { return hasten_takeover(etcd_rot_.rename_or_lose_key()); }

bool Storm::rot_etcd_head() { return hasten_takeover(etcd_rot_.change_head()); }

bool Storm::turn_etcd_member_back() {
  world_.timeline.after(random_.scale(10ms, 2s), [this, older = world_.etcd.contents()] {
    if (hasten_takeover(etcd_rot_.turn_member_back(older))) count(&Storm::turn_etcd_member_back);
  });
  return false;
}

bool Storm::hasten_takeover(bool damaged) {
  if (!damaged || random_.one_in(2)) return damaged;
  for (Post* coordinator : cluster_.posts_of(Role::coordinator)) coordinator->process.kill();
  any_mortal().process.kill();
  return true;
}

// ---- Disks ----

u64 Storm::spoiled_disks() const {
  u64 count = 0;
  for (const Kind& kind : kinds()) {
    const bool spoils =
        kind.strike == &Storm::damage_file || kind.strike == &Storm::swap_disk || kind.strike == &Storm::destroy_store;
    if (spoils && fired_.contains(kind.name)) count += fired_.at(kind.name);
  }
  return count;
}

/// Once etcd has gone back, the stores' disks are the only evidence of it.
bool Storm::may_lose(const Post& store, const Drive::Files& remaining) const {
  return referee_.log() != nullptr && referee_.copies().can_spare(StoreId{store.id}, remaining);
}

bool Storm::fail_writes() {
  Drive& drive = *any(Role::store).drive;
  drive.health = random_.pick({Drive::Health::full, Drive::Health::failing_fsync});
  world_.timeline.after(any_length(), [&drive] { drive.health = Drive::Health::good; });
  return true;
}

bool Storm::slow_disk() {
  Drive& drive = *any(Role::store).drive;
  drive.slowest_request = random_.scale(100ms, 3s);
  world_.timeline.after(any_length(), [&drive] { drive.slowest_request = 5ms; });
  return true;
}

bool Storm::damage_file() {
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
bool Storm::swap_disk() {
  Post& store = any(Role::store);
  world_.timeline.after(any_length(),
                        [this, &store, older = random_.one_in(2) ? Drive::Files{} : store.drive->durable()] {
                          if (store.retired) return;
                          cut_power(store);
                          if (!may_lose(store, older)) return;
                          world_.timeline.trace(store.process.name(), "gets a disk with {} files", older.size());
                          store.drive->overwrite(older);
                          count(&Storm::swap_disk);
                        });
  return false;
}

bool Storm::destroy_store() {
  Post& store = any(Role::store);
  cut_power(store);
  if (cluster_.posts_of(Role::store).size() <= kQuorum || !may_lose(store, {})) return false;
  world_.timeline.trace(store.process.name(), "is gone for good");
  store.retired = true;
  store.drive->overwrite({});
  return true;
}

/// One stays only if other faults have left it with a last copy.
void Storm::take_back_spot_stores() {
  if (!raging()) return;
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
bool Storm::kill_disk() {
  if (std::exchange(has_killed_disk_, true)) return false;
  Post& store = any(Role::store);
  world_.timeline.trace(store.process.name(), "has a dead disk");
  store.drive->dead = true;
  world_.timeline.after(kStranded, [&store] { store.drive->dead = false; });
  return true;
}

/// No store can read a chunk for a while, just when the saved tick is needed.
bool Storm::fail_reads() {
  for (Post* store : cluster_.posts_of(Role::store)) {
    store->drive->unreadable = true;
    world_.timeline.after(any_length(), [store] { store->drive->unreadable = false; });
  }
  any(Role::worker).process.kill();
  return true;
}

/// The store is asked to drain, and its disk is taken away as soon as it has.
bool Storm::remove_store() {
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
void Storm::pause_and_drain_machine(Post& store) {
  const Command pause{random_.next(), Intent::pause, referee_.state().position().index};
  for (Post* coordinator : cluster_.posts_of(Role::coordinator))
    coordinator->process.deliver(Received{any(Role::gateway).process.name(), pause});
  referee_.ticks_may_be_late = referee_.is_kept_paused = true;
  world_.timeline.after(kLongestFault, [this] { referee_.is_kept_paused = false; });
  world_.timeline.after(random_.between(0s, kLongestFault / 2), [this, &store] {
    if (referee_.state().books().intent == Intent::pause) ++fired_[kRemovePausedMachine];
    for (Post* worker : cluster_.staying_workers()) {
      if (worker->process.node() != store.process.node() || cluster_.staying_workers().size() < 2) continue;
      worker->leaving = true;
      worker->process.deliver(Terminate{});
    }
    store.process.deliver(Terminate{.for_good = true});
  });
}

/// More than the design promises to survive. The run must still find its way, from an older tick or from the start.
bool Storm::destroy_checkpoint() {
  const std::optional<Manifest>& saved = referee_.state().books().saved;
  if (!saved || saved->tick == plan_.run.ticks - 1 || !random_.one_in(3)) return false;
  const std::string file = chunk_file_name(key_of(random_.pick_from(saved->chunks).ref));
  world_.timeline.trace("stores", "all lose {}", file);
  referee_.checkpoint_destroyed = true;
  referee_.copies().write_off(file);
  for (Post* store : cluster_.posts_of(Role::store)) {
    Drive::Files files = store->drive->durable();
    files.erase(file);
    store->drive->overwrite(std::move(files));
  }
  return true;
}

/// Every store of one saved chunk is out of reach for a long time, and the chunk is needed meanwhile.
bool Storm::strand_chunk() {
  const std::optional<Manifest>& saved = referee_.state().books().saved;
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
