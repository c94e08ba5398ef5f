#include "partition/gauges.hpp"

#include <cmath>
#include <utility>

namespace tickgrid {
namespace {

constexpr double kSpeedGain = 0.1;
constexpr double kNoiseGain = 0.1;
constexpr double kOverheadGain = 0.5;
/// How strongly a worker's slowness is drawn to its own account. Without this it could wander off, since only the
/// product of slowness and work is ever measured.
constexpr double kAnchorGain = 0.02;

bool known(double speed) { return std::isnormal(speed) && speed > 0; }

}  // namespace

double median_of(std::span<double> values) {
  if (values.empty()) return 0;
  const auto middle = values.begin() + std::ssize(values) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

std::vector<double> Gauges::observe(const Survey& survey, std::span<const double> seen, double slowness_gain) {
  if (usual_speed_ == 0) {
    std::vector<double> speeds;
    for (const Profile& profile : survey.profiles) {
      if (known(profile.speed)) speeds.push_back(profile.speed);
    }
    usual_speed_ = median_of(speeds);
  }
  std::vector<double> divisors;
  std::vector<double> surprises;
  for (const Profile& profile : survey.profiles) {
    Gauge& gauge = gauges_[profile.worker];
    gauge.surveyed = survey.tick;
    if (known(profile.speed)) gauge.by_own_account.add(std::clamp(usual_speed_ / profile.speed, 0.25, 4.0), kSpeedGain);
    const double anchor = gauge.by_own_account.value();
    const double sample = seen[divisors.size()];
    const double slowness = sample > 0
                                ? std::lerp(std::clamp(sample, anchor / 3, anchor * 3), anchor, kAnchorGain)
                                : std::lerp(gauge.slowness.value(), anchor, gauge.slowness.empty() ? 1 : kSpeedGain);
    surprises.push_back(std::abs(slowness / gauge.slowness.value() - 1));
    gauge.slowness.add(slowness, slowness_gain);
    divisors.push_back(slowness);
  }
  noise_.add(std::min(median_of(surprises), 0.2), kNoiseGain);
  std::erase_if(gauges_, [&](const auto& entry) { return entry.second.surveyed != survey.tick; });
  observe_overheads(survey);
  return divisors;
}

void Gauges::observe_overheads(const Survey& survey) {
  std::vector<double> costs_ns;
  double all_cost_ns = 0;
  double all_busy_ns = 0;
  for (const Profile& profile : survey.profiles) {
    u64 cost_ns = 0;
    for (const Piece& piece : profile.pieces) cost_ns += piece.cost_ns;
    all_cost_ns += costs_ns.emplace_back(cost_ns);
    all_busy_ns += static_cast<double>(profile.busy_ns);
  }
  if (all_cost_ns > 0) busy_per_cost_.add(std::clamp(all_busy_ns / all_cost_ns, 1.0, 2.0), kOverheadGain);
  for (std::size_t i = 0; i < costs_ns.size(); ++i) {
    const Profile& profile = survey.profiles[i];
    if (profile.busy_ns == 0) continue;
    Gauge& gauge = gauges_[profile.worker];
    const double unexplained_ns = static_cast<double>(profile.busy_ns) - costs_ns[i] * busy_per_cost_.value();
    // The lesser of two, so that one preemption moves nothing.
    const double steady_ns = std::min(unexplained_ns, std::exchange(gauge.last_unexplained_ns, unexplained_ns));
    gauge.overhead_ns = std::lerp(gauge.overhead_ns, steady_ns, kOverheadGain);
  }
}

Pace Gauges::pace_of(WorkerId worker) const {
  const auto found = gauges_.find(worker);
  const Gauge gauge = found == gauges_.end() ? Gauge{} : found->second;
  return {gauge.slowness.value() * busy_per_cost_.value(), gauge.overhead_ns};
}

}  // namespace tickgrid
