#include "protocol/coordinator/leader.hpp"

#include <fmt/format.h>

#include "protocol/coordinator/durability/copysets.hpp"
#include "protocol/coordinator/standby.hpp"
#include "protocol/timing/heartbeats.hpp"
#include "protocol/timing/leader.hpp"

namespace tickgrid::protocol {
namespace {

/// It leaves the time to save and load a tick.
constexpr Duration kLongRest = 5s;

}  // namespace

Leader::Leader(LeaderContext context, ModelFollower& follower, Instant now)
    : context_(std::move(context)),
      publisher_(context_, now),
      loss_guard_(context_, now),
      placement_(context_, context_.copy_counts, loss_guard_),
      model_(context_, follower),
      inputs_(context_, loss_guard_, model_),
      replica_monitor_(context_, context_.quarantine, publisher_, now),
      sealer_(context_, publisher_, model_, protection_, now),
      recovery_(context_, context_.quarantine, publisher_, model_, cutter_, rebuilds_),
      rollback_limit_(context_, now),
      checkpoints_(context_, context_.quarantine, publisher_, now),
      archiver_(context_),
      broadcaster_(context_, publisher_, sealer_),
      alarm_(logged_alarm()),
      next_draft_(now),
      reviewed_at_(now),
      next_review_(now) {
  if (context_.metadata().builds.empty()) takes_charge_ = Build::Basis::first;
  const FailureDetector& detector = context_.detector;
  context_.quarantine.adopt(now, context_.metadata().slow_machines, detector);
  for (const auto& [id, heard] : detector.stores()) trust_.cross_check(heard.heartbeat);
  trust_.weigh_strangers();
  for (const auto& [address, heard] : detector.gateways()) broadcaster_.hear(address, heard.heartbeat);
  for (const auto& [id, heard] : detector.workers()) trust_.cross_check(heard.heartbeat.position);
  context_.wall_clock.read(now, context_.options, detector);
  publisher_.inherit_pace(now);
  if (!trust_.is_in_doubt()) broadcaster_.introduce(now);
}

void Leader::handle(Instant now, Received received) {
  next_review_ = std::min(next_review_, reviewed_at_ + kDraftEvery);
  std::visit(Overloaded{
                 [&](Report& report) {
                   publisher_.add(now, std::move(report));
                   publish(now);
                 },
                 [&](WorkerHeartbeat& heartbeat) { hear(now, heartbeat); },
                 [&](ProfileReport& report) { sealer_.observe(now, std::move(report)); },
                 [&](RebuildProgress& progress) {
                   if (rebuilds_.handle(now, progress) || save_check_.handle(now, progress)) next_review_ = now;
                 },
                 [&](PartStored& part) { checkpoints_.add(std::move(part)); },
                 [&](StoreHeartbeat& heartbeat) {
                   publisher_.hear(now, heartbeat);
                   trust_.cross_check(heartbeat);
                   trust_.weigh_strangers();
                   if (trust_.is_in_doubt() || loss_guard_.keeps_waiting(now, heartbeat)) return;
                   if (loss_guard_.is_new(heartbeat)) refuse_waiting_trust(heartbeat.location.id);
                   if (loss_guard_.is_new(heartbeat) && context_.begun()) {
                     if (!loss_guard_.may_call_roll(now)) return;
                     call_roll(now);
                   }
                   loss_guard_.hear(now, heartbeat);
                   if (trust_.is_trusted()) placement_.hear(heartbeat);
                 },
                 [&](PieceRequest& request) { loss_guard_.handle(request); },
                 [&](ChunkAck& ack) {
                   archiver_.handle(now, ack);
                   founder_.handle(now, ack);
                   checkpoints_.handle(now, ack);
                 },
                 [&](ChunkPart& part) {
                   placement_.hear(received.from, part);
                   if (!part.bytes.empty()) recovery_.hear_part(now, received.from);
                 },
                 [&](ChunkMissing& missing) { placement_.hear(received.from, missing); },
                 [&](PathProbe& echo) { context_.quarantine.paths().handle(now, echo); },
                 [&](Probe& reply) { context_.quarantine.handle(now, reply); },
                 [&](GatewayHeartbeat& heartbeat) {
                   trust_.cross_check(heartbeat.position);
                   if (broadcaster_.is_new(received.from, heartbeat)) published_before_ = context_.last_owed_tick();
                   broadcaster_.hear(received.from, heartbeat);
                   publisher_.hear(now, heartbeat);
                 },
                 [&](Command& command) { accept(now, received.from, command); },
                 [&](AskEnding&) { context_.downlink.send(received.from, ending(now)); },
                 [](auto&) {},
             },
             received.message);
}

void Leader::handle(Instant now, JobOutput& output) {
  model_.handle(output);
  inputs_.handle(output);
  sealer_.handle(output);
  cutter_.handle(output);
  founder_.handle(now, output);
  next_review_ = now;
}

void Leader::handle(Instant now, const JobDone& done) {
  model_.handle(done);
  inputs_.handle(done);
  sealer_.handle(done);
  cutter_.handle(done);
  founder_.handle(done);
  next_review_ = now;
}

void Leader::hear(Instant now, const WorkerHeartbeat& heartbeat) {
  trust_.cross_check(heartbeat.position);
  if (trust_.is_in_doubt()) return;
  const Instant sent_at = context_.detector.workers().at(heartbeat.member.id).heartbeat_at;
  publisher_.hear(now, heartbeat, sent_at);
  if (!heartbeat.alarm.empty() && heartbeat.generation == context_.schedule().generation() && !coming_alarm_) {
    coming_alarm_ = {publisher_.whole(), {fmt::format("worker {}: {}", raw(heartbeat.member.id), heartbeat.alarm)}};
    publish(now);
  }
  broadcaster_.answer(now, heartbeat, sent_at);
  checkpoints_.hear(heartbeat);
  recovery_.hear(now, heartbeat);
  path_waits_.hear(now, heartbeat);
  rollback_limit_.hear(heartbeat);
  const auto send_leave = [&](bool at_once) {
    context_.downlink.send(heartbeat.member.address, Leave{heartbeat.member.incarnation, context_.log.term(), at_once});
  };
  // It is counted on to leave, so it is asked until it has heard.
  if (!heartbeat.leaving && is_leaving(heartbeat)) send_leave(false);
  const bool free = !context_.log.is_enlisting(heartbeat.member.id) && !context_.is_needed(heartbeat.member) &&
                    !checkpoints_.awaits(heartbeat.member.id);
  // The successors of the workers that have crashed may be all that is left to replay the published ticks with.
  const auto is_needed_to_end = [&] {
    if (is_cluster_leaving()) return !may_cluster_leave();
    const bool is_successor =
        context_.begun() && std::ranges::any_of(*context_.schedule().newest().roster, [&](const Member& member) {
          return member.id == heartbeat.member.id && member.incarnation != heartbeat.member.incarnation;
        });
    return (is_successor || (recovery_.cause() && rollback_limit_.suspects_model())) &&
           rollback_limit_.may_lead_departure(now, heartbeat.member);
  };
  if (heartbeat.leaving && free && !heartbeat.uploading && !is_needed_to_end()) send_leave(true);
}

void Leader::publish(Instant now) {
  try {
    while (!alarmed() && !trust_.is_in_doubt() && !context_.awaits_upgrade()) {
      if (coming_alarm_ && publisher_.tick() >= coming_alarm_->after) break;
      const std::optional<Published> published = publisher_.take_next(now);
      if (!published) break;
      broadcaster_.publish(*published);
      sealer_.observe(now, *published);
      checkpoints_.observe(now, published->record);
      if (published->record.replay) context_.quarantine.note_replay_progress(now);
      watch_health(now, *published);
      just_published_ = true;
    }
  } catch (const Violation& violation) {
    raise(alarm_for(violation));
  }
  if (coming_alarm_ && (publisher_.tick() >= coming_alarm_->after || !publisher_.holds_next(now)))
    raise(std::exchange(coming_alarm_, std::nullopt)->alarm);
}

void Leader::watch_health(Instant now, const Published& published) {
  std::optional<ClusterHealth> health =
      health_monitor_.observe(now, published, *context_.schedule().layout_at(published.record.tick).roster);
  if (!health) return;
  // Without balancing, a slow machine can only be named and taken out of the copysets.
  for (auto& [name, machine] : health->machines) {
    if (!context_.options.balance) machine.verdict = std::min(machine.verdict, Verdict::slow);
    // The round trips of a slow pair's neighbour take seconds too, which a link that passes its test cannot cause.
    if (machine.outlasts_stalls && path_waits_.has_passed(name)) machine.verdict = Verdict::none;
  }
  context_.quarantine.observe(now, *health, !sealer_.is_short_of_memory());
  protection_.observe(now, *health);
  health_ = *std::move(health);
}

void Leader::raise(Alarm alarm) {
  // With one replica, no second result of a saved tick was ever about.
  if (context_.options.replicas == 1)
    alarm.first_in_doubt = std::max(alarm.first_in_doubt, context_.state().saved_tick() + 1);
  alarm_.first_in_doubt = std::min(alarm_.first_in_doubt, alarm.first_in_doubt);
  if (alarmed()) return;
  context_.effects.error("alarm", alarm.reason);
  alarm_.reason = std::move(alarm.reason);
}

void Leader::withdraw_doubted_ticks(Entry& entry) const {
  const RunMetadata& metadata = context_.metadata();
  const bool doubts_log = std::max(alarm_.first_in_doubt, metadata.first_tick()) <= metadata.highest_recorded ||
                          alarm_.first_in_doubt <= context_.state().saved_tick();
  if (doubts_log && !context_.awaits_upgrade()) entry.metadata.emplace_back(Withdrawal{alarm_.first_in_doubt});
}

bool Leader::handle(Instant now, const TransactionResult& result) {
  const bool has_lapsed = now - context_.log.confirmed_at() > kDeadAfter;
  const StoredLog::Progress progress = context_.log.handle(now, result);
  trust_.note_write();
  if (has_lapsed) loss_guard_.note_lapse();
  if (has_lapsed && progress != StoredLog::Progress::none) call_roll(now);
  if (progress == StoredLog::Progress::committed) committed(now, context_.log.links().back().entry);
  if (progress == StoredLog::Progress::committed || progress == StoredLog::Progress::confirmed)
    tell_standbys(context_.options, context_.log, progress, context_.effects);
  if (progress != StoredLog::Progress::none) next_review_ = now;
  if (progress != StoredLog::Progress::none && progress != StoredLog::Progress::deposed) loss_guard_.confirmed();
  if (trust_.has_lost_its_grounds()) return false;
  // If some process follows a higher term and this leader can still write, etcd has lost that term. Stepping down and
  // claiming the head again gives a term above it.
  return progress != StoredLog::Progress::deposed && context_.detector.highest_term() <= context_.log.term();
}

/// After a lapse, another may have led and etcd have gone back. The clock of a machine that was suspended shows no
/// lapse, but no majority of the stores will then witness this log without one that has started again, on an old disk.
void Leader::call_roll(Instant now) {
  loss_guard_.call_roll(now);
  for (auto& [key, request] : requests_) {
    const bool rests_on_log = !std::holds_alternative<Command::Drain>(request.action) &&
                              !std::holds_alternative<Command::TrustLog>(request.action);
    if (rests_on_log && !request.is_told) request.reply.reset();
  }
}

Instant Leader::advance(Instant now) {
  if (now >= publisher_.next_due()) publish(now);
  // A published tick is sent to the gateways before any time is spent on planning.
  if (std::exchange(just_published_, false)) return next_review_ = now;
  const Instant upload = std::min(archiver_.advance(now), founder_.advance(now));
  if (now >= next_review_) {
    next_review_ = now + kLeaderReviewEvery;
    if (rests_long(now)) context_.quarantine.note_rest(now - reviewed_at_);
    reviewed_at_ = now;
    context_.wall_clock.read(now, context_.options, context_.detector);
    publisher_.review_pace(now);
    trust_.weigh_strangers();
    loss_guard_.count_roll();
    context_.copy_counts.take(now, context_.metadata(), context_.detector);
    if (sealer_.workers_needed() > 0)
      context_.quarantine.note_halt_for_memory();
    else if (checkpoints_.arrears(now) >= kLongArrears)
      context_.quarantine.note_arrears(now);
    context_.quarantine.review(now, context_.detector, context_.schedule(), sealer_.is_short_of_memory());
    for (const std::string& machine : path_waits_.test_suspects(now, context_.quarantine)) {
      const Verdict verdict = context_.options.balance ? Verdict::delays_ticks : Verdict::slow;
      context_.quarantine.add_failed_link(now, machine, verdict, health_, !sealer_.is_short_of_memory());
    }
    recovery_.note_failed_links(path_waits_.failed_links());
    if (const std::optional<PathWaits::Verdict> verdict = path_waits_.judge(now)) recovery_.do_without(now, *verdict);
    context_.drains_at_rest = drains_at_rest(now);
    recovery_.examine(now, sealer_.has_gained_memory(), protection_.needs_restart(),
                      is_cluster_leaving() || context_.detector.all_workers_are_leaving());
    follow_rebuild(now);
    check_save(now);
    // Otherwise a slow etcd would be given one touch after another, each of which ends in a lapse.
    if (!loss_guard_.awaits_answers(now)) {
      serve_requests(now);
      note_ending(now);
      if (!context_.log.writing()) write(now);
      broadcaster_.update_gateways(now, status(now));
    }
  }
  if (context_.log.has_transaction()) {
    // A standby takes over from a leader that hears fewer processes, and to hear is of no use without being heard.
    // One that is in doubt calls no store, and so can expect no answers.
    const u32 heard = !trust_.is_in_doubt() && loss_guard_.is_unheard() ? 0 : context_.detector.heard_lately();
    context_.etcd.submit(now, context_.log.next_transaction(heard).value());
  }
  return std::min({upload, next_review_, publisher_.holds_next(now) ? publisher_.next_due() : kNever});
}

void Leader::follow_rebuild(Instant now) {
  context_.quarantine.note_rebuild(rebuilds_.is_under_way());
  if (rebuilds_.take_beginning()) update_unreached_helpers(now);
  if (rebuilds_.next_review() > now) next_review_ = std::min(next_review_, rebuilds_.next_review());
  for (Report& report : rebuilds_.take_reports()) {
    recovery_.note_drop();
    publisher_.add(now, std::move(report));
    publish(now);
  }
}

void Leader::update_unreached_helpers(Instant now) {
  for (const Member& helper : rebuilds_.unreached_helpers()) broadcaster_.bring_up_to_date(now, helper);
}

void Leader::check_save(Instant now) {
  if (!context_.begun() || alarmed() || trust_.is_in_doubt() || context_.awaits_upgrade()) return save_check_.abandon();
  if (std::optional<Alarm> alarm = save_check_.review(now, sealer_.known_load())) raise(*std::move(alarm));
}

void Leader::write(Instant now) {
  StoredLog& log = context_.log;
  if (now < next_draft_) {
    next_review_ = next_draft_;
    return;
  }
  if (trust_.is_trusted()) {
    Entry entry;
    std::optional<RunImage> new_base = archiver_.propose(entry);
    draft(now, entry);
    leave_out_unreadable(entry);
    if (!entry.metadata.empty() || !entry.schedule.empty()) {
      next_draft_ = now + sealer_.draft_every();
      return log.append(std::move(entry), std::move(new_base));
    }
  }
  const bool is_awaited = broadcaster_.needs_write() || awaited_write_ > log.writes_begun();
  const Instant touch_at = log.confirmed_at() + kTouchHeadEvery;
  if (now >= touch_at || is_awaited || log.preparing_base()) return log.touch();
  next_review_ = std::min(next_review_, touch_at);
}

Leader::Phase Leader::phase(Instant now) const {
  // What an unconfirmed log says of the run may be out of date. Nothing is drafted from one.
  if (trust_.is_trusted()) {
    if (is_stopped_at_start()) return StoppedAtStart{};
    if (context_.ends_too_soon()) return BeyondLastTick{};
    if (context_.awaits_upgrade()) return AwaitingUpgrade{};
  }
  if (is_halted_by_alarm()) return Alarmed{};
  // A start of the whole cluster clears the count of rollbacks.
  const bool may_be_cold = recovery_.may_be_cold();
  if (!recovery_.cause())
    return InGeneration{started_cold_ && publisher_.tick() < context_.schedule().generation_first_tick()};
  if (rollback_limit_.halts(now) && !may_be_cold) return AtRollbackLimit{};
  return Restarting{may_be_cold};
}

bool Leader::may_compute(const Phase& phase) {
  return !std::holds_alternative<StoppedAtStart>(phase) && !std::holds_alternative<BeyondLastTick>(phase) &&
         !std::holds_alternative<AwaitingUpgrade>(phase);
}

void Leader::draft(Instant now, Entry& entry) {
  publisher_.record(entry, std::min(rebuilds_.last_tick_to_record(), alarm_.first_in_doubt - 1));
  withdraw_doubted_ticks(entry);
  note_departure(entry);
  save_if_all_workers_leave();
  try {
    if (!alarmed()) checkpoints_.save(now, entry, save_check_.verdict());
  } catch (const Violation& violation) {
    raise(alarm_for(violation));
  }
  if (const auto basis = std::exchange(takes_charge_, std::nullopt)) {
    const LogIndex forced_at =
        basis == Build::Basis::forced ? successor(context_.state().position().index) : LogIndex{};
    entry.metadata.emplace_back(Build{context_.options.build, context_.state().saved_tick() + 1, *basis, forced_at});
  }
  founder_.propose(entry);
  const Tick reserve_through = publisher_.whole() > publisher_.tick() ? publisher_.whole() : kNoTick;
  if (!rebuilds_.is_under_way()) rollback_limit_.count(now, recovery_.cause_since(), reserve_through, entry);
  rollback_limit_.note_ending(is_ending(), context_.detector.all_workers_are_leaving());
  const Phase current = phase(now);
  // A stop waits for an input's last parts only while nothing is in their way.
  if (is_ending() && (!may_compute(current) || alarmed() || recovery_.cause() || is_cluster_leaving()))
    inputs_.give_up_on_parts();
  // A generation starts from the tick that the log has as saved, so a new manifest goes first, by itself.
  const bool may_restart = std::holds_alternative<Restarting>(current) && !context_.awaits_founding() &&
                           !coming_alarm_ && !has_any<Manifest, ManifestPart, Withdrawal>(entry);
  if (may_restart && recovery_.propose(now, entry)) {
    close_generation();
  } else {
    std::set<StoreId> receiving = alarmed() ? std::set<StoreId>{} : checkpoints_.receiving_stores();
    for (const StoreId store : archiver_.receiving_stores()) receiving.insert(store);
    placement_.propose(entry, receiving);
    if (may_compute(current) && context_.begun()) draft_ticks(now, entry);
  }
  recovery_.propose_impasse(entry);
  inputs_.propose_refusals(entry);
  loss_guard_.propose(entry);
  propose_forgetting(entry);
  rollback_limit_.propose(entry);
  context_.quarantine.propose(context_.metadata(), entry);
  intents_.propose(entry, recovery_.may_be_cold());
  if (sealer_.owes_repartition() != context_.metadata().owes_repartition)
    entry.metadata.emplace_back(Repartition{sealer_.owes_repartition()});
  if (alarm_ != logged_alarm()) entry.metadata.emplace_back(alarm_);
}

void Leader::leave_out_unreadable(Entry& entry) const {
  if (!context_.awaits_upgrade() || has_any<Build>(entry)) return;
  std::erase_if(entry.metadata, [&](const MetadataChange& change) {
    return storage_version_of(Entry{.metadata = {change}}) > readable_version_;
  });
}

void Leader::close_generation() {
  publisher_.close();
  started_cold_ = recovery_.is_cold_start();
  if (!started_cold_) return;
  alarm_ = {};
  rollback_limit_.reset();
  intents_.begin_launch();
}

void Leader::draft_ticks(Instant now, Entry& entry) {
  const Schedule& schedule = context_.schedule();
  const bool is_sound = !alarmed() && !recovery_.cause();
  if (is_sound && rebuilds_.is_ready()) {
    publisher_.record_all(entry);
    entry.schedule.emplace_back(Seal{schedule.horizon(), publisher_.recorded()});
    return rebuilds_.propose(entry);
  }
  if (const bool follows = context_.options.first_due.has_value(); follows != context_.metadata().follows_clock.holds)
    entry.metadata.emplace_back(FollowsClock{follows});
  Seal seal{schedule.horizon(), publisher_.recorded()};
  const Tick limit = furthest_horizon();
  if (is_sound) {
    if (!replica_monitor_.propose(now, entry) && !recovery_.propose_drops(entry)) protection_.propose(now, entry);
    propose_spares(context_, entry);
    // An input whose vetting outlasts the last save would be missing from the final snapshot.
    if (!is_ending() || inputs_.owes_parts() ||
        context_.state().saved_tick() < std::max(limit - 1, context_.rest_tick()))
      inputs_.propose(entry);
    const bool could_go_on = context_.state().saved_tick() == context_.rest_tick() && schedule.horizon() < limit;
    if (could_go_on && sealer_.doubts_forecast(now) && recovery_.next_tick_may_fit().value_or(false))
      sealer_.try_next_tick();
    // A sealer that has run out of memory seals nothing, but must keep checking whether there is enough again.
    const Tick trusted = sealer_.workers_needed() > 0 ? limit : loss_guard_.highest_horizon(entry);
    const Tick held = rebuilds_.holds_horizon() ? schedule.horizon() : limit;
    seal.horizon = sealer_.extend(now, std::min({held, trusted, limit, inputs_.highest_horizon()}), entry);
    const bool comes_to_rest = seal.horizon >= limit || sealer_.workers_needed() > 0 || context_.drains_at_rest;
    // Until this entry reaches them, workers can step no further than rest_tick(), so none can miss an order for it.
    const Tick tick = comes_to_rest ? seal.horizon - 1 : context_.rest_tick();
    // An order would name the lost workers as writers.
    if (!rebuilds_.describe())
      checkpoints_.order(now, tick, comes_to_rest ? sealer_.layout() : schedule.newest(), comes_to_rest, entry);
  }
  const bool is_behind_clock = publisher_.ticks_to_catch_up() > publisher_.ticks_to_replay();
  const Duration tick = std::max(is_behind_clock ? Duration{} : context_.options.period, publisher_.interval());
  // The next leader owes every tick below the seal limit, so that too stays close to what is due.
  const Tick ceiling = std::min(limit, sealer_.timely_horizon(now, kSealLimitHeadroom * 3 / 2));
  loss_guard_.move_seal_limit(seal.horizon, alarmed() || sealer_.workers_needed() > 0 ? seal.horizon : ceiling, tick,
                              entry);
  if (seal.horizon != schedule.horizon() || seal.recorded != schedule.recorded()) entry.schedule.emplace_back(seal);
  if (is_sound) inputs_.vet_next(entry, sealer_.known_load());
}

bool Leader::rests_long(Instant now) const {
  return publisher_.tick() == context_.rest_tick() && publisher_.rests_until() > now + kLongRest;
}

/// A machine that is taken away has about a minute, and a hand-over takes several ticks. It is quicker to save, and to
/// load the tick again without that machine.
bool Leader::drains_at_rest(Instant now) const {
  const auto is_leaver = [&](const auto& worker) {
    return worker.second.heartbeat.leaving && context_.is_needed(worker.second.heartbeat.member);
  };
  return rests_long(now) && std::ranges::any_of(context_.detector.workers(), is_leaver);
}

bool Leader::stores_have_quorum() const { return can_form_copyset(context_); }

bool Leader::is_stopped_at_start() const {
  const bool owes_ticks = context_.metadata().witnessed.saved_tick < context_.last_owed_tick();
  const bool can_replay = !context_.awaits_upgrade() && !context_.ends_too_soon();
  return intents_.stops_this_launch() && recovery_.may_be_cold() && !(owes_ticks && can_replay);
}

Tick Leader::furthest_horizon() const {
  const Tick ticks = context_.options.ticks;
  const Tick end =
      std::min({ticks, recovery_.barrier().value_or(ticks), rollback_limit_.furthest_horizon().value_or(ticks)});
  if (!stores_have_quorum() || protection_.needs_restart()) return context_.schedule().horizon();
  // Queries never go back, so a run that is to rest after a rollback first replays what has been published.
  const Tick rest = std::max(context_.must_reach(), context_.metadata().promised_rest);
  return intents_.intent() == Intent::run && !is_cluster_leaving() ? end : std::min(end, rest + 1);
}

void Leader::committed(Instant now, const Entry& entry) {
  Effects& effects = context_.effects;
  if (const auto* restart = find_change<Restart>(entry.schedule)) {
    effects.info("generation_begun",
                 fmt::format("generation {} starts with tick {}, on {} workers", raw(restart->generation),
                             restart->first_tick, restart->roster.size()));
    context_.inherited_seal_limit = kNoTick;
    published_before_ = context_.must_reach();
    publisher_.restart(now);
    protection_.restart(now, context_.schedule().newest());
    recovery_.restart();
    sealer_.restart(recovery_.load_of_cut(), recovery_.barrier().has_value());
    rollback_limit_.restart();
    checkpoints_.restart(now);
    path_waits_.restart();
  }
  publisher_.committed(now, entry);
  if (const auto* build = find_change<Build>(entry.metadata); build != nullptr && build->basis != Build::Basis::first) {
    effects.warn("upgraded",
                 fmt::format("build {} takes over from tick {}, {}", build->id, build->first_tick,
                             build->basis == Build::Basis::forced ? "unchecked" : "having reproduced the run"));
  }
  if (const auto* withdrawal = find_change<Withdrawal>(entry.metadata))
    effects.warn("ticks_withdrawn", fmt::format("from tick {} on", withdrawal->first_tick));
  if (const auto* manifest = find_change<Manifest>(entry.metadata))
    effects.info("saved", fmt::format("tick {}", manifest->tick));
  if (const auto* cutover = find_change<Cutover>(entry.schedule)) {
    effects.debug("cutover_sealed", fmt::format("epoch {} at tick {}, {} moves", raw(cutover->epoch),
                                                cutover->first_tick, cutover->moves.size()));
  }
  if (const auto* seal = find_change<Seal>(entry.schedule))
    effects.debug("sealed", fmt::format("through tick {}", seal->horizon));
  if (const auto* order = find_change<CheckpointOrder>(entry.schedule)) context_.copy_counts.note_order(now, order->id);
  update_unreached_helpers(now);
  broadcaster_.announce(now);
  placement_.committed(entry);
  loss_guard_.committed(entry);
  if (const auto* cutover = find_change<Cutover>(entry.schedule); cutover != nullptr && !cutover->lost.empty()) {
    rebuilds_.committed();
    sealer_.note_rebuild();
    checkpoints_.note_rebuild(now);
    recovery_.note_drop();
  }
  if (find_change<Drop>(entry.schedule) == nullptr) return;
  recovery_.note_drop();
  // Publishing may have been waiting for the report of the replica that has now been dropped.
  publish(now);
}

}  // namespace tickgrid::protocol
