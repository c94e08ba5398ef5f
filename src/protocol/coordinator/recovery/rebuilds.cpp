#include "protocol/coordinator/recovery/rebuilds.hpp"

#include <fmt/format.h>

#include <ranges>

#include "protocol/coordinator/recovery/load_order.hpp"
#include "protocol/lost_link.hpp"
#include "protocol/timing/heartbeats.hpp"
#include "protocol/timing/recovery.hpp"
#include "protocol/tree.hpp"

namespace tickgrid::protocol {
namespace {

/// A link usually breaks because a further worker has failed, so the next attempt leaves time to find out which.
constexpr std::array<Duration, 3> kPausesAfterFailures{10ms, 200ms, kHeardLately};
constexpr u32 kMostFailures = kPausesAfterFailures.size() + 1;
constexpr std::size_t kMostTriesForSlow = 2;
/// A suspect that has been passed over cannot come back, so the crew waits until only this much of the reserve is left.
constexpr Duration kTimeForLiveTicks = 2 * kUsualPeriod;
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
  return attempt_ ? has(attempt_->order.lost, worker) : awaits_heartbeats_;
}

Tick Rebuilds::last_tick_to_record() const {
  return attempt_ ? attempt_->order.last_tick + 1 : std::numeric_limits<Tick>::max();
}

HaltReason Rebuilds::describe() const {
  if (!attempt_ || !attempt_->is_needed) return {};
  return {HaltReason::Kind::worker_lost, fmt::format("what {} held is being rebuilt", name(attempt_->order.lost))};
}

std::size_t Rebuilds::Attempt::stepped_ticks() const {
  std::size_t least = SIZE_MAX;
  for (const Helper& helper : helpers | std::views::values) {
    if (order.has_in_crew(helper.member.id)) least = std::min(least, helper.results.size());
  }
  return least;
}

Roster Rebuilds::unreached_helpers() const { return attempt_ ? attempt_->unreached : Roster{}; }

void Rebuilds::note_passed_over() {
  for (const auto& [id, heard] : context_.detector.workers()) {
    const WorkerHeartbeat& one = heard.heartbeat;
    if (one.generation == context_.schedule().generation())
      passed_over_.insert(one.rebuild_means.passed_over.begin(), one.rebuild_means.passed_over.end());
  }
  if (publisher_.reports().agreed() >= std::max(clearing_tick_, publisher_.whole())) stood_in_for_.clear();
}

Rebuilds::Losses Rebuilds::find_losses(Instant now, const Roster& blockers) {
  Losses losses;
  const std::vector<std::string> slow_links = context_.quarantine.slow_links();
  std::set<Incarnation> seen;
  for (const Roster* roster : context_.schedule().rosters()) {
    for (const Member& member : *roster) {
      const auto add_to = [&](Roster& workers) {
        if (seen.insert(member.incarnation).second) workers.push_back(member);
      };
      if (context_.detector.is_dead(member) || has(blockers, member) || is_passed_over(member)) add_to(losses.certain);
      if (suspicion_.suspects(member) || has(stood_in_for_, member)) add_to(losses.suspected);
      if (std::ranges::count(slow_links, member.machine) > 0) add_to(losses.slow);
    }
  }
  const Roster overdue = patience_.filter(now, losses.suspected);
  next_review_ = std::min(next_review_, patience_.next_end());
  std::erase_if(losses.suspected, [&](const Member& one) {
    const bool is_being_rebuilt = attempt_ && covers(one);
    return !has(overdue, one) && !is_being_rebuilt && !has(stood_in_for_, one);
  });
  return losses;
}

Roster Rebuilds::silent_helpers() const {
  Roster silent;
  if (!attempt_) return silent;
  for (const Helper& helper : attempt_->helpers | std::views::values) {
    if (!helper.is_done && !context_.detector.was_heard_lately(helper.member)) silent.push_back(helper.member);
  }
  return silent;
}

void Rebuilds::review(Instant now, const Roster& blockers) {
  next_review_ = kNever;
  obstacle_.clear();
  awaits_heartbeats_ = false;
  passed_over_.clear();
  if (!context_.options.rebuilds() || !context_.begun() || is_being_logged_) return;
  past_tables_.note(context_.schedule(), context_.state().saved_tick(), publisher_.whole());
  next_review_ = suspicion_.review(now, silent_helpers());
  const std::pair at{context_.schedule().generation(), publisher_.reports().agreed()};
  if (at.first != failed_at_.first) stood_in_for_.clear();
  note_passed_over();
  const Losses losses = find_losses(now, blockers);
  if (std::exchange(failed_at_, at) != at) {
    failures_ = 0;
    live_crews_.clear();
    behind_cuts_.clear();
    trusts_idle_ = true;
  }
  if (attempt_) supervise(now, losses);
  // After a rollback, deaths count towards its limit until there is a new tick.
  if (attempt_ || failures_ >= kMostFailures || may_model_be_crashing() || context_.metadata().failures.count > 0)
    return;
  begin(now, losses);
  // If most are lost, the whole cluster may be starting.
  const bool are_few =
      !losses.certain.empty() && 2 * losses.certain.size() < context_.schedule().newest().roster->size();
  awaits_heartbeats_ = !attempt_ && are_few && context_.detector.uptime() < kHeardLately;
}

/// One further loss may be chance. Rollbacks have a limit for a tick that kills whoever steps it.
bool Rebuilds::may_model_be_crashing() const {
  std::set<std::string_view> machines;
  for (const Member& member : live_crews_) {
    if (context_.detector.is_dead(member)) machines.insert(member.machine);
  }
  return machines.size() > 1;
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
              .tables = std::move(plan->tables),
              .idle_crew = plan->idle_crew,
              .unreached = plan->idle_crew,
              .begun_at = now,
              .is_needed = !losses.certain.empty()};
  const RebuildOrder& order = attempt_->order;
  attempt_->original = order.last_tick > context_.schedule().recorded()
                           ? fingerprint(publisher_.reports().summary_of(order.last_tick))
                           : context_.state().original(order.last_tick);
  for (const Member& helper : plan->helpers) {
    attempt_->helpers[helper.incarnation] = {
        .member = helper, .is_told_directly = order.has_in_crew(helper.id), .is_idle = has(plan->idle_crew, helper)};
  }
  const ReplicaSets& shards = *context_.schedule().newest().shards;
  for (const Member& lost : order.lost) {
    if (has(slow, lost)) tried_slow_.insert(lost.incarnation);
    if (find_shard(shards, lost.shard) == nullptr) continue;
    for (const ReplicaSet* child : place_in_tree(shards, lost.shard, context_.options.ids_per_machine).children) {
      if (!covers(*child->members.front())) attempt_->unreached.push_back(*child->members.front());
    }
  }
  context_.effects.info("rebuild_begun", fmt::format("of what {} held: a crew of {} replays {} ticks", name(order.lost),
                                                     order.crew.size(), order.last_tick - order.saved_tick));
  has_begun_ = true;
  send_orders(false);
}

