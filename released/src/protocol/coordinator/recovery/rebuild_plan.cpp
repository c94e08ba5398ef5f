#include "protocol/coordinator/recovery/rebuild_plan.hpp"

#include <fmt/format.h>

#include <ranges>

#include "protocol/coordinator/recovery/crew_windows.hpp"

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

/// The pieces, ascending, that begin in the ranges of the chosen shards.
std::vector<RangeLoad> load_of(std::span<const RangeLoad> load, const partition::Table& table, auto&& is_chosen) {
  std::vector<RangeLoad> pieces;
  std::ranges::copy_if(load, std::back_inserter(pieces),
                       [&](const RangeLoad& piece) { return is_chosen(table.owner_of(piece.range.from)); });
  std::ranges::sort(pieces, {}, &RangeLoad::range);
  return pieces;
}

/// One that is evicted only for its processor is better than a rollback, and is drained afterwards.
bool has_bad_links(const Quarantine& quarantine, const Member& worker) {
  return quarantine.is_unable_to_save(worker) ||
         (quarantine.is_evicted(worker) && quarantine.doubts_link_of(worker.machine));
}

/// Whether it is idle, and could take a shard or a place in the crew now.
bool is_at_hand(const LeaderContext& context, const WorkerHeartbeat& one) {
  return one.phase == WorkerHeartbeat::Phase::idle && !one.leaving && one.alarm.empty() &&
         context.can_hold_inputs(one) && context.detector.was_heard_lately(one.member) &&
         !has_bad_links(context.quarantine, one.member) && !context.log.is_enlisting(one.member.id);
}

/// A spare has its links and its model already, so it is better than the lost worker's successor, unless it may have
/// been lost together with that worker.
const Member* choose_heir(const LeaderContext& context, const Member& lost, u64 bytes, const Roster& taken) {
  const auto drawbacks = [&](const WorkerHeartbeat& one) {
    return std::tuple(one.member.machine == lost.machine && one.member.id != lost.id,
                      !context.quarantine.may_take_tiles(one.member), !one.links_ready,
                      context.quarantine.share_of(one.member) < 1, -i64{one.member.threads});
  };
  const WorkerHeartbeat* best = nullptr;
  for (const auto& [id, heard] : context.detector.workers()) {
    const WorkerHeartbeat& one = heard.heartbeat;
    if (!is_at_hand(context, one)) continue;
    const bool is_free =
        id == lost.id ? one.member.incarnation != lost.incarnation : context.schedule().replicas_with(id) == nullptr;
    if (!is_free || one.capacity_bytes < bytes || has(taken, one.member)) continue;
    if (best == nullptr || drawbacks(one) < drawbacks(*best)) best = &one;
  }
  return best != nullptr ? &best->member : nullptr;
}

bool choose_heirs(const LeaderContext& context, std::span<const RangeLoad> load, RebuildPlan& plan) {
  RebuildOrder& order = plan.order;
  const Tick first_tick = order.last_tick + 1;
  const Layout& layout = context.schedule().layout_at(first_tick);
  for (const Member& lost : plan.lost) {
    const auto still_steps = [&](const Layout& one) {
      return one.epoch >= layout.epoch && find_member(*one.roster, lost.id) != nullptr;
    };
    // If an heir is lost before it has got anywhere, the model may be crashing. Rollbacks have a limit for that.
    if (lost.rebuilt_at >= first_tick || std::ranges::none_of(context.schedule().layouts(), still_steps)) return false;
    const u64 bytes =
        partition::total_of(load_of(load, layout.table, [&](ShardId shard) { return shard == lost.shard; })).bytes;
    const Member* chosen = choose_heir(context, lost, bytes, order.heirs);
    if (chosen == nullptr) return false;
    Member& heir = order.heirs.emplace_back(*chosen);
    std::tie(heir.shard, heir.joined, heir.rebuilt_at) = std::tie(lost.shard, lost.joined, first_tick);
    order.heir_bytes = std::max(order.heir_bytes, bytes);
  }
  return true;
}

