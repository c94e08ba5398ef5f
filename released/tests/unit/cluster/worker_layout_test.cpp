#include "cluster/worker_layout.hpp"

#include <gmock/gmock.h>
#include <sched.h>

#include <thread>

#include "os/resources.hpp"

namespace tickgrid::cluster {
namespace {

using testing::ElementsAre;

constexpr u64 kAmple = 4096 * MiB;

TEST(WorkerLayout, ByDefaultEachNumaNodeHasAWorkerWithAThreadForEachCore) {
  const WorkerLayout layout = WorkerLayout::choose({.memory_bytes = kAmple}, 64, {0, 2});
  EXPECT_EQ(layout.describe(), "2 workers of 32 threads");
  EXPECT_EQ(layout.worker(1, {}, {}).numa_node, 2);
  EXPECT_EQ(WorkerLayout::choose({.memory_bytes = kAmple}, 5, {0}).worker(0, {}, {}).numa_node, std::nullopt);
}

TEST(WorkerLayout, WorkersThatDoNotDivideEvenlyAmongTheNodesAreNotBound) {
  const WorkerLayout layout = WorkerLayout::choose({3, std::nullopt, kAmple}, 64, {0, 1});
  EXPECT_EQ(layout.describe(), "3 workers of 21 threads");
  EXPECT_EQ(layout.worker(0, {}, {}).numa_node, std::nullopt);
}

TEST(WorkerLayout, LittleMemoryMeansFewerThreadsUnlessTheyAreAskedFor) {
  EXPECT_EQ(WorkerLayout::choose({.memory_bytes = 64 * MiB}, 32, {0}).threads, 1);
  EXPECT_EQ(WorkerLayout::choose({.memory_bytes = 256 * MiB}, 32, {0}).threads, 5);
  EXPECT_THROW(WorkerLayout::choose({1, 32, 256 * MiB}, 32, {0}), UserError);
}

TEST(NumaNodes, OnlyThoseWithOurCoresCountAndBindingKeepsToThem) {
  const Path sysfs = Path(testing::TempDir()) / ("numa-" + std::to_string(os::random_word()));
  const std::string own = std::to_string(::sched_getcpu());
  for (const auto& [name, cores] : std::map<std::string, std::string>{
           {"node0", "\n"}, {"node1", "2000-2003," + own + "\n"}, {"node12", "0-1023\n"}, {"power", "0-1023\n"}}) {
    os::replace_file(os::create_writable_folder(sysfs / name) / "cpulist", cores, os::Durability::transient);
  }
  EXPECT_THAT(os::usable_numa_nodes(sysfs), ElementsAre(1, 12));
  EXPECT_THAT(os::usable_numa_nodes(sysfs / "absent"), ElementsAre(0));
  std::thread([&] {
    EXPECT_THROW(os::bind_to_numa_node(0, sysfs), UserError);
    os::bind_to_numa_node(1, sysfs);
    EXPECT_EQ(os::usable_cores(), 1);
  }).join();
  std::filesystem::remove_all(sysfs);
}

}  // namespace
}  // namespace tickgrid::cluster
