#include "protocol/coordinator/recovery/rebuilds.hpp"

#include <fmt/format.h>

#include <ranges>

#include "protocol/coordinator/recovery/load_order.hpp"
#include "protocol/lost_link.hpp"

namespace tickgrid::protocol {
namespace {

/// A link usually breaks because a further worker has failed, so the next attempt leaves time to find out which.
constexpr std::array<Duration, 3> kPausesAfterFailures{10ms, 200ms, kHeardLately};
constexpr u32 kMostFailures = kPausesAfterFailures.size() + 1;
constexpr std::size_t kMostTriesForSlow = 2;
/// It may have to be dialled first.
constexpr Duration kIdleMemberAnswersWithin = 2 * kSuspectAfter;

bool has(const Roster& workers, const Member& worker) {
  return std::ranges::count(workers, worker.incarnation, &Member::incarnation) > 0;
}

Roster joined(Roster first, const Roster& second) {
  first.insert(first.end(), second.begin(), second.end());
  return first;
}

std::string name(const Roster& workers) {
  std::vector<u32> ids;
  for (const Member& worker : workers) ids.push_back(raw(worker.id));
  return fmt::format("worker{} {}", ids.size() > 1 ? "s" : "", fmt::join(ids, ", "));
}

}  // namespace

bool Rebuilds::covers(const Member& worker) const {
  return attempt_ ? has(attempt_->lost, worker) : awaits_heartbeats_;
}

Tick Rebuilds::last_tick_to_record() const {
  return attempt_ ? attempt_->order.last_tick + 1 : std::numeric_limits<Tick>::max();
}

HaltReason Rebuilds::describe() const {
  if (!attempt_ || !attempt_->is_needed) return {};
  return {HaltReason::Kind::worker_lost,
          fmt::format("what {} held is being rebuilt for {}", name(attempt_->lost), name(attempt_->order.heirs))};
}

Rebuilds::Losses Rebuilds::find_losses(const Roster& blockers) const {
  Losses losses;
  const std::vector<std::string> slow_links = context_.quarantine.slow_links();
  std::set<Incarnation> seen;
  for (const Roster* roster : context_.schedule().rosters()) {
    for (const Member& member : *roster) {
      const auto add_to = [&](Roster& workers) {
        if (seen.insert(member.incarnation).second) workers.push_back(member);
      };
      if (context_.detector.is_dead(member) || has(blockers, member)) add_to(losses.certain);
      if (suspicion_.suspects(member)) add_to(losses.suspected);
      if (std::ranges::count(slow_links, member.machine) > 0) add_to(losses.slow);
    }
  }
  return losses;
}

Roster Rebuilds::silent_helpers() const {
  Roster silent;
  if (!attempt_) return silent;
  for (const Helper& helper : attempt_->helpers | std::views::values) {
    if (!helper.summary && !context_.detector.was_heard_lately(helper.member)) silent.push_back(helper.member);
  }
  return silent;
}

void Rebuilds::review(Instant now, const Roster& blockers) {
  next_review_ = kNever;
  obstacle_.clear();
  awaits_heartbeats_ = false;
  if (!context_.options.rebuilds() || !context_.begun() || is_being_logged_) return;
  past_tables_.note(context_.schedule(), context_.state().saved_tick(), publisher_.tick());
  next_review_ = suspicion_.review(now, silent_helpers());
  const Losses losses = find_losses(blockers);
  const std::pair at{context_.schedule().generation(), publisher_.tick()};
  if (std::exchange(failed_at_, at) != at) {
    failures_ = 0;
    behind_cuts_.clear();
    trusts_idle_ = true;
  }
  if (attempt_) supervise(now, losses);
  // After a rollback, deaths count towards its limit until there is a new tick.
  if (attempt_ || failures_ >= kMostFailures || context_.metadata().failures.count > 0) return;
  begin(now, losses);
  // If most are lost, the whole cluster may be starting.
  const bool are_few =
      !losses.certain.empty() && 2 * losses.certain.size() < context_.schedule().newest().roster->size();
  awaits_heartbeats_ = !attempt_ && are_few && context_.detector.uptime() < kHeardLately;
}

std::optional<RebuildPlan> Rebuilds::plan_for(const Roster& lost, std::string& obstacle) const {
  if (lost.empty()) return std::nullopt;
  const PastTables no_tables;
  const auto plan_without = [&](const Roster& workers) {
    return plan_rebuild(context_, lost, publisher_.reports().agreed(), sealer_.known_load(), workers,
                        trusts_idle_ ? past_tables_ : no_tables, obstacle);
  };
  std::optional<RebuildPlan> plan = plan_without(behind_cuts_);
  // The rest may lack the memory, and a link that has broken once may work again.
  return plan || behind_cuts_.empty() ? std::move(plan) : plan_without({});
}

void Rebuilds::begin(Instant now, const Losses& losses) {
  Roster slow = losses.slow;
  std::erase_if(slow, [&](const Member& one) { return tried_slow_.count(one.incarnation) >= kMostTriesForSlow; });
  const Roster silent = joined(losses.certain, losses.suspected);
  std::optional<RebuildPlan> plan;
  for (const Roster& lost : {joined(silent, slow), silent, losses.certain}) {
    if (!plan) plan = plan_for(lost, obstacle_);
  }
  if (plan || losses.certain.empty()) obstacle_.clear();
  if (!plan) return;
  plan->order.id = {context_.log.term(), ++orders_};
  attempt_ = {.order = std::move(plan->order),
              .lost = std::move(plan->lost),
              .tables = std::move(plan->tables),
              .begun_at = now,
              .is_needed = !losses.certain.empty()};
  for (const Member& helper : plan->helpers) attempt_->helpers[helper.incarnation] = {helper};
  for (const Member& idle : plan->idle_crew) attempt_->helpers.at(idle.incarnation).needs_tables = true;
  for (const Member& worker : slow) {
    if (covers(worker)) tried_slow_.insert(worker.incarnation);
  }
  const RebuildOrder& order = attempt_->order;
  context_.effects.info("rebuild_begun",
                        fmt::format("of what {} held, for {}: a crew of {} replays {} ticks", name(attempt_->lost),
                                    name(order.heirs), order.crew.size(), order.last_tick - order.saved_tick));
  send_orders(true);
}

void Rebuilds::send_orders(bool is_first) {
  for (const Helper& helper : attempt_->helpers | std::views::values) {
    if (helper.summary) continue;
    RebuildOrder order = attempt_->order;
    if (helper.needs_tables || (is_first && has(order.heirs, helper.member))) idle_helpers_.push_back(helper.member);
    if (helper.needs_tables && !helper.has_answered) order.tables = attempt_->tables;
    // In a large cluster the leader has no link to most workers, and it dials one only if an aggregator has failed.
    if (is_first && !order.gives_work_to(helper.member.id))
      context_.downlink.send(helper.member.address, std::move(order));
    else
      context_.effects.send(helper.member.address, Lane::control, std::move(order));
  }
}

void Rebuilds::handle(Instant now, const RebuildProgress& progress) {
  if (!attempt_ || progress.id != attempt_->order.id || !attempt_->helpers.contains(progress.worker)) return;
  Helper& helper = attempt_->helpers.at(progress.worker);
  if (!progress.failure.empty() && !attempt_->ends_at && !attempt_->is_ready) {
    fail(now, fmt::format("worker {} {}", raw(helper.member.id), progress.failure),
         progress.may_try_again || helper.needs_tables);
    avoid_path(helper.member, progress.failure);
  }
  helper.has_answered = true;
  if (progress.steps > helper.steps || (progress.summary && !helper.summary)) attempt_->progressed_at = now;
  helper.steps = std::max(helper.steps, progress.steps);
  attempt_->replaying = std::max(attempt_->replaying, progress.replaying);
  attempt_->loaded_after = std::max(attempt_->loaded_after, progress.loading_took);
  attempt_->replayed_after = std::max(attempt_->replayed_after, progress.loading_took + progress.replaying_took);
  if (progress.summary) helper.summary = progress.summary;
  if (progress.unloaded.empty() || context_.state().saved_tick() != attempt_->order.saved_tick) return;

  LoadOrder chunks = load_order_for(context_, progress.unloaded);
  for (const StoreLocation& store : chunks.stores) {
    // The store may have been lost with its machine so lately that its heartbeats are not missed yet.
    const bool is_in_doubt = std::ranges::count(attempt_->lost, store.machine, &Member::machine) > 0;
    if (is_in_doubt || context_.quarantine.avoids_stores_of(store.machine)) chunks.silent_stores.push_back(store.id);
  }
  context_.effects.send(helper.member.address, Lane::control, ReplayChunks{progress.id, std::move(chunks)});
}

std::string Rebuilds::find_change(const Losses& losses) const {
  for (const Member& worker : losses.certain) {
    if (!covers(worker)) return fmt::format("worker {} is lost too", raw(worker.id));
  }
  const auto holds_it_up = [&](const Member& suspect) {
    const auto helper = attempt_->helpers.find(suspect.incarnation);
    return helper != attempt_->helpers.end() &&
           (!helper->second.has_answered || attempt_->ends_at || has(silent_helpers(), suspect));
  };
  std::string obstacle;
  if (std::ranges::any_of(losses.suspected, holds_it_up) &&
      plan_for(joined(losses.certain, losses.suspected), obstacle))
    return "a further worker is silent";
  for (const Member& worker : attempt_->lost) {
    if (has(losses.certain, worker) || has(losses.slow, worker)) continue;
    if (!has(losses.suspected, worker)) return fmt::format("worker {} is not lost after all", raw(worker.id));
  }
  for (const Member& heir : attempt_->order.heirs) {
    const WorkerHeartbeat* heartbeat = context_.detector.heartbeat_of(heir);
    if (heartbeat == nullptr || heartbeat->leaving || context_.is_needed(heir) || context_.log.is_enlisting(heir.id))
      return fmt::format("worker {} can no longer inherit", raw(heir.id));
  }
  // Loading a later tick takes time too, so a crew that is half way there goes on. All of it has loaded once a member
  // has begun its second tick.
  const Tick loaded = attempt_->order.saved_tick;
  const Tick saved = context_.state().saved_tick();
  const bool is_well_on = attempt_->replaying > loaded + 1 + (saved - loaded) / 2 && saved < attempt_->order.last_tick;
  return attempt_->is_ready || saved == loaded || is_well_on ? "" : "a later tick is saved";
}

const Member* Rebuilds::find_absent_member(Instant now) const {
  for (const Helper& helper : attempt_->helpers | std::views::values) {
    // No attempt can do without an heir.
    if (!helper.needs_tables || helper.summary || has(attempt_->order.heirs, helper.member)) continue;
    const bool is_silent = helper.has_answered ? !context_.detector.was_heard_lately(helper.member)
                                               : now - attempt_->begun_at > kIdleMemberAnswersWithin;
    if (is_silent || context_.is_needed(helper.member)) return &helper.member;
  }
  return nullptr;
}

void Rebuilds::supervise(Instant now, const Losses& losses) {
  Attempt& attempt = *attempt_;
  attempt.is_needed = !losses.certain.empty();
  const bool is_done =
      std::ranges::all_of(attempt.helpers, [](const auto& helper) { return helper.second.summary.has_value(); });
  if (is_done && !attempt.is_ready) verify(now);
  if (const std::string change = find_change(losses); !change.empty()) return abandon(change);
  if (attempt.is_ready) return;
  if (const Member* absent = find_absent_member(now)) {
    trusts_idle_ = false;
    return abandon(fmt::format("worker {} cannot help after all", raw(absent->id)));
  }

  if (!attempt.ends_at && !is_done) {
    if (now - attempt.progressed_at > kRebuildStallsAfter)
      fail(now, "it is making no progress",
           std::ranges::any_of(attempt.helpers | std::views::values, &Helper::needs_tables));
    else if (now - attempt.begun_at > kLongestRebuild)
      fail(now, "it is taking too long", false);
  }
  if (attempt.ends_at) {
    next_review_ = std::min(next_review_, *attempt.ends_at);
    if (now >= *attempt.ends_at) abandon("it has failed");
  } else if (now - attempt.ordered_at >= kRepeatRebuildOrderEvery) {
    attempt.ordered_at = now;
    send_orders(false);
  }
}

/// The replayed part of the tick and the logged rest must add up to what was recorded. A checkpoint has been checked
/// in that way already.
void Rebuilds::verify(Instant now) {
  const RebuildOrder& order = attempt_->order;
  if (order.last_tick > context_.schedule().recorded()) return;
  grid::TickSummary sum;
  for (const Helper& helper : attempt_->helpers | std::views::values) sum += helper.summary.value();
  attempt_->is_ready =
      order.last_tick == order.saved_tick || context_.state().original(order.last_tick) == fingerprint(sum);
  if (!attempt_->is_ready)
    fail(now, fmt::format("the replay of tick {} differs from the original", order.last_tick), false);
}

/// Every stream has a member of the crew at one end or both, so both ends must be left out.
void Rebuilds::avoid_path(const Member& sender, const std::string& failure) {
  for (const Helper& receiver : attempt_->helpers | std::views::values) {
    if (failure == lost_link_to(receiver.member.address))
      behind_cuts_.insert(behind_cuts_.end(), {sender, receiver.member});
  }
}

void Rebuilds::fail(Instant now, const std::string& why, bool may_try_again) {
  context_.effects.warn("rebuild_failed", why);
  trusts_idle_ = false;
  for (const Member& worker : attempt_->lost) {
    if (tried_slow_.contains(worker.incarnation)) tried_slow_.insert(worker.incarnation);
  }
  for (const Member& heir : attempt_->order.heirs) quarantine_.ask_for_test(heir);
  failures_ = may_try_again ? failures_ + 1 : kMostFailures;
  attempt_->ends_at = failures_ < kMostFailures ? now + kPausesAfterFailures.at(failures_ - 1) : now;
}

void Rebuilds::abandon(std::string_view why) {
  awaits_heartbeats_ = false;
  if (!attempt_ || is_being_logged_) return;
  context_.effects.info("rebuild_abandoned", std::string(why));
  const RebuildOrder end{.id = {context_.log.term(), ++orders_}};
  for (const Helper& helper : attempt_->helpers | std::views::values) {
    if (!helper.summary) context_.downlink.send(helper.member.address, end);
  }
  attempt_.reset();
}

void Rebuilds::explain_rollback() const {
  if (!obstacle_.empty()) context_.effects.warn("rebuild_failed", obstacle_);
}

bool Rebuilds::propose(Entry& entry) {
  if (!attempt_ || !attempt_->is_ready) return false;
  for (std::size_t at = 0; at < attempt_->lost.size(); ++at)
    entry.schedule.emplace_back(Rebuild{attempt_->lost[at].id, attempt_->order.heirs[at]});
  is_being_logged_ = true;
  return true;
}

void Rebuilds::committed() {
  const Attempt attempt = std::exchange(attempt_, std::nullopt).value();
  is_being_logged_ = false;
  for (const Member& worker : attempt.lost) quarantine_.ask_for_test(worker);
  const Duration handing_over = std::max(attempt.progressed_at - attempt.begun_at - attempt.replayed_after, 0ns);
  context_.effects.warn(
      "shard_rebuilt",
      fmt::format("what {} held is stepped by {} from tick {}; loading took {:.0f} ms, the replay {:.0f}, and the "
                  "hand-over {:.0f}",
                  name(attempt.lost), name(attempt.order.heirs), attempt.order.last_tick + 1,
                  in_ms(attempt.loaded_after), in_ms(attempt.replayed_after - attempt.loaded_after),
                  in_ms(handing_over)));
}

}  // namespace tickgrid::protocol
