#include "partition/planner.hpp"

#include "partition/locality.hpp"
#include "partition/shuffle.hpp"

namespace tickgrid {
namespace {

/// In one plan. Each needs a market of its own.
constexpr std::size_t kMostUnstuck = 8;

/// The marks that a plan steers by. The gaps between them are what keeps load from going back and forth.
struct Marks {
  Load mean;  ///< of the seats that stay

  double even_ns = 0;     ///< how long each would take if all took equally long; a source sheds down to this
  double ceiling_ns = 0;  ///< a target is filled up to this
  double slack_ns = 0;    ///< a worker starts to shed this far above even

  // Shares of a seat's capacity, which close up as the whole cluster fills.
  double resting_fill = 0;  ///< a source sheds down to this
  double ceiling_fill = 0;
  double alarm_fill = 0;
};

Marks marks_of(const Plan& draft, const Aims& aims) {
  Load total;
  double seats = 0;
  double speed = 0;
  double overhead_as_work_ns = 0;
  double capacity_bytes = 0;
  for (const WorkerLoad& account : draft.accounts()) {
    total = total + account.load;
    if (account.seat.leaving) continue;
    seats += 1;
    speed += 1 / account.speed.slowness;
    overhead_as_work_ns += account.speed.overhead_ns / account.speed.slowness;
    capacity_bytes += account.capacity_bytes();
  }
  const double even_ns = std::max((total.work_ns + overhead_as_work_ns) / speed, 0.0);
  const double slack_ns = std::max(even_ns * aims.tolerance, aims.negligible_ns);
  const double fill = std::min(total.bytes / (capacity_bytes + 1), 1.0);
  const double ceiling_fill = std::max(0.85, std::lerp(fill, 1.0, 0.4));
  return {.mean = {std::max(total.work_ns / seats, 1.0), std::max(total.bytes / seats, 1.0)},
          .even_ns = even_ns,
          .ceiling_ns = even_ns + slack_ns / 2,
          .slack_ns = slack_ns,
          .resting_fill = std::max(0.78, std::lerp(fill, ceiling_fill, 0.6)),
          .ceiling_fill = ceiling_fill,
          .alarm_fill = std::lerp(ceiling_fill, 1.0, 0.4)};
}

/// The blocks in which a map has load.
Ranges blocks_of(const LoadMap& map) {
  Ranges blocks;
  map.for_each([&](Range range, const Estimate&) {
    extend(blocks, {block_of(range.from), block_of(range.end - 1) + kBlockTiles});
  });
  return blocks;
}

/// The passes that make up a plan. Each picks sources and terms, and leaves the rest to a MoveSearch.
class Planner {
 public:
  Planner(Plan& draft, const Aims& aims, const Tuning& tuning)
      : draft_(draft), aims_(aims), marks_(marks_of(draft, aims)), pricing_{marks_.mean, aims.reach, tuning} {}

  void plan(std::span<const Transfer> unfinished) {
    for (const Transfer& transfer : unfinished) draft_.resume(transfer);
    spread_ignitions();
    if (!aims_.measured) return;
    relieve_memory();
    drain();
    if (aims_.shuffle != Shuffle::none) shuffle(draft_, pricing_, aims_.shuffle == Shuffle::backwards);
    if (!aims_.balance) return;
    if (aims_.merge) merge();
    relieve_time(MoveReason::time);
    unstick();
    welcome();
    if (!aims_.go_home) return;
    go_home(draft_, pricing_, {MoveReason::merge, pricing_.by_work(), marks_.ceiling_ns, marks_.ceiling_fill},
            marks_.even_ns);
  }

 private:
  const WorkerLoad& account(WorkerIndex seat) const { return draft_.accounts()[seat]; }

  /// Each source in turn sheds excess(its account), for as long as there is one and somebody takes it.
  void shed(std::span<const WorkerIndex> sources, const Constraints& terms, auto&& excess) {
    MoveSearch market(draft_, pricing_, terms);
    for (const WorkerIndex source : sources) {
      while (const std::optional<Load> most = excess(account(source))) {
        const std::optional<Candidate> offer = market.best_offer(source, *most);
        if (!offer) break;
        market.accept(*offer);
      }
    }
  }

  void shed_bytes(std::span<const WorkerIndex> sources, MoveReason reason, double ceiling_ns, double fill);
  void spread_ignitions();
  void relieve_memory();
  void drain();
  void give_away_vacant_lots(WorkerIndex source);
  void merge();
  void relieve_time(MoveReason reason);
  void unstick();
  void welcome();

