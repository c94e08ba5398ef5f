#include "protocol/coordinator/health/quarantine.hpp"

#include <fmt/format.h>

namespace tickgrid::protocol {
namespace {

constexpr double kSmallShare = 1.0 / 8;
constexpr std::size_t kMachinesPerEviction = 10;
/// If so many machines at work fail the test that a spare has failed, the slow link is probably the leader's.
constexpr std::size_t kFailuresThatAcquit = 3;

/// How many ticks' budgets a slow link spends on tiles in one tick. If its messages alone make most ticks late, ticks
/// are on time again soonest if there are few of them, each with many tiles.
constexpr double kUsualShipping = 0.25;
constexpr double kUrgentShipping = 8;
/// Each tick of an urgent hand-over pays for its messages again, so the tiles also get that many times as long as those
/// take. If the saving is held up, short ticks are no longer the aim, and the messages count as taking at least this.
constexpr Duration kLongTick = 1s;

bool may_be_the_link(SlowCause cause) { return cause == SlowCause::link || cause == SlowCause::lag; }

}  // namespace

void Quarantine::adopt(Instant now, std::span<const SlowMachine> machines) {
  for (const SlowMachine& slow : machines) impose(now, {slow.machine}, slow.cause).share = slow.share;
}

/// The quarantine of a single worker is not logged, since the next checkpoint shows again whether it can reach the
/// stores.
void Quarantine::propose(const RunMetadata& metadata, Entry& entry) const {
  std::vector<SlowMachine> machines = list();
  std::erase_if(machines, [](const SlowMachine& slow) { return slow.worker.has_value(); });
  if (machines != metadata.slow_machines) entry.metadata.emplace_back(SlowMachines{std::move(machines)});
}

void Quarantine::observe(Instant now, const ClusterHealth& health, bool may_evict) {
  probe_.set_test(health.usual_link_bytes, health.tick_budget);
  for (const auto& [name, machine] : health.machines) {
    if (machine.verdict != Verdict::none) tighten(now, name, health, may_evict && !health.too_small);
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
  sanction.lifted = false;
  sanction.until = now + sanction.wait;
  return sanction;
}

void Quarantine::tighten(Instant now, const std::string& name, const ClusterHealth& health, bool may_evict) {
  const MachineHealth& machine = health.machines.at(name);
  const Sanction* before = sanction_of({name});
  if (before != nullptr && before->share == 0) return;
  const std::optional<double> share_before = before != nullptr ? std::optional(before->share) : std::nullopt;
  Sanction& sanction = impose(now, {name}, machine.symptom.value_or(SlowCause::link));
  if (machine.verdict == Verdict::delays_ticks) sanction.share = may_evict && can_spare(name, health) ? 0 : kSmallShare;
  if (!share_before || sanction.share < *share_before) {
    effects_.warn(sanction.share == 0 ? "machine_evicted" : "machine_slow",
                  describe({name, std::nullopt, sanction.cause, sanction.share}));
  }
}

bool Quarantine::can_spare(const std::string& name, const ClusterHealth& health) const {
  std::size_t evicted = 1;
  u32 threads = health.threads - health.machines.at(name).threads;
  for (const auto& [subject, sanction] : sanctions_) {
    if (subject.worker || sanction.share > 0) continue;
    ++evicted;
    const auto draining = health.machines.find(subject.machine);
    if (draining != health.machines.end()) threads -= draining->second.threads;
  }
  return evicted * kMachinesPerEviction <= health.machines_with_workers &&
         (threads >= health.threads_needed || health.machines.at(name).delays_most_ticks);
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
  sanction.must_pass_probe = cause == SlowCause::stores_unreachable || cause == SlowCause::workers_unreachable;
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

void Quarantine::note_halt_for_memory() {
  for (auto& [subject, sanction] : sanctions_) sanction.must_pass_probe = false;
}

void Quarantine::note_no_remedy() {
  for (auto& [subject, sanction] : sanctions_) sanction.must_pass_probe &= !subject.worker;
}

bool Quarantine::is_still_cut_off(Instant now, const Subject& subject, const Sanction& sanction,
                                  const FailureDetector& detector) {
  if (!subject.worker || !sanction.must_pass_probe) return false;
  const Member& worker = detector.workers().at(*subject.worker).heartbeat.member;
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
    const auto covers = [&subject = subject](const Member& member) {
      return subject.worker ? member.id == subject.worker : member.machine == subject.machine;
    };
    const auto uses = [&](const Layout& layout) { return std::ranges::any_of(*layout.roster, covers); };
    if (sanction.share == 0 && std::ranges::any_of(schedule.layouts(), uses)) sanction.until = now + sanction.wait;
    if (now < sanction.until || is_still_cut_off(now, subject, sanction, detector)) continue;
    // A machine that is gone cannot be probed, and a slow one is better than a run that has halted for memory.
    const auto is_there = [&](const auto& worker) { return covers(worker.second.heartbeat.member); };
    const bool needs_probe = sanction.share == 0 && may_be_the_link(sanction.cause) &&
                             (!is_short_of_memory || sanction.must_pass_probe) &&
                             std::ranges::any_of(detector.workers(), is_there);
    const std::optional<bool> passed =
        needs_probe ? probe_.test(now, subject.machine, detector, LinkProbe::Presumed::slow) : true;
    if (passed == true) ease(now, subject, sanction);
    if (passed == false) sanction.until = now + kQuarantineTrialStep;
  }
  test_idle_links(now, detector, schedule);
}

void Quarantine::test_idle_links(Instant now, const FailureDetector& detector, const Schedule& schedule) {
  const auto is_settled = [&](Untested& untested) {
    const Member& worker = untested.worker;
    if (detector.heartbeat_of(worker) == nullptr) return detector.workers().contains(worker.id);
    // The ticks show how good a link is that they use, and an evicted machine is tested before it returns.
    const auto uses_link = [&](const Roster* roster) {
      return std::ranges::count(*roster, worker.machine, &Member::machine) > 0;
    };
    if (is_evicted(worker) || std::ranges::any_of(schedule.rosters(), uses_link)) return true;
    return !is_rebuilding_ && test_idle_link(now, untested, detector, *schedule.newest().roster);
  };
  for (auto at = untested_.begin(); at != untested_.end();)
    at = is_settled(at->second) ? untested_.erase(at) : std::next(at);
}

bool Quarantine::test_idle_link(Instant now, Untested& untested, const FailureDetector& detector,
                                const Roster& at_work) {
  using Step = Untested::Step;
  if (untested.step == Step::other_machine) {
    const auto other =
        std::ranges::find_if(at_work, [&](const Member& one) { return !untested.failed_too.contains(one.machine); });
    if (other == at_work.end() || untested.failed_too.size() == kFailuresThatAcquit) return true;
    const std::optional<bool> passed = test_link(now, other->machine, detector);
    if (passed == true) untested.step = Step::second_test;
    if (passed == false) untested.failed_too.insert(other->machine);
    return false;
  }
  const std::optional<bool> passed =
      probe_.test(now, untested.worker.machine, detector, LinkProbe::Presumed::sound, LinkProbe::kProbes / 2);
  if (passed != false) return passed.has_value();
  if (std::exchange(untested.step, Step::other_machine) == Step::first_test) return false;
  evict(now, untested.worker.machine, SlowCause::link);
  return true;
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
  return !is_evicted(worker) &&
         (untested == untested_.end() || untested->second.worker.incarnation != worker.incarnation);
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
