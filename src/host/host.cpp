#include "host/host.hpp"

#include <fmt/format.h>

#include "net/sockets.hpp"

#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>
#include <csignal>
#include <thread>

#include "etcd/calls/client.hpp"
#include "host/routed_links.hpp"
#include "host/tick_tracer.hpp"
#include "net/metrics_server.hpp"
#include "os/build.hpp"
#include "os/failpoint.hpp"
#include "os/log.hpp"
#include "os/process.hpp"
#include "protocol/timing/heartbeats.hpp"
#include "runtime/disk_threads.hpp"
#include "runtime/thread_pool.hpp"

namespace tickgrid::host {
namespace {

/// While both have more to do, I/O and the state machine take turns of about this length.
constexpr Duration kTurn = 1ms;
/// How long a process goes on writing its last messages, before it exits or a failpoint kills it.
constexpr Duration kLinger = 200ms;
/// How often idle memory goes back to the system. This is longer than the usual time between checkpoints, so that each
/// can reuse the memory of the one before.
constexpr Duration kReleaseEvery = 12s;

}  // namespace

net::LinkOptions HostOptions::for_links() const {
  return {.listen = listen,
          .advertised_host = advertised_host,
          .cluster = cluster,
          .scenario_fingerprint = scenario_fingerprint,
          .credentials = credentials,
          .threads = threads,
          .link_threads = link_threads,
          .most_handshakes = most_handshakes,
          .remembers_owners = remembers_owners,
          .ports_are_kept = ports_are_kept,
          .aliases = aliases};
}

std::vector<protocol::Send> questions_for_ending(const HostOptions& options) {
  const std::optional<protocol::AskEnding> question = options.ending_question();
  if (!question) return {};
  protocol::Effects questions;
  for (const Address& coordinator : options.coordinators)
    questions.send(coordinator, protocol::Lane::control, *question);
  return std::move(questions.sends);
}

const protocol::Ending* ending_in(const protocol::Event& event) {
  const auto* received = std::get_if<protocol::Received>(&event);
  return received != nullptr ? std::get_if<protocol::Ending>(&received->message) : nullptr;
}

class Host::Loop {
 public:
  explicit Loop(const HostOptions& options)
      : links_(context_, events_, options),
        pool_may_poll_(options.cores >= options.threads),
        loop_may_poll_(options.cores > options.threads),
        shed_memory_(options.shed_memory),
        on_ending_(options.on_ending) {
    if (options.etcd) etcd_.emplace(context_, events_, *options.etcd);
    if (options.folder) disk_.emplace(context_, events_, *options.folder);
    if (options.threads > 0) pool_.emplace(options.threads, job_callbacks());
    if (options.metrics_listen)
      metrics_server_.emplace(
          context_, *options.metrics_listen, [this] { return metrics(); }, options.metrics_readers,
          options.ports_are_kept);
    if (TickTracer::is_wanted()) tracer_.emplace();
    await_signal();
    release_memory_now_and_then();
    if (on_ending_) ask_for_ending_now_and_then(options);
  }

  int run(protocol::StateMachine& machine) {
    machine_ = &machine;
    int status = 0;
    try {
      while (!exiting_) take_turns();
      linger();
    } catch (const std::exception& error) {
      os::write_log(protocol::LogEvent::Level::error, "fatal", error.what());
      status = 1;
    }
    machine_ = nullptr;
    os::flush_log();
    return status;
  }

  std::string metrics() const {
    os::MetricsPage page;
    os::add_process_metrics(page);
    links_.links().add_metrics(page);
    if (etcd_) etcd_->add_metrics(page);
    if (disk_) disk_->add_metrics(page);
    page.histogram("tickgrid_turn_seconds", "How long the loop went without looking at its sockets.", turns_);
    for (const auto& [event, count] : event_counts_) {
      page.counter("tickgrid_notes_total", "Steps of the protocol.", static_cast<double>(count),
                   os::label("event", event));
    }
    std::vector<protocol::Metric> own = machine_ != nullptr ? machine_->metrics() : std::vector<protocol::Metric>{};
    if (links_.router() != nullptr)
      std::ranges::move(links_.router()->metrics(net::clock_now()), std::back_inserter(own));
    for (const auto& [name, help, value, labels] : own) {
      name.ends_with("_total") ? page.counter(name, help, value, labels) : page.gauge(name, help, value, labels);
    }
    return page.text();
  }