void Rebuilds::send_orders(bool is_repeat) {
  for (Helper& helper : attempt_->helpers | std::views::values) {
    if (helper.is_done) continue;
    RebuildOrder order = attempt_->order;
    if (helper.is_idle && !helper.has_answered && !order.rest_tick) order.tables = attempt_->tables;
    // In a large cluster the leader has no link to most workers, and it dials one only if an aggregator has failed.
    helper.is_told_directly |= is_repeat && !helper.has_answered;
    if (helper.is_told_directly)
      context_.effects.send(helper.member.address, Lane::control, std::move(order));
    else
      context_.downlink.send(helper.member.address, std::move(order));
  }
}

bool Rebuilds::handle(Instant now, const RebuildProgress& progress) {
  if (!attempt_ || progress.id != attempt_->order.id || !attempt_->helpers.contains(progress.worker)) return false;
  Helper& helper = attempt_->helpers.at(progress.worker);
  if (!progress.failure.empty() && !attempt_->ends_at && !attempt_->is_done()) {
    fail(now, fmt::format("worker {} {}", raw(helper.member.id), progress.failure),
         progress.may_try_again || helper.is_idle);
    avoid_path(helper.member, progress.failure);
  }
  helper.has_answered |= progress.knows_rest_tick || !attempt_->order.rest_tick;
  const bool has_news = (progress.summary && !helper.summary) || progress.results.size() > helper.results.size() ||
                        progress.is_done > helper.is_done;
  if (has_news || progress.steps > helper.steps) attempt_->progressed_at = now;
  helper.steps = std::max(helper.steps, progress.steps);
  attempt_->replaying = std::max(attempt_->replaying, progress.replaying);
  attempt_->loaded_after = std::max(attempt_->loaded_after, progress.loading_took);
  attempt_->replayed_after = std::max(attempt_->replayed_after, progress.loading_took + progress.replaying_took);
  if (progress.summary) helper.summary = progress.summary;
  if (progress.results.size() > helper.results.size()) helper.results = progress.results;
  helper.is_done |= progress.is_done;
  if (!progress.unloaded.empty() && context_.state().saved_tick() == attempt_->order.saved_tick)
    send_chunks(helper.member, progress.unloaded);
  if (!has_news) return false;
  if (!attempt_->order.rest_tick) return attempt_->all(&Helper::summary);
  return attempt_->is_done() || attempt_->stepped_ticks() > attempt_->reported_ticks;
}

