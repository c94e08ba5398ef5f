#include "cluster/node_machine.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace tickgrid::cluster {
namespace {

using protocol::Ending;
using Task = NodeMachine::Task;

constexpr Duration kLinger = 2 * NodeMachine::kPollEvery + NodeMachine::kPollTimeout;
constexpr Duration kReviewDrainEvery = 500ms;
/// When a scheduler stops every machine, their signals come within about this time of each other.
constexpr Duration kSignalSpread = 2s;
/// The rest of the signals, and then a question to the leader through an aggregator.
constexpr Duration kTimeToHearOfLeavers = 2 * kSignalSpread;
/// By then every node that has heard of a stop has lingered and gone.
constexpr Duration kTimeToObey = 2 * kLinger;
/// Several times what an election in etcd and a takeover need.
constexpr Duration kTimeToStepDown = 10s;
constexpr Duration kAloneAfter = 30s;
constexpr Duration kBetweenLooks = 200ms;
/// On slow disks each look at etcd takes seconds, and so do those. It takes this many before it gives up, within its
/// grace.
constexpr u32 kLooksToStepDown = 10;
constexpr u32 kLooksAtSilence = 2;

/// A run that has not begun may still lack the tick and the inputs that it is to start from.
bool leaves_snapshot(const Ending& ending) {
  return ending.is_over() && (ending.has_begun || ending.saved_tick != kNoTick) && !ending.is_alarmed;
}

}  // namespace

/// A clock that was set back adds nothing to the wait.
NodeMachine::NodeMachine(Options options, Instant now)
    : options_(options), may_lift_at_(now + kTimeToObey - std::clamp(options.obeyed_ago, Duration{}, kTimeToObey)) {}

NodeMachine::Step NodeMachine::handle(Instant now, Outcome outcome, const Roles& roles) {
  now_ = now;
  roles_ = roles;
  const auto dispatch = [this](auto& phase, const auto& event) -> Task {
    if constexpr (requires { event.status; }) status_ = event.status.value_or(status_);
    if constexpr (requires { event.is_signalled; }) {
      is_hurried_ |= event.is_signalled && signalled_at_.has_value();
      if (event.is_signalled && !signalled_at_) signalled_at_ = now_;
    }
    if constexpr (requires { this->handle(phase, event); })
      return this->handle(phase, event);
    else
      throw Violation("a node was told of a task that it had not asked for");
  };
  step_.task = std::visit(dispatch, phase_, outcome);
  return std::exchange(step_, {});
}

/// A gateway that hears no leader knows less than this machine's roles may have heard.
Ending NodeMachine::ending_by(bool is_answered) const {
  const bool has_ended = status_.stopped() || status_.ending == Ending::Kind::finished;
  if (!is_answered || !(status_.leader || has_ended))
    return !roles_.ending.is_over() && ends_this_launch(roles_.farewell) ? roles_.farewell : roles_.ending;
  return {.kind = status_.ending,
          .saved_tick = status_.saved_tick,
          .stop = status_.stopped() ? status_.stop_id : 0,
          .leavers = status_.leavers,
          .has_begun = status_.generation > 0,
          .is_alarmed = status_.alarmed()};
}

bool NodeMachine::ends_this_launch(const Ending& ending) const {
  if (ending.kind == Ending::Kind::stopped)
    return options_.outlasts_stops || options_.obeyed_stop == 0 || ending.stop != options_.obeyed_stop;
  return ending.kind == Ending::Kind::finished && !options_.stays;
}

Task NodeMachine::exit_for(u64 stop) {
  step_.obeyed_stop = stop;
  return Exit{has_failed_ ? kEndedBadly : 0};
}

Task NodeMachine::await_snapshot(const Ending& ending) const {
  if (!signalled_at_) return Snapshot{ending.saved_tick};
  return Snapshot{ending.saved_tick, std::max(*signalled_at_ + options_.grace - now_, kLinger)};
}

// ---- Watching ----

Task NodeMachine::handle(Watching&, const Waited& waited) {
  if (waited.is_signalled) return leave();
  return options_.polls_gateways ? Poll{} : watch(false);
}

Task NodeMachine::handle(Watching&, const Polled& polled) { return watch(polled.status.has_value()); }

