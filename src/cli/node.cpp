#include <fmt/format.h>

#include <algorithm>

#include "base/hash.hpp"
#include "cli/display.hpp"
#include "cluster/ending_file.hpp"
#include "cluster/gateway_client.hpp"
#include "cluster/machine_roles.hpp"
#include "data/snapshot_series.hpp"
#include "os/build.hpp"
#include "os/process.hpp"
#include "os/resources.hpp"
#include "os/signals.hpp"
#include "protocol/store/files.hpp"

namespace tickgrid::cli {
namespace {

constexpr Duration kPollEvery = 2s;
constexpr Duration kStatusTimeout = 1s;
/// Once the run is over, a machine's roles stay until the other machines have had the chance to learn of it.
constexpr Duration kLinger = 2 * kPollEvery + kStatusTimeout;
/// When a scheduler stops every machine, their signals come within about this time of each other.
constexpr Duration kSignalSpread = 2s;
/// The rest of the signals, and then a question to the leader through an aggregator.
constexpr Duration kTimeToHearOfLeavers = 2 * kSignalSpread;
/// By then every node that has heard of a stop has lingered and gone.
constexpr Duration kTimeToObey = 2 * kLinger;
/// Several times what an election in etcd and a takeover need.
constexpr Duration kTimeToStepDown = 10s;
/// On slow disks each look at etcd takes seconds, and so do those. It takes this many before it gives up, within its
/// grace.
constexpr u32 kLooksToStepDown = 10;

/// Every machine polls the run's status, so each starts with a gateway that its name picks.
std::vector<net::HttpServer> gateways_for(const cluster::NodeArguments& node, const cluster::ClusterFile& cluster) {
  std::vector<net::HttpServer> gateways =
      cluster.gateway_servers(cluster::CredentialsFolder{cluster.credentials()}.operator_token());
  std::ranges::rotate(gateways,
                      gateways.begin() + std::ptrdiff_t(hash_text(node.name + os::host_name()) % gateways.size()));
  return gateways;
}

/// When the others will have obeyed the stop that this file records. A clock that was set back adds nothing to the
/// wait.
Instant when_all_have_obeyed(const Path& obeyed_stop) {
  std::error_code error;
  const auto written = std::filesystem::last_write_time(obeyed_stop, error);
  const Duration age = error ? kTimeToObey : std::chrono::file_clock::now() - written;
  return std::chrono::steady_clock::now() + kTimeToObey - std::clamp(age, Duration{}, kTimeToObey);
}

/// Runs one machine's roles, and watches the run through its gateways, or else through those roles, until there is a
/// reason to end them.
class Node {
 public:
  Node(const cluster::NodeArguments& node, const cluster::ClusterFile& cluster, const Scenario& scenario)
      : node_(node),
        gateway_(gateways_for(node, cluster)),
        roles_(node, cluster, scenario, [this](const std::string& text) { display_.notify(text); }),
        snapshots_(cluster.snapshots, roles_.coordinates(), gateways_for(node, cluster), scenario,
                   [this](const std::string& text) { display_.notify(text); }) {}

  int run() {
    while (!roles_.start()) {
      if (signals_.wait(500ms)) return 0;
    }
    while (!signals_.wait(kPollEvery)) {
      const bool answered = roles_.may_poll_gateways() && poll_status();
      // Its roles' questions also carry its refusal to let a new run begin.
      const bool goes_on = answered && status_.leader && status_.intent != "stop";
      cluster::excuse_from_asking(roles_.data().ending(), goes_on && (status_.generation > 0 || !remembered_run_));
      const protocol::Ending ending = ending_by(answered);
      if (status_.generation > 0 || ending.has_begun || ending.saved_tick != kNoTick) note_that_run_has_begun();
      if (!ends_this_launch(ending)) {
        if (status_.goes_on() || goes_on_by_its_roles(ending)) snapshots_.note_that_run_goes_on();
        if (ending.kind == protocol::Ending::Kind::finished && !leave_snapshot({ending.saved_tick}))
          return exit_status();
        if (ending.kind == protocol::Ending::Kind::stopped) lift(ending.stop);
      } else if (linger_unless_resumed(ending)) {
        return exit_status();
      }
    }
    return leave();
  }

