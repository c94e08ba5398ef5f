#include <fmt/format.h>

#include <csignal>
#include <future>

#include "cli/amender.hpp"
#include "cli/display.hpp"
#include "cli/record_printer.hpp"
#include "cli/upgrade.hpp"
#include "cluster/client/gateway_client.hpp"
#include "cluster/folders/amended_folder.hpp"
#include "cluster/folders/begun_mark.hpp"
#include "cluster/folders/first_command.hpp"
#include "cluster/local_cluster.hpp"
#include "data/amendments/final_link.hpp"
#include "data/snapshots/snapshot_links.hpp"
#include "data/snapshots/snapshot_series.hpp"
#include "data/start.hpp"
#include "http/formats/views.hpp"
#include "os/process.hpp"
#include "os/signals.hpp"

namespace tickgrid::cli {
namespace {

constexpr Duration kPollEvery = 100ms;
constexpr Duration kStatusTimeout = 500ms;
/// The timeout of each request after an interrupt. It is longer, since no later poll makes up for a slow answer.
constexpr Duration kShutdownTimeout = 3s;
/// A stop after an interrupt waits for the sealed ticks, a checkpoint and several syncs in a row.
constexpr Duration kTimeToStop = 10s;
/// If the final snapshot depends on it.
constexpr Duration kTimeToStopForSnapshot = 30s;
/// How long the gateways stay up after the run, so that clients can receive the end of the tick stream.
constexpr Duration kLinger = 300ms;
/// Once the run is over, for the reader of `--json` to take the next record.
constexpr Duration kReaderPatience = 60s;

Display::Style style_for(const cluster::UpArguments& up) {
  if (up.json) return Display::Style::none;
  return is_terminal(stdout) ? Display::Style::panel : Display::Style::lines;
}

/// Starts a local cluster, and watches it through its gateways until there is a reason to end it.
class Up {
 public:
  Up(const cluster::UpArguments& up, const cluster::LocalHome& home, const data::Start& start,
     const os::StopSignals& signals, scenario::Models models)
      : up_(up),
        scenario_(start.scenario),
        signals_(signals),
        display_(style_for(up), 1s),
        amender_(home.folder, scenario_, models, [this](const std::string& text) { display_.notify(text); }),
        cluster_(up, home, scenario_, start.offered, [this](const std::string& text) { display_.notify(text); }),
        gateways_(cluster_.gateways()),
        gateway_(gateways_),
        snapshots_(up.snapshots, true, gateways_, scenario_,
                   [this](const std::string& text) { display_.notify(text); }),
        last_tick_(cluster::ticks_to_run(scenario_, up.run.ticks) - 1),
        status_{.last_tick = last_tick_} {}

  /// Returns the exit status, or after an amendment the arguments with which the folder is to be launched again.
  std::variant<int, cluster::UpArguments> run() {
    const Path& source = up_.start.from.empty() ? up_.start.scenario : up_.start.from;
    display_.notify(fmt::format("{} {} in {}; the map is at {}/", cluster_.resumes() ? "resuming" : "starting",
                                source.empty() ? "the run" : source.string(), up_.dir.string(), gateways_[0].url));
    // The status is read once before any worker starts, to tell the ticks of this launch from those published earlier.
    // A tick that was about to be saved will not be published again, so that must be settled too.
    while (up_.json && has_past() && !(refresh() && status_.leader && !status_.save_pending)) {
      if (const auto signal = signals_.wait(20ms)) return 128 + *signal;
    }
    if (up_.json) printer_.emplace(gateways_, status_);
    cluster_.start_workers();
    while (true) {
      if (!signal_) is_hurried(kPollEvery);
      if (signal_) return interrupt(*signal_);
      if (printer_ && printer_->reader_is_gone()) return interrupt(SIGPIPE);
      cluster_.serve_scale_request();
      refresh();
      if (status_.ticks_needed > 0) throw UserError(status_.reason);
      check_pending_upgrade();
      if (amender_.poll(status_)) return amend();
      if (const auto exit_status = amender_.is_busy() ? std::nullopt : ending()) return *exit_status;
    }
  }

 private:
  /// Waits for a signal. The first, whenever it comes, lets the run be saved and its snapshot be written. Only a second
  /// cuts that short.
  bool is_hurried(Duration wait = 0s) {
    if (is_hurried_) return true;
    if (const auto signal = signals_.wait_for_interrupt(wait)) {
      is_hurried_ = signal_.has_value();
      signal_ = signal_.value_or(*signal);
    }
    return is_hurried_;
  }

  bool has_past() const { return cluster_.resumes() || !cluster::superseded_in(up_.dir).empty(); }

