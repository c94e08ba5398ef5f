#include "protocol/transfer/fetcher.hpp"
#include "unit/protocol/store/fixtures.hpp"

namespace tickgrid::store_test {
namespace {

using enum ChunkAck::State;

class UploaderTest : public testing::Test {
 protected:
  Lines after(Duration wait, TickPhase phase = TickPhase::idle) {
    Effects effects;
    uploader.advance(now += wait, phase, effects);
    return transcript(effects.sends);
  }

  /// The stores acknowledge every part at once.
  void upload_to_quick_stores(Duration wait, TickPhase phase, const std::deque<Chunk>& chunks) {
    Effects effects;
    uploader.advance(now += wait, phase, effects);
    for (const Send& send : effects.sends) {
      const auto& part = std::get<ChunkPart>(send.message);
      const u64 end = part.offset + part.bytes.size();
      const u32 store = raw(std::ranges::find(kStores, send.to, &StoreLocation::address)->id);
      uploader.handle(now, chunks.at(part.name.part).ack(store, receiving, end));
      if (end == part.size) uploader.handle(now, chunks.at(part.name.part).ack(store, synced));
      sent_bytes[send.to] += part.bytes.size();
    }
  }

  Instant now{1h};
  Uploader uploader{1};
  std::map<Address, u64> sent_bytes;
  const Chunk chunk{"0123456789"};
};

TEST_F(UploaderTest, YieldsThenCountsOnAQuorumAndLetsALaggardGo) {
  uploader.add(chunk.ref, chunk.bytes, kStores);
  EXPECT_EQ(after(0ms, TickPhase::exchanging), Lines{});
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

TEST_F(UploaderTest, ResumesAfterABreakStartsOverAfterAFailureAndAsksAfterASilence) {
  uploader.add(chunk.ref, chunk.bytes, kStores);
  after(0ms);
  uploader.handle(now, chunk.ack(0, receiving, 4));
  uploader.handle(now, LinkBroken{"s0", Lane::bulk});
  uploader.handle(now, chunk.ack(1, receiving, 10));
  uploader.handle(now, chunk.ack(1, failed));
  uploader.handle(now, chunk.ack(2, receiving, 10));
  EXPECT_EQ(after(500ms), (Lines{"s0: part 4+6", "s1: part 0+10"}));
  EXPECT_EQ(after(1s), Lines{"s2: part 10+0"});
}

TEST_F(UploaderTest, KeepsAWindowOpenOnlyForAStoreThatAnswers) {
  const Chunk large{std::string(200 * KiB, 'x')};
  uploader.cancel_all(UploadThrottle(now, 0s, 0s));
  uploader.add(large.ref, large.bytes, kStores);
  EXPECT_EQ(after(10ms), (Lines{"s0: part 0+16384", "s0: part 16384+188416", "s1: part 0+16384",
                                "s1: part 16384+188416", "s2: part 0+16384", "s2: part 16384+188416"}));
  for (const StoreLocation& store : kStores) uploader.handle(now, LinkBroken{store.address, Lane::bulk});
  EXPECT_EQ(after(2s), (Lines{"s0: part 0+16384", "s1: part 0+16384", "s2: part 0+16384"}));
  uploader.handle(now, large.ack(1, receiving, 16384));
  EXPECT_EQ(after(0ms), (Lines{"s1: part 16384+16384", "s1: part 32768+172032"}));
}

TEST_F(UploaderTest, SendsNoMoreOverdueBytesToASilentStoreUntilItAnswers) {
  const Chunk large{std::string(200 * KiB, 'x')};
  Chunk next{std::string(200 * KiB, 'y')};
  next.ref.name.part = 1;
  uploader.cancel_all(UploadThrottle(now, 0s, 0s));
  uploader.add(large.ref, large.bytes, kStores);
  after(10ms);
  after(kUploadAckTimeout);
  uploader.add(next.ref, next.bytes, kStores);
  EXPECT_EQ(after(10ms), Lines{});
  uploader.handle(now, large.ack(1, receiving, 16384));
  EXPECT_THAT(after(0ms), testing::AllOf(testing::Not(testing::IsEmpty()), testing::Each(testing::StartsWith("s1:"))));
}

TEST_F(UploaderTest, SendsNoByteTwiceOnALinkThatIsOnlySlow) {
  const Chunk large{std::string(200 * KiB, 'x')};
  uploader.cancel_all(UploadThrottle(now, 0s, 0s));
  uploader.add(large.ref, large.bytes, kStores);
  after(10ms);
  for (int silence = 0; silence < 2; ++silence)
    EXPECT_EQ(after(kUploadAckTimeout), (Lines{"s0: part 204800+0", "s1: part 204800+0", "s2: part 204800+0"}));
  uploader.handle(now, large.ack(1, receiving, 16384));
  EXPECT_EQ(after(0ms), Lines{});
}

TEST_F(UploaderTest, SendsOneRemoteCopyOfEveryChunkInTheFirstHalfOfItsTimeAndTheOtherInTheSecond) {
  uploader = Uploader(1, kStores[2].machine);
  uploader.cancel_all(UploadThrottle(now, 8s, 1h));
  std::deque<Chunk> chunks;
  for (u32 part = 0; part < 12; ++part) {
    chunks.emplace_back(std::string(3 * MiB, 'x'), part).ref.name.part = part;
    uploader.add(chunks.back().ref, chunks.back().bytes, kStores);
  }
  const auto run_for = [&](Duration time) {
    for (const Instant end = now + time; now < end;) upload_to_quick_stores(1ms, TickPhase::idle, chunks);
  };
  run_for(2s);
  EXPECT_EQ(uploader.durable_chunks(), 6);
  run_for(1990ms);
  EXPECT_TRUE(uploader.all_durable());
  EXPECT_EQ(sent_bytes, (std::map<Address, u64>{{"s0", 18 * MiB}, {"s1", 18 * MiB}, {"s2", 36 * MiB}}));
  run_for(4s);
  EXPECT_FALSE(uploader.busy());
  EXPECT_EQ(sent_bytes, (std::map<Address, u64>{{"s0", 36 * MiB}, {"s1", 36 * MiB}, {"s2", 36 * MiB}}));
}

TEST_F(UploaderTest, UsesAStepOnlyForAQuorumThatIsLate) {
  uploader.cancel_all(UploadThrottle(now, 8s, 1h));
  uploader.add(chunk.ref, chunk.bytes, kStores);
  EXPECT_EQ(after(7s, TickPhase::stepping), Lines{});
  EXPECT_EQ(after(1s, TickPhase::exchanging), Lines{});
  EXPECT_EQ(after(0s, TickPhase::stepping), (Lines{"s0: part 0+10", "s1: part 0+10", "s2: part 0+10"}));
  uploader.handle(now, chunk.ack(0, failed));
  for (const u32 store : {1, 2}) uploader.handle(now, chunk.ack(store, synced));
  EXPECT_EQ(after(1s, TickPhase::stepping), Lines{});
  EXPECT_EQ(after(0s, TickPhase::idle), Lines{"s0: part 0+10"});
}

TEST_F(UploaderTest, DoesNotBlameItsLinkForOneSilentStoreWhileAnotherWaitsForItsTurn) {
  const Chunk large{std::string(16 * KiB, 'x')};
  uploader.cancel_all(UploadThrottle(now, 100h, 0s));
  uploader.add(large.ref, large.bytes, kStores);
  const Duration first_turn = uploader.throttle().release_time({true, 0}) - now - 1ms;
  ASSERT_EQ(after(first_turn), (Lines{"s1: part 0+16384", "s2: part 0+16384"}));
  uploader.handle(now, large.ack(1, synced));
  EXPECT_FALSE(uploader.awaits_answer());
  ASSERT_THAT(after(1h), testing::Contains("s0: part 0+16384"));
  EXPECT_TRUE(uploader.awaits_answer());
}

TEST_F(UploaderTest, MeetsItsDeadlineAtASteadyRateIfTheTicksLeaveItNothing) {
  uploader.cancel_all(UploadThrottle(now, 2s, 9s));
  std::deque<Chunk> chunks;
  for (u32 part = 0; part < 30; ++part) {
    chunks.emplace_back(std::string(100 * KiB, 'x'), part).ref.name.part = part;
    uploader.add(chunks.back().ref, chunks.back().bytes, kStores);
  }
  const Instant began = now;
  while (!uploader.all_durable()) {
    ASSERT_LT(now - began, 12s);
    upload_to_quick_stores(10ms, TickPhase::exchanging, chunks);
    for (const auto& [store, bytes] : sent_bytes) ASSERT_LE(double(bytes), 2000 * KiB * in_ms(now - began) / 10'000);
  }
}

TEST_F(UploaderTest, DoesNotTakeAStoreForSilentWhileItOwesNoAnswer) {
  const Chunk large{std::string(20 * KiB, 'x')};
  uploader.add(large.ref, large.bytes, kStores);
  after(0ms);
  for (const u32 store : {0, 1, 2}) uploader.handle(now, large.ack(store, receiving, 16 * KiB));
  after(10s, TickPhase::exchanging);
  EXPECT_FALSE(uploader.awaits_answer());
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