 private:
  /// Every machine polls continually, so none asks for the list of workers, which grows with the cluster.
  bool poll_status() {
    auto brief = gateway_.brief_status(kStatusTimeout);
    if (!brief) return false;
    if (brief->gateway_build != status_.gateway_build) warn_of_other_build(brief->gateway_build);
    status_ = std::move(*brief);
    display_.show(status_);
    return true;
  }

  void note_that_run_has_begun() {
    if (std::exchange(has_begun_, true)) return;
    // A store that still has another run's data is left out, and the status says so.
    if (store_was_empty_) {
      for (const Path& mark : roles_.begun_marks()) cluster::refuse_mark_of_other_run(mark, status_.run);
    }
    for (const Path& mark : roles_.begun_marks())
      cluster::write_begun_mark(mark, status_.run, [this](const std::string& text) { display_.notify(text); });
  }

  /// This machine's roles are refused in that case, but only their own logs say so, and the run's status may look well.
  void warn_of_other_build(const std::string& gateway_build) {
    if (gateway_build == os::build_id()) return;
    display_.notify(
        fmt::format("this machine runs build {}, and the gateway at {} runs build {}; different builds "
                    "refuse each other, so install the same program on every machine",
                    os::build_id(), gateway_.url(), gateway_build));
  }

  /// A gateway that hears no leader knows less than this machine's roles may have heard.
  protocol::Ending ending_by(bool gateway_answered) const {
    if (gateway_answered && status_.stopped())
      return {{}, protocol::Ending::Kind::stopped, status_.saved_tick, status_.stop_id};
    if (gateway_answered && status_.finished()) return {{}, protocol::Ending::Kind::finished, status_.saved_tick};
    return gateway_answered && status_.leader ? protocol::Ending{} : cluster::read_ending(roles_.data().ending());
  }

  bool goes_on_by_its_roles(const protocol::Ending& ending) const {
    return !roles_.may_poll_gateways() && ending.kind == protocol::Ending::Kind::goes_on && ending.has_begun;
  }

  bool ends_this_launch(const protocol::Ending& ending) const {
    if (ending.kind == protocol::Ending::Kind::stopped) return obeyed_stop_ == 0 || ending.stop != obeyed_stop_;
    return ending.kind == protocol::Ending::Kind::finished && !node_.stay;
  }

  /// This node has exited for that stop once, and has been started again. The leader has not lifted the stop by itself,
  /// since some machine has missed it and still has its old workers. One that is still lingering is let go first.
  void lift(u64 stop) {
    if (std::chrono::steady_clock::now() < may_lift_at_) return;
    if (gateway_.post(fmt::format("/v1/resume?holder={}", stop), kPollEvery).status == 200) return;
    if (!std::exchange(said_it_cannot_lift_, true))
      display_.notify("the run is still stopped, as a machine has missed the stop; it resumes once a gateway is up");
  }

  /// Returns whether to exit.
  bool linger_unless_resumed(const protocol::Ending& ending) {
    say_it_stops(ending.saved_tick);
    const bool may_stay = leave_snapshot({ending.saved_tick}) && !signals_.wait(kLinger) &&
                          ending.kind == protocol::Ending::Kind::stopped;
    const bool is_led = may_stay && roles_.may_poll_gateways() && poll_status() && status_.leader;
    if (is_led ? status_.intent != "stop" : may_stay && cluster::is_lifted(roles_.data().ending(), ending.stop)) {
      display_.notify("the run has been resumed, so this machine goes on");
      return false;
    }
    remember_stop(is_led ? status_.stop_id : ending.stop);
    return true;
  }

  void say_it_stops(Tick saved_tick) {
    display_.notify(fmt::format("the run is saved through tick {}; this machine stops", saved_tick));
  }

  int linger(data::SnapshotSeries::End end) {
    say_it_stops(end.saved_tick);
    if (leave_snapshot(end)) signals_.wait(kLinger);
    return exit_status();
  }

