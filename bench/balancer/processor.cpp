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

/// Stalls of one kind: how much work passes between two, their median length, and the deviation of its logarithm.
struct Stalls {
  double every_ns;
  double median_ns;
  double deviation;
};

/// The machine's other threads and processes, which share its one core.
constexpr Stalls kOwnStalls{4e6, 0.2e6, 1.2};
/// Fitted to a bare lockstep on 300 and 995 cloud machines, whose slowest took 3.3 and 4.3 times the median.
constexpr Stalls kHostsStalls{110e6, 8e6, 0.65};
/// A worker that hands frames to its network thread is preempted by it, and often in the same tile as a tick before.
constexpr double kShareOfStallsThatRecur = 0.3;
/// The first step of a tile touches new memory, which the host has to map.
constexpr double kFirstTouchNs = 100'000;
constexpr double kHostsLoadLastsTicks = 100;
constexpr double kHostsLoadDeviation = 0.6;
constexpr double kCrowdingLastsTicks = 10;
constexpr double kCrowdingDeviation = 0.1;
/// Packing, encrypting and sending, or the reverse, as measured on such machines.
constexpr double kShippingNsPerByte = 12;

constexpr double kSpellTicks = 100;
/// The share of the variance in what hosts take that stays with a machine for a whole run.
constexpr double kLastingShare = 0.3;
constexpr double kMedianTaken = 0.25;
constexpr double kMostTaken = 4.5;
constexpr double kTakenDeviation = 1.25;
constexpr double kTakenDeviationInSpell = 0.35;
constexpr double kSharedHostsStallNs = 3e6;
/// Threads wait for each other between the stages of a step: for this share of their work, and of what is taken.
constexpr double kWaitingShare = 0.3;
constexpr double kWireNsPerByte = 1.5;
/// Of a tile's bytes. The rest are blank.
constexpr double kShippedShare = 0.7;

}  // namespace

void SharedHost::next_tick() {
  if (dice_.uniform() * kSpellTicks < 1) passing_ = dice_.wobble();
  const double load = std::sqrt(kLastingShare) * lasting_ + std::sqrt(1 - kLastingShare) * passing_;
  taken_ = std::min(kMedianTaken * std::exp(kTakenDeviation * load), kMostTaken) * dice_.factor(kTakenDeviationInSpell);
}

double Processor::stolen_during(double ns, Dice& dice) const {
  const auto stolen = [&](Stalls stalls, double load) {
    double stolen_ns = 0;
    for (double expected = theft_ * load * ns / stalls.every_ns; expected > 0; expected -= 0.25) {
      if (dice.uniform() < std::min(expected, 0.25)) stolen_ns += stalls.median_ns * dice.factor(stalls.deviation);
    }
    return stolen_ns;
  };
  return stolen(kOwnStalls, 1) + stolen(kHostsStalls, hosts_load_);
}

void Processor::change_hosts_load(Dice& dice) {
  if (dice.uniform() * kHostsLoadLastsTicks < 1) hosts_load_ = dice.factor(kHostsLoadDeviation);
  crowding_ +=
      -crowding_ / kCrowdingLastsTicks + kCrowdingDeviation * std::sqrt(2 / kCrowdingLastsTicks) * dice.wobble();
}

void Processor::ship(double bytes) {
  if (host_) bytes *= kShippedShare;
  if (theft_ > 0 || host_) messages_ns_ += kShippingNsPerByte * bytes;
  carry(bytes);
}

double Processor::spend(double work_ns, Dice& dice) {
  const double usual_ns = work_ns * slowness_;
  const double chance = dice.uniform();
  if (chance < usual_ns / kContentionChangesEveryNs) {
    const double kind = dice.uniform();
    speed_now_ = kind < 0.6 ? 1 : kind < 0.8 ? (1 + uncontended_speed_) / 2 : uncontended_speed_;
    digest_speed_now_ = std::pow(speed_now_, 1.15) * (1 + (uncontended_speed_ - 1) / 10 * dice.wobble());
  }
  const double stolen_ns = 1 - chance < usual_ns / kNsBetweenPreemptions ? kPreemptionNs : 0;
  double ns = usual_ns / speed_now_ * (0.83 + 0.34 * dice.uniform()) + stolen_ns;
  if (theft_ > 0) ns = ns * std::exp(crowding_) + stolen_during(ns, dice);
  if (host_) ns += kSharedHostsStallNs * std::floor(ns * host_->taken() / kSharedHostsStallNs + dice.uniform());
  busy_ = {busy_.ns + ns, busy_.usual_ns + usual_ns};
  return ns;
}

void Processor::step(double work_ns, TileTimes& times, Dice& dice) {
  double step_ns = spend(work_ns, dice);
  if (theft_ > 0) {
    const bool recurs = times.last_step_ns > 3 * work_ns && times.last_step_ns < 20 * kOwnStalls.median_ns &&
                        dice.uniform() < kShareOfStallsThatRecur;
    const double further_ns = times.cost_ns == 0 ? kFirstTouchNs * dice.factor(1) : recurs ? times.last_step_ns : 0;
    step_ns += further_ns;
    busy_.ns += further_ns;
  }
  times_ += core_.charge(timer_, times.cost_ns, times.last_step_ns, step_ns,
                         kDigestNs * digest_bias_ * slowness_ / digest_speed_now_ * (0.8 + 0.4 * dice.uniform()));
}

Processor::Busy Processor::end_tick(Dice& dice) {
  spend(kIdleNs + std::exchange(messages_ns_, 0), dice);
  if (host_) {
    busy_.ns *= 1 + kWaitingShare;
    busy_.wire_ns = kWireNsPerByte * std::exchange(carried_bytes_, 0) * (1 + host_->taken());
    host_->next_tick();
  }
  timer_.end_tick(std::exchange(times_, {}), busy_.ns);
  if (theft_ > 0) change_hosts_load(dice);
  return std::exchange(busy_, {});
}

Profile Processor::profile(ShardId worker, std::vector<RangeLoad> pieces) const {
  auto busy_ns = static_cast<u64>(timer_.overhead_ns());
  for (const RangeLoad& piece : pieces) busy_ns += piece.cost_ns;
  return {worker, timer_.speed(), busy_ns, std::move(pieces)};
}

}  // namespace tickgrid::balancing