/// A shard whose log is missing is replayed too, which makes again what it had sent. Returns the workers of the rest.
std::vector<const WorkerHeartbeat*> choose_replayed(const LeaderContext& context, RebuildPlan& plan) {
  RebuildOrder& order = plan.order;
  std::set<ShardId> replayed;
  for (const Member& lost : plan.lost) replayed.insert(lost.shard);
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
  std::erase_if(crew, [&](const WorkerHeartbeat* one) { return one->rebuild_means.first_tick > order.saved_tick + 1; });
  const auto do_without = [&](auto&& is_unwanted) {
    if (crew.size() - std::ranges::count_if(crew, is_unwanted) >= least_crew(context, order))
      std::erase_if(crew, is_unwanted);
  };
  do_without([&](const WorkerHeartbeat* one) { return has(behind_cuts, one->member); });
  do_without([&](const WorkerHeartbeat* one) {
    return !context.detector.was_heard_lately(one->member) || context.quarantine.share_of(one->member) < 1;
  });
  const std::size_t size = std::min(crew.size(), kMostCrew);
  std::ranges::stable_sort(crew, std::greater{}, [&](const WorkerHeartbeat* one) {
    const RebuildMeans& means = one->rebuild_means;
    return std::tuple(one->member.threads, std::min(means.room_bytes, kAmpleCopies * bytes / size),
                      -int{means.preempted_percent}, means.room_bytes);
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

/// An idle worker replays in half of its memory, beside the parts of its inheritance that are still packed.
u64 room_of_idle(const WorkerHeartbeat& worker) { return worker.capacity_bytes / 2; }

/// The heirs fill up a crew that has `size` members, and so do as many other idle workers. Any more would be more that
/// may fail, and a run that has many has little to replay.
std::vector<const WorkerHeartbeat*> choose_idle_crew(const LeaderContext& context, const RebuildPlan& plan,
                                                     std::size_t size, u64 least_room_bytes) {
  std::vector<const WorkerHeartbeat*> idle;
  std::size_t others = 0;
  for (const auto& [id, heard] : context.detector.workers()) {
    const WorkerHeartbeat& one = heard.heartbeat;
    if (size + idle.size() == kMostCrew) break;
    if (!is_at_hand(context, one) || context.is_needed(one.member)) continue;
    const bool is_quick = context.quarantine.may_take_tiles(one.member) &&
                          context.quarantine.share_of(one.member) >= 1 &&
                          (one.links_ready || context.schedule().input_log_bytes() <= kMostInputBytesForNewcomer);
    if (!is_quick || room_of_idle(one) < least_room_bytes) continue;
    if (has(plan.order.heirs, one.member) ||
        (!may_be_lost_too(context, plan.lost, one.member) && ++others <= plan.order.heirs.size()))
      idle.push_back(&one);
  }
  return idle;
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
  // A lost worker may have reported a tick whose frames it never sent, so its heir steps that one again.
  RebuildPlan plan{.order = {.generation = context.schedule().generation(),
                             .saved_tick = saved,
                             .last_tick = std::max(saved, agreed - 1)},
                   .lost = std::move(lost)};
  RebuildOrder& order = plan.order;
  if (!choose_heirs(context, load, plan)) return refuse("no worker can inherit what was lost");
  const std::vector<const WorkerHeartbeat*> sources = choose_replayed(context, plan);
  const std::vector<RangeLoad> pieces = load_of(load, context.schedule().layout_at(order.last_tick + 1).table,
                                                [&](ShardId shard) { return order.replays(shard); });
  const u64 bytes = partition::total_of(pieces).bytes;
  std::vector<const WorkerHeartbeat*> crew = choose_crew(context, sources, order, bytes, behind_cuts);
  u64 room_bytes = 0;
  for (const WorkerHeartbeat* member : crew) room_bytes += member->rebuild_means.room_bytes;
  if (crew.size() < least_crew(context, order)) return refuse("too few workers are left that can replay");
  // An idle worker that would only add speed must have ample room.
  const bool lacks_room = room_bytes < kCopiesInCrew * bytes;
  const u64 least_room_bytes =
      lacks_room ? kCopiesInCrew * bytes / (crew.size() + 1) : 2 * kAmpleCopies * bytes / crew.size();

  plan.helpers = order.heirs;
  if (order.last_tick > saved || lacks_room) plan.tables = past_tables.between(saved + 1, order.last_tick + 1);
  if (!plan.tables.empty()) {
    for (const WorkerHeartbeat* idle : choose_idle_crew(context, plan, crew.size(), least_room_bytes)) {
      room_bytes += room_of_idle(*idle);
      crew.push_back(idle);
      plan.idle_crew.push_back(idle->member);
      if (!has(plan.helpers, idle->member)) plan.helpers.push_back(idle->member);
    }
  }
  if (room_bytes < kCopiesInCrew * bytes) {
    return refuse(
        fmt::format("the replay needs {} MiB, and the workers can spare {}; add workers, or raise --worker-memory",
                    kCopiesInCrew * bytes / MiB + 1, room_bytes / MiB));
  }
  for (const WorkerHeartbeat* one : crew) order.crew.push_back({one->member.id, one->member.address});
  order.windows = windows_for(context, sources, crew, pieces);
  for (const WorkerHeartbeat* source : sources) plan.helpers.push_back(source->member);
  return plan;
}

}  // namespace tickgrid::protocol
