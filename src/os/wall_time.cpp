#include "os/wall_time.hpp"

#include <ctime>

namespace tickgrid::os {
namespace {

Duration time_by(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace

WallTime::Reading WallTime::read() { return {time_by(CLOCK_REALTIME), time_by(CLOCK_BOOTTIME)}; }

Duration WallTime::believe(Reading reading) {
  const Duration booted = reading.real - reading.since_boot;
  const auto is_near = [&](Duration other) { return std::chrono::abs(booted - other) < kLargeStep; };
  if (!doubted_ || !is_near(doubted_->booted)) doubted_ = {booted, reading.since_boot};
  if (is_near(booted_) || reading.since_boot - doubted_->since_boot >= kBelieveStepAfter) booted_ = booted;
  return booted_ + reading.since_boot;
}

/// The clocks are read in such an order that a stall between them can only make the time too early.
Duration WallTime::operator()(Instant when) {
  const Duration time = believe(read());
  return time - (std::chrono::steady_clock::now() - when);
}

}  // namespace tickgrid::os
