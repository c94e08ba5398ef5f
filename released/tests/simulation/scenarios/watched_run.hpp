#pragma once

#include <cstdlib>

#include "simulation.hpp"

namespace tickgrid::sim {

/// TICKGRID_TRACE=events or TICKGRID_TRACE=messages prints a scenario's transcript, as `simulate --replay` does a
/// seed's.
inline Timeline::Detail detail_asked_for() {
  const char* asked = std::getenv("TICKGRID_TRACE");
  if (asked == nullptr) return Timeline::Detail::none;
  return std::string_view(asked) == "messages" ? Timeline::Detail::messages : Timeline::Detail::log_events;
}

/// TICKGRID_SEED tries another, which shows how much margin the system has.
inline u64 seed_asked_for() {
  const char* other = std::getenv("TICKGRID_SEED");
  return other != nullptr ? std::stoull(other) : 1;
}

/// ctest runs each scenario as it is written, and again with TICKGRID_REBUILDS set.
inline Plan with_recovery_asked_for(Plan plan) {
  if (std::getenv("TICKGRID_REBUILDS") != nullptr) plan.run.recovery = RecoveryMode::rebuild;
  return plan;
}

/// A simulated cluster under all the checkers, and the ticks that its leader publishes. Ticks may be late, since the
/// test judges that for itself.
class WatchedRun {
 public:
  struct PublishedTick {
    Duration at{};
    Duration lag{};
    Epoch epoch{};
    Tick saved_tick = kNoTick;
    std::size_t workers = 0;
  };

  explicit WatchedRun(Plan plan, u64 seed = seed_asked_for())
      : simulation_(with_recovery_asked_for(std::move(plan)), seed, detail_asked_for()) {
    simulation_.checker().ticks_may_be_late = true;
    watch_sends([this](const Process&, const Send& send) {
      const auto* tick = std::get_if<Published>(&send.message);
      if (tick == nullptr) return;
      ticks.push_back({now(), tick->lateness, tick->record.epoch, tick->record.saved_tick, tick->workers.size()});
    });
  }

  Plan& plan() { return simulation_.plan(); }
  Checker& checker() { return simulation_.checker(); }
  World& world() { return simulation_.world(); }
  Cluster& cluster() { return simulation_.cluster(); }
  Client& client() { return simulation_.client(); }
  Duration now() { return world().timeline.now(); }

  void watch_sends(std::function<void(const Process&, const Send&)> watch) {
    world().on_send = [watch = std::move(watch), others = world().on_send](Process& process, const Send& send) {
      others(process, send);
      watch(process, send);
    };
  }

  /// Runs until so many more ticks are published, and returns the longest gap before any of them, in milliseconds.
  double run_ticks(std::size_t count) {
    double worst_gap_ms = 0;
    for (; count > 0; --count) {
      const std::size_t before = ticks.size();
      ensure(world().timeline.run_until(now() + 60s, [&] { return ticks.size() > before; }), "the run is stuck");
      if (before > 0) worst_gap_ms = std::max(worst_gap_ms, in_ms(ticks[before].at - ticks[before - 1].at));
    }
    return worst_gap_ms;
  }

  std::vector<PublishedTick> ticks;

 private:
  Simulation simulation_;
};

}  // namespace tickgrid::sim
