#include "world/process.hpp"

#include <gtest/gtest.h>

namespace tickgrid::sim {
namespace {

/// Runs one job after another, each of which takes a second, and notes the clock when each ends and is reported.
class Stepper final : public StateMachine {
 public:
  Stepper(Process& process, std::vector<Instant>& readings) : process_(process), readings_(readings) { start_job(); }

  void handle(Instant now, Event event) override {
    if (!std::holds_alternative<JobDone>(event)) return;
    readings_.push_back(now);
    start_job();
  }
  Instant advance(Instant) override { return kNever; }

 private:
  void start_job() {
    effects_.start(serial_job("step", [this] {
      process_.spend(1s);
      return readings_.emplace_back(process_.stopwatch());
    }));
  }

  Process& process_;
  std::vector<Instant>& readings_;
};

TEST(Process, ASuspensionStopsTheClockDuringAJobButNeverTurnsItBack) {
  for (const auto& one_core : {std::optional<NetworkCosts>{}, std::optional(NetworkCosts{})}) {
    World world(1, {.one_core = one_core}, Timeline::Detail::none);
    Process process(world, "stepper", 0);
    std::vector<Instant> readings;
    process.start("stepper", std::make_unique<Stepper>(process, readings));
    for (int pause = 1; pause <= 30; ++pause) world.timeline.at(pause * 7300ms, [&] { process.pause(3s); });
    world.timeline.run_until(230s, [] { return false; });
    EXPECT_TRUE(std::ranges::is_sorted(readings));
    EXPECT_LT(readings.back() - readings.front(), 220s) << "the clock hardly ever stopped";
  }
}

}  // namespace
}  // namespace tickgrid::sim
