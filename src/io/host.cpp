#include "io/host.hpp"

#include <fmt/format.h>

#include "io/sockets.hpp"

#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>
#include <csignal>
#include <thread>

#include "io/disk/threads.hpp"
#include "io/etcd/client.hpp"
#include "io/links/links.hpp"
#include "io/log.hpp"
#include "io/metrics_server.hpp"
#include "io/process.hpp"
#include "io/process/build.hpp"
#include "io/strike.hpp"
#include "runtime/thread_pool.hpp"

namespace tickgrid {
namespace {

/// While both have more to do, I/O and the machine take turns of about this length.
constexpr Duration kTurn = 1ms;
/// How long a process that is about to exit or be struck goes on writing its last messages.
constexpr Duration kLinger = 200ms;
/// Longer than the usual time between checkpoints, so that each finds the memory of the one before.
constexpr Duration kReleaseEvery = 12s;

}  // namespace

const Ending* ending_in(const Event& event) {
  const auto* received = std::get_if<Received>(&event);
  return received != nullptr ? std::get_if<Ending>(&received->message) : nullptr;
}

class Host::Loop {
 public:
  explicit Loop(const HostOptions& options)
      : links_(context_, events_, options),
        pool_may_poll_(options.cores >= options.threads),
        loop_may_poll_(options.cores > options.threads),
        shed_memory_(options.shed_memory),
        on_ending_(options.on_ending),
        coordinators_(options.coordinators) {
    if (options.etcd) etcd_.emplace(context_, events_, *options.etcd);
    if (options.folder) disk_.emplace(context_, events_, *options.folder);
    if (options.threads > 0) pool_.emplace(options.threads, job_callbacks());
    if (options.metrics_listen)
      metrics_server_.emplace(
          context_, *options.metrics_listen, [this] { return metrics(); }, options.ports_are_kept);
    await_signal();
    release_memory_now_and_then();
    if (on_ending_) ask_for_ending_now_and_then();
  }

  int run(Machine& machine) {
    machine_ = &machine;
    int status = 0;
    try {
      while (!exiting_) take_turns();
      linger();
    } catch (const std::exception& error) {
      write_log(Note::Level::error, "fatal", error.what());
      status = 1;
    }
    machine_ = nullptr;
    flush_log();
    return status;
  }

  std::string metrics() const {
    MetricsPage page;
    add_process_metrics(page);
    links_.add_metrics(page);
    if (etcd_) etcd_->add_metrics(page);
    if (disk_) disk_->add_metrics(page);
    page.histogram("tickgrid_turn_seconds", "How long the loop went without looking at its sockets.", turns_);
    for (const auto& [event, count] : note_counts_) {
      page.counter("tickgrid_notes_total", "Steps of the protocol.", static_cast<double>(count), label("event", event));
    }
    for (const auto& [name, help, value, labels] :
         machine_ != nullptr ? machine_->readings() : std::vector<Reading>{}) {
      name.ends_with("_total") ? page.counter(name, help, value, labels) : page.gauge(name, help, value, labels);
    }
    return page.text();
  }

 private:
  friend class Host;

  /// Only jobs run model code. A job fails, and its results go nowhere, if that is no longer the code of this build.
  ThreadPool::Callbacks job_callbacks() {
    const auto report = [this](Event event) {
      asio::post(context_, [this, event = std::move(event)]() mutable { events_.push_back(std::move(event)); });
    };
    return {.output =
                [report](JobId job, std::any value) {
                  require_unchanged_build();
                  report(JobOutput{job, std::move(value)});
                },
            .done =
                [report](JobId job, std::exception_ptr error) {
                  try {
                    require_unchanged_build();
                  } catch (const std::exception&) {
                    error = std::current_exception();
                  }
                  report(JobDone{job, std::move(error)});
                },
            .after_task = shed_memory_};
  }

  void take_turns() {
    if (events_.empty() && clock_now() < due_ && !busy_poll()) sleep();
    const Instant began = clock_now();
    do {
      deliver_events();
    } while (context_.poll_one() > 0 && clock_now() < began + kTurn);

    // Answers and relayed messages should not wait for the machine's own work.
    carry_out(machine_->take_effects());
    if (const Instant now = clock_now(); now >= due_ && !exiting_) {
      due_ = machine_->advance(now);
      carry_out(machine_->take_effects());
    }
    if (shed_memory_) shed_memory_();
    turns_.observe(clock_now() - began);
  }

  /// For as long as the machine asks for it. Returns whether something has happened, or the machine is due.
  bool busy_poll() {
    for (const Instant end = loop_may_poll_ ? machine_->busy_poll_until() : Instant::min(); clock_now() < end;) {
      if (context_.poll_one() > 0 || clock_now() >= due_) return true;
      std::this_thread::yield();
    }
    return false;
  }

