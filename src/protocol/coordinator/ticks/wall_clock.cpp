#include "protocol/coordinator/ticks/wall_clock.hpp"

#include <ranges>

namespace tickgrid::protocol {
namespace {

/// The others' readings are late by their transit. So this machine's own counts if it is as close to theirs as this.
constexpr Duration kMostDisagreement = 500ms;

}  // namespace

void WallClock::read(Instant now, const CoordinatorOptions& options, const FailureDetector& detector) {
  if (!options.first_due) return;
  const Duration own = options.wall_time(now);
  std::map<std::string_view, Duration> by_machine{{options.machine, own}};
  const auto hear = [&](std::string_view machine, const auto& heard) {
    if (!heard.heartbeat.wall_time) return;
    const Duration time = *heard.heartbeat.wall_time + (now - heard.heartbeat_at);
    Duration& known = by_machine.try_emplace(machine, time).first->second;
    known = std::min(known, time);
  };
  for (const auto& [id, heard] : detector.workers()) hear(heard.heartbeat.member.machine, heard);
  for (const auto& [id, heard] : detector.stores()) hear(heard.heartbeat.location.machine, heard);
  const auto has_gone = [&](const auto& machine) {
    return !by_machine.contains(machine.first) && std::ranges::count(options.machines, machine.first) == 0;
  };
  if (by_machine.size() > 1) std::erase_if(epochs_, has_gone);
  for (const auto& [machine, time] : by_machine) epochs_[std::string(machine)] = now - time;
  std::vector<Duration> times;
  for (const Instant epoch : epochs_ | std::views::values) times.push_back(now - epoch);
  const auto median = times.begin() + (std::ssize(times) - 1) / 2;
  std::ranges::nth_element(times, median);
  const Duration since = (std::chrono::abs(own - *median) <= kMostDisagreement ? own : *median) - *options.first_due;
  first_due_ = now - since;
  tick_ = since < Duration{} ? kNoTick : since / options.period;
}

}  // namespace tickgrid::protocol
