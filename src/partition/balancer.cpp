#include "partition/balancer.hpp"

#include <functional>
#include <utility>

#include "partition/locality.hpp"
#include "partition/planner.hpp"
#include "partition/slicing.hpp"

namespace tickgrid {
namespace {

/// Differences in time that no move is worth: at any pace, and as a share of a paced tick.
constexpr double kNegligibleNs = 250'000;
constexpr double kNegligibleShare = 0.005;
constexpr Tick kTicksBetweenMerges = 8;
constexpr Tick kTicksBetweenPauses = 10;
constexpr double kCautionWithPauses = 2;

std::vector<WorkerCapacity> by_worker(std::span<const WorkerCapacity> seats) {
  std::vector<WorkerCapacity> sorted(seats.begin(), seats.end());
  if (!std::ranges::is_sorted(sorted, {}, &WorkerCapacity::id)) std::ranges::sort(sorted, {}, &WorkerCapacity::id);
  return sorted;
}

bool same_members(std::span<const WorkerCapacity> a, std::span<const WorkerCapacity> b) {
  const auto member = [](const WorkerCapacity& seat) { return std::pair(seat.id, seat.leaving); };
  return std::ranges::equal(a, b, {}, member, member);
}

bool possible(const Move& move, const Table& table) {
  const std::size_t row = table.row_at(move.range.from);
  return table.rows[row].worker == move.source && move.range.end <= table.range_of(row).end;
}

bool is_requested(const Transfer& transfer) { return transfer.move.reason == MoveReason::requested; }

/// Lifts the budgets of those who would otherwise run out of memory: a late tick costs less than a rollback.
void hurry(const Plan& draft, std::vector<WorkerCapacity>& seats) {
  for (const auto& [move, side] : draft.transfers()) {
    const WorkerLoad& source = draft.accounts()[draft.seat_of(move.source)];
    if (source.peak_bytes <= source.capacity_bytes()) continue;
    for (const WorkerId worker : {move.source, move.target}) seats[draft.seat_of(worker)].slice_bytes = UINT64_MAX;
  }
}

}  // namespace

struct Balancer::State {
  u32 reach = 0;
  Tuning tuning;
  Forecaster forecast{tuning};
  std::vector<Transfer> transfers;    ///< planned, and not yet returned as moves; the most pressing first
  std::vector<WorkerCapacity> seats;  ///< as of the last plan
  bool news = false;                  ///< whether a survey or a request has come since
  bool requested = false;
  bool shuffled_forwards = false;
  Tick next_merge = 0;
  Tick next_pause = 0;

  Aims take_aims(const Situation& situation, bool ignites);
};

Aims Balancer::State::take_aims(const Situation& situation, bool ignites) {
  const double caution = situation.sliced ? 1 : kCautionWithPauses;
  const bool may_move = situation.sliced || situation.tick >= next_pause || ignites;
  Aims aims{
      .reach = reach,
      .balance = situation.balance && may_move,
      .measured = forecast.surveyed(),
      .tolerance = caution * tuning.tolerance + tuning.noise_tolerance * forecast.noise(),
      .negligible_ns = caution * std::max(kNegligibleNs, kNegligibleShare * static_cast<double>(situation.budget_ns)),
      .merge = may_move && situation.tick >= next_merge};
  aims.go_home = aims.merge && has_many_neighbours(situation.table, reach);
  if (aims.merge) next_merge = situation.tick + kTicksBetweenMerges * (situation.sliced ? 1 : 8);
  if (requested && forecast.surveyed() && std::ranges::none_of(transfers, is_requested)) {
    aims.shuffle = shuffled_forwards ? Shuffle::backwards : Shuffle::forwards;
    shuffled_forwards = !shuffled_forwards;
    requested = false;
  }
  return aims;
}

Balancer::Balancer(u32 reach, const Tuning& tuning) : state_(std::make_unique<State>(State{reach, tuning})) {}
Balancer::Balancer(Balancer&&) noexcept = default;
Balancer& Balancer::operator=(Balancer&&) noexcept = default;
Balancer::~Balancer() = default;

void Balancer::assume(std::span<const RangeLoad> load) { state_->forecast.assume(load); }

void Balancer::observe(const LoadSample& survey) {
  state_->forecast.observe(survey);
  state_->news = true;
}

void Balancer::request_repartition() { state_->requested = state_->news = true; }

std::vector<Move> Balancer::plan(const Situation& situation) {
  State& state = *state_;
  const bool ignites = state.forecast.ignite(situation.tick, situation.ignitions);
  if (!state.forecast.surveyed() && !ignites) return {};
  std::vector<WorkerCapacity> seats = by_worker(situation.workers);
  const LoadForecast outlook = state.forecast.outlook(situation.tick);
  std::erase_if(state.transfers, [&](const Transfer& transfer) { return !possible(transfer.move, situation.table); });

  if (std::exchange(state.news, false) || ignites || !same_members(seats, state.seats)) {
    Plan draft(situation.table, seats, state.forecast, outlook);
    revise(draft, state.take_aims(situation, ignites), state.transfers, state.tuning);
    state.seats = seats;
    state.transfers = draft.transfers();
    std::ranges::stable_partition(state.transfers, std::not_fn(is_requested));
    hurry(draft, seats);
  }
  if (state.transfers.empty()) return {};
  if (!situation.sliced) {
    for (WorkerCapacity& seat : seats) seat.slice_bytes = UINT64_MAX;
    state.next_pause = situation.tick + kTicksBetweenPauses;
  }
  return take_slices(state.transfers, seats, outlook);
}

RangeLoad Balancer::expected_load(Tick tick, std::span<const RangeLoad> ignitions) const {
  const Forecaster& forecast = state_->forecast;
  const Load total = forecast.expected_total(tick) + forecast.new_tiles(tick, ignitions).total().level;
  return {kAllKeys, static_cast<u64>(std::clamp(total.work_ns, 0.0, 1e18)),
          static_cast<u64>(std::clamp(total.bytes, 0.0, 1e18))};
}

u32 Balancer::workers_needed(const Situation& situation) const {
  // A guess never halts the run, because a halted run takes no sample that could correct it.
  const Forecaster& forecast = state_->forecast;
  double bytes = forecast.expected_total(situation.tick).bytes - forecast.assumed_bytes();
  bytes += forecast.new_tiles(situation.tick, situation.ignitions).total().level.bytes;
  double room_bytes = 0;
  double seats = 0;
  for (const WorkerCapacity& seat : situation.workers) {
    if (seat.leaving) continue;
    room_bytes += kMostFill * static_cast<double>(seat.capacity_bytes);
    seats += 1;
  }
  if (bytes <= room_bytes) return 0;
  // A tenth to spare, so that the run does not halt again at once.
  return static_cast<u32>(std::clamp(std::ceil(1.1 * seats * bytes / (room_bytes + 1)), seats + 1, 1e9));
}

}  // namespace tickgrid