  Plan& draft_;
  const Aims& aims_;
  Marks marks_;
  Pricing pricing_;
};

/// Brings sources down to `fill`, and no target above it.
void Planner::shed_bytes(std::span<const WorkerIndex> sources, MoveReason reason, double ceiling_ns, double fill) {
  shed(sources, {reason, pricing_.by_bytes(), ceiling_ns, fill}, [&](const WorkerLoad& source) -> std::optional<Load> {
    if (source.bytes_above(fill + 0.005) <= 0) return std::nullopt;
    return Load{kUnlimited, source.bytes_above(fill)};
  });
}

/// Land that is still empty moves at once and for nothing, so it goes before any tile does.
void Planner::spread_ignitions() {
  const LoadMap& unborn = draft_.outlook().unborn;
  const Ranges igniting = aims_.measured ? unborn.runs_apart_from(draft_.outlook().map) : blocks_of(unborn);
  if (igniting.empty()) return;
  for (const Range land : igniting) draft_.isolate(land);
  if (aims_.balance) relieve_time(MoveReason::ignition);
  const auto overfull = draft_.ranked([&](const WorkerLoad& seat) { return seat.bytes_above(marks_.ceiling_fill); });
  shed_bytes(overfull, MoveReason::ignition, kUnlimited, marks_.ceiling_fill);
}

void Planner::relieve_memory() {
  const auto overloaded = [&](const WorkerLoad& seat) { return seat.time_ns() > marks_.even_ns + marks_.slack_ns; };
  const bool time_is_short = aims_.balance && std::ranges::any_of(draft_.accounts(), overloaded);
  const std::vector<WorkerIndex> sources = draft_.ranked([&](const WorkerLoad& seat) {
    // One that is full of cheap tiles must make room before it can take its share of the work.
    const bool blocked = time_is_short && seat.time_ns() < marks_.even_ns - marks_.slack_ns;
    return seat.seat.leaving ? 0 : seat.bytes_above(blocked ? marks_.ceiling_fill - 0.01 : marks_.alarm_fill);
  });
  shed_bytes(sources, MoveReason::memory, marks_.ceiling_ns + marks_.slack_ns, marks_.resting_fill);
  shed_bytes(sources, MoveReason::memory, kUnlimited, marks_.resting_fill);
  shed_bytes(sources, MoveReason::memory, kUnlimited, marks_.ceiling_fill);
}

void Planner::drain() {
  const std::vector<WorkerIndex> sources = draft_.ranked([](const WorkerLoad& seat) { return seat.seat.leaving; });
  const Load worth = pricing_.by_work() + pricing_.by_bytes();
  const auto everything = [](const WorkerLoad&) { return std::optional(Load{kUnlimited, kUnlimited}); };
  shed(sources, {MoveReason::drain, worth, marks_.ceiling_ns, marks_.ceiling_fill}, everything);
  shed(sources, {MoveReason::drain, worth, kUnlimited, marks_.ceiling_fill}, everything);
  shed(sources, {MoveReason::drain, worth, kUnlimited, 1}, everything);
  for (const WorkerIndex source : sources) give_away_vacant_lots(source);
}

void Planner::give_away_vacant_lots(WorkerIndex source) {
  const auto stays = [](const WorkerLoad& seat) { return !seat.seat.leaving; };
  for (const SegmentIndex lot : std::vector(account(source).lots)) {
    if (!draft_.lots()[lot].vacant()) continue;
    auto target = static_cast<WorkerIndex>(std::ranges::find_if(draft_.accounts(), stays) - draft_.accounts().begin());
    for (const Side side : {Side::back, Side::front}) {
      const WorkerIndex beside = draft_.holder_beside(lot, side);
      if (beside != kNone && stays(account(beside))) target = beside;
    }
    draft_.hand_over(lot, draft_.lots()[lot].range, Side::front, target, MoveReason::drain);
  }
}

/// Gives minor lots to the holders beside them, where the range that is saved is worth the bytes.
void Planner::merge() {
  MoveSearch market(draft_, pricing_,
                    {MoveReason::merge, pricing_.by_work(), marks_.even_ns + marks_.slack_ns, marks_.ceiling_fill});
  for (SegmentIndex index = 0; index < draft_.lots().size(); ++index) {
    const Segment& lot = draft_.lots()[index];
    const WorkerLoad& holder = account(lot.holder);
    if (lot.moved || holder.lots.size() < 2 || lot.load.bytes > holder.load.bytes / 3) continue;
    std::optional<Candidate> best;
    for (const Side side : {Side::front, Side::back}) {
      const WorkerIndex target = draft_.holder_beside(index, side);
      if (target == kNone || target == lot.holder) continue;
      const std::optional<Candidate> offer = market.whole(index, target);
      if (offer && offer->price < (best ? best->price : 0)) best = offer;
    }
    if (best) market.accept(*best);
  }
}

void Planner::relieve_time(MoveReason reason) {
  const std::vector<WorkerIndex> sources = draft_.ranked([&](const WorkerLoad& seat) {
    const double mark_ns = seat.shedding ? marks_.ceiling_ns : marks_.even_ns + marks_.slack_ns;
    return seat.seat.leaving ? 0 : seat.time_ns() - mark_ns;
  });
  const auto excess = [&](const WorkerLoad& source) -> std::optional<Load> {
    if (source.time_ns() <= marks_.ceiling_ns) return std::nullopt;
    return Load{source.load.work_ns - source.speed.work_ns(marks_.even_ns), kUnlimited};
  };
  // Nobody's local room is given to a stranger before its own neighbours have had it.
  for (const bool near_only : {true, false}) {
    shed(sources, {reason, pricing_.by_work(), marks_.ceiling_ns, marks_.ceiling_fill, near_only}, excess);
  }
}

/// A source is stuck if its tiles are costlier than anybody's room, or if those with time have no memory. It may then
/// overfill a target, which will pass on smaller or cheaper tiles, as long as the busier of the two gains.
void Planner::unstick() {
  const double stuck_ns = marks_.even_ns + 2 * marks_.slack_ns;
  std::vector<WorkerIndex> sources =
      draft_.ranked([&](const WorkerLoad& seat) { return seat.seat.leaving ? 0 : seat.time_ns() - stuck_ns; });
  sources.resize(std::min(sources.size(), kMostUnstuck));
  for (const WorkerIndex source : sources) {
    const WorkerLoad& stuck = account(source);
    MoveSearch market(draft_, pricing_,
                      {MoveReason::time, pricing_.by_work(), stuck.time_ns() - marks_.slack_ns, marks_.ceiling_fill});
    const Load most{(stuck.load.work_ns - stuck.speed.work_ns(marks_.even_ns)) / 2, kUnlimited};
    if (const std::optional<Candidate> offer = market.best_offer(source, most)) market.accept(*offer);
  }
}

/// A newcomer takes load even if nobody is overloaded: up to half a share, from the busiest.
void Planner::welcome() {
  const auto share_ns = [&](const WorkerLoad& seat) { return seat.speed.work_ns(marks_.even_ns); };
  const auto wanting_ns = [&](const WorkerLoad& seat) {
    return seat.joining && !seat.seat.leaving ? share_ns(seat) / 2 - seat.load.work_ns : 0;
  };
  const std::vector<WorkerIndex> newcomers = draft_.ranked(wanting_ns);
  if (newcomers.empty()) return;
  const std::vector<WorkerIndex> sources =
      draft_.ranked([](const WorkerLoad& seat) { return seat.load.work_ns * seat.speed.slowness; });
  MoveSearch market(draft_, pricing_, {MoveReason::join, pricing_.by_work(), kUnlimited, marks_.ceiling_fill});
  auto source = sources.begin();
  for (const WorkerIndex newcomer : newcomers) {
    for (; source != sources.end() && wanting_ns(account(newcomer)) > share_ns(account(newcomer)) / 10; ++source) {
      const double gap_ns = account(*source).load.work_ns - account(newcomer).load.work_ns;
      const Load most{std::min(wanting_ns(account(newcomer)), gap_ns / 4), kUnlimited};
      const std::optional<Candidate> offer = market.best_offer(*source, most, newcomer);
      if (offer && offer->load.work_ns < 0.6 * gap_ns) market.accept(*offer);
    }
  }
}

}  // namespace

void revise(Plan& draft, const Aims& aims, std::span<const Transfer> unfinished, const Tuning& tuning) {
  if (std::ranges::all_of(draft.accounts(), [](const WorkerLoad& account) { return account.seat.leaving; })) return;
  Planner(draft, aims, tuning).plan(unfinished);
}

}  // namespace tickgrid
