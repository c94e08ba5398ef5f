#pragma once

#include <atomic>
#include <exception>
#include <list>
#include <mutex>
#include <thread>

#include "base/job.hpp"
#include "runtime/task_runs.hpp"

namespace tickgrid::runtime {

/// Runs jobs on a fixed number of threads, with work stealing. There is no barrier: a stage ends when its tasks have
/// ended, so a thread that is descheduled while it has no task holds up nothing.
class ThreadPool {
 public:
  /// These are called on the pool's threads. All of a job's outputs come before its end.
  struct Callbacks {
    std::function<void(JobId, std::any)> output;
    std::function<void(JobId, std::exception_ptr error)> done;
    /// Optional. It is called after each task.
    std::function<void()> after_task;
  };

  ThreadPool(u32 threads, Callbacks callbacks);
  /// Cancels all jobs, and waits for the tasks that have begun.
  ~ThreadPool();

  void submit(JobId id, Job job);
  /// Skips the tasks that have not begun. The job still reports its end.
  void cancel(JobId id);
  /// Until then, idle threads poll for work instead of sleeping, since a sleeping core takes a while to wake.
  void busy_poll_until(Instant end) { busy_poll_until_ = end; }

 private:
  struct Running {
    Running(JobId its_id, Job its_job, u32 threads) : id(its_id), job(std::move(its_job)), runs(threads) {}

    JobId id;
    Job job;
    const bool is_urgent = job.is_urgent;
    TaskRuns runs;
    std::size_t stage = 0;
    bool prepared = false;
    u32 threads_inside = 0;
    std::atomic<bool> stopped = false;
    std::exception_ptr error;
  };
  using Lock = std::unique_lock<std::mutex>;

  Lock lock_soon();
  void serve(u32 thread);
  Running* find_work(bool only_urgent = false);
  /// Returns whether there was anything to do.
  bool help_urgent_jobs(u32 thread);
  void await_work(u32 thread, Lock& lock, u32 seen_changes);
  void sleep(u32 thread, u32 seen_changes);
  void work_on(Running& running, u32 thread, Lock& lock);
  std::size_t prepare(Running& running, const JobThread& thread);
  void run_tasks(Running& running, const JobThread& thread);
  void leave(Running& running, Lock& lock);
  /// Tells up to so many idle threads that there is work. The caller must not hold the lock, since a thread that it
  /// wakes may take its core.
  void announce(std::size_t tasks);

  Callbacks callbacks_;
  const u32 size_;
  std::atomic<Instant> busy_poll_until_ = Instant::min();
  /// Rises whenever there is new work. Idle threads watch it.
  std::atomic<u32> changes_ = 0;
  std::atomic<u32> sleepers_ = 0;
  std::atomic<u32> urgent_jobs_ = 0;

  std::mutex mutex_;
  std::list<Running> jobs_;  ///< the urgent ones, and then the others in the order of submission
  bool stopping_ = false;
  std::vector<std::thread> threads_;
};

/// Runs one job at a time on a pool of its own, for programs that have nothing else to do meanwhile.
JobRunner blocking_pool(u32 threads);

}  // namespace tickgrid::runtime
