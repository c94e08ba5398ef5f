#include "partition/grouping.hpp"

#include <map>

#include "partition/seats.hpp"

namespace tickgrid::partition {
namespace {

/// An exchange ships two workers' tiles, and must lower the sum of their remoteness from their groups by this much.
constexpr double kLeastGain = 0.3;
/// One plan starts exchanges for at most this share of the workers.
constexpr double kMostShare = 0.1;
/// The load of a worker must not be expected to change by more than this share, since it can shed none meanwhile.
constexpr double kMostChange = 0.15;

/// A worker that has a seat and some load.
struct Member {
  WorkerIndex worker = 0;
  Point place;
  Point home;  ///< the place of the most central member of its group
  double remoteness = 0;
};

void find_home(const Locality& locality, std::span<Member> group) {
  const auto remoteness_of_all = [&](const Member& central) {
    double sum = 0;
    for (const Member& member : group) sum += locality.remoteness(member.place, central.place);
    return sum;
  };
  const Point home = std::ranges::min_element(group, {}, remoteness_of_all)->place;
  for (Member& member : group) member = {member.worker, member.place, home, locality.remoteness(member.place, home)};
}

std::vector<Member> members_of(const SearchContext& context) {
  std::map<u32, std::vector<Member>> groups;
  for (WorkerIndex worker = 0; worker < context.plan.workers().size(); ++worker) {
    const std::optional<u32>& seat = context.plan.workers()[worker].capacity.seat;
    const std::optional<Point>& centre = context.locality.centre_of(worker);
    if (seat && centre) groups[SeatPlan{}.group_of(*seat)].push_back({worker, *centre});
  }
  std::vector<Member> members;
  for (auto& [number, group] : groups) {
    find_home(context.locality, group);
    members.insert(members.end(), group.begin(), group.end());
  }
  return members;
}

bool is_settled(const Plan& plan, const WorkerLoad& worker) {
  double measured_ns = 0;
  for (const SegmentIndex index : worker.segments) {
    if (plan.segments()[index].moved) return false;
    measured_ns += plan.forecast().map.in(plan.segments()[index].range).level.work_ns;
  }
  return !worker.joining && !worker.capacity.slow_link && worker.load.bytes <= worker.shippable_bytes() &&
         std::abs(worker.load.work_ns - measured_ns) <= kMostChange * worker.load.work_ns;
}

bool can_take_over(const Thresholds& thresholds, const WorkerLoad& taker, const WorkerLoad& giver) {
  return taker.speed.time_ns(giver.load.work_ns) <= thresholds.above_even_ns(1) &&
         taker.peak_bytes + giver.load.bytes <= thresholds.ceiling_fill * taker.capacity_bytes();
}

void exchange(const SearchContext& context, WorkerIndex a, WorkerIndex b) {
  Plan& plan = context.plan;
  const std::array gifts{std::pair(plan.workers()[a].segments, b), std::pair(plan.workers()[b].segments, a)};
  for (const auto& [segments, taker] : gifts) {
    for (const SegmentIndex segment : segments)
      plan.hand_over(segment, plan.segments()[segment].range, Side::front, taker, MoveReason::merge);
  }
  for (const WorkerIndex worker : {a, b}) context.locality.update(worker);
}

}  // namespace

void gather_groups(const SearchContext& context) {
  const std::vector<WorkerLoad>& workers = context.plan.workers();
  std::vector<Member> members = members_of(context);
  double allowed = kMostShare * static_cast<double>(members.size());
  std::erase_if(members, [&](const Member& member) { return !is_settled(context.plan, workers[member.worker]); });
  std::ranges::stable_sort(members, std::greater{}, &Member::remoteness);
  for (std::size_t next = 0; next < members.size() && allowed > 0; ++next) {
    const Member& stray = members[next];
    double best_gain = kLeastGain;
    auto best = members.end();
    for (auto other = members.begin() + std::ptrdiff_t(next) + 1; other != members.end(); ++other) {
      if (stray.remoteness + other->remoteness <= best_gain) break;
      const double gain = stray.remoteness - context.locality.remoteness(other->place, stray.home) + other->remoteness -
                          context.locality.remoteness(stray.place, other->home);
      if (gain > best_gain && can_take_over(context.thresholds, workers[stray.worker], workers[other->worker]) &&
          can_take_over(context.thresholds, workers[other->worker], workers[stray.worker]))
        std::tie(best, best_gain) = std::pair(other, gain);
    }
    if (best == members.end()) continue;
    exchange(context, stray.worker, best->worker);
    members.erase(best);
    allowed -= 2;
  }
}

}  // namespace tickgrid::partition
