#include "protocol/store/aggregator.hpp"

#include <gtest/gtest.h>

namespace tickgrid::protocol::store {
namespace {

TEST(Aggregator, PassesOnNothingThatHasLainInItWhileItWasFrozen) {
  Effects effects;
  Aggregator aggregator({"coordinator"}, effects);
  Instant now{1h};
  aggregator.advance(now);
  aggregator.handle(now, "read before", ToAggregator{});
  aggregator.handle(now += 10s, "read after", ToAggregator{});
  aggregator.advance(now += kHeartbeatInterval);
  aggregator.handle(now, "fresh", ToAggregator{});
  aggregator.advance(now + kHeartbeatInterval);
  std::vector<Address> senders;
  for (const Send& send : effects.sends) {
    if (const auto* batch = std::get_if<HeartbeatBatch>(&send.message))
      for (const auto& [sender, age, message] : batch->items) senders.push_back(sender);
  }
  EXPECT_EQ(senders, std::vector<Address>{"fresh"});
}

}  // namespace
}  // namespace tickgrid::protocol::store
