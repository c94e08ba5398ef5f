#include "protocol/worker/rebuilding/sent_log.hpp"

#include <gtest/gtest.h>

#include "base/pages.hpp"

namespace tickgrid::protocol {
namespace {

void step(SentLog& log, Tick tick) {
  log.begin(tick, std::make_shared<const partition::Table>(), {ShardId{1}});
  log.add({1, Bytes::copy_of(std::string(MiB, 'x'))});
  log.finish({});
}

TEST(SentLog, GivesUpItsOldestTicksAndSaysSo) {
  SentLog log(0);
  for (Tick tick = 0; tick < 10; ++tick) step(log, tick);
  log.forget_through(2);
  EXPECT_EQ(log.ticks().front().tick, 3);
  log.fit_into(5 * MiB);
  EXPECT_EQ(log.lacks_through(), 5);
  EXPECT_EQ(log.ticks().front().tick, 6);
  EXPECT_LE(log.bytes(), 5 * MiB);
}

TEST(SentLog, KeepsNoPartOfATickThatGaveWayInItsMidst) {
  SentLog log(0);
  log.begin(0, std::make_shared<const partition::Table>(), {});
  log.fit_into(0);
  log.add({1, Bytes::copy_of("late")});
  log.finish({});
  EXPECT_EQ(log.bytes(), 0);
  step(log, 1);
  EXPECT_EQ(log.lacks_through(), 0);
  EXPECT_EQ(log.ticks().size(), 1);
}

TEST(SentLog, HasAnArenaOnlyForMuchTrafficAndMuchRoom) {
  SentLog log(0);
  const auto has_arena_in = [&](Tick tick, u64 room_bytes) {
    log.fit_into(room_bytes);
    step(log, tick);
    return log.arena() != nullptr;
  };
  EXPECT_FALSE(has_arena_in(0, 1024 * MiB)) << "it has sent nothing yet";
  EXPECT_TRUE(has_arena_in(1, 1024 * MiB));
  EXPECT_GT(log.warm_bytes(), log.bytes());
  EXPECT_FALSE(has_arena_in(2, 16 * MiB));
  log.forget_through(3);
  EXPECT_FALSE(has_arena_in(3, 1024 * MiB)) << "this tick is not logged";
  EXPECT_EQ(log.warm_bytes(), 0);
}

TEST(SentLog, CountsTheArenasPagesAndGivesThemBackForTheNextTicks) {
  SentLog log(0);
  log.fit_into(1024 * MiB);
  step(log, 0);
  const auto text_of = [](Tick tick) { return std::string(300 * KiB + 4 * tick, char('a' + tick % 26)); };
  release_spare_pages();
  for (Tick tick = 1; tick <= 120; ++tick) {
    log.begin(tick, std::make_shared<const partition::Table>(), {ShardId{1}});
    grid::SendBuffer buffer{1, Bytes::copy_of(text_of(tick))};
    ASSERT_NE(log.arena(), nullptr);
    log.arena()->keep(buffer);
    log.add(buffer);
  }
  log.forget_through(0);
  for (const SentLog::LoggedTick& logged : log.ticks())
    EXPECT_TRUE(logged.buffers.at(0).batches.text() == text_of(logged.tick)) << logged.tick;
  const u64 counted = log.bytes();
  log.forget_through(120);
  EXPECT_EQ(log.warm_bytes(), counted) << "it will grow as far before the next save";
  EXPECT_EQ(spare_page_bytes(), 19 * kHugePageBytes) << "six fit in a page, and the last page is still open";
  EXPECT_GE(counted + grid::SendArena::kMostUncountedBytes, 20 * kHugePageBytes);
}

TEST(SentLog, CountsAllThePagesThatItHoldsThoughItsTrafficOrItsRoomComesAndGoes) {
  for (const bool room_varies : {false, true}) {
    release_spare_pages();
    u64 counted = 0;
    {
      SentLog log(0);
      for (Tick tick = 0; tick < 100; ++tick) {
        const bool is_odd = tick % 2 != 0;
        log.fit_into(room_varies && is_odd ? 60 * MiB : 1024 * MiB);
        log.begin(tick, std::make_shared<const partition::Table>(), {ShardId{1}});
        grid::SendBuffer buffer{1, Bytes::copy_of(std::string(!room_varies && is_odd ? KiB : 300 * KiB, 'x'))};
        if (log.arena()) log.arena()->keep(buffer);
        log.add(buffer);
      }
      counted = log.bytes();
    }
    EXPECT_GT(spare_page_bytes(), 0) << room_varies;
    EXPECT_LE(spare_page_bytes(), counted + grid::SendArena::kMostUncountedBytes) << room_varies;
  }
}

}  // namespace
}  // namespace tickgrid::protocol
