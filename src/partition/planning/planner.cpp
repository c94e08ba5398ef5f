#include "partition/planning/planner.hpp"

#include <ranges>

#include "partition/planning/compaction.hpp"
#include "partition/planning/shuffle.hpp"

namespace tickgrid::partition {
namespace {

/// The most stuck sources (see Planner::unstick) that one plan relieves. Each needs a search of its own.
constexpr std::size_t kMostUnstuck = 8;

/// The most gaps that an activation leaves between the segments that it cuts out of one worker's ranges. Each segment
/// can become a row of the table, which must not grow with the number of places that activate.
constexpr std::size_t kMostGapsPerWorker = kProfilePieces;

/// No tick gains from a move that was only requested, so it gets this share of the usual budget.
constexpr double kRequestedUrgency = 0.5;
/// So one is cut short if its source is overloaded, and it has grown to this share of the mean worker's work.
constexpr double kMostRequestedShare = 0.3;

/// Tiles count as cheaper than others if those cost this many times as much for each byte.
constexpr double kLeastContrast = 1.15;

/// A run tidies freely while its steps leave this share of the period, and this much as freely if they leave nothing.
constexpr double kAmpleSpareShare = 0.75;
constexpr double kTidyingWithoutSlack = 0.25;

/// The blocks in which a map has load.
Ranges blocks_of(const LoadMap& map) {
  Ranges blocks;
  map.for_each([&](Range range, const Estimate&) {
    extend(blocks, {grid::block_of(range.from), grid::block_of(range.end - 1) + grid::kBlockTiles});
  });
  return blocks;
}

/// Joins runs of activating keys until no worker has too many gaps between them. The gaps that remain are those with
/// the most known tiles, and then the widest, since those are the likeliest to hold tiles that nobody knows of.
Ranges join_close_runs(const Plan& plan, const Ranges& runs) {
  struct Gap {
    std::pair<double, u64> size;
    std::size_t next_run = 0;
  };
  std::vector<std::vector<Gap>> gaps(plan.workers().size());
  for (std::size_t run = 1; run < runs.size(); ++run) {
    const Range gap{runs[run - 1].end, runs[run].from};
    const Segment& segment = plan.segments()[plan.segment_at(gap.from)];
    if (gap.end < segment.range.end)
      gaps[segment.owner].push_back({{plan.forecast().shipped_bytes(gap), gap.width()}, run});
  }
  std::vector<bool> joins_previous(runs.size());
  for (std::vector<Gap>& owned : gaps) {
    std::ranges::stable_sort(owned, std::greater{}, &Gap::size);
    for (const Gap& gap : owned | std::views::drop(kMostGapsPerWorker)) joins_previous[gap.next_run] = true;
  }
  Ranges joined;
  for (std::size_t run = 0; run < runs.size(); ++run) {
    if (!joins_previous[run]) joined.push_back(runs[run]);
    joined.back().end = runs[run].end;
  }
  return joined;
}

/// Tidying repays slowly, and a run that has no time to spare pays for it at once.
double bytes_for_a_place(const Goals& goals, const Thresholds& thresholds, const Tuning& tuning) {
  const double spare_share = goals.period_ns > 0 ? 1 - thresholds.above_even_ns(1) / goals.period_ns : 0;
  return tuning.bytes_for_a_place * std::clamp(spare_share / kAmpleSpareShare, kTidyingWithoutSlack, 1.0);
}

/// The passes that make up a plan. Each picks its sources and constraints, and leaves the rest to a MoveSearch.
class Planner {
 public:
  Planner(Plan& plan, const Goals& goals, const Thresholds& thresholds, const Tuning& tuning)
      : plan_(plan),
        goals_(goals),
        thresholds_(thresholds),
        locality_(plan, goals.reach, tuning),
        context_{plan, locality_, thresholds, tuning, bytes_for_a_place(goals, thresholds, tuning)} {}

  void run() {
    spread_activations();
    if (!goals_.measured) return;
    relieve_memory();
    drain();
    if (goals_.shuffle != Shuffle::none) shuffle(context_, goals_.shuffle == Shuffle::backwards);
    if (!goals_.balance) return;
    if (goals_.compact) merge_segments(context_);
    relieve_time(MoveReason::time);
    unstick();
    fill_newcomers();
    if (goals_.compact) shed_outliers(context_);
  }

 private:
  const WorkerLoad& load_of(WorkerIndex worker) const { return plan_.workers()[worker]; }

