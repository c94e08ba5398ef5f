#include "protocol/coordinator/health/health_monitor.hpp"

#include <cmath>
#include <ranges>

#include "partition/forecast/speed_estimator.hpp"
#include "protocol/timing/heartbeats.hpp"
#include "protocol/timing/storage.hpp"

namespace tickgrid::protocol {
namespace {

constexpr Duration kLeastWindow = 750ms;
constexpr u32 kLeastWindowTicks = 2;
/// Healthy links stall for up to a second, which can spoil three windows. A window in which a machine makes most ticks
/// late counts twice, since a stall does not do that.
constexpr u32 kWindowsToConfirm = 4;
/// On noisy machines each late tick has another culprit, and it takes many of them to see that.
constexpr u32 kWindowsRemembered = 32;
/// The parts of the lateness that must end with the suspects' leaving.
constexpr double kPartToLeaveTogether = 0.9;
constexpr double kPartOfRecentLateness = 0.75;
/// Among so many machines one is hardly missed, and each also passes on the messages of others, which its own times do
/// not show. There it is enough that a symptom has lasted through this many windows with late ticks.
constexpr std::size_t kManyMachines = 100;
constexpr u32 kWindowsOfLastingSymptom = 8;
/// Among this many, and for a replica, that holds only for the worst suspects.
constexpr std::size_t kDozensOfMachines = 32;
/// A step has stalled if it takes this share of the budget longer than the usual one, and that counts for so many
/// ticks.
constexpr double kLeastStall = 0.25;
constexpr u32 kTicksAfterStall = 45;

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
/// Ticks of this many budgets are judged by themselves, however noisy the run has been.
constexpr double kVeryLateTick = 2;
constexpr Duration kLeastTickBudget = 20ms;
/// The budget of a run that cannot keep the pace is this many times its median step.
constexpr double kBudgetPerStep = 1.25;

/// The mean worker can step for this share of the period. The rest is for the busiest worker and for the exchange.
constexpr double kSustainableLoad = 0.7;
/// This share leaves the time to compute ahead and to save, as docs/operating/sizing.md advises.
constexpr double kAdvisedLoad = 0.5;
/// A late run that gains this share of a period with each tick has enough cores.
constexpr double kLeastCatchingUp = 0.05;

/// No share can be three times a usual one of more than a third. So a grave loss is also a symptom if the machine waits
/// three times as long as the usual one for each moment that it runs.
double most_stolen_share(double usual) {
  const double by_waiting = kOutlier * usual / (kOutlier * usual + 1 - usual);
  return std::clamp(kOutlier * usual, kLeastStolenShare, std::max(by_waiting, kGraveStolenShare));
}

/// Eviction does nothing for a disk.
bool has_slow_worker(const MachineHealth& machine) { return machine.symptom && machine.symptom != SlowCause::disk; }

Duration from_ms(double ms) { return Duration(i64(ms * 1e6)); }

}  // namespace

double HealthMonitor::Window::usual_gap_ms() const {
  std::vector<double> gaps = gaps_ms;
  const auto middle = gaps.begin() + (std::ssize(gaps) - 1) / 2;
  std::ranges::nth_element(gaps, middle);
  return *middle;
}

std::optional<ClusterHealth> HealthMonitor::observe(Instant now, const Published& published, const Roster& roster) {
  if (published.reserve) now -= published.lateness + *published.reserve;  // when it was whole
  if (!window_) begin_window(now, now, published.lateness);
  // The good ticks before a sudden long one would only dilute it. Those after it show whether it was a stall.
  const double long_ms = std::max(in_ms(kLeastWindow), kVeryLateTick * in_ms(period_));
  if (in_ms(now - window_->last_tick_at) > long_ms && window_->longest_gap_ms() <= long_ms)
    begin_window(window_->last_tick_at, now, window_->first_lateness);
  add(now, published, roster);
  if (window_->ticks < kLeastWindowTicks || now < window_->ends_at) return std::nullopt;

  ClusterHealth health{.tick_budget = std::max({period_, from_ms(kBudgetPerStep * usual_step_ms()), kLeastTickBudget}),
                       .tick_interval = (now - window_->began) / window_->ticks};
  health.is_late = !is_hidden() && health.tick_interval > kLateMeanTick * health.tick_budget;
  describe_machines(health, roster);
  const Blamed blamed = blame_round_trips(std::max(health.tick_budget / 2, from_ms(kOutlier * usual_round_trip_ms())));
  examine_hosts(health);
  // A later finding replaces an earlier one, because eviction helps most with a link and least with a disk.
  examine_disks(health);
  examine_processors(health);
  examine_links(health, blamed);
  examine_size(health, published.lateness);
  list_suspects(health, blamed);
  weigh_suspects(health, share_out_lateness(health, blamed));
  confirm(now, health);
  begin_window(now, now, published.lateness);
  return health;
}

void HealthMonitor::begin_window(Instant began, Instant now, Duration lateness) {
  Window next{.began = began, .first_lateness = lateness, .ends_at = now + kLeastWindow};
  if (window_)
    next.earlier_round_trips = std::move(window_->ticks > 0 ? window_->round_trips : window_->earlier_round_trips);
  window_ = std::move(next);
}

void HealthMonitor::add(Instant now, const Published& published, const Roster& roster) {
  Window& window = *window_;
  const u32 tick = window.ticks++;
  window.gaps_ms.push_back(in_ms(now - std::exchange(window.last_tick_at, now)));
  window.kept_a_reserve &= published.reserve > Duration{};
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
    sums.steps.resize(window.ticks);
    sums.steps[tick] = std::max(sums.steps[tick], report.busy);
    if (report.stolen > kLeastStolenShare * report.busy) sums.stalled_step = std::max(sums.stalled_step, report.busy);
    sums.second_slowest += report.link.second_slowest;
    sums.bytes += report.link.bytes;
    sums.overdue_bytes += report.link.overdue_bytes;
    sums.bytes_with_slowest += report.link.bytes_with_slowest;

    const RoundTrip& slowest = report.link.slowest;
    const Member* peer = slowest.took > kLeastSlowRoundTrip ? find_member(roster, slowest.peer) : nullptr;
    if (peer != nullptr) window.round_trips.push_back({worker->machine, peer->machine, tick, slowest.took});
  }
}

