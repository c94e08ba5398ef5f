#include "partition/thresholds.hpp"

namespace tickgrid {

Thresholds::Thresholds(const Plan& plan, double tolerance, double negligible_ns) {
  Load total;
  double staying = 0;
  double threads = 0;
  double speed = 0;
  double overhead_as_work_ns = 0;
  double capacity_bytes = 0;
  for (const WorkerLoad& worker : plan.workers()) {
    total = total + worker.load;
    if (worker.capacity.leaving) continue;
    staying += 1;
    threads += worker.capacity.threads;
    speed += 1 / worker.speed.slowness;
    overhead_as_work_ns += worker.speed.overhead_ns / worker.speed.slowness;
    capacity_bytes += worker.capacity_bytes();
  }
  mean = {std::max(total.work_ns / staying, 1.0), std::max(total.bytes / staying, 1.0)};
  mean_threads = threads / staying;
  even_ns = std::max((total.work_ns + overhead_as_work_ns) / speed, 0.0);
  slack_ns = std::max(even_ns * tolerance, negligible_ns);

  const double fill = std::min(total.bytes / (capacity_bytes + 1), 1.0);
  ceiling_fill = std::max(0.85, std::lerp(fill, 1.0, 0.4));
  resting_fill = std::max(0.78, std::lerp(fill, ceiling_fill, 0.6));
  alarm_fill = std::lerp(ceiling_fill, 1.0, 0.4);
}

}  // namespace tickgrid
