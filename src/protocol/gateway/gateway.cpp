#include "protocol/gateway/gateway.hpp"

#include <fmt/format.h>

#include "base/hash.hpp"

namespace tickgrid::gateway {
namespace {

constexpr Duration kLongestSilence = 2500ms;
/// A feed that leaves a gap prompts a beat, and a beat prompts a feed: this keeps the two from spinning.
constexpr Duration kLeastBetweenBeats = 10ms;
constexpr Duration kResendAfterBreak = 50ms;
/// By then a tick that stands still must have a reason. The leader has had half a second to send its own.
constexpr Duration kOverdue = 4s;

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
      status_{.reason = "waiting for a leader"},
      queries_(row_bytes(schema), first_number(options_.incarnation)),
      commands_(first_number(options_.incarnation)),
      archives_(options_.machine) {}

// ---- Following the leader ----

void Gateway::handle(Instant now, Event event) {
  if (auto* received = std::get_if<Received>(&event)) {
    std::visit(Overloaded{
                   [&](Feed& feed) { receive(now, received->from, feed); },
                   [&](Published& published) { receive(now, published); },
                   [&](QueryPart& part) { queries_.handle(now, part, answers_); },
                   [&](CannotLead& obstacle) { obstacle_.emplace(std::move(obstacle), now); },
                   [&](CommandReply& reply) { commands_.handle(reply, term_, answers_); },
                   [&](ChunkPart& part) { archives_.fetcher().handle(now, part); },
                   [&](ChunkMissing& missing) { archives_.fetcher().handle(now, missing); },
                   [](auto&) {},
               },
               received->message);
  } else if (const auto* broken = std::get_if<LinkBroken>(&event)) {
    queries_.handle(now, *broken);
    archives_.fetcher().handle(now, *broken);
    if (broken->peer == leader_address_) commands_.send_again(now + kResendAfterBreak);
  } else if (std::holds_alternative<Terminate>(event)) {
    effects_.exit = true;
  }
}

void Gateway::receive(Instant now, const Address& from, Feed& feed) {
  if (feed.gateway != options_.incarnation || feed.term < term_ || !alarm_.empty()) return;
  if (feed.term > term_) {
    commands_.send_again(now);
    if (standstill_) ++standstill_->takeovers;
  }
  term_ = feed.term;
  leader_address_ = from;
  // It comes from the leader's options, so it holds whatever becomes of the rest.
  status_.last_tick = feed.status.last_tick;
  if (feed.status.credit != LogCredit::confirmed) return note_doubt(now, feed);

  const Tick before = ticks_.current();
  const Generation generation = state_.schedule().generation();
  if (feed.image && feed.image->position.index > state_.position().index) adopt(*std::move(feed.image));
  for (const Entry& entry : feed.entries) {
    if (entry.index != successor(state_.position().index)) continue;
    if (entry.previous_hash != state_.position().hash) return raise_alarm(now, "a gateway saw the log fork");
    apply(entry);
  }
  if (ticks_.current() > before) queries_.note_progress(now);
  if (ticks_.current() != before || state_.schedule().generation() != generation) figures_.reset();

  if (feed.position == state_.position()) {
    leader_ = feed.leader;
    run_ = feed.run;
    news_.settle(feed.answered, answers_);
    status_ = std::move(feed.status);
    announced_ = std::max(announced_, status_.tick);
    caught_up_ |= status_.caught_up;
    if (!feed.figures.empty()) figures_ = std::make_shared<const std::vector<WorkerFigures>>(std::move(feed.figures));
    if (status_.at_rest) timings_.note_rest();
    last_fed_ = now;
    out_of_touch_ = is_long_unconfirmed_ = false;
  } else if (feed.position.index > state_.position().index) {
    beat_soon();
  }
}

void Gateway::watch_stall(Instant now) {
  const Tick tick = std::max(status_.tick, ticks_.current());
  if (!standstill_ || standstill_->tick != tick) standstill_ = {tick, now};
  standstill_->is_overdue = now - standstill_->since > kOverdue + status_.period;
}

/// Takes from the status only what does not depend on the leader's log.
void Gateway::note_doubt(Instant now, Feed& feed) {
  if (leader_) leader_ = feed.leader;
  if (status_.credit == LogCredit::confirmed) unconfirmed_since_ = now;
  is_long_unconfirmed_ = now - unconfirmed_since_ > kLongestSilence;
  // A leader that has yet to hear the stores does not clear what its predecessor has found.
  if (!is_contradicted() || feed.status.credit == LogCredit::contradicted) {
    status_.credit = feed.status.credit;
    status_.phase = feed.status.phase;
    status_.reason = std::move(feed.status.reason);
  }
  status_.damaged_etcd_members = std::move(feed.status.damaged_etcd_members);
  status_.caught_up = false;
  last_fed_ = now;
  out_of_touch_ = false;
}

void Gateway::adopt(RunImage image) {
  epochs_ = EpochLog(image.schedule);
  state_ = RunState(std::move(image));
  ticks_.skip_through(state_.books().highest_recorded);
  ticks_.reach(state_.schedule().generation(), state_.schedule().recorded());
}

void Gateway::apply(const Entry& entry) {
  state_.apply(entry);
  for (const BookChange& change : entry.books) {
    const auto* published = std::get_if<Records>(&change);
    if (!published) continue;
    for (const TickRecord& record : published->records) ticks_.offer(record);
  }
  for (const ScheduleChange& change : entry.schedule) {
    epochs_.follow(change);
    moves_.follow(change, state_.schedule().generation(), ticks_.current());
    if (const auto* restart = std::get_if<Restart>(&change)) ticks_.reach(restart->generation, restart->first_tick - 1);
  }
  if (const auto& archives = state_.books().archives; !archives.empty()) {
    ticks_.trim(archives.back().last_tick);
    epochs_.trim(archives.back().last_epoch);
  }
}

void Gateway::receive(Instant now, Published& published) {
  const Schedule& schedule = state_.schedule();
  const TickRecord& record = published.record;
  if (!leader_ || published.term < term_ || !alarm_.empty() || is_contradicted()) return;
  // Whatever is published has its table here. A record that has outrun its seal comes again through the log.
  if (record.generation != schedule.generation() || record.tick > schedule.horizon()) return;

  Effort effort = effort_of(published.workers);
  const auto& order = schedule.checkpoint();
  effort.checkpointing = order && state_.saved_tick() < order->tick && order->tick <= record.tick;
  ticks_.offer(record, effort);
  queries_.note_progress(now);
  moves_.credit(published.workers);
  if (auto why = timings_.add(now, std::move(published), status_.period)) effects_.warn("slow_tick", *std::move(why));
}

void Gateway::raise_alarm(Instant now, std::string reason) {
  effects_.error("alarm", reason);
  commands_.raise(now, Alarm{reason});
  alarm_ = std::move(reason);
}

void Gateway::beat(Instant now) {
  for (const Address& coordinator : options_.coordinators) {
    effects_.send(coordinator, Lane::control,
                  GatewayBeat{options_.incarnation, state_.position(), term_, news_.question(), lacks_figures()});
  }
  last_beat_ = now;
  next_beat_ = now + kBeatEvery;
}

bool Gateway::lacks_figures() const {
  const auto seen = timings_.latest();
  return !seen || seen->generation != state_.schedule().generation() || (status_.at_rest && seen->tick < status_.tick);
}

void Gateway::beat_soon() { next_beat_ = std::min(next_beat_, last_beat_ + kLeastBetweenBeats); }

Instant Gateway::advance(Instant now) {
  if (!last_fed_) last_fed_ = now;
  if (obstacle_ && now - obstacle_->second > kLongestSilence) obstacle_.reset();
  if (now - *last_fed_ > kLongestSilence && !std::exchange(out_of_touch_, true)) {
    effects_.warn("out_of_touch", trouble());
  }
  if (ticks_.diverged() && alarm_.empty()) {
    raise_alarm(now, fmt::format("a gateway saw tick {} published twice with different results", *ticks_.diverged()));
  }
  if (leader_) watch_stall(now);
  if (now >= next_beat_) beat(now);
  if (!trouble().empty()) queries_.refuse_all(trouble(), answers_);
  news_.give_up(now, trouble(), answers_);
  // Before the first whole feed the status is not the leader's, and its last tick of 0 would be taken at its word.
  const Instant queries = leader_ ? queries_.advance(now, {state_, status_, ticks_}, effects_, answers_) : kNever;
  return std::min({next_beat_, queries, commands_.advance(now, leader_address_, state_, effects_, answers_),
                   archives_.advance(now, state_.books(), effects_, answers_)});
}

// ---- Serving clients ----

void Gateway::ask(Instant now, RequestId request, Request what) {
  if (is_contradicted()) {
    // No repetition can make up for a lost entry, so the operator's word gets a refusal that is final.
    const auto* action = std::get_if<Command::Action>(&what);
    const bool is_final = action != nullptr && vouches_for_log(*action);
    const Refusal::Kind kind = is_final ? Refusal::Kind::conflict : Refusal::Kind::unavailable;
    return answers_.push_back({{request}, Refusal{kind, trouble()}});
  }
  std::visit(Overloaded{
                 [&](const AskCells& query) { ask_cells(now, request, query); },
                 [&](const AskTable& table) { ask_table(now, request, table.epoch); },
                 [&](const AskRecords& records) { ask_records(now, request, records.from); },
                 [&](AskNews) { ask_news(now, request); },
                 [&](Command::Action action) { commands_.ask(now, request, std::move(action), answers_); },
             },
             std::move(what));
}

void Gateway::ask_cells(Instant now, RequestId request, const AskCells& query) {
  const Tick last = status_.phase == RunPhase::finished ? status_.tick : status_.last_tick;
  if (leader_ && !out_of_touch_ && query.min_tick > last) {
    const std::string mend = fmt::format("`min_tick` is beyond the run's last tick, which is {}", last);
    return answers_.push_back({{request}, Refusal{Refusal::Kind::invalid, mend}});
  }
  queries_.ask(now, request, query, answers_);
}

void Gateway::ask_table(Instant now, RequestId request, std::optional<Epoch> epoch) {
  const Schedule& schedule = state_.schedule();
  if (schedule.layouts().empty()) return answers_.push_back(unavailable(request, "the run has no table yet"));
  const bool is_past = epoch && *epoch <= schedule.newest().epoch;
  if (!is_past && !trouble().empty()) return answers_.push_back(unavailable(request, trouble()));
  if (epoch && (!is_past || *epoch == Epoch{})) {
    const std::string mend = fmt::format("epochs run from 1 to {} so far", raw(schedule.newest().epoch));
    return answers_.push_back({{request}, Refusal{Refusal::Kind::not_found, mend}});
  }
  const Epoch wanted = epoch.value_or(current_epoch());
  if (auto table = epochs_.find(wanted)) return answers_.push_back({{request}, *std::move(table)});
  const std::vector<ArchiveRef>& archives = state_.books().archives;
  if (archives.empty() || wanted > archives.back().last_epoch)
    return answers_.push_back({{request}, Refusal{Refusal::Kind::not_found, "a rollback skipped that epoch"}});
  archives_.ask(now, request, wanted, answers_);
}

void Gateway::ask_news(Instant now, RequestId request) {
  // Those that come while one waits share a later beat.
  if (news_.is_empty()) beat_soon();
  news_.ask(now, request);
}

void Gateway::ask_records(Instant now, RequestId request, Tick from) {
  if (from < ticks_.first_held()) return archives_.ask(now, request, from, answers_);
  Records found;
  for (Tick tick = from; tick <= ticks_.highest() && tick - from < kRecordsInAnswer; ++tick) {
    found.records.push_back(*ticks_.find(tick));
  }
  answers_.push_back({{request}, std::move(found)});
}

std::string Gateway::trouble() const {
  if (!alarm_.empty()) return alarm_;
  if (is_contradicted()) return status_.reason;
  if (is_long_unconfirmed_ && !out_of_touch_) return status_.reason;
  if (out_of_touch_ && obstacle_) return obstacle_->first.reason;
  return out_of_touch_ ? "this gateway hears from no leader: the coordinators are down, cut off, or without etcd" : "";
}

Epoch Gateway::current_epoch() const {
  const Schedule& schedule = state_.schedule();
  if (schedule.layouts().empty()) return {};
  return schedule.layout_at(std::max(ticks_.current(), schedule.layouts().front().first_tick)).epoch;
}

std::optional<StreamHead> Gateway::stream_head() const {
  if (!leader_ || is_contradicted()) return std::nullopt;
  return StreamHead{ticks_.highest(), std::max(ticks_.highest(), announced_),
                    status_.phase == RunPhase::finished && ticks_.current() >= status_.tick};
}

Overview Gateway::overview() const {
  const Schedule& schedule = state_.schedule();
  const TickRecord* highest = ticks_.find(ticks_.highest());
  Overview overview{.status = status_,
                    .run = run_,
                    .intent = state_.books().intent,
                    .stop_id = state_.books().intent == Intent::stop ? state_.books().commanded.holder : 0,
                    .alarm = alarm_.empty() ? state_.books().alarm : alarm_,
                    .leader = out_of_touch_ ? std::nullopt : leader_,
                    .term = term_,
                    .generation = schedule.generation(),
                    .epoch = current_epoch(),
                    .tick = caught_up_ ? std::max(ticks_.highest(), announced_) : kNoTick,
                    .saved_tick = state_.books().witnessed.saved_tick,
                    .save_pending = state_.saved_tick() > state_.books().witnessed.saved_tick,
                    .horizon = schedule.horizon(),
                    .highest_recorded = state_.books().highest_recorded,
                    .builds = leader_ ? state_.books().builds : std::vector<Build>{},
                    .cells = (highest ? highest->tally : state_.books().last_tally).cells,
                    .roster = schedule.layouts().empty() ? nullptr : schedule.layouts().front().roster,
                    .timing = timings_.latest(),
                    .figures = lacks_figures() ? figures_ : nullptr,
                    .moves = moves_.count(),
                    .slow_ticks = timings_.slow_count(),
                    .waiting_queries = queries_.waiting(),
                    .rebound_queries = queries_.rebound()};
  overview.status.tick = std::max(status_.tick, ticks_.current());
  if (overview.intent == Intent::pause && lacks_figures() && !has_every_figure(overview))
    overview.status.at_rest = false;
  if (!alarm_.empty() || (out_of_touch_ && (leader_ || obstacle_))) overview.status.phase = RunPhase::halted;
  if (out_of_touch_ && obstacle_) overview.status.damaged_etcd_members = obstacle_->first.damaged_etcd_members;
  if (!trouble().empty()) overview.status.reason = trouble();
  if (overview.status.reason.empty() && status_.phase != RunPhase::finished) overview.status.reason = describe_stall();
  return overview;
}

/// The last resort, which needs nothing but this gateway's clock. A leader may be new, or its word may be late.
std::string Gateway::describe_stall() const {
  if (!standstill_) return {};
  if (standstill_->takeovers > 1) {
    return fmt::format("the leader has changed {} times since the last tick; see the coordinators' logs",
                       standstill_->takeovers);
  }
  return standstill_->is_overdue ? "the next tick is overdue, and this gateway has yet to hear why from a leader" : "";
}

std::variant<Refusal, std::span<const Input>> Gateway::inputs() const {
  if (!trouble().empty()) return Refusal{Refusal::Kind::unavailable, trouble()};
  if (!leader_ || status_.credit != LogCredit::confirmed) return Refusal{Refusal::Kind::unavailable, status_.reason};
  return state_.witnessed_inputs();
}

std::vector<MoveStory> Gateway::moves(std::size_t most) const {
  return moves_.latest(most, state_.schedule().generation(), ticks_.current());
}

}  // namespace tickgrid::gateway