double HealthMonitor::median_over_machines(auto&& measure) const {
  std::vector<double> values;
  for (const auto& [machine, sums] : window_->machines) values.push_back(measure(sums));
  return partition::median_of(values);
}

/// Whether no client has waited in this window, and none is about to. Ticks that are mostly slow will drain the
/// reserve.
bool HealthMonitor::is_hidden() const {
  return window_->kept_a_reserve && window_->usual_gap_ms() <= kLateMeanTick * in_ms(period_);
}

double HealthMonitor::usual_step_ms() const {
  return median_over_machines([](const Sums& sums) { return sums.mean_ms(&Sums::busy); });
}

/// A step that fits the budget still makes its tick late if it takes much longer than the steps before it.
double HealthMonitor::late_step_ms(Duration budget) const {
  return std::min(in_ms(budget), usual_step_ms() + (kLateTick - 1) * in_ms(budget));
}

/// One slow machine may be everybody's slowest peer, so the second slowest shows what is usual.
double HealthMonitor::usual_round_trip_ms() const {
  return median_over_machines([](const Sums& sums) { return sums.mean_ms(&Sums::second_slowest); });
}

void HealthMonitor::describe_machines(ClusterHealth& health, const Roster& roster) const {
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
    machine.mean_step = sums.busy / sums.reports;
    machine.is_covered = true;
  }
  std::map<ShardId, u32> replicas;
  for (const Member& worker : roster) ++replicas[worker.shard];
  for (const Member& worker : roster) {
    const auto machine = health.machines.find(worker.machine);
    if (replicas[worker.shard] == 1 && machine != health.machines.end()) machine->second.is_covered = false;
  }
}

