#include "protocol/coordinator/recovery/crew.hpp"

#include <cmath>

namespace tickgrid::protocol {
namespace {

using Workers = std::vector<const WorkerHeartbeat*>;

/// However small the work, these load it sooner than fewer would, and leave the table more even.
constexpr std::size_t kUsualCrew = 16;
/// The processor time that a member spends on each other member in a tick.
constexpr Duration kCostOfMember = 250us;
/// A further member that is kept from its processors for this much more of its time than the median one would hold the
/// rest up. A third is usual where the network takes the same cores.
constexpr int kMostExtraPreemptedPercent = 20;
/// A member with room for this many copies of its even share has enough, even if the bytes are uneven.
constexpr u64 kAmpleCopies = 8;
/// A process that has just started adds this much of live inputs to its model while it loads.
constexpr u64 kMostInputBytesForNewcomer = 64 * KiB;

bool has(const Roster& workers, const Member& worker) {
  return std::ranges::count(workers, worker.incarnation, &Member::incarnation) > 0;
}

/// A member's tick takes cost / n + n * kCostOfMember.
std::size_t quickest_size(const CrewNeeds& needs) {
  const auto best = std::size_t(std::sqrt(double(needs.load.cost_ns) / double(kCostOfMember / 1ns)));
  return std::min(std::max({best, kUsualCrew, needs.least_members}), kMostCrew);
}

/// Every replayed tick waits for the slowest member, so machines in quarantine only make up the number, and those
/// that are short of processor time come last. They have the most room, since the balancer has relieved them.
Workers choose_survivors(const LeaderContext& context, const CrewNeeds& needs) {
  Workers crew = needs.survivors;
  const auto do_without = [&](auto&& is_unwanted) {
    if (crew.size() - std::ranges::count_if(crew, is_unwanted) >= needs.least_members) std::erase_if(crew, is_unwanted);
  };
  do_without([&](const WorkerHeartbeat* one) { return has(needs.avoided, one->member); });
  do_without([&](const WorkerHeartbeat* one) {
    return !context.detector.was_heard_lately(one->member) || context.quarantine.share_of(one->member) < 1;
  });
  do_without([&](const WorkerHeartbeat* one) { return one->leaving; });
  const std::size_t size = std::min(crew.size(), quickest_size(needs));
  std::ranges::stable_sort(crew, std::greater{}, [&](const WorkerHeartbeat* one) {
    return std::tuple(one->member.threads, std::min(room_of(*one), kAmpleCopies * needs.load.bytes / size),
                      -int{one->rebuild_means.preempted_percent}, room_of(*one));
  });
  crew.resize(size);
  const int most_preempted = crew[size / 2]->rebuild_means.preempted_percent + kMostExtraPreemptedPercent;
  while (crew.size() > std::max(kUsualCrew, needs.least_members) &&
         crew.back()->rebuild_means.preempted_percent > most_preempted)
    crew.pop_back();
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

/// Whether it is idle, and could join the roster now.
bool is_at_hand(const LeaderContext& context, const Roster& lost, const WorkerHeartbeat& one) {
  const WorkerId id = one.member.id;
  const bool has_free_id = context.schedule().replicas_with(id) == nullptr || std::ranges::count(lost, id, &Member::id);
  return one.phase == WorkerHeartbeat::Phase::idle && !one.leaving && one.alarm.empty() && has_free_id &&
         !context.is_needed(one.member) && context.can_hold_inputs(one) &&
         context.detector.was_heard_lately(one.member) && !context.quarantine.is_evicted(one.member) &&
         !context.log.is_enlisting(id) && !may_be_lost_too(context, lost, one.member);
}

Workers idle_workers(const LeaderContext& context, const CrewNeeds& needs) {
  Workers idle;
  if (!needs.may_take_idle) return idle;
  for (const auto& [id, heard] : context.detector.workers()) {
    if (is_at_hand(context, needs.lost, heard.heartbeat) && !has(needs.avoided, heard.heartbeat.member))
      idle.push_back(&heard.heartbeat);
  }
  std::ranges::stable_partition(idle, &WorkerHeartbeat::links_ready);
  return idle;
}

bool is_quick(const LeaderContext& context, const WorkerHeartbeat& idle) {
  return context.quarantine.may_take_tiles(idle.member) && context.quarantine.share_of(idle.member) >= 1 &&
         (idle.links_ready || context.schedule().input_log_bytes() <= kMostInputBytesForNewcomer);
}

}  // namespace

u64 room_of(const WorkerHeartbeat& worker) {
  if (worker.phase == WorkerHeartbeat::Phase::idle) return idle_room_bytes(worker.capacity_bytes, worker.uploading);
  const u64 free_bytes = worker.capacity_bytes - std::min(worker.capacity_bytes, worker.tile_bytes);
  return std::min(worker.rebuild_means.room_bytes, kCopiesInCrew * free_bytes);
}

Crew choose_crew(const LeaderContext& context, const CrewNeeds& needs) {
  Crew crew;
  const auto add = [&](const WorkerHeartbeat* one) {
    if (crew.members.size() == kMostCrew || std::ranges::count(crew.members, one) > 0) return;
    crew.members.push_back(one);
    crew.room_bytes += room_of(*one);
    if (one->phase == WorkerHeartbeat::Phase::idle) crew.idle.push_back(one->member);
  };
  const auto lacks_room = [&] { return crew.room_bytes < kCopiesInCrew * needs.load.bytes; };
  const auto add_for_room = [&](const Workers& workers, auto&& is_fit) {
    for (const WorkerHeartbeat* one : workers) {
      if (lacks_room() && is_fit(*one)) add(one);
    }
  };
  const auto is_heard = [&](const WorkerHeartbeat& one) { return context.detector.was_heard_lately(one.member); };
  const auto is_sound = [&](const WorkerHeartbeat& one) {
    return is_heard(one) && !has(needs.avoided, one.member) && context.quarantine.share_of(one.member) >= 1;
  };
  std::ranges::for_each(choose_survivors(context, needs), add);
  add_for_room(needs.survivors, is_sound);
  crew.needs_idle = lacks_room();

  // Any more than two for each that is lost would be more that may fail, and a run that has many has little to replay.
  const Workers idle = idle_workers(context, needs);
  const std::size_t most = std::min(crew.members.size() + 2 * needs.lost.size(), quickest_size(needs));
  const u64 ample_bytes = 2 * kAmpleCopies * needs.load.bytes / crew.members.size();
  for (const WorkerHeartbeat* one : idle) {
    const bool adds_speed = needs.wants_idle && crew.members.size() < most && room_of(*one) >= ample_bytes;
    if ((adds_speed || lacks_room()) && is_quick(context, *one)) add(one);
  }
  add_for_room(idle, is_heard);
  add_for_room(needs.survivors, is_heard);
  return crew;
}

}  // namespace tickgrid::protocol