void Rebuilds::send_chunks(const Member& member, const Ranges& ranges) const {
  LoadOrder chunks = load_order_for(context_, ranges);
  for (const StoreLocation& store : chunks.stores) {
    // The store may have been lost with its machine so lately that its heartbeats are not missed yet.
    const bool is_in_doubt = std::ranges::count(attempt_->order.lost, store.machine, &Member::machine) > 0;
    if (is_in_doubt || context_.quarantine.avoids_stores_of(store.machine)) chunks.silent_stores.push_back(store.id);
  }
  context_.effects.send(member.address, Lane::control, ReplayChunks{attempt_->order.id, std::move(chunks)});
}

std::vector<Report> Rebuilds::take_reports() {
  std::vector<Report> reports;
  if (!attempt_ || !attempt_->order.rest_tick) return reports;
  const RebuildOrder& order = attempt_->order;
  for (std::size_t& at = attempt_->reported_ticks; at < attempt_->stepped_ticks(); ++at) {
    Report& report = reports.emplace_back(Report{order.generation, order.last_tick + 1 + Tick(at)});
    for (std::size_t group = 0; group < order.lost.size(); ++group) {
      const Member& lost = order.lost[group];
      if (!has(*context_.schedule().layout_at(report.tick).roster, lost)) continue;
      ShardResult sum;
      for (const Helper& helper : attempt_->helpers | std::views::values) {
        if (order.has_in_crew(helper.member.id)) add_to(sum, helper.results[at].at(group));
      }
      report.replicas.push_back(
          {sum, {.worker = lost.id, .cells = sum.summary.cells, .shard = lost.shard, .is_rebuilt = true}});
    }
  }
  return reports;
}

