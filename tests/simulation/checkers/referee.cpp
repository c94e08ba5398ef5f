#include "checkers/referee.hpp"

#include "checkers/promise.hpp"
#include "protocol/coordinator/placement.hpp"
#include "world/describe.hpp"

namespace tickgrid::sim {

Referee::Referee(World& world, Cluster& cluster, const Plan& plan)
    : ticks_may_be_late(plan.weather != Weather::calm || plan.run.period == 0ms),
      world_(world),
      plan_(plan),
      truth_(plan.scenario),
      copies_(cluster, log_.state()),
      balance_(cluster) {
  world.on_send = [this](Process& process, const Send& send) { see_send(process, send); };
  world.on_event = [this](Process& process, const Event& event) { see_event(process.endpoint().address, event); };
  world.network.on_queued = [this](const Endpoint& from, const Send& send, Network::Place place) {
    repeats_.see_queued(from, send, place);
  };
  world.etcd.on_commit = [this](const Endpoint& writer, const Transaction& transaction) {
    if (const auto entry = log_.commit(transaction)) see_entry(*entry, writer.open);
  };
}

void Referee::see_note(const Process& process, const Note& note) {
  if (note.event == "alarm") see_alarm(process.name() + ": " + note.text);
  demand(note.event != "claiming" || plan_.weather != Weather::calm || plan_.slowest_model_call == Duration{} ||
             highest_published_ == kNoTick,
         "leader-stays", "{} deposes a leader that has met no fault: {}", process.name(), note.text);
}

void Referee::see_record(const TickRecord& record) {
  truth_.claim_tally(record.tick, record.tally);
  see_called_saved(record.saved_tick);
  const Generation first = generation_by_epoch_.try_emplace(record.epoch, record.generation).first->second;
  demand(first == record.generation, "ownership", "ticks of two generations name epoch {}", raw(record.epoch));
  if (log()) log_.check_record(record);
}

void Referee::see_acknowledged(const Input& input) {
  truth_.claim_input(input);
  if (!log()) return;
  log_.check_acknowledged(input);
  const auto [entry, stores] = logged_.at(input.key);
  const std::size_t witnesses = std::min(stores, count_witnesses(state().books()));
  copies_.check_witnessed(entry, witnesses);
  copies_.kept_inputs().check_acknowledged(input, witnesses);
}

void Referee::see_called_saved(Tick tick) {
  if (log()) log_.check_called_saved(tick);
  called_saved_ = std::max(called_saved_, tick);
}

void Referee::conclude() const {
  demand(2 * missed_.size() <= plan_.stores || alarmed_, "amnesia",
         "etcd lost a witnessed entry, and the run never said so");
  // A run that has halted was right by the log that it lost. One that has gone on must be right by the log that it has.
  const std::vector<Input>& inputs = state().schedule().inputs();
  truth_.check(alarmed_ && forgot_->size() > inputs.size() ? *forgot_ : inputs);
}

void Referee::turn_back(LogChecker older, std::vector<LogPosition> witnessed) {
  missed_ = std::move(witnessed);
  forgot_.emplace(state().witnessed_inputs().begin(), state().witnessed_inputs().end());
  log_ = std::move(older);
  copies_.log_is_true = false;
}

void Referee::see_event(const Address& at, const Event& event) {
  if (const auto* received = std::get_if<Received>(&event)) {
    if (const auto* feed = std::get_if<Feed>(&received->message)) repeats_.see_fed(at, feed->term);
  }
  if (const auto* broken = std::get_if<LinkBroken>(&event); broken && broken->lane == Lane::tick)
    late_worker_.see_link_trouble(at, broken->peer);
  if (const auto* stalled = std::get_if<LinkStalled>(&event)) {
    stalled->lane == Lane::tick ? late_worker_.see_link_trouble(at, stalled->peer)
                                : late_worker_.see_control_stall(at, stalled->peer);
  }
}

void Referee::see_send(const Process& from, const Send& send) {
  late_worker_.see_send(world_.timeline.now(), from.endpoint().address, send);
  if (const auto* frame = std::get_if<Frame>(&send.message); frame && log()) log_.check_frame(*frame, send.to);
  if (const auto* published = std::get_if<Published>(&send.message)) see_published(*published);
  if (const auto* feed = std::get_if<Feed>(&send.message)) see_status(from.clock(), *feed);
  if (const auto* beat = std::get_if<StoreBeat>(&send.message)) {
    if (beat->is_current) current_stores_.insert(beat->location.id);
    if (beat->witnessed == LogPosition{}) doubt_disk(beat->location.id);
  }
}

/// It goes by the leader's own clock, since one whose machine was suspended cannot know for how long.
void Referee::see_status(Instant now, const Feed& feed) {
  constexpr Duration kLongestUnexplained = 10s;
  const Status& status = feed.status;
  if (status.reason.starts_with("etcd has lost")) see_alarm(status.reason);
  for (const SlowMachine& slow : status.slow_machines) see_quarantine(slow);
  auto& [tick, since] = standing_.try_emplace(feed.term, status.tick, now).first->second;
  if (std::exchange(tick, status.tick) != status.tick) since = now;
  demand(!status.reason.empty() || status.phase == RunPhase::finished || now - since < kLongestUnexplained, "explained",
         "the run has stood on tick {} for {:.0f} ms, and its status gives no reason", tick, in_ms(now - since));
}

void Referee::see_quarantine(const SlowMachine& slow) const {
  const auto is_named = [&](NodeId node) { return slow.machine == fmt::format("node{}", node); };
  if (slow.worker && slow.cause != SlowCause::stores_unreachable)
    demand(plan_.weather >= Weather::rough, "healthy", "{} is called cut off for passing faults", slow.machine);
  if (slow.worker || std::ranges::any_of(slow_nodes, is_named)) return;
  demand(plan_.weather != Weather::calm, "healthy", "{} is called slow, though nothing is wrong with it", slow.machine);
  demand(slow.share > 0 || plan_.weather >= Weather::rough, "healthy", "{} is evicted for passing faults",
         slow.machine);
}

void Referee::see_entry(const Entry& entry, bool writer_lives) {
  std::erase(missed_, state().position());
  if (world_.timeline.traces(Timeline::Detail::notes)) world_.timeline.trace("etcd", "{}", describe(entry));
  for (const BookChange& change : entry.books) {
    std::visit(Overloaded{[&](const Records& published) {
                            for (const TickRecord& record : published.records) {
                              see_record(record);
                              highest_published_ = std::max(highest_published_, record.tick);
                            }
                          },
                          [&](const Manifest& manifest) {
                            if (log()) copies_.check_manifest(manifest);
                            truth_.claim_tally(manifest.tick, manifest.tally);
                          },
                          [&](const ArchiveRef& archive) { copies_.check_counts(archive.chunk); },
                          [&](Previous fate) {
                            demand(fate == Previous::released || checkpoint_destroyed, "saved",
                                   "a saved tick is given up though each of its chunks has a copy");
                          },
                          [&](const Alarm& alarm) {
                            if (!alarm.reason.empty()) see_alarm(alarm.reason);
                          },
                          [](const auto&) {}},
               change);
  }
  for (const ScheduleChange& change : entry.schedule) {
    if (const auto* input = std::get_if<Input>(&change))
      logged_[input->key] = {entry.index, count_witnesses(state().books())};
  }
  const bool restarts = std::ranges::any_of(
      entry.schedule, [](const ScheduleChange& change) { return std::holds_alternative<Restart>(change); });
  // An etcd that has gone back may apply a dead leader's delayed write once more. Nobody resumes by that.
  const bool is_echo = !positions_seen_.insert(state().position().hash).second && !writer_lives;
  demand(!restarts || is_echo || state().saved_tick() >= called_saved_ || checkpoint_destroyed, "saved",
         "the run resumes from tick {}, though tick {} was called saved", state().saved_tick(), called_saved_);
  // A new generation that starts where the old one rests undoes nothing.
  const Schedule& schedule = state().schedule();
  const bool rolls_back = std::exchange(horizon_, schedule.horizon()) > schedule.horizon();
  demand(!rolls_back || plan_.weather >= Weather::rough, "no-rollback",
         "entry {} rolls back, though no worker has failed", raw(entry.index));
}

void Referee::see_published(const Published& published) {
  see_record(published.record);
  const Tick tick = published.record.tick;
  Tick& highest = highest_by_generation_.try_emplace(published.record.generation, kNoTick).first->second;
  highest = std::max(highest, tick);
  for (const auto& [generation, earlier] : highest_by_generation_) {
    const bool repeats = generation < published.record.generation && tick <= earlier;
    demand(!repeats || published.record.replay, "replay", "tick {} is published again, unmarked", tick);
  }
  if (tick <= highest_published_) return;
  if (plan_.weather == Weather::calm && plan_.run.balance && slow_nodes.empty()) balance_.see(published);
  const Duration gap = world_.timeline.now() - std::exchange(published_at_, world_.timeline.now());
  const bool is_timed =
      !ticks_may_be_late && plan_.run.cutover == CutoverMode::slices && tick == highest_published_ + 1;
  demand(!is_timed || gap == world_.timeline.now() || gap <= 2 * plan_.run.period, "on-time",
         "tick {} comes {:.0f} ms after the one before", tick, in_ms(gap));
  highest_published_ = tick;
}

void Referee::see_alarm(std::string_view text) {
  const auto says = [&](std::string_view words) { return text.find(words) != std::string_view::npos; };
  demand(forgot_ && (says("etcd has lost") || says("the log fork")), "alarm", "{}", text);
  alarmed_ = true;
}

}  // namespace tickgrid::sim