 private:
  friend class Host;

  /// Only jobs run model code. If a library has changed since the build was identified, the job fails and its results
  /// are discarded.
  runtime::ThreadPool::Callbacks job_callbacks() {
    const auto report = [this](protocol::Event event) {
      asio::post(context_, [this, event = std::move(event)]() mutable { events_.push_back(std::move(event)); });
    };
    return {.output =
                [report](JobId job, std::any value) {
                  os::require_unchanged_build();
                  report(protocol::JobOutput{job, std::move(value)});
                },
            .done =
                [report](JobId job, std::exception_ptr error) {
                  try {
                    os::require_unchanged_build();
                  } catch (const std::exception&) {
                    error = std::current_exception();
                  }
                  report(protocol::JobDone{job, std::move(error)});
                },
            .after_task = shed_memory_};
  }

  void take_turns() {
    if (events_.empty() && net::clock_now() < due_ && !busy_poll()) sleep();
    const Instant began = net::clock_now();
    do {
      deliver_events();
    } while (context_.poll_one() > 0 && net::clock_now() < began + kTurn);

    // Answers and relayed messages should not wait for the state machine's own work.
    carry_out(machine_->take_effects());
    if (const Instant now = net::clock_now(); now >= due_ && !exiting_) {
      due_ = machine_->advance(now);
      carry_out(machine_->take_effects());
    }
    links_.flush();
    if (shed_memory_) shed_memory_();
    turns_.observe(net::clock_now() - began);
  }

  /// Polls for I/O without sleeping, for as long as the state machine asks. Returns whether an event has come, or the
  /// state machine's deadline has passed.
  bool busy_poll() {
    for (const Instant end = loop_may_poll_ ? machine_->busy_poll_until() : Instant::min(); net::clock_now() < end;) {
      if (context_.poll_one() > 0 || net::clock_now() >= due_) return true;
      std::this_thread::yield();
    }
    return false;
  }

  /// Sleeps until an event comes, or until the state machine's deadline. Setting the timer costs a system call, so a
  /// timer that will fire too early is left as it is.
  void sleep() {
    if (due_ < alarm_at_) {
      alarm_at_ = due_;
      alarm_.expires_at(due_);
      alarm_.async_wait([this](net::ErrorCode cancelled) {
        if (!cancelled) alarm_at_ = kNever;
      });
    }
    context_.run_one();
  }

  void deliver_events() {
    links_.route();
    if (events_.empty()) return;
    const Instant now = net::clock_now();
    for (protocol::Event& event : events_) {
      if (tracer_) tracer_->note_arrival(now, event);
      if (const protocol::Ending* ending = ending_in(event); ending != nullptr && on_ending_) {
        on_ending_(*ending);
      } else {
        machine_->handle(now, std::move(event));
      }
    }
    events_.clear();
    wake();
  }

  void wake() { due_ = Instant::min(); }

  void carry_out(protocol::Effects effects) {
    if (tracer_) tracer_->note_effects(net::clock_now(), effects);
    if (pool_ && pool_may_poll_) pool_->busy_poll_until(machine_->busy_poll_until());
    for (protocol::JobRequest& request : effects.jobs) pool_.value().submit(request.id, std::move(request.job));
    for (const JobId job : effects.cancelled_jobs) pool_.value().cancel(job);
    if (!effects.sends.empty()) links_.send(std::move(effects.sends));
    if (const auto note_written = tracer_ ? tracer_->note_sent() : nullptr) links_.links().after_sends(note_written);
    for (const protocol::Transaction& transaction : effects.transactions) etcd_.value().submit(transaction);
    for (protocol::DiskRequest& request : effects.disk_requests) disk_.value().submit(std::move(request));
    if (effects.ending && on_ending_) on_ending_(*effects.ending);
    bool hit_failpoint = false;
    for (const protocol::LogEvent& line : effects.log_events) {
      os::write_log(line.level, line.event, line.text);
      const u64 count = ++event_counts_[std::string(line.event)];
      hit_failpoint |= failpoint_ && failpoint_->event == line.event && failpoint_->nth == count;
    }
    if (hit_failpoint) failpoint();
    exiting_ |= effects.exit;
  }

