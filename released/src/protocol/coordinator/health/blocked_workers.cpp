#include "protocol/coordinator/health/blocked_workers.hpp"

#include <ranges>

#include "base/backoff.hpp"
#include "protocol/transfer/bulk_window.hpp"

namespace tickgrid::protocol {
namespace {

/// Relays can take 15 s to find a way round several cut paths, and they cost no rollback.
constexpr Duration kDeadline = 25s;
/// A new leader still needs time to see that the stores serve, and the worker to ask them again.
constexpr Duration kMostInherited = kDeadline - 9s;
/// A longer gap between heartbeats is not counted, since the worker or the leader may not have been running.
constexpr Duration kLongestBeatGap = 4 * kHeartbeatInterval;
/// While a message is arriving, a wait counts as this much less of a silence. It still counts, since a link that breaks
/// in the midst of every attempt must not be waited for without end.
constexpr u32 kPatienceWhileReceiving = 10;
constexpr Duration kProbeEvery = 2s;
/// A worker asks again within this time, however long its stores have been silent.
constexpr Duration kLoadersTurn = 6s;
constexpr std::size_t kMostTested = 4;
constexpr std::size_t kMostLosses = 10'000;
constexpr Backoff kTurns{.first = kDeadline, .most_doublings = 5};

}  // namespace

void BlockedWorkers::restart(u32 rounds) {
  waits_.clear();
  cut_off_.clear();
  turn_ = kTurns.after(rounds);
}

std::map<BlockedWorkers::Need, BlockedWorkers::Wait> BlockedWorkers::waits_of(const WorkerHeartbeat& heartbeat) const {
  std::map<Need, Wait> waits;
  if (heartbeat.position.index < context_.state().position().index)
    waits[Need::schedule] = {raw(heartbeat.position.index)};
  if (heartbeat.generation != context_.schedule().generation()) return waits;

  const Activity& activity = heartbeat.activity;
  if ((activity.awaits_stores || heartbeat.needs_load_order) && stores_serve_)
    waits[activity.awaits_stores ? Need::chunks : Need::load_order] = {activity.received};
  if (activity.awaits_pages) waits[Need::pages] = {activity.received};

  // A worker owes nothing for a tick that it has not stepped, and no report while it lacks those of its own branch.
  const auto add_debtors = [&](Need need, u64 progress, std::span<const WorkerId> awaited) {
    for (const WorkerId id : awaited) {
      const Member* sender = member_of(id);
      const WorkerHeartbeat* its = sender != nullptr ? context_.current_heartbeat(*sender) : nullptr;
      if (its == nullptr || its->activity.stepped < activity.stepped) continue;
      if (need == Need::frames ? its->activity.has_sent_to(activity) : its->activity.awaited_reporters.empty())
        waits.try_emplace(need, Wait{progress}).first->second.senders.push_back(id);
    }
  };
  add_debtors(Need::frames, activity.received, activity.awaited_workers);
  add_debtors(Need::branch_reports, u64(publisher_.tick()), activity.awaited_reporters);
  if (activity.stepped > publisher_.tick() && activity.awaited_reporters.empty() &&
      publisher_.awaits(heartbeat.member.id))
    waits[Need::own_report] = {u64(publisher_.tick())};
  return waits;
}

/// A worker's own report may be waiting for the news of a new leader.
Lane BlockedWorkers::lane_of(Need need) {
  if (need == Need::chunks) return Lane::bulk;
  return need == Need::frames || need == Need::pages ? Lane::tick : Lane::control;
}

/// The way to a new leader may be better than that to the last, so the other waits begin anew.
Duration BlockedWorkers::inherited(WorkerId worker, Need need, const Wait& wait) const {
  if (need != Need::chunks && need != Need::frames) return {};
  const Duration standstill = context_.detector.workers().at(worker).standstill;
  // No leader has lasted long enough to probe the stores. The worker's turn ends all the same, which blames nobody.
  if (need == Need::chunks && standstill >= std::max(turn_, kDeadline) + kDeadline) return standstill;
  Duration length = std::min(standstill, kMostInherited);
  for (const WorkerId sender : wait.senders)
    length = std::min(length, context_.detector.workers().at(sender).standstill);
  return length;
}

void BlockedWorkers::hear(Instant now, const WorkerHeartbeat& heartbeat) {
  const WorkerId id = heartbeat.member.id;
  if (heartbeat.phase == WorkerHeartbeat::Phase::loading && now >= check_stores_at_) {
    stores_serve_ = stores_can_serve();
    check_stores_at_ = now + kHeartbeatInterval / 2;
  }
  const bool is_first = heard_.insert(id).second;
  std::map<Need, Wait> waits = waits_of(heartbeat);
  for (auto at = waits_.lower_bound({id, Need{}}); at != waits_.end() && at->first.first == id;)
    at = waits.contains(at->first.second) ? std::next(at) : waits_.erase(at);
  for (auto& [need, wait] : waits) {
    const auto [found, is_new] = waits_.try_emplace({id, need}, TimedWait{.heard_at = now});
    TimedWait& known = found->second;
    const Duration passed = std::min(now - known.heard_at, kLongestBeatGap);
    const Duration silent = heartbeat.is_receiving(lane_of(need)) ? passed / kPatienceWhileReceiving : passed;
    // News of the log comes in bursts of any size, and PathWaits can tell whose link is too slow for it.
    const Duration counted = lane_of(need) == Lane::control ? silent : passed;
    const Duration before = is_first ? inherited(id, need, wait) : Duration{};
    if (!is_new && known.wait == wait)
      known = {heartbeat.member, std::move(wait), now, known.length + counted, known.silence + silent};
    else
      known = {heartbeat.member, std::move(wait), now, before, heartbeat.is_receiving(lane_of(need)) ? 0s : before};
  }
}

void BlockedWorkers::forget(WorkerId worker) {
  waits_.erase(waits_.lower_bound({worker, Need{}}), waits_.upper_bound({worker, Need::own_report}));
}

const Member* BlockedWorkers::member_of(WorkerId worker) const {
  for (const Roster* roster : context_.schedule().rosters()) {
    if (const Member* member = find_member(*roster, worker)) return member;
  }
  return nullptr;
}

bool BlockedWorkers::stores_can_serve() const {
  const auto serves = [&](StoreId store) { return context_.detector.is_prompt(store); };
  const std::optional<Manifest>& saved = context_.metadata().saved;
  return saved && std::ranges::all_of(saved->chunks, [&](const CheckpointChunk& chunk) {
           return chunk.ref.size == 0 || std::ranges::any_of(chunk.ref.stores, serves);
         });
}

void BlockedWorkers::probe_stores(Instant now) {
  if (stuck_for({Need::chunks}).empty()) return served_at_.clear();
  if (now < probe_at_) return;
  probe_at_ = now + kProbeEvery;
  std::set<StoreId> asked;
  for (const auto& [name, chunk] : context_.copy_counts.chunks()) {
    for (const ChunkCopyCounts::Copy& copy : chunk.copies) {
      const Address* store = chunk.use == ChunkCopyCounts::Chunk::Use::saved ? holder_of(copy) : nullptr;
      if (store != nullptr && !served_at_.contains(*store) && asked.insert(copy.store).second)
        context_.effects.send(*store, Lane::bulk, ChunkRequest{name, chunk.hash, 0, BulkWindow::kLeastBytes});
    }
  }
}

const Address* BlockedWorkers::holder_of(const ChunkCopyCounts::Copy& copy) const {
  const auto heard = context_.detector.stores().find(copy.store);
  const bool holds = copy.state == ChunkCopyCounts::State::held && heard != context_.detector.stores().end();
  return holds ? &heard->second.heartbeat.location.address : nullptr;
}

bool BlockedWorkers::stores_are_cleared(Instant now) const {
  const auto has_served = [&](const ChunkCopyCounts::Copy& copy) {
    const Address* store = holder_of(copy);
    return store != nullptr && served_at_.contains(*store) && now - served_at_.at(*store) >= kLoadersTurn;
  };
  return std::ranges::all_of(
      context_.copy_counts.chunks() | std::views::values, [&](const ChunkCopyCounts::Chunk& chunk) {
        return chunk.use != ChunkCopyCounts::Chunk::Use::saved || std::ranges::any_of(chunk.copies, has_served);
      });
}

void BlockedWorkers::test_paths(Instant now, PathTests& paths) {
  cut_off_.clear();
  const Roster suspects = chief_suspects(kPathCutAfter);
  bool is_any_tested = false;
  for (const Member& suspect : suspects | std::views::take(kMostTested)) {
    // Probes would wait behind a long frame.
    const auto is_arriving = [&](const auto& each) {
      const TimedWait& timed = each.second;
      return timed.silence < timed.length / 2 &&
             (timed.worker.id == suspect.id || std::ranges::count(timed.wait.senders, suspect.id) > 0);
    };
    if (std::ranges::any_of(waits_, is_arriving)) continue;
    is_any_tested = true;
    if (paths.to_workers(now, suspect, context_.detector) == PathTests::Reach::none) cut_off_.push_back(suspect);
  }
  if (is_any_tested && !do_others_get_through(now, suspects, paths)) cut_off_.clear();
}

bool BlockedWorkers::do_others_get_through(Instant now, const Roster& suspects, PathTests& paths) {
  const auto is_suspect = [&](const Member& one) {
    return std::ranges::count(suspects, one.machine, &Member::machine) > 0;
  };
  for (const auto& heard : context_.detector.workers() | std::views::values) {
    const Member& other = heard.heartbeat.member;
    if (is_suspect(other) || context_.quarantine.is_evicted(other)) continue;
    if (paths.to_workers(now, other, context_.detector, is_suspect) == PathTests::Reach::some) {
      if (now > got_through_at_ + kPathCutAfter) gets_through_since_ = now;
      got_through_at_ = now;
    }
    break;
  }
  return now <= got_through_at_ + kPathCutAfter && got_through_at_ >= gets_through_since_ + kPathCutAfter;
}

std::optional<BlockedWorkers::Verdict> BlockedWorkers::judge_overdue_waits(Instant now) const {
  const auto is_overdue = [](const TimedWait& timed) { return timed.length >= kDeadline; };
  if (std::ranges::none_of(waits_ | std::views::values, is_overdue)) return std::nullopt;
  std::optional<Verdict> verdict =
      judge_links_to_leader(stuck_for({Need::schedule, Need::load_order, Need::pages}), SlowCause::leader_unheard);
  if (!verdict) verdict = judge_links_to_leader(stuck_for({Need::own_report}), SlowCause::reports_lost);
  if (!verdict) verdict = judge_loaders(now);
  if (!verdict) verdict = judge_neighbours();
  return verdict;
}

std::optional<BlockedWorkers::Verdict> BlockedWorkers::judge(Instant now) const {
  std::optional<Verdict> verdict = judge_overdue_waits(now);
  if (!verdict && !cut_off_.empty()) verdict = Verdict{SlowCause::workers_unreachable, {cut_off_, {cut_off_.front()}}};
  if (!verdict) return std::nullopt;
  // A bad link is usually the whole machine's, and its spares would only block the next generation.
  verdict->remedies.insert(verdict->remedies.begin(), whole_machines_of(verdict->remedies.front()));
  const auto is_silent = [](const TimedWait& timed) { return timed.silence >= kDeadline; };
  verdict->is_only_slow = cut_off_.empty() && std::ranges::none_of(waits_ | std::views::values, is_silent);
  return verdict;
}

Roster BlockedWorkers::stuck_for(std::initializer_list<Need> needs) const {
  Roster stuck;
  for (const auto& [key, timed] : waits_) {
    const bool counts = timed.length >= kDeadline / 2 && std::ranges::count(needs, key.second) > 0;
    if (counts && find_member(stuck, key.first) == nullptr) stuck.push_back(timed.worker);
  }
  return stuck;
}

/// If most workers are stuck, the fault may be the leader's, unless another shows that it can be heard.
std::optional<BlockedWorkers::Verdict> BlockedWorkers::judge_links_to_leader(Roster stuck, SlowCause cause) const {
  const auto hears_leader = [&](const auto& worker) {
    const WorkerHeartbeat& heartbeat = worker.second.heartbeat;
    return find_member(stuck, worker.first) == nullptr && heartbeat.position == context_.state().position();
  };
  if (stuck.empty() || !(are_few(stuck) || std::ranges::any_of(context_.detector.workers(), hears_leader)))
    return std::nullopt;
  return Verdict{cause, {std::move(stuck)}};
}

std::optional<BlockedWorkers::Verdict> BlockedWorkers::judge_loaders(Instant now) const {
  Roster stuck = stuck_for({Need::chunks});
  if (stuck.empty()) return std::nullopt;
  const auto was_served = [&](const Member& member) {
    const WorkerHeartbeat* heartbeat = context_.current_heartbeat(member);
    return heartbeat != nullptr && heartbeat->whole_tick && heartbeat->tile_bytes > 0;
  };
  const bool blames = are_few(stuck) &&
                      std::ranges::any_of(*context_.schedule().layouts().front().roster, was_served) &&
                      stores_are_cleared(now);
  const auto has_had_turn = [&](const auto& each) { return each.second.length >= turn_; };
  if (!blames && std::ranges::none_of(waits_, has_had_turn)) return std::nullopt;
  return Verdict{SlowCause::stores_unreachable, {std::move(stuck)}, blames};
}

/// A silent path is the fault of the end that has more of them. With as many at each end, either may be at fault.
Roster BlockedWorkers::chief_suspects(Duration least_wait) const {
  std::map<std::string, u32> by_machine;
  std::map<WorkerId, u32> by_worker;
  Roster ends;
  for (const TimedWait& timed : waits_ | std::views::values) {
    if (timed.length < least_wait) continue;
    for (const WorkerId id : timed.wait.senders) {
      const Member* sender = member_of(id);
      if (sender == nullptr) continue;
      for (const Member* end : {sender, &timed.worker}) {
        ++by_machine[end->machine];
        if (++by_worker[end->id] == 1) ends.push_back(*end);
      }
    }
  }
  if (ends.empty()) return ends;
  const auto evidence = [&](const Member& end) { return std::pair(by_machine[end.machine], by_worker[end.id]); };
  const auto most = evidence(std::ranges::max(ends, {}, evidence));
  std::erase_if(ends, [&](const Member& end) { return evidence(end) < most; });
  return ends;
}

std::optional<BlockedWorkers::Verdict> BlockedWorkers::judge_neighbours() const {
  const Roster ends = chief_suspects(kDeadline / 2);
  if (ends.empty()) return std::nullopt;
  return Verdict{SlowCause::workers_unreachable, {ends, {ends.front()}}};
}

void BlockedWorkers::note_losses() {
  const Tick saved = context_.state().saved_tick();
  if (std::exchange(losses_saved_tick_, saved) != saved || losses_.size() > kMostLosses) losses_.clear();
  for (const Roster* roster : context_.schedule().rosters()) {
    for (const Member& member : *roster) {
      if (context_.detector.is_dead(member)) losses_[member.incarnation].insert(context_.schedule().generation());
    }
  }
}

bool BlockedWorkers::catch_flapping(const Member& worker) {
  const auto lost = losses_.find(worker.incarnation);
  if (lost == losses_.end() || lost->second.size() < 2) return false;
  lost->second.erase(lost->second.begin(), std::prev(lost->second.end()));
  return true;
}

Roster BlockedWorkers::whole_machines_of(const Roster& workers) const {
  Roster all;
  for (const auto& heard : context_.detector.workers() | std::views::values) {
    const Member& member = heard.heartbeat.member;
    if (std::ranges::count(workers, member.machine, &Member::machine) > 0) all.push_back(member);
  }
  return all.empty() ? workers : all;
}

}  // namespace tickgrid::protocol
