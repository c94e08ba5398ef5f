#include "protocol/gateway/timings.hpp"

#include <fmt/format.h>

#include <utility>

namespace tickgrid::protocol::gateway {
namespace {

constexpr std::size_t kHeldTicks = 256;
constexpr std::size_t kHeldSlowTicks = 64;
constexpr std::ptrdiff_t kTicksAround = 8;

/// A tick is slow if it comes half a period late. In a run that is unpaced or cannot keep the pace, it is slow if it is
/// late by twice the usual gap between ticks.
bool is_slow(Duration gap, Duration usual_gap, Duration period) {
  return gap > std::max<Duration>({period * 3 / 2, usual_gap > period * 5 / 4 ? usual_gap * 3 : 0ms, 50ms});
}

const WorkerTick* find_worker(const TickTiming& timing, WorkerId id) {
  const auto found = std::ranges::find(timing.workers, id, &WorkerTick::worker);
  return found == timing.workers.end() ? nullptr : &*found;
}

std::string explain_wait(const WorkerTick& worker, const TickTiming& before) {
  switch (worker.waited_for) {
    case WorkerTick::Wait::nothing:
      return "with nothing to wait for, so it was behind already or was not being run";
    case WorkerTick::Wait::seal:
      return "waiting for the leader to seal the next tick";
    case WorkerTick::Wait::inputs:
      return "waiting for live inputs to be added to its model";
    case WorkerTick::Wait::replica:
      return "with no room to keep more frames until earlier ticks were logged";
    case WorkerTick::Wait::neighbour:
      break;
  }
  std::string wait = fmt::format("waiting for worker {}'s messages of tick {}", raw(worker.neighbour), before.tick);
  const WorkerTick* neighbour = find_worker(before, worker.neighbour);
  if (!neighbour) return wait;
  return fmt::format("{}, on which that had worked for {:.0f} ms", wait, in_ms(neighbour->busy));
}

/// Blames the longest of three times: the last worker's wait, its step, and its report's trip to the gateway.
std::string explain(const TickTiming& slow, const TickTiming& before, Duration period) {
  const WorkerTick& last = *std::ranges::max_element(slow.workers, {}, &WorkerTick::finished);
  const Duration stepping = last.finished - last.began;
  const Duration overdue = period > 0ms ? slow.gap - period + before.lateness : slow.gap;
  const Duration on_the_way = overdue - last.finished;
  if (on_the_way > std::max(last.began, stepping)) {
    const bool at_leader = period == 0ms || slow.lateness - last.finished > on_the_way / 2;
    const std::string wait =
        at_leader ? fmt::format("the leader was not being run, or was waiting for their reports; worker {}'s came last",
                                raw(slow.workers.back().worker))
                  : "the gateway was waiting for the leader's record";
    return fmt::format("all workers had finished {:.0f} ms earlier; {}", in_ms(on_the_way), wait);
  }
  if (last.began > stepping) {
    return fmt::format("all were waiting for worker {}, which began {:.0f} ms late, {}", raw(last.worker),
                       in_ms(last.began), explain_wait(last, before));
  }
  return fmt::format("all were waiting for worker {}, which took {:.0f} ms over {} cells; the median was {:.0f} ms",
                     raw(last.worker), in_ms(stepping), last.cells, in_ms(effort_of(slow.workers).median_busy));
}

}  // namespace

Effort effort_of(std::span<const WorkerTick> workers) {
  if (workers.empty()) return {};
  std::vector<Duration> busy;
  Duration sum{};
  for (const WorkerTick& worker : workers) sum += busy.emplace_back(worker.busy);
  const auto median = busy.begin() + std::ssize(busy) / 2;
  std::ranges::nth_element(busy, median);
  return {*std::max_element(median, busy.end()), sum / std::ssize(busy), *median, busy.size()};
}

std::optional<std::string> Timings::add(Instant now, Published published, Duration period) {
  const TickRecord& record = published.record;
  const auto before = latest();
  if (before && std::pair(record.generation, record.tick) <= std::pair(before->generation, before->tick)) return {};
  if (std::exchange(rested_, false) || (before && before->generation != record.generation)) recent_.clear();
  const Duration gap = recent_.empty() ? 0ms : now - before->arrived;
  recent_.push_back(std::make_shared<const TickTiming>(TickTiming{record.generation, record.tick, now, gap,
                                                                  published.lateness, std::move(published.workers),
                                                                  std::move(published.partners), published.reserve}));
  if (recent_.size() > kHeldTicks) recent_.pop_front();

  const bool slow = is_slow(gap, usual_gap_, period) && !recent_.back()->workers.empty();
  usual_gap_ += (std::min(gap, 4 * usual_gap_ + 10ms) - usual_gap_) / 8;
  if (!slow) return {};
  ++slow_count_;
  slow_.push_back({explain(*recent_.back(), *before, period), around(record.tick)});
  if (slow_.size() > kHeldSlowTicks) slow_.pop_front();
  return fmt::format("tick {} came after {:.0f} ms: {}", record.tick, in_ms(gap), slow_.back().why);
}

std::shared_ptr<const TickTiming> Timings::of(Generation generation, Tick tick) const {
  const auto found = std::ranges::lower_bound(recent_, tick, {}, &TickTiming::tick);
  return found != recent_.end() && (*found)->tick == tick && (*found)->generation == generation ? *found : nullptr;
}

TickTimings Timings::around(Tick tick) const {
  const auto at = std::ranges::find(recent_, tick, &TickTiming::tick);
  if (at != recent_.end()) {
    return {at - std::min(at - recent_.begin(), kTicksAround), at + std::min(recent_.end() - at, kTicksAround + 1)};
  }
  const auto slow = std::ranges::find(slow_, tick, [](const SlowTick& one) { return one.timings.back()->tick; });
  return slow == slow_.end() ? TickTimings{} : slow->timings;
}

}  // namespace tickgrid::protocol::gateway
