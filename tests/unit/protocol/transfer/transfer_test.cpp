#include "protocol/timing/storage.hpp"
#include "protocol/transfer/fetcher.hpp"
#include "unit/protocol/store/fixtures.hpp"

namespace tickgrid::store_test {
namespace {

using enum ChunkAck::State;

class UploaderTest : public testing::Test {
 protected:
  Lines after(Duration wait, bool yield = false) {
    Effects effects;
    uploader.advance(now += wait, yield, effects);
    return transcript(effects.sends);
  }

  Instant now{1h};
  Uploader uploader{1};
  const Chunk chunk{"0123456789"};
};

TEST_F(UploaderTest, YieldsThenCountsOnAQuorumAndLetsALaggardGo) {
  uploader.add(chunk.ref, chunk.bytes, kStores);
  EXPECT_EQ(after(0ms, true), Lines{});
  EXPECT_EQ(after(0ms), (Lines{"s0: part 0+10", "s1: part 0+10", "s2: part 0+10"}));
  uploader.handle(now, chunk.ack(0, synced));
  uploader.handle(now, chunk.ack(0, synced));
  uploader.handle(now, chunk.ack(1, receiving, 10));
  uploader.handle(now, Chunk("other bytes by that name").ack(2, synced));
  EXPECT_FALSE(uploader.all_durable());
  uploader.handle(now, chunk.ack(1, synced));
  EXPECT_TRUE(uploader.all_durable());
  EXPECT_TRUE(uploader.busy());
  after(kLeaveCopyToRepairAfter);
  EXPECT_FALSE(uploader.busy());
}

TEST_F(UploaderTest, KeepsTheLastCopyUntilItsTimeThoughTheQuorumIsLongSynced) {
  uploader.add(chunk.ref, chunk.bytes, kStores, now + 10s);
  EXPECT_EQ(after(0ms), (Lines{"s1: part 0+10", "s2: part 0+10"}));
  EXPECT_EQ(after(0ms), Lines{});
  for (const u32 store : {1, 2}) uploader.handle(now, chunk.ack(store, synced));
  EXPECT_TRUE(uploader.all_durable());
  EXPECT_EQ(after(9s), Lines{});
  EXPECT_EQ(after(1s), Lines{"s0: part 0+10"});
}

TEST_F(UploaderTest, SendsTheLastCopyEarlyIfAStoreOfTheQuorumIsSilent) {
  uploader.add(chunk.ref, chunk.bytes, kStores, now + 10s);
  after(0ms);
  uploader.handle(now, chunk.ack(1, synced));
  EXPECT_EQ(after(kUploadAckTimeout), (Lines{"s2: part 10+0", "s0: part 0+10"}));
}

TEST_F(UploaderTest, GivesTheQuorumToTwoZones) {
  Copyset stores = kStores;
  stores[0].zone = "another";
  uploader.add(chunk.ref, chunk.bytes, stores, now + 10s);
  EXPECT_EQ(after(0ms), (Lines{"s0: part 0+10", "s2: part 0+10"}));
  uploader.hurry();
  EXPECT_EQ(after(0ms), Lines{"s1: part 0+10"});
}

TEST_F(UploaderTest, ResumesAfterABreakStartsOverAfterAFailureAndAsksAfterASilence) {
  uploader.add(chunk.ref, chunk.bytes, kStores);
  after(0ms);
  uploader.handle(now, chunk.ack(0, receiving, 4));
  uploader.handle(now, LinkBroken{"s0", Lane::bulk});
  uploader.handle(now, chunk.ack(1, receiving, 10));
  uploader.handle(now, chunk.ack(1, failed));
  uploader.handle(now, chunk.ack(2, receiving, 10));
  EXPECT_EQ(after(500ms), (Lines{"s0: part 4+6", "s1: part 0+0"}));
  uploader.handle(now, chunk.ack(1, receiving, 0));
  EXPECT_EQ(after(0ms), Lines{"s1: part 0+10"});
  EXPECT_EQ(after(1s), Lines{"s2: part 10+0"});
}

TEST_F(UploaderTest, KeepsAWindowOpenOnlyForAStoreThatAnswers) {
  const Chunk large{std::string(200 * KiB, 'x')};
  uploader.keep_windows_open(MiB);
  uploader.add(large.ref, large.bytes, kStores);
  EXPECT_EQ(after(0ms), (Lines{"s0: part 0+204800", "s1: part 0+204800", "s2: part 0+204800"}));
  for (const StoreLocation& store : kStores) uploader.handle(now, LinkBroken{store.address, Lane::bulk});
  EXPECT_EQ(after(2s), (Lines{"s0: part 0+16384", "s1: part 0+16384", "s2: part 0+16384"}));
  uploader.handle(now, large.ack(1, receiving, 16384));
  EXPECT_EQ(after(0ms), Lines{"s1: part 16384+188416"});
}

TEST_F(UploaderTest, AsksASilentStoreWhatItHasAndSendsAgainOnlyWhatItLacks) {
  const Chunk large{std::string(200 * KiB, 'x')};
  uploader.keep_windows_open(MiB);
  uploader.add(large.ref, large.bytes, kStores);
  after(0ms);
  EXPECT_EQ(after(2s), (Lines{"s0: part 204800+0", "s1: part 204800+0", "s2: part 204800+0"}));
  uploader.handle(now, large.ack(0, receiving, 204800));
  uploader.handle(now, large.ack(1, ChunkAck::State::failed, 0));
  EXPECT_EQ(after(500ms), Lines{"s1: part 0+0"});
  uploader.handle(now, large.ack(1, receiving, 0));
  EXPECT_EQ(after(0ms), Lines{"s1: part 0+204800"});
}

TEST_F(UploaderTest, StartsOverOnceThoughEachPartInFlightIsRefused) {
  const Chunk large{std::string(200 * KiB, 'x')};
  uploader.keep_windows_open(200 * KiB);
  uploader.add(large.ref, large.bytes, {kStores[0]});
  const std::size_t parts = after(0ms).size();
  ASSERT_EQ(parts, 3);
  uploader.take_sent_bytes();
  for (std::size_t part = 0; part < parts; ++part) {
    uploader.handle(now, large.ack(0, failed));
    after(kResendUploadAfterFailure);
  }
  uploader.handle(now, large.ack(0, receiving, 0));
  after(0ms);
  EXPECT_NEAR(double(uploader.take_sent_bytes()), 200 * KiB, KiB);
}

class FetcherTest : public testing::Test {
 protected:
  FetcherTest() { fetcher.want(chunk.ref, kStores); }

