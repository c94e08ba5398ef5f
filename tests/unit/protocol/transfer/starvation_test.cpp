#include "../store/fixtures.hpp"
#include "protocol/transfer/fetcher.hpp"

namespace tickgrid::store_test {
namespace {

TEST(Fetcher, ChunksWhoseStoresAreSilentDoNotStarveAnother) {
  Fetcher fetcher("here", Fetcher::Urgency::urgent);
  for (u64 entry = 1; entry <= 8; ++entry) fetcher.want(Chunk("out of reach", entry).ref, kStores);
  Chunk last("within reach", 9);
  last.ref.stores = {StoreId{3}};
  fetcher.want(last.ref, Copyset{{StoreId{3}, "s3", "m3"}});

  Effects effects;
  for (Instant now{1h}; now < Instant{1h + 60s}; now += 50ms) fetcher.advance(now, effects);
  EXPECT_THAT(transcript(effects.sends), testing::Contains("s3: request 0+12"));
}

}  // namespace
}  // namespace tickgrid::store_test
