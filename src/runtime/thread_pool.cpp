#include "runtime/thread_pool.hpp"

#include <immintrin.h>

#include <algorithm>
#include <condition_variable>
#include <utility>

#include "os/threads.hpp"

namespace tickgrid::runtime {
namespace {

constexpr int kTriesBeforeBlocking = 200;
/// While a job is running, its next stage is likely to come sooner than a thread could sleep and wake.
constexpr auto kPollBetweenStages = std::chrono::microseconds(200);

void pause_briefly() {
  for (int i = 0; i < 8; ++i) _mm_pause();
}

class BlockingPool {
 public:
  explicit BlockingPool(u32 threads)
      : pool_(threads, {.output = [this](JobId, std::any output) { add(std::move(output)); },
                        .done = [this](JobId, std::exception_ptr error) { end(std::move(error)); }}) {}

  std::vector<std::any> run(const Job& job) {
    pool_.submit(JobId{}, job);
    std::unique_lock lock(mutex_);
    ended_.wait(lock, [&] { return outcome_.has_value(); });
    std::vector<std::any> outputs = std::exchange(outputs_, {});
    if (const std::exception_ptr error = *std::exchange(outcome_, std::nullopt)) std::rethrow_exception(error);
    return outputs;
  }

 private:
  void add(std::any output) {
    const std::lock_guard lock(mutex_);
    outputs_.push_back(std::move(output));
  }
  void end(std::exception_ptr error) {
    const std::lock_guard lock(mutex_);
    outcome_ = std::move(error);
    ended_.notify_one();
  }

