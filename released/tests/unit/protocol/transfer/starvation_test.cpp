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

TEST(Fetcher, ChunksUnderWayMakeWayForANewerCheckpointAndKeepTheirBytes) {
  Fetcher fetcher("here", Fetcher::Urgency::urgent);
  const Chunk older("older", 3);
  for (u64 entry = 1; entry <= 3; ++entry) fetcher.want(Chunk("older", entry).ref, kStores);
  Effects effects;
  fetcher.advance(Instant{1h}, effects);
  fetcher.handle(Instant{1h}, older.part(0, 2));

  const Chunk saved("the saved tick", 9);
  fetcher.want(saved.ref, kStores);
  effects.sends.clear();
  fetcher.advance(Instant{1h}, effects);
  EXPECT_THAT(transcript(effects.sends), testing::ElementsAre(testing::EndsWith("request 0+14")));

  fetcher.handle(Instant{1h}, saved.whole());
  fetcher.advance(Instant{1h}, effects);
  EXPECT_THAT(transcript(effects.sends), testing::Contains(testing::EndsWith("request 2+3")));
}

TEST(Fetcher, ACopyThatHasLongBeenMissingIsAskedForInSeveralPartsAtOnce) {
  Fetcher fetcher("here", Fetcher::Urgency::background);
  fetcher.want(Chunk(std::string(MiB, 'x'), 1).ref, kStores);
  const auto requests_at = [&](Duration time) {
    Effects effects;
    fetcher.advance(Instant{1h + time}, effects);
    return effects.sends.size();
  };
  EXPECT_EQ(requests_at(0s), 1);
  EXPECT_EQ(requests_at(5s), 1);
  EXPECT_EQ(requests_at(15s), 3);
}

}  // namespace
}  // namespace tickgrid::store_test
