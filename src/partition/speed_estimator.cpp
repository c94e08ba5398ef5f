#include "partition/speed_estimator.hpp"

#include <algorithm>
#include <cmath>

namespace tickgrid {
namespace {

constexpr double kUsualSpeedGain = 0.02;
constexpr double kNoiseGain = 0.1;
constexpr double kOverheadGain = 0.5;
constexpr double kMostBusyPerCost = 4;

bool known(double speed) { return std::isnormal(speed) && speed > 0; }

}  // namespace

double median_of(std::span<double> values) {
  if (values.empty()) return 0;
  const auto middle = values.begin() + std::ssize(values) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

// Only the product of slowness and work is ever measured, so slowness would wander off if it were not anchored to
// Profile::speed, rough as that is.
std::vector<SpeedEstimator::Scale> SpeedEstimator::observe(const LoadSample& survey, std::span<const double> seen,
                                                           const Tuning& tuning) {
  std::vector<double> speeds;
  for (const Profile& profile : survey.profiles) {
    if (known(profile.speed)) speeds.push_back(profile.speed);
  }
  if (!speeds.empty()) usual_speed_.add(median_of(speeds), kUsualSpeedGain);

  std::vector<Scale> scales;
  std::vector<double> surprises;
  for (const Profile& profile : survey.profiles) {
    Gauge& gauge = gauges_[profile.worker];
    gauge.surveyed = survey.tick;
    const double anchor = known(profile.speed) ? std::clamp(usual_speed_.value() / profile.speed, 0.25, 4.0) : 1;
    if (gauge.slowness.empty()) gauge.slowness = Smoothed(anchor);
    const double sample = seen[scales.size()];
    const double slowness = sample > 0 ? std::clamp(sample, anchor / 4, anchor * 4) : gauge.slowness.value();
    surprises.push_back(std::abs(slowness / gauge.slowness.value() - 1));
    gauge.slowness.add(slowness, tuning.slowness_gain);
    scales.push_back({slowness, std::pow(slowness / anchor, tuning.anchor_gain)});
    gauge.slowness.divide(scales.back().correction);
  }
  noise_.add(std::min(median_of(surprises), 0.2), kNoiseGain);
  std::erase_if(gauges_, [&](const auto& entry) { return entry.second.surveyed != survey.tick; });
  observe_overheads(survey);
  return scales;
}

void SpeedEstimator::observe_overheads(const LoadSample& survey) {
  std::vector<double> costs_ns;
  double all_cost_ns = 0;
  double all_busy_ns = 0;
  for (const Profile& profile : survey.profiles) {
    u64 cost_ns = 0;
    for (const RangeLoad& piece : profile.pieces) cost_ns += piece.cost_ns;
    all_cost_ns += costs_ns.emplace_back(cost_ns);
    all_busy_ns += static_cast<double>(profile.busy_ns);
  }
  if (all_cost_ns > 0) busy_per_cost_.add(std::clamp(all_busy_ns / all_cost_ns, 1.0, kMostBusyPerCost), kOverheadGain);
  for (std::size_t i = 0; i < costs_ns.size(); ++i) {
    const Profile& profile = survey.profiles[i];
    if (profile.busy_ns == 0) continue;
    Gauge& gauge = gauges_[profile.worker];
    const double unexplained_ns = static_cast<double>(profile.busy_ns) - costs_ns[i] * busy_per_cost_.value();
    gauge.overhead_ns = std::lerp(gauge.overhead_ns, unexplained_ns, kOverheadGain);
  }
}

WorkerSpeed SpeedEstimator::speed_of(const WorkerCapacity& worker) const {
  const auto found = gauges_.find(worker.id);
  const Gauge gauge = found == gauges_.end() ? Gauge{} : found->second;
  return {gauge.slowness.value() * busy_per_cost_.value() / worker.threads, gauge.overhead_ns / worker.threads};
}

}  // namespace tickgrid
