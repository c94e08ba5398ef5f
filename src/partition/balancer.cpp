#include "partition/balancer.hpp"

#include <utility>

#include "partition/planner.hpp"
#include "partition/slicing.hpp"

namespace tickgrid {
namespace {

/// No move is worth a difference in time below this, or below this share of the period of a paced run.
constexpr double kNegligibleNs = 250'000;
constexpr double kNegligibleShare = 0.005;
constexpr Tick kTicksBetweenCompactions = 8;
constexpr Tick kTicksBetweenPauses = 10;
/// When each epoch pauses the run, a difference must be this many times as large to be worth a move.
constexpr double kCautionWithPauses = 2;
constexpr double kImbalanceGain = 0.1;
/// A greater imbalance counts as this much, so that a real overload cannot make the balancer put up with more.
constexpr double kMostImbalance = 0.5;

std::vector<WorkerCapacity> sorted_by_id(std::span<const WorkerCapacity> workers) {
  std::vector<WorkerCapacity> sorted(workers.begin(), workers.end());
  if (!std::ranges::is_sorted(sorted, {}, &WorkerCapacity::id)) std::ranges::sort(sorted, {}, &WorkerCapacity::id);
  return sorted;
}

bool same_members(std::span<const WorkerCapacity> a, std::span<const WorkerCapacity> b) {
  const auto member = [](const WorkerCapacity& worker) { return std::pair(worker.id, worker.leaving); };
  return std::ranges::equal(a, b, {}, member, member);
}

bool possible(const Move& move, const Table& table) {
  const std::size_t row = table.row_at(move.range.from);
  return table.rows[row].worker == move.source && move.range.end <= table.range_of(row).end;
}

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
  std::vector<Transfer> transfers;      ///< planned, but not yet returned as moves
  std::vector<WorkerCapacity> workers;  ///< as of the last plan
  bool stale = false;                   ///< whether a sample or a request has come since the last plan
  bool requested = false;
  Smoothed imbalance{0};
  bool shuffled_forwards = false;
  Tick next_compaction = 0;
  Tick next_pause = 0;

  Goals next_goals(const Situation& situation, bool ignites);
};

Goals Balancer::State::next_goals(const Situation& situation, bool ignites) {
  const double caution = situation.sliced ? 1 : kCautionWithPauses;
  const bool may_move = situation.sliced || situation.tick >= next_pause || ignites;
  Goals goals{
      .reach = reach,
      .balance = situation.balance && may_move,
      .measured = forecaster.measured(),
      .tolerance = std::max(caution * tuning.tolerance + tuning.noise_tolerance * forecaster.noise(),
                            tuning.imbalance_tolerance * imbalance.value()),
      .negligible_ns = caution * std::max(kNegligibleNs, kNegligibleShare * static_cast<double>(situation.budget_ns)),
      .shipping_ns = static_cast<double>(situation.shipping_ns),
      .compact = may_move && situation.tick >= next_compaction};
  if (goals.compact) next_compaction = situation.tick + kTicksBetweenCompactions * (situation.sliced ? 1 : 8);
  if (requested && forecaster.measured() && std::ranges::none_of(transfers, is_requested)) {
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

void Balancer::request_repartition() { state_->requested = state_->stale = true; }

std::vector<Move> Balancer::plan(const Situation& situation) {
  State& state = *state_;
  const bool ignites = state.forecaster.ignite(situation.tick, situation.ignitions);
  if (!state.forecaster.measured() && !ignites) return {};
  std::vector<WorkerCapacity> workers = sorted_by_id(situation.workers);
  const LoadForecast forecast = state.forecaster.forecast(situation.tick);
  std::erase_if(state.transfers, [&](const Transfer& transfer) { return !possible(transfer.move, situation.table); });

  if (std::exchange(state.stale, false) || ignites || !same_members(workers, state.workers)) {
    Plan plan(situation.table, workers, state.forecaster, forecast);
    state.transfers = plan_transfers(plan, state.next_goals(situation, ignites), state.transfers, state.tuning);
    state.workers = workers;
  }
  if (state.transfers.empty()) return {};
  if (!situation.sliced) {
    for (WorkerCapacity& worker : workers) worker.slice_bytes = UINT64_MAX;
    state.next_pause = situation.tick + kTicksBetweenPauses;
  }
  return take_slices(state.transfers, workers, forecast);
}

RangeLoad Balancer::expected_load(Tick tick, std::span<const RangeLoad> ignitions) const {
  const Forecaster& forecaster = state_->forecaster;
  const Load total = forecaster.expected_total(tick) + forecaster.new_tiles(tick, ignitions).total().level;
  return {kAllKeys, static_cast<u64>(std::clamp(total.work_ns, 0.0, 1e18)),
          static_cast<u64>(std::clamp(total.bytes, 0.0, 1e18))};
}

MemoryFit Balancer::memory_fit(const Situation& situation) const {
  // A guess never halts the run, because a halted run takes no sample that could correct it.
  const Forecaster& forecaster = state_->forecaster;
  double bytes = forecaster.expected_total(situation.tick).bytes - forecaster.assumed_bytes();
  bytes += forecaster.new_tiles(situation.tick, situation.ignitions).total().level.bytes;
  return {bytes, situation.workers};
}

}  // namespace tickgrid
