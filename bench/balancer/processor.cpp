#include "processor.hpp"

#include <cmath>
#include <utility>

namespace tickgrid::balancing {
namespace {

constexpr double kIdleNs = 100'000;
constexpr double kDigestNs = 1000;
constexpr double kContentionChangesEveryNs = 90e6;
constexpr double kPreemptionNs = 4e6;
constexpr double kNsBetweenPreemptions = 8e9;

}  // namespace

double Processor::spend(double work_ns, Dice& dice) {
  const double usual_ns = work_ns * slowness_;
  const double chance = dice.uniform();
  if (chance < usual_ns / kContentionChangesEveryNs) {
    const double kind = dice.uniform();
    speed_now_ = kind < 0.6 ? 1 : kind < 0.8 ? (1 + uncontended_speed_) / 2 : uncontended_speed_;
    digest_speed_now_ = std::pow(speed_now_, 1.15) * (1 + (uncontended_speed_ - 1) / 10 * dice.wobble());
  }
  const double stolen_ns = 1 - chance < usual_ns / kNsBetweenPreemptions ? kPreemptionNs : 0;
  const double ns = usual_ns / speed_now_ * (0.83 + 0.34 * dice.uniform()) + stolen_ns;
  busy_ = {busy_.ns + ns, busy_.usual_ns + usual_ns};
  return ns;
}

void Processor::step(double work_ns, TileTimes& times, Dice& dice) {
  const double step_ns = spend(work_ns, dice);
  times_ += core_.charge(timer_, times.cost_ns, times.last_step_ns, step_ns,
                         kDigestNs * digest_bias_ * slowness_ / digest_speed_now_ * (0.8 + 0.4 * dice.uniform()));
}

Processor::Busy Processor::end_tick(Dice& dice) {
  spend(kIdleNs + std::exchange(messages_ns_, 0), dice);
  timer_.end_tick(std::exchange(times_, {}), busy_.ns);
  return std::exchange(busy_, {});
}

Profile Processor::profile(ShardId worker, std::vector<RangeLoad> pieces) const {
  auto busy_ns = static_cast<u64>(timer_.overhead_ns());
  for (const RangeLoad& piece : pieces) busy_ns += piece.cost_ns;
  return {worker, timer_.speed(), busy_ns, std::move(pieces)};
}

}  // namespace tickgrid::balancing
