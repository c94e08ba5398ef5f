#include "protocol/coordinator/recovery/rebuild_plan.hpp"

#include <fmt/format.h>

#include <ranges>

#include "protocol/coordinator/recovery/crew.hpp"
#include "protocol/coordinator/recovery/crew_windows.hpp"
#include "protocol/coordinator/recovery/pairing.hpp"

namespace tickgrid::protocol {
namespace {

using Workers = std::vector<const WorkerHeartbeat*>;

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

/// The workers of the first tick that is not replayed, by what a replay from the order's saved tick can have of them.
struct Muster {
  /// Ascending. A shard whose log is missing is replayed too, which makes again what it had sent.
  std::vector<ShardId> replayed;
  /// Those of the shards that are not replayed.
  Workers sources;
  /// Those that could be in a crew, if they are given the tables that they lack.
  Workers able;
  /// How many are alive, and no longer have all that they have sent.
  std::size_t forgetful = 0;
  std::size_t lost = 0;
};

Muster take_muster(const LeaderContext& context, const RebuildOrder& order) {
  Muster muster;
  std::set<ShardId> replayed;
  for (const Member& lost : order.lost) replayed.insert(lost.shard);
  for (const Departure& departure : context.metadata().departures) {
    if (order.saved_tick < departure.last_tick && departure.last_tick <= order.last_tick)
      replayed.insert(departure.shard);
  }
  for (const Member& member : *context.schedule().layout_at(order.last_tick + 1).roster) {
    const WorkerHeartbeat* heartbeat = context.current_heartbeat(member);
    if (has(order.lost, member) || heartbeat == nullptr) {
      ++muster.lost;
      replayed.insert(member.shard);
    } else if (heartbeat->rebuild_means.log_lacks_through > order.saved_tick) {
      ++muster.forgetful;
      replayed.insert(member.shard);
    } else {
      if (!replayed.contains(member.shard)) muster.sources.push_back(heartbeat);
      if (has(*context.schedule().newest().roster, member)) muster.able.push_back(heartbeat);
    }
  }
  muster.replayed = {replayed.begin(), replayed.end()};
  return muster;
}

bool is_newcomer(const WorkerHeartbeat& worker, const RebuildOrder& order) {
  return worker.phase == WorkerHeartbeat::Phase::idle || worker.rebuild_means.first_tick > order.saved_tick + 1;
}

/// Whether the chunk still has a copy within reach, if only a quorum of its stores has taken it.
bool is_within_reach(const LeaderContext& context, const Roster& lost, const ChunkRef& chunk) {
  const auto is_sound = [&](const StoreLocation& store) {
    return std::ranges::count(chunk.stores, store.id) > 0 && context.detector.was_heard_lately(store.id) &&
           std::ranges::count(lost, store.machine, &Member::machine) == 0 &&
           !context.quarantine.avoids_stores_of(store.machine);
  };
  return chunk.size == 0 || std::ranges::count_if(context.metadata().stores, is_sound) + kQuorum > chunk.stores.size();
}

/// A checkpoint is saved only with its slowest part, and a replay needs no more than those of the replayed shards. If
/// those are stored, it starts from them. They are checked with the replay's last tick.
void start_from_stored_parts(const LeaderContext& context, const std::map<WorkerId, PartStored>& parts,
                             RebuildPlan& plan) {
  const CheckpointOrder& checkpoint = context.schedule().checkpoint().value();
  if (checkpoint.tick < plan.order.saved_tick || checkpoint.tick >= plan.order.last_tick) return;
  RebuildOrder order = plan.order;
  order.saved_tick = checkpoint.tick;
  std::set<WorkerId> needed(checkpoint.writers.begin(), checkpoint.writers.end());
  for (const WorkerHeartbeat* source : take_muster(context, order).sources) {
    if (!is_newcomer(*source, order)) needed.erase(source->member.id);
  }
  const auto has_restarted = [&](SyncedCopy copy) { return context.detector.is_replaced(copy.store, copy.process); };
  std::vector<CheckpointChunk> chunks;
  for (const WorkerId writer : needed) {
    const auto part = parts.find(writer);
    if (part == parts.end() || std::ranges::any_of(part->second.synced, has_restarted)) return;
    for (const CheckpointChunk& chunk : part->second.chunks) {
      if (!is_within_reach(context, order.lost, chunk.ref)) return;
      chunks.push_back(chunk);
    }
  }
  std::ranges::sort(chunks, {}, &CheckpointChunk::range);
  plan.order = std::move(order);
  plan.checkpoint = checkpoint.id;
  plan.unsaved_chunks = std::move(chunks);
}

/// With a crew of fewer than the shards that it must stand in for, a rollback is quicker.
std::string explain_small_crew(const Muster& muster, std::size_t able) {
  if (muster.lost > kMostCrew) return fmt::format("{} workers are lost at once", muster.lost);
  if (muster.able.size() + muster.forgetful < muster.lost)
    return fmt::format("{} workers are lost, and only {} stay", muster.lost, muster.able.size() + muster.forgetful);
  if (able < muster.able.size() && muster.forgetful == 0)
    return "the survivors have joined since the saved tick, and this leader lacks the tables of the ticks before";
  return fmt::format(
      "{} of the workers no longer have all that they have sent since the saved tick; raise --worker-memory, or save "
      "more often",
      muster.forgetful);
}

/// A lost worker may have reported a tick whose frames it never sent, so the crew sends those of the `agreed` one
/// again. All have the frames of a tick that is saved, or that a rebuild has ended with.
Tick last_tick_to_replay(const LeaderContext& context, Tick agreed) {
  const Layout& next = context.schedule().layout_at(agreed + 1);
  const bool all_hold_it = next.follows_rebuild && next.first_tick == agreed + 1;
  return std::max(context.state().saved_tick(), all_hold_it ? agreed : agreed - 1);
}

/// Both ends of the replay count: the `pieces`, and all of the loaded tick that the `sources` did not write.
std::vector<TileKey> windows_for(const Workers& crew, std::span<const RangeLoad> pieces, const Workers& sources,
                                 std::span<const CheckpointChunk> loaded) {
  const auto needed_bytes = double(kCopiesInCrew * partition::total_of(pieces).bytes + 1);
  std::vector<double> strengths;
  std::vector<double> most_shares;
  for (const WorkerHeartbeat* member : crew) {
    strengths.push_back(member->member.threads * std::max(1 - member->rebuild_means.preempted_percent / 100.0, 0.25));
    most_shares.push_back(double(room_of(*member) + 1) / needed_bytes);
  }
  std::set<WorkerId> logged;
  for (const WorkerHeartbeat* source : sources) logged.insert(source->member.id);
  std::vector<Range> chunks;
  std::vector<RangeLoad> loaded_pieces;
  for (const CheckpointChunk& chunk : loaded) {
    if (logged.contains(chunk.ref.name.worker)) continue;
    if (chunk.ref.size > 0) chunks.push_back(chunk.range);
    loaded_pieces.insert(loaded_pieces.end(), chunk.load.begin(), chunk.load.end());
  }
  return cut_windows_to_fit(strengths, most_shares, partition::overlay(pieces, loaded_pieces), chunks);
}

}  // namespace

std::span<const CheckpointChunk> RebuildPlan::chunks(const LeaderContext& context) const {
  if (context.metadata().saved && context.state().saved_order() == checkpoint) return context.metadata().saved->chunks;
  const std::optional<CheckpointOrder>& ordered = context.schedule().checkpoint();
  if (unsaved_chunks && ordered && ordered->id == checkpoint) return *unsaved_chunks;
  return {};
}

std::optional<RebuildPlan> plan_rebuild(const LeaderContext& context, Roster lost, const RebuildGrounds& grounds,
                                        RebuildObstacle& obstacle) {
  const auto refuse = [&](std::string why, bool is_harmless = false) {
    obstacle = {std::move(why), is_harmless};
    return std::nullopt;
  };
  const Tick saved = context.state().saved_tick();
  if (grounds.agreed < context.schedule().generation_first_tick())
    return refuse("this generation has not stepped a tick yet", true);
  if (saved >= context.rest_tick()) return refuse("the run rests on the saved tick", true);
  if (context.state().last_reachable_tick() < context.rest_tick())
    return refuse("a sealed tick does not fit in a worker's memory", true);
  RebuildPlan plan{.order = {.generation = context.schedule().generation(),
                             .entry = context.state().position().index,
                             .saved_tick = saved,
                             .last_tick = last_tick_to_replay(context, grounds.agreed),
                             .lost = std::move(lost)},
                   .checkpoint = context.state().saved_order()};
  if (grounds.stored_parts != nullptr && grounds.setbacks.failures == 0)
    start_from_stored_parts(context, *grounds.stored_parts, plan);
  RebuildOrder& order = plan.order;
  const Muster muster = take_muster(context, order);
  order.replayed = muster.replayed;
  const bool replays = order.last_tick > order.saved_tick;
  if (replays) plan.tables = grounds.past_tables.between(order.saved_tick + 1, order.last_tick);
  const bool takes_newcomers = !replays || !plan.tables.empty();

  const std::vector<RangeLoad> pieces = load_of(grounds.load, context.schedule().layout_at(order.last_tick + 1).table,
                                                [&](ShardId shard) { return order.replays(shard); });
  CrewNeeds needs{.lost = order.lost,
                  .load = partition::total_of(pieces),
                  .least_members = std::max<std::size_t>(muster.lost + muster.forgetful, 1),
                  .survivors = muster.able,
                  .avoided = grounds.setbacks.avoided,
                  .may_take_idle = takes_newcomers,
                  .wants_idle = replays && grounds.setbacks.trusts_idle};
  if (!takes_newcomers)
    std::erase_if(needs.survivors, [&](const WorkerHeartbeat* one) { return is_newcomer(*one, order); });
  if (std::min(needs.survivors.size(), kMostCrew) < needs.least_members)
    return refuse(explain_small_crew(muster, needs.survivors.size()));
  const Crew crew = choose_crew(context, needs);
  if (const u64 needed_bytes = kCopiesInCrew * needs.load.bytes; crew.room_bytes < needed_bytes) {
    return refuse(
        fmt::format("the replay needs {} MiB, and the workers can spare {}; add workers, or raise --worker-memory",
                    needed_bytes / MiB + 1, crew.room_bytes / MiB));
  }

  plan.helpers = survivors(context.schedule(), order);
  plan.helpers.insert(plan.helpers.end(), crew.idle.begin(), crew.idle.end());
  plan.load = needs.load;
  plan.idle_crew = crew.idle;
  plan.needs_idle = crew.needs_idle;
  for (const WorkerHeartbeat* one : crew.members) {
    order.crew.push_back({one->member.id, one->member.address});
    if (is_newcomer(*one, order)) plan.newcomers.push_back(one->member);
  }
  order.windows = windows_for(crew.members, pieces, muster.sources, plan.chunks(context));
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