Task NodeMachine::watch(bool is_answered) {
  if (is_answered && status_.leader) feels_alone_at_ = now_ + kAloneAfter;
  const Ending ending = ending_by(is_answered);
  if (feels_alone_at_ && now_ >= *feels_alone_at_ && !ending.is_over()) {
    feels_alone_at_.reset();
    say("no gateway tells of a leader, so this machine waits; if the run has ended meanwhile, send it SIGTERM");
  }
  // Its roles' questions also carry its refusal to let a new run begin.
  const bool is_led_on =
      is_answered && status_.leader && status_.intent != "stop" && status_.leavers < Ending::Leavers::all;
  step_.excuses_roles = is_led_on && (status_.generation > 0 || !options_.remembers_run);
  const bool is_stopped = ending.kind == Ending::Kind::stopped;
  step_.marks_run_as_begun = status_.generation > 0 || ending.has_begun;
  if (is_stopped && options_.outlasts_stops)
    return leaves_snapshot(ending) ? Task(Snapshot{ending.saved_tick}) : Wait{kPollEvery};
  if (ends_this_launch(ending)) return linger(ending, is_stopped ? std::optional(ending.stop) : std::nullopt);

  step_.sees_run_go_on = (is_answered && status_.goes_on()) ||
                         (!options_.polls_gateways && ending.kind == Ending::Kind::goes_on && ending.has_begun);
  if (ending.kind == Ending::Kind::finished) return Snapshot{ending.saved_tick};
  // Those that leave wait for the snapshot, whether or not its writers leave too.
  if (ending.leavers == Ending::Leavers::everybody && options_.coordinates && leaves_snapshot(ending))
    return Snapshot{ending.saved_tick, options_.grace};
  // It has exited for that stop once, and has been started again. The leader has not lifted the stop by itself, since
  // some machine has missed it and still has its old workers. One that is still lingering is let go first.
  if (is_stopped && now_ >= may_lift_at_) return Lift{ending.stop};
  return Wait{kPollEvery};
}

Task NodeMachine::handle(Watching&, const Snapshotted& snapshot) {
  return snapshot.is_signalled ? leave() : Wait{kPollEvery};
}

Task NodeMachine::handle(Watching&, const Lifted& lifted) {
  if (!lifted.is_confirmed && !std::exchange(said_it_cannot_lift_, true))
    say("the run is still stopped, as a machine has missed the stop; it resumes once a gateway is up");
  return Wait{kPollEvery};
}

// ---- Leaving and draining ----

Task NodeMachine::leave() {
  say("draining this machine's workers");
  step_.excuses_roles = false;
  phase_ = Leaving{};
  return options_.polls_gateways ? Poll{} : begin_to_drain();
}

Task NodeMachine::handle(Leaving&, const Polled&) { return begin_to_drain(); }

Task NodeMachine::begin_to_drain() {
  step_.marks_run_as_begun = status_.generation > 0;
  step_.drains_roles = true;
  return go_on_draining(phase_.emplace<Draining>(Draining{now_, now_}));
}

Task NodeMachine::go_on_draining(const Draining& draining) {
  const bool has_time = now_ < draining.began + options_.grace && now_ < draining.last_answer + 2 * kLinger;
  return has_time ? Wait{kReviewDrainEvery} : end_drain(draining);
}

Task NodeMachine::handle(Draining& draining, const Waited& waited) {
  if (waited.is_signalled) return end_drain(draining);
  // When all the machines of a large cluster are stopped at once, a gateway could not have links to them all.
  const bool is_quiet = !options_.polls_gateways &&
                        (now_ < draining.began + kTimeToHearOfLeavers || roles_.ending.leavers >= Ending::Leavers::all);
  return is_quiet ? review_drain(draining, false, true) : Poll{};
}

Task NodeMachine::handle(Draining& draining, const Polled& polled) {
  // A store has nothing to wait for while nobody leads.
  if (polled.status && (status_.leader || roles_.any_worker_runs)) draining.last_answer = now_;
  return review_drain(draining, polled.status.has_value(), false);
}

Task NodeMachine::review_drain(Draining& draining, bool is_answered, bool is_quiet) {
  const Ending ending = ending_by(is_answered);
  const bool have_all_signals_come = now_ > draining.began + kSignalSpread;
  const bool is_spared =
      ending.leavers == Ending::Leavers::all_and_saved && roles_.store_has_left && have_all_signals_come;
  if (ends_this_launch(ending)) step_.obeyed_stop = ending.stop;
  if (ends_this_launch(ending) || ending.leavers == Ending::Leavers::everybody || is_spared) return linger(ending);
  // The silence of a store that stands still shows nothing about the coordinators.
  if (roles_.hear_coordinator || (!roles_.are_asking && !roles_.store_has_left)) draining.last_answer = now_;
  if (ending.leavers >= Ending::Leavers::all || is_quiet) return go_on_draining(draining);
  if (is_answered && status_.everyone_is_leaving && !roles_.any_worker_runs) {
    say("every machine is stopping, and so does this one; keep its disk");
    phase_ = Lingering{};
    return Wait{kLinger};
  }
  // Only a leader can tell that the others do not need this machine for a save. A store waits for one by itself.
  const bool may_go = have_all_signals_come && (options_.has_store || (is_answered && status_.leader));
  if (!may_go || !is_drained()) return go_on_draining(draining);
  // No machine that stays may be a writer.
  const bool owes_snapshot = options_.coordinates && ending.kind == Ending::Kind::finished && leaves_snapshot(ending);
  return owes_snapshot ? await_snapshot(ending) : end_drain(draining);
}

