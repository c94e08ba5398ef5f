#include "protocol/coordinator/leader.hpp"

#include <fmt/format.h>

namespace tickgrid {
namespace {

/// Fast ticks share entries, to spare etcd.
constexpr Duration kDraftEvery = 10ms;
/// With nothing to log, the head is rewritten this often, so that standbys see the leader live.
constexpr Duration kTouchEvery = 200ms;
/// Even if nothing happens, silences are looked at this often.
constexpr Duration kReviewEvery = 50ms;

}  // namespace

Leader::Leader(LeaderContext context, Instant now)
    : context_(std::move(context)),
      publisher_(context_, now),
      notary_(context_, now),
      custodian_(context_, context_.census, notary_),
      model_(context_),
      inputs_(context_, notary_, model_),
      sealer_(context_, publisher_, model_, now),
      recovery_(context_, context_.quarantine, publisher_, model_, cutter_),
      rollback_limit_(context_, now),
      checkpoints_(context_, context_.quarantine, publisher_, now),
      archiver_(context_),
      herald_(context_, publisher_, sealer_),
      alarm_(context_.books().alarm),
      next_draft_(now),
      reviewed_at_(now),
      next_review_(now) {
  if (context_.books().builds.empty()) takes_charge_ = Build::Basis::first;
  context_.quarantine.adopt(now, context_.books().slow_machines);
  const Roll& roll = context_.roll;
  for (const auto& [id, heard] : roll.stores()) cross_check(heard.beat);
  weigh_strangers();
  for (const auto& [address, heard] : roll.gateways()) herald_.hear(address, heard.beat);
  for (const auto& [id, heard] : roll.workers()) {
    cross_check(heard.beat.position);
    if (heard.beat.pace) publisher_.adopt(heard.beat_at, *heard.beat.pace);
  }
  if (!doubt_) herald_.introduce(now);
}

void Leader::handle(Instant now, Received received) {
  next_review_ = std::min(next_review_, reviewed_at_ + kDraftEvery);
  std::visit(Overloaded{
                 [&](Report& report) {
                   publisher_.add(std::move(report));
                   publish(now);
                 },
                 [&](WorkerBeat& beat) { hear(now, beat); },
                 [&](ProfileReport& report) { sealer_.observe(std::move(report)); },
                 [&](PartStored& part) { checkpoints_.add(std::move(part)); },
                 [&](StoreBeat& beat) {
                   cross_check(beat);
                   weigh_strangers();
                   if (doubt_ || notary_.keeps_waiting(now, beat)) return;
                   if (notary_.is_new(beat)) refuse_waiting_trust(beat.location.id);
                   if (notary_.is_new(beat) && context_.begun()) call_roll(now);
                   notary_.hear(now, beat);
                   if (notary_.trusts_log()) custodian_.hear(beat);
                 },
                 [&](PieceRequest& request) { notary_.handle(request); },
                 [&](ChunkAck& ack) {
                   archiver_.handle(now, ack);
                   checkpoints_.handle(now, ack);
                 },
                 [&](ChunkPart& part) {
                   custodian_.hear(received.from, part.name, true);
                   if (!part.bytes.empty()) recovery_.hear_part(now, received.from);
                 },
                 [&](ChunkMissing& missing) { custodian_.hear(received.from, missing.name, missing.unreadable); },
                 [&](Probe& reply) { context_.quarantine.handle(now, reply); },
                 [&](GatewayBeat& beat) {
                   cross_check(beat.position);
                   herald_.hear(received.from, beat);
                 },
                 [&](Command& command) { accept(now, received.from, command); },
                 [&](AskEnding&) {
                   if (const auto answer = ending(now)) context_.effects.send(received.from, Lane::control, *answer);
                 },
                 [](auto&) {},
             },
             received.message);
}

void Leader::handle(Instant now, JobOutput& output) {
  model_.handle(output);
  inputs_.handle(output);
  sealer_.handle(output);
  cutter_.handle(output);
  next_review_ = now;
}

void Leader::handle(Instant now, const JobDone& done) {
  model_.handle(done);
  inputs_.handle(done);
  sealer_.handle(done);
  cutter_.handle(done);
  next_review_ = now;
}

void Leader::hear(Instant now, const WorkerBeat& beat) {
  cross_check(beat.position);
  if (doubt_) return;
  if (beat.pace) publisher_.adopt(now, *beat.pace);
  // The leader that published the generation's first tick may have died before it told anybody the pace.
  const bool awaits_pace = beat.generation == context_.schedule().generation() && !publisher_.metronome().running() &&
                           beat.whole_tick >= context_.schedule().generation_first_tick() &&
                           publisher_.tick() >= context_.schedule().generation_first_tick();
  if (awaits_pace && context_.options.period > Duration{}) publisher_.set_pace(now);
  if (!beat.alarm.empty() && beat.generation == context_.schedule().generation()) {
    raise(fmt::format("worker {}: {}", raw(beat.member.id), beat.alarm));
  }
  herald_.answer(now, beat);
  recovery_.hear(now, beat);
  holdups_.hear(now, beat);
  rollback_limit_.hear(beat);
  // It is counted on to leave, so it is asked until it has heard.
  if (!beat.leaving && is_leaving(beat))
    context_.effects.send(beat.member.address, Lane::control,
                          Leave{beat.member.incarnation, false, context_.log.term()});
  const bool free = !context_.log.is_enlisting(beat.member.id) && !context_.is_needed(beat.member) &&
                    !checkpoints_.awaits(beat.member.id);
  if (beat.leaving && free && !beat.uploading)
    context_.effects.send(beat.member.address, Lane::control, Leave{beat.member.incarnation, true});
}

void Leader::cross_check(LogPosition position) {
  if (!doubt_ && context_.log.contradicts(position)) begin_doubt(position);
}

void Leader::cross_check(const StoreBeat& beat) {
  if (!doubt_ && context_.log.contradicts(beat.witnessed, beat.provenance)) begin_doubt(beat.witnessed);
}

/// A few stores of another run are left out. If they are as many as the log lists, it may be the log that is out of
/// place, as when etcd has lost everything. So one is enough to keep a new run from beginning.
void Leader::weigh_strangers() {
  const auto& strangers = context_.roll.strangers();
  const bool are_few = context_.begun() && strangers.size() < context_.books().stores.size();
  if (doubt_ || strangers.empty() || are_few) return;
  begin_doubt(strangers.begin()->second.beat.witnessed);
  doubt_->is_by_strangers = true;
}

void Leader::begin_doubt(LogPosition position) {
  doubt_ = {position, context_.log.writes_begun() + 1};
  context_.effects.warn("log_in_doubt",
                        fmt::format("somebody has seen an entry {} that this leader has not", raw(position.index)));
}

void Leader::publish(Instant now) {
  try {
    while (!alarmed() && !doubt_ && !context_.awaits_upgrade()) {
      const std::optional<Published> published = publisher_.take_next(now);
      if (!published) return;
      herald_.publish(*published);
      sealer_.observe(now, *published);
      checkpoints_.observe(published->record);
      if (published->record.replay) context_.quarantine.note_replayed_tick(now);
      watch_health(now, *published);
      just_published_ = true;
    }
  } catch (const Violation& violation) {
    raise(violation.what());
  }
}

void Leader::watch_health(Instant now, const Published& published) {
  std::optional<ClusterHealth> health =
      health_monitor_.observe(now, published, *context_.schedule().layout_at(published.record.tick).roster);
  if (!health) return;
  // Without balancing, a slow machine can only be named and taken out of the copysets.
  for (auto& [name, machine] : health->machines) {
    if (!context_.options.balance) machine.verdict = std::min(machine.verdict, Verdict::slow);
  }
  context_.quarantine.observe(now, *health, !sealer_.is_short_of_room());
  health_ = *std::move(health);
}

void Leader::raise(std::string alarm) {
  if (alarmed()) return;
  context_.effects.error("alarm", alarm);
  alarm_ = std::move(alarm);
}

bool Leader::handle(Instant now, const TransactionResult& result) {
  const bool has_lapsed = now - context_.log.confirmed_at() > kDeadAfter;
  const StoredLog::Progress progress = context_.log.handle(now, result);
  if (has_lapsed && progress != StoredLog::Progress::none) call_roll(now);
  if (progress == StoredLog::Progress::committed) committed(now, context_.log.links().back().entry);
  if (progress != StoredLog::Progress::none) next_review_ = now;
  if (progress != StoredLog::Progress::none && progress != StoredLog::Progress::deposed && !doubt_) notary_.confirmed();
  if (doubt_ && doubt_->is_by_strangers && context_.roll.strangers().empty()) return false;
  // If somebody follows a higher term and this one can still write, etcd has forgotten that term. A claim outbids it.
  return progress != StoredLog::Progress::deposed && context_.roll.highest_term() <= context_.log.term();
}

/// After a lapse, another may have led and etcd have gone back. The clock of a machine that was suspended shows no
/// lapse, but no majority of the stores will then witness this log without one that has started again, on an old disk.
void Leader::call_roll(Instant now) {
  notary_.call_roll(now);
  for (auto& [key, request] : requests_) {
    const bool rests_on_log = !std::holds_alternative<Command::Drain>(request.action) &&
                              !std::holds_alternative<Command::TrustLog>(request.action);
    if (rests_on_log && !request.is_told) request.reply.reset();
  }
}

Instant Leader::advance(Instant now) {
  // A tick leaves for the gateways before any time is spent on planning.
  if (std::exchange(just_published_, false)) return next_review_ = now;
  const Instant upload = archiver_.advance(now);
  if (now >= next_review_) {
    next_review_ = now + kReviewEvery;
    reviewed_at_ = now;
    weigh_strangers();
    if (!doubt_) notary_.trusts_log();
    context_.census.take(now, context_.books(), context_.roll);
    if (sealer_.workers_needed() > 0)
      context_.quarantine.note_halt_for_memory();
    else if (checkpoints_.arrears(now) >= kLongArrears)
      context_.quarantine.note_arrears(now);
    context_.quarantine.review(now, context_.roll, context_.schedule(), sealer_.is_short_of_room());
    if (const std::optional<Holdups::Verdict> verdict = holdups_.judge(now)) recovery_.do_without(now, *verdict);
    recovery_.examine(now, sealer_.has_found_room());
    // Otherwise a slow etcd would be given one touch after another, each of which ends in a lapse.
    if (!notary_.awaits_answers(now)) {
      serve_requests(now);
      if (!context_.log.writing()) write(now);
      herald_.feed(status(now));
    }
  }
  if (context_.log.has_transaction()) {
    // A standby takes over from a leader that hears fewer processes, and to hear is of no use without being heard.
    // One that is in doubt calls no store, and so can expect no answers.
    const u32 heard = !doubt_ && notary_.is_unheard() ? 0 : context_.roll.heard_lately();
    context_.etcd.submit(now, context_.log.next_transaction(heard).value());
  }
  return std::min(upload, next_review_);
}

void Leader::write(Instant now) {
  StoredLog& log = context_.log;
  if (now < next_draft_) {
    next_review_ = next_draft_;
    return;
  }
  if (!doubt_ && notary_.trusts_log()) {
    Entry entry;
    std::optional<RunImage> new_base = archiver_.propose(entry);
    draft(now, entry);
    if (!entry.books.empty() || !entry.schedule.empty()) {
      next_draft_ = now + kDraftEvery;
      return log.append(std::move(entry), std::move(new_base));
    }
  }
  const bool is_awaited = herald_.needs_write() || awaited_write_ > log.writes_begun();
  if (now - log.confirmed_at() >= kTouchEvery || is_awaited || log.preparing_base()) log.touch();
}

void Leader::draft(Instant now, Entry& entry) {
  publisher_.record(entry);
  save_if_all_workers_leave();
  try {
    if (!alarmed()) checkpoints_.save(now, entry);
  } catch (const Violation& violation) {
    raise(violation.what());
  }
  if (const auto basis = std::exchange(takes_charge_, std::nullopt))
    entry.books.emplace_back(Build{context_.options.build, context_.state().saved_tick() + 1, *basis});
  const bool may_compute = !context_.awaits_upgrade() && !context_.ends_too_soon() && !is_stopped_at_start();
  rollback_limit_.count(now, entry);
  const bool halted = alarmed() || rollback_limit_.halts(now);
  // A generation starts from the tick that the log has as saved, so a new manifest goes first, by itself.
  const bool may_restart = find_change<Manifest>(entry.books) == nullptr && (!halted || recovery_.from_cold());
  if (may_compute && may_restart && recovery_.propose(now, entry)) {
    close_generation();
  } else {
    std::set<StoreId> receiving = checkpoints_.receiving_stores();
    for (const StoreId store : archiver_.receiving_stores()) receiving.insert(store);
    custodian_.propose(entry, receiving);
    if (may_compute && context_.begun()) draft_ticks(now, entry);
  }
  recovery_.propose_impasse(entry);
  inputs_.propose_refusals(entry);
  notary_.propose(entry);
  for (const StoreId store : stores_to_forget_) entry.books.emplace_back(Retirement{store, true});
  rollback_limit_.propose(entry);
  context_.quarantine.propose(context_.books(), entry);
  intents_.propose(entry, recovery_.may_be_cold());
  if (sealer_.owes_repartition() != context_.books().owes_repartition)
    entry.books.emplace_back(Repartition{sealer_.owes_repartition()});
  if (alarm_ != context_.books().alarm) entry.books.emplace_back(Alarm{alarm_});
}

void Leader::close_generation() {
  publisher_.close();
  started_cold_ = recovery_.from_cold();
  if (!started_cold_) return;
  alarm_.clear();
  rollback_limit_.reset();
  intents_.begin_launch();
}

void Leader::draft_ticks(Instant now, Entry& entry) {
  const Schedule& schedule = context_.schedule();
  Seal seal{schedule.horizon(), publisher_.tick()};
  const Tick limit = seal_limit();
  const bool is_sound = !alarmed() && recovery_.cause().empty();
  if (is_sound) {
    propose_spares(context_, entry);
    inputs_.propose(entry);
    const bool could_go_on = context_.state().saved_tick() == context_.rest_tick() && schedule.horizon() < limit;
    if (could_go_on && sealer_.doubts_forecast(now) && recovery_.next_tick_may_fit().value_or(false))
      sealer_.try_next_tick();
    // A sealer that is out of room seals nothing, but must go on looking for some.
    const Tick trusted = sealer_.workers_needed() > 0 ? limit : notary_.highest_horizon(entry);
    seal.horizon = sealer_.extend(now, std::min(limit, trusted), entry);
    const bool comes_to_rest = seal.horizon >= limit || sealer_.workers_needed() > 0;
    checkpoints_.order(now, comes_to_rest ? std::optional(seal.horizon - 1) : std::nullopt, entry);
  }
  const Duration tick = std::max(context_.options.period, publisher_.interval());
  notary_.move_ceiling(seal.horizon, alarmed() || sealer_.workers_needed() > 0 ? seal.horizon : limit, tick, entry);
  if (seal.horizon != schedule.horizon() || seal.recorded != schedule.recorded()) entry.schedule.emplace_back(seal);
  if (is_sound) inputs_.vet_next(entry);
}

bool Leader::stores_have_quorum() const { return !choose_copysets(context_, 0).empty(); }

bool Leader::is_stopped_at_start() const {
  const bool owes_ticks = context_.books().witnessed.saved_tick < context_.last_owed_tick();
  const bool can_replay = !context_.awaits_upgrade() && !context_.ends_too_soon();
  return intents_.stops_this_launch() && recovery_.may_be_cold() && !(owes_ticks && can_replay);
}

Tick Leader::seal_limit() const {
  const Tick end = std::min(context_.options.ticks, recovery_.barrier().value_or(context_.options.ticks));
  if (!stores_have_quorum()) return context_.schedule().horizon();
  // Queries never go back, so a run that is to rest after a rollback first replays what has been published.
  const Tick rest = std::max(context_.must_reach(), context_.books().promised_rest);
  return intents_.intent() == Intent::run ? end : std::min(end, rest + 1);
}

void Leader::committed(Instant now, const Entry& entry) {
  Effects& effects = context_.effects;
  if (const auto* restart = find_change<Restart>(entry.schedule)) {
    effects.info("generation_begun",
                 fmt::format("generation {} starts with tick {}, on {} workers", raw(restart->generation),
                             restart->first_tick, restart->roster.size()));
    context_.inherited_ceiling = kNoTick;
    publisher_.restart(now);
    sealer_.restart(recovery_.load_of_cut());
    recovery_.restart();
    rollback_limit_.restart();
    checkpoints_.restart(now);
    holdups_.restart();
  }
  // A pause is not a delay to be caught up with.
  const auto* intent = find_change<Intent>(entry.books);
  if (intent != nullptr && *intent == Intent::run && publisher_.metronome().running()) publisher_.set_pace(now);
  if (const auto* build = find_change<Build>(entry.books); build != nullptr && build->basis != Build::Basis::first) {
    effects.warn("upgraded",
                 fmt::format("build {} takes over from tick {}, {}", build->id, build->first_tick,
                             build->basis == Build::Basis::forced ? "unchecked" : "having reproduced the run"));
  }
  if (const auto* manifest = find_change<Manifest>(entry.books))
    effects.info("saved", fmt::format("tick {}", manifest->tick));
  if (const auto* cutover = find_change<Cutover>(entry.schedule)) {
    effects.debug("cutover_sealed", fmt::format("epoch {} at tick {}, {} moves", raw(cutover->epoch),
                                                cutover->first_tick, cutover->moves.size()));
  }
  herald_.announce(now);
  custodian_.committed(entry);
  notary_.committed(entry);
}

}  // namespace tickgrid
