#include "protocol/coordinator/balance/spares.hpp"

#include <cmath>
#include <ranges>
#include "protocol/memory/margins.hpp"

#include "protocol/routing/router.hpp"

namespace tickgrid::protocol {
namespace {

/// Another worker is worth the extra frames once each worker steps for this share of the period, which leaves room for
/// sudden growth. memory/margins.hpp has the corresponding limits for memory.
constexpr double kEnoughOfPeriod = 0.1;
/// In an unpaced run, workers are added until the exchange of frames takes this many times as long as a step. If the
/// exchange grows in proportion to the workers, a tick is then 6% longer than at best. If it does not grow at all, more
/// workers could save at most a third.
constexpr double kExchangePerStep = 2;
constexpr double kGain = 1.0 / 8;

/// Releasing workers means shipping their tiles, so the load must stay low for this long first.
constexpr Duration kLongLull = 10s;

/// One worker in a hundred is kept to be an heir, if there are this many and the rest would be no busier and fuller
/// than this. With as many machines, at least one machine's worth are kept.
constexpr std::size_t kWorkersPerHeir = 100;
constexpr std::size_t kLeastWorkersForHeir = 4;
constexpr double kMostBusyBesideHeirs = 0.6;
constexpr double kMostFullBesideHeirs = 0.8 * kCrowdedFullness * partition::kMostFill;
/// Heirs that are no larger a part of the workers would gain a busy run too little to be worth a rollback.
constexpr std::size_t kWorkersPerCheapHeir = 32;

}  // namespace

void WorkerDemand::observe(Instant now, std::span<const WorkerTick> reports) {
  const std::optional<Instant> before = std::exchange(published_at_, now);
  if (!before || reports.empty()) return;
  Duration work{};
  for (const WorkerTick& report : reports) work += report.work;
  work_ns_ = std::lerp(work_ns_, double(work.count()), kGain);
  const Duration exchange = now - *before - std::ranges::max(reports, {}, &WorkerTick::busy).busy;
  const double sample_ns = std::max(double(exchange.count()) / double(reports.size()), 1000.0);
  // A pause or a stall is not what the exchange costs, so one tick can raise the mean only a little.
  const double mean_ns = exchange_ns_per_worker_.value_or(sample_ns);
  exchange_ns_per_worker_ = std::lerp(mean_ns, std::min(sample_ns, 4 * mean_ns), kGain);
}

std::size_t WorkerDemand::workers_worth_using(RangeLoad load,
                                              std::span<const partition::WorkerCapacity> workers) const {
  return std::max<std::size_t>(options_.always_used_workers, workers_that_help(load, workers));
}

std::size_t WorkerDemand::workers_that_help(RangeLoad load, std::span<const partition::WorkerCapacity> workers) const {
  if (options_.use_all_workers || !options_.balance) return SIZE_MAX;
  double staying = 0;
  double threads = 0;
  for (const partition::WorkerCapacity& worker : workers) {
    if (worker.leaving) continue;
    staying += 1;
    threads += worker.threads;
  }
  if (staying == 0) return options_.always_used_workers;
  const double bytes_each = std::min(kBytesPerThreadToAddWorker * threads,
                                     kCapacityShareToAddWorker * double(total_capacity_bytes(workers))) /
                            staying;
  const double by_bytes = double(load.bytes) / (bytes_each + 1);

  // With n workers, a step takes step_ns / n, and the exchange takes up to n times its cost for each worker.
  double by_time = 0;
  if (options_.period > Duration{})
    by_time = workers_kept_busy(load, workers) / kEnoughOfPeriod;
  else if (exchange_ns_per_worker_)
    by_time = std::sqrt(kExchangePerStep * step_ns(load, workers) / *exchange_ns_per_worker_);
  return std::size_t(std::max(by_bytes, by_time)) + 1;
}

double WorkerDemand::step_ns(RangeLoad load, std::span<const partition::WorkerCapacity> workers) const {
  double staying = 0;
  double threads = 0;
  for (const partition::WorkerCapacity& worker : workers) {
    staying += worker.leaving ? 0 : 1;
    threads += worker.leaving ? 0 : worker.threads;
  }
  return std::max(double(load.cost_ns) * staying / std::max(threads, 1.0), work_ns_);
}

double WorkerDemand::workers_kept_busy(RangeLoad load, std::span<const partition::WorkerCapacity> workers) const {
  return options_.period > Duration{} ? step_ns(load, workers) / double(options_.period.count()) : 0;
}

std::size_t WorkerDemand::workers_beside_heirs(std::vector<std::string_view> machines, RangeLoad load,
                                               std::span<const partition::WorkerCapacity> workers) const {
  const std::size_t usable = machines.size();
  // An unpaced run is judged by its speed alone.
  const bool keeps_heirs = options_.rebuilds() && options_.period > Duration{} && options_.balance &&
                           !options_.use_all_workers && usable >= kLeastWorkersForHeir;
  const auto staying = double(std::ranges::count(workers, false, &partition::WorkerCapacity::leaving));
  if (!keeps_heirs || staying == 0) return SIZE_MAX;
  std::ranges::sort(machines);
  const std::size_t distinct = usable - std::ranges::unique(machines).size();
  const std::size_t lost_together = distinct >= kLeastWorkersForHeir ? (usable + distinct - 1) / distinct : 1;
  const std::size_t rest = usable - std::max(lost_together, (usable + kWorkersPerHeir - 1) / kWorkersPerHeir);
  const double room_bytes = double(total_capacity_bytes(workers)) / staying * double(rest);
  const bool are_cheap = (usable - rest) * kWorkersPerCheapHeir <= usable;
  const bool suffice = (are_cheap || workers_kept_busy(load, workers) <= kMostBusyBesideHeirs * double(rest)) &&
                       double(load.bytes) <= kMostFullBesideHeirs * room_bytes;
  return suffice ? rest : SIZE_MAX;
}

void WorkerDemand::review(const Roster& roster, std::size_t helpful, std::size_t most) {
  const std::size_t worth = std::min(std::max<std::size_t>(options_.always_used_workers, helpful), most);
  std::erase_if(surplus_, [&](WorkerId worker) { return find_member(roster, worker) == nullptr; });
  if (worth > roster.size() - surplus_.size()) surplus_.clear();
  const std::size_t staying = roster.size() - surplus_.size();
  const bool is_in_lull = worth < staying && helpful < (staying + 1) / 2;
  if (!published_at_ || (!is_in_lull && staying <= most)) return oversized_since_.reset();
  if (!oversized_since_) oversized_since_ = published_at_;
  if (*published_at_ - *oversized_since_ < kLongLull) return;
  // A quarter more workers are kept than the load needs, so that they are not added again at once.
  const std::size_t needed = worth > options_.always_used_workers ? worth + worth / 4 : worth;
  const Roster kept = choose_spares(roster, {}, is_in_lull ? std::min(needed, most) : most);
  for (const Member& worker : roster) {
    if (find_member(kept, worker.id) == nullptr) surplus_.insert(worker.id);
  }
}

void propose_spares(const LeaderContext& context, Entry& entry) {
  // They are listed only so that the workers can dial them beforehand.
  if (context.options.router != nullptr && context.options.router->is_routing()) return;
  const auto is_in = [](const Roster& roster, const Member& worker) {
    const Member* member = find_member(roster, worker.id);
    return member != nullptr && member->address == worker.address;
  };
  Spares spares;
  bool any_unknown = false;
  for (const auto& [id, heard] : context.detector.workers()) {
    if (is_in(*context.schedule().newest().roster, heard.heartbeat.member) || heard.heartbeat.leaving) continue;
    spares.workers.push_back(heard.heartbeat.member);
    any_unknown |= !is_in(context.schedule().spares(), heard.heartbeat.member);
  }
  if (any_unknown) entry.schedule.emplace_back(std::move(spares));
}

std::vector<const Member*> in_turn(const Roster& candidates, const Roster& serving) {
  std::map<std::string_view, u32> on_machine;
  for (const Member& member : serving) ++on_machine[member.machine];
  std::multimap<u32, const Member*> by_turn;
  // In a large cluster the last seats come first. Even a small table then shows that its groups must follow the seats.
  const bool is_large = !candidates.empty() && raw(candidates.back().id) / partition::kWorkerIdsPerMachine >=
                                                   partition::SeatPlan{}.most_fully_linked;
  for (const Member& candidate : candidates) {
    const u32 turn = on_machine[candidate.machine]++;
    by_turn.emplace_hint(is_large ? by_turn.lower_bound(turn) : by_turn.upper_bound(turn), turn, &candidate);
  }
  const auto members = by_turn | std::views::values;
  return {members.begin(), members.end()};
}

Roster choose_spares(const Roster& candidates, const Roster& serving, std::size_t count) {
  Roster called;
  for (const Member* next : in_turn(candidates, serving)) {
    if (called.size() < count) called.push_back(*next);
  }
  std::ranges::sort(called, {}, &Member::id);
  return called;
}

std::size_t round_up_to_group(const Roster& candidates, const Roster& serving, std::size_t count, u32 ids_per_machine) {
  const partition::SeatPlan plan;
  const auto seat_of = [&](const Member& worker) { return raw(worker.id) / ids_per_machine; };
  if (count == 0 || serving.empty() || seat_of(serving.back()) < plan.most_fully_linked) return count;
  const std::vector<const Member*> next = in_turn(candidates, serving);
  const auto group_of = [&](std::size_t turn) { return plan.group_of(seat_of(*next[turn])); };
  while (count < next.size() && group_of(count) == group_of(count - 1)) ++count;
  return count;
}

}  // namespace tickgrid::protocol
