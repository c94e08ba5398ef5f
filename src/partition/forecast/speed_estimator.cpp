#include "partition/forecast/speed_estimator.hpp"

#include <algorithm>
#include <cmath>

namespace tickgrid::partition {
namespace {

constexpr double kUsualSpeedGain = 0.02;
constexpr double kNoiseGain = 0.1;
constexpr double kOverheadGain = 0.5;
constexpr double kMostBusyPerCost = 4;
/// A step takes some time however little there is to do. So the time that a worker loses is set against at least this
/// share of the mean cost.
constexpr double kLeastCostShare = 0.25;
constexpr double kLeastStretch = 1 / kMostBusyPerCost;
constexpr double kMostStretch = 8;

bool known(double speed) { return std::isnormal(speed) && speed > 0; }

}  // namespace

double median_of(std::span<double> values) {
  if (values.empty()) return 0;
  const auto middle = values.begin() + std::ssize(values) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

// Only the product of slowness and work is ever measured, so slowness would drift if it were not anchored to
// Profile::speed, although that is only a rough measure.
std::vector<SpeedEstimator::Scale> SpeedEstimator::observe(const LoadSample& sample, std::span<const double> seen,
                                                           const Tuning& tuning) {
  std::vector<double> speeds;
  for (const Profile& profile : sample.profiles) {
    if (known(profile.speed)) speeds.push_back(profile.speed);
  }
  if (!speeds.empty()) usual_speed_.add(median_of(speeds), kUsualSpeedGain);

  std::vector<Scale> scales;
  std::vector<double> surprises;
  for (const Profile& profile : sample.profiles) {
    Record& record = speeds_[profile.worker];
    record.sampled = sample.tick;
    const double anchor = known(profile.speed) ? std::clamp(usual_speed_.value() / profile.speed, 0.25, 4.0) : 1;
    if (record.slowness.empty()) record.slowness = Smoothed(anchor);
    const double measured = seen[scales.size()];
    const double slowness = measured > 0 ? std::clamp(measured, anchor / 4, anchor * 4) : record.slowness.value();
    surprises.push_back(std::abs(slowness / record.slowness.value() - 1));
    record.slowness.add(slowness, tuning.slowness_gain);
    scales.push_back({slowness, std::pow(slowness / anchor, tuning.anchor_gain)});
    record.slowness.divide(scales.back().correction);
  }
  noise_.add(std::min(median_of(surprises), 0.2), kNoiseGain);
  std::erase_if(speeds_, [&](const auto& entry) { return entry.second.sampled != sample.tick; });
  observe_stretches(sample, tuning);
  return scales;
}

void SpeedEstimator::observe_stretches(const LoadSample& sample, const Tuning& tuning) {
  std::vector<double> costs_ns;
  double all_cost_ns = 0;
  double all_busy_ns = 0;
  for (const Profile& profile : sample.profiles) {
    u64 cost_ns = 0;
    for (const RangeLoad& piece : profile.pieces) cost_ns += piece.cost_ns;
    all_cost_ns += costs_ns.emplace_back(cost_ns);
    all_busy_ns += static_cast<double>(profile.busy_ns);
  }
  if (all_cost_ns > 0) busy_per_cost_.add(std::clamp(all_busy_ns / all_cost_ns, 1.0, kMostBusyPerCost), kOverheadGain);
  for (std::size_t i = 0; i < costs_ns.size(); ++i) {
    const Profile& profile = sample.profiles[i];
    if (profile.busy_ns == 0) continue;
    const double unexplained_ns = static_cast<double>(profile.busy_ns) / busy_per_cost_.value() - costs_ns[i];
    const double least_cost_ns = kLeastCostShare * all_cost_ns / static_cast<double>(costs_ns.size()) + 1;
    const double measured = 1 + unexplained_ns / std::max(costs_ns[i], least_cost_ns);
    const double seen =
        std::clamp(measured > 1 ? std::pow(measured, tuning.stretch_caution) : measured, kLeastStretch, kMostStretch);
    double& stretch = speeds_[profile.worker].stretch;
    stretch = std::lerp(stretch, seen, seen > stretch ? tuning.stretch_rise_gain : tuning.stretch_fall_gain);
  }
}

WorkerSpeed SpeedEstimator::speed_of(const WorkerCapacity& worker) const {
  const auto found = speeds_.find(worker.id);
  const Record record = found == speeds_.end() ? Record{} : found->second;
  return {record.slowness.value() * record.stretch * busy_per_cost_.value() / worker.threads / worker.share,
          record.stretch};
}

}  // namespace tickgrid::partition