std::string Rebuilds::find_change(const Losses& losses) const {
  for (const Member& worker : losses.certain) {
    if (!covers(worker)) return fmt::format("worker {} is lost too", raw(worker.id));
  }
  const auto holds_it_up = [&](const Member& suspect) {
    const auto helper = attempt_->helpers.find(suspect.incarnation);
    if (helper == attempt_->helpers.end()) return false;
    // All have answered an order that is verified, though the rest tick may still be on its way to them.
    const bool is_unheard = !helper->second.has_answered && !attempt_->order.rest_tick;
    return is_unheard || attempt_->ends_at || has(silent_helpers(), suspect);
  };
  std::string obstacle;
  if (std::ranges::any_of(losses.suspected, holds_it_up) &&
      plan_for(joined(losses.certain, losses.suspected), obstacle))
    return "a further worker is silent";
  for (const Member& worker : attempt_->order.lost) {
    if (has(losses.certain, worker) || has(losses.slow, worker)) continue;
    if (!has(losses.suspected, worker)) return fmt::format("worker {} is not lost after all", raw(worker.id));
  }
  // Loading a later tick takes time too, so a crew that is half way there goes on. All of it has loaded once a member
  // has begun its second tick.
  const Tick loaded = attempt_->order.saved_tick;
  const Tick saved = context_.state().saved_tick();
  const bool is_well_on = attempt_->replaying > loaded + 1 + (saved - loaded) / 2 && saved < attempt_->order.last_tick;
  return attempt_->order.rest_tick || saved == loaded || is_well_on ? "" : "a later tick is saved";
}

const Member* Rebuilds::find_absent_member(Instant now) const {
  for (const Helper& helper : attempt_->helpers | std::views::values) {
    if (!helper.is_idle) continue;
    const WorkerHeartbeat* heartbeat = context_.detector.heartbeat_of(helper.member);
    const bool is_silent = helper.has_answered || attempt_->order.rest_tick
                               ? !context_.detector.was_heard_lately(helper.member)
                               : now - attempt_->begun_at > kIdleMemberAnswersWithin;
    if (is_silent || heartbeat == nullptr || heartbeat->leaving || context_.is_needed(helper.member))
      return &helper.member;
  }
  return nullptr;
}

void Rebuilds::supervise(Instant now, const Losses& losses) {
  Attempt& attempt = *attempt_;
  attempt.is_needed = !losses.certain.empty();
  if (const std::string change = find_change(losses); !change.empty()) {
    const auto is_back = [&](const Member& one) {
      return !has(losses.certain, one) && !has(losses.suspected, one) && !has(losses.slow, one);
    };
    if (std::ranges::any_of(attempt.order.lost, is_back)) patience_.note_false_alarm(now);
    return abandon(change);
  }
  if (const Member* absent = find_absent_member(now)) {
    trusts_idle_ = false;
    return abandon(fmt::format("worker {} cannot help after all", raw(absent->id)));
  }
  if (attempt.is_done() && !attempt.ends_at) return;

  if (!attempt.ends_at) {
    if (now - attempt.progressed_at > kRebuildStallsAfter)
      fail(now, "it is making no progress", !attempt.idle_crew.empty());
    else if (now - attempt.begun_at > kLongestRebuild)
      fail(now, "it is taking too long", false);
    else if (!attempt.order.rest_tick && attempt.all(&Helper::summary))
      verify(now);
  }
  if (!attempt_) return;
  if (attempt.ends_at) {
    next_review_ = std::min(next_review_, *attempt.ends_at);
    if (now >= *attempt.ends_at) abandon("it has failed");
  } else if (now - attempt.ordered_at >= kRepeatRebuildOrderEvery) {
    attempt.ordered_at = now;
    send_orders(true);
  }
}

/// The replayed part of the tick and the logged rest must add up to what the workers had reported, before any survivor
/// steps on with what the crew sends. A checkpoint has been checked in that way already.
void Rebuilds::verify(Instant now) {
  const RebuildOrder& order = attempt_->order;
  grid::TickSummary sum;
  for (const Helper& helper : attempt_->helpers | std::views::values) sum += helper.summary.value();
  if (order.last_tick > order.saved_tick && attempt_->original != fingerprint(sum))
    return fail(now, fmt::format("the replay of tick {} differs from the original", order.last_tick), false);
  const TickClock& clock = publisher_.clock();
  const bool can_wait = clock.running() && !attempt_->is_needed;
  if (const Instant needed_at = can_wait ? clock.due(publisher_.whole() + 1) - kTimeForLiveTicks : now;
      now < needed_at) {
    attempt_->progressed_at = now;
    next_review_ = std::min(next_review_, needed_at);
  } else if (sealer_.horizon() == context_.schedule().horizon()) {
    begin_live_ticks(now);
  }
}

