#include "world/stalling_host.hpp"

#include <sstream>

namespace tickgrid::sim {
namespace {

/// A stall is drawn from so many ticks, which is about how long a host stays in one mood.
constexpr u64 kNearbyTicks = 50;

}  // namespace

StallTrace StallTrace::read(std::istream& text) {
  StallTrace trace;
  for (std::string line; std::getline(text, line);) {
    std::vector<Duration>& delays = trace.machines.emplace_back();
    std::istringstream numbers(line);
    for (i64 ms = 0; numbers >> ms;) delays.emplace_back(std::chrono::milliseconds(ms));
    ensure(numbers.eof() && !delays.empty(), "a line of the trace is not a list of numbers");
  }
  ensure(!trace.machines.empty(), "the trace has no machine");
  return trace;
}

StallingHost::StallingHost(const StallTrace& trace, Random& random)
    : random_(random),
      delays_(random.pick_from(trace.machines)),
      first_tick_(random.below(delays_.size())),
      work_left_(random.between(Duration{}, StallTrace::kStep)) {}

Duration StallingHost::stalls_during(Duration work, Duration now) {
  Duration stalls{};
  for (work_left_ -= work; work_left_ < Duration{}; work_left_ += StallTrace::kStep) {
    const u64 tick = first_tick_ + u64(now / StallTrace::kTick) + random_.below(kNearbyTicks);
    stalls += std::max(delays_[tick % delays_.size()] - StallTrace::kOwnTraffic, Duration{});
  }
  return stalls;
}

}  // namespace tickgrid::sim