  /// Returns false if a signal has cut that short.
  bool leave_snapshot(data::SnapshotSeries::End end) {
    bool is_interrupted = false;
    lacks_snapshot_ =
        !snapshots_.conclude(end, [&](Duration wait) { return is_interrupted |= signals_.wait(wait).has_value(); });
    return !is_interrupted;
  }

  int exit_status() const { return lacks_snapshot_ ? 1 : 0; }

  void remember_stop(u64 stop) try {
    if (stop != 0) os::replace_file(roles_.data().obeyed_stop(), std::to_string(stop), os::Durability::transient);
  } catch (const UserError& error) {
    display_.notify(error.what());
  }

  /// Drains this machine's workers and its store. If every worker of the run turns out to be leaving, the tiles have
  /// nowhere to go, and the run is saved instead. A second signal ends the wait.
  int leave() {
    if (is_over()) return exit_status();
    display_.notify("draining this machine's workers");
    cluster::excuse_from_asking(roles_.data().ending(), false);
    if (roles_.may_poll_gateways() && poll_status()) note_tick_to_save();
    if (status_.generation > 0) note_that_run_has_begun();
    roles_.drain_store();
    roles_.drain_workers();
    const Instant began = std::chrono::steady_clock::now();
    const auto waited = [&] { return std::chrono::steady_clock::now() - began; };
    const Duration grace = cluster::from_seconds(node_.grace_s);
    Duration last_answer{};
    bool is_saved = false;
    while (waited() < grace && waited() < last_answer + 2 * kLinger && !signals_.wait(500ms)) {
      const bool store_has_left = roles_.drain_store();
      // When all the machines of a large cluster are stopped at once, a gateway could not have links to them all.
      const bool is_quiet =
          !roles_.may_poll_gateways() && (waited() < kTimeToHearOfLeavers || has_heard_that_all_leave());
      const bool answered = !is_quiet && poll_status();
      if (answered) note_tick_to_save();
      // A store has nothing to wait for while nobody leads.
      if (answered && (status_.leader || roles_.any_worker_runs())) last_answer = waited();
      const protocol::Ending ending = ending_by(answered);
      if (ends_this_launch(ending)) {
        remember_stop(ending.stop);
        return linger({ending.saved_tick});
      }
      // If no gateway hears the leader, its word comes through this machine's roles.
      const bool store_is_done = store_has_left || have_chunks_nowhere_to_go();
      if (ending.leavers >= protocol::Ending::Leavers::all_and_saved && store_is_done)
        return linger_after_save(ending.saved_tick);
      const protocol::Ending::Leavers leavers = answered ? protocol::Ending::Leavers::none : ending.leavers;
      if (leavers != protocol::Ending::Leavers::none) last_answer = waited();
      if (leavers >= protocol::Ending::Leavers::all || is_quiet) continue;
      if (is_saved || (answered && all_are_leaving())) {
        is_saved = is_saved || save();
        if (is_saved && (store_is_done || have_chunks_nowhere_to_go())) return linger_after_save(status_.saved_tick);
      } else if (answered && status_.everyone_is_leaving && !roles_.any_worker_runs() &&
                 std::ranges::none_of(status_.workers, &cluster::WorkerStatus::leaving)) {
        display_.notify("every machine is stopping, and so does this one; keep its disk");
        signals_.wait(kLinger);
        return 0;
      } else if (waited() > kSignalSpread && (roles_.has_store() || (answered && status_.leader)) && drain_the_rest()) {
        // Only a leader can tell that the others do not need this machine for a save. A store waits for one by itself.
        return step_down(began + grace);
      }
    }
    return drain_the_rest() ? step_down(began + grace) : stop_undrained();
  }

  int stop_undrained() {
    display_.notify(fmt::format("this machine stops without having drained{}{}",
                                roles_.any_worker_runs() ? "; the run will go back to its saved tick" : "",
                                is_disk_needed() ? "; keep its disk, which the run may still need" : ""));
    return 1;
  }

  int linger_after_save(Tick saved_tick) {
    if (is_disk_needed()) display_.notify("too few machines stay to take over this one's chunks; keep its disk");
    return linger({.saved_tick = saved_tick, .is_at_rest = false});
  }

