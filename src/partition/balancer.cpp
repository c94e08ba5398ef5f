#include "partition/balancer.hpp"

#include <utility>

#include "partition/planning/planner.hpp"

namespace tickgrid::partition {
namespace {

/// No move is worth a difference in time below this, or below this share of the period of a paced run.
constexpr double kNegligibleNs = 250'000;
constexpr double kNegligibleShare = 0.005;
constexpr Tick kTicksBetweenCompactions = 8;
/// When each epoch pauses the run, a difference must be this many times as large to be worth a move.
constexpr double kCautionWithPauses = 2;
/// Noise in the samples beyond the usual adds this many times itself to Tuning::imbalance_tolerance, up to a limit.
constexpr double kUsualNoise = 0.022;
constexpr double kToleranceForNoise = 10;
constexpr double kMostToleranceForNoise = 0.5;
constexpr double kImbalanceGain = 0.1;
/// The measured imbalance is capped at this, so that a real overload cannot raise the balancer's tolerance further.
constexpr double kMostImbalance = 0.5;
constexpr double kWaryFromImbalance = 0.22;
constexpr double kWaryAtImbalance = 0.4;

bool is_requested(const Transfer& transfer) { return transfer.move.reason == MoveReason::requested; }

/// By what share the busiest worker's time exceeded the mean. `workers` are in ascending order of id.
double imbalance_of(const LoadSample& sample, std::span<const WorkerCapacity> workers) {
  double most_ns = 0;
  double total_ns = 0;
  double threads = 0;
  for (const Profile& profile : sample.profiles) {
    const auto worker = std::ranges::lower_bound(workers, profile.worker, {}, &WorkerCapacity::id);
    if (worker == workers.end() || worker->id != profile.worker) continue;
    most_ns = std::max(most_ns, static_cast<double>(profile.busy_ns) / worker->threads);
    total_ns += static_cast<double>(profile.busy_ns);
    threads += worker->threads;
  }
  return total_ns > 0 ? most_ns * threads / total_ns - 1 : 0;
}

}  // namespace

struct Balancer::State {
  u32 reach = 0;
  Tuning tuning;
  Forecaster forecaster{tuning};
  std::vector<WorkerCapacity> workers;  ///< as of the last plan
  bool stale = false;                   ///< whether a sample or a request has come since the last plan
  bool requested = false;
  Smoothed imbalance{0};
  bool shuffled_forwards = false;
  Tick next_compaction = 0;

  /// From 0 to 1. Margins and a wide tolerance cost a few percent of balance, which pays only where it is poor anyway.
  double wariness() const {
    return std::clamp((imbalance.value() - kWaryFromImbalance) / (kWaryAtImbalance - kWaryFromImbalance), 0.0, 1.0);
  }
  Goals next_goals(const Situation& situation, const MovePlan& current, bool ignites);
};

Goals Balancer::State::next_goals(const Situation& situation, const MovePlan& current, bool ignites) {
  const double caution = situation.policy.sliced ? 1 : kCautionWithPauses;
  const bool may_move = situation.policy.sliced || current.may_pause(situation.tick) || ignites;
  const double for_noise =
      std::clamp(kToleranceForNoise * (forecaster.noise() - kUsualNoise), 0.0, kMostToleranceForNoise);
  Goals goals{.reach = reach,
              .balance = situation.policy.balance && may_move,
              .measured = forecaster.measured(),
              .tolerance = std::max(caution * tuning.tolerance + tuning.noise_tolerance * forecaster.noise(),
                                    (tuning.imbalance_tolerance + wariness() * for_noise) * imbalance.value()),
              .negligible_ns =
                  caution * std::max(kNegligibleNs, kNegligibleShare * static_cast<double>(situation.policy.budget_ns)),
              .period_ns = static_cast<double>(situation.policy.budget_ns),
              .shipping_ns = static_cast<double>(situation.policy.shipping_ns),
              .compact = may_move && situation.tick >= next_compaction};
  if (goals.compact) next_compaction = situation.tick + kTicksBetweenCompactions * (situation.policy.sliced ? 1 : 8);
  if (requested && forecaster.measured() && std::ranges::none_of(current.transfers(), is_requested)) {
    goals.shuffle = shuffled_forwards ? Shuffle::backwards : Shuffle::forwards;
    shuffled_forwards = !shuffled_forwards;
    requested = false;
  }
  return goals;
}

Balancer::Balancer(u32 reach, const Tuning& tuning) : state_(std::make_unique<State>(State{reach, tuning})) {}
Balancer::Balancer(Balancer&&) noexcept = default;
Balancer& Balancer::operator=(Balancer&&) noexcept = default;
Balancer::~Balancer() = default;

void Balancer::assume(std::span<const RangeLoad> load) { state_->forecaster.assume(load); }

void Balancer::observe(const LoadSample& sample) {
  state_->forecaster.observe(sample);
  state_->imbalance.add(std::min(imbalance_of(sample, state_->workers), kMostImbalance), kImbalanceGain);
  state_->stale = true;
}

void Balancer::activate(Tick tick, std::span<const RangeLoad> tiles) { state_->forecaster.activate(tick, tiles); }

void Balancer::request_repartition() { state_->requested = state_->stale = true; }

MovePlan Balancer::plan(const Situation& situation, MovePlan current) {
  State& state = *state_;
  Forecast forecast = state.forecaster.forecast(situation.tick, state.wariness());
  const bool ignites = forecast.expects_new_tiles(situation.tick);
  std::vector<Transfer> transfers = current.transfers();
  if (ignites || (forecast.measured() && (state.stale || !current.is_for(situation.workers)))) {
    state.stale = false;
    state.workers.assign(situation.workers.begin(), situation.workers.end());
    Plan plan(situation.table, situation.workers, state.forecaster, forecast.at(situation.tick));
    transfers = plan_transfers(plan, state.next_goals(situation, current, ignites), transfers, state.tuning);
  }
  current.revise(std::move(forecast), situation.workers, std::move(transfers));
  return current;
}

}  // namespace tickgrid::partition
