#pragma once

#include <gtest/gtest.h>

#include "scenarios/watched_run.hpp"

namespace tickgrid::sim {

inline constexpr Duration kForGood = 1h;

inline Plan rebuilding(Plan plan) {
  plan.run.recovery = RecoveryMode::rebuild;
  plan.run.use_all_workers = false;
  plan.run.always_used_workers = plan.workers;
  plan.etcd_members = 3;
  return plan;
}

class RebuildingRun : public WatchedRun {
 public:
  explicit RebuildingRun(Plan plan, std::size_t first_ticks = 20) : WatchedRun(std::move(plan)) {
    world().on_log_event = [this, others = world().on_log_event](Process& process, const LogEvent& logged) {
      others(process, logged);
      events[logged.event].push_back(logged.text);
      if (logged.event == "leading") leader = &process;
    };
    run_ticks(first_ticks);
  }

  const Schedule& schedule() { return checker().state().schedule(); }
  const Roster& roster() { return *schedule().newest().roster; }
  Post& stepping(std::size_t place) { return cluster().worker(roster().at(place).id); }
  std::size_t rebuilds() { return events["shard_rebuilt"].size(); }
  void pass(Duration length) {
    world().timeline.run_until(now() + length, [] { return false; });
  }
  void run_until(const std::function<bool()>& is_done) {
    ensure(world().timeline.run_until(now() + 60s, is_done), "the run is stuck");
  }
  void run_until_saved() {
    const Tick sealed = schedule().horizon();
    run_until([&] { return checker().state().saved_tick() > sealed; });
  }
  /// Its processes stop, and its kernel answers nothing.
  void silence(NodeId node, Duration length = kForGood) {
    world().network.stall_node(node, length);
    for (Post& post : cluster().posts())
      if (post.process.node() == node) post.process.pause(length);
  }
  /// Compares every tick with the reference's.
  void expect_right_ticks_without_rollback() {
    EXPECT_EQ(schedule().generation(), Generation{1});
    checker().conclude();
  }

  std::map<std::string_view, std::vector<std::string>> events;
  Process* leader = nullptr;
};

}  // namespace tickgrid::sim