  bool is_disk_needed() { return roles_.is_lasting() && !roles_.drain_store(); }

  bool has_heard_that_all_leave() const {
    return cluster::read_ending(roles_.data().ending()).leavers >= protocol::Ending::Leavers::all;
  }

  bool have_chunks_nowhere_to_go() const {
    return status_.everyone_is_leaving ||
           cluster::read_ending(roles_.data().ending()).leavers == protocol::Ending::Leavers::everybody;
  }

  /// Returns whether the machine has no tiles and no chunks left.
  bool drain_the_rest() { return !roles_.any_worker_runs() && !may_be_stopping() && roles_.drain_store(); }

  /// The last step of leaving. Returns the exit status.
  int step_down(Instant end_of_grace) {
    const Instant deadline = std::chrono::steady_clock::now() + kTimeToStepDown;
    for (u32 looks = 1; const std::optional<std::string> need = roles_.step_down(); ++looks) {
      const Instant now = std::chrono::steady_clock::now();
      const bool has_time = now < deadline || (looks < kLooksToStepDown && now < end_of_grace);
      if (has_time && !signals_.wait(200ms)) continue;
      display_.notify(fmt::format("this machine stops, though {}; keep its disk, and start it again", *need));
      return 1;
    }
    display_.notify("drained; this machine stops");
    return 0;
  }

  /// The last tick that was seen before all the workers were leaving. Whichever node first asks for a save covers it.
  void note_tick_to_save() {
    if (status_.leader && (!tick_to_save_ || !all_are_leaving())) tick_to_save_ = status_.highest_tick;
  }

  /// An answer of its own may take a second checkpoint, for which the others would not stay, so any save will do.
  bool save() {
    if (gateway_.post("/v1/save", kPollEvery).status == 200) return poll_status();
    return poll_status() && status_.leader && status_.saved_tick_is_held && tick_to_save_ &&
           status_.saved_tick >= *tick_to_save_;
  }

  bool is_over() const { return status_.finished() && !node_.stay; }

  bool all_are_leaving() const { return status_.worker_count > 0 && status_.leaving_count == status_.worker_count; }

  /// The status lists a worker that has just died as one that stays, so the whole run may be on its way out.
  bool may_be_stopping() const {
    const u32 leaving = status_.leaving_count;
    return leaving > 0 && (2 * leaving >= status_.worker_count || status_.state == "recovering");
  }

  const cluster::NodeArguments& node_;
  os::StopSignals signals_;
  Display display_{Display::Style::lines, 60s};
  cluster::GatewayClient gateway_;
  cluster::MachineRoles roles_;
  data::SnapshotSeries snapshots_;
  bool lacks_snapshot_ = false;
  const u64 obeyed_stop_ = std::strtoull(os::read_file(roles_.data().obeyed_stop()).value_or("").c_str(), nullptr, 10);
  const Instant may_lift_at_ = when_all_have_obeyed(roles_.data().obeyed_stop());
  const bool store_was_empty_ = !os::read_file(roles_.data().store() / protocol::kWitnessFile);
  const bool remembered_run_ = !cluster::refusal_to_begin(roles_.begun_marks()).empty();
  cluster::RunStatus status_;
  std::optional<Tick> tick_to_save_;
  bool said_it_cannot_lift_ = false;
  bool has_begun_ = false;
};

}  // namespace

int run(const cluster::NodeArguments& node, scenario::Models models) {
  os::raise_descriptor_limit();
  const cluster::ClusterFile cluster = cluster::ClusterFile::load(node.cluster);
  const Scenario scenario = scenario::load_scenario(scenario::scenario_copy_in(cluster.folder), models);
  cluster::ticks_to_run(scenario, cluster.run.ticks);
  const int exit_status = Node(node, cluster, scenario).run();
  const bool is_retracted = data::retract_final_if_behind(cluster.snapshots.folder, node.data, notify_at_exit);
  return is_retracted ? std::max(exit_status, 1) : exit_status;
}

}  // namespace tickgrid::cli