/// Among many machines some host is always stalling. See journal/one-judge.md.
void HealthMonitor::examine_hosts(ClusterHealth& health) {
  for (auto& [name, ticks_ago] : stalled_hosts_) ticks_ago += window_->ticks;
  std::erase_if(stalled_hosts_, [](const auto& each) { return each.second > kTicksAfterStall; });
  if (window_->machines.size() < kDozensOfMachines) return;
  const double stalled_ms = usual_step_ms() + kLeastStall * in_ms(health.tick_budget);
  for (const auto& [name, sums] : window_->machines) {
    if (in_ms(sums.stalled_step) > stalled_ms) stalled_hosts_[name] = 0;
    health.machines[name].has_stalling_host = stalled_hosts_.contains(name);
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
  const double late_ms = late_step_ms(health.tick_budget);
  for (const auto& [name, sums] : window_->machines) {
    if (stolen_share(sums) < most_stolen || sums.mean_ms(&Sums::stolen) < kLeastStolenShareOfBudget * budget_ms)
      continue;
    MachineHealth& machine = health.machines[name];
    machine.symptom = SlowCause::processor;
    machine.overran_a_tick = !is_hidden() && in_ms(std::ranges::max(sums.steps)) > late_ms;
  }
}

/// A slow round trip is the fault of the end that has slow round trips with more machines. If each end is slow only
/// with the other, the path between them is at fault, and relays avoid it.
HealthMonitor::Blamed HealthMonitor::blame_round_trips(Duration longer_than) const {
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
  Blamed delays;
  for (const SlowRoundTrip& one : window_->round_trips) {
    if (one.took <= longer_than || evidence(one.from) == evidence(one.to)) continue;
    Duration& longest = delays[evidence(one.from) > evidence(one.to) ? one.from : one.to][one.tick];
    longest = std::max(longest, one.took);
  }
  return delays;
}

void HealthMonitor::examine_links(ClusterHealth& health, const Blamed& blamed) const {
  const double budget_ms = in_ms(health.tick_budget);
  // If the median link cannot keep the pace either, moving tiles would only add to the congestion.
  if (usual_round_trip_ms() > budget_ms) return;
  const auto bytes_per_tick = [&](const Sums& sums) { return double(sums.bytes) / window_->ticks; };
  // That time says nothing of the bytes on the slowest path, so a link is credited with few of those.
  const double usual_rate = median_over_machines([&](const Sums& sums) {
    const u64 proven_bytes = std::max(sums.bytes - sums.bytes_with_slowest, sums.bytes / kLeastProvenPart);
    return double(proven_bytes) / window_->ticks /
           (sums.mean_ms(&Sums::busy) + sums.mean_ms(&Sums::second_slowest) + 1);
  });

  for (const auto& [name, delays] : blamed) {
    if (!window_->machines.contains(name) || health.machines[name].has_stalling_host) continue;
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
    machine.delays_ticks = health.is_late || window_->longest_gap_ms() > kLateTick * budget_ms;
    machine.delays_most_ticks = health.is_late && 2 * delays.size() > window_->ticks;
    machine.outlasts_stalls = std::min(delay, health.tick_interval) * delays.size() > kDeadAfter;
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
  const u32 advised = u32(std::ceil(busy_threads / kAdvisedLoad));
  const bool catches_up = window_->first_lateness - lateness > kLeastCatchingUp * window_->ticks * period_;
  const bool lacks_slack = lateness > period_ || (lead_ > 0s && !window_->kept_a_reserve);
  const bool is_pressed = advised > health.threads && lacks_slack && !catches_up;
  pressed_windows_ = std::clamp<int>(pressed_windows_ + (is_pressed ? 1 : -1), 0, 4 * kWindowsToConfirm);
  if (std::cmp_greater(pressed_windows_, 2 * kWindowsToConfirm) && advised > health.threads)
    health.threads_advised = advised;
  health.is_starved = window_->stolen > kLeastStolenShare * (window_->stolen + window_->work);
}

/// A symptom near its threshold comes and goes, so a machine stays a suspect until its round trips are usual.
void HealthMonitor::list_suspects(const ClusterHealth& health, const Blamed& blamed) {
  for (auto& [name, windows_ago] : suspects_) windows_ago = blamed.contains(name) ? 0 : windows_ago + 1;
  std::erase_if(suspects_, [](const auto& each) { return each.second > kWindowsToConfirm; });
  for (const auto& [name, machine] : health.machines) {
    if (has_slow_worker(machine)) suspects_[name] = 0;
  }
}

/// A tick takes about as long as the longest step of any machine together with the round trip that is its fault.
Lateness HealthMonitor::share_out_lateness(const ClusterHealth& health, const Blamed& blamed) const {
  const auto is_suspect = [&](const std::string& name) { return suspects_.contains(name); };
  const auto sound = std::ranges::count_if(window_->machines | std::views::keys, std::not_fn(is_suspect));
  const Duration usual_step = from_ms(usual_step_ms());
  const Duration usual_round_trip = from_ms(usual_round_trip_ms());
  const Duration allowed = from_ms(late_step_ms(health.tick_budget));
  std::vector<Duration> with_all(window_->ticks, allowed);
  std::vector<Duration> without = with_all;
  for (const SlowRoundTrip& one : window_->round_trips) {
    if (!is_suspect(one.from) && !is_suspect(one.to))
      with_all[one.tick] = without[one.tick] = std::max(without[one.tick], usual_step + one.took);
  }
  Lateness lateness{.allowed = allowed * window_->ticks};
  if (is_hidden()) return lateness;
  for (const auto& [name, sums] : window_->machines) {
    const auto delays = blamed.find(name);
    Duration* its = is_suspect(name) ? &lateness.by_suspect[name] : nullptr;
    for (u32 tick = 0; tick < sums.steps.size(); ++tick) {
      const Duration step = sums.steps[tick];
      const bool is_delayed = delays != blamed.end() && delays->second.contains(tick);
      const Duration transit = is_delayed ? delays->second.at(tick) : usual_round_trip;
      with_all[tick] = std::max(with_all[tick], step + transit);
      if (its != nullptr)
        *its += std::max(step + transit - allowed, Duration{});
      else
        without[tick] = std::max(without[tick], step * std::ssize(window_->machines) / sound + transit);
    }
  }
  for (const Duration took : with_all) lateness.total += took - allowed;
  for (const Duration took : without) lateness.without_suspects += took - allowed;
  const Duration seen = window_->ticks * (from_ms(window_->usual_gap_ms()) - health.tick_budget);
  const Duration unexplained = std::max(seen - lateness.total, Duration{});
  lateness.total += unexplained;
  lateness.without_suspects += unexplained;
  return lateness;
}

void HealthMonitor::weigh_suspects(ClusterHealth& health, const Lateness& lateness) {
  const auto has_left = [&](const auto& suspect) { return !window_->machines.contains(suspect.first); };
  if (std::ranges::any_of(recent_lateness_.by_suspect, has_left)) recent_lateness_.forget_suspects();
  recent_lateness_.append(lateness, kWindowsRemembered);
  const bool is_very_late = health.tick_interval > kVeryLateTick * health.tick_budget;
  for (auto& [name, machine] : health.machines) {
    machine.delays_most_ticks &=
        lateness.suspects_double_the_ticks() && lateness.is_among_worst(name) &&
        (is_very_late || (!machine.is_covered && recent_lateness_.is_due_to_suspects(kPartOfRecentLateness)));
  }
}

bool HealthMonitor::one_is_leaving(Instant now) const {
  return now < leaves_by_ && window_->machines.contains(leaver_);
}

bool HealthMonitor::is_hardly_missed(const std::string& name, const MachineHealth& machine) const {
  const std::size_t machines = window_->machines.size();
  return (machines >= kManyMachines && !machine.is_covered) ||
         (machines >= kDozensOfMachines && recent_lateness_.is_among_worst(name));
}

/// A replica holds nobody up while its partner covers for it. Machines leave one at a time, since the run may then be
/// on time, unless it is falling behind and would hardly be late at all without them.
bool HealthMonitor::is_better_gone(Instant now, const std::string& name, const ClusterHealth& health) const {
  const MachineHealth& machine = health.machines.at(name);
  if (machine.delays_most_ticks) return true;
  if (machine.is_covered) return false;
  if (health.is_late && machine.delays_ticks && recent_lateness_.is_due_to_suspects(kPartToLeaveTogether)) return true;
  return !one_is_leaving(now) && recent_lateness_.is_due_to_suspects(kPartOfRecentLateness) &&
         recent_lateness_.is_among_worst(name);
}

void HealthMonitor::confirm(Instant now, ClusterHealth& health) {
  std::map<std::string, BadWindows> counts;
  const bool has_late_tick = !is_hidden() && window_->longest_gap_ms() > kLateTick * in_ms(health.tick_budget);
  for (auto& [name, machine] : health.machines) {
    const bool should_go = is_better_gone(now, name, health);
    const u32 weight = !machine.delays_most_ticks ? 1 : machine.outlasts_stalls ? kWindowsToConfirm : 2;
    const auto is_confirmed = [weight](u32& count, bool bad) {
      if (bad) count += weight;
      if (!bad && count > 0) --count;
      return count >= kWindowsToConfirm && std::exchange(count, 0) > 0;
    };
    BadWindows count = bad_windows_[name];
    count.overran_a_tick |= machine.overran_a_tick;
    if (is_confirmed(count.slow, machine.symptom.has_value())) machine.verdict = Verdict::slow;
    const bool overruns = is_confirmed(count.slow_worker, has_slow_worker(machine)) && count.overran_a_tick;
    count.overran_a_tick &= count.slow_worker > 0;
    if (has_slow_worker(machine) && has_late_tick)
      count.lasting = std::min(count.lasting + 1, kWindowsOfLastingSymptom);
    if (!has_slow_worker(machine) && count.lasting > 0) --count.lasting;
    const bool lasts =
        count.lasting == kWindowsOfLastingSymptom && !one_is_leaving(now) && is_hardly_missed(name, machine);
    if (is_confirmed(count.delaying, machine.delays_ticks && should_go) || (overruns && should_go) || lasts) {
      machine.verdict = Verdict::delays_ticks;
      count.lasting = 0;
      leaver_ = name;
      leaves_by_ = now + kQuarantineTrialStep;
    }
    if (count.slow + count.slow_worker + count.delaying + count.lasting > 0) counts[name] = count;
  }
  bad_windows_ = std::move(counts);
}

}  // namespace tickgrid::protocol
