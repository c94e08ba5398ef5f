#include <gmock/gmock.h>
#include <sys/resource.h>

#include "tickgrid/settings.hpp"
#include "unit/host/harness.hpp"

namespace tickgrid::runtime {
namespace {

using Kind = protocol::DiskRequest::Kind;
using testing::ElementsAre;

protocol::DiskResult ask(TestHost& store, Kind kind, const std::string& file, const Bytes& bytes = {}) {
  store.act([=](protocol::Effects& effects) { effects.disk_requests.push_back({0, kind, file, bytes}); });
  return store.next<protocol::DiskResult>();
}

TEST(Disk, FilesOfEverySizeComeBackAsTheyWereWritten) {
  const TemporaryFolder folder;
  TestHost store({.folder = folder.path() / "not" / "there yet"});
  for (const std::size_t size : {4 * MiB + 48, MiB, 4 * KiB + 1, 4 * KiB, 4 * KiB - 1, u64{1}, u64{0}}) {
    EXPECT_EQ(ask(store, Kind::write, "file", patterned(size, size)).error, "");
    EXPECT_TRUE(ask(store, Kind::read, "file").bytes.text() == patterned(size, size).text()) << size;
  }
  EXPECT_THAT(store.host().files(), ElementsAre("file"));
  EXPECT_EQ(ask(store, Kind::remove, "file").error, "");
  EXPECT_TRUE(ask(store, Kind::read, "file").not_found);
  EXPECT_EQ(ask(store, Kind::remove, "file").error, "");
}

TEST(Disk, BytesThatStartOnAPageComeBackAsTheyWereWritten) {
  const TemporaryFolder folder;
  TestHost store({.folder = folder.path()});
  const Bytes pages = Bytes::copy_of(patterned(10 * MiB, 1).span());
  ASSERT_EQ(reinterpret_cast<std::uintptr_t>(pages.data()) % kHugePageBytes, 0);
  for (const std::size_t size : {10 * MiB, 10 * MiB - 1, 4 * MiB + 1, 4 * MiB - 4 * KiB, MiB + 48, 4 * KiB + 1}) {
    EXPECT_EQ(ask(store, Kind::write, "file", pages.slice(0, size)).error, "");
    EXPECT_TRUE(ask(store, Kind::read, "file").bytes.text() == pages.slice(0, size).text()) << size;
  }
}

TEST(Disk, EveryReadGoesToTheDisk) {
  const TemporaryFolder folder;
  TestHost store({.folder = folder.path()});
  ASSERT_EQ(ask(store, Kind::write, "file", patterned(MiB, 1)).error, "");
  const auto blocks_for_a_read = [&] {
    rusage before{}, after{};
    ::getrusage(RUSAGE_SELF, &before);
    EXPECT_EQ(ask(store, Kind::read, "file").bytes.size(), MiB);
    ::getrusage(RUSAGE_SELF, &after);
    return u64(after.ru_inblock - before.ru_inblock);
  };
  if (blocks_for_a_read() < MiB / 512) GTEST_SKIP() << "the temporary folder is not on a disk";
  EXPECT_GE(blocks_for_a_read(), MiB / 512);
}

TEST(Disk, AFileIsNotAbsentBecauseItsFolderIsAway) {
  const TemporaryFolder folder;
  TestHost store({.folder = folder.path() / "mounted"});
  ASSERT_EQ(ask(store, Kind::write, "file", patterned(10, 1)).error, "");
  std::filesystem::rename(folder.path() / "mounted", folder.path() / "away");
  std::filesystem::create_directory(folder.path() / "mounted");
  const protocol::DiskResult result = ask(store, Kind::read, "file");
  EXPECT_NE(result.error, "");
  EXPECT_FALSE(result.not_found);
}

TEST(Disk, RequestsOnOneFileKeepTheirOrder) {
  const TemporaryFolder folder;
  TestHost store({.folder = folder.path()});
  constexpr u64 kRounds = 30;
  store.act([](protocol::Effects& effects) {
    for (u64 round = 1; round <= kRounds; ++round) {
      const std::string file = std::to_string(round % 3);
      effects.disk_requests.push_back({0, Kind::write, file, patterned(5000, round)});
      effects.disk_requests.push_back({round, Kind::read, file});
      effects.disk_requests.push_back({0, Kind::remove, file});
    }
  });
  for (u64 i = 0; i < 3 * kRounds; ++i) {
    const auto result = store.next<protocol::DiskResult>();
    EXPECT_EQ(result.error, "");
    EXPECT_TRUE(result.id == 0 || result.bytes.text() == patterned(5000, result.id).text()) << result.id;
  }
  EXPECT_THAT(store.host().files(), ElementsAre());
}

TEST(Disk, AWriteThatFailsHalfwayLeavesTheOldContentsAndNothingElse) {
  const TemporaryFolder folder;
  TestHost store({.folder = folder.path()});
  ask(store, Kind::write, "file", Bytes::copy_of("old"));

  rlimit usual{};
  ::getrlimit(RLIMIT_FSIZE, &usual);
  const rlimit tight{2 * MiB, usual.rlim_max};
  ::setrlimit(RLIMIT_FSIZE, &tight);
  const protocol::DiskResult result = ask(store, Kind::write, "file", patterned(3 * MiB));
  ::setrlimit(RLIMIT_FSIZE, &usual);

  EXPECT_THAT(result.error, testing::HasSubstr("File too large"));
  EXPECT_EQ(ask(store, Kind::read, "file").bytes.text(), "old");
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(folder.path()), {}), 1);
}

TEST(Disk, StaysInsideItsFolder) {
  const TemporaryFolder folder;
  TestHost store({.folder = folder.path() / "inner"});
  for (const std::string& name : {std::string("../outside"), (folder.path() / "outside").string()}) {
    EXPECT_NE(ask(store, Kind::write, name).error, "");
  }
  EXPECT_FALSE(std::filesystem::exists(folder.path() / "outside"));
}

TEST(Disk, AFolderIsClearedOfPartialFilesAndServesOneProcess) {
  const TemporaryFolder folder;
  folder.add_file("whole", "yes");
  const auto partial = folder.add_file(".partial-0", "no");
  const host::Host host({.folder = folder.path()});
  EXPECT_THAT(host.files(), ElementsAre("whole"));
  EXPECT_FALSE(std::filesystem::exists(partial));
  EXPECT_THROW(host::Host({.folder = folder.path()}), UserError);
  EXPECT_THROW(host::Host({.folder = folder.path() / "whole"}), UserError);
}

}  // namespace
}  // namespace tickgrid::runtime
