#include "world/threads.hpp"

#include <numeric>

namespace tickgrid::sim {

Threads::Threads(Timeline& timeline, Random& random, Core* core, Options options, std::function<void(Event)> deliver)
    : timeline_(timeline),
      random_(random),
      core_(core),
      options_(std::move(options)),
      deliver_(std::move(deliver)),
      idle_(options_.count) {
  std::iota(idle_.begin(), idle_.end(), 0);
}

void Threads::submit(JobRequest request) {
  jobs_.push_back({request.id, std::move(request.job)});
  at(timeline_.now() + random_.between(1us, 50us), [this] { dispatch(); });
}

void Threads::cancel(JobId id) {
  if (const auto found = std::ranges::find(jobs_, id, &Running::id); found != jobs_.end()) found->stopped = true;
}

void Threads::at(Duration when, std::function<void()> action) {
  timeline_.at(when, [life = weak_from_this(), action = after_suspensions(std::move(action))] {
    if (const auto alive = life.lock()) action();
  });
}

std::function<void()> Threads::after_suspensions(std::function<void()> action) {
  return [this, before = suspended_, action = std::move(action)] {
    suspended_ == before ? action() : at(timeline_.now() + suspended_ - before, action);
  };
}

void Threads::dispatch() {
  if (timeline_.now() < paused_until_) return at(paused_until_, [this] { dispatch(); });
  while (!idle_.empty()) {
    Running* running = find_work();
    if (running == nullptr) return;
    std::swap(random_.pick_from(idle_), idle_.back());
    const u32 thread = idle_.back();
    idle_.pop_back();
    work_on(*running, thread);
  }
}

/// Usually the job that the real pool would take, and sometimes any, since real threads overtake each other.
Threads::Running* Threads::find_work() {
  std::vector<Running*> ready;
  for (Running& running : jobs_) {
    if (running.threads_inside == 0 || (running.prepared && !running.stopped && !running.tasks.empty()))
      ready.push_back(&running);
  }
  if (ready.empty()) return nullptr;
  if (ready.size() > 1 && random_.one_in(4)) return random_.pick_from(ready);
  return ready.front();
}

void Threads::work_on(Running& running, u32 index) {
  std::deque<Step> steps;
  auto at_this_point = [&, previous = timeline_.now()](std::function<void()> action) mutable {
    if (core_ == nullptr) return at(*clock_, std::move(action));
    steps.push_back({*clock_ - std::exchange(previous, *clock_), std::move(action)});
  };
  const JobThread thread{
      index, [&](std::any value) {
        at_this_point([this, output = JobOutput{running.id, std::move(value)}] { deliver_(output); });
      }};
  ++running.threads_inside;
  clock_ = timeline_.now() + random_.between(2us, 30us);
  try {
    if (!running.stopped) run_piece(running, thread);
  } catch (const std::exception&) {
    running.stopped = true;
    running.error = std::current_exception();
  }
  at_this_point([this, &running, index] { leave(running, index); });
  clock_.reset();
  take_steps(std::move(steps));
}

void Threads::take_steps(std::deque<Step> steps) {
  if (steps.empty()) return;
  const Duration work = steps.front().work;
  core_->compute(work, weak_from_this(), after_suspensions([this, steps = std::move(steps)]() mutable {
                   steps.front().action();
                   steps.pop_front();
                   take_steps(std::move(steps));
                 }));
}

/// The stage's preparation, or some of its tasks that are next to each other.
void Threads::run_piece(Running& running, const JobThread& thread) {
  const Stage& stage = running.job.stages.at(running.stage);
  std::deque<std::size_t>& tasks = running.tasks;
  if (!running.prepared) {
    if (running.stage == 0) *clock_ += options_.delay(running.job.name);
    tasks.resize(stage.prepare(thread));
    std::iota(tasks.begin(), tasks.end(), 0);
    if (stage.backwards) std::ranges::reverse(tasks);
    return;
  }
  const std::size_t count =
      random_.between<std::size_t>(1, std::min(tasks.size(), 2 * tasks.size() / options_.count + 1));
  const auto first = tasks.begin() + std::ptrdiff_t(random_.below(tasks.size() - count + 1));
  const std::vector<std::size_t> taken(first, first + std::ptrdiff_t(count));
  tasks.erase(first, first + std::ptrdiff_t(count));
  for (const std::size_t task : taken) stage.run(thread, task);
  if (stage.flush) stage.flush(thread);
}

void Threads::leave(Running& running, u32 thread) {
  idle_.push_back(thread);
  running.prepared = true;
  if (--running.threads_inside == 0 && (running.stopped || running.tasks.empty())) {
    running.prepared = false;
    if (running.stopped || ++running.stage == running.job.stages.size()) {
      JobDone done{running.id, running.error};
      jobs_.remove_if([&](const Running& one) { return one.id == done.job; });
      deliver_(std::move(done));
    }
  }
  dispatch();
}

}  // namespace tickgrid::sim