/// An entry that was on its way as the attempt began may have changed the roster.
void Rebuilds::begin_live_ticks(Instant now) {
  RebuildOrder& order = attempt_->order;
  const auto helps = [&](const Member& worker) { return attempt_->helpers.contains(worker.incarnation); };
  const auto stays = [&](const Helper& helper) {
    return helper.is_idle || !order.has_in_crew(helper.member.id) ||
           has(*context_.schedule().newest().roster, helper.member);
  };
  if (!std::ranges::all_of(survivors(context_.schedule(), order), helps) || !attempt_->all(stays))
    return abandon("the roster has changed");
  order.rest_tick = context_.rest_tick();
  stood_in_for_ = order.lost;
  clearing_tick_ = std::min(order.last_tick + 2, *order.rest_tick);
  for (Helper& helper : attempt_->helpers | std::views::values) {
    helper.has_answered = false;
    if (order.has_in_crew(helper.member.id)) live_crews_.push_back(helper.member);
  }
  attempt_->ordered_at = attempt_->verified_at = now;
  send_orders(false);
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
  for (const Member& worker : attempt_->order.lost) {
    if (tried_slow_.contains(worker.incarnation)) tried_slow_.insert(worker.incarnation);
  }
  for (const Member& idle : attempt_->idle_crew) quarantine_.ask_for_test(idle);
  failures_ = may_try_again ? failures_ + 1 : kMostFailures;
  attempt_->ends_at = failures_ < kMostFailures ? now + kPausesAfterFailures.at(failures_ - 1) : now;
}

void Rebuilds::abandon(std::string_view why) {
  awaits_heartbeats_ = false;
  if (!attempt_ || is_being_logged_) return;
  context_.effects.info("rebuild_abandoned", std::string(why));
  const RebuildOrder end{.id = {context_.log.term(), ++orders_}};
  for (const Helper& helper : attempt_->helpers | std::views::values) {
    if (!helper.is_done) context_.downlink.send(helper.member.address, end);
  }
  attempt_.reset();
}

void Rebuilds::explain_rollback() const {
  if (!obstacle_.empty()) context_.effects.warn("rebuild_failed", obstacle_);
}

bool Rebuilds::is_ready() const {
  return attempt_ && !attempt_->ends_at && attempt_->is_done() && publisher_.tick() == attempt_->order.rest_tick;
}

void Rebuilds::propose(Entry& entry) {
  entry.schedule.emplace_back(cutover_after(context_.schedule(), attempt_->order, attempt_->idle_crew));
  is_being_logged_ = true;
}

void Rebuilds::committed() {
  const Attempt attempt = std::exchange(attempt_, std::nullopt).value();
  const RebuildOrder& order = attempt.order;
  is_being_logged_ = false;
  stood_in_for_.clear();
  for (const Member& worker : order.lost) quarantine_.ask_for_test(worker);
  context_.effects.warn(
      "shard_rebuilt",
      fmt::format("what {} held is kept by a crew of {} from tick {}; loading took {:.0f} ms, the replay {:.0f}, and "
                  "the sealed ticks {:.0f}",
                  name(order.lost), order.crew.size(), context_.schedule().horizon(), in_ms(attempt.loaded_after),
                  in_ms(attempt.replayed_after - attempt.loaded_after),
                  in_ms(attempt.progressed_at - attempt.verified_at)));
}

}  // namespace tickgrid::protocol
