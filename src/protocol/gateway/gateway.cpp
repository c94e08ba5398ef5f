#include "protocol/gateway/gateway.hpp"

#include <fmt/format.h>

#include "base/hash.hpp"

namespace tickgrid::protocol::gateway {
namespace {

/// A log update that leaves a gap prompts a heartbeat, and a heartbeat prompts a log update. This interval keeps the
/// two from becoming a busy loop.
constexpr Duration kLeastBetweenHeartbeats = 10ms;

/// Replies that were meant for an earlier process at this address must match no request of this one.
u64 first_number(Incarnation incarnation) { return hash_pair(raw(incarnation), 1) >> 1; }

}  // namespace

Gateway::Gateway(const Schema& schema, GatewayOptions options)
    : options_(std::move(options)),
      status_{.reason = {HaltReason::Kind::no_leader, "waiting for a leader"}},
      queries_(grid::row_bytes(schema), first_number(options_.incarnation)),
      commands_(first_number(options_.incarnation)),
      archives_(options_.machine) {}

// ---- Following the leader ----

void Gateway::handle(Instant now, Event event) {
  if (auto* received = std::get_if<Received>(&event)) {
    std::visit(Overloaded{
                   [&](LogUpdate& update) { receive(now, received->from, update); },
                   [&](Published& published) { receive(now, published); },
                   [&](Report& report) {
                     assembler_.add(std::move(report));
                     publish_whole_ticks(now);
                   },
                   [&](QueryPart& part) { queries_.handle(now, part, answers_); },
                   [&](CannotLead& obstacle) { obstacle_.emplace(std::move(obstacle), now); },
                   [&](CommandReply& reply) { commands_.handle(reply, answers_); },
                   [&](ChunkPart& part) { archives_.fetcher().handle(now, part); },
                   [&](ChunkMissing& missing) { archives_.fetcher().handle(now, missing); },
                   [](auto&) {},
               },
               received->message);
  } else if (const auto* broken = std::get_if<LinkBroken>(&event)) {
    queries_.handle(now, *broken);
    archives_.fetcher().handle(now, *broken);
    if (broken->peer == leader_address_) commands_.send_again(now + kResendCommandAfterBreak);
    if (!broken->refusal.empty() && std::ranges::count(options_.coordinators, broken->peer) > 0) {
      const auto why = fmt::format("this gateway cannot use the coordinator at {}: {}", broken->peer, broken->refusal);
      obstacle_.emplace(CannotLead{why}, now);
    }
  } else if (std::holds_alternative<Terminate>(event)) {
    effects_.exit = true;
  }
}

void Gateway::receive(Instant now, const Address& from, LogUpdate& update) {
  if (update.gateway != options_.incarnation || update.term < term_ || !alarm_.empty()) return;
  if (update.term > term_) {
    commands_.send_again(now);
    if (leader_) ++takeovers_at_this_tick_;
  }
  term_ = update.term;
  leader_address_ = from;

  const Tick before = ticks_.current();
  if (update.image && update.image->position.index > state_.position().index) adopt(*std::move(update.image));
  for (const Entry& entry : update.entries) {
    if (entry.index != successor(state_.position().index)) continue;
    if (entry.previous_hash != state_.position().hash) return raise_alarm(now, std::string(kLogForkAlarm));
    apply(entry);
  }
  if (ticks_.current() > before) queries_.note_progress(now);

  if (update.position == state_.position()) {
    leader_ = update.leader;
    if (update.status.tick != status_.tick) takeovers_at_this_tick_ = 0;
    status_ = std::move(update.status);
    announced_ = std::max(announced_, status_.tick);
    leader_caught_up_ |= status_.caught_up;
    if (!first_new_tick_) first_new_tick_ = std::min(state_.schedule().horizon() - 1, status_.last_tick);
    if (update.pace) clock_.follow(now, *update.pace);
    if (status_.at_rest) timings_.note_rest();
    last_update_at_ = now;
    out_of_touch_ = false;
    publish_whole_ticks(now);
  } else if (update.position.index > state_.position().index) {
    next_heartbeat_ = std::min(next_heartbeat_, last_heartbeat_ + kLeastBetweenHeartbeats);
  }
}

void Gateway::adopt(RunImage image) {
  epochs_ = EpochLog(image.schedule);
  state_ = RunState(std::move(image));
  ticks_.skip_through(state_.metadata().highest_recorded);
  ticks_.reach(state_.schedule().generation(), state_.schedule().recorded());
}

void Gateway::apply(const Entry& entry) {
  state_.apply(entry);
  for (const MetadataChange& change : entry.metadata) {
    const auto* published = std::get_if<Records>(&change);
    if (!published) continue;
    for (const TickRecord& record : published->records) ticks_.offer(record);
  }
  for (const ScheduleChange& change : entry.schedule) {
    epochs_.follow(change);
    moves_.follow(change, state_.schedule().generation(), ticks_.current());
    if (const auto* restart = std::get_if<Restart>(&change)) ticks_.reach(restart->generation, restart->first_tick - 1);
  }
  if (const auto& archives = state_.metadata().archives; !archives.empty()) {
    ticks_.trim(archives.back().last_tick);
    epochs_.trim(archives.back().last_epoch);
  }
}

void Gateway::receive(Instant now, Published& published) {
  const Schedule& schedule = state_.schedule();
  const TickRecord& record = published.record;
  if (!leader_ || published.term < term_ || !alarm_.empty()) return;
  // A tick is published only if its table is known here. A record that arrives before its seal is dropped, and comes
  // again through the log.
  if (record.generation != schedule.generation() || record.tick > schedule.horizon()) return;
  publish(now, std::move(published));
}

void Gateway::publish_whole_ticks(Instant now) try {
  if (!leader_ || !alarm_.empty() || status_.withholds_ticks) return;
  // Some ticks may have been published from the leader's records, and their reports may never arrive here.
  assembler_.skip_through(state_.schedule().recorded(), state_.metadata().last_summary);
  if (const TickRecord* current = ticks_.find(ticks_.current()))
    assembler_.skip_through(current->tick, current->summary);
  while (std::optional<Published> published = assembler_.take_next()) {
    if (clock_.running()) published->lateness = now - clock_.due(published->record.tick);
    publish(now, *std::move(published));
  }
} catch (const Violation& violation) {
  raise_alarm(now, violation.what());
}

void Gateway::publish(Instant now, Published published) {
  const Schedule& schedule = state_.schedule();
  const TickRecord& record = published.record;
  Effort effort = effort_of(published.workers);
  const auto& order = schedule.checkpoint();
  effort.checkpointing = order && state_.saved_tick() < order->tick && order->tick <= record.tick;
  ticks_.offer(record, effort);
  queries_.note_progress(now);
  moves_.credit(published.all_reports());
  if (auto why = timings_.add(now, std::move(published), status_.period)) effects_.warn("slow_tick", *std::move(why));
}

void Gateway::raise_alarm(Instant now, std::string reason) {
  effects_.error("alarm", reason);
  commands_.raise(now, Alarm{reason});
  alarm_ = std::move(reason);
}

void Gateway::heartbeat(Instant now) {
  for (const Address& coordinator : options_.coordinators) {
    effects_.send(coordinator, Lane::control, GatewayHeartbeat{options_.incarnation, state_.position(), term_});
  }
  last_heartbeat_ = now;
  next_heartbeat_ = now + kHeartbeatInterval;
}

Instant Gateway::advance(Instant now) {
  if (!last_update_at_) last_update_at_ = now;
  if (obstacle_ && now - obstacle_->second > kGatewayOutOfTouchAfter) obstacle_.reset();
  if (now - *last_update_at_ > kGatewayOutOfTouchAfter && !std::exchange(out_of_touch_, true)) {
    effects_.warn("out_of_touch", problem());
  }
  if (ticks_.diverged() && alarm_.empty()) {
    raise_alarm(now, fmt::format("a gateway saw tick {} published twice with different results", *ticks_.diverged()));
  }
  if (now >= next_heartbeat_) heartbeat(now);
  if (out_of_touch_ || !alarm_.empty()) queries_.refuse_all(problem().text, answers_);
  // Until the log is up to date, the status is a placeholder. Queries would mistake its `last_tick` of 0 for the end of
  // the run.
  const Instant queries =
      leader_ ? queries_.advance(now, {state_, status_, ticks_, assembler_, *first_new_tick_}, effects_, answers_)
              : kNever;
  return std::min({next_heartbeat_, queries, commands_.advance(now, leader_address_, state_, effects_, answers_),
                   archives_.advance(now, state_.metadata(), effects_, answers_)});
}

// ---- Serving clients ----

void Gateway::ask(Instant now, RequestId request, Request what) {
  std::visit(Overloaded{
                 [&](const AskCells& query) { ask_cells(now, request, query); },
                 [&](const AskTable& table) { ask_table(now, request, table.epoch); },
                 [&](const AskRecords& records) { ask_records(now, request, records.from); },
                 [&](Command::Action action) { commands_.ask(now, request, std::move(action), answers_); },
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

void Gateway::ask_records(Instant now, RequestId request, Tick from) {
  if (from < ticks_.first_held()) return archives_.ask(now, request, from, answers_);
  Records found;
  for (Tick tick = from; tick <= ticks_.highest() && tick - from < kRecordsInAnswer; ++tick) {
    found.records.push_back(*ticks_.find(tick));
  }
  answers_.push_back({{request}, std::move(found)});
}

HaltReason Gateway::problem() const {
  if (!alarm_.empty()) return reason_for_alarm(alarm_);
  if (out_of_touch_ && obstacle_) return {HaltReason::Kind::etcd_unavailable, obstacle_->first.reason};
  if (!out_of_touch_) return {};
  return {HaltReason::Kind::no_leader,
          "this gateway hears from no leader: the coordinators are down, cut off, or without etcd"};
}

Epoch Gateway::current_epoch() const {
  const Schedule& schedule = state_.schedule();
  if (schedule.layouts().empty()) return {};
  return schedule.layout_at(std::max(ticks_.current(), schedule.layouts().front().first_tick)).epoch;
}

std::optional<StreamHead> Gateway::stream_head() const {
  if (!leader_) return std::nullopt;
  return StreamHead{ticks_.highest(), std::max(ticks_.highest(), announced_),
                    status_.phase == RunPhase::finished && ticks_.current() >= status_.tick};
}

Overview Gateway::overview() const {
  const Schedule& schedule = state_.schedule();
  const TickRecord* highest = ticks_.find(ticks_.highest());
  const Tick known = std::max(ticks_.highest(), announced_);
  Overview overview{.status = status_,
                    .intent = state_.metadata().intent,
                    .alarm = alarm_.empty() ? state_.metadata().alarm : alarm_,
                    .leader = out_of_touch_ ? std::nullopt : leader_,
                    .term = term_,
                    .generation = schedule.generation(),
                    .epoch = current_epoch(),
                    .tick = leader_caught_up_ && known >= first_new_tick_ ? known : kNoTick,
                    .saved_tick = state_.metadata().witnessed.saved_tick,
                    .horizon = schedule.horizon(),
                    .highest_recorded = state_.metadata().highest_recorded,
                    .highest_runnable = state_.highest_runnable(),
                    .builds = leader_ ? state_.metadata().builds : std::vector<Build>{},
                    .cells = (highest ? highest->summary : state_.metadata().last_summary).cells,
                    .roster = schedule.layouts().empty() ? nullptr : schedule.layouts().front().roster,
                    .timing = timings_.latest(),
                    .previous_timing = timings_.previous(),
                    .moves = moves_.count(),
                    .slow_ticks = timings_.slow_count(),
                    .waiting_queries = queries_.waiting(),
                    .rebound_queries = queries_.rebound()};
  if (status_.replicas > 1 && !schedule.layouts().empty())
    overview.unprotected_shards = count_unpaired(*schedule.layouts().front().shards);
  overview.status.tick = std::max(status_.tick, ticks_.current());
  if (!alarm_.empty() || (out_of_touch_ && (leader_ || obstacle_))) overview.status.phase = RunPhase::halted;
  if (out_of_touch_ && obstacle_) overview.status.damaged_etcd_members = obstacle_->first.damaged_etcd_members;
  if (problem()) overview.status.reason = problem();
  // A leader explains a stall only after watching it for a while, which leaders that keep deposing each other never do.
  if (!overview.status.reason && status_.phase != RunPhase::finished && takeovers_at_this_tick_ > 1) {
    overview.status.reason = {
        HaltReason::Kind::no_leader,
        fmt::format("the leader has changed {} times since the last tick; see the coordinators' logs",
                    takeovers_at_this_tick_)};
  }
  return overview;
}

std::variant<Refusal, std::span<const Input>> Gateway::inputs() const {
  if (problem()) return Refusal{Refusal::Kind::unavailable, problem().text};
  if (!leader_) return Refusal{Refusal::Kind::unavailable, status_.reason.text};
  return state_.witnessed_inputs();
}

std::vector<MoveRecord> Gateway::moves(std::size_t most) const {
  return moves_.latest(most, state_.schedule().generation(), ticks_.current());
}

}  // namespace tickgrid::protocol::gateway