  /// The store that is asked next.
  StoreId asked_after(Duration wait) {
    Effects effects;
    fetcher.advance(now += wait, effects);
    EXPECT_EQ(effects.sends.size(), 1u);
    asked = transcript(effects.sends).at(0).substr(4);
    return std::ranges::find(kStores, effects.sends.at(0).to, &StoreLocation::address)->id;
  }

  Instant now{1h};
  Fetcher fetcher{"m1", Fetcher::Urgency::urgent};
  const Chunk chunk{"0123456789"};
  std::string asked;
};

TEST_F(FetcherTest, AsksTheNearestStoreAndCarriesOnElsewhereWhenItFallsSilent) {
  EXPECT_EQ(asked_after(0ms), StoreId{1});
  fetcher.handle(now, chunk.part(0, 4));
  EXPECT_NE(asked_after(2s), StoreId{1});
  EXPECT_EQ(asked, "request 4+6");
  fetcher.handle(now, chunk.part(4, 10));
  EXPECT_TRUE(fetcher.busy());
  EXPECT_EQ(fetcher.take_fetched().at(0).bytes.text(), "0123456789");
  EXPECT_FALSE(fetcher.busy());
}

TEST_F(FetcherTest, LeavesASuspectStoreAtOnceUnlessAllAreSuspect) {
  EXPECT_EQ(asked_after(0ms), StoreId{1});
  fetcher.handle(now, chunk.part(0, 4));
  for (const u32 store : {0, 1}) fetcher.suspect(now, StoreId{store});
  EXPECT_EQ(asked_after(0ms), StoreId{2});
  EXPECT_EQ(asked, "request 4+6");
  fetcher.suspect(now, StoreId{2});
  Effects effects;
  fetcher.advance(now, effects);
  EXPECT_TRUE(effects.sends.empty());
}

TEST_F(FetcherTest, HoldsNoMoreThanItsLimitUnlessThatIsASingleChunk) {
  Chunk other("abc");
  other.ref.name.part = 1;
  fetcher.want(other.ref, kStores);
  fetcher.limit_bytes(5);
  asked_after(0ms);
  EXPECT_EQ(asked, "request 0+10");
  fetcher.handle(now, chunk.whole());
  Effects effects;
  fetcher.advance(now, effects);
  EXPECT_TRUE(effects.sends.empty());
  EXPECT_EQ(fetcher.take_fetched().size(), 1);
  asked_after(0ms);
  EXPECT_EQ(asked, "request 0+3");
}

TEST_F(FetcherTest, NeverHandsOverBytesThatMissTheirHash) {
  asked_after(0ms);
  ChunkPart wrong = chunk.whole();
  wrong.bytes = Bytes::copy_of("0123456780");
  fetcher.handle(now, wrong);
  EXPECT_TRUE(fetcher.take_fetched().empty());
  EXPECT_NE(asked_after(0ms), StoreId{1});
  EXPECT_EQ(asked, "request 0+10");
}

TEST_F(FetcherTest, CallsAChunkLostOnlyWhenEveryStoreDeniesIt) {
  const auto deny = [&](Duration wait) { fetcher.handle(now, ChunkMissing{chunk.ref.name, asked_after(wait)}); };
  asked_after(0ms);
  deny(2s);
  deny(0ms);
  EXPECT_TRUE(fetcher.lost().empty()) << "the silent one may have it";
  deny(1s);
  deny(0ms);
  deny(0ms);
  EXPECT_EQ(fetcher.lost(), std::vector{chunk.ref.name});
}

}  // namespace
}  // namespace tickgrid::store_test
