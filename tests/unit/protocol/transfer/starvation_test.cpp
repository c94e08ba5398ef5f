#include "../store/fixtures.hpp"
#include "protocol/transfer/fetcher.hpp"

namespace tickgrid::store_test {
namespace {

TEST(Fetcher, ChunksWhoseStoresAreSilentDoNotStarveAnother) {
  for (const u64 oldest_or_newest : {1, 10}) {
    Fetcher fetcher("here", Fetcher::Urgency::urgent);
    for (u64 entry = 2; entry <= 9; ++entry) fetcher.want(Chunk("out of reach", entry).ref, kStores);
    Chunk other("within reach", oldest_or_newest);
    other.ref.stores = {StoreId{3}};
    fetcher.want(other.ref, Copyset{{StoreId{3}, "s3", "m3"}});

    Effects effects;
    for (Instant now{1h}; now < Instant{1h + 60s}; now += 50ms) fetcher.advance(now, effects);
    EXPECT_THAT(transcript(effects.sends), testing::Contains("s3: request 0+12"));
  }
}

TEST(Fetcher, TheNewestCheckpointComesFirst) {
  Fetcher fetcher("here", Fetcher::Urgency::background);
  for (u64 entry = 1; entry <= 8; ++entry) fetcher.want(Chunk("older", entry).ref, kStores);
  fetcher.want(Chunk("the saved tick", 9).ref, kStores);

  Effects effects;
  fetcher.advance(Instant{1h}, effects);
  EXPECT_THAT(transcript(effects.sends), testing::Contains(testing::EndsWith("request 0+14")));
}

}  // namespace
}  // namespace tickgrid::store_test