  /// Each source in turn sheds excess(its WorkerLoad), for as long as there is an excess and somebody takes it.
  void shed(std::span<const WorkerIndex> sources, Constraints constraints, auto&& excess) {
    if (constraints.reason == MoveReason::activation) {
      constraints.may_move = [&](const Segment& segment) {
        return !plan_.forecast().new_tiles.hull(segment.range).empty();
      };
    }
    MoveSearch search(context_, std::move(constraints));
    for (const WorkerIndex source : sources) {
      while (const std::optional<Load> most = excess(load_of(source))) {
        const std::optional<Candidate> candidate = search.best_candidate(source, *most);
        if (!candidate) break;
        search.accept(*candidate);
      }
    }
  }

  /// Nothing if the source must keep all that it has.
  std::optional<Load> relief_of(const WorkerLoad& source, double work_ns) const {
    if (context_.sheddable_ns(source) == 0) return std::nullopt;
    return Load{context_.relief_ns(source, work_ns), kUnlimited};
  }

  void shed_bytes(std::span<const WorkerIndex> sources, MoveReason reason, double ceiling_ns, double fill);
  void spread_activations();
  void relieve_memory();
  void drain();
  void give_away_empty_segments(WorkerIndex source);
  void relieve_time(MoveReason reason);
  void unstick();
  void fill_newcomers();

