// A branch whose log etcd loses before the stores have witnessed its founding.
#include <gmock/gmock.h>

#include "branch_plan.hpp"
#include "checkers/promise.hpp"
#include "scenarios/watched_run.hpp"

namespace tickgrid::sim {
namespace {

constexpr Tick kSnapshotTick = 10;

Plan branch_with_an_input() {
  Plan plan = steady_plan(2, 4);
  const std::string spot = R"({"spot": {"rounds": 1, "keys": [[0, 5000, 5000, 20, 0]]}})";
  branch_from(plan, kSnapshotTick, {{.tick = 3, .json = spot}});
  return plan;
}

class LostFounding : public testing::Test {
 protected:
  void SetUp() override {
    run_.plan().severity = Severity::log_loss;
    const LogCopy contents = run_.world().etcd.contents();
    const LogChecker log = run_.checker().remember();
    const auto is_on_the_stores = [&] {
      const RunState& state = run_.checker().state();
      return state.metadata().is_founded && run_.cluster().witnessed_beyond(LogIndex{}).size() >= kQuorum;
    };
    ASSERT_TRUE(run_.world().timeline.run_until(30s, is_on_the_stores));
    ASSERT_THAT(run_.checker().state().witnessed_inputs(), testing::IsEmpty());
    for (Post& post : run_.cluster().posts()) post.process.kill(false);
    run_.world().etcd.turn_back(contents);
    run_.checker().turn_back(log, run_.cluster().witnessed_beyond(LogIndex{}));
    ASSERT_TRUE(run_.world().timeline.run_until(60s, [&] { return run_.checker().alarmed(); }));
  }

  WatchedRun run_{branch_with_an_input()};
};

TEST_F(LostFounding, LeavesTheSnapshotsTickThatOfItsInputs) { EXPECT_NO_THROW(run_.checker().conclude()); }

TEST_F(LostFounding, ExcusesNoWrongAnswerFromThatTick) {
  run_.checker().truth().claim_cells(kSnapshotTick, {{4900, 4900, 200, 200}, 1}, {});
  EXPECT_THAT([&] { run_.checker().conclude(); }, testing::ThrowsMessage<Broken>(testing::HasSubstr("whole-answer")));
}

}  // namespace
}  // namespace tickgrid::sim
