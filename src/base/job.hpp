// Work that would block a role's event loop for too long. A job only describes the work. A thread pool runs it in
// a real process, and the simulator runs it in a seeded order, so the result must not depend on the order of its tasks.
#pragma once

#include <any>
#include <functional>
#include <string_view>
#include <vector>

#include "base/basics.hpp"

namespace tickgrid {

enum class JobId : u64 {};

/// A clock that jobs may read in order to measure themselves.
using Stopwatch = std::function<Instant()>;

/// The thread on which part of a job runs.
struct JobThread {
  /// The thread's number, from 0. No two calls with the same index overlap, so it can select a thread's own data.
  u32 index = 0;
  /// Hands a value to whoever started the job, without waiting for the job to end.
  std::function<void(std::any)> emit;
};

/// A parallel loop. Each thread starts with a run of consecutive tasks, and steals from the others when it has no more.
struct Stage {
  /// Runs alone, after the stage before has ended, and returns the number of tasks.
  std::function<std::size_t(const JobThread&)> prepare;
  std::function<void(const JobThread&, std::size_t task)> run;
  /// Optional. A thread that has run some tasks calls this before it does anything else. It is part of the stage.
  std::function<void(const JobThread&)> flush;
  /// Optional. A thread that has worked on an urgent job between two tasks calls this before it goes on.
  std::function<void(const JobThread&)> resume;
  /// Whether each thread goes through its run from the last task to the first.
  bool backwards = false;
};

Stage parallel_stage(std::size_t tasks, std::function<void(const JobThread&, std::size_t task)> run);
/// A stage that only calls `work`, on one thread.
Stage serial_stage(std::function<void(const JobThread&)> work);

/// Jobs are taken up in the order of their submission, and a thread stays with a stage until it has no task left.
/// A job may outlive whoever started it, so its functions must own, or share the ownership of, all that they use.
/// If one of them throws, the job ends with that error, and the tasks that have not begun are skipped.
struct Job {
  std::string_view name;  ///< a literal, for logs, metrics and transcripts
  std::vector<Stage> stages;
  /// It goes before the other jobs, even between two tasks of a stage. So it must use no thread's own data.
  bool is_urgent = false;
  /// All threads are woken as soon as it is submitted, and the first that gets a core begins.
  bool wants_all_threads = false;
};

/// A job that calls one function, and emits what the function returns.
template <class Work>
Job serial_job(std::string_view name, Work work) {
  return {name, {serial_stage([work = std::move(work)](const JobThread& thread) { thread.emit(work()); })}};
}

/// Runs a whole job on the calling thread, as thread 0, and returns what it emitted.
std::vector<std::any> run_inline(const Job& job);

/// For code that starts a job and waits for it, outside the protocol.
struct JobRunner {
  u32 threads = 1;
  /// Returns what the job emitted, or throws its error.
  std::function<std::vector<std::any>(const Job&)> run = run_inline;
};

}  // namespace tickgrid
