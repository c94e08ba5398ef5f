#include "checkers/checker.hpp"

#include "checkers/promise.hpp"
#include "protocol/coordinator/durability/failure_domains.hpp"
#include "protocol/tick_clock.hpp"
#include "world/describe.hpp"

namespace tickgrid::sim {
namespace {

std::vector<Input> inputs_of_snapshot(const Plan& plan) {
  std::vector<Input> inputs;
  if (!plan.run.beginning) return inputs;
  std::ranges::copy_if(plan.run.beginning->founding.planned_inputs, std::back_inserter(inputs),
                       [&](const Input& input) { return input.tick < plan.first_tick(); });
  return inputs;
}

}  // namespace

Checker::Checker(World& world, Cluster& cluster, const Plan& plan)
    : ticks_may_be_late(plan.severity != Severity::calm || plan.run.period == 0ms),
      links(world.network.paths()),
      world_(world),
      plan_(plan),
      truth_(plan.scenario),
      copies_(cluster, log_.state()),
      // Routed workers begin to forward with a quarter of the neighbours.
      late_worker_(plan.run.replicas,
                   plan.forwarding.most_direct_neighbours / (plan.forwarding.seats.most_fully_linked == 0 ? 4 : 1)),
      balance_(cluster) {
  highest_published_ = plan.first_tick() - 1;
  world.on_send = [this](Process& process, const Send& send) { see_send(process, send); };
  world.on_event = [this](Process& process, const Event& event) { see_event(process.endpoint().address, event); };
  world.network.on_queued = [this](const Endpoint& from, const Send& send, Network::Place place) {
    repeats_.see_queued(from, send, place);
  };
  world.etcd.on_commit = [this](const Endpoint& writer, const Transaction& transaction) {
    if (const auto entry = log_.commit(transaction)) see_entry(*entry, writer);
  };
}

void Checker::see_log_event(const Process& process, const LogEvent& logged) {
  // After workers have been drained or added, only a new generation may be able to pair them.
  if (logged.event == "generation_over" && logged.reason == HaltReason::Kind::pairing && plan_.run.replicas > 1 &&
      count_unpaired(*state().schedule().newest().shards) > 0)
    paired_anew_after_ = state().schedule().generation();
  if (logged.event == "alarm") see_alarm(process.name(), reason_for_alarm(logged.text));
  demand(logged.event != "claiming" || plan_.severity != Severity::calm || plan_.slowest_model_call == Duration{} ||
             highest_published_ < plan_.first_tick(),
         "leader-stays", "{} deposes a leader that has met no fault: {}", process.name(), logged.text);
}

void Checker::see_record(const TickRecord& record) {
  truth_.claim_summary(record.tick, record.summary);
  see_new_tick(record);
  see_called_saved(record.saved_tick);
  const Generation first = generation_by_epoch_.try_emplace(record.epoch, record.generation).first->second;
  demand(first == record.generation, "ownership", "ticks of two generations name epoch {}", raw(record.epoch));
  if (log()) log_.check_record(record);
}

void Checker::see_acknowledged(const Input& input) {
  truth_.claim_input(input);
  if (!log()) return;
  log_.check_acknowledged(input);
  const auto [entry, stores] = logged_.at(input.key);
  const std::size_t witnesses = std::min(stores, count_witnesses(state().metadata()));
  copies_.check_witnessed(entry, witnesses);
  copies_.kept_inputs().check_acknowledged(input, witnesses);
}

void Checker::see_called_saved(Tick tick) {
  demand(tick <= highest_published(), "not-early", "tick {} is called saved before it is published", tick);
  if (log()) log_.check_called_saved(tick);
  called_saved_ = std::max(called_saved_, tick);
}

void Checker::conclude() const {
  demand(missed_.size() < assured_quorum(plan_.stores) || alarmed_, "log-loss",
         "etcd lost a witnessed entry, and the run never said so");
  // A run that has halted is checked against the log that was lost. A run that has gone on is checked against its
  // current log.
  const std::vector<Input>& inputs = state().schedule().inputs();
  if (plan_.run.beginning && !forgot_) {
    for (const Input& planned : plan_.run.beginning->founding.planned_inputs) {
      const auto logged = std::ranges::find(inputs, planned.key, &Input::key);
      demand(logged != inputs.end() ? logged->tick == planned.tick : planned.tick >= plan_.run.ticks, "inputs",
             "the input that was planned for tick {} is not bound to it", planned.tick);
    }
  }
  if (!alarmed_) return truth_.check(inputs);
  // A branch answers from its snapshot's tick, whose inputs hold whether or not any log still has them.
  const std::vector<Input> inherited = inputs_of_snapshot(plan_);
  truth_.check(*std::max({&inputs, &*forgot_, &inherited}, [](auto* a, auto* b) { return a->size() < b->size(); }));
}

void Checker::turn_back(LogChecker older, std::vector<LogPosition> witnessed) {
  missed_ = std::move(witnessed);
  forgot_.emplace(state().witnessed_inputs().begin(), state().witnessed_inputs().end());
  log_ = std::move(older);
  copies_.log_is_true = false;
}

void Checker::see_event(const Address& at, const Event& event) {
  if (const auto* received = std::get_if<Received>(&event)) {
    if (const auto* update = std::get_if<LogUpdate>(&received->message)) repeats_.see_fed(at, update->term);
    if (at.starts_with("coordinator")) reach_.see_received(world_.timeline.now(), at, received->message);
  }
  if (const auto* broken = std::get_if<LinkBroken>(&event); broken && broken->lane == Lane::tick)
    late_worker_.see_link_problem(at, broken->peer);
  if (const auto* stalled = std::get_if<LinkStalled>(&event)) {
    stalled->lane == Lane::tick ? late_worker_.see_link_problem(at, stalled->peer)
                                : late_worker_.see_control_stall(at, stalled->peer);
  }
}

void Checker::see_send(const Process& from, const Send& send) {
  late_worker_.see_send(world_.timeline.now(), from.endpoint().address, send);
  if (const auto* frame = std::get_if<Frame>(&send.message); frame && log()) log_.check_frame(*frame, send.to);
  if (const auto* published = std::get_if<Published>(&send.message)) see_published(*published);
  if (const auto* update = std::get_if<LogUpdate>(&send.message)) see_status(from.clock(), *update);
  if (const auto* update = std::get_if<ScheduleUpdate>(&send.message); update && update->leader == from.name())
    see_pace(update->pace);
  if (const auto* heartbeat = std::get_if<StoreHeartbeat>(&send.message)) {
    if (heartbeat->is_current) current_stores_.insert(heartbeat->location.id);
    if (heartbeat->witnessed == LogPosition{}) doubt_disk(heartbeat->location.id);
    copies_.see_heartbeat(*heartbeat);
  }
  if (const auto* upward = std::get_if<ToAggregator>(&send.message); upward && from.name().starts_with("store")) {
    const std::optional<Message> message = unwrap(upward->message);
    if (message && std::holds_alternative<StoreHeartbeat>(*message))
      copies_.see_heartbeat(std::get<StoreHeartbeat>(*message));
  }
}

void Checker::see_new_tick(const TickRecord& record) {
  if (record.tick <= highest_published() || !log()) return;
  plan_.run.period > Duration{} ? pace_.see_new_tick(world_.timeline.now(), record) : pace_.see_unpaced_tick();
}

void Checker::see_pace(const std::optional<Pace>& pace) {
  if (pace) pace_.see_pace(world_.timeline.now(), *pace, highest_published(), state().highest_runnable());
}

/// It goes by the leader's own clock, since one whose machine was suspended cannot know for how long.
void Checker::see_status(Instant now, const LogUpdate& update) {
  constexpr Duration kLongestUnexplained = 10s;
  const Status& status = update.status;
  if (status.reason.kind == HaltReason::Kind::log_lost) see_alarm("the status", status.reason);
  for (const SlowMachine& slow : status.slow_machines) see_quarantine(slow);
  see_new_tick({.tick = status.tick});
  see_pace(update.pace);
  auto& [tick, since] = standing_.try_emplace(update.term, status.tick, now).first->second;
  if (std::exchange(tick, status.tick) != status.tick) since = now;
  const Duration stood = now - since - rest_in(plan_.run.period);
  demand(!status.reason.text.empty() || status.phase == RunPhase::finished || stood < kLongestUnexplained, "explained",
         "the run has stood on tick {} for {:.0f} ms, and its status gives no reason", tick, in_ms(now - since));
}

void Checker::see_quarantine(const SlowMachine& slow) const {
  const auto is_named = [&](NodeId node) { return slow.machine == fmt::format("node{}", node); };
  if (slow.worker && slow.cause != SlowCause::stores_unreachable)
    demand(plan_.severity >= Severity::rough, "healthy", "{} is called cut off for passing faults", slow.machine);
  if (slow.worker || std::ranges::any_of(slow_nodes, is_named)) return;
  demand(plan_.severity != Severity::calm, "healthy", "{} is called slow, though nothing is wrong with it",
         slow.machine);
  demand(slow.share > 0 || plan_.severity >= Severity::rough, "healthy", "{} is evicted for passing faults",
         slow.machine);
}

void Checker::see_given_up(const Address& leader) const {
  if (checkpoint_destroyed) return;
  demand(state().saved_tick() >= called_saved_, "saved",
         "a saved tick is given up though each of its chunks has a copy");
  if (log()) reach_.check_given_up(world_.timeline.now(), leader, state().metadata());
}

void Checker::see_entry(const Entry& entry, const Endpoint& writer) {
  std::erase(missed_, state().position());
  pace_.see_log(world_.timeline.now(), state());
  if (world_.timeline.traces(Timeline::Detail::log_events)) world_.timeline.trace("etcd", "{}", describe(entry));
  for (const MetadataChange& change : entry.metadata) {
    std::visit(Overloaded{[&](const Records& published) {
                            for (const TickRecord& record : published.records) {
                              see_record(record);
                              highest_published_ = std::max(highest_published_, record.tick);
                            }
                          },
                          [&](const Manifest& manifest) {
                            // Earlier entries may have had some of its chunks.
                            if (log()) copies_.check_manifest(state().metadata().saved.value());
                            truth_.claim_summary(manifest.tick, manifest.summary);
                          },
                          [&](const ArchiveRef& archive) { copies_.check_counts(archive.chunk); },
                          [&](Previous fate) {
                            if (fate == Previous::restored) see_given_up(writer.address);
                          },
                          [&](const Alarm& alarm) {
                            if (!alarm.reason.empty()) see_alarm("the log", reason_for_alarm(alarm.reason));
                          },
                          [](const auto&) {}},
               change);
  }
  copies_.see_entry(entry);
  reach_.see_log(world_.timeline.now(), state().metadata());
  for (const ScheduleChange& change : entry.schedule) {
    if (const auto* input = std::get_if<Input>(&change))
      logged_[input->key] = {entry.index, count_witnesses(state().metadata())};
  }
  const bool restarts = std::ranges::any_of(
      entry.schedule, [](const ScheduleChange& change) { return std::holds_alternative<Restart>(change); });
  // After losing entries, etcd may apply a dead leader's delayed write a second time. No process resumes from such a
  // write.
  const bool is_echo = !positions_seen_.insert(state().position().hash).second && !writer.open;
  demand(!restarts || is_echo || state().saved_tick() >= called_saved_ || checkpoint_destroyed, "saved",
         "the run resumes from tick {}, though tick {} was called saved", state().saved_tick(), called_saved_);
  // A new generation that starts where the old one rests undoes nothing.
  const Schedule& schedule = state().schedule();
  const bool rolls_back = std::exchange(horizon_, schedule.horizon()) > schedule.horizon();
  demand(!rolls_back || worker_lost || plan_.severity >= Severity::rough, "no-rollback",
         "entry {} rolls back, though no worker has failed", raw(entry.index));
}

void Checker::see_streamed(const TickRecord& record) {
  see_record(record);
  see_republished(record);
  highest_streamed_ = std::max(highest_streamed_, record.tick);
}

void Checker::see_republished(const TickRecord& record) {
  Tick& highest = highest_by_generation_.try_emplace(record.generation, kNoTick).first->second;
  highest = std::max(highest, record.tick);
  for (const auto& [generation, earlier] : highest_by_generation_) {
    const bool repeats = generation < record.generation && record.tick <= earlier;
    demand(!repeats || record.replay, "replay", "tick {} is published again, unmarked", record.tick);
  }
}

void Checker::see_published(const Published& published) {
  see_record(published.record);
  see_republished(published.record);
  const Tick tick = published.record.tick;
  if (tick <= highest_published_) return;
  if (plan_.severity == Severity::calm && plan_.run.balance && slow_nodes.empty()) balance_.see(published);
  const Duration gap = world_.timeline.now() - std::exchange(published_at_, world_.timeline.now());
  const bool follows_pairing = paired_anew_after_ && published.record.generation > *paired_anew_after_;
  if (follows_pairing) paired_anew_after_.reset();
  const bool is_timed = !ticks_may_be_late && !follows_pairing && plan_.run.cutover == CutoverMode::slices &&
                        tick == highest_published_ + 1;
  demand(!is_timed || gap == world_.timeline.now() || gap <= 2 * plan_.run.period, "on-time",
         "tick {} comes {:.0f} ms after the one before", tick, in_ms(gap));
  highest_published_ = tick;
}

void Checker::see_alarm(std::string_view source, const HaltReason& reason) {
  demand(forgot_ && reason.kind == HaltReason::Kind::log_lost, "alarm", "{}: {}", source, reason.text);
  alarmed_ = true;
}

}  // namespace tickgrid::sim
