#include "cluster/beginning_folder.hpp"

#include <gtest/gtest.h>

#include "os/scratch_folder.hpp"

namespace tickgrid::cluster {
namespace {

TEST(BeginningFolder, ACheckpointWithoutItsBuildIsOfAnUnknownOne) {
  const os::ScratchFolder run;
  const auto builds_with = [&](std::optional<protocol::Manifest> checkpoint) {
    write_beginning(run.path(), OfferedBeginning{{{}, std::move(checkpoint)}});
    return read_beginning(beginning_in(run.path())).founding.builds;
  };
  EXPECT_TRUE(builds_with(std::nullopt).empty());
  EXPECT_EQ(builds_with(protocol::Manifest{.tick = 9}).at(0).id, kUnknownBuild);
}

}  // namespace
}  // namespace tickgrid::cluster
