// What links do only because they have threads of their own. links_test.cpp runs their other tests on such threads too.
#include "net/links/link_thread.hpp"

#include <gmock/gmock.h>

#include <future>

#include "base/hash.hpp"
#include "os/build.hpp"
#include "unit/host/harness.hpp"

namespace tickgrid::net {
namespace {

using protocol::Lane;

const host::HostOptions kThreaded{.link_threads = 3};

/// Keeps a host's loop from doing anything, for as long as this lives.
class HeldLoop {
 public:
  explicit HeldLoop(TestHost& host) {
    const auto held = std::make_shared<std::promise<void>>();
    host.act([held, released = released_.get_future().share()](protocol::Effects&) {
      held->set_value();
      released.wait();
    });
    held->get_future().wait();
  }
  ~HeldLoop() { released_.set_value(); }

 private:
  std::promise<void> released_;
};

TEST(LinkThreads, AFrameIsWrittenWhileTheSendersLoopIsBusy) {
  TestHost sender(kThreaded);
  TestHost receiver;
  std::optional<HeldLoop> not_reading(std::in_place, receiver);
  sender.send(receiver.address(), Lane::tick, protocol::Frame{.batches = patterned(32 * MiB)});
  while (sender.metric("tickgrid_link_sent_messages_total{lane=\"tick\"}") == 0) std::this_thread::yield();
  const HeldLoop busy(sender);
  not_reading.reset();
  EXPECT_EQ(receiver.next_message<protocol::Frame>().batches.size(), 32 * MiB);
}

TEST(LinkThreads, OnlySoMuchIsReadForALoopThatStandsStill) {
  constexpr u32 kFrames = 200;
  TestHost sender;
  TestHost receiver(kThreaded);
  sender.send(receiver.address(), Lane::tick, protocol::Receipt{});
  receiver.next_message<protocol::Receipt>();
  {
    const HeldLoop stuck(receiver);
    sender.act([to = receiver.address(), shared = patterned(MiB)](protocol::Effects& effects) {
      for (u32 i = 0; i < kFrames; ++i) effects.send(to, Lane::tick, protocol::Frame{.batches = shared});
    });
    EXPECT_EQ(sender.next<protocol::LinkBroken>().peer, receiver.address());
  }
  // The rest of what has left is in the kernel's buffers.
  EXPECT_LT(sender.metric("tickgrid_link_sent_bytes_total{lane=\"tick\"}"), kFrames * MiB / 2);
  receiver.next_message<protocol::Frame>();
}

TEST(LinkThreads, EachLinkOfManyKeepsItsOrderAndIsCounted) {
  constexpr u32 kPeers = 5;
  constexpr u32 kFrames = 200;
  TestHost hub(kThreaded);
  std::deque<TestHost> peers;
  for (u32 i = 0; i < kPeers; ++i) peers.emplace_back(kThreaded);
  for (u32 i = 0; i < kFrames; ++i) {
    const protocol::Frame frame{.sequence = i, .batches = patterned(hash_pair(i, 0) % (100 * KiB), i)};
    for (TestHost& peer : peers) {
      hub.send(peer.address(), Lane::tick, frame);
      peer.send(hub.address(), Lane::tick, frame);
    }
  }
  std::map<Address, u32> heard;
  for (u32 i = 0; i < kFrames; ++i) {
    for (TestHost& peer : peers) {
      ASSERT_EQ(peer.next_message<protocol::Frame>().sequence, i);
      const auto received = hub.next<protocol::Received>();
      ASSERT_EQ(std::get<protocol::Frame>(received.message).sequence, heard[received.from]++);
    }
  }
  EXPECT_EQ(hub.metric("tickgrid_link_sent_messages_total{lane=\"tick\"}"), kPeers * kFrames);
  EXPECT_EQ(hub.metric("tickgrid_link_received_messages_total{lane=\"tick\"}"), kPeers * kFrames);
  EXPECT_EQ(hub.metric("tickgrid_links{direction=\"out\"}"), kPeers);
  EXPECT_EQ(hub.metric("tickgrid_links{direction=\"in\"}"), kPeers);
}

TEST(LinkThreads, NothingOfAProcessIsHeardAfterTheOneThatTookItsAddress) {
  TestHost receiver(kThreaded);
  const Address address = free_address();
  const auto hello = [&](Lane lane, u64 process) {
    return hello_line(
        {.build = os::build_id(), .cluster = hash_text(""), .lane = lane, .address = address, .process = process});
  };
  const Stranger replaced(receiver.address());
  const Stranger successor(receiver.address());
  replaced.say(hello(Lane::tick, 1) + put_in_envelope(protocol::Receipt{.tick = 1}).head);
  EXPECT_EQ(receiver.next_message<protocol::Receipt>().tick, 1);
  successor.say(hello(Lane::control, 2) + put_in_envelope(protocol::Receipt{.tick = 2}).head);
  EXPECT_EQ(receiver.next_message<protocol::Receipt>().tick, 2);
  replaced.say(put_in_envelope(protocol::Receipt{.tick = 1}).head);
  replaced.listen();
  successor.say(put_in_envelope(protocol::Receipt{.tick = 3}).head);
  EXPECT_EQ(receiver.next_message<protocol::Receipt>().tick, 3);
}

class BareLinkThreads : public testing::Test {
 protected:
  asio::io_context context_{1};
  std::vector<protocol::Event> events_;
  LinkShared shared_{};
  LinkThreads threads_{context_, events_, shared_, 4};
};

TEST_F(BareLinkThreads, PeersAreSpreadEvenlyAndHeartbeatsStayOnTheLoop) {
  std::vector<int> links(threads_.all().size());
  for (int machine = 0; machine < 8; ++machine) {
    const Address peer = "node" + std::to_string(machine) + ":8700";
    const std::size_t place = threads_.place_of(peer, Lane::tick);
    ++links.at(place);
    EXPECT_EQ(threads_.place_of(peer, Lane::control), 0);
    EXPECT_NE(threads_.place_of(peer, Lane::bulk), 0);
    EXPECT_EQ(threads_.place_of(peer, Lane::tick), place);
  }
  EXPECT_THAT(links, testing::ElementsAre(0, 2, 2, 2, 2));
}

TEST_F(BareLinkThreads, WhatAThreadThrowsIsThrownOnTheLoop) {
  threads_.all().back()->run([] { throw Violation("a message is too large for a link"); });
  EXPECT_THROW(context_.run_for(kTestTimeout), Violation);
}

TEST_F(BareLinkThreads, TheLoopCanWaitForAThreadThatWaitsForIt) {
  LinkThread& thread = *threads_.all().back();
  for (int i = 0; i < 5; ++i) {
    thread.run([&] {
      thread.common().fresh_bytes += 100 * MiB;
      thread.common().events.emplace_back(protocol::Terminate{});
    });
  }
  thread.run_and_wait([] {});
  EXPECT_EQ(events_.size(), 5);
}

}  // namespace
}  // namespace tickgrid::net