  Plan& plan_;
  const Goals& goals_;
  const Thresholds& thresholds_;
  Locality locality_;
  SearchContext context_;
};

/// Brings the sources down to `fill`, and no target above it.
void Planner::shed_bytes(std::span<const WorkerIndex> sources, MoveReason reason, double ceiling_ns, double fill) {
  shed(sources, {reason, context_.by_bytes(), ceiling_ns, fill}, [&](const WorkerLoad& source) -> std::optional<Load> {
    if (source.bytes_above(fill + 0.005) <= 0) return std::nullopt;
    return Load{kUnlimited, source.bytes_above(fill)};
  });
}

/// Keys that are still empty move at once and at no cost, so they go before any tile does.
void Planner::spread_activations() {
  const LoadMap& new_tiles = plan_.forecast().new_tiles;
  const Ranges activating = goals_.measured ? new_tiles.runs_apart_from(plan_.forecast().map) : blocks_of(new_tiles);
  if (activating.empty()) return;
  for (const Range range : join_close_runs(plan_, activating)) plan_.isolate(range);
  if (goals_.balance) relieve_time(MoveReason::activation);
  const double fill = thresholds_.ceiling_fill;
  const auto overfull = plan_.ranked([&](const WorkerLoad& worker) { return worker.bytes_above(fill); });
  shed_bytes(overfull, MoveReason::activation, kUnlimited, fill);
}

void Planner::relieve_memory() {
  double overload_ns_per_byte = 0;
  for (const WorkerLoad& worker : plan_.workers()) {
    if (goals_.balance && worker.time_ns() > thresholds_.above_even_ns(1))
      overload_ns_per_byte = std::max(overload_ns_per_byte, ns_per_byte(worker.load));
  }
  const std::vector<WorkerIndex> sources = plan_.ranked([&](const WorkerLoad& worker) {
    // A worker that is full of cheap tiles must make room before it can take its share of the work. If they are no
    // cheaper than those that it would get, tiles would only go back and forth.
    const bool blocked = kLeastContrast * ns_per_byte(worker.load) < overload_ns_per_byte &&
                         worker.time_ns() < thresholds_.above_even_ns(-1);
    const double fill = blocked ? thresholds_.ceiling_fill - 0.01 : thresholds_.alarm_fill;
    return worker.capacity.leaving ? 0 : worker.bytes_above(fill);
  });
  shed_bytes(sources, MoveReason::memory, thresholds_.above_even_ns(1.5), thresholds_.shed_to_fill);
  shed_bytes(sources, MoveReason::memory, kUnlimited, thresholds_.shed_to_fill);
  shed_bytes(sources, MoveReason::memory, kUnlimited, thresholds_.ceiling_fill);
}

void Planner::drain() {
  const auto sources = plan_.ranked([](const WorkerLoad& worker) { return worker.capacity.leaving; });
  const Load benefit = context_.by_work() + context_.by_bytes();
  const auto everything = [](const WorkerLoad&) { return std::optional(Load{kUnlimited, kUnlimited}); };
  shed(sources, {MoveReason::drain, benefit, thresholds_.ceiling_ns(), thresholds_.ceiling_fill}, everything);
  shed(sources, {MoveReason::drain, benefit, kUnlimited, thresholds_.ceiling_fill}, everything);
  shed(sources, {MoveReason::drain, benefit, kUnlimited, 1}, everything);
  for (const WorkerIndex source : sources) give_away_empty_segments(source);
}

void Planner::give_away_empty_segments(WorkerIndex source) {
  const auto stays = [](const WorkerLoad& worker) { return !worker.capacity.leaving; };
  for (const SegmentIndex segment : std::vector(load_of(source).segments)) {
    if (!plan_.segments()[segment].empty()) continue;
    auto target = static_cast<WorkerIndex>(std::ranges::find_if(plan_.workers(), stays) - plan_.workers().begin());
    for (const Side side : {Side::back, Side::front}) {
      const WorkerIndex beside = plan_.owner_beside(segment, side);
      if (beside != kNone && stays(load_of(beside))) target = beside;
    }
    plan_.hand_over(segment, plan_.segments()[segment].range, Side::front, target, MoveReason::drain);
  }
}

/// Each step lets load go further than the one before, and takes a greater overload to justify it.
void Planner::relieve_time(MoveReason reason) {
  const std::vector<WorkerIndex> sources = plan_.ranked([&](const WorkerLoad& worker) {
    return worker.capacity.leaving ? 0 : worker.time_ns() - thresholds_.above_even_ns(worker.shedding ? 0.5 : 1);
  });
  if (sources.empty()) return;
  // The levels are multiples of the slack above the even time.
  struct Levels {
    double sources_above;
    double shed_to;
    double fill_to;
  };
  const auto relieve = [&](Targets targets, double most_size, Levels levels) {
    const auto excess = [&](const WorkerLoad& source) -> std::optional<Load> {
      if (source.time_ns() <= thresholds_.above_even_ns(levels.sources_above)) return std::nullopt;
      return relief_of(source, source.work_above(thresholds_.above_even_ns(levels.shed_to)));
    };
    shed(sources,
         {reason, context_.by_work(), thresholds_.above_even_ns(levels.fill_to), thresholds_.ceiling_fill, targets,
          most_size},
         excess);
  };
  const double size = context_.tuning.most_size;
  relieve(Targets::near, size, {.sources_above = 0.5, .shed_to = 0, .fill_to = 0.5});
  if (reason == MoveReason::time) free_workers(context_);
  relieve(Targets::near_or_free, size, {.sources_above = 0.5, .shed_to = 0, .fill_to = 0.5});
  // Near workers that are overfilled here pass load on in a later plan, so it diffuses towards those with room.
  relieve(Targets::near, size, {.sources_above = 1.5, .shed_to = 1, .fill_to = 1});
  relieve(Targets::any, size, {.sources_above = 1.5, .shed_to = 1, .fill_to = 0.5});
  relieve(Targets::any, kUnlimited, {.sources_above = 1.5, .shed_to = 1, .fill_to = 0.5});
}

/// A source is stuck if its tiles are costlier than anybody's room, or if the workers with time have no memory. It may
/// then overfill a target, as long as the busier of the two gains. The target will pass on smaller or cheaper tiles.
void Planner::unstick() {
  std::vector<WorkerIndex> sources = plan_.ranked([&](const WorkerLoad& worker) {
    return worker.capacity.leaving ? 0 : worker.time_ns() - thresholds_.above_even_ns(2);
  });
  sources.resize(std::min(sources.size(), kMostUnstuck));
  for (const WorkerIndex source : sources) {
    const WorkerLoad& stuck = load_of(source);
    MoveSearch search(context_, {MoveReason::time, context_.by_work(), stuck.time_ns() - thresholds_.slack_ns,
                                 thresholds_.ceiling_fill});
    const std::optional<Load> most = relief_of(stuck, stuck.work_above(thresholds_.even_ns) / 2);
    if (!most) continue;
    if (const std::optional<Candidate> candidate = search.best_candidate(source, *most)) search.accept(*candidate);
  }
}

/// A newcomer takes load even if nobody is overloaded: up to half of its share, from the busiest workers.
void Planner::fill_newcomers() {
  const auto share_ns = [&](const WorkerLoad& worker) { return worker.speed.work_ns(thresholds_.even_ns); };
  const auto wanting_ns = [&](const WorkerLoad& worker) {
    return worker.joining && !worker.capacity.leaving ? share_ns(worker) / 2 - worker.load.work_ns : 0;
  };
  const std::vector<WorkerIndex> newcomers = plan_.ranked(wanting_ns);
  if (newcomers.empty()) return;
  const auto sources =
      plan_.ranked([](const WorkerLoad& worker) { return worker.load.work_ns * worker.speed.slowness; });
  MoveSearch search(context_, {MoveReason::join, context_.by_work(), kUnlimited, thresholds_.ceiling_fill});
  auto source = sources.begin();
  for (const WorkerIndex index : newcomers) {
    const WorkerLoad& newcomer = load_of(index);
    for (; source != sources.end() && wanting_ns(newcomer) > share_ns(newcomer) / 10; ++source) {
      const double gap_ns = load_of(*source).load.work_ns - newcomer.load.work_ns;
      const Load most{std::min(wanting_ns(newcomer), gap_ns / 4), kUnlimited};
      const std::optional<Candidate> candidate = search.best_candidate(*source, most, index);
      if (candidate && candidate->load.work_ns < 0.6 * gap_ns) search.accept(*candidate);
    }
  }
}

/// Every tick waits for an overloaded worker's excess time anyway, so the worker may ship for that much longer. One
/// that is about to run out of memory has no limit, because a late tick costs less than a rollback.
double urgency_of(const WorkerLoad& source, const Thresholds& thresholds, const Goals& goals) {
  if (source.bytes_above(1) > 0) return kUnlimited;
  // The time of a worker with a reduced share is overstated on purpose, and no tick waits for that part.
  // Nor does time that others take from it count, since shipping would only give them more to do.
  const double time_ns = source.time_ns() / std::max(source.speed.stretch, 1.0) * source.capacity.share;
  return 1 + std::max(time_ns - thresholds.above_even_ns(1), 0.0) / goals.shipping_ns;
}

/// `workers` are as they were before the plan. An activation that is spread in time makes its source's other transfers
/// no more urgent.
void set_limits(std::vector<Transfer>& transfers, std::vector<WorkerLoad> workers, const Plan& plan,
                const Thresholds& thresholds, const Goals& goals) {
  for (Transfer& transfer : transfers) {
    WorkerLoad& source = workers[plan.index_of(transfer.move.source)];
    transfer.urgency =
        transfer.move.reason == MoveReason::requested ? kRequestedUrgency : urgency_of(source, thresholds, goals);
    if (transfer.move.reason == MoveReason::time || transfer.move.reason == MoveReason::join) {
      const WorkerLoad& target = plan.workers()[plan.index_of(transfer.move.target)];
      transfer.target_headroom_ns = std::max(-target.work_above(source.time_ns()), 0.0);
    }
    if (transfer.move.reason == MoveReason::activation)
      source.load = source.load - plan.forecast().in(transfer.move.range);
  }
}

/// The part of a transfer that ends with its first tile.
Transfer least_of(Transfer transfer, const LoadForecast& forecast) {
  Range& range = transfer.move.range;
  const auto is_empty = [&](const Estimate& part) { return forecast.bytes_now(part) < 1; };
  range = part_of(range, transfer.side, forecast.existing.bracket(range, transfer.side, is_empty).over);
  return transfer;
}

/// Relief comes first, then compaction, and then what was only requested.
int precedence_of(const Transfer& transfer) {
  return transfer.move.reason == MoveReason::requested ? 2 : transfer.move.reason == MoveReason::merge ? 1 : 0;
}

}  // namespace

std::vector<Transfer> plan_transfers(Plan& plan, const Goals& goals, std::span<const Transfer> unfinished,
                                     const Tuning& tuning) {
  if (std::ranges::all_of(plan.workers(), [](const WorkerLoad& worker) { return worker.capacity.leaving; })) return {};
  const Thresholds thresholds(plan, goals.tolerance, goals.negligible_ns);
  std::vector<WorkerLoad> before = plan.workers();
  // A front can grow into a range while that is being handed over for compactness or on request. The plan would then
  // count on a slow move to relieve its source, and would only pass the overload on to the target.
  const auto is_overloaded = [&](ShardId id) {
    const WorkerIndex worker = plan.index_of(id);
    return worker != kNone && before[worker].time_ns() > thresholds.above_even_ns(2);
  };
  for (const Transfer& transfer : unfinished) {
    const Move& move = transfer.move;
    if (move.reason == MoveReason::requested && is_overloaded(move.source) &&
        plan.forecast().in(move.range).work_ns > kMostRequestedShare * thresholds.mean.work_ns)
      plan.resume(least_of(transfer, plan.forecast()));
    else if (move.reason != MoveReason::merge || !(is_overloaded(move.source) || is_overloaded(move.target)))
      plan.resume(transfer);
  }
  Planner(plan, goals, thresholds, tuning).run();

  std::vector<Transfer> transfers = plan.transfers();
  std::ranges::stable_sort(transfers, {}, precedence_of);
  set_limits(transfers, std::move(before), plan, thresholds, goals);
  return transfers;
}

}  // namespace tickgrid::partition
