#pragma once

#include "scenarios/watched_run.hpp"

namespace tickgrid::sim {

inline constexpr Duration kLongestWithoutSaving = 60s;

/// A cluster that has saved once. A rollback fails the test, unless it has been allowed.
class CappedRun : public WatchedRun {
 public:
  explicit CappedRun(Plan plan) : WatchedRun(std::move(plan)) {
    watch_sends([this](const Process&, const Send& send) {
      const auto* feed = std::get_if<LogUpdate>(&send.message);
      if (feed == nullptr) return;
      for (const SlowMachine& slow : feed->status.slow_machines) {
        named.insert(slow.machine);
        if (slow.share == 0) evicted.insert(slow.machine);
      }
    });
    world().on_log_event = [this, others = world().on_log_event](Process& process, const LogEvent& note) {
      others(process, note);
      ++events[note.event];
    };
    run_ticks(80);
  }

  void cap(NodeId node, double bytes_per_s) {
    checker().slow_nodes.insert(node);
    world().network.impair(node, {.bytes_per_s = bytes_per_s});
  }

  void allow_rollbacks() { plan().severity = Severity::rough; }

  bool saves_beyond(Tick tick, Duration limit = kLongestWithoutSaving) {
    const auto is_saved = [&] { return checker().state().saved_tick() > tick; };
    return world().timeline.run_until(now() + limit, is_saved);
  }

  /// Whether a tick that has not been sealed yet is saved in time.
  bool saves_soon() { return saves_beyond(std::ssize(ticks) + 10); }

  /// Every machine that has been in quarantine.
  std::set<std::string> named;
  std::set<std::string> evicted;
  std::map<std::string_view, int> events;
};

}  // namespace tickgrid::sim
