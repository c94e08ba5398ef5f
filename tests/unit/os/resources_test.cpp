// The control groups are mocks, in a folder that stands for the root.
#include "os/resources.hpp"

#include <gtest/gtest.h>

#include <fstream>

#include "os/scratch_folder.hpp"

namespace tickgrid::os {
namespace {

class ControlGroups : public testing::Test {
 protected:
  void write(const Path& file, std::string_view text) const {
    std::filesystem::create_directories((root() / file).parent_path());
    std::ofstream(root() / file) << text << "\n";
  }
  Path root() const { return scratch_.path(); }

 private:
  ScratchFolder scratch_;
};

TEST_F(ControlGroups, TheLeastLimitOfVersion2Holds) {
  const u32 all_cores = usable_cores(root());
  write("proc/self/cgroup", "0::/pod/job");
  write("sys/fs/cgroup/pod/job/cpu.max", "max 100000");
  write("sys/fs/cgroup/pod/job/memory.max", "max");
  write("sys/fs/cgroup/pod/memory.max", "2000000");
  EXPECT_EQ(usable_cores(root()), all_cores);
  EXPECT_EQ(usable_memory_bytes(root()), 2'000'000);

  write("sys/fs/cgroup/pod/cpu.max", "150000 100000");
  write("sys/fs/cgroup/pod/job/memory.high", "1000000");
  write("sys/fs/cgroup/pod/job/memory.events", "low 0\noom 7\noom_kill 3\noom_group_kill 0");
  EXPECT_EQ(usable_cores(root()), 1);
  EXPECT_EQ(usable_memory_bytes(root()), 1'000'000);
  EXPECT_EQ(count_kills_for_memory(root()), 3);
}

/// A container has its own group mounted at the top, and is still told the host's path.
TEST_F(ControlGroups, Version1IsReadThoughItsControllersShareAMount) {
  const u32 all_cores = usable_cores(root());
  write("proc/self/cgroup", "5:cpuset:/\n4:memory:/docker/a:b\n2:cpuacct,cpu:/docker/a:b\n0::/");
  write("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "-1");
  write("sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000");
  EXPECT_EQ(usable_cores(root()), all_cores);

  write("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "100000");
  write("sys/fs/cgroup/memory/memory.limit_in_bytes", "2000000");
  write("sys/fs/cgroup/memory/memory.oom_control", "oom_kill_disable 0\nunder_oom 0\noom_kill 2");
  EXPECT_EQ(usable_cores(root()), 1);
  EXPECT_EQ(usable_memory_bytes(root()), 2'000'000);
  EXPECT_EQ(count_kills_for_memory(root()), 2);
}

}  // namespace
}  // namespace tickgrid::os
