#include "base/job.hpp"

namespace tickgrid {

Stage parallel_stage(std::size_t tasks, std::function<void(const JobThread&, std::size_t task)> run) {
  return {[tasks](const JobThread&) { return tasks; }, std::move(run)};
}

Stage serial_stage(std::function<void(const JobThread&)> work) {
  return {.prepare = [work = std::move(work)](const JobThread& thread) -> std::size_t {
    work(thread);
    return 0;
  }};
}

std::vector<std::any> run_inline(const Job& job) {
  std::vector<std::any> outputs;
  const JobThread thread{0, [&](std::any output) { outputs.push_back(std::move(output)); }};
  for (const Stage& stage : job.stages) {
    const std::size_t tasks = stage.prepare(thread);
    for (std::size_t n = 0; n < tasks; ++n) stage.run(thread, stage.backwards ? tasks - 1 - n : n);
    if (tasks > 0 && stage.flush) stage.flush(thread);
  }
  return outputs;
}

}  // namespace tickgrid