  /// Until something has happened, or the machine is due. Setting the alarm costs a system call, so one that will ring
  /// too early is left as it is.
  void sleep() {
    if (due_ < alarm_at_) {
      alarm_at_ = due_;
      alarm_.expires_at(due_);
      alarm_.async_wait([this](ErrorCode cancelled) {
        if (!cancelled) alarm_at_ = kNever;
      });
    }
    context_.run_one();
  }

  void deliver_events() {
    if (events_.empty()) return;
    const Instant now = clock_now();
    for (Event& event : events_) {
      if (const Ending* ending = ending_in(event); ending != nullptr && on_ending_) {
        on_ending_(*ending);
      } else {
        machine_->handle(now, std::move(event));
      }
    }
    events_.clear();
    wake();
  }

  void wake() { due_ = Instant::min(); }

  void carry_out(Effects effects) {
    if (pool_ && pool_may_poll_) pool_->busy_poll_until(machine_->busy_poll_until());
    for (JobRequest& request : effects.jobs) pool_.value().submit(request.id, std::move(request.job));
    for (const JobId job : effects.cancelled_jobs) pool_.value().cancel(job);
    if (!effects.sends.empty()) links_.send(std::move(effects.sends));
    for (const Transaction& transaction : effects.transactions) etcd_.value().submit(transaction);
    for (DiskRequest& request : effects.disk_requests) disk_.value().submit(std::move(request));
    bool struck = false;
    for (const Note& note : effects.notes) {
      write_log(note.level, note.event, note.text);
      const u64 count = ++note_counts_[std::string(note.event)];
      struck |= strike_ && strike_->event == note.event && strike_->nth == count;
    }
    if (struck) strike();
    exiting_ |= effects.exit;
  }

  void strike() {
    write_log(Note::Level::warning, "strike", fmt::format("TICKGRID_STRIKE strikes at {}", strike_->event));
    linger();
    flush_log();
    std::raise(strike_->signal);
  }

  /// The machine hears nothing meanwhile.
  void linger() {
    const Instant deadline = clock_now() + kLinger;
    while (clock_now() < deadline &&
           (context_.poll_one() > 0 || (links_.sending() && context_.run_one_until(deadline) > 0))) {
    }
  }

  void await_signal() {
    signals_.async_wait([this](ErrorCode cancelled, int signal) {
      if (cancelled) return;
      events_.emplace_back(Terminate{signal == SIGUSR1});
      await_signal();
    });
  }

  void release_memory_now_and_then() {
    release_timer_.expires_after(kReleaseEvery);
    release_timer_.async_wait([this](ErrorCode cancelled) {
      if (cancelled) return;
      release_idle_memory();
      release_memory_now_and_then();
    });
  }

  void ask_for_ending_now_and_then() {
    ending_timer_.expires_after(kAskForEndingEvery);
    ending_timer_.async_wait([this](ErrorCode cancelled) {
      if (cancelled) return;
      Effects questions;
      for (const Address& coordinator : coordinators_) questions.send(coordinator, Lane::control, AskEnding{});
      links_.send(std::move(questions.sends));
      ask_for_ending_now_and_then();
    });
  }

  asio::io_context context_{1};
  std::vector<Event> events_;
  Links links_;
  const bool pool_may_poll_;
  const bool loop_may_poll_;
  const std::function<void()> shed_memory_;
  const std::function<void(const Ending&)> on_ending_;
  const std::vector<Address> coordinators_;
  std::optional<EtcdClient> etcd_;
  std::optional<DiskThreads> disk_;
  std::optional<ThreadPool> pool_;
  std::optional<MetricsServer> metrics_server_;
  asio::signal_set signals_{context_, SIGTERM, SIGINT, SIGUSR1};
  asio::steady_timer release_timer_{context_};
  asio::steady_timer ending_timer_{context_};

  Machine* machine_ = nullptr;
  Instant due_ = Instant::min();
  bool exiting_ = false;
  asio::steady_timer alarm_{context_};
  Instant alarm_at_ = kNever;

  std::optional<Strike> strike_ = strike_from_environment();
  std::map<std::string, u64> note_counts_;
  Histogram turns_;
};

Host::Host(HostOptions options) {
  raise_descriptor_limit();
  loop_ = std::make_unique<Loop>(options);
}

Host::~Host() = default;

const Address& Host::address() const { return loop_->links_.address(); }

std::optional<Address> Host::metrics_address() const {
  if (!loop_->metrics_server_) return std::nullopt;
  return join_address(loop_->metrics_server_->bound());
}

std::vector<std::string> Host::files() const { return loop_->disk_.value().files(); }

int Host::run(Machine& machine) { return loop_->run(machine); }

boost::asio::io_context& Host::context() { return loop_->context_; }

void Host::wake() { loop_->wake(); }

void Host::post(std::function<void()> task) {
  asio::post(loop_->context_, [this, task = std::move(task)] {
    task();
    wake();
  });
}

std::string Host::metrics() const { return loop_->metrics(); }

}  // namespace tickgrid