  std::variant<int, cluster::UpArguments> amend() {
    cluster::UpArguments again = cluster_.as_scaled(amender_.leaving_workers());
    const bool has_ended = amender_.carry_out(cluster_, [this] {
      refresh(kShutdownTimeout);
      // The stop only completes the old run's snapshot, so a run that is in trouble is not waited for.
      const bool is_halted = status_.state == "halted" && !status_.is(protocol::HaltReason::Kind::requested);
      if (!is_halted && status_.state != "recovering") stop_the_run(kTimeToStop, [] { return false; });
      return !status_.alarmed();
    });
    if (!has_ended) return ending().value();
    return again;
  }

  bool refresh(Duration timeout = kStatusTimeout) {
    auto status = gateway_.status(timeout);
    if (status) status_ = std::move(*status);
    status_.last_tick = last_tick_;
    display_.show(status_);
    if (status_.generation > 0 && !std::exchange(has_begun_, true))
      cluster::write_begun_mark(cluster::begun_mark_in(up_.dir), status_.run,
                                [this](const std::string& text) { display_.notify(text); });
    return status.has_value();
  }

  /// If another build has computed the run, this one is checked in the background. Throws if it fails the check.
  void check_pending_upgrade() {
    if (status_.upgrade && !upgrader_.joinable()) {
      std::packaged_task<void(std::stop_token)> task(
          [this, status = status_, gateways = gateways_](const std::stop_token& stop) {
            const supervisor::Notify notify = [this](const std::string& text) { display_.notify(text); };
            if (up_.start.force_upgrade) return force_upgrade(gateways, status, notify);
            upgrade_if_same(gateways, status.upgrade.value(), scenario_, notify, stop);
          });
      upgraded_ = task.get_future();
      upgrader_ = std::jthread(std::move(task));
    }
    if (upgraded_.valid() && upgraded_.wait_for(0s) == std::future_status::ready) upgraded_.get();
  }

  std::optional<int> ending() {
    if (status_.alarmed()) {
      display_.notify("the run has halted: " + status_.alarm);
      // The log must have withdrawn the ticks in doubt, or the next start would go on from them.
      if (status_.is(protocol::HaltReason::Kind::alarm)) stop_the_run(kShutdownTimeout, [] { return false; });
      snapshots_.end_at_alarm(status_);
      cluster_.forget_published_ticks();
      return 1;
    }
    if (!status_.stopped() && !status_.finished()) {
      if (status_.goes_on()) snapshots_.note_that_run_goes_on(status_);
      return std::nullopt;
    }
    const bool has_snapshot = leave_snapshot();
    // The run may have been resumed while that was written.
    if (!is_hurried_ && owes_snapshot()) refresh(kShutdownTimeout);
    if (status_.goes_on()) return std::nullopt;
    if (!status_.stopped() && up_.stay) return std::nullopt;
    if (has_unprinted_records()) return await_reader();
    if (!status_.finished()) say_how_to_resume();
    signals_.wait(kLinger);
    return has_snapshot ? 0 : 1;
  }

  /// Returns false if the run is to leave a final snapshot, and has not.
  bool leave_snapshot() {
    // It may still lack the tick and the inputs that it is to start from.
    if (!has_begun_ && status_.saved_tick == kNoTick) return true;
    const data::SnapshotSeries::End end{.saved_tick = status_.saved_tick, .run = status_.run};
    return snapshots_.conclude(end, [this](Duration wait) { return is_hurried(wait); }).value_or(false);
  }

  bool has_unprinted_records() const {
    return printer_ && std::max(printer_->printed(), status_.origin_tick) < status_.saved_tick;
  }

  /// A slow reader gets every record, but one that has stalled does not keep a cluster up for ever.
  std::optional<int> await_reader() {
    if (!reader_has_stalled(kReaderPatience)) return std::nullopt;
    say_what_is_unprinted();
    return 1;
  }

  bool reader_has_stalled(Duration timeout) {
    const Instant now = std::chrono::steady_clock::now();
    const Tick printed = printer_ ? printer_->printed() : kNoTick;
    if (std::exchange(printed_, printed) != printed) printed_at_ = now;
    return now - printed_at_ >= timeout;
  }

  void say_what_is_unprinted() {
    display_.notify(
        fmt::format("the run is saved through tick {}, but the reader has not taken all its records; "
                    "`up --stay` serves them at /v1/ticks",
                    status_.saved_tick));
  }

  bool owes_snapshot() const { return !up_.snapshots.folder.empty(); }

  /// Whatever holds the run up may be over in a moment, so its state does not say whether it can be saved.
  bool has_anything_to_save() const {
    if (!has_begun_ || status_.finished() || status_.alarmed()) return false;
    const bool is_pausing = status_.is(protocol::HaltReason::Kind::requested) && !status_.at_rest;
    const bool stands_still = status_.state == "starting" || (status_.state == "halted" && !is_pausing);
    return owes_snapshot() || !stands_still || status_.saved_tick < status_.present_tick;
  }

