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
/// An unpaced run has no reserve, and no tick that could be late. It loses less by such a stall than by the moves.
constexpr Duration kLongestUnpacedStall = 1s;
/// It may have to be dialled first.
constexpr Duration kIdleMemberAnswersWithin = 2 * kSuspectAfter;
/// Two members that have had the order for this long, and have not heard each other, are cut off from each other.
constexpr Duration kMembersMeetWithin = kRepeatRebuildOrderEvery * 3 / 2;
/// A member's link is tested if it is still loading after the first of these when most have loaded, or if the replay
/// has not ended after the second. A pass stands for as long.
constexpr Duration kTestLoaderAfter = kRepeatRebuildOrderEvery;
constexpr Duration kTestCrewAfter = 5s;
/// If all links are full, many may seem cut or slow. The last attempts make do with them.
constexpr u32 kMostFailuresOnSuspicion = 2;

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
  return attempt_ ? has(attempt_->order().lost, worker) : is_put_off_;
}

Tick Rebuilds::last_tick_to_record() const {
  return attempt_ ? attempt_->order().last_tick + 1 : std::numeric_limits<Tick>::max();
}

HaltReason Rebuilds::describe() const {
  if (is_put_off_) return {HaltReason::Kind::worker_lost, "what the lost workers held is about to be rebuilt"};
  if (!attempt_ || !attempt_->is_needed) return {};
  return {HaltReason::Kind::worker_lost, fmt::format("what {} held is being rebuilt", name(attempt_->order().lost))};
}

