#include "etcd/files/disk.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/mount.h>
#include <sys/stat.h>

#include <fstream>

#include "unit/host/harness.hpp"

namespace tickgrid::runtime {
namespace {

namespace fs = std::filesystem;

/// A member's folder on a file system of its own, whose disk is a file.
class EtcdOnItsOwnDisk : public testing::Test {
 protected:
  void SetUp() override {
    fs::create_directory(folder_);
    if (!hide_mounts() || !shell(fmt::format("truncate -s 16M {0} && mkfs.ext4 -q -b 4096 {0}", image_.string())) ||
        !mount())
      GTEST_SKIP() << "this needs root, mkfs.ext4 and a loop device";
    fs::create_directories(database_.parent_path());
    os::replace_file(database_, contents_, os::Durability::durable);
  }

  void TearDown() override { ::umount2(folder_.c_str(), MNT_DETACH); }

  /// Any process that makes a mount namespace copies the mounts that it sees, and its copy would outlast our power cut.
  static bool hide_mounts() {
    return ::unshare(CLONE_NEWNS) == 0 && ::mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) == 0;
  }

  // NOLINTNEXTLINE(cert-env33-c,concurrency-mt-unsafe)
  static bool shell(const std::string& command) { return std::system(command.c_str()) == 0; }
  bool mount() const { return shell(fmt::format("mount -o loop {} {}", image_.string(), folder_.string())); }

  TemporaryFolder root_;
  os::Path image_ = root_.path() / "image";
  os::Path folder_ = root_.path() / "etcd";
  os::Path database_ = folder_ / "member/snap/db";
  std::string contents_ = std::string(20 * KiB, 'x');
  etcd::EtcdDisk disk_{folder_};
};

TEST_F(EtcdOnItsOwnDisk, ACopyThatIsSetAsideSurvivesAPowerCut) {
  disk_.copy_data_aside();
  disk_.stamp(os::Durability::durable);
  constexpr unsigned long kShutDown = 0x8004587d;
  u32 without_flush = 2;
  ASSERT_EQ(::ioctl(os::open_to_read(folder_).get(), kShutDown, &without_flush), 0);
  ASSERT_EQ(::umount(folder_.c_str()), 0);
  ASSERT_TRUE(mount());
  EXPECT_TRUE(os::read_file(folder_ / "set-aside-1/snap/db") == contents_);
}

/// A member whose log has so many bytes, in a file that ends in zeros as etcd's do.
std::string write_log(const os::Path& folder, u64 bytes, u64 zeros) {
  const std::string log = std::string(bytes, 'x') + std::string(zeros, '\0');
  fs::create_directories(folder / "member/wal");
  os::replace_file(folder / "member/wal/0.wal", log, os::Durability::transient);
  return log;
}

TEST(EtcdCopies, TakeNoRoomForWhatEtcdHasOnlyAllocated) {
  const TemporaryFolder root;
  const etcd::EtcdDisk disk(root.path());
  const std::string log = write_log(root.path(), MiB + 1, 8 * MiB);
  disk.copy_data_aside();
  disk.set_data_aside();
  ASSERT_EQ(disk.copies().size(), 2);
  for (const os::Path& copy : disk.copies()) {
    struct stat status {};
    ASSERT_EQ(::stat((copy / "wal/0.wal").c_str(), &status), 0);
    EXPECT_LT(status.st_blocks * S_BLKSIZE, 3 * MiB);
    EXPECT_TRUE(os::read_file(copy / "wal/0.wal") == log);
  }
}

TEST(EtcdCopies, OfALargeFolderAreSurplusButForTheNewest) {
  const TemporaryFolder root;
  const etcd::EtcdDisk disk(root.path());
  write_log(root.path(), 1, 0);
  for (int copy = 0; copy < 3; ++copy) disk.copy_data_aside();
  EXPECT_TRUE(disk.surplus_copies().empty());
  const os::UniqueFd database(::creat((disk.copies().front() / "db").c_str(), 0600));
  ASSERT_EQ(::posix_fallocate(database.get(), 0, 257 * MiB), 0);
  EXPECT_EQ(disk.surplus_copies(), (std::vector{root.path() / "set-aside-2", root.path() / "set-aside-3"}));
}

TEST_F(EtcdOnItsOwnDisk, RotIsFoundBeneathADatabaseThatIsMapped) {
  const Bytes mapped = os::map_file(os::open_to_read(database_));
  EXPECT_EQ(disk_.find_rot(), "");
  std::fstream(image_)
      .seekp(std::streamoff(os::read_required_file(image_).find(contents_.substr(0, 4 * KiB))))
      .put('y');
  ASSERT_TRUE(os::read_file(database_) == contents_);
  EXPECT_NE(disk_.find_rot(), "");
}

TEST_F(EtcdOnItsOwnDisk, ASmallDiskHasNoRoomForANewMember) { EXPECT_FALSE(disk_.has_room_for_member(0)); }

}  // namespace
}  // namespace tickgrid::runtime
