#include "protocol/coordinator/ticks/starved.hpp"

#include <gmock/gmock.h>

namespace tickgrid::protocol {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

/// The first workers have these ratios, and the others `usual`.
std::vector<u32> starved(u32 machines, const std::vector<double>& ratios, double usual = 0.1, double kept_busy = 4,
                         u32 workers_on_each = 1) {
  std::vector<WorkerHeartbeat> heartbeats(std::size_t{machines} * workers_on_each);
  std::vector<const WorkerHeartbeat*> all;
  for (u32 id = 0; id < heartbeats.size(); ++id) {
    heartbeats[id].member = {.id = WorkerId{id}, .machine = std::to_string(id / workers_on_each)};
    heartbeats[id].steal_ratio = id < ratios.size() ? ratios[id] : usual;
    all.push_back(&heartbeats[id]);
  }
  std::vector<u32> ids;
  for (const WorkerId worker : starved_workers(all, kept_busy)) ids.push_back(raw(worker));
  return ids;
}

TEST(Starved, AreThoseWhoseHostsTakeMuchAndFarMoreThanMost) {
  EXPECT_THAT(starved(40, {0.5, 1.0, 0.2, 2.0}), ElementsAre(1, 3));
  EXPECT_THAT(starved(40, {0.5, 1.0, 0.2, 2.0}, 0.5), ElementsAre(3));
  EXPECT_THAT(starved(40, {}, 2.0), IsEmpty());
}

TEST(Starved, AreAQuarterAtMostAndTheWorstFirst) {
  EXPECT_THAT(starved(32, {1, 1, 2, 2, 2, 2, 2, 2, 2, 2, 1}), ElementsAre(2, 3, 4, 5, 6, 7, 8, 9));
}

TEST(Starved, AreUsedAfterAllIfTheLoadNeedsThem) {
  EXPECT_THAT(starved(40, {1, 3, 2}, 0.1, 14), SizeIs(3));
  EXPECT_THAT(starved(40, {1, 3, 2}, 0.1, 15.5), ElementsAre(1));
  EXPECT_THAT(starved(40, {1, 3, 2}, 0.1, 16), IsEmpty());
}

TEST(Starved, AreNoneOfAFewMachines) { EXPECT_THAT(starved(31, {2, 2}, 0.1, 4, 2), IsEmpty()); }

}  // namespace
}  // namespace tickgrid::protocol