  std::mutex mutex_;
  std::condition_variable ended_;
  std::vector<std::any> outputs_;
  std::optional<std::exception_ptr> outcome_;
  ThreadPool pool_;
};

}  // namespace

ThreadPool::ThreadPool(u32 threads, Callbacks callbacks) : callbacks_(std::move(callbacks)), size_(threads) {
  for (u32 index = 0; index < threads; ++index)
    threads_.push_back(os::start_background_thread([this, index] { serve(index); }));
}

ThreadPool::~ThreadPool() {
  {
    const Lock lock = lock_soon();
    stopping_ = true;
    for (Running& running : jobs_) running.stopped = true;
  }
  announce(size_);
  for (std::thread& thread : threads_) thread.join();
}

/// All threads want the lock at the start of a stage, each for a moment. Blocking would take far longer than waiting.
ThreadPool::Lock ThreadPool::lock_soon() {
  for (int tries = 0; tries < kTriesBeforeBlocking; ++tries) {
    if (Lock lock(mutex_, std::try_to_lock); lock) return lock;
    pause_briefly();
  }
  return Lock(mutex_);
}

void ThreadPool::submit(JobId id, Job job) {
  ensure(!job.stages.empty(), "a job has no stages");
  const u32 threads = job.wants_all_threads ? size_ : 1;
  Lock lock = lock_soon();
  const auto place = job.is_urgent ? jobs_.begin() : jobs_.end();
  urgent_jobs_ += jobs_.emplace(place, id, std::move(job), size_)->is_urgent ? 1 : 0;
  lock.unlock();
  announce(threads);
}

void ThreadPool::cancel(JobId id) {
  const Lock lock = lock_soon();
  const auto found = std::ranges::find(jobs_, id, &Running::id);
  if (found == jobs_.end()) return;
  found->stopped = true;
  // A cancelled job may hold much memory, so it is ended at once, ahead of earlier jobs.
  jobs_.splice(jobs_.begin(), jobs_, found);
}

void ThreadPool::announce(std::size_t tasks) {
  if (tasks == 0) return;
  ++changes_;
  if (sleepers_ > 0) os::wake_waiters(changes_, u32(std::min<std::size_t>(tasks, size_)));
}

void ThreadPool::serve(u32 thread) {
  for (Lock lock = lock_soon(); !stopping_;) {
    const u32 seen_changes = changes_;
    if (Running* running = find_work()) {
      work_on(*running, thread, lock);
    } else {
      await_work(thread, lock, seen_changes);
    }
  }
}

ThreadPool::Running* ThreadPool::find_work(bool only_urgent) {
  const auto found = std::ranges::find_if(jobs_, [&](const Running& running) {
    return (running.is_urgent || !only_urgent) &&
           (running.threads_inside == 0 || (running.prepared && !running.stopped && !running.runs.empty()));
  });
  return found != jobs_.end() ? &*found : nullptr;
}

bool ThreadPool::help_urgent_jobs(u32 thread) {
  Lock lock = lock_soon();
  bool helped = false;
  for (; Running* running = find_work(true); helped = true) work_on(*running, thread, lock);
  return helped;
}

void ThreadPool::await_work(u32 thread, Lock& lock, u32 seen_changes) {
  const auto now = std::chrono::steady_clock::now;
  const Instant next_stage_by = jobs_.empty() ? Instant::min() : now() + kPollBetweenStages;
  lock.unlock();
  while (changes_ == seen_changes && now() < std::max(next_stage_by, busy_poll_until_.load())) {
    for (int i = 0; i < 32 && changes_ == seen_changes; ++i) pause_briefly();
    if (changes_ == seen_changes) std::this_thread::yield();
  }
  if (changes_ == seen_changes) sleep(thread, seen_changes);
  lock = lock_soon();
}

/// A virtual machine's kernel may wake several threads on one core while others idle, so each sleeps on its own. At
/// work it is free to move, since it could hold a task while something else has that core.
void ThreadPool::sleep(u32 thread, u32 seen_changes) {
  const os::OnOwnCore bound(thread, size_);
  ++sleepers_;
  while (changes_ == seen_changes) os::wait_for_change(changes_, seen_changes);
  --sleepers_;
}

void ThreadPool::work_on(Running& running, u32 index, Lock& lock) {
  const JobThread thread{index, [&](std::any output) { callbacks_.output(running.id, std::move(output)); }};
  const bool prepared = running.prepared;
  ++running.threads_inside;
  lock.unlock();
  std::exception_ptr error;
  try {
    if (prepared || prepare(running, thread) > 0) run_tasks(running, thread);
  } catch (...) {
    error = std::current_exception();
  }
  lock = lock_soon();
  if (error && !running.stopped.exchange(true)) running.error = std::move(error);
  leave(running, lock);
}

std::size_t ThreadPool::prepare(Running& running, const JobThread& thread) {
  const Stage& stage = running.job.stages[running.stage];
  const std::size_t tasks = running.stopped ? 0 : stage.prepare(thread);
  if (tasks == 0) return 0;
  running.runs.reset(tasks, stage.backwards);
  Lock lock = lock_soon();
  running.prepared = true;
  lock.unlock();
  announce(tasks - 1);
  return tasks;
}

void ThreadPool::run_tasks(Running& running, const JobThread& thread) {
  const Stage& stage = running.job.stages[running.stage];
  bool ran = false;
  u32 seen_changes = 0;
  while (!running.stopped) {
    const std::optional<TaskRuns::Taken> taken = running.runs.take(thread.index);
    if (!taken) break;
    // A thread that looked for work in the middle of the theft saw none, and may have gone to sleep.
    if (taken->stole_more) announce(1);
    stage.run(thread, taken->task);
    ran = true;
    if (callbacks_.after_task) callbacks_.after_task();
    if (urgent_jobs_ == 0 || running.is_urgent || seen_changes == changes_) continue;
    seen_changes = changes_;
    if (help_urgent_jobs(thread.index) && stage.resume) stage.resume(thread);
  }
  if (ran && stage.flush && !running.stopped) stage.flush(thread);
}

void ThreadPool::leave(Running& running, Lock& lock) {
  if (--running.threads_inside > 0 || (!running.stopped && !running.runs.empty())) return;
  running.prepared = false;
  if (!running.stopped && ++running.stage < running.job.stages.size()) return;

  urgent_jobs_ -= running.is_urgent ? 1 : 0;
  std::list<Running> ended;
  ended.splice(ended.end(), jobs_, std::ranges::find(jobs_, running.id, &Running::id));
  lock.unlock();
  // What the job held is released before its end is reported, and outside the lock.
  running.job = {};
  callbacks_.done(running.id, std::move(running.error));
  lock = lock_soon();
}

JobRunner blocking_pool(u32 threads) {
  if (threads == 1) return {};
  return {threads, [pool = std::make_shared<BlockingPool>(threads)](const Job& job) { return pool->run(job); }};
}

}  // namespace tickgrid::runtime
