#pragma once

#include <deque>
#include <list>

#include "protocol/state_machine.hpp"
#include "world/core.hpp"
#include "world/random.hpp"
#include "world/timeline.hpp"

namespace tickgrid::sim {

using namespace protocol;

/// The simulator's thread pool, for one incarnation of one process. Its threads take jobs, and runs of their tasks, in
/// a seeded order. Each piece of work happens at once, and is reported after a seeded duration, during which its thread
/// is busy.
class Threads : public std::enable_shared_from_this<Threads> {
 public:
  struct Options {
    u32 count = 1;
    /// How long a job of this name is held up before its first stage. It stands for slow code in a model.
    std::function<Duration(std::string_view job)> delay = [](std::string_view) { return Duration{}; };
  };

  /// With a `core`, all the threads share it with the rest of their machine. Without, each has one of its own.
  Threads(Timeline& timeline, Random& random, Core* core, Options options, std::function<void(Event)> deliver);

  void submit(JobRequest request);
  void cancel(JobId id);
  /// No thread takes new work before then.
  void pause_until(Duration end) { paused_until_ = std::max(paused_until_, end); }
  /// The process's clock stops for this long, so the work in progress ends that much later. That work has already read
  /// the clock up to its end, and the clock must not seem to go back.
  void suspend(Duration length) { suspended_ += length; }

  /// While a job's code is running: true time as its thread sees it, which that code may advance. Otherwise null.
  Duration* clock() { return clock_ ? &*clock_ : nullptr; }

 private:
  struct Running {
    JobId id;
    Job job;
    std::size_t stage = 0;
    bool prepared = false;  ///< and the time that this took has passed
    std::deque<std::size_t> tasks;
    u32 threads_inside = 0;
    bool stopped = false;
    std::exception_ptr error;
  };

  /// What is to happen once a piece of work has had a core for so much longer.
  struct Step {
    Duration work{};
    std::function<void()> action;
  };

  void dispatch();
  Running* find_work();
  void work_on(Running& running, u32 thread);
  void run_piece(Running& running, const JobThread& thread);
  void leave(Running& running, u32 thread);
  /// Returns an action that first waits for as long as the process has been suspended since this call.
  std::function<void()> after_suspensions(std::function<void()> action);
  void take_steps(std::deque<Step> steps);
  /// The action is dropped if the process has died by then.
  void at(Duration when, std::function<void()> action);

  Timeline& timeline_;
  Random& random_;
  Core* core_;
  Options options_;
  std::function<void(Event)> deliver_;

  std::list<Running> jobs_;
  std::vector<u32> idle_;
  Duration paused_until_{};
  Duration suspended_{};  ///< in all
  std::optional<Duration> clock_;
};

}  // namespace tickgrid::sim
