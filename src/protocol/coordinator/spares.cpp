#include "protocol/coordinator/spares.hpp"

#include <cmath>

namespace tickgrid {
namespace {

// Another worker is worth its frames once each has this much of any of these. All leave room for sudden growth.
constexpr double kEnoughBytesPerThread = 16 * MiB;
constexpr double kEnoughOfCapacity = 0.25;
constexpr double kEnoughOfPeriod = 0.1;
/// In an unpaced run, a step may be this much shorter than the exchange. If the exchange grows in proportion to the
/// workers, a tick is then 6% longer than at best. If it does not grow at all, no number of workers could save over a
/// third.
constexpr double kExchangePerStep = 2;
constexpr double kGain = 1.0 / 8;

/// Letting workers go ships their tiles, so a lull in the load must last this long.
constexpr Duration kLongLull = 10s;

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

std::size_t WorkerDemand::workers_worth_using(RangeLoad load, std::span<const WorkerCapacity> workers) const {
  return std::max<std::size_t>(options_.always_used_workers, workers_that_help(load, workers));
}

std::size_t WorkerDemand::workers_that_help(RangeLoad load, std::span<const WorkerCapacity> workers) const {
  if (options_.use_all_workers || !options_.balance) return SIZE_MAX;
  double staying = 0;
  double threads = 0;
  for (const WorkerCapacity& worker : workers) {
    if (worker.leaving) continue;
    staying += 1;
    threads += worker.threads;
  }
  if (staying == 0) return options_.always_used_workers;
  const double bytes_each =
      std::min(kEnoughBytesPerThread * threads, kEnoughOfCapacity * double(total_capacity_bytes(workers))) / staying;
  const double by_bytes = double(load.bytes) / (bytes_each + 1);

  // With n workers, a step takes step_ns / n, and the exchange takes up to n times its cost for each worker.
  const double step_ns = std::max(double(load.cost_ns) * staying / threads, work_ns_);
  double by_time = 0;
  if (options_.period > Duration{})
    by_time = step_ns / (kEnoughOfPeriod * double(options_.period.count()));
  else if (exchange_ns_per_worker_)
    by_time = std::sqrt(kExchangePerStep * step_ns / *exchange_ns_per_worker_);
  return std::size_t(std::max(by_bytes, by_time)) + 1;
}

void WorkerDemand::review(const Roster& roster, std::size_t helpful) {
  const std::size_t worth = std::max<std::size_t>(options_.always_used_workers, helpful);
  std::erase_if(surplus_, [&](WorkerId worker) { return find_member(roster, worker) == nullptr; });
  if (worth > roster.size() - surplus_.size()) surplus_.clear();
  const std::size_t staying = roster.size() - surplus_.size();
  if (!published_at_ || worth >= staying || helpful >= (staying + 1) / 2) return oversized_since_.reset();
  if (!oversized_since_) oversized_since_ = published_at_;
  if (*published_at_ - *oversized_since_ < kLongLull) return;
  // A quarter more are kept than the load needs, so that they are not taken in again at once.
  const Roster kept = choose_spares(roster, {}, worth > options_.always_used_workers ? worth + worth / 4 : worth);
  for (const Member& worker : roster) {
    if (find_member(kept, worker.id) == nullptr) surplus_.insert(worker.id);
  }
}

void propose_spares(const LeaderContext& context, Entry& entry) {
  const auto is_in = [](const Roster& roster, const Member& worker) {
    const Member* member = find_member(roster, worker.id);
    return member != nullptr && member->address == worker.address;
  };
  Spares spares;
  bool any_unknown = false;
  for (const auto& [id, heard] : context.roll.workers()) {
    if (is_in(*context.schedule().newest().roster, heard.beat.member) || heard.beat.leaving) continue;
    spares.workers.push_back(heard.beat.member);
    any_unknown |= !is_in(context.schedule().spares(), heard.beat.member);
  }
  if (any_unknown) entry.schedule.emplace_back(std::move(spares));
}

Roster choose_spares(const Roster& candidates, const Roster& serving, std::size_t count) {
  std::map<std::string_view, u32> on_machine;
  for (const Member& member : serving) ++on_machine[member.machine];
  std::multimap<u32, const Member*> by_turn;
  for (const Member& candidate : candidates) by_turn.emplace(on_machine[candidate.machine]++, &candidate);
  Roster called;
  for (auto next = by_turn.begin(); next != by_turn.end() && called.size() < count; ++next)
    called.push_back(*next->second);
  std::ranges::sort(called, {}, &Member::id);
  return called;
}

}  // namespace tickgrid
