#include "cluster/ending_file.hpp"

#include <gtest/gtest.h>

#include "os/resources.hpp"

namespace tickgrid::cluster {
namespace {

struct EndingFile : testing::Test {
  EndingFile() { std::filesystem::create_directory(folder); }
  ~EndingFile() override { std::filesystem::remove_all(folder); }

  /// Of an excuse that has this age. One that a stalled disk has let grow older is not judged.
  bool is_excused_by_one_aged(Duration age) const {
    while (true) {
      const auto began = std::chrono::file_clock::now();
      excuse_from_asking(file, true);
      if (age != 0s) {
        for (const Path& each : std::filesystem::directory_iterator(folder))
          std::filesystem::last_write_time(each, began - age);
      }
      const bool is_excused = is_excused_from_asking(file);
      if (std::chrono::file_clock::now() - began < 400ms) return is_excused;
    }
  }

  const Path folder = Path(testing::TempDir()) / std::to_string(os::random_word());
  const Path file = folder / "ending";
};

TEST_F(EndingFile, RolesAskOnlyWhileTheirNodeDoesNotKnow) {
  EXPECT_FALSE(is_excused_from_asking(file));
  EXPECT_TRUE(is_excused_by_one_aged(0s));
  excuse_from_asking(file, false);
  EXPECT_FALSE(is_excused_from_asking(file));
}

TEST_F(EndingFile, AnExcuseLapsesUnlessItIsRenewedEvenIfTheClockIsSetBack) {
  for (const Duration age : {3s, -3s}) {
    EXPECT_TRUE(is_excused_by_one_aged(0s));
    EXPECT_FALSE(is_excused_by_one_aged(age));
  }
}

TEST_F(EndingFile, RolesGoOnAskingUntilTheLeaderHasTakenItsWordBack) {
  EndingWriter write(file);
  write({.saved_tick = 7, .leavers = protocol::Ending::Leavers::all_and_saved});
  EXPECT_FALSE(is_excused_by_one_aged(0s));
  write({});
  EXPECT_TRUE(is_excused_by_one_aged(0s));
}

}  // namespace
}  // namespace tickgrid::cluster
