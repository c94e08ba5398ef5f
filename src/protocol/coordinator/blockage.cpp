#include "protocol/coordinator/blockage.hpp"

#include <ranges>

namespace tickgrid {
namespace {

/// Relays can take 15 s to find a way round several cut paths, and they cost no rollback.
constexpr Duration kDeadline = 25s;
/// A longer gap between heartbeats is not counted, since the worker or the leader may not have been running.
constexpr Duration kLongestBeatGap = 4 * kBeatEvery;
constexpr std::size_t kMostLosses = 10'000;

}  // namespace

Blockage::Wait Blockage::wait_of(const WorkerBeat& beat) const {
  if (beat.generation != context_.schedule().generation()) return {.for_leader = true};
  const Activity& activity = beat.activity;
  Wait wait{.received = activity.received,
            .for_stores = activity.awaits_stores && stores_can_serve(),
            .for_leader = beat.needs_load_order && !activity.awaits_stores && stores_can_serve()};
  // A neighbour that has not stepped the tick owes nothing yet.
  std::ranges::copy_if(activity.awaited_workers, std::back_inserter(wait.for_workers), [&](WorkerId id) {
    const Member* sender = member_of(id);
    const WorkerBeat* its_beat = sender != nullptr ? context_.current_beat(*sender) : nullptr;
    return its_beat != nullptr && its_beat->activity.stepped >= activity.stepped;
  });
  return wait;
}

void Blockage::hear(Instant now, const WorkerBeat& beat) {
  Wait wait = wait_of(beat);
  if (!wait.for_stores && !wait.for_leader && wait.for_workers.empty()) {
    waits_.erase(beat.member.id);
    return;
  }
  TimedWait& known = waits_[beat.member.id];
  const Duration length = known.wait == wait ? known.length + std::min(now - known.heard_at, kLongestBeatGap) : 0s;
  known = {beat.member, std::move(wait), now, length};
}

const Member* Blockage::member_of(WorkerId worker) const {
  for (const Roster* roster : context_.schedule().rosters()) {
    if (const Member* member = find_member(*roster, worker)) return member;
  }
  return nullptr;
}

bool Blockage::stores_can_serve() const {
  const auto serves = [&](StoreId store) { return context_.roll.is_prompt(store); };
  const std::optional<Manifest>& saved = context_.books().saved;
  return saved && std::ranges::all_of(saved->chunks, [&](const CheckpointChunk& chunk) {
           return chunk.ref.size == 0 || std::ranges::any_of(chunk.ref.stores, serves);
         });
}

std::optional<Blockage::Verdict> Blockage::judge() const {
  const auto is_overdue = [](const TimedWait& timed) { return timed.length >= kDeadline; };
  if (std::ranges::none_of(waits_ | std::views::values, is_overdue)) return std::nullopt;
  std::optional<Verdict> verdict = judge_waiters(&Wait::for_leader, SlowCause::leader_unheard);
  if (!verdict) verdict = judge_waiters(&Wait::for_stores, SlowCause::stores_unreachable);
  if (!verdict) verdict = judge_neighbours();
  // A bad link is usually the whole machine's, and its spares would only block the next generation.
  if (verdict) verdict->remedies.insert(verdict->remedies.begin(), whole_machines_of(verdict->remedies.front()));
  return verdict;
}

std::optional<Blockage::Verdict> Blockage::judge_waiters(bool Wait::*waits, SlowCause cause) const {
  Roster stuck;
  for (const TimedWait& timed : waits_ | std::views::values) {
    if (timed.wait.*waits && timed.length >= kDeadline / 2) stuck.push_back(timed.worker);
  }
  // If most of all the workers get no answer, spares included, the fault is more likely at the other end.
  if (stuck.empty() || 2 * stuck.size() > context_.roll.workers().size()) return std::nullopt;
  return Verdict{cause, {std::move(stuck)}};
}

/// A silent path is the fault of the end that has more of them. With as many at each end, either may be at fault.
std::optional<Blockage::Verdict> Blockage::judge_neighbours() const {
  std::map<std::string, u32> by_machine;
  std::map<WorkerId, u32> by_worker;
  Roster ends;
  for (const TimedWait& timed : waits_ | std::views::values) {
    if (timed.length < kDeadline / 2) continue;
    for (const WorkerId id : timed.wait.for_workers) {
      const Member* sender = member_of(id);
      if (sender == nullptr) continue;
      for (const Member* end : {sender, &timed.worker}) {
        ++by_machine[end->machine];
        if (++by_worker[end->id] == 1) ends.push_back(*end);
      }
    }
  }
  if (ends.empty()) return std::nullopt;
  const auto evidence = [&](const Member& end) { return std::pair(by_machine[end.machine], by_worker[end.id]); };
  const auto most = evidence(std::ranges::max(ends, {}, evidence));
  std::erase_if(ends, [&](const Member& end) { return evidence(end) < most; });
  return Verdict{SlowCause::workers_unreachable, {ends, {ends.front()}}};
}

void Blockage::note_losses() {
  const Tick saved = context_.state().saved_tick();
  if (std::exchange(losses_saved_tick_, saved) != saved || losses_.size() > kMostLosses) losses_.clear();
  for (const Roster* roster : context_.schedule().rosters()) {
    for (const Member& member : *roster) {
      if (context_.roll.is_dead(member)) losses_[member.incarnation].insert(context_.schedule().generation());
    }
  }
}

bool Blockage::catch_flapping(const Member& worker) {
  const auto lost = losses_.find(worker.incarnation);
  if (lost == losses_.end() || lost->second.size() < 2) return false;
  lost->second.erase(lost->second.begin(), std::prev(lost->second.end()));
  return true;
}

Roster Blockage::whole_machines_of(const Roster& workers) const {
  Roster all;
  for (const auto& heard : context_.roll.workers() | std::views::values) {
    const Member& member = heard.beat.member;
    if (std::ranges::count(workers, member.machine, &Member::machine) > 0) all.push_back(member);
  }
  return all.empty() ? workers : all;
}

}  // namespace tickgrid
