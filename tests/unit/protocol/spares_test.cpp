#include "protocol/coordinator/spares.hpp"

#include <gmock/gmock.h>

namespace tickgrid {
namespace {

TEST(Spares, BytesTimeOrMemoryEachCallUpMoreWorkers) {
  const CoordinatorOptions paced;
  const u64 roomy = 4096 * MiB;
  EXPECT_EQ(workers_worth_using(paced, {.cost_ns = 1'000'000, .bytes = 100 * MiB}, roomy), paced.always_used_workers);
  EXPECT_GE(workers_worth_using(paced, {.bytes = 16'000 * MiB}, roomy), 400);
  EXPECT_GE(workers_worth_using(paced, {.cost_ns = 8'000'000'000}, roomy), 400);
  EXPECT_GE(workers_worth_using(paced, {.bytes = 800 * MiB}, 8 * MiB), 400);
  EXPECT_EQ(workers_worth_using({.period = {}}, {}, roomy), SIZE_MAX);
}

TEST(Spares, NoneIsKeptIfTheOperatorAsksForAllWorkers) {
  EXPECT_EQ(workers_worth_using({.use_all_workers = true}, {.cost_ns = 1, .bytes = 1}, 4096 * MiB), SIZE_MAX);
}

TEST(Spares, EveryMachineGivesOneWorkerBeforeAnyGivesTwo) {
  const auto on = [](u32 id, const char* machine) { return Member{.id = WorkerId{id}, .machine = machine}; };
  const Roster called = choose_spares({on(1, "a"), on(2, "b"), on(3, "b"), on(4, "c")}, {on(0, "a")}, 2);
  EXPECT_THAT(called,
              testing::ElementsAre(testing::Field(&Member::id, WorkerId{2}), testing::Field(&Member::id, WorkerId{4})));
}

}  // namespace
}  // namespace tickgrid
