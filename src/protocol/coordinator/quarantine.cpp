#include "protocol/coordinator/quarantine.hpp"

#include <fmt/format.h>

namespace tickgrid {
namespace {

/// Each trial that fails delays some ticks or a checkpoint, and moves tiles there and back.
constexpr Duration kFirstWait = 20s;
constexpr Duration kLongestWait = 320s;
/// Each further step back needs this long without the symptom, which is time for a checkpoint or two.
constexpr Duration kTrialStep = 10s;

/// A machine that delays ticks even with this share is evicted.
constexpr double kSmallShare = 0.25;
/// One that cannot be evicted goes on down to this, and one that was evicted returns with it.
constexpr double kLeastShare = 1.0 / 16;
constexpr std::size_t kMachinesPerEviction = 10;

/// These are in ticks' budgets. If a link needs most of the budget for messages alone, ticks are late anyway, and they
/// are on time soonest if there are few of them, each with many tiles. Otherwise tiles get what the messages leave.
constexpr double kSaturatedLink = 0.8;
constexpr double kUrgentShipping = 8;
constexpr double kGentleLoad = 0.6;
constexpr double kLeastShipping = 0.25;
/// Ticks that are this long show that the link has become slower than it was.
constexpr double kOverlongTick = 2 * kUrgentShipping;
/// Moves are sealed some ticks ahead, so a relief takes up to this many windows to show.
constexpr u32 kWindowsToBegin = 4;

}  // namespace

void Quarantine::observe(Instant now, const ClusterHealth& health, bool may_evict) {
  may_evict &= !health.too_small;
  for (const auto& [name, machine] : health.machines) {
    if (machine.verdict != Verdict::none) tighten(now, name, health, may_evict);
  }
  for (auto& [subject, sanction] : sanctions_) {
    if (subject.worker || sanction.lifted) continue;
    if (sanction.evicted && !may_evict) ease(now, subject, sanction);
    const auto machine = health.machines.find(subject.machine);
    const bool seen = machine != health.machines.end();
    if (seen && machine->second.symptom == sanction.cause)
      sanction.until = now + (sanction.on_trial ? kTrialStep : sanction.wait);
    if (seen && machine->second.workers > 0 && sanction.cause == SlowCause::link)
      follow_relief(subject.machine, health, may_evict);
    else
      sanction.relief.phase = Relief::Phase::none;
  }
}

Quarantine::Sanction& Quarantine::impose(Instant now, const Subject& subject, SlowCause cause) {
  Sanction& sanction = sanctions_[subject];
  if (std::exchange(sanction.on_trial, false)) sanction.wait = std::clamp(2 * sanction.wait, kFirstWait, kLongestWait);
  sanction.cause = cause;
  sanction.lifted = false;
  sanction.until = now + sanction.wait;
  return sanction;
}

void Quarantine::tighten(Instant now, const std::string& name, const ClusterHealth& health, bool may_evict) {
  const MachineHealth& machine = health.machines.at(name);
  const bool delays_ticks = machine.verdict == Verdict::delays_ticks;
  const bool is_new = sanction_of({name}) == nullptr;
  Sanction& sanction = sanctions_[{name}];
  if (sanction.relief.phase == Relief::Phase::urgent) {
    sanction.relief.link_stayed_slow |= machine.symptom == SlowCause::link;
    return;
  }
  // While a machine gives up load, it is too early to say that this has not helped.
  if (sanction.evicted || (sanction.share < 1 && (!delays_ticks || machine.shedding))) return;

  impose(now, {name}, machine.symptom.value_or(sanction.cause));
  const double share_before = sanction.share;
  if (delays_ticks) {
    const bool slow_link = sanction.cause == SlowCause::link;
    const double budget_bytes = machine.link_bytes_per_ms * in_ms(health.tick_budget);
    sanction.relief = {};
    if (slow_link && sanction.share > kSmallShare && machine.message_bytes_per_tick > kSaturatedLink * budget_bytes)
      sanction.relief = {Relief::Phase::urgent, kWindowsToBegin};
    if (sanction.share > kSmallShare)
      sanction.share = slow_link ? kSmallShare : sanction.share / 2;
    else if (!may_evict || !try_to_evict(name, health))
      sanction.share = std::max(sanction.share / 2, kLeastShare);
  }
  if (!sanction.evicted && (is_new || sanction.share < share_before))
    effects_.warn("machine_slow", describe(view_of({name}, sanction)));
}

bool Quarantine::try_to_evict(const std::string& name, const ClusterHealth& health) {
  std::size_t evicted = 1;
  u32 threads = health.threads - health.machines.at(name).threads;
  for (const auto& [subject, sanction] : sanctions_) {
    if (subject.worker || !sanction.evicted) continue;
    ++evicted;
    const auto draining = health.machines.find(subject.machine);
    if (draining != health.machines.end()) threads -= draining->second.threads;
  }
  if (evicted * kMachinesPerEviction > health.machines_with_workers || threads < health.threads_needed) return false;
  Sanction& sanction = sanctions_.at({name});
  sanction.evicted = true;
  sanction.share = kLeastShare;
  effects_.warn("machine_evicted", describe(view_of({name}, sanction)));
  return true;
}

void Quarantine::follow_relief(const std::string& name, const ClusterHealth& health, bool may_evict) {
  using Phase = Relief::Phase;
  const MachineHealth& machine = health.machines.at(name);
  Relief& relief = sanctions_.at({name}).relief;
  if (relief.phase == Phase::urgent) relief.idle_windows_left = machine.shedding ? 1 : relief.idle_windows_left - 1;
  // A link that could not carry a full share's messages would spend seconds on each checkpoint of a small share.
  if (relief.phase == Phase::urgent && relief.idle_windows_left == 0)
    relief.phase = relief.link_stayed_slow && may_evict && try_to_evict(name, health) ? Phase::draining : Phase::none;

  const bool slower = health.tick_interval > kOverlongTick * health.tick_budget && machine.link_bytes_per_ms > 0;
  if (slower || machine.link_bytes_per_ms > relief.link_bytes_per_ms)
    relief.link_bytes_per_ms = machine.link_bytes_per_ms;
  const double budget_bytes = relief.link_bytes_per_ms * in_ms(health.tick_budget);
  const double left_bytes =
      std::max(kGentleLoad * budget_bytes - machine.message_bytes_per_tick, kLeastShipping * budget_bytes);
  relief.slice_bytes =
      u64(relief.phase == Phase::urgent ? kUrgentShipping * budget_bytes : left_bytes) / machine.workers;
}

void Quarantine::add_unable_to_save(Instant now, const Member& worker) {
  if (is_unable_to_save(worker)) return;
  const Subject subject{worker.machine, worker.id};
  Sanction& sanction = impose(now, subject, SlowCause::stores_unreachable);
  sanction.evicted = true;
  sanction.share = kSmallShare;
  sanction.incarnation = worker.incarnation;
  effects_.warn("worker_evicted", describe(view_of(subject, sanction)));
}

void Quarantine::note_saved(WorkerId worker) {
  std::erase_if(sanctions_, [&](const auto& each) { return each.first.worker == worker; });
}

void Quarantine::review(Instant now, const Roll& roll, const Schedule& schedule) {
  std::erase_if(sanctions_, [&](const auto& each) {
    const auto& [subject, sanction] = each;
    const bool died = subject.worker && roll.beat_of({*subject.worker, sanction.incarnation}) == nullptr;
    return died || (sanction.lifted && now >= sanction.until);
  });
  for (auto& [subject, sanction] : sanctions_) {
    const auto covers = [&subject = subject](const Member& member) {
      return subject.worker ? member.id == subject.worker : member.machine == subject.machine;
    };
    const auto uses = [&](const Layout& layout) { return std::ranges::any_of(*layout.roster, covers); };
    if (sanction.evicted && std::ranges::any_of(schedule.layouts(), uses)) sanction.until = now + sanction.wait;
    if (now >= sanction.until) ease(now, subject, sanction);
  }
}

void Quarantine::ease(Instant now, const Subject& subject, Sanction& sanction) {
  sanction.on_trial = true;
  sanction.relief.phase = Relief::Phase::none;
  if (!std::exchange(sanction.evicted, false)) sanction.share = std::min(2 * sanction.share, 1.0);
  sanction.lifted = sanction.share == 1;
  sanction.until = now + (sanction.lifted ? kLongestWait : kTrialStep);
  effects_.info("quarantine_eased",
                fmt::format("{} is tried with {:.0f}% of its share",
                            subject.worker ? fmt::format("worker {}", raw(*subject.worker)) : subject.machine,
                            100 * sanction.share));
}

const Quarantine::Sanction* Quarantine::sanction_of(const Subject& subject) const {
  const auto found = sanctions_.find(subject);
  return found != sanctions_.end() && !found->second.lifted ? &found->second : nullptr;
}

bool Quarantine::is_unable_to_save(const Member& worker) const {
  const Sanction* sanction = sanction_of({worker.machine, worker.id});
  return sanction != nullptr && sanction->evicted;
}

bool Quarantine::is_evicted(const Member& worker) const {
  const Sanction* sanction = sanction_of({worker.machine});
  return (sanction != nullptr && sanction->evicted) || is_unable_to_save(worker);
}

bool Quarantine::is_relieving_a_link() const {
  return std::ranges::any_of(sanctions_,
                             [](const auto& each) { return each.second.relief.phase != Relief::Phase::none; });
}

void Quarantine::restrict(const Member& worker, WorkerCapacity& capacity) const {
  for (const Sanction* sanction : {sanction_of({worker.machine}), sanction_of({worker.machine, worker.id})}) {
    if (sanction == nullptr) continue;
    capacity.leaving |= sanction->evicted;
    capacity.share = std::min(capacity.share, sanction->share);
    if (sanction->relief.slice_bytes == 0) continue;
    capacity.slice_bytes = sanction->relief.slice_bytes;
    capacity.slow_link = true;
  }
}

SlowMachine Quarantine::view_of(const Subject& subject, const Sanction& sanction) {
  return {subject.machine, subject.worker, sanction.cause, sanction.evicted ? 0 : sanction.share};
}

std::vector<SlowMachine> Quarantine::list() const {
  std::vector<SlowMachine> slow;
  for (const auto& [subject, sanction] : sanctions_) {
    if (!sanction.lifted) slow.push_back(view_of(subject, sanction));
  }
  return slow;
}

std::string describe(const SlowMachine& slow) {
  constexpr std::array kSymptoms{"has a slow link", "has a slow disk", "is losing processor time",
                                 "could not reach the stores"};
  const std::string who = slow.worker ? fmt::format("worker {}", raw(*slow.worker)) : "machine " + slow.machine;
  const std::string remedy = slow.share == 0  ? "is evicted for a while"
                             : slow.share < 1 ? fmt::format("gets {:.0f}% of its share of the work", 100 * slow.share)
                                              : "gets no checkpoints to store";
  return fmt::format("{} {}, and {}", who, kSymptoms.at(raw(slow.cause)), remedy);
}

}  // namespace tickgrid
