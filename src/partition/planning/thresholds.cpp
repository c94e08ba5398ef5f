#include "partition/planning/thresholds.hpp"

namespace tickgrid::partition {
namespace {

/// A worker whose link cannot bring it an even share in time leaves the difference to the others.
double raised_for_slow_links(const Plan& plan, double even_ns, Load mean) {
  double unplaced_ns = 0;
  double speed = 0;
  for (const WorkerLoad& worker : plan.workers()) {
    if (worker.capacity.leaving) continue;
    const double short_ns = -worker.work_above(even_ns) - worker.receivable_bytes() * mean.work_ns / mean.bytes;
    if (worker.capacity.slow_link && short_ns > 0) {
      unplaced_ns += short_ns;
    } else {
      speed += 1 / worker.speed.slowness;
    }
  }
  return speed > 0 ? even_ns + unplaced_ns / speed : even_ns;
}

}  // namespace

Thresholds::Thresholds(const Plan& plan, double tolerance, double negligible_ns) {
  Load total;
  double staying = 0;
  double threads = 0;
  double speed = 0;
  double capacity_bytes = 0;
  for (const WorkerLoad& worker : plan.workers()) {
    total = total + worker.load;
    if (worker.capacity.leaving) continue;
    staying += 1;
    threads += worker.capacity.threads;
    speed += 1 / worker.speed.slowness;
    capacity_bytes += worker.capacity_bytes();
  }
  mean = {std::max(total.work_ns / staying, 1.0), std::max(total.bytes / staying, 1.0)};
  mean_threads = threads / staying;
  even_ns = std::max(total.work_ns / speed, 0.0);
  even_ns = raised_for_slow_links(plan, even_ns, mean);
  slack_ns = std::max(even_ns * tolerance, negligible_ns);

  const double fill = std::min(total.bytes / (capacity_bytes + 1), 1.0);
  ceiling_fill = std::max(0.85, std::lerp(fill, 1.0, 0.4));
  shed_to_fill = std::max(0.78, std::lerp(fill, ceiling_fill, 0.6));
  alarm_fill = std::lerp(ceiling_fill, 1.0, 0.4);
}

}  // namespace tickgrid::partition
