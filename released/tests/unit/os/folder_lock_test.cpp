#include <gtest/gtest.h>
#include <unistd.h>

#include <thread>

#include "os/files.hpp"
#include "tickgrid/settings.hpp"

namespace tickgrid::os {
namespace {

class FolderLockTest : public testing::Test {
 protected:
  void SetUp() override { std::filesystem::create_directory(folder_); }
  void TearDown() override { std::filesystem::remove_all(folder_); }
  FolderLock lock() const { return FolderLock(folder_); }

 private:
  Path folder_ = Path(testing::TempDir()) / ("folder-lock-" + std::to_string(::getpid()));
};

TEST_F(FolderLockTest, IsRefusedSoonWhileItsOwnerLives) {
  const FolderLock owner = lock();
  const auto began = std::chrono::steady_clock::now();
  EXPECT_THROW(lock(), UserError);
  EXPECT_LT(std::chrono::steady_clock::now() - began, 15s);
}

TEST_F(FolderLockTest, WaitsLongerForTheChildrenOfAnOwnerThatIsGone) {
  const int inherited = ::dup(lock().descriptor());
  const std::jthread slow_child([inherited] {
    std::this_thread::sleep_for(2500ms);
    ::close(inherited);
  });
  EXPECT_NO_THROW(lock());
}

}  // namespace
}  // namespace tickgrid::os
