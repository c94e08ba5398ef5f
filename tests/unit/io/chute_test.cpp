#include "io/links/chute.hpp"

#include <fmt/format.h>
#include <sys/mman.h>

#include <future>
#include <set>

#include "base/hash.hpp"
#include "unit/io/harness.hpp"

namespace tickgrid {
namespace {

constexpr const char* kSharedBytes = R"(tickgrid_link_shared_memory_bytes_total{lane="tick"})";

std::string drain(Chute& reader) {
  std::string text;
  for (auto bytes = reader.peek(); !bytes.empty(); bytes = reader.peek()) {
    text.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
    reader.consume(bytes.size());
  }
  return text;
}

TEST(Chute, TakesAWholeMessageOrNoneOfIt) {
  ChuteQuota quota(40, 2);
  const auto writer = Chute::create(quota);
  EXPECT_FALSE(writer->put({"early"}));
  const auto reader = Chute::join(writer->offer(), quota);
  EXPECT_TRUE(writer->put({"abcd", Bytes::copy_of("efg")}));
  EXPECT_FALSE(writer->put({"1234"}));
  EXPECT_EQ(drain(*reader), "abcdefg");
  EXPECT_TRUE(writer->put({"01234", Bytes::copy_of("56789")}));
  EXPECT_EQ(drain(*reader), "0123456789");
}

TEST(Chute, ASleeperIsWokenOnce) {
  ChuteQuota quota(40, 2);
  const auto writer = Chute::create(quota);
  const auto reader = Chute::join(writer->offer(), quota);
  EXPECT_FALSE(writer->take_call_to_wake());
  reader->set_asleep(true);
  EXPECT_TRUE(writer->take_call_to_wake());
  EXPECT_FALSE(writer->take_call_to_wake());
}

TEST(Chute, OnlyATrueOfferCanBeTakenUpAndOnlyOnce) {
  ChuteQuota quota(40, 2);
  const auto writer = Chute::create(quota);
  const UniqueFd unsealed(::memfd_create("tickgrid-chute", 0));
  ASSERT_EQ(::ftruncate(unsealed.get(), 266), 0);
  for (const std::string& offer :
       {std::string("../../etc/passwd"), writer->offer() + "0", fmt::format("{}/1/0", ::getpid()),
        fmt::format("{}/{}/0", ::getpid(), unsealed.get())})
    EXPECT_EQ(Chute::join(offer, quota), nullptr) << offer;
  EXPECT_NE(Chute::join(writer->offer(), quota), nullptr);
  EXPECT_EQ(Chute::join(writer->offer(), quota), nullptr);
}

TEST(Chute, NoMoreAreMadeThanTheQuotaAllows) {
  ChuteQuota quota(40, 2);
  std::array made{Chute::create(quota), Chute::create(quota)};
  EXPECT_EQ(Chute::create(quota), nullptr);
  ChuteQuota none;
  EXPECT_EQ(Chute::join(made[0]->offer(), none), nullptr);
  made[0].reset();
  EXPECT_NE(Chute::create(quota), nullptr);
}

class ChuteLinks : public testing::Test {
 protected:
  /// The first frame makes the link, and with it the chute.
  void SetUp() override {
    sender_->send(receiver_.address(), Lane::tick, Frame{});
    receiver_.next_message<Frame>();
  }

  std::optional<Puppet> sender_{std::in_place, HostOptions{.workers_here = 2, .shared_bytes = 1 * MiB}};
  Puppet receiver_{{.workers_here = 2, .shared_bytes = 1 * MiB}};
};

TEST_F(ChuteLinks, EachFrameWakesASleeper) {
  for (u32 n = 0; n < 2000; ++n) {
    sender_->send(receiver_.address(), Lane::tick, Frame{.sequence = n, .parcels = patterned(1000, n)});
    ASSERT_TRUE(receiver_.next_message<Frame>().parcels.text() == patterned(1000, n).text());
  }
  EXPECT_GT(sender_->metric(kSharedBytes), 2000 * 1000);
}

TEST_F(ChuteLinks, WhatDoesNotFitTakesTheLink) {
  constexpr u32 kFrames = 500;
  const auto parcels = [](u32 n) { return patterned(hash_pair(n, 0) % (u64{2} << n % 20), n); };
  sender_->act([&](Effects& effects) {
    for (u32 n = 0; n < kFrames; ++n)
      effects.send(receiver_.address(), Lane::tick, Frame{.sequence = n, .parcels = parcels(n)});
  });
  std::set<u32> seen;
  while (seen.size() < kFrames) {
    const auto frame = receiver_.next_message<Frame>();
    ASSERT_TRUE(seen.insert(frame.sequence).second);
    ASSERT_TRUE(frame.parcels.text() == parcels(frame.sequence).text());
  }
  EXPECT_GT(sender_->metric(kSharedBytes), 0);
}

TEST_F(ChuteLinks, TheLastFramesOutliveTheirSender) {
  std::promise<void> busy;
  std::promise<void> gone;
  receiver_.act([&, wait = gone.get_future().share()](Effects&) {
    busy.set_value();
    wait.wait();
  });
  busy.get_future().wait();
  sender_->send(receiver_.address(), Lane::tick, Frame{.sequence = 9});
  sender_.reset();
  gone.set_value();
  EXPECT_EQ(receiver_.next_message<Frame>().sequence, 9);
}

}  // namespace
}  // namespace tickgrid
