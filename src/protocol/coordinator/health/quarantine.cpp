#include "protocol/coordinator/health/quarantine.hpp"

#include <fmt/format.h>

#include "protocol/timing/storage.hpp"

namespace tickgrid::protocol {
namespace {

constexpr double kSmallShare = 1.0 / 8;
constexpr std::size_t kMachinesPerEviction = 10;

/// How many ticks' budgets a slow link spends on tiles in one tick. If its messages alone make most ticks late, ticks
/// are on time again soonest if there are few of them, each with many tiles.
constexpr double kUsualShipping = 0.25;
constexpr double kUrgentShipping = 8;
/// Each tick of an urgent hand-over pays for its messages again, so the tiles also get that many times as long as those
/// take. If the saving is held up, short ticks are no longer the aim, and the messages count as taking at least this.
constexpr Duration kLongTick = 1s;

bool may_be_the_link(SlowCause cause) { return cause == SlowCause::link || cause == SlowCause::lag; }

bool is_cut_path(SlowCause cause) {
  return cause == SlowCause::stores_unreachable || cause == SlowCause::workers_unreachable;
}

}  // namespace

void Quarantine::adopt(Instant now, std::span<const SlowMachine> machines, const FailureDetector& detector) {
  for (const SlowMachine& slow : machines) {
    // A process that has heard no leader is not the one that was evicted.
    const auto heard = slow.worker ? detector.workers().find(*slow.worker) : detector.workers().end();
    if (slow.worker && (heard == detector.workers().end() || heard->second.heartbeat.term == Term{})) continue;
    Sanction& sanction = impose(now, {slow.machine, slow.worker}, slow.cause);
    sanction.share = slow.share;
    if (!slow.worker) continue;
    sanction.incarnation = heard->second.heartbeat.member.incarnation;
    sanction.must_pass_probe = slow.share == 0 && is_cut_path(slow.cause);
  }
}

void Quarantine::propose(const RunMetadata& metadata, Entry& entry) const {
  std::vector<SlowMachine> machines = list();
  if (machines != metadata.slow_machines) entry.metadata.emplace_back(SlowMachines{std::move(machines)});
}

void Quarantine::observe(Instant now, const ClusterHealth& health, bool may_evict) {
  probe_.set_test(health.usual_link_bytes, health.tick_budget);
  for (const auto& [name, machine] : health.machines) {
    if (machine.verdict != Verdict::none) tighten(now, name, machine, health, may_evict);
  }
  for (auto& [subject, sanction] : sanctions_) {
    if (subject.worker || sanction.lifted) continue;
    // A slow link delays every tick, so it is of no help even to a cluster that is too small.
    const bool is_wanted = !may_evict || (health.too_small && !may_be_the_link(sanction.cause));
    if (sanction.share == 0 && is_wanted && !sanction.must_pass_probe) ease(now, subject, sanction);
    const auto machine = health.machines.find(subject.machine);
    if (machine == health.machines.end()) continue;
    if (machine->second.symptom == sanction.cause)
      sanction.until = now + (sanction.on_trial ? kQuarantineTrialStep : sanction.wait);
    if (machine->second.workers > 0 && sanction.cause == SlowCause::link)
      size_slices(now, sanction, machine->second, health);
  }
}

Quarantine::Sanction& Quarantine::impose(Instant now, const Subject& subject, SlowCause cause) {
  Sanction& sanction = sanctions_[subject];
  if (std::exchange(sanction.on_trial, false))
    sanction.wait = std::clamp(2 * sanction.wait, kFirstQuarantine, kLongestQuarantine);
  sanction.cause = cause;
  sanction.lifted = sanction.link_has_passed = false;
  sanction.until = now + sanction.wait;
  return sanction;
}

void Quarantine::add_failed_link(Instant now, const std::string& name, Verdict verdict, const ClusterHealth& health,
                                 bool may_evict) {
  // A host that stalls makes probes late too. Such a machine leaves by ordinary moves, which cost the others least.
  if (health.machines.contains(name) && health.machines.at(name).has_stalling_host) return;
  tighten(now, name, {.symptom = SlowCause::link, .delays_most_ticks = true, .verdict = verdict}, health, may_evict);
  Sanction& sanction = sanctions_.at({name});
  sanction.has_failed_test = true;
  if (sanction.share == 1) return;
  sanction.cause = SlowCause::link;
  sanction.urgent = true;
  // Until some ticks have shown the link's speed, its slices are the smallest.
  sanction.slice_bytes = std::max<u64>(sanction.slice_bytes, 1);
}

std::optional<bool> Quarantine::test_link(Instant now, const std::string& machine, const FailureDetector& detector) {
  using enum LinkProbe::Presumed;
  // Its symptoms have outlasted any stall already, and ticks are late for as long as the test takes.
  const bool is_accused = std::ranges::count(slow_links(), machine) > 0 && !has_failed_test(machine);
  const std::optional<bool> passed = probe_.test(now, machine, detector, is_accused ? slow_or_busy : sound);
  if (passed == false && sanction_of({machine}) != nullptr) sanctions_.at({machine}).has_failed_test = true;
  return passed;
}

bool Quarantine::has_failed_test(const std::string& machine) const {
  const Sanction* sanction = sanction_of({machine});
  return sanction != nullptr && sanction->has_failed_test;
}

void Quarantine::tighten(Instant now, const std::string& name, const MachineHealth& machine,
                         const ClusterHealth& health, bool may_evict) {
  const Sanction* before = sanction_of({name});
  if (before != nullptr && before->share == 0) return;
  const std::optional<double> share_before = before != nullptr ? std::optional(before->share) : std::nullopt;
  Sanction& sanction = impose(now, {name}, machine.symptom.value_or(SlowCause::link));
  if (machine.verdict == Verdict::delays_ticks)
    sanction.share = may_evict && !health.too_small && can_spare(machine, health) ? 0 : kSmallShare;
  if (!share_before || sanction.share < *share_before) {
    effects_.warn(sanction.share == 0 ? "machine_evicted" : "machine_slow",
                  describe({name, std::nullopt, sanction.cause, sanction.share}));
  }
}

bool Quarantine::can_spare(const MachineHealth& machine, const ClusterHealth& health) const {
  std::size_t evicted = 1;
  u32 threads = health.threads - machine.threads;
  for (const auto& [subject, sanction] : sanctions_) {
    if (subject.worker || sanction.share > 0) continue;
    ++evicted;
    const auto draining = health.machines.find(subject.machine);
    if (draining != health.machines.end()) threads -= draining->second.threads;
  }
  return evicted * kMachinesPerEviction <= health.machines_with_workers &&
         (threads >= health.threads_needed || machine.delays_most_ticks);
}

void Quarantine::size_slices(Instant now, Sanction& sanction, const MachineHealth& machine,
                             const ClusterHealth& health) {
  // Urgent slices keep the ticks late themselves, so the urgency lasts until the tiles have left.
  sanction.urgent = sanction.share < 1 && health.is_late && (sanction.urgent || machine.delays_most_ticks);
  const bool holds_up_saving = now < sanction.hurried_until;
  sanction.urgent |= holds_up_saving;
  // A window gives only a lower bound on the speed, unless its ticks were longer than any slice should make them.
  const bool has_slowed =
      machine.link_bytes_per_ms > 0 && health.tick_interval > 2 * kUrgentShipping * health.tick_budget;
  if (has_slowed || machine.link_bytes_per_ms > sanction.link_bytes_per_ms)
    sanction.link_bytes_per_ms = machine.link_bytes_per_ms;
  const bool delays_ticks = sanction.urgent || (sanction.share < 1 && health.is_late);
  sanction.message_time = delays_ticks ? std::min(sanction.message_time, health.tick_interval) : Duration::max();
  double shipping_ms = (sanction.urgent ? kUrgentShipping : kUsualShipping) * in_ms(health.tick_budget);
  if (sanction.urgent) shipping_ms = std::max(shipping_ms, kUrgentShipping * in_ms(sanction.message_time));
  if (holds_up_saving) shipping_ms = std::max(shipping_ms, kUrgentShipping * in_ms(kLongTick));
  // A fire can outgrow small slices, so a machine whose own steps make the ticks late gets ordinary ones.
  const bool is_overloaded = !sanction.urgent && machine.mean_step > health.tick_budget;
  sanction.slice_bytes = is_overloaded ? 0 : u64(sanction.link_bytes_per_ms * shipping_ms) / machine.workers;
}

void Quarantine::add_unable_to_save(Instant now, const Member& worker, SlowCause cause) {
  if (is_unable_to_save(worker)) return;
  Sanction& sanction = impose(now, {worker.machine, worker.id}, cause);
  sanction.share = 0;
  sanction.incarnation = worker.incarnation;
  sanction.must_pass_probe = is_cut_path(cause);
  effects_.warn("worker_evicted", describe({worker.machine, worker.id, sanction.cause, 0}));
}

Quarantine::Sanction& Quarantine::evict(Instant now, const std::string& machine, SlowCause cause) {
  Sanction& sanction = impose(now, {machine}, cause);
  if (std::exchange(sanction.share, 0) > 0)
    effects_.warn("machine_evicted", describe({machine, std::nullopt, cause, 0}));
  return sanction;
}

void Quarantine::add_too_slow_to_save(Instant now, const std::string& machine) {
  Sanction& sanction = evict(now, machine, SlowCause::link);
  sanction.hurried_until = sanction.until;
  sanction.urgent = sanction.must_pass_probe = true;
}

void Quarantine::add_laggard(Instant now, const Member& worker) { evict(now, worker.machine, SlowCause::lag); }

void Quarantine::note_saved(WorkerId worker) {
  std::erase_if(sanctions_, [&](const auto& each) {
    return each.first.worker == worker && each.second.cause == SlowCause::stores_unreachable;
  });
}

void Quarantine::note_replay_progress(Instant now) {
  for (auto& [subject, sanction] : sanctions_) {
    if (sanction.cause == SlowCause::stores_unreachable && sanction.share == 0)
      sanction.until = std::max(sanction.until, now + kQuarantineTrialStep);
  }
}

void Quarantine::note_arrears(Instant now) {
  for (auto& [subject, sanction] : sanctions_) {
    if (sanction.cause == SlowCause::link && !sanction.lifted)
      sanction.until = std::max(sanction.until, now + kQuarantineTrialStep);
  }
}

void Quarantine::note_rest(Duration passed) {
  for (auto& [subject, sanction] : sanctions_) sanction.until += passed;
}

void Quarantine::note_halt_for_memory() {
  for (auto& [subject, sanction] : sanctions_) sanction.must_pass_probe = false;
}

void Quarantine::note_no_remedy() {
  for (auto& [subject, sanction] : sanctions_) sanction.must_pass_probe &= !subject.worker;
}

/// A machine for which the run has waited may have been cut off, which its link to the leader does not show.
bool Quarantine::is_still_cut_off(Instant now, const Subject& subject, const Sanction& sanction,
                                  const FailureDetector& detector) {
  const auto is_there = [&](const auto& heard) { return subject.covers(heard.second.heartbeat.member); };
  const auto heard = std::ranges::find_if(detector.workers(), is_there);
  if (!sanction.must_pass_probe || heard == detector.workers().end()) return false;
  const Member& worker = heard->second.heartbeat.member;
  const auto is_out = [&](const Member& other) { return is_evicted(other); };
  const PathTests::Reach reach = sanction.cause == SlowCause::stores_unreachable
                                     ? paths_.to_stores(now, worker, detector)
                                     : paths_.to_workers(now, worker, detector, is_out);
  return reach != PathTests::Reach::some;
}

void Quarantine::review(Instant now, const FailureDetector& detector, const Schedule& schedule,
                        bool is_short_of_memory) {
  std::erase_if(sanctions_, [&](const auto& each) {
    const auto& [subject, sanction] = each;
    const bool is_away = subject.worker && detector.heartbeat_of({*subject.worker, sanction.incarnation}) == nullptr;
    // A worker that keeps falling silent must still serve its wait, unless a new process has taken its place.
    const bool may_return = is_away && sanction.cause == SlowCause::silences && now < sanction.until &&
                            !detector.workers().contains(*subject.worker);
    const bool died = is_away && !may_return;
    return died || (sanction.lifted && now >= sanction.until);
  });
  for (auto& [subject, sanction] : sanctions_) {
    const auto covers = [&subject = subject](const Member& member) { return subject.covers(member); };
    const auto uses = [&](const Layout& layout) { return std::ranges::any_of(*layout.roster, covers); };
    if (sanction.share == 0 && std::ranges::any_of(schedule.layouts(), uses)) sanction.until = now + sanction.wait;
    if (now < sanction.until) continue;
    // A machine that is gone cannot be probed, and a slow one is better than a run that has halted for memory.
    const auto is_there = [&](const auto& worker) { return covers(worker.second.heartbeat.member); };
    const bool needs_probe = !sanction.link_has_passed && sanction.share == 0 && may_be_the_link(sanction.cause) &&
                             (!is_short_of_memory || sanction.must_pass_probe) &&
                             std::ranges::any_of(detector.workers(), is_there);
    using enum LinkProbe::Presumed;
    const LinkProbe::Presumed presumed = sanction.cause == SlowCause::lag ? slow_or_busy : slow;
    const std::optional<bool> passed = needs_probe ? probe_.test(now, subject.machine, detector, presumed) : true;
    if (passed == false) sanction.until = now + kQuarantineTrialStep;
    sanction.link_has_passed = passed == true;
    if (passed == true && !is_still_cut_off(now, subject, sanction, detector)) ease(now, subject, sanction);
  }
  test_idle_links(now, detector, schedule);
}

void Quarantine::test_idle_links(Instant now, const FailureDetector& detector, const Schedule& schedule) {
  const auto is_settled = [&](const Member& worker) {
    if (detector.heartbeat_of(worker) == nullptr) return detector.workers().contains(worker.id);
    // The ticks show how good a link is that they use, and an evicted machine is tested before it returns.
    const auto uses_link = [&](const Roster* roster) {
      return std::ranges::count(*roster, worker.machine, &Member::machine) > 0;
    };
    if (is_evicted(worker) || std::ranges::any_of(schedule.rosters(), uses_link)) return true;
    const std::optional<bool> passed = is_rebuilding_ ? std::nullopt : test_link(now, worker.machine, detector);
    if (passed == false) evict(now, worker.machine, SlowCause::link);
    return passed.has_value();
  };
  for (auto at = untested_.begin(); at != untested_.end();)
    at = is_settled(at->second) ? untested_.erase(at) : std::next(at);
}

void Quarantine::ease(Instant now, const Subject& subject, Sanction& sanction) {
  const double share = std::clamp(2 * sanction.share, kSmallShare, 1.0);
  sanction = {.cause = sanction.cause,
              .share = share,
              .lifted = share == 1,
              .wait = sanction.wait,
              .until = now + (share == 1 ? kLongestQuarantine : kQuarantineTrialStep),
              .incarnation = sanction.incarnation};
  effects_.info(
      "quarantine_eased",
      fmt::format("{} is tried with {:.0f}% of its share",
                  subject.worker ? fmt::format("worker {}", raw(*subject.worker)) : subject.machine, 100 * share));
}

const Quarantine::Sanction* Quarantine::sanction_of(const Subject& subject) const {
  const auto found = sanctions_.find(subject);
  return found != sanctions_.end() && !found->second.lifted ? &found->second : nullptr;
}

bool Quarantine::is_unable_to_save(const Member& worker) const {
  const Sanction* sanction = sanction_of({worker.machine, worker.id});
  return sanction != nullptr && sanction->share == 0;
}

bool Quarantine::is_evicted(const Member& worker) const {
  const Sanction* sanction = sanction_of({worker.machine});
  return (sanction != nullptr && sanction->share == 0) || is_unable_to_save(worker);
}

bool Quarantine::may_take_tiles(const Member& worker) const {
  const auto untested = untested_.find(worker.id);
  return !is_evicted(worker) && (untested == untested_.end() || untested->second.incarnation != worker.incarnation);
}

bool Quarantine::doubts_link_of(const std::string& machine) const {
  const auto found = sanctions_.find({machine});
  return found != sanctions_.end() && found->second.cause == SlowCause::link;
}

std::vector<std::string> Quarantine::slow_links() const {
  std::vector<std::string> machines;
  for (const auto& [subject, sanction] : sanctions_) {
    if (sanction.cause == SlowCause::link && sanction.share == 0 && sanction.urgent)
      machines.push_back(subject.machine);
  }
  return machines;
}

double Quarantine::share_of(const Member& worker) const {
  double share = 1;
  for (const Sanction* sanction : {sanction_of({worker.machine}), sanction_of({worker.machine, worker.id})}) {
    if (sanction != nullptr) share = std::clamp(sanction->share, kSmallShare, share);
  }
  return share;
}

void Quarantine::restrict(const Member& worker, partition::WorkerCapacity& capacity) const {
  capacity.leaving |= is_evicted(worker);
  capacity.share = std::min(capacity.share, share_of(worker));
  // A machine that keeps its whole share must be able to shed load as fast as any other.
  const Sanction* sanction = sanction_of({worker.machine});
  if (sanction == nullptr || sanction->share == 1 || sanction->slice_bytes == 0) return;
  capacity.slice_bytes = sanction->urgent && is_rebuilding_ ? 0 : sanction->slice_bytes;
  capacity.slow_link = true;
}

std::vector<SlowMachine> Quarantine::list() const {
  std::vector<SlowMachine> slow;
  for (const auto& [subject, sanction] : sanctions_) {
    if (!sanction.lifted) slow.push_back({subject.machine, subject.worker, sanction.cause, sanction.share});
  }
  return slow;
}

std::string describe(const SlowMachine& slow) {
  constexpr std::array kSymptoms{"has a slow link",
                                 "has a slow disk",
                                 "is losing processor time",
                                 "could not reach the stores",
                                 "was cut off from other workers",
                                 "kept falling silent",
                                 "did not hear the leader",
                                 "could not get its reports to the leader",
                                 "has a slow member of etcd",
                                 "could not keep up with its partners"};
  const std::string who = slow.worker ? fmt::format("worker {}", raw(*slow.worker)) : "machine " + slow.machine;
  const std::string remedy = slow.share == 0  ? "is evicted for a while"
                             : slow.share < 1 ? fmt::format("gets {:.0f}% of its share of the work", 100 * slow.share)
                                              : "gets no checkpoints to store";
  return fmt::format("{} {}, and {}", who, kSymptoms.at(raw(slow.cause)), remedy);
}

}  // namespace tickgrid::protocol
