#include "host/tick_tracer.hpp"

#include <fmt/format.h>
#include <pthread.h>
#include <unistd.h>

#include <cstdlib>
#include <fstream>

#include "os/log.hpp"
#include "os/threads.hpp"

namespace tickgrid::host {
namespace {

constexpr Tick kRowsPerLine = 10;
constexpr Duration kUnit = 100us;
/// More than two machines' clocks drift apart in a tick.
constexpr Duration kDriftPerMarker = 10us;

Instant wall_time() { return std::chrono::steady_clock::now(); }

Duration running_time() { return wall_time().time_since_epoch() - os::time_not_running(); }

}  // namespace

bool TickTracer::is_wanted() { return std::getenv("TICKGRID_TRACE_TICKS") != nullptr; }

/// The threads that have worked on a step. Any of them may read the clocks of all.
class TickTracer::SteppingThreads {
 public:
  void add_this_thread() {
    clockid_t clock{};
    ::pthread_getcpuclockid(::pthread_self(), &clock);
    const std::lock_guard lock(mutex_);
    clocks_.try_emplace(::gettid(), clock);
  }

  Clocks read() {
    add_this_thread();
    const std::lock_guard lock(mutex_);
    Clocks sums{.read_from = wall_time(), .threads = std::ssize(clocks_)};
    for (const auto& [thread, clock] : clocks_) {
      timespec running{};
      ::clock_gettime(clock, &running);
      sums.running += std::chrono::seconds(running.tv_sec) + std::chrono::nanoseconds(running.tv_nsec);
      i64 running_ns = 0;
      i64 preempted_ns = 0;
      std::ifstream(fmt::format("/proc/self/task/{}/schedstat", thread)) >> running_ns >> preempted_ns;
      sums.preempted += Duration(preempted_ns);
    }
    sums.read_until = wall_time();
    return sums;
  }

 private:
  std::mutex mutex_;
  std::map<pid_t, clockid_t> clocks_;
};

TickTracer::TickTracer() : stepping_threads_(std::make_shared<SteppingThreads>()) {}

void TickTracer::note_arrival(Instant now, const protocol::Event& event) {
  const auto* received = std::get_if<protocol::Received>(&event);
  const auto* frame = received != nullptr ? std::get_if<protocol::Frame>(&received->message) : nullptr;
  if (frame == nullptr || !frame->stamp) return;
  const Instant sent_at(frame->stamp->sent_at);
  Duration& quickest = quickest_.try_emplace(frame->sender, now - sent_at).first->second;
  quickest = std::min(quickest + kDriftPerMarker, now - sent_at);
  last_markers_[frame->tick] = {frame->sender, sent_at, now, now - sent_at - quickest};
}

void TickTracer::note_effects(Instant now, protocol::Effects& effects) {
  for (const protocol::Send& send : effects.sends) {
    const auto* frame = std::get_if<protocol::Frame>(&send.message);
    if (frame == nullptr) continue;
    ++row_.frames;
    (frame->ships_tiles ? row_.tile_bytes : row_.bytes) += frame->batches.size();
    if (!frame->stamp || frame->tick < row_.tick) continue;
    row_.last_sent_at = Instant(frame->stamp->sent_at);
    if (std::exchange(row_.tick, frame->tick) == kNoTick) row_.first_sent_at = row_.last_sent_at;
    row_.before_last_sent = last_markers_[frame->tick];
    is_writing_markers_ = true;
  }
  for (protocol::JobRequest& request : effects.jobs) {
    if (request.job.name == "step") begin_row(now, request.job);
  }
}

std::function<void()> TickTracer::note_sent() {
  if (!std::exchange(is_writing_markers_, false) || !row_.step) return nullptr;
  return [step = row_.step] {
    const std::lock_guard lock(step->mutex);
    step->written_at = wall_time();
  };
}

void TickTracer::begin_row(Instant now, Job& job) {
  const Duration loop_time = running_time();
  if (row_.step && row_.tick != kNoTick) log_row(loop_time - row_.loop_time_before);
  is_writing_markers_ = false;
  row_ = {.submitted_at = now, .loop_time_before = loop_time, .step = std::make_shared<Step>()};
  const auto reading = [step = row_.step, threads = stepping_threads_](Clocks Step::*clocks) {
    return serial_stage([step, threads, clocks](const JobThread&) {
      const std::lock_guard lock(step->mutex);
      (*step).*clocks = threads->read();
    });
  };
  for (Stage& stage : job.stages) {
    stage.flush = [flush = std::move(stage.flush), threads = stepping_threads_](const JobThread& thread) {
      threads->add_this_thread();
      if (flush) flush(thread);
    };
  }
  // The last stage hands over the outcome, upon which the markers leave.
  job.stages.insert(job.stages.end() - 1, reading(&Step::ended));
  job.stages.insert(job.stages.begin(), reading(&Step::began));
}

void TickTracer::log_row(Duration loop_time) {
  const std::lock_guard lock(row_.step->mutex);
  const auto& [mutex, began, ended, written_at] = *row_.step;
  const auto since = [&](Instant at) { return at == Instant{} ? 0 : (at - row_.submitted_at) / kUnit; };
  // A thread's first step would count all its earlier time.
  const auto mean = [&step = *row_.step](Duration Clocks::*clock) {
    const i64 threads = step.began.threads;
    return step.ended.threads == threads ? (step.ended.*clock - step.began.*clock) / threads / kUnit : -1;
  };
  auto out = std::back_inserter(rows_);
  fmt::format_to(out, "{} {} {} {} {} {} {} {} {}", row_.tick, row_.submitted_at.time_since_epoch() / kUnit,
                 since(began.read_from), since(ended.read_until), mean(&Clocks::running), mean(&Clocks::preempted),
                 since(row_.first_sent_at), since(row_.last_sent_at), since(written_at));
  for (const Marker& marker : {row_.before_last_sent, last_markers_[row_.tick]}) {
    fmt::format_to(out, " {} {} {} {}", raw(marker.sender), marker.sent_at.time_since_epoch() / kUnit,
                   since(marker.arrived_at), marker.delay / kUnit);
  }
  fmt::format_to(out, " {} {} {} {};", loop_time / kUnit, row_.frames, row_.bytes / KiB, row_.tile_bytes / KiB);
  last_markers_.erase(last_markers_.begin(), last_markers_.upper_bound(row_.tick));
  if (row_.tick % kRowsPerLine == 0)
    os::write_log(protocol::LogEvent::Level::info, "ticks_traced", std::exchange(rows_, {}));
}

}  // namespace tickgrid::host
