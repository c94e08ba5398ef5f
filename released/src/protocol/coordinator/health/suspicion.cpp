#include "protocol/coordinator/health/suspicion.hpp"

#include <fmt/format.h>

#include "protocol/tree.hpp"

namespace tickgrid::protocol {
namespace {

constexpr int kSuspicionsThatLast = 5;

}  // namespace

bool Suspicion::has_answered(const Member& worker) const {
  const auto asked = asked_at_.find(worker.incarnation);
  return asked != asked_at_.end() && context_.detector.heartbeat_of(worker) != nullptr &&
         context_.detector.workers().at(worker.id).at > asked->second;
}

std::vector<const Member*> Suspicion::awaited_workers(const Roster& helpers) const {
  const Tick next = publisher_.tick() + 1;
  const Layout& layout = context_.schedule().layout_at(next);
  std::set<WorkerId> awaited;
  for (const Member& helper : helpers) awaited.insert(helper.id);
  const std::vector<const ReplicaSet*> heads = top_of_tree(*layout.shards, context_.options.ids_per_machine);
  for (const Member* missing : publisher_.reports().missing_replicas(next)) {
    if (std::ranges::count(heads, missing->shard, &ReplicaSet::shard) > 0) awaited.insert(missing->id);
  }
  // A worker that has left the roster may still owe the frames of its last tick.
  std::map<WorkerId, const Member*> members;
  for (const Roster* roster : context_.schedule().rosters()) {
    for (const Member& member : *roster) members[member.id] = &member;
  }
  for (const auto& [id, member] : members) {
    // Only its own answer clears a suspect. Those who wait for it are asked again, and may all be slow to answer.
    if (suspects(*member) && !has_answered(*member)) awaited.insert(id);
    const WorkerHeartbeat* heartbeat = has_answered(*member) ? context_.current_heartbeat(*member) : nullptr;
    if (heartbeat == nullptr) continue;
    awaited.insert(heartbeat->activity.awaited_workers.begin(), heartbeat->activity.awaited_workers.end());
    awaited.insert(heartbeat->activity.awaited_reporters.begin(), heartbeat->activity.awaited_reporters.end());
  }
  std::set<std::string_view> machines;
  for (const auto& [id, member] : members) {
    if (awaited.contains(id)) machines.insert(member->machine);
  }
  std::vector<const Member*> workers;
  for (const auto& [id, member] : members) {
    if (machines.contains(member->machine)) workers.push_back(member);
  }
  return workers;
}

Instant Suspicion::review(Instant now, const Roster& helpers) {
  const bool is_sealed = publisher_.tick() < context_.rest_tick();
  if (std::exchange(since_, publisher_.published_at()) != publisher_.published_at() || !is_sealed) {
    asked_at_.clear();
    suspects_.clear();
    suspicions_.clear();
  }
  if (!is_sealed) return kNever;
  const Instant overdue_at = since_ + std::max(context_.options.period, publisher_.interval()) + kAskOverdueAfter;
  if (now < overdue_at) return overdue_at;

  Instant next = kNever;
  const std::vector<const Member*> awaited = awaited_workers(helpers);
  const std::set<Incarnation> before = std::exchange(suspects_, {});
  for (const Member* worker : awaited) {
    const auto [asked, is_new] = asked_at_.try_emplace(worker->incarnation, now);
    if (is_new || (has_answered(*worker) && now - asked->second >= kHeartbeatInterval)) {
      asked->second = now;
      context_.effects.send(worker->address, Lane::control, HeartbeatRequest{.is_direct = true});
    }
    if (has_answered(*worker)) continue;
    if (now < asked->second + kSuspectAfter) {
      next = std::min(next, asked->second + kSuspectAfter);
      continue;
    }
    suspects_.insert(worker->incarnation);
    if (before.contains(worker->incarnation)) continue;
    if (std::ranges::count(suspicions_, worker->incarnation, &Member::incarnation) < kSuspicionsThatLast)
      suspicions_.push_back(*worker);
    context_.effects.debug("worker_suspected", fmt::format("worker {} does not answer", raw(worker->id)));
  }
  keep_repeated_suspects();
  return next;
}

/// A worker that always answers just before its rebuild is done could hold the tick up for long. If most are like that,
/// or one has been replaced in vain, the cluster may only be busy.
void Suspicion::keep_repeated_suspects() {
  std::map<Incarnation, int> counts;
  for (const Member& worker : suspicions_) {
    if (!context_.is_needed(worker)) return;
    ++counts[worker.incarnation];
  }
  if (2 * counts.size() > context_.schedule().newest().roster->size()) return;
  for (const auto& [worker, count] : counts) {
    if (count == kSuspicionsThatLast) suspects_.insert(worker);
  }
}

}  // namespace tickgrid::protocol
