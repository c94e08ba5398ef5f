#include "protocol/gateway/gateway.hpp"

#include <fmt/format.h>

#include "base/hash.hpp"
#include "protocol/timing/clients.hpp"
#include "protocol/timing/heartbeats.hpp"
#include "protocol/timing/leader.hpp"
#include "protocol/timing/storage.hpp"

namespace tickgrid::protocol::gateway {
namespace {

/// A log update that leaves a gap prompts a heartbeat, and a heartbeat prompts a log update. This interval keeps the
/// two from becoming a busy loop.
constexpr Duration kLeastBetweenHeartbeats = 10ms;
/// By then a tick that stands still must have a reason. The leader has had half a second to send its own.
constexpr Duration kOverdue = 4s;
/// No client's request has this id.
constexpr RequestId kOwnRequest{std::numeric_limits<u64>::max()};

/// Replies that were meant for an earlier process at this address must match no request of this one.
u64 first_number(Incarnation incarnation) { return hash_pair(raw(incarnation), 1) >> 1; }

/// A worker has none until it has loaded its ranges.
bool has_every_figure(const Overview& run) {
  if (!run.roster || !run.figures) return false;
  const auto is_member = [&](const WorkerFigures& one) { return find_member(*run.roster, one.worker) != nullptr; };
  return std::ranges::count_if(*run.figures, is_member) == std::ssize(*run.roster);
}

}  // namespace

Gateway::Gateway(const Schema& schema, GatewayOptions options)
    : options_(std::move(options)),
      status_{.reason = {HaltReason::Kind::no_leader, "waiting for a leader"}},
      queries_(grid::row_bytes(schema), first_number(options_.incarnation), options_.machine),
      commands_(first_number(options_.incarnation)),
      archives_(options_.machine) {}

// ---- Following the leader ----

void Gateway::handle(Instant now, Event event) {
  if (auto* received = std::get_if<Received>(&event)) {
    std::visit(Overloaded{
                   [&](LogUpdate& update) { receive(now, received->from, update); },
                   [&](Published& published) { receive(now, published); },
                   [&](Report& report) {
                     if (report.pace) clock_.follow(now, *report.pace);
                     assembler_.add(std::move(report));
                     publish_due_ticks(now);
                   },
                   [&](QueryPart& part) {
                     queries_.hear(now, received->from);
                     queries_.handle(now, part, answers_);
                   },
                   [&](CannotLead& obstacle) { obstacle_.emplace(std::move(obstacle), now); },
                   [&](CommandReply& reply) { commands_.handle(reply, term_, answers_); },
                   [&](ChunkPart& part) { tell_fetchers(now, part); },
                   [&](ChunkMissing& missing) { tell_fetchers(now, missing); },
                   [](auto&) {},
               },
               received->message);
  } else if (const auto* broken = std::get_if<LinkBroken>(&event)) {
    queries_.handle(now, *broken);
    tell_fetchers(now, *broken);
    if (broken->peer == leader_address_) commands_.send_again(now + kResendCommandAfterBreak);
    if (!broken->refusal.empty() && std::ranges::count(options_.coordinators, broken->peer) > 0) {
      const auto why = fmt::format("this gateway cannot use the coordinator at {}: {}", broken->peer, broken->refusal);
      obstacle_.emplace(CannotLead{why}, now);
    }
  } else if (const auto* receiving = std::get_if<LinkReceiving>(&event)) {
    queries_.hear(now, receiving->peer);
  } else if (const auto* done = std::get_if<JobDone>(&event)) {
    held_.handle(*done);
  } else if (std::holds_alternative<Terminate>(event)) {
    effects_.exit = true;
  }
  // The overview may be read before the next advance().
  note_latest(now);
}

void Gateway::receive(Instant now, const Address& from, LogUpdate& update) {
  if (update.gateway != options_.incarnation || update.term < term_ || alarm_ == kLogForkAlarm) return;
  if (update.term == Term{}) {
    status_.awaited_machines = std::move(update.status.awaited_machines);  // A standby knows nothing else.
    return;
  }
  if (update.term > term_) {
    commands_.send_again(now);
    if (standstill_) ++standstill_->takeovers;
  }
  term_ = update.term;
  leader_address_ = from;
  // It comes from the leader's options, so it holds whatever becomes of the rest.
  status_.last_tick = update.status.last_tick;
  status_.roll_call = update.status.roll_call;
  commands_.note_roll_call(status_.roll_call);
  if (update.status.credit != LogCredit::confirmed) return note_doubt(now, update);

  if (update.pace && update.position.index >= state_.position().index) clock_.obey(now, *update.pace);
  const Tick before = ticks_.current();
  const Generation generation = state_.schedule().generation();
  if (update.image && update.image->position.index > state_.position().index) adopt(*std::move(update.image));
  for (const Entry& entry : update.entries) {
    if (entry.index != successor(state_.position().index)) continue;
    if (entry.previous_hash != state_.position().hash) return raise_alarm(now, {std::string(kLogForkAlarm)});
    apply(entry);
  }
  if (state_.position().index != LogIndex{}) commands_.note_last_order(now, state_.metadata().commanded.entry);
  if (ticks_.current() > before) queries_.note_progress(now);
  if (ticks_.current() != before || state_.schedule().generation() != generation) figures_.reset();

  if (update.position == state_.position()) {
    leader_ = update.leader;
    run_ = update.run;
    status_ = std::move(update.status);
    if (alarm_.empty()) {
      news_.settle(update.answered, answers_);
      if (status_.tick >= latest_.tick) latest_ = {status_.tick, status_.cells};
      times_.note_age(now, state_.metadata().witnessed.saved_tick, status_.saved_age_s * 1s);
    }
    leader_caught_up_ |= status_.caught_up;
    if (!first_new_tick_) first_new_tick_ = std::min(state_.schedule().horizon() - 1, status_.last_tick);
    if (!update.figures.empty())
      figures_ = std::make_shared<const std::vector<WorkerFigures>>(std::move(update.figures));
    if (status_.at_rest) timings_.note_rest();
    last_update_at_ = now;
    out_of_touch_ = is_long_unconfirmed_ = false;
    publish_due_ticks(now);
  } else if (update.position.index > state_.position().index) {
    beat_soon();
  }
}

void Gateway::watch_stall(Instant now) {
  const Tick tick = current_tick();
  if (!standstill_ || standstill_->tick != tick) standstill_ = {tick, now};
  // A run may be ahead of the wall clock that it follows.
  const bool is_due = !clock_.running() || now >= clock_.due(tick + 1);
  standstill_->is_overdue = is_due && now - standstill_->since > kOverdue + status_.period;
}

/// Takes from the status only what does not depend on the leader's log.
void Gateway::note_doubt(Instant now, LogUpdate& update) {
  if (leader_) leader_ = update.leader;
  if (status_.credit == LogCredit::confirmed) unconfirmed_since_ = now;
  is_long_unconfirmed_ = now - unconfirmed_since_ > kGatewayOutOfTouchAfter;
  // A leader that has yet to hear the stores does not clear what its predecessor has found.
  if (!is_contradicted() || update.status.credit == LogCredit::contradicted) {
    status_.credit = update.status.credit;
    status_.phase = update.status.phase;
    status_.reason = std::move(update.status.reason);
  }
  status_.damaged_etcd_members = std::move(update.status.damaged_etcd_members);
  status_.missing_etcd_members = std::move(update.status.missing_etcd_members);
  status_.etcd_members = std::move(update.status.etcd_members);
  status_.ailing_stores = std::move(update.status.ailing_stores);
  status_.awaited_machines = std::move(update.status.awaited_machines);
  status_.caught_up = false;
  // A log that is merely unconfirmed stops no tick, since any takeover may show one.
  status_.withholds_ticks |= update.status.withholds_ticks;
  last_update_at_ = now;
  out_of_touch_ = false;
}

void Gateway::adopt(RunImage image) {
  note_highest_record();
  ticks_.withdraw_after(last_standing_tick(image.metadata.builds, state_.position().index));
  epochs_ = EpochLog(image.schedule);
  state_ = RunState(std::move(image));
  paired_ = PairedTicks(state_.schedule());
  if (!alarm_.empty()) return;
  ticks_.skip_through(state_.metadata().highest_recorded);
  ticks_.reach(state_.schedule().generation(), state_.schedule().recorded());
}

void Gateway::apply(const Entry& entry) {
  const LogIndex before = state_.position().index;
  const Tick recorded_before = state_.schedule().recorded();
  const Tick highest_before = state_.metadata().highest_recorded;
  state_.apply(entry);
  // With two replicas, a save waits for this gateway's word.
  const std::optional<CheckpointOrder>& order = state_.schedule().checkpoint();
  if (status_.replicas > 1 && order && order->id > state_.saved_order() &&
      order->tick <= state_.schedule().recorded() &&
      (recorded_before < std::max(order->tick, state_.schedule().last_disputable()) || order->id == entry.index))
    beat_soon();
  paired_.follow(state_.schedule());
  // The status never goes back, though the records do.
  if (state_.metadata().highest_recorded < highest_before && !state_.metadata().alarm.empty()) note_highest_record();
  ticks_.withdraw_after(last_standing_tick(state_.metadata().builds, before));
  for (const ScheduleChange& change : entry.schedule) epochs_.follow(change);
  // After its own alarm a gateway follows the log for the sake of orders, but publishes no tick from it.
  if (!alarm_.empty()) return;
  ticks_.skip_through(state_.metadata().first_tick() - 1);
  for (const TickRecord& record : standing_records(state_.metadata().builds, entry))
    ticks_.offer(record, held_.effort_of(record));
  for (const ScheduleChange& change : entry.schedule) {
    moves_.follow(change, state_.schedule().generation(), ticks_.current());
    if (const auto* restart = std::get_if<Restart>(&change)) ticks_.reach(restart->generation, restart->first_tick - 1);
  }
  if (const auto& archives = state_.metadata().archives; !archives.empty()) {
    ticks_.trim(last_standing_tick(state_.metadata().builds, archives.back()));
    epochs_.trim(archives.back().last_epoch);
  }
}

void Gateway::receive(Instant now, Published& published) {
  const Schedule& schedule = state_.schedule();
  const TickRecord& record = published.record;
  if (!leader_ || published.term < term_ || !alarm_.empty() || is_contradicted()) return;
  // A tick is published only if its table is known here. A record that arrives before its seal is dropped, and comes
  // again through the log.
  if (record.generation != schedule.generation() || record.tick > schedule.horizon()) return;
  sent_by_leader_ = std::max(sent_by_leader_, record.tick);
  if (const auto own = assembler_.reserve_of(record.tick, clock())) published.reserve = own;
  publish(now, std::move(published));
  publish_due_ticks(now);
}

bool Gateway::has_void_pace() const {
  if (status_.period == Duration{} || !clock_.running()) return false;
  return clock_.period() != status_.period || clock_.order() < last_order_in(state_.metadata());
}

void Gateway::publish_due_ticks(Instant now) try {
  next_due_ = kNever;
  if (!leader_ || !alarm_.empty() || status_.withholds_ticks || is_contradicted() || has_void_pace()) return;
  // Some ticks may have been published from the leader's records, and their reports may never arrive here.
  assembler_.skip_through(state_.schedule().recorded(), state_.metadata().last_summary);
  if (const TickRecord* current = ticks_.find(ticks_.current()))
    assembler_.skip_through(current->tick, current->summary);
  while (std::optional<Published> published = assembler_.take_next(now, clock())) publish(now, *std::move(published));
  if (status_.replicas > 1) {
    unrecorded_.foresee(run_, assembler_, state_);
    agreed_ = {state_.schedule().generation(), assembler_.agreed()};
  }
  if (const Instant due = assembler_.next_due(clock()); due > now) next_due_ = due;
} catch (const Violation& violation) {
  raise_alarm(now, alarm_for(violation));
}

void Gateway::publish(Instant now, Published published) {
  const Schedule& schedule = state_.schedule();
  const TickRecord& record = published.record;
  Effort effort = effort_of(published.workers);
  effort.reserve = published.reserve;
  const auto& order = schedule.checkpoint();
  effort.checkpointing = order && state_.saved_tick() < order->tick && order->tick <= record.tick;
  // The leader may have taken this tick from another replica. If they differ, their reports show in which shard, so
  // the two records are compared only once the log has one.
  if (record.tick > ticks_.current()) {
    unrecorded_.note(run_, record, state_);
    held_.add(now, record, effort, ticks_);
  }
  queries_.note_progress(now);
  moves_.credit(published.all_reports());
  if (auto why = timings_.add(now, std::move(published), status_.period)) effects_.warn("slow_tick", *std::move(why));
}

Instant Gateway::release_held_ticks(Instant now) {
  if (!alarm_.empty() || status_.withholds_ticks || is_contradicted()) held_.discard();
  const HeldTicks::Place recorded{state_.schedule().generation(), state_.schedule().recorded()};
  return held_.advance(now, std::max(agreed_, recorded), status_.period > Duration{}, ticks_);
}

void Gateway::raise_alarm(Instant now, Alarm alarm) {
  effects_.error("alarm", alarm.reason);
  alarm_ = alarm.reason;
  commands_.raise(now, std::move(alarm), state_.schedule().generation());
}

/// If both replicas of every shard agree with the log, it was the other result that was wrong.
void Gateway::note_divergence(Instant now, Tick tick) {
  if (!alarm_.empty()) return;
  const bool is_log_checked = tick <= state_.schedule().recorded() && paired_.covers(tick);
  raise_alarm(now, {fmt::format("a gateway saw tick {} published twice with different results", tick),
                    is_log_checked ? Alarm::kNoDoubt : tick});
}

Instant Gateway::read_archives(Instant now) {
  if (const std::optional<Tick> tick = unrecorded_.first_archived(); tick && now >= next_own_read_) {
    next_own_read_ = now + kArchiveTimeout;
    archives_.ask(now, kOwnRequest, *tick, answers_);
  }
  Instant next = archives_.advance(now, state_.metadata(), effects_, answers_);
  for (const auto& [request, tick] : archives_.take_skipping()) {
    effects_.warn("archive_lost", fmt::format("no store has the records that end with tick {}", tick - 1));
    ask_records(now, request, tick, true);
    next = now;
  }
  std::erase_if(answers_, [&](const Answer& answer) {
    if (std::ranges::count(answer.requests, kOwnRequest) == 0) return false;
    const auto* found = std::get_if<Records>(&answer.result);
    if (const auto wrong = found ? unrecorded_.compare(found->records) : std::nullopt) note_divergence(now, *wrong);
    return true;
  });
  return next;
}

void Gateway::heartbeat(Instant now) {
  const bool owes_alarm = alarm_.empty() ? assembler_.sees_difference() : commands_.is_raising();
  for (const Address& coordinator : options_.coordinators) {
    effects_.send(
        coordinator, Lane::control,
        GatewayHeartbeat{options_.incarnation, state_.position(), term_, news_.question(), lacks_figures(),
                         checkpoints_.pinned(), state_.schedule().recorded(), owes_alarm, saved_tick(), saved_age_});
  }
  last_heartbeat_ = now;
  next_heartbeat_ = now + kHeartbeatInterval;
}

bool Gateway::lacks_figures() const {
  const auto seen = timings_.latest();
  if (!seen || seen->generation != state_.schedule().generation()) return true;
  return (status_.at_rest && seen->tick < status_.tick) ||
         (present_layout().follows_rebuild && seen->tick < present_layout().first_tick);
}

void Gateway::note_highest_record() {
  if (const TickRecord* highest = ticks_.find(ticks_.highest()); highest != nullptr && highest->tick >= latest_.tick)
    latest_ = {highest->tick, highest->summary.cells};
}

void Gateway::note_latest(Instant now) {
  note_highest_record();
  times_.note(latest_.tick, now);
  times_.forget_through(saved_tick());
  saved_age_ = times_.age_after(now, saved_tick());
  last_due_ = clock().running() && !has_void_pace() ? clock_.last_due_by(now) : kNoTick;
}

void Gateway::beat_soon() { next_heartbeat_ = std::min(next_heartbeat_, last_heartbeat_ + kLeastBetweenHeartbeats); }

Instant Gateway::advance(Instant now) {
  if (now >= next_due_) publish_due_ticks(now);
  const Instant held = release_held_ticks(now);
  note_latest(now);
  if (!last_update_at_) last_update_at_ = now;
  if (obstacle_ && now - obstacle_->second > kGatewayOutOfTouchAfter) obstacle_.reset();
  if (now - *last_update_at_ > kGatewayOutOfTouchAfter && !std::exchange(out_of_touch_, true)) {
    effects_.warn("out_of_touch", problem());
  }
  std::optional<Tick> diverged = unrecorded_.compare(run_, state_);
  for (const std::optional<Tick> other : {ticks_.diverged(), unrecorded_.first_contradicted_by(ticks_)}) {
    if (other) diverged = std::min(*other, diverged.value_or(*other));
  }
  if (diverged) note_divergence(now, *diverged);
  if (leader_) watch_stall(now);
  if (now >= next_heartbeat_) heartbeat(now);
  if (problem()) queries_.refuse_all(problem().text, answers_);
  if (ticks_.is_withdrawn() && !state_.metadata().alarm.empty()) queries_.refuse_all(state_.metadata().alarm, answers_);
  news_.give_up(now, problem().text, answers_);
  // Until the log is up to date, the status is a placeholder. Queries would mistake its `last_tick` of 0 for the end of
  // the run.
  const Instant queries = leader_ ? queries_.advance(now, run_view(), effects_, answers_) : kNever;
  return std::min({next_heartbeat_, next_due_, held, queries,
                   commands_.advance(now, leader_address_, state_, ticks_.highest(), effects_, answers_),
                   read_archives(now), checkpoints_.advance(now, effects_, answers_)});
}

// ---- Serving clients ----

RunView Gateway::run_view() const {
  return {state_,     status_,          ticks_,
          assembler_, *first_new_tick_, clock_.running() ? clock_.due(ticks_.current() + 1) : Instant::min()};
}

void Gateway::ask(Instant now, RequestId request, Request what) {
  if (is_contradicted()) {
    // No repetition can make up for a lost entry, so the operator's word gets a refusal that is final.
    const auto* fenced = std::get_if<FencedCommand>(&what);
    const auto* action = fenced != nullptr ? &fenced->action : std::get_if<Command::Action>(&what);
    const bool is_final = action != nullptr && vouches_for_log(*action);
    const Refusal::Kind kind = is_final ? Refusal::Kind::conflict : Refusal::Kind::unavailable;
    return answers_.push_back({{request}, Refusal{kind, problem().text}});
  }
  std::visit(
      Overloaded{
          [&](const AskCells& query) { ask_cells(now, request, query); },
          [&](const AskTable& table) { ask_table(now, request, table.epoch); },
          [&](const AskRecords& records) { ask_records(now, request, records.from, records.skips_lost); },
          [&](AskNews) { ask_news(now, request); },
          [&](AskExcerpt excerpt) { ask_excerpt(now, request, excerpt.tick); },
          [&](const AskChunk& chunk) { checkpoints_.ask(now, request, chunk.name, state_.metadata(), answers_); },
          [&](Command::Action action) { commands_.ask(now, request, {std::move(action)}, answers_); },
          [&](FencedCommand one) { commands_.ask(now, request, std::move(one), answers_); },
      },
      std::move(what));
}

void Gateway::ask_cells(Instant now, RequestId request, const AskCells& query) {
  const Tick last = status_.phase == RunPhase::finished ? status_.tick : status_.last_tick;
  if (leader_ && !out_of_touch_ && query.min_tick > last) {
    const std::string fix = fmt::format("`min_tick` is beyond the run's last tick, which is {}", last);
    return answers_.push_back({{request}, Refusal{Refusal::Kind::invalid, fix}});
  }
  queries_.ask(now, request, query, answers_);
}

void Gateway::ask_table(Instant now, RequestId request, std::optional<Epoch> epoch) {
  const Schedule& schedule = state_.schedule();
  if (schedule.layouts().empty()) return answers_.push_back(unavailable(request, "the run has no table yet"));
  const bool is_past = epoch && *epoch <= schedule.newest().epoch;
  if (!is_past && problem()) return answers_.push_back(unavailable(request, problem().text));
  if (epoch && (!is_past || *epoch == Epoch{})) {
    const std::string fix = fmt::format("epochs run from 1 to {} so far", raw(schedule.newest().epoch));
    return answers_.push_back({{request}, Refusal{Refusal::Kind::not_found, fix}});
  }
  const Epoch wanted = epoch.value_or(current_epoch());
  if (auto table = epochs_.find(wanted)) return answers_.push_back({{request}, *std::move(table)});
  const std::vector<ArchiveRef>& archives = state_.metadata().archives;
  if (archives.empty() || wanted > archives.back().last_epoch)
    return answers_.push_back({{request}, Refusal{Refusal::Kind::not_found, "a rollback skipped that epoch"}});
  archives_.ask(now, request, wanted, answers_);
}

void Gateway::ask_news(Instant now, RequestId request) {
  // Those that come while one waits share a later beat.
  if (news_.is_empty()) beat_soon();
  news_.ask(now, request);
}

void Gateway::ask_excerpt(Instant now, RequestId request, Tick tick) {
  if (const auto log = inputs(); std::holds_alternative<Refusal>(log))
    return answers_.push_back({{request}, std::get<Refusal>(log)});
  const bool is_founded_whole = state_.metadata().is_founded && !state_.metadata().saved;
  if (state_.schedule().layouts().empty() && state_.metadata().witnessed.saved_tick == kNoTick && !is_founded_whole)
    return answers_.push_back(unavailable(request, "the run has not begun"));
  Excerpt excerpt = excerpt_of(state_, checkpoints_.pin(now, state_.metadata(), tick));
  excerpt.run = run_;
  excerpt.highest_tick = ticks_.highest();
  beat_soon();
  answers_.push_back({{request}, std::move(excerpt)});
}

void Gateway::ask_records(Instant now, RequestId request, Tick from, bool skips_lost) {
  from = std::max(from, state_.metadata().first_recorded_tick());
  if (from < ticks_.first_held()) return archives_.ask(now, request, from, answers_, skips_lost);
  Records found;
  for (Tick tick = from; tick <= ticks_.highest() && tick - from < kRecordsInAnswer; ++tick) {
    found.records.push_back(*ticks_.find(tick));
  }
  answers_.push_back({{request}, std::move(found)});
}

HaltReason Gateway::problem() const {
  if (!alarm_.empty()) return reason_for_alarm(alarm_);
  if (is_contradicted()) return status_.reason;
  if (is_long_unconfirmed_ && !out_of_touch_) return status_.reason;
  if (out_of_touch_ && obstacle_) return {HaltReason::Kind::etcd_unavailable, obstacle_->first.reason};
  if (!out_of_touch_) return {};
  return {HaltReason::Kind::no_leader,
          "this gateway hears from no leader: the coordinators are down, cut off, or without etcd"};
}

bool Gateway::can_answer_queries() const {
  if (!leader_ || problem() || !queries_.can_answer(run_view())) return false;
  if (status_.at_rest) return !status_.lacks_owners;
  const bool is_pausing = status_.phase == RunPhase::halted && status_.reason.kind == HaltReason::Kind::requested;
  return (is_pausing || status_.phase == RunPhase::running) && !(standstill_ && standstill_->is_overdue);
}

Epoch Gateway::current_epoch() const {
  const Schedule& schedule = state_.schedule();
  if (schedule.layouts().empty()) return {};
  return schedule.layout_at(std::max(current_tick(), schedule.layouts().front().first_tick)).epoch;
}

const Layout& Gateway::present_layout() const {
  const Layout* present = &state_.schedule().layouts().front();
  for (const Layout& layout : state_.schedule().layouts()) {
    if (layout.follows_rebuild && layout.first_tick <= current_tick() + 1) present = &layout;
  }
  return *present;
}

Tick Gateway::present_tick() const {
  if (!leader_) return kNoTick;
  const Tick elsewhere = std::min(last_due_, state_.last_reachable_tick());
  return std::max({latest_.tick, ticks_.highest(), state_.metadata().replay_through, *first_new_tick_, elsewhere,
                   std::min(status_.clock_tick, status_.last_tick)});
}

std::optional<StreamHead> Gateway::stream_head() const {
  if (!leader_ || is_contradicted()) return std::nullopt;
  return StreamHead{ticks_.highest(),
                    std::max(ticks_.highest(), latest_.tick),
                    status_.phase == RunPhase::finished && ticks_.current() >= status_.tick,
                    state_.metadata().first_tick(),
                    run_,
                    state_.metadata().first_recorded_tick(),
                    state_.metadata().first_published_tick()};
}

Overview Gateway::overview() const {
  const Schedule& schedule = state_.schedule();
  const bool is_latest_known = leader_caught_up_ && latest_.tick >= first_new_tick_ && latest_.tick >= ticks_.highest();
  const auto timing = timings_.of(schedule.generation(), current_tick());
  Overview overview{.status = status_,
                    .run = run_,
                    .intent = state_.metadata().intent,
                    .stop_id = state_.metadata().intent == Intent::stop ? state_.metadata().commanded.holder : 0,
                    .last_order = leader_ ? std::optional(state_.metadata().commanded.last_order()) : std::nullopt,
                    .alarm = alarm_.empty() ? state_.metadata().alarm : alarm_,
                    .leader = out_of_touch_ ? std::nullopt : leader_,
                    .term = term_,
                    .generation = schedule.generation(),
                    .epoch = current_epoch(),
                    .tick = is_latest_known ? latest_.tick : kNoTick,
                    .present_tick = present_tick(),
                    .saved_tick = saved_tick(),
                    .save_pending = state_.saved_tick() > state_.metadata().witnessed.saved_tick,
                    .horizon = schedule.horizon(),
                    .highest_recorded = state_.metadata().highest_recorded,
                    .highest_runnable = std::max(
                        {state_.highest_runnable(), state_.metadata().highest_recorded, latest_.tick, sent_by_leader_}),
                    .builds = leader_ ? state_.metadata().builds : std::vector<Build>{},
                    .cells = latest_.cells,
                    .reserve = timing ? timing->reserve : std::nullopt,
                    .roster = schedule.layouts().empty() ? nullptr : present_layout().roster,
                    .timing = timing ? timing : timings_.latest(),
                    .figures = lacks_figures() ? figures_ : nullptr,
                    .previous_timing = timings_.previous(),
                    .moves = moves_.count(),
                    .slow_ticks = timings_.slow_count(),
                    .waiting_queries = queries_.waiting(),
                    .rebound_queries = queries_.rebound(),
                    .origin = state_.metadata().origin,
                    .store_count = state_.metadata().stores.size()};
  overview.first_tick = state_.metadata().first_published_tick();
  for (const Manifest& kept : state_.metadata().kept) overview.kept.emplace_back(kept.tick, kept.bytes());
  if (status_.replicas > 1 && !schedule.layouts().empty())
    overview.unprotected_shards = count_unpaired(*schedule.layouts().front().shards);
  overview.status.tick = current_tick();
  overview.status.saved_age_s = u32(saved_age_ / 1s);
  if (overview.intent == Intent::pause && lacks_figures() && !has_every_figure(overview))
    overview.status.at_rest = false;
  if (!alarm_.empty() || (out_of_touch_ && (leader_ || obstacle_))) overview.status.phase = RunPhase::halted;
  if (out_of_touch_ && obstacle_) overview.status.damaged_etcd_members = obstacle_->first.damaged_etcd_members;
  if (problem()) overview.status.reason = problem();
  if (!overview.status.reason && status_.phase != RunPhase::finished) overview.status.reason = describe_stall();
  return overview;
}

/// The last resort, which needs nothing but this gateway's clock. A leader may be new, or its word may be late.
HaltReason Gateway::describe_stall() const {
  if (!standstill_) return {};
  if (standstill_->takeovers > 1) {
    return {HaltReason::Kind::no_leader,
            fmt::format("the leader has changed {} times since the last tick; see the coordinators' logs",
                        standstill_->takeovers)};
  }
  if (!standstill_->is_overdue) return {};
  return {HaltReason::Kind::stalled, "the next tick is overdue, and this gateway has yet to hear why from a leader"};
}

std::variant<Refusal, std::span<const Input>> Gateway::inputs() const {
  if (problem()) return Refusal{Refusal::Kind::unavailable, problem().text};
  if (!leader_ || status_.credit != LogCredit::confirmed || status_.awaits_founding)
    return Refusal{Refusal::Kind::unavailable, status_.reason.text};
  return state_.witnessed_inputs();
}

std::optional<Input> Gateway::input_with_key(std::string_view key) const {
  for (const std::vector<Input>* inputs : {&state_.schedule().inputs(), &state_.metadata().planned_inputs}) {
    if (const auto found = std::ranges::find(*inputs, key, clients_key); found != inputs->end()) return *found;
  }
  return std::nullopt;
}

std::vector<MoveRecord> Gateway::moves(std::size_t most) const {
  return moves_.latest(most, state_.schedule().generation(), ticks_.current());
}

}  // namespace tickgrid::protocol::gateway
