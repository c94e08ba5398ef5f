#include "protocol/worker/sent_log.hpp"

#include <gtest/gtest.h>

namespace tickgrid::protocol {
namespace {

void step(SentLog& log, Tick tick) {
  log.begin(tick, std::make_shared<const partition::Table>(), {ShardId{1}});
  log.add({1, Bytes::copy_of(std::string(MiB, 'x'))});
  log.finish({});
}

TEST(SentLog, GivesUpItsOldestTicksAndSaysSo) {
  SentLog log(0, kNoTick);
  for (Tick tick = 0; tick < 10; ++tick) step(log, tick);
  log.forget_through(2);
  EXPECT_EQ(log.ticks().front().tick, 3);
  log.fit_into(5 * MiB);
  EXPECT_EQ(log.lacks_through(), 5);
  EXPECT_EQ(log.ticks().front().tick, 6);
  EXPECT_LE(log.bytes(), 5 * MiB);
}

TEST(SentLog, KeepsNoPartOfATickThatGaveWayInItsMidst) {
  SentLog log(0, kNoTick);
  log.begin(0, std::make_shared<const partition::Table>(), {});
  log.fit_into(0);
  log.add({1, Bytes::copy_of("late")});
  log.finish({});
  EXPECT_EQ(log.bytes(), 0);
  step(log, 1);
  EXPECT_EQ(log.lacks_through(), 0);
  EXPECT_EQ(log.ticks().size(), 1);
}

}  // namespace
}  // namespace tickgrid::protocol
