#include "cluster/ending_file.hpp"

#include <gtest/gtest.h>

#include "os/resources.hpp"

namespace tickgrid::cluster {
namespace {

struct EndingFile : testing::Test {
  EndingFile() { std::filesystem::create_directory(folder); }
  ~EndingFile() override { std::filesystem::remove_all(folder); }

  const Path folder = Path(testing::TempDir()) / std::to_string(os::random_word());
  const Path file = folder / "ending";
};

TEST_F(EndingFile, RolesAskOnlyWhileTheirNodeDoesNotKnow) {
  EXPECT_FALSE(is_excused_from_asking(file));
  excuse_from_asking(file, true);
  EXPECT_TRUE(is_excused_from_asking(file));
  excuse_from_asking(file, false);
  EXPECT_FALSE(is_excused_from_asking(file));
}

TEST_F(EndingFile, AnExcuseLapsesUnlessItIsRenewedEvenIfTheClockIsSetBack) {
  for (const Duration age : {3s, -3s}) {
    excuse_from_asking(file, true);
    EXPECT_TRUE(is_excused_from_asking(file));
    for (const Path& each : std::filesystem::directory_iterator(folder))
      std::filesystem::last_write_time(each, std::chrono::file_clock::now() - age);
    EXPECT_FALSE(is_excused_from_asking(file));
  }
}

TEST_F(EndingFile, RolesGoOnAskingUntilTheLeaderHasTakenItsWordBack) {
  EndingWriter write(file);
  write({.saved_tick = 7, .leavers = protocol::Ending::Leavers::all_and_saved});
  excuse_from_asking(file, true);
  EXPECT_FALSE(is_excused_from_asking(file));
  write({});
  excuse_from_asking(file, true);
  EXPECT_TRUE(is_excused_from_asking(file));
}

}  // namespace
}  // namespace tickgrid::cluster