  /// Unlike a save, a stop leaves no published tick unsaved, which the next build would have to reproduce.
  void stop_the_run(Duration patience, const std::function<bool()>& is_interrupted) {
    const Instant began = std::chrono::steady_clock::now();
    // A second signal ends the wait, but not at once, since one interrupt may arrive twice.
    const auto has_time = [&] {
      const Duration waited = std::chrono::steady_clock::now() - began;
      return waited < kShutdownTimeout || (waited < patience && !is_interrupted());
    };
    while (true) {
      if (status_.intent != "stop" && status_.state != "finished")
        gateway_.post("/v1/stop?keep_pause=true", kShutdownTimeout);
      refresh(kShutdownTimeout);
      if (status_.stopped() || status_.finished() || !has_time()) return;
      std::this_thread::sleep_for(kPollEvery);
    }
  }

  /// Handles a signal. It reads the status again first, because a short run can start and finish between two polls.
  int interrupt(int signal) {
    refresh(kShutdownTimeout);
    if (has_anything_to_save()) {
      display_.notify("saving before it stops");
      stop_the_run(owes_snapshot() ? kTimeToStopForSnapshot : kTimeToStop, [this] { return is_hurried(); });
    }
    const bool is_saved = status_.stopped() || status_.finished();
    if (!is_saved && owes_snapshot())
      display_.notify(data::no_final_snapshot(up_.snapshots.folder, "it had not yet stopped"));
    const bool has_snapshot = is_saved && leave_snapshot();
    if (!status_.finished()) {
      say_how_to_resume();
      return 128 + signal;
    }
    while (has_unprinted_records()) {
      if (!printer_->reader_is_gone() && !reader_has_stalled(kShutdownTimeout) && !is_hurried(kPollEvery)) continue;
      say_what_is_unprinted();
      return 128 + signal;
    }
    return has_snapshot ? 0 : 1;
  }

  void say_how_to_resume() {
    display_.notify(status_.saved_tick == kNoTick
                        ? "stopped, with no tick saved"
                        : fmt::format("stopped; the same command resumes after tick {}", status_.saved_tick));
  }

  const cluster::UpArguments& up_;
  const Scenario& scenario_;
  const os::StopSignals& signals_;
  Display display_;
  /// Destroyed after the cluster, since it may be stuck behind a reader that does not read.
  std::optional<RecordPrinter> printer_;
  /// Likewise, since it may be waiting for the gateway.
  std::jthread upgrader_;
  std::future<void> upgraded_;
  Amender amender_;
  cluster::LocalCluster cluster_;
  const std::vector<net::HttpServer> gateways_;
  cluster::GatewayClient gateway_;
  data::SnapshotSeries snapshots_;
  const Tick last_tick_;
  cluster::RunStatus status_;
  bool has_begun_ = false;
  /// The first, and whether another has followed it.
  std::optional<int> signal_;
  bool is_hurried_ = false;
  /// What had been printed when the reader was last seen to get on, after the run's end.
  std::optional<Tick> printed_;
  Instant printed_at_;
};

/// Runs the folder's run, and then each that an amendment puts in its place.
int launch(cluster::UpArguments up, data::Start& start, scenario::Models models) {
  const os::StopSignals signals;
  const cluster::LocalHome home(up);
  if (!up.start.force_upgrade) cluster::refuse_amendment_of_other_build(home.folder.path);
  home.accept(start.scenario, start.offered);
  data::note_snapshots_folder(home.folder.path, up.snapshots.folder,
                              cluster::run_in_begun_mark(cluster::begun_mark_in(up.dir)),
                              cluster::ticks_to_run(start.scenario, up.run.ticks) - 1);
  while (true) {
    auto outcome = Up(up, home, start, signals, models).run();
    if (const int* exit_status = std::get_if<int>(&outcome)) return *exit_status;
    cluster::finish_amendment(home.folder);
    up = std::get<cluster::UpArguments>(std::move(outcome));
    up.refound_etcd = false;
    start.offered.reset();
  }
}

}  // namespace

int run(const cluster::UpArguments& up, scenario::Models models) {
  os::raise_descriptor_limit();
  const data::SnapshotLinks links(up.snapshots.folder, cluster::run_in_begun_mark(cluster::begun_mark_in(up.dir)));
  const auto is_as_left = [&](const std::string& link) {
    const auto has_left_it = [&](const protocol::Superseded& earlier) {
      return data::SnapshotLinks(up.snapshots.folder, http::name_of(earlier.run)).is_as_it_was_left(link);
    };
    return links.is_as_it_was_left(link) || std::ranges::any_of(cluster::superseded_in(up.dir), has_left_it);
  };
  data::Start start = data::Start::read(cluster::start_of_launch(up, is_as_left), up.dir, up.run.ticks, models);
  up.run.for_coordinator(start.scenario);  // It throws what would only keep the coordinators from starting.
  if (!up.snapshots.folder.empty()) os::create_writable_folder(up.snapshots.folder);
  const int exit_status = launch(up, start, models);
  const bool is_retracted = data::retract_final_if_behind(up.snapshots.folder, up.dir, notify_at_exit);
  return is_retracted ? std::max(exit_status, 1) : exit_status;
}

}  // namespace tickgrid::cli
