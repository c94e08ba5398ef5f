// Whole simulated clusters in which every worker's link is about as full as it can be. All times are simulated.
#include <gmock/gmock.h>

#include "scenarios/watched_run.hpp"

namespace tickgrid::sim {
namespace {

class AllLinksFull : public testing::Test {
 protected:
  WatchedRun& start(const Plan& plan, double bytes_per_s) {
    run_.emplace(plan);
    // The stores are on the first nodes, whose links are fast.
    for (Post* worker : run_->cluster().posts_of(Role::worker)) {
      worker->retired = worker->id < plan.stores;
      if (!worker->retired) run_->world().network.impair(worker->process.node(), {.bytes_per_s = bytes_per_s});
    }
    run_->watch_sends([this](const Process&, const Send& send) {
      if (const auto* update = std::get_if<LogUpdate>(&send.message)) status = update->status;
      if (!age_at_first_warning && status.reason.text.ends_with("saving is far behind the ticks"))
        age_at_first_warning = saved_tick_age();
      if (const auto* tick = std::get_if<Published>(&send.message)) {
        all_cells = tick->record.summary.cells;
        most_cells = std::ranges::max(tick->workers, {}, &WorkerTick::cells).cells;
      }
    });
    return *run_;
  }

  Duration saved_tick_age() {
    return run_->now() - run_->ticks.at(std::max<Tick>(run_->ticks.back().saved_tick, 0)).at;
  }

  Status status;
  std::optional<Duration> age_at_first_warning;  ///< when the leader sent it
  u64 all_cells = 0;
  u64 most_cells = 0;  ///< of any worker

 private:
  std::optional<WatchedRun> run_;
};

TEST_F(AllLinksFull, ARunThatIsBehindAndKeepsMovingTilesGoesOnSavingAndSaysWhenThatIsSlow) {
  Plan plan = full_links_plan();
  plan.run.repartition_every = 1s;
  WatchedRun& run = start(plan, 2.5e6);
  run.run_ticks(1);
  Duration saved_at = run.now();
  while (run.now() < 75s) {
    const Tick saved_tick = run.ticks.back().saved_tick;
    run.run_ticks(1);
    if (run.ticks.back().saved_tick > saved_tick) saved_at = run.now();
    ASSERT_LT(in_ms(run.now() - saved_at), 40'000) << "the saved tick stands still";
    ASSERT_THAT(status.slow_machines, testing::IsEmpty());
  }
  EXPECT_NEAR(in_ms(age_at_first_warning.value_or(0s)), 30'000, 2000);
  EXPECT_GT(in_ms(run.ticks.back().lag), 1000) << "the links have room to spare";
}

/// The workers' processors differ by a factor of two, but their links are alike, and those set the pace.
TEST_F(AllLinksFull, AFastProcessorIsNotGivenMoreCellsThanItsLinkCanServe) {
  const Plan plan = full_links_plan();
  WatchedRun& run = start(plan, 6e6);
  for (Post* worker : run.cluster().posts_of(Role::worker))
    worker->process.slowest_step = plan.slowest_step / (worker->id % 4 == 0 ? 2 : 1);
  run.run_ticks(200);
  EXPECT_LT(double(most_cells), 1.3 * double(all_cells) / plan.run.expected_workers);
}

}  // namespace
}  // namespace tickgrid::sim
