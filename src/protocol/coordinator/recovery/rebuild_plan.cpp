#include "protocol/coordinator/recovery/rebuild_plan.hpp"

#include <ranges>

namespace tickgrid::protocol {
namespace {

/// Every member waits for all the others in each tick, so more would add as much to the exchange as they save.
constexpr std::size_t kMostCrew = 16;
/// Ranges come and go during the replay. With several windows each, whatever is there in a tick is shared by many.
const std::size_t kWindowsEach = (getenv("LW") ? std::size_t(atoi(getenv("LW"))) : 6);
/// A member holds its tiles twice at the end, and before that the logs.
constexpr u64 kCopiesInCrew = 3;
/// Windows are cut mainly by cost, but tiles that cost nothing must be loaded and handed over too.
constexpr double kWeightOfBytes = 0.15;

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

/// A spare has its links and its model already, so it is better than the lost worker's successor, unless it may have
/// been lost together with that worker.
const Member* choose_heir(const LeaderContext& context, const Member& lost, u64 bytes, const Roster& taken) {
  const auto drawbacks = [&](const WorkerHeartbeat& one) {
    return std::tuple(one.member.machine == lost.machine && one.member.id != lost.id, !one.links_ready,
                      context.quarantine.share_of(one.member) < 1, -i64{one.member.threads});
  };
  const WorkerHeartbeat* best = nullptr;
  for (const auto& [id, heard] : context.detector.workers()) {
    const WorkerHeartbeat& one = heard.heartbeat;
    if (one.phase != WorkerHeartbeat::Phase::idle || one.leaving || !one.alarm.empty()) continue;
    const bool is_free =
        id == lost.id ? one.member.incarnation != lost.incarnation : context.schedule().replicas_with(id) == nullptr;
    const bool is_able = one.capacity_bytes >= bytes && context.can_hold_inputs(one) &&
                         context.detector.was_heard_lately(one.member) &&
                         !has_bad_links(context.quarantine, one.member);
    if (!is_free || !is_able || has(taken, one.member) || context.log.is_enlisting(id)) continue;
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

/// Every replayed tick waits for the slowest member, so machines in quarantine only make up the number.
std::vector<const WorkerHeartbeat*> choose_crew(const LeaderContext& context, std::vector<const WorkerHeartbeat*> crew,
                                                const RebuildOrder& order, const Roster& behind_cuts) {
  std::erase_if(crew, [&](const WorkerHeartbeat* one) { return one->rebuild_means.first_tick > order.saved_tick + 1; });
  const auto do_without = [&](auto&& is_unwanted) {
    if (crew.size() - std::ranges::count_if(crew, is_unwanted) >= order.replayed.size())
      std::erase_if(crew, is_unwanted);
  };
  do_without([&](const WorkerHeartbeat* one) { return has(behind_cuts, one->member); });
  do_without([&](const WorkerHeartbeat* one) {
    return !context.detector.was_heard_lately(one->member) || context.quarantine.share_of(one->member) < 1;
  });
  std::ranges::stable_sort(crew, std::greater{}, [](const WorkerHeartbeat* one) {
    return std::pair(one->member.threads, one->rebuild_means.room_bytes);
  });
  crew.resize(std::min(crew.size(), kMostCrew));
  return crew;
}

/// What the lost workers wrote of the saved tick.
std::vector<RangeLoad> saved_load_of(const LeaderContext& context, const Roster& lost) {
  std::vector<RangeLoad> pieces;
  if (!context.metadata().saved) return pieces;
  for (const CheckpointChunk& chunk : context.metadata().saved->chunks) {
    if (std::ranges::count(lost, chunk.ref.name.worker, &Member::id) > 0)
      pieces.insert(pieces.end(), chunk.load.begin(), chunk.load.end());
  }
  return pieces;
}

/// Shares the pieces in proportion to the members' threads.
std::vector<TileKey> cut_windows(std::span<const WorkerHeartbeat* const> workers, std::span<const RangeLoad> pieces) {
  const RangeLoad total = partition::total_of(pieces);
  const auto weight_of = [&](const RangeLoad& piece) {
    return double(piece.cost_ns) / double(total.cost_ns + 1) +
           kWeightOfBytes * double(piece.bytes) / double(total.bytes + 1);
  };
  double threads = 0;
  for (const WorkerHeartbeat* worker : workers) threads += worker->member.threads;

  std::vector<TileKey> windows{0};
  double due = 0;
  auto piece = pieces.begin();
  while (windows.size() < kWindowsEach * workers.size()) {
    due += weight_of(total) * workers[(windows.size() - 1) % workers.size()]->member.threads / threads / kWindowsEach;
    for (; piece != pieces.end() && weight_of(*piece) <= due; ++piece) due -= weight_of(*piece);
    if (piece == pieces.end()) break;
    const TileKey from = piece->range.from + TileKey(due / weight_of(*piece) * double(piece->range.width()));
    windows.push_back(std::clamp(from, windows.back(), grid::kEndKey - 1));
  }
  return windows;
}

}  // namespace

std::optional<RebuildPlan> plan_rebuild(const LeaderContext& context, Roster lost, Tick agreed,
                                        std::span<const RangeLoad> load, const Roster& behind_cuts) {
  const Tick saved = context.state().saved_tick();
  // A rollback undoes nothing in these cases.
  if (agreed < context.schedule().generation_first_tick() || saved >= context.rest_tick()) return std::nullopt;
  // A lost worker may have reported a tick whose frames it never sent, so its heir steps that one again.
  RebuildPlan plan{.order = {.generation = context.schedule().generation(),
                             .saved_tick = saved,
                             .last_tick = std::max(saved, agreed - 1)},
                   .lost = std::move(lost)};
  RebuildOrder& order = plan.order;
  if (!choose_heirs(context, load, plan)) return std::nullopt;
  const std::vector<const WorkerHeartbeat*> sources = choose_replayed(context, plan);
  const std::vector<const WorkerHeartbeat*> crew = choose_crew(context, sources, order, behind_cuts);

  const std::vector<RangeLoad> pieces = load_of(load, context.schedule().layout_at(order.last_tick + 1).table,
                                                [&](ShardId shard) { return order.replays(shard); });
  u64 room_bytes = 0;
  for (const WorkerHeartbeat* member : crew) room_bytes += member->rebuild_means.room_bytes;
  // In a rollback each worker replays one shard.
  if (crew.size() < order.replayed.size() || room_bytes < kCopiesInCrew * partition::total_of(pieces).bytes)
    return std::nullopt;
  for (const WorkerHeartbeat* one : crew) order.crew.push_back({one->member.id, one->member.address});
  order.windows = cut_windows(crew, partition::overlay(pieces, saved_load_of(context, plan.lost)));
  plan.helpers = order.heirs;
  for (const WorkerHeartbeat* source : sources) plan.helpers.push_back(source->member);
  return plan;
}

}  // namespace tickgrid::protocol
