#include "protocol/coordinator/health/health_monitor.hpp"

#include <cmath>

#include "partition/speed_estimator.hpp"

namespace tickgrid::protocol {
namespace {

constexpr Duration kLeastWindow = 750ms;
constexpr u32 kLeastWindowTicks = 2;
/// Healthy links stall for up to a second, which can spoil three windows. A window in which a machine makes most ticks
/// late counts twice, since a stall does not do that.
constexpr u32 kWindowsToConfirm = 4;

/// A symptom is this many times worse than on the median machine. Healthy machines differ by a factor of two.
constexpr double kOutlier = 3;
/// Below these, nothing is a symptom however well the other machines do.
constexpr Duration kLeastSlowRoundTrip = 50ms;
constexpr Duration kLeastDiskBacklog = 500ms;
constexpr double kLeastStolenShare = 0.25;
constexpr double kGraveStolenShare = 2.0 / 3;
constexpr double kLeastStolenShareOfBudget = 0.05;
constexpr double kLeastShareOfTicksDelayed = 0.3;
/// A link is taken to be good for an eighth of its bytes, even if all of them were on its slowest path.
constexpr u64 kLeastProvenPart = 8;

/// One tick is late if it takes this many budgets. The run is falling behind if the mean tick takes the smaller number.
constexpr double kLateTick = 1.5;
constexpr double kLateMeanTick = 1.2;
constexpr Duration kLeastTickBudget = 20ms;
/// The budget of a run that cannot keep the pace is this many times its median step.
constexpr double kBudgetPerStep = 1.25;

/// The mean worker can step for this share of the period. The rest is for the busiest worker and for the exchange.
constexpr double kSustainableLoad = 0.7;

/// No share can be three times a usual one of more than a third. So a grave loss is also a symptom if the machine waits
/// three times as long as the usual one for each moment that it runs.
double most_stolen_share(double usual) {
  const double by_waiting = kOutlier * usual / (kOutlier * usual + 1 - usual);
  return std::clamp(kOutlier * usual, kLeastStolenShare, std::max(by_waiting, kGraveStolenShare));
}

}  // namespace

std::optional<ClusterHealth> HealthMonitor::observe(Instant now, const Published& published, const Roster& roster) {
  if (!window_) window_ = {now, published.lateness};
  add(now, published, roster);
  if (window_->ticks < kLeastWindowTicks || now - window_->began < kLeastWindow) return std::nullopt;

  const double busy_ms = median_over_machines([](const Sums& sums) { return sums.mean_ms(&Sums::busy); });
  ClusterHealth health{
      .tick_budget = std::max({period_, Duration(i64(kBudgetPerStep * busy_ms * 1e6)), kLeastTickBudget}),
      .tick_interval = (now - window_->began) / window_->ticks};
  health.is_late = health.tick_interval > kLateMeanTick * health.tick_budget;
  describe_machines(health);
  // A later finding replaces an earlier one, because eviction helps most with a link and least with a disk.
  examine_disks(health);
  examine_processors(health);
  examine_links(health);
  examine_size(health, published.lateness);
  confirm(health);
  window_ = Window{
      .began = now, .first_lateness = published.lateness, .earlier_round_trips = std::move(window_->round_trips)};
  return health;
}

void HealthMonitor::add(Instant now, const Published& published, const Roster& roster) {
  Window& window = *window_;
  ++window.ticks;
  window.longest_gap = std::max(window.longest_gap, now - std::exchange(window.last_tick_at, now));
  for (const WorkerTick& report : published.all_reports()) {
    const Member* worker = find_member(roster, report.worker);
    if (worker == nullptr) continue;
    window.thread_time += report.busy * worker->threads;
    window.work += report.work * worker->threads;
    window.stolen += report.stolen * worker->threads;
    Sums& sums = window.machines[worker->machine];
    sums.threads[worker->id] = worker->threads;
    ++sums.reports;
    sums.busy += report.busy;
    sums.stolen += report.stolen;
    sums.longest_step = std::max(sums.longest_step, report.busy);
    sums.second_slowest += report.link.second_slowest;
    sums.bytes += report.link.bytes;
    sums.overdue_bytes += report.link.overdue_bytes;
    sums.bytes_with_slowest += report.link.bytes_with_slowest;

    const RoundTrip& slowest = report.link.slowest;
    const Member* peer = slowest.took > kLeastSlowRoundTrip ? find_member(roster, slowest.peer) : nullptr;
    if (peer != nullptr)
      window.round_trips.push_back({worker->machine, peer->machine, published.record.tick, slowest.took});
  }
}

double HealthMonitor::median_over_machines(auto&& measure) const {
  std::vector<double> values;
  for (const auto& [machine, sums] : window_->machines) values.push_back(measure(sums));
  return partition::median_of(values);
}

void HealthMonitor::describe_machines(ClusterHealth& health) const {
  std::set<std::string_view> with_workers;
  for (const auto& [id, heard] : detector_.workers()) with_workers.insert(heard.heartbeat.member.machine);
  health.machines_with_workers = with_workers.size();
  health.usual_link_bytes =
      u64(median_over_machines([](const Sums& sums) { return double(sums.bytes); }) / window_->ticks);
  for (const auto& [name, sums] : window_->machines) {
    MachineHealth& machine = health.machines[name];
    machine.workers = u32(sums.threads.size());
    for (const auto& [worker, threads] : sums.threads) machine.threads += threads;
    health.threads += machine.threads;
  }
}

void HealthMonitor::examine_disks(ClusterHealth& health) const {
  std::vector<double> backlogs_ms;
  for (const auto& [id, heard] : detector_.stores()) backlogs_ms.push_back(in_ms(heard.heartbeat.disk_backlog));
  const double limit_ms = std::max(kOutlier * partition::median_of(backlogs_ms), in_ms(kLeastDiskBacklog));
  for (const auto& [id, heard] : detector_.stores()) {
    if (in_ms(heard.heartbeat.disk_backlog) >= limit_ms)
      health.machines[heard.heartbeat.location.machine].symptom = SlowCause::disk;
  }
}

void HealthMonitor::examine_processors(ClusterHealth& health) const {
  const auto stolen_share = [](const Sums& sums) { return in_ms(sums.stolen) / in_ms(sums.busy + 1ns); };
  const double most_stolen = most_stolen_share(median_over_machines(stolen_share));
  const double budget_ms = in_ms(health.tick_budget);
  // A step that fits the budget still makes its tick late if it takes much longer than the steps before it.
  const double usual_step_ms = median_over_machines([](const Sums& sums) { return sums.mean_ms(&Sums::busy); });
  const double late_step_ms = std::min(budget_ms, usual_step_ms + (kLateTick - 1) * budget_ms);
  for (const auto& [name, sums] : window_->machines) {
    if (stolen_share(sums) < most_stolen || sums.mean_ms(&Sums::stolen) < kLeastStolenShareOfBudget * budget_ms)
      continue;
    MachineHealth& machine = health.machines[name];
    machine.symptom = SlowCause::processor;
    machine.overran_a_tick = in_ms(sums.longest_step) > late_step_ms;
  }
}

/// A slow round trip is the fault of the end that has slow round trips with more machines. If each end is slow only
/// with the other, the path between them is at fault, and relays avoid it.
std::map<std::string, HealthMonitor::Delays> HealthMonitor::blame_round_trips(Duration longer_than) const {
  std::map<std::string, std::set<std::string>> slow_peers;
  // Packet loss strikes one connection at a time, so the window before counts as evidence too.
  for (const auto* round_trips : {&window_->earlier_round_trips, &window_->round_trips}) {
    for (const SlowRoundTrip& one : *round_trips) {
      if (one.took <= longer_than) continue;
      slow_peers[one.from].insert(one.to);
      slow_peers[one.to].insert(one.from);
    }
  }
  // Of two machines with as many slow peers, one that has no other peer is the more likely culprit.
  const auto evidence = [&](const std::string& machine) {
    const auto sums = window_->machines.find(machine);
    return std::pair(slow_peers[machine].size(),
                     sums != window_->machines.end() && sums->second.second_slowest == Duration{});
  };
  std::map<std::string, Delays> delays;
  for (const SlowRoundTrip& one : window_->round_trips) {
    if (one.took <= longer_than || evidence(one.from) == evidence(one.to)) continue;
    Duration& longest = delays[evidence(one.from) > evidence(one.to) ? one.from : one.to][one.tick];
    longest = std::max(longest, one.took);
  }
  return delays;
}

void HealthMonitor::examine_links(ClusterHealth& health) const {
  // One slow machine may be everybody's slowest peer, so the second slowest shows what is usual.
  const auto usual_ms = [](const Sums& sums) { return sums.mean_ms(&Sums::second_slowest); };
  const auto bytes_per_tick = [&](const Sums& sums) { return double(sums.bytes) / window_->ticks; };
  // That time says nothing of the bytes on the slowest path, so a link is credited with few of those.
  const double usual_rate = median_over_machines([&](const Sums& sums) {
    const u64 proven_bytes = std::max(sums.bytes - sums.bytes_with_slowest, sums.bytes / kLeastProvenPart);
    return double(proven_bytes) / window_->ticks / (sums.mean_ms(&Sums::busy) + usual_ms(sums) + 1);
  });
  const double usual_round_trip_ms = median_over_machines(usual_ms);
  // If the median link cannot keep the pace either, moving tiles would only add to the congestion.
  if (usual_round_trip_ms > in_ms(health.tick_budget)) return;
  const Duration slow = std::max(health.tick_budget / 2, Duration(i64(kOutlier * usual_round_trip_ms * 1e6)));

  for (const auto& [name, delays] : blame_round_trips(slow)) {
    if (!window_->machines.contains(name)) continue;
    if (double(delays.size()) < kLeastShareOfTicksDelayed * window_->ticks) continue;
    Duration delay{};
    for (const auto& [tick, took] : delays) delay += took / std::ssize(delays);
    const Sums& sums = window_->machines.at(name);
    const double took_ms = sums.mean_ms(&Sums::busy) + in_ms(delay);
    MachineHealth& machine = health.machines[name];
    machine.link_bytes_per_ms = bytes_per_tick(sums) / std::min(took_ms, in_ms(health.tick_interval));
    // A machine that merely has much to send takes about as little time for each byte as the others.
    if (2 * double(sums.bytes + sums.overdue_bytes) / window_->ticks / took_ms > usual_rate) continue;
    machine.symptom = SlowCause::link;
    // The markers of a machine that is busy all the time are slow too, and it is the balancer that relieves that one.
    if (in_ms(delay) < sums.mean_ms(&Sums::busy)) continue;
    machine.delays_ticks = health.is_late || window_->longest_gap > kLateTick * health.tick_budget;
    machine.delays_most_ticks = health.is_late && 2 * delays.size() > window_->ticks;
  }
}

void HealthMonitor::examine_size(ClusterHealth& health, Duration lateness) {
  if (period_ == Duration{}) return;
  const double busy_threads = in_ms(window_->thread_time) / window_->ticks / in_ms(period_);
  health.threads_needed = u32(std::ceil(busy_threads / kSustainableLoad));
  const bool falls_behind = lateness > std::max(window_->first_lateness, period_);
  if (falls_behind && health.threads_needed > health.threads)
    overloaded_windows_ = std::min(overloaded_windows_ + 1, 2 * kWindowsToConfirm);
  else if (overloaded_windows_ > 0)
    --overloaded_windows_;
  health.too_small = overloaded_windows_ >= kWindowsToConfirm && health.threads_needed > health.threads;
  health.is_starved = window_->stolen > kLeastStolenShare * (window_->stolen + window_->work);
}

void HealthMonitor::confirm(ClusterHealth& health) {
  std::map<std::string, BadWindows> counts;
  for (auto& [name, machine] : health.machines) {
    const u32 weight = machine.delays_most_ticks ? 2 : 1;
    const auto is_confirmed = [weight](u32& count, bool bad) {
      if (bad) count += weight;
      if (!bad && count > 0) --count;
      return count >= kWindowsToConfirm && std::exchange(count, 0) > 0;
    };
    BadWindows count = bad_windows_[name];
    count.overran_a_tick |= machine.overran_a_tick;
    if (is_confirmed(count.slow, machine.symptom.has_value())) machine.verdict = Verdict::slow;
    const bool worker_is_slow = machine.symptom && machine.symptom != SlowCause::disk;
    if (is_confirmed(count.slow_worker, worker_is_slow) && count.overran_a_tick)
      machine.verdict = Verdict::delays_ticks;
    count.overran_a_tick &= count.slow_worker > 0;
    if (is_confirmed(count.delaying, machine.delays_ticks)) machine.verdict = Verdict::delays_ticks;
    if (count.slow + count.slow_worker + count.delaying > 0) counts[name] = count;
  }
  bad_windows_ = std::move(counts);
}

}  // namespace tickgrid::protocol
