#include "protocol/coordinator/recovery/rebuild_plan.hpp"

#include <fmt/format.h>

#include <ranges>

#include "protocol/coordinator/recovery/crew_windows.hpp"
#include "protocol/coordinator/recovery/pairing.hpp"

namespace tickgrid::protocol {
namespace {

/// Every member waits for all the others in each tick, so more would add as much to the exchange as they save.
constexpr std::size_t kMostCrew = 16;
/// A member holds its tiles twice at the end, and before that the logs.
constexpr u64 kCopiesInCrew = 3;
/// A member with room for this many copies of its even share has enough, even if the logs are large and uneven.
constexpr u64 kAmpleCopies = 8;
/// A process that has just started adds this much of live inputs to its model while it loads.
constexpr u64 kMostInputBytesForNewcomer = 64 * KiB;

bool has(const Roster& workers, const Member& worker) {
  return std::ranges::count(workers, worker.incarnation, &Member::incarnation) > 0;
}

const Member* find_lost(const Roster& lost, WorkerId id) {
  const auto found = std::ranges::find(lost, id, &Member::id);
  return found != lost.end() ? &*found : nullptr;
}

/// The pieces, ascending, that begin in the ranges of the chosen shards.
std::vector<RangeLoad> load_of(std::span<const RangeLoad> load, const partition::Table& table, auto&& is_chosen) {
  std::vector<RangeLoad> pieces;
  std::ranges::copy_if(load, std::back_inserter(pieces),
                       [&](const RangeLoad& piece) { return is_chosen(table.owner_of(piece.range.from)); });
  std::ranges::sort(pieces, {}, &RangeLoad::range);
  return pieces;
}

/// Whether it is idle, and could join the roster now.
bool is_at_hand(const LeaderContext& context, const Roster& lost, const WorkerHeartbeat& one) {
  const WorkerId id = one.member.id;
  const bool has_free_id = context.schedule().replicas_with(id) == nullptr || find_lost(lost, id) != nullptr;
  return one.phase == WorkerHeartbeat::Phase::idle && !one.leaving && one.alarm.empty() && has_free_id &&
         !context.is_needed(one.member) && context.can_hold_inputs(one) &&
         context.detector.was_heard_lately(one.member) && context.quarantine.may_take_tiles(one.member) &&
         !context.quarantine.is_unable_to_save(one.member) && !context.log.is_enlisting(id);
}

/// What it can spare for the replay, as far as it can also keep the result.
u64 room_of(const WorkerHeartbeat& worker) {
  // An idle worker replays in half of its memory.
  if (worker.phase == WorkerHeartbeat::Phase::idle) return worker.capacity_bytes / 2;
  const u64 free_bytes = worker.capacity_bytes - std::min(worker.capacity_bytes, worker.tile_bytes);
  return std::min(worker.rebuild_means.room_bytes, kCopiesInCrew * free_bytes);
}

/// A shard whose log is missing is replayed too, which makes again what it had sent. Returns the workers of the rest.
std::vector<const WorkerHeartbeat*> choose_replayed(const LeaderContext& context, RebuildOrder& order) {
  std::set<ShardId> replayed;
  for (const Member& lost : order.lost) replayed.insert(lost.shard);
  for (const Departure& departure : context.metadata().departures) {
    if (departure.last_tick <= order.last_tick) replayed.insert(departure.shard);
  }
  std::vector<const WorkerHeartbeat*> sources;
  for (const Member& member : *context.schedule().layout_at(order.last_tick + 1).roster) {
    const WorkerHeartbeat* heartbeat = context.current_heartbeat(member);
    if (heartbeat == nullptr || heartbeat->rebuild_means.log_lacks_through > order.saved_tick)
      replayed.insert(member.shard);
    if (!replayed.contains(member.shard)) sources.push_back(heartbeat);
  }
  order.replayed = {replayed.begin(), replayed.end()};
  return sources;
}

/// With fewer, a rollback is quicker, in which each worker replays one shard. It too must replay those that have left.
std::size_t least_crew(const LeaderContext& context, const RebuildOrder& order) {
  const Roster& roster = *context.schedule().layout_at(order.last_tick + 1).roster;
  return std::max<std::size_t>(
      1, std::ranges::count_if(roster, [&](const Member& one) { return order.replays(one.shard); }));
}

/// Every replayed tick waits for the slowest member, so machines in quarantine only make up the number, and those
/// that are short of processor time come last. They have the most room, since the balancer has relieved them.
std::vector<const WorkerHeartbeat*> choose_crew(const LeaderContext& context, std::vector<const WorkerHeartbeat*> crew,
                                                const RebuildOrder& order, u64 bytes, const Roster& behind_cuts) {
  std::erase_if(crew, [&](const WorkerHeartbeat* one) {
    return one->rebuild_means.first_tick > order.saved_tick + 1 ||
           !has(*context.schedule().newest().roster, one->member);
  });
  const auto do_without = [&](auto&& is_unwanted) {
    if (crew.size() - std::ranges::count_if(crew, is_unwanted) >= least_crew(context, order))
      std::erase_if(crew, is_unwanted);
  };
  do_without([&](const WorkerHeartbeat* one) { return has(behind_cuts, one->member); });
  do_without([&](const WorkerHeartbeat* one) {
    return !context.detector.was_heard_lately(one->member) || context.quarantine.share_of(one->member) < 1;
  });
  do_without([&](const WorkerHeartbeat* one) { return one->leaving; });
  const std::size_t size = std::min(crew.size(), kMostCrew);
  std::ranges::stable_sort(crew, std::greater{}, [&](const WorkerHeartbeat* one) {
    const RebuildMeans& means = one->rebuild_means;
    return std::tuple(one->member.threads, std::min(room_of(*one), kAmpleCopies * bytes / size),
                      -int{means.preempted_percent}, room_of(*one));
  });
  crew.resize(size);
  return crew;
}

/// Whether the worker may have been lost with its machine, so lately that its heartbeats are not missed yet.
bool may_be_lost_too(const LeaderContext& context, const Roster& lost, const Member& worker) {
  return std::ranges::any_of(lost, [&](const Member& one) {
    const auto heard = context.detector.workers().find(one.id);
    const bool has_restarted =
        heard != context.detector.workers().end() && heard->second.heartbeat.member.incarnation != one.incarnation;
    return one.machine == worker.machine && !has_restarted;
  });
}

/// Up to two idle workers for each that is lost fill up a crew that has `size` members. Any more would be
/// more that may fail, and a run that has many has little to replay.
std::vector<const WorkerHeartbeat*> choose_idle_crew(const LeaderContext& context, const Roster& lost, std::size_t size,
                                                     u64 least_room_bytes, const Roster& behind_cuts) {
  std::vector<const WorkerHeartbeat*> idle;
  for (const auto& [id, heard] : context.detector.workers()) {
    const WorkerHeartbeat& one = heard.heartbeat;
    if (!is_at_hand(context, lost, one) || has(behind_cuts, one.member)) continue;
    const bool is_quick = context.quarantine.share_of(one.member) >= 1 &&
                          (one.links_ready || context.schedule().input_log_bytes() <= kMostInputBytesForNewcomer);
    if (is_quick && room_of(one) >= least_room_bytes && !may_be_lost_too(context, lost, one.member))
      idle.push_back(&one);
  }
  std::ranges::stable_partition(idle, &WorkerHeartbeat::links_ready);
  idle.resize(std::min({idle.size(), 2 * lost.size(), kMostCrew - size}));
  return idle;
}

/// A lost worker may have reported a tick whose frames it never sent, so the crew sends those of the `agreed` one
/// again. All have the frames of a tick that is saved, or that a rebuild has ended with.
Tick last_tick_to_replay(const LeaderContext& context, Tick agreed) {
  const Layout& next = context.schedule().layout_at(agreed + 1);
  const bool all_hold_it = next.follows_rebuild && next.first_tick == agreed + 1;
  return std::max(context.state().saved_tick(), all_hold_it ? agreed : agreed - 1);
}

/// Both ends of the replay count: the `pieces`, and all of the saved tick that the `sources` did not write.
std::vector<TileKey> windows_for(const LeaderContext& context, std::span<const WorkerHeartbeat* const> sources,
                                 std::span<const WorkerHeartbeat* const> crew, std::span<const RangeLoad> pieces) {
  std::vector<double> strengths;
  for (const WorkerHeartbeat* member : crew) strengths.push_back(member->member.threads);
  std::set<WorkerId> logged;
  for (const WorkerHeartbeat* source : sources) logged.insert(source->member.id);
  std::vector<Range> chunks;
  std::vector<RangeLoad> saved_pieces;
  if (const std::optional<Manifest>& saved = context.metadata().saved) {
    for (const CheckpointChunk& chunk : saved->chunks) {
      if (logged.contains(chunk.ref.name.worker)) continue;
      if (chunk.ref.size > 0) chunks.push_back(chunk.range);
      saved_pieces.insert(saved_pieces.end(), chunk.load.begin(), chunk.load.end());
    }
  }
  return cut_windows(strengths, partition::overlay(pieces, saved_pieces), chunks);
}

}  // namespace

std::optional<RebuildPlan> plan_rebuild(const LeaderContext& context, Roster lost, Tick agreed,
                                        std::span<const RangeLoad> load, const Roster& behind_cuts,
                                        const PastTables& past_tables, std::string& obstacle) {
  const auto refuse = [&](std::string why) {
    obstacle = std::move(why);
    return std::nullopt;
  };
  const Tick saved = context.state().saved_tick();
  // A rollback undoes nothing in these cases.
  if (agreed < context.schedule().generation_first_tick() || saved >= context.rest_tick()) return refuse("");
  // The log says that the generation never publishes a tick which is sealed.
  if (context.state().last_reachable_tick() < context.rest_tick()) return refuse("");
  RebuildPlan plan{.order = {.generation = context.schedule().generation(),
                             .entry = context.state().position().index,
                             .saved_tick = saved,
                             .last_tick = last_tick_to_replay(context, agreed),
                             .lost = std::move(lost)}};
  RebuildOrder& order = plan.order;
  const std::vector<const WorkerHeartbeat*> sources = choose_replayed(context, order);
  const std::vector<RangeLoad> pieces = load_of(load, context.schedule().layout_at(order.last_tick + 1).table,
                                                [&](ShardId shard) { return order.replays(shard); });
  const u64 bytes = partition::total_of(pieces).bytes;
  std::vector<const WorkerHeartbeat*> crew = choose_crew(context, sources, order, bytes, behind_cuts);
  u64 room_bytes = 0;
  for (const WorkerHeartbeat* member : crew) room_bytes += room_of(*member);
  if (crew.size() < least_crew(context, order)) return refuse("too few workers are left that can replay");
  // An idle worker that would only add speed must have ample room.
  const bool lacks_room = room_bytes < kCopiesInCrew * bytes;
  const u64 least_room_bytes =
      lacks_room ? kCopiesInCrew * bytes / (crew.size() + 1) : 2 * kAmpleCopies * bytes / crew.size();

  plan.helpers = survivors(context.schedule(), order);
  if (order.last_tick > saved) plan.tables = past_tables.between(saved + 1, order.last_tick);
  if (order.last_tick == saved ? lacks_room : !plan.tables.empty()) {
    for (const WorkerHeartbeat* idle :
         choose_idle_crew(context, order.lost, crew.size(), least_room_bytes, behind_cuts)) {
      room_bytes += room_of(*idle);
      crew.push_back(idle);
      plan.idle_crew.push_back(idle->member);
      plan.helpers.push_back(idle->member);
    }
  }
  if (room_bytes < kCopiesInCrew * bytes) {
    return refuse(
        fmt::format("the replay needs {} MiB, and the workers can spare {}; add workers, or raise --worker-memory",
                    kCopiesInCrew * bytes / MiB + 1, room_bytes / MiB));
  }
  for (const WorkerHeartbeat* one : crew) order.crew.push_back({one->member.id, one->member.address});
  order.windows = windows_for(context, sources, crew, pieces);
  return plan;
}

Roster survivors(const Schedule& schedule, const RebuildOrder& order) {
  const Epoch first = schedule.layout_at(order.last_tick + 1).epoch;
  std::map<WorkerId, const Member*> members;
  const Roster* last = nullptr;
  for (const Layout& layout : schedule.layouts()) {
    if (layout.epoch < first || std::exchange(last, layout.roster.get()) == layout.roster.get()) continue;
    for (const Member& member : *layout.roster) members[member.id] = &member;
  }
  Roster all;
  for (const auto& [id, member] : members) {
    if (!has(order.lost, *member)) all.push_back(*member);
  }
  return all;
}

Cutover cutover_after(const Schedule& schedule, const RebuildOrder& order, Roster idle_crew) {
  const Layout& layout = schedule.newest();
  Cutover cutover{.epoch = successor(layout.epoch), .first_tick = schedule.horizon()};
  for (const Member& lost : order.lost) {
    cutover.lost.push_back(lost.id);
    if (has(*layout.roster, lost)) cutover.leaving.push_back(lost.shard);
  }
  ShardIds ids;
  for (const Roster* roster : schedule.rosters()) {
    Roster staying = *roster;
    std::erase_if(staying, [&](const Member& one) { return has(order.lost, one); });
    ids.reserve(staying);
  }
  std::ranges::sort(idle_crew, {}, &Member::id);
  cutover.joining = make_singles(std::move(idle_crew), cutover.epoch, std::move(ids));
  order.cut(layout.table, grid::kAllKeys, [&](Range keys, ShardId owner, u32 member) {
    const WorkerId id = order.crew[member].id;
    const Member* joiner = find_member(cutover.joining, id);
    const ShardId keeper = (joiner != nullptr ? joiner : find_member(*layout.roster, id))->shard;
    if (std::ranges::count(cutover.leaving, owner) > 0 && keeper != owner)
      cutover.moves.push_back({keys, owner, keeper, partition::MoveReason::rebuild});
  });
  return cutover;
}

}  // namespace tickgrid::protocol
