#include "net/token_bucket.hpp"

#include <gtest/gtest.h>

namespace tickgrid::runtime {
namespace {

TEST(TokenBucket, GivesABurstAndThenOnlyItsShareUnlessRefunded) {
  for (const bool refunded : {false, true}) {
    net::TokenBucket<10, 100> allowance;
    Duration served{};
    const Instant began(1h);
    for (Instant now = began; now < began + 10s; now += 1ms) {
      if (now < allowance.ready_at()) continue;
      allowance.spend(now, 1ms);
      served += 1ms;
      if (refunded) allowance.refund(1ms);
    }
    EXPECT_EQ(served, refunded ? 10s : 1100ms);
  }
}

}  // namespace
}  // namespace tickgrid::runtime