  void failpoint() {
    os::write_log(protocol::LogEvent::Level::warning, "strike",
                  fmt::format("TICKGRID_STRIKE strikes at {}", failpoint_->event));
    linger();
    os::flush_log();
    std::raise(failpoint_->signal);
  }

  /// Sends what is still queued. No events are delivered to the state machine meanwhile.
  void linger() {
    const Instant deadline = net::clock_now() + kLinger;
    while (net::clock_now() < deadline) {
      if (context_.poll_one() > 0) continue;
      if (!links_.links().sending()) return;
      // A link thread does not say when it has finished.
      context_.run_one_for(kTurn);
    }
  }

  void await_signal() {
    signals_.async_wait([this](net::ErrorCode cancelled, int signal) {
      if (cancelled) return;
      events_.emplace_back(protocol::Terminate{signal == SIGUSR1});
      await_signal();
    });
  }

  void release_memory_now_and_then() {
    release_timer_.expires_after(kReleaseEvery);
    release_timer_.async_wait([this](net::ErrorCode cancelled) {
      if (cancelled) return;
      os::release_idle_memory();
      release_memory_now_and_then();
    });
  }

  void ask_for_ending_now_and_then(const HostOptions& options) {
    links_.send(questions_for_ending(options));
    ending_timer_.expires_after(kAskForEndingEvery);
    ending_timer_.async_wait([this, options](net::ErrorCode cancelled) {
      if (!cancelled) ask_for_ending_now_and_then(options);
    });
  }

  asio::io_context context_{1};
  std::vector<protocol::Event> events_;
  RoutedLinks links_;
  const bool pool_may_poll_;
  const bool loop_may_poll_;
  const std::function<void()> shed_memory_;
  const std::function<void(const protocol::Ending&)> on_ending_;
  std::optional<etcd::EtcdClient> etcd_;
  std::optional<runtime::DiskThreads> disk_;
  std::optional<runtime::ThreadPool> pool_;
  std::optional<net::MetricsServer> metrics_server_;
  asio::signal_set signals_{context_, SIGTERM, SIGINT, SIGUSR1};
  asio::steady_timer release_timer_{context_};
  asio::steady_timer ending_timer_{context_};

  protocol::StateMachine* machine_ = nullptr;
  Instant due_ = Instant::min();
  bool exiting_ = false;
  asio::steady_timer alarm_{context_};
  Instant alarm_at_ = kNever;

  std::optional<os::Failpoint> failpoint_ = os::failpoint_from_environment();
  std::map<std::string, u64> event_counts_;
  os::Histogram turns_;
  std::optional<TickTracer> tracer_;
};

Host::Host(HostOptions options) {
  os::raise_descriptor_limit();
  loop_ = std::make_unique<Loop>(options);
}

Host::~Host() = default;

const Address& Host::address() const { return loop_->links_.links().address(); }

const protocol::routing::Router* Host::router() const { return loop_->links_.router(); }

std::optional<Address> Host::metrics_address() const {
  if (!loop_->metrics_server_) return std::nullopt;
  return net::join_address(loop_->metrics_server_->bound());
}

std::vector<std::string> Host::files() const { return loop_->disk_.value().files(); }

int Host::run(protocol::StateMachine& machine) { return loop_->run(machine); }

boost::asio::io_context& Host::context() { return loop_->context_; }

void Host::wake() { loop_->wake(); }

void Host::post(std::function<void()> task) {
  asio::post(loop_->context_, [this, task = std::move(task)] {
    task();
    wake();
  });
}

std::string Host::metrics() const { return loop_->metrics(); }

}  // namespace tickgrid::host