Task NodeMachine::handle(Draining& draining, const Snapshotted&) { return end_drain(draining); }

bool NodeMachine::is_drained() const {
  // The status lists a worker that has just died as one that stays, so the whole run may be on its way out.
  const u32 leaving = status_.leaving_count;
  const bool may_be_stopping = leaving > 0 && (2 * leaving >= status_.worker_count || status_.state == "recovering");
  return !roles_.any_worker_runs && roles_.store_has_left && !may_be_stopping;
}

Task NodeMachine::end_drain(const Draining& draining) {
  if (is_drained()) {
    phase_ = SteppingDown{now_ + kTimeToStepDown, draining.began};
    return StepDown{};
  }
  say(fmt::format("this machine stops without having drained{}{}",
                  roles_.any_worker_runs ? "; the run will go back to its saved tick" : "",
                  is_disk_needed() ? "; keep its disk, which the run may still need" : ""));
  return Exit{1};
}

// ---- Stepping down ----

Task NodeMachine::handle(SteppingDown& stepping, const SteppedDown& look) {
  if (!look.obstacle) {
    say("drained; this machine stops");
    return Exit{0};
  }
  stepping.obstacle = *look.obstacle;
  const Duration spent = now_ - stepping.drain_began;
  // A silent member has had the time of the drain to come back, too.
  const bool goes_on =
      look.is_etcd_silent ? ++stepping.looks < kLooksAtSilence || spent < kTimeToStepDown
                          : (++stepping.looks < kLooksToStepDown && spent < options_.grace) || now_ < stepping.deadline;
  return goes_on ? Wait{kBetweenLooks} : give_up(stepping);
}

Task NodeMachine::handle(SteppingDown& stepping, const Waited& waited) {
  return waited.is_signalled ? give_up(stepping) : StepDown{};
}

Task NodeMachine::give_up(const SteppingDown& stepping) {
  say(fmt::format("this machine stops, though {}; keep its disk, and start it again", stepping.obstacle));
  return Exit{1};
}

// ---- Lingering ----

Task NodeMachine::linger(const Ending& ending, std::optional<u64> stop) {
  if (!ends_this_launch(ending) && is_disk_needed())
    say("too few machines stay to take over this one's chunks; keep its disk");
  say(fmt::format("the run is saved through tick {}; this machine stops", ending.saved_tick));
  phase_ = Lingering{ending, stop, now_ + kLinger};
  has_failed_ = ending.is_over() && ending.is_alarmed;
  if (has_failed_) say("an alarm has halted the run, so later ticks are not saved; keep its disk");
  return leaves_snapshot(ending) ? await_snapshot(ending) : Wait{kLinger};
}

Task NodeMachine::handle(Lingering& lingering, const Snapshotted& snapshot) {
  has_failed_ = !snapshot.is_there;
  if (is_hurried_) return exit_for(lingering.stop.value_or(0));
  lingering.until = now_ + kLinger;
  if (!snapshot.is_signalled) return Wait{kLinger};
  say("this machine stops once the final snapshot is written");
  return await_snapshot(lingering.ending);
}

Task NodeMachine::handle(Lingering& lingering, const Waited& waited) {
  if (waited.is_signalled && !is_hurried_) {
    say("this machine stops once the others have heard of the end");
    return Wait{std::max(lingering.until - now_, Duration{})};
  }
  if (lingering.ending.kind == Ending::Kind::finished && options_.polls_gateways) step_.farewell = lingering.ending;
  if (is_hurried_ || !lingering.stop) return exit_for(lingering.stop.value_or(0));
  return options_.polls_gateways ? Poll{} : end_lingering(*lingering.stop, false);
}

Task NodeMachine::handle(Lingering& lingering, const Polled& polled) {
  return end_lingering(lingering.stop.value(), polled.status && status_.leader);
}

/// Without an answer, the others have gone already.
Task NodeMachine::handle(Lingering& lingering, const Departed& departed) {
  const u64 stop = lingering.stop.value_or(0);
  if (departed.is_confirmed && stop != 0) step_.farewell = lingering.ending;
  return departed.is_refused ? go_on() : exit_for(stop != 0 ? stop : status_.stop_id);
}

Task NodeMachine::end_lingering(u64 stop, bool is_led) {
  const bool is_lifted = roles_.ending.kind == Ending::Kind::goes_on && stop != 0 && roles_.ending.stop == stop;
  if (!is_led && is_lifted) return go_on();
  if (!is_led) return options_.polls_gateways && stop != 0 ? Depart{stop} : exit_for(stop);
  return status_.intent == "stop" && (stop == 0 || status_.stop_id == stop) ? Depart{status_.stop_id} : go_on();
}

Task NodeMachine::go_on() {
  if (signalled_at_) return leave();
  say("the run has been resumed, so this machine goes on");
  phase_ = Watching{};
  return Wait{kPollEvery};
}

}  // namespace tickgrid::cluster
