#include "trial.hpp"

#include <cmath>
#include <ctime>
#include <deque>
#include <numeric>
#include <set>
#include <utility>

#include "network.hpp"
#include "partition/neighbours.hpp"
#include "partition/seats.hpp"
#include "processor.hpp"
#include "protocol/memory/margins.hpp"

namespace tickgrid::balancing {
namespace {

constexpr double kMessageNs = 15;
constexpr double kMessageBytes = 7;
/// Only one tile in this many throws embers, all of them to one place.
constexpr double kEmberSampling = 4;
/// A worker's id is its seat.
constexpr SeatPlan kSeats;
constexpr u32 kFirstWorkers = 8;

double processor_ms() { return 1000.0 * static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

struct Worker {
  Processor processor;
  std::vector<RangeLoad> tiles;
};

struct PendingPlan {
  MovePlan plan;
  Tick ready_at = 0;
  std::vector<Move> moves_since;
};

class Trial {
 public:
  Trial(const Fire& fire, const Conditions& conditions)
      : fire_(fire),
        conditions_(conditions),
        dice_(conditions.seed),
        balancer_(fire.reach, conditions.tuning),
        network_(conditions) {
    scale(conditions.enough_ms > 0 ? std::min(conditions.workers, kFirstWorkers) : conditions.workers);
    std::vector<OwnedLoad> pieces;
    for (const RangeLoad& piece : fire.activations_at(0)) pieces.push_back({piece});
    table_ = cut(pieces, capacities_);
    balancer_.assume(fire.activations_at(0));
  }

  Outcome run() && {
    for (Tick tick = 0; tick < fire_.ticks; ++tick) {
      TickOutcome& outcome = outcome_.ticks.emplace_back();
      if (conditions_.scaling.contains(tick)) scale(conditions_.scaling.at(tick));
      if (conditions_.enough_ms > 0) call_spares(tick);
      if (tick > 0 && conditions_.recut_every == 0) seal(tick, outcome);
      if (tick > 0 && conditions_.recut_every > 0 && tick % conditions_.recut_every == 0) recut(outcome);
      if (outcome.workers_needed > 0) break;
      step(tick);
      measure(tick, outcome);
      if (conditions_.recut_every == 0 && tick % conditions_.sample_every == 0) samples_.push_back(take_sample(tick));
      if (tick % 25 == 24) count_neighbours();
    }
    outcome_.neighbours /= std::max(neighbour_counts_, 1.0);
    outcome_.neighbouring_groups /= std::max(neighbour_counts_, 1.0);
    outcome_.packets /= std::max(neighbour_counts_, 1.0);
    outcome_.neighbour_search_us /= std::max(neighbour_counts_, 1.0);
    outcome_.cross_worker_messages = outcome_.cross_worker_share * kEmberSampling * fire_.embers_per_tile /
                                     conditions_.workers / static_cast<double>(outcome_.ticks.size());
    outcome_.cross_worker_share /= std::max(embers_, 1.0);
    return std::move(outcome_);
  }

 private:
  void scale(u32 workers) {
    while (workers_.size() < workers) {
      const auto id = static_cast<u32>(workers_.size());
      const double slowness = std::pow(conditions_.speed_spread, dice_.uniform() - 0.5);
      workers_.push_back({Processor(slowness, conditions_.uncontended_speed, conditions_.theft, dice_)});
      if (conditions_.shared_hosts != 0) workers_.back().processor.share_host(u64{conditions_.seed} << 32 | id);
      const bool has_machine = conditions_.theft > 0 || conditions_.shared_hosts != 0;
      capacities_.push_back({ShardId{id}, has_machine ? id : id / 4, conditions_.capacity_bytes,
                             conditions_.slice_bytes, false, conditions_.threads});
      if (conditions_.seated != 0) capacities_.back().seat = id;
    }
    for (WorkerCapacity& capacity : capacities_) capacity.leaving = raw(capacity.id) >= workers;
  }

  void call_spares(Tick tick) {
    const double work_ms = static_cast<double>(plan_.expected_load(tick).cost_ns) / 1e6 / conditions_.threads;
    const u32 worth = std::min(static_cast<u32>(work_ms / conditions_.enough_ms) + 1, conditions_.workers);
    if (worth > workers_.size()) scale(worth);
  }

  /// As in a leader, one plan is made at a time, and a tick with activations waits for a plan of its own.
  void replan(const Situation& situation, std::span<const RangeLoad> activations) {
    const Tick tick = situation.tick;
    if (next_plan_ && (tick >= next_plan_->ready_at || !activations.empty())) {
      plan_ = std::move(next_plan_->plan);
      plan_.catch_up(tick, table_, next_plan_->moves_since);
      next_plan_.reset();
    }
    if (next_plan_) return;
    std::optional<LoadSample> sample;
    for (; !samples_.empty() && samples_.front().tick + conditions_.sample_age <= tick; samples_.pop_front())
      sample = std::move(samples_.front());
    if (sample) balancer_.observe(*sample);
    balancer_.activate(tick, activations);
    MovePlan plan = balancer_.plan(situation, plan_);
    if (sample && activations.empty() && conditions_.planning_ticks > 0) {
      next_plan_ = {std::move(plan), tick + conditions_.planning_ticks};
    } else {
      plan_ = std::move(plan);
    }
  }

  void seal(Tick tick, TickOutcome& outcome) {
    const std::vector<RangeLoad> activations = fire_.activations_at(tick);
    if (conditions_.link_mbit_s > 0) {
      for (WorkerCapacity& worker : capacities_)
        worker.slice_bytes =
            network_.budgets().of({.id = protocol::WorkerId{raw(worker.id)}, .threads = worker.threads});
    }
    const Situation situation{tick,
                              table_,
                              capacities_,
                              {conditions_.budget_ns, conditions_.sliced, conditions_.balance,
                               static_cast<u64>(network_.budgets().shipping_time().count())}};
    const double start_ms = processor_ms();
    if (conditions_.repartition_every > 0 && tick % conditions_.repartition_every == 0) balancer_.request_repartition();
    replan(situation, activations);
    outcome.workers_needed = plan_.memory_fit(tick, capacities_).workers_needed(protocol::kAdvisedFullness);
    if (outcome.workers_needed > 0) return;
    const std::vector<Move> moves = plan_.take_moves(situation);
    outcome.planning_ms = processor_ms() - start_ms;
    if (next_plan_) next_plan_->moves_since.insert(next_plan_->moves_since.end(), moves.begin(), moves.end());

    outcome.moves = moves.size();
    std::map<std::pair<ShardId, Side>, double> links;
    for (const Move& move : moves) {
      const auto place = [&](TileKey key) {
        return std::ranges::lower_bound(tiles_, Range{key, 0}, {}, &RangeLoad::range);
      };
      const auto bytes = static_cast<double>((place(move.range.end) - place(move.range.from)) * fire_.tile_bytes);
      outcome.moved_bytes[move.reason] += bytes;
      if (kSeats.hops_between(raw(move.source), raw(move.target)) > 1) outcome_.unlinked_bytes += bytes;
      for (const ShardId end : {move.source, move.target}) workers_[raw(end)].processor.ship(bytes);
      const auto work_ns = static_cast<double>(total_of({place(move.range.from), place(move.range.end)}).cost_ns);
      if (bytes > 0) shipments_.push_back({move.source, move.target, bytes, work_ns});
      outcome.busiest_link_bytes = std::max({outcome.busiest_link_bytes, links[{move.source, Side::out}] += bytes,
                                             links[{move.target, Side::in}] += bytes});
    }
    if (!moves.empty()) table_ = table_.after(moves);
    std::erase_if(capacities_, [&](const WorkerCapacity& capacity) {
      return capacity.leaving && table_.ranges_of(capacity.id).empty();
    });
  }

  void recut(TickOutcome& outcome) {
    std::vector<OwnedLoad> tiles;
    for (const Worker& worker : workers_) {
      for (const RangeLoad& tile : worker.tiles) tiles.push_back({tile});
    }
    std::ranges::sort(tiles, {}, [](const OwnedLoad& tile) { return tile.load.range; });
    const Table before = std::exchange(table_, cut(tiles, capacities_));
    for (const RangeLoad& tile : tiles_) {
      if (before.owner_of(tile.range.from) == table_.owner_of(tile.range.from)) continue;
      outcome.moved_bytes[MoveReason::time] += static_cast<double>(tile.bytes);
    }
    outcome.moves = table_.rows.size();
  }

  void throw_embers(TileKey key, Worker& sender) {
    sender.processor.handle_messages(kMessageNs * fire_.embers_per_tile);
    if (dice_.uniform() * kEmberSampling > 1) return;
    const auto fly = [&](u32 from) {
      return static_cast<u32>(from + kTileSide * dice_.uniform() + fire_.reach * (2 * dice_.uniform() - 1));
    };
    const Point origin = grid::origin_of(key);
    Worker& receiver = workers_[raw(table_.owner_of(grid::key_of({fly(origin.x), fly(origin.y)})))];
    receiver.processor.handle_messages(kMessageNs * fire_.embers_per_tile * kEmberSampling);
    embers_ += 1;
    if (&receiver == &sender) return;
    outcome_.cross_worker_share += 1;
    for (Worker* end : {&sender, &receiver})
      end->processor.carry(kMessageBytes * fire_.embers_per_tile * kEmberSampling);
  }

  void step(Tick tick) {
    const std::vector<RangeLoad> old_tiles = std::exchange(tiles_, fire_.tiles_at(tick));
    const std::vector<TileTimes> old_times = std::exchange(times_, {});
    const auto coming = fire_.gale.is_foreseen_in(tick) ? fire_.tiles_at(tick, true) : std::vector<RangeLoad>{};
    for (Worker& worker : workers_) worker.tiles.clear();
    std::size_t row = 0;
    std::size_t old = 0;
    for (const auto& [range, work_ns, bytes] : tiles_) {
      while (table_.range_of(row).end <= range.from) ++row;
      while (old < old_tiles.size() && old_tiles[old].range < range) ++old;
      const bool lives_on = old < old_tiles.size() && old_tiles[old].range == range;
      TileTimes& times = times_.emplace_back(lives_on && work_ns > 0 ? old_times[old] : TileTimes{});
      Worker& worker = workers_[raw(table_.rows[row].worker)];
      if (work_ns > 0) {
        throw_embers(range.from, worker);
        worker.processor.step(static_cast<double>(work_ns), times, dice_);
      }
      const u64 expected_ns =
          coming.empty() || work_ns == 0 ? times.cost_ns : times.cost_ns * coming[times_.size() - 1].cost_ns / work_ns;
      worker.tiles.push_back({range, expected_ns, bytes});
    }
  }

  void measure(Tick tick, TickOutcome& outcome) {
    std::vector<double> times_ms;
    std::vector<double> times_by_id_ms(workers_.size());
    std::vector<double> held_bytes;
    for (const WorkerCapacity& capacity : capacities_) {
      Worker& worker = workers_[raw(capacity.id)];
      const Processor::Busy busy = worker.processor.end_tick(dice_);
      const double noisy_ms = busy.ns / 1e6 / capacity.threads;
      times_ms.push_back(busy.usual_ns / 1e6 / capacity.threads);
      times_by_id_ms[raw(capacity.id)] = noisy_ms;
      outcome.noisy_busiest_ms = std::max(outcome.noisy_busiest_ms, noisy_ms);
      outcome.tick_ms = std::max(outcome.tick_ms, noisy_ms + busy.wire_ns / 1e6);
      outcome.noisy_mean_ms += noisy_ms / static_cast<double>(capacities_.size());
      const auto bytes = static_cast<double>(worker.tiles.size() * fire_.tile_bytes);
      outcome.fullest = std::max(outcome.fullest, bytes / static_cast<double>(capacity.capacity_bytes));
      outcome.state_bytes += held_bytes.emplace_back(bytes);
      outcome.holders += !worker.tiles.empty();
    }
    if (conditions_.link_mbit_s > 0) outcome.shipping_ms = network_.carry(tick, shipments_, times_by_id_ms);
    shipments_.clear();
    std::ranges::sort(held_bytes);
    outcome.fullest_over_median = held_bytes.back() / std::max(held_bytes[held_bytes.size() / 2], 1.0);
    std::ranges::sort(times_ms);
    outcome.busiest_ms = times_ms.back();
    outcome.median_ms = times_ms[times_ms.size() / 2];
    outcome.mean_ms = std::reduce(times_ms.begin(), times_ms.end()) / static_cast<double>(times_ms.size());
    outcome.workers = static_cast<u32>(capacities_.size());
    outcome.ranges = table_.rows.size();
  }

  std::vector<Ranges> ranges_by_worker() const {
    std::vector<Ranges> ranges(workers_.size());
    for (std::size_t row = 0; row < table_.rows.size(); ++row) {
      ranges[raw(table_.rows[row].worker)].push_back(table_.range_of(row));
    }
    return ranges;
  }

  LoadSample take_sample(Tick tick) {
    const std::vector<Ranges> ranges = ranges_by_worker();
    LoadSample sample{tick + 1};
    for (const WorkerCapacity& capacity : capacities_) {
      const Worker& worker = workers_[raw(capacity.id)];
      sample.profiles.push_back(
          worker.processor.profile(capacity.id, profile_of(worker.tiles, ranges[raw(capacity.id)])));
    }
    return sample;
  }

  void count_neighbours() {
    const std::vector<Ranges> all_ranges = ranges_by_worker();
    const double start_ms = processor_ms();
    for (u32 id = 0; id < all_ranges.size(); ++id) {
      if (all_ranges[id].empty()) continue;
      const std::vector<ShardId> owners = owners_within_reach(table_, all_ranges[id], fire_.reach);
      const auto neighbours = static_cast<double>(owners.size() - 1);
      std::set<u32> groups;
      for (const ShardId owner : owners) groups.insert(kSeats.group_of(raw(owner)));
      const u32 first_seat = id - kSeats.place_of(id);
      outcome_.neighbouring_groups += static_cast<double>(groups.size() - 1);
      outcome_.packets +=
          double(groups.size() + std::min<std::size_t>(kSeats.group_size, workers_.size() - first_seat) - 2);
      outcome_.neighbours += neighbours;
      outcome_.most_neighbours = std::max(outcome_.most_neighbours, neighbours);
      neighbour_counts_ += 1;
    }
    outcome_.neighbour_search_us += 1000 * (processor_ms() - start_ms);
  }

  enum class Side : u8 { in, out };

  const Fire& fire_;
  const Conditions& conditions_;
  Dice dice_;
  Balancer balancer_;
  MovePlan plan_;
  std::optional<PendingPlan> next_plan_;
  Network network_;
  std::vector<Shipment> shipments_;  ///< of the current tick
  std::vector<Worker> workers_;      ///< by id
  std::vector<WorkerCapacity> capacities_;
  Table table_;
  std::vector<RangeLoad> tiles_;  ///< at their true costs
  std::vector<TileTimes> times_;
  std::deque<LoadSample> samples_;
  Outcome outcome_;
  double neighbour_counts_ = 0;
  double embers_ = 0;
};

}  // namespace

double Outcome::quantile(double share, const std::function<double(const TickOutcome&)>& value,
                         std::size_t first) const {
  std::vector<double> values;
  for (std::size_t tick = first; tick < ticks.size(); ++tick) values.push_back(value(ticks[tick]));
  if (values.empty()) return 0;
  std::ranges::sort(values);
  return values[static_cast<std::size_t>(share * static_cast<double>(values.size() - 1))];
}

double Outcome::moved_bytes(MoveReason reason) const {
  double bytes = 0;
  for (const TickOutcome& tick : ticks) bytes += tick.moved_bytes.contains(reason) ? tick.moved_bytes.at(reason) : 0;
  return bytes;
}

double Outcome::unforced_bytes() const {
  using enum MoveReason;
  return moved_bytes(join) + moved_bytes(time) + moved_bytes(memory) + moved_bytes(activation) + moved_bytes(merge);
}

Outcome run_trial(const Fire& fire, const Conditions& conditions) { return Trial(fire, conditions).run(); }

}  // namespace tickgrid::balancing