std::size_t Rebuilds::Attempt::stepped_ticks() const {
  std::size_t least = SIZE_MAX;
  for (const Helper& helper : helpers | std::views::values) {
    if (order().has_in_crew(helper.member.id)) least = std::min(least, helper.results.size());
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
  std::erase_if(next_tests_, [&](const auto& test) { return now >= test.second; });
  std::set<Incarnation> seen;
  for (const Roster* roster : context_.schedule().rosters()) {
    for (const Member& member : *roster) {
      const auto add_to = [&](Roster& workers) {
        if (seen.insert(member.incarnation).second) workers.push_back(member);
      };
      if (context_.detector.is_dead(member) || has(blockers, member) || is_passed_over(member)) add_to(losses.certain);
      if (suspicion_.suspects(member) || has(stood_in_for_, member)) add_to(losses.suspected);
      if (std::ranges::count(slow_links, member.machine) > 0 && has_slow_link(now, member.machine)) add_to(losses.slow);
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

/// Symptoms are enough to move a machine's tiles, but a rebuild stops the sealing, and spends the reserve.
bool Rebuilds::has_slow_link(Instant now, const std::string& machine) {
  const bool needs_test = !quarantine_.has_failed_test(machine) && !next_tests_.contains(machine);
  if (needs_test && quarantine_.test_link(now, machine, context_.detector) == true)
    next_tests_[machine] = now + kTestCrewAfter;
  return quarantine_.has_failed_test(machine);
}

Roster Rebuilds::doubted_helpers(Instant now) const {
  Roster doubted = silent_helpers();
  if (!attempt_) return doubted;
  for (const Helper& helper : attempt_->helpers | std::views::values) {
    const Duration allowed = helper.is_told_directly ? kSuspectAfter : kIdleMemberAnswersWithin;
    if (helper.answered_at == kNever && now - attempt_->begun_at >= allowed) doubted.push_back(helper.member);
  }
  return doubted;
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
  obstacle_ = {};
  is_put_off_ = false;
  passed_over_.clear();
  if (!context_.options.rebuilds() || !context_.begun() || is_being_logged_) return;
  past_tables_.note(context_.schedule(), context_.state().saved_tick(), publisher_.whole());
  next_review_ = suspicion_.review(now, doubted_helpers(now));
  const std::pair at{context_.schedule().generation(), publisher_.reports().agreed()};
  if (at.first != stands_at_.first) stood_in_for_.clear();
  note_passed_over();
  const Losses losses = find_losses(now, blockers);
  if (std::exchange(stands_at_, at) != at) setbacks_ = {};
  setbacks_.note_losses(now, joined(losses.certain, losses.suspected));
  if (attempt_) supervise(now, losses);
  if (attempt_) return;
  if (std::string refusal = find_refusal(); !refusal.empty()) {
    if (!losses.certain.empty()) obstacle_ = {std::move(refusal)};
    return;
  }
  std::optional<RebuildPlan> plan = choose_plan(losses);
  if (plan && now >= setbacks_.wave_ends_at()) return begin(now, *std::move(plan), losses);
  if (plan) next_review_ = std::min(next_review_, setbacks_.wave_ends_at());
  // If most are lost, the whole cluster may be starting.
  const bool are_few = 2 * losses.certain.size() < context_.schedule().newest().roster->size();
  is_put_off_ = !losses.certain.empty() && (plan || (are_few && context_.detector.uptime() < kHeardLately));
}

std::string Rebuilds::find_refusal() const {
  if (setbacks_.failures >= kMostFailures)
    return "no attempt is left, and the last one failed: " + setbacks_.last_failure;
  if (may_model_be_crashing())
    return "workers on two more machines have died in the crew, so the model may be crashing";
  // Such deaths count towards the limit on rollbacks.
  const FailedAttempts& failed = context_.metadata().failures;
  if (failed.count > 0 && context_.rest_tick() >= failed.tick)
    return fmt::format("tick {} has been rolled back already, so the model may be crashing", failed.tick);
  return {};
}

/// One further loss may be chance. Rollbacks have a limit for a tick that kills whoever steps it.
bool Rebuilds::may_model_be_crashing() const {
  std::set<std::string_view> machines;
  for (const Member& member : setbacks_.live_crews) {
    if (context_.detector.is_dead(member)) machines.insert(member.machine);
  }
  return machines.size() > 1;
}

std::optional<RebuildPlan> Rebuilds::plan_for(const Roster& lost, RebuildObstacle& obstacle) const {
  if (lost.empty()) return std::nullopt;
  return plan_rebuild(context_, lost,
                      {publisher_.reports().agreed(), sealer_.known_load(), past_tables_, stored_parts_(), setbacks_},
                      obstacle);
}

std::optional<RebuildPlan> Rebuilds::choose_plan(const Losses& losses) {
  Roster slow = losses.slow;
  std::erase_if(slow, [&](const Member& one) { return tried_slow_.count(one.incarnation) >= kMostTriesForSlow; });
  const Roster silent = joined(losses.certain, losses.suspected);
  std::optional<RebuildPlan> plan;
  for (const Roster& lost : {joined(silent, slow), silent, losses.certain}) {
    if (!plan) plan = plan_for(lost, obstacle_);
  }
  if (plan || losses.certain.empty()) obstacle_ = {};
  return plan;
}

void Rebuilds::begin(Instant now, RebuildPlan chosen, const Losses& losses) {
  chosen.order.id = {context_.log.term(), ++orders_};
  attempt_ = {.plan = std::move(chosen), .begun_at = now, .is_needed = !losses.certain.empty()};
  const RebuildPlan& plan = attempt_->plan;
  attempt_->unreached = plan.idle_crew;
  const RebuildOrder& order = attempt_->order();
  attempt_->original = order.last_tick > context_.schedule().recorded()
                           ? fingerprint(publisher_.reports().summary_of(order.last_tick))
                           : context_.state().original(order.last_tick);
  for (const Member& helper : plan.helpers) {
    attempt_->helpers[helper.incarnation] = {
        .member = helper, .is_told_directly = order.has_in_crew(helper.id), .is_idle = has(plan.idle_crew, helper)};
  }
  const ReplicaSets& shards = *context_.schedule().newest().shards;
  for (const Member& lost : order.lost) {
    if (has(losses.slow, lost)) tried_slow_.insert(lost.incarnation);
    if (find_shard(shards, lost.shard) == nullptr) continue;
    for (const ReplicaSet* child : place_in_tree(shards, lost.shard, context_.options.ids_per_machine).children) {
      if (!covers(*child->members.front())) attempt_->unreached.push_back(*child->members.front());
    }
  }
  context_.effects.info(
      "rebuild_begun",
      fmt::format(
          "of what {} held: a crew of {} replays {} ticks of {} shards, with {} MiB and {} ms of work in each tick",
          name(order.lost), order.crew.size(), order.last_tick - order.saved_tick, order.replayed.size(),
          plan.load.bytes / MiB, plan.load.cost_ns / 1'000'000));
  has_begun_ = true;
  send_orders(false);
}

void Rebuilds::send_orders(bool is_repeat) {
  for (Helper& helper : attempt_->helpers | std::views::values) {
    if (helper.is_done) continue;
    RebuildOrder order = attempt_->order();
    if (!helper.has_answered && !order.rest_tick && has(attempt_->plan.newcomers, helper.member))
      order.tables = attempt_->plan.tables;
    // In a large cluster the leader has no link to most workers, and it dials one only if an aggregator has failed.
    helper.is_told_directly |= is_repeat && !helper.has_answered;
    if (helper.is_told_directly)
      context_.effects.send(helper.member.address, Lane::control, std::move(order));
    else
      context_.downlink.send(helper.member.address, std::move(order));
  }
}

bool Rebuilds::handle(Instant now, const RebuildProgress& progress) {
  if (!attempt_ || progress.id != attempt_->order().id || !attempt_->helpers.contains(progress.worker)) return false;
  Helper& helper = attempt_->helpers.at(progress.worker);
  if (!progress.failure.empty() && !attempt_->ends_at && !attempt_->is_done()) {
    fail(now, fmt::format("worker {} {}", raw(helper.member.id), progress.failure),
         progress.may_try_again || helper.is_idle || attempt_->plan.unsaved_chunks);
    avoid_path(helper.member, progress.failure);
  }
  helper.answered_at = std::min(helper.answered_at, now);
  helper.reported_at = now;
  helper.has_loaded = progress.summary || progress.replaying != kNoTick;
  helper.unheard_members = progress.unheard_members;
  helper.has_answered |= progress.knows_rest_tick || !attempt_->order().rest_tick;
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
  if (!progress.unloaded.empty()) send_chunks(helper.member, progress.unloaded);
  if (!has_news) return false;
  if (!attempt_->order().rest_tick) return attempt_->all(&Helper::summary);
  return attempt_->is_done() || attempt_->stepped_ticks() > attempt_->reported_ticks;
}

void Rebuilds::send_chunks(const Member& member, const Ranges& ranges) const {
  const std::span<const CheckpointChunk> all = attempt_->plan.chunks(context_);
  if (all.empty()) return;
  const std::vector<const CheckpointChunk*> within = chunks_within(all, ranges);
  ReplayChunks message{attempt_->order().id, load_order_for(context_, within)};
  for (const CheckpointChunk* chunk : within) message.ranges.push_back(chunk->range);
  LoadOrder& chunks = message.order;
  for (const StoreLocation& store : chunks.stores) {
    // The store may have been lost with its machine so lately that its heartbeats are not missed yet.
    const bool is_in_doubt = std::ranges::count(attempt_->order().lost, store.machine, &Member::machine) > 0;
    if (is_in_doubt || context_.quarantine.avoids_stores_of(store.machine)) chunks.silent_stores.push_back(store.id);
  }
  context_.effects.send(member.address, Lane::control, std::move(message));
}

std::vector<Report> Rebuilds::take_reports() {
  std::vector<Report> reports;
  if (!attempt_ || !attempt_->order().rest_tick) return reports;
  const RebuildOrder& order = attempt_->order();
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
    const bool is_unheard = !helper->second.has_answered && !attempt_->order().rest_tick;
    return is_unheard || attempt_->ends_at || has(silent_helpers(), suspect);
  };
  RebuildObstacle obstacle;
  if (std::ranges::any_of(losses.suspected, holds_it_up) &&
      plan_for(joined(losses.certain, losses.suspected), obstacle))
    return "a further worker is silent";
  for (const Member& worker : attempt_->order().lost) {
    if (has(losses.certain, worker) || has(losses.slow, worker)) continue;
    if (!has(losses.suspected, worker)) return fmt::format("worker {} is not lost after all", raw(worker.id));
  }
  // Loading a later tick takes time too, so a crew that is half way there goes on. All of it has loaded once a member
  // has begun its second tick.
  const Tick loaded = attempt_->order().saved_tick;
  const Tick saved = context_.state().saved_tick();
  const bool is_well_on =
      attempt_->replaying > loaded + 1 + std::max<Tick>(saved - loaded, 0) / 2 && saved < attempt_->order().last_tick;
  const bool is_replaced =
      context_.state().saved_order() != attempt_->plan.checkpoint && attempt_->plan.chunks(context_).empty();
  return attempt_->order().rest_tick || !is_replaced || is_well_on ? "" : "a later checkpoint has replaced its own";
}

const Member* Rebuilds::find_absent_member(Instant now) const {
  for (const Helper& helper : attempt_->helpers | std::views::values) {
    if (!helper.is_idle) continue;
    const WorkerHeartbeat* heartbeat = context_.detector.heartbeat_of(helper.member);
    const bool is_silent = helper.has_answered || attempt_->order().rest_tick || attempt_->plan.needs_idle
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
    if (std::ranges::any_of(attempt.order().lost, is_back))
      patience_.note_false_alarm(now);
    else if (!std::ranges::all_of(joined(losses.certain, losses.suspected),
                                  [&](const Member& one) { return covers(one); }))
      setbacks_.note_overtaken(now);
    return abandon(change);
  }
  if (const Member* absent = find_absent_member(now)) {
    setbacks_.trusts_idle = false;
    return abandon(fmt::format("worker {} cannot help after all", raw(absent->id)));
  }
  if (attempt.is_done() && !attempt.ends_at) return;

  if (!attempt.ends_at) {
    // A worker that cannot keep a version steps no tick before it is due.
    const std::optional<Tick> rest = attempt.order().rest_tick;
    const TickClock& clock = publisher_.clock();
    const Instant due = rest && clock.running() ? clock.due(std::min(publisher_.whole() + 1, *rest)) : Instant::min();
    const bool is_drain =
        std::ranges::all_of(attempt.order().lost, [&](const Member& one) { return has(losses.slow, one); });
    if (now - std::max(attempt.progressed_at, due) > kRebuildStallsAfter)
      fail_for_stall(now);
    else if (is_drain && now - attempt.begun_at > kLongestRebuild)
      fail(now, "a hand-over would be as quick", true);
    else if (!attempt.order().rest_tick && attempt.all(&Helper::summary))
      verify(now);
    else if (setbacks_.failures < kMostFailuresOnSuspicion)
      examine_links(now);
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

const Rebuilds::Helper& Rebuilds::member_at(u32 place) const {
  const auto helpers = attempt_->helpers | std::views::values;
  return *std::ranges::find(helpers, attempt_->order().crew.at(place).id,
                            [](const Helper& one) { return one.member.id; });
}

void Rebuilds::examine_links(Instant now) {
  const Duration age = now - attempt_->begun_at;
  if (age < kTestLoaderAfter) return;
  const auto size = u32(attempt_->order().crew.size());
  const auto misses = [&](const Helper& one, const Helper& other, u32 place_of_other) {
    return one.reported_at - kMembersMeetWithin > std::max(one.answered_at, other.answered_at) &&
           std::ranges::count(one.unheard_members, place_of_other) > 0;
  };
  u32 loaded = 0;
  for (u32 place = 0; place < size; ++place) {
    const Helper& one = member_at(place);
    loaded += one.has_loaded ? 1 : 0;
    for (const u32 unheard : one.unheard_members) {
      const Helper& other = member_at(unheard);
      if (!misses(one, other, unheard) || !misses(other, one, place)) continue;
      setbacks_.avoided.insert(setbacks_.avoided.end(), {one.member, other.member});
      return fail(now, name({one.member, other.member}) + " do not hear each other", true);
    }
  }
  // The sealed ticks are too few to be worth a test.
  if (attempt_->order().rest_tick) return;
  for (Helper& helper : attempt_->helpers | std::views::values) {
    const bool is_doubted =
        loaded < size ? !helper.has_loaded && 2 * loaded >= size : helper.is_idle || age > kTestCrewAfter;
    if (!is_doubted || now < helper.passes_until || !attempt_->order().has_in_crew(helper.member.id)) continue;
    const std::optional<bool> passed = quarantine_.test_link(now, helper.member.machine, context_.detector);
    if (passed == true) helper.passes_until = now + kTestCrewAfter;
    if (passed != false) continue;
    for (const auto& [id, heard] : context_.detector.workers()) {
      if (heard.heartbeat.member.machine == helper.member.machine) setbacks_.avoided.push_back(heard.heartbeat.member);
    }
    return fail(now, fmt::format("worker {} has a slow link", raw(helper.member.id)), true);
  }
}

/// The replayed part of the tick and the logged rest must add up to what the workers had reported, before any survivor
/// steps on with what the crew sends. A checkpoint has been checked in that way already.
void Rebuilds::verify(Instant now) {
  const RebuildOrder& order = attempt_->order();
  grid::TickSummary sum;
  for (const Helper& helper : attempt_->helpers | std::views::values) sum += helper.summary.value();
  if (order.last_tick > order.saved_tick && attempt_->original != fingerprint(sum))
    return fail(now, fmt::format("the replay of tick {} differs from the original", order.last_tick),
                attempt_->plan.unsaved_chunks.has_value());
  const TickClock& clock = publisher_.clock();
  Instant needed_at = clock.running() ? clock.due(publisher_.whole() + 1) - kTimeForLiveTicks : now;
  if (context_.options.period == Duration{}) needed_at = publisher_.whole_at() + kLongestUnpacedStall;
  if (!attempt_->is_needed && now < needed_at) {
    attempt_->progressed_at = now;
    next_review_ = std::min(next_review_, needed_at);
  } else if (sealer_.horizon() == context_.schedule().horizon()) {
    begin_live_ticks(now);
  }
}

/// An entry that was on its way as the attempt began may have changed the roster.
void Rebuilds::begin_live_ticks(Instant now) {
  RebuildOrder& order = attempt_->plan.order;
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
    if (order.has_in_crew(helper.member.id)) setbacks_.live_crews.push_back(helper.member);
  }
  attempt_->ordered_at = attempt_->verified_at = now;
  send_orders(false);
}

/// Every stream has a member of the crew at one end or both, so both ends must be left out.
void Rebuilds::avoid_path(const Member& sender, const std::string& failure) {
  for (const Helper& receiver : attempt_->helpers | std::views::values) {
    if (failure == lost_link_to(receiver.member.address))
      setbacks_.avoided.insert(setbacks_.avoided.end(), {sender, receiver.member});
  }
}

/// Members that have not loaded, though others have, may be cut off from the stores.
void Rebuilds::fail_for_stall(Instant now) {
  if (context_.copy_counts.is_stranded(attempt_->plan.checkpoint))
    return fail(now, "both stores that have a chunk of its checkpoint are out of reach", false);
  Roster loading;
  for (const Helper& helper : attempt_->helpers | std::views::values) {
    if (attempt_->order().has_in_crew(helper.member.id) && !helper.has_loaded) loading.push_back(helper.member);
  }
  if (loading.size() < attempt_->order().crew.size()) setbacks_.avoided = joined(setbacks_.avoided, loading);
  fail(now, "it is making no progress", true);
}

void Rebuilds::fail(Instant now, const std::string& why, bool may_try_again) {
  context_.effects.warn("rebuild_failed", why);
  setbacks_.trusts_idle = false;
  setbacks_.last_failure = why;
  for (const Member& worker : attempt_->order().lost) {
    if (tried_slow_.contains(worker.incarnation)) tried_slow_.insert(worker.incarnation);
  }
  for (const Member& idle : attempt_->plan.idle_crew) quarantine_.ask_for_test(idle);
  u32& failures = setbacks_.failures;
  failures = may_try_again ? failures + 1 : kMostFailures;
  attempt_->ends_at = failures < kMostFailures ? now + kPausesAfterFailures.at(failures - 1) : now;
}

void Rebuilds::abandon(std::string_view why) {
  is_put_off_ = false;
  if (!attempt_ || is_being_logged_) return;
  context_.effects.info("rebuild_abandoned", std::string(why));
  const RebuildOrder end{.id = {context_.log.term(), ++orders_}};
  for (const Helper& helper : attempt_->helpers | std::views::values) {
    if (!helper.is_done) context_.downlink.send(helper.member.address, end);
  }
  attempt_.reset();
}

void Rebuilds::explain_rollback() const {
  if (obstacle_.text.empty()) return;
  if (obstacle_.is_harmless)
    context_.effects.info("rebuild_needless", obstacle_.text);
  else
    context_.effects.warn("rebuild_failed", obstacle_.text);
}

bool Rebuilds::is_ready() const {
  return attempt_ && !attempt_->ends_at && attempt_->is_done() && publisher_.tick() == attempt_->order().rest_tick;
}

void Rebuilds::propose(Entry& entry) {
  entry.schedule.emplace_back(cutover_after(context_.schedule(), attempt_->order(), attempt_->plan.idle_crew));
  is_being_logged_ = true;
}

void Rebuilds::committed() {
  const Attempt attempt = std::exchange(attempt_, std::nullopt).value();
  const RebuildOrder& order = attempt.order();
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
