// Routers alone, on links that deliver in a millisecond unless a test holds them up.
#include "protocol/routing/router.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <set>

#include "protocol/timing/links.hpp"

namespace tickgrid::protocol::routing {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Each machine has one store, whose address is its seat. A group has four seats.
class Routers : public testing::Test {
 protected:
  using Link = std::pair<u32, u32>;

  void list(u32 machines) {
    for (u32 seat = 0; seat < machines; ++seat) listed_->add(seated(seat));
  }

  void start(u32 seat) {
    routers[seat] = std::make_unique<Router>(
        RouterOptions{seated(seat), Incarnation{++starts_}, listed_, {"0"}, {.most_fully_linked = 6, .group_size = 4}});
  }

  void start_all(u32 machines) {
    list(machines);
    for (u32 seat = 0; seat < machines; ++seat) start(seat);
    pass(3s);
  }

  void send(u32 from, u32 to, u64 id, std::size_t bytes = 0, Lane lane = Lane::control) {
    routers.at(from)->send(now_, {fmt::to_string(to), lane, Probe{id, Bytes::copy_of(padding(bytes))}});
  }

  void ping(u32 from, u32 to) { routers.at(from)->send(now_, {fmt::to_string(to), Lane::tick, Ping{}}); }

  void mark(u32 from, u32 to) { routers.at(from)->send(now_, {fmt::to_string(to), Lane::tick, Frame{.last = true}}); }

  void end(u32 process) {
    routers.erase(process);
    for (auto& [seat, router] : routers) router->handle(now_, LinkBroken{fmt::to_string(process), Lane::control});
  }

  Instant now() const { return now_; }

  void pass(Duration length) {
    for (const Instant end = now_ + length; now_ < end; now_ += 1ms) {
      for (auto& [seat, router] : routers) take_turn(seat, *router);
      for (auto& [link, queue] : queues) {
        if (is_held(link)) continue;
        for (Message& message : std::exchange(queue, {})) {
          if (routers.contains(link.second))
            routers.at(link.second)->handle(now_, Received{fmt::to_string(link.first), std::move(message)});
        }
      }
    }
  }

  std::map<u32, std::unique_ptr<Router>> routers;
  std::map<Link, std::vector<Message>> queues;
  std::function<bool(Link)> is_held = [](Link) { return false; };
  /// What the roles have been given, by sender and receiver.
  std::map<Link, std::vector<u64>> arrived;
  std::vector<Link> broken;
  /// The links that have been used, and not closed since.
  std::set<Link> open;
  std::optional<u32> seat_without_hub;
  /// Added to a seat, it gives the address of a second process on that machine, which is no hub.
  static constexpr u32 kBeside = 1000;

 private:
  Seated seated(u32 seat) const {
    if (seat >= kBeside) return {fmt::to_string(seat), seat - kBeside};
    return {fmt::to_string(seat), seat, seat == seat_without_hub ? Seated::Kind::other : Seated::Kind::store};
  }

  static std::string padding(std::size_t bytes) {
    std::string text(bytes, 0);
    for (std::size_t at = 0; at < bytes; ++at) text[at] = char((at + bytes) % 251);
    return text;
  }

  void take_turn(u32 seat, Router& router) {
    router.advance(now_);
    for (const Address& peer : router.take_closures()) open.erase({seat, std::stoul(peer)});
    for (Send& send : router.take_sends())
      queues[*open.emplace(seat, std::stoul(send.to)).first].push_back(std::move(send.message));
    for (const Event& event : router.take_events()) {
      if (const auto* link = std::get_if<LinkBroken>(&event)) broken.emplace_back(seat, std::stoul(link->peer));
      if (const auto* received = std::get_if<Received>(&event)) {
        if (std::holds_alternative<Ping>(received->message) || std::holds_alternative<Frame>(received->message))
          continue;
        const auto& probe = std::get<Probe>(received->message);
        EXPECT_TRUE(probe.padding.text() == padding(probe.padding.size()));
        arrived[{std::stoul(received->from), seat}].push_back(probe.id);
      }
    }
  }

  std::shared_ptr<SeatList> listed_ =
      std::make_shared<SeatList>([](const Address& address) { return fmt::to_string(std::stoul(address) % kBeside); });
  Instant now_ = Instant(1h);
  u64 starts_ = 0;
};

TEST_F(Routers, AddNothingInASmallCluster) {
  start_all(6);
  EXPECT_THAT(queues, IsEmpty());
  send(0, 5, 1);
  EXPECT_TRUE(std::holds_alternative<Probe>(routers[0]->take_sends().at(0).message));
}

TEST_F(Routers, CarryMessagesOfAnySizeInOrderOverLinksThatAreUp) {
  start_all(16);
  is_held = [](Link link) { return link == Link(0, 5) || link == Link(5, 0); };
  send(0, 5, 1);
  send(0, 5, 2, 5 * MiB + 3);
  send(0, 5, 3, 10);
  pass(50ms);
  EXPECT_THAT((arrived[{0, 5}]), ElementsAre(1, 2, 3));
}

TEST_F(Routers, LinkTwoMachinesAheadOfNeedAndUseTheLinkAtOnce) {
  start_all(16);
  send(0, 5, 1, 0, Lane::tick);
  ping(0, 5);
  pass(100ms);
  is_held = [](Link link) { return link != Link(0, 5); };
  send(0, 5, 2, 0, Lane::tick);
  pass(5ms);
  EXPECT_THAT((arrived[{0, 5}]), ElementsAre(1, 2));
}

TEST_F(Routers, GiveUpIdleShortcutsAtBothEndsToMakeRoomForNewOnes) {
  // A store has room for 25, and seat 0 lacks links to 45.
  constexpr u32 kMachines = 64;
  start_all(kMachines);
  const auto is_far = [](u32 seat) { return seat >= 4 && seat % 4 != 0; };
  for (u32 far = 0; far < kMachines; ++far) {
    if (!is_far(far)) continue;
    is_held = [](Link) { return false; };
    ping(0, far);
    pass(200ms);
    is_held = [&](Link link) { return link.first == 0 && !is_far(link.second); };
    arrived.clear();
    for (const u32 to : {far, 5U}) send(0, to, 1, 0, Lane::tick);
    pass(5ms);
    EXPECT_TRUE(arrived.contains({0, far})) << far;
    EXPECT_TRUE(arrived.contains({0, 5})) << "the oldest is still in use";
    EXPECT_LE(std::ranges::count_if(open, [&](Link link) { return link.first == 0 && is_far(link.second); }), 25);
    EXPECT_LE(std::ranges::count_if(open, [&](Link link) { return link.second == 0 && is_far(link.first); }), 25);
  }
  is_held = [](Link) { return false; };
  send(6, 0, 2);
  pass(50ms);
  EXPECT_THAT((arrived[{6, 0}]), ElementsAre(2));
  EXPECT_FALSE(open.contains({0, 6}) || open.contains({6, 0}));
  EXPECT_THAT(broken, IsEmpty());
}

TEST_F(Routers, LinkAMachineToAsManyOfThoseThatSendItAMarkerInEveryTickAsAGroupHasSeats) {
  start_all(16);
  const auto linked_after = [&](int ticks) {
    const std::array<u32, 6> feeders{5, 6, 7, 9, 10, 11};
    for (; ticks > 0; --ticks, pass(100ms)) {
      for (const u32 feeder : feeders) mark(feeder, 0);
    }
    return std::ranges::count_if(feeders, [&](u32 feeder) { return open.contains({feeder, 0}); });
  };
  EXPECT_EQ(linked_after(3), 0);
  EXPECT_EQ(linked_after(7), 4);
  EXPECT_EQ(linked_after(50), 4);
}

TEST_F(Routers, KeepABusyLinkToAProcessThatIsNoHub) {
  seat_without_hub = 1;
  list(16);
  for (const u32 seat : {0, 1}) start(seat);
  for (u64 second = 0; second < 40; ++second) {
    pass(1s);
    send(1, 0, second);
  }
  send(0, 1, 1);
  pass(5ms);
  EXPECT_THAT((arrived[{0, 1}]), ElementsAre(1));
}

TEST_F(Routers, StillReachTheRestOfAMachineWhoseLastHubHasEnded) {
  start_all(16);
  start(kBeside + 5);
  pass(20s);
  end(5);
  for (const u32 from : {0, 1, 4}) send(from, kBeside + 5, 1);
  pass(50ms);
  for (const u32 from : {0, 1, 4}) EXPECT_THAT((arrived[{from, kBeside + 5}]), ElementsAre(1)) << from;
}

TEST_F(Routers, DialAProcessOfTheirOwnGroupIfNoHubIsLeft) {
  list(16);
  for (const u32 seat : {4, 5}) start(kBeside + seat);
  pass(20s);
  send(kBeside + 4, kBeside + 5, 1);
  pass(2s);
  EXPECT_THAT((arrived[{kBeside + 4, kBeside + 5}]), ElementsAre(1));
}

TEST_F(Routers, GoRoundAStalledSecondHopAndDeliverOnce) {
  start_all(16);
  is_held = [](Link link) { return link == Link(4, 5); };
  send(0, 5, 1);
  send(0, 5, 2);
  pass(30ms);
  EXPECT_THAT(arrived, IsEmpty());
  pass(50ms);
  send(0, 5, 3);
  pass(5ms);
  EXPECT_THAT((arrived[{0, 5}]), ElementsAre(1, 2, 3));
  is_held = [](Link) { return false; };
  pass(5s);
  EXPECT_THAT((arrived[{0, 5}]), ElementsAre(1, 2, 3));
  EXPECT_THAT(broken, IsEmpty());
}

TEST_F(Routers, TakeEveryFlowOffAPathOnceOneHasGoneRoundIt) {
  start_all(16);
  is_held = [](Link link) { return link == Link(0, 4) || link == Link(4, 0); };
  send(0, 4, 1);
  pass(kStalledAfter);
  send(0, 5, 2);
  pass(1ms);
  ASSERT_THAT((arrived[{0, 5}]), IsEmpty()) << "it is meant to go through the same machine";
  routers.at(0)->handle(now(), LinkStalled{"4", Lane::control});
  pass(kStalledAfter);
  EXPECT_THAT((arrived[{0, 4}]), ElementsAre(1));
  EXPECT_THAT((arrived[{0, 5}]), ElementsAre(2));
}

TEST_F(Routers, TakeThreeHopsAtOnceIfBothShortWaysHaveEmptySeats) {
  list(16);
  for (const u32 seat : {0, 2, 3, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15}) start(seat);
  pass(3s);
  send(0, 5, 1);
  pass(5ms);
  EXPECT_THAT((arrived[{0, 5}]), ElementsAre(1));
  EXPECT_FALSE(queues.contains({0, 5}));
}

TEST_F(Routers, RepeatALostPieceOverTheOnlyWayWhateverItsLatency) {
  list(16);
  for (const u32 seat : {0, 2, 6, 5}) start(seat);
  const auto is_direct = [](Link link) { return link == Link(0, 5) || link == Link(5, 0); };
  for (u32 latency_ms = 2; latency_ms <= 30; ++latency_ms) {
    pass(3s);
    send(0, 5, latency_ms);
    ASSERT_EQ(routers[0]->take_sends().size(), 1);
    for (u32 passed_ms = 0; passed_ms < 2000; passed_ms += latency_ms) {
      is_held = [](Link) { return true; };
      pass(1ms * (latency_ms - 1));
      is_held = is_direct;
      pass(1ms);
    }
    ASSERT_THAT(std::exchange(arrived[{0, 5}], {}), ElementsAre(latency_ms));
  }
}

TEST_F(Routers, RepeatWhatHubsHaveLostThoughThereIsMoreOfItThanCredit) {
  start_all(16);
  const std::array<u32, 8> stores{6, 7, 9, 10, 11, 13, 14, 15};
  for (const u32 store : stores) send(0, store, 1, 700 * KiB, Lane::bulk);
  routers[0]->take_sends();
  pass(500ms);
  send(0, 5, 1, 600 * KiB, Lane::tick);
  routers[0]->take_sends();
  pass(200ms);
  EXPECT_THAT((arrived[{0, 5}]), ElementsAre(1)) << "no other lane spends the ticks' credit";
  pass(1s);
  for (const u32 store : stores) EXPECT_THAT((arrived[{0, store}]), ElementsAre(1)) << store;
  EXPECT_THAT(broken, IsEmpty());
}

TEST_F(Routers, SendNoCopiesToAFrozenPeerAndReportItsSilence) {
  start_all(16);
  is_held = [](Link link) { return link.second == 5; };
  send(0, 5, 1, 1000);
  pass(kLinkSilenceTimeout + 1s);
  u64 bytes = 0;
  for (const auto& [link, queue] : queues) {
    for (const Message& message : queue) {
      if (const auto* parcel = std::get_if<Parcel>(&message)) bytes += parcel->body.size();
    }
  }
  EXPECT_EQ(bytes, 1000);
  EXPECT_THAT(broken, ElementsAre(Link(0, 5)));
}

TEST_F(Routers, ReportABreakWhenThePeerHasRestarted) {
  start_all(16);
  send(0, 5, 1);
  pass(100ms);
  start(5);
  send(0, 5, 2);
  pass(10ms);
  EXPECT_THAT(broken, ElementsAre(Link(0, 5)));
  send(0, 5, 3);
  pass(10ms);
  EXPECT_THAT((arrived[{0, 5}]), ElementsAre(1, 3));
}

TEST_F(Routers, HoldBoundedBulkBytesForOthersAndLoseNothing) {
  start_all(40);
  is_held = [](Link link) { return link.second == 1; };
  for (u32 sender = 4; sender < 40; sender += 4) send(sender, 1, 1, 3 * MiB, Lane::bulk);
  pass(100ms);
  EXPECT_LE((queues[{0, 1}].size()) * kWindowBytes / 8, kMostTransitBytes / 2 + kWindowBytes / 4);
  EXPECT_GE((queues[{0, 1}].size()) * kWindowBytes / 8, kMostTransitBytes / 2);
  is_held = [](Link) { return false; };
  pass(2s);
  for (u32 sender = 4; sender < 40; sender += 4) EXPECT_THAT((arrived[{sender, 1}]), ElementsAre(1));
  EXPECT_THAT(broken, IsEmpty());
}

TEST_F(Routers, BeginToRouteWhenGuestsMakeTheClusterLarge) {
  start_all(3);
  for (u32 guest = 3; guest < 16; ++guest) {
    start(guest);
    pass(200ms);
  }
  pass(15s);
  for (const auto& [seat, router] : routers) EXPECT_TRUE(router->is_routing() && router->has_settled()) << seat;
  send(1, 14, 1);
  send(14, 1, 2);
  pass(5ms);
  EXPECT_EQ(arrived.size(), 2);
  EXPECT_FALSE(queues.contains({1, 14}) || queues.contains({14, 1}));
}

TEST_F(Routers, AddNothingInASmallClusterHoweverManyHaveComeAndGone) {
  start_all(3);
  for (u32 guest = 3; guest < 16; ++guest) {
    start(guest);
    pass(10s);
    if (guest != 5 && guest != 15) end(guest);
  }
  for (const auto& [seat, router] : routers) EXPECT_FALSE(router->is_routing()) << seat;
  send(5, 15, 1);
  send(15, 5, 2);
  pass(2ms);
  EXPECT_EQ(arrived.size(), 2);
}

TEST_F(Routers, KeepUsingTheirLinksWhileTheyDialTheirHubs) {
  start_all(6);
  const auto is_new = [](u32 from, u32 to) { return Link(from, to) != Link(2, 5) && Link(from, to) != Link(0, 6); };
  start(6);
  while (!routers.at(2)->is_routing()) pass(1ms);
  is_held = [&](Link link) { return is_new(link.first, link.second) && is_new(link.second, link.first); };
  for (u64 id = 1; id <= 100; ++id) {
    if (id == 20) is_held = [](Link) { return false; };
    send(2, 5, id);
    pass(10ms);
    ASSERT_EQ((arrived[{2, 5}].size()), id);
    pass(90ms);
  }
}

TEST_F(Routers, SettleThoughTheirFewLinksKeepComingUpAgain) {
  list(16);
  start(0);
  start(1);
  for (int round = 0; round < 5; ++round) {
    pass(3s);
    EXPECT_FALSE(round < 3 && routers.at(1)->has_settled()) << round;
    routers.at(1)->handle(now(), LinkBroken{"0", Lane::control});
  }
  EXPECT_TRUE(routers.at(1)->has_settled());
}

TEST_F(Routers, DialEachOtherWhenTooFewAreLeftForAnyWay) {
  list(16);
  for (const u32 seat : {0, 5}) start(seat);
  pass(5s);
  send(0, 5, 1);
  pass(2s);
  EXPECT_THAT((arrived[{0, 5}]), ElementsAre(1));
}

TEST(Seats, LeaveRoomWithinTheLimitAtAnyLikelySize) {
  const partition::SeatPlan plan;
  for (const u32 machines : {300, 1000, 1024, 1025, 30'000}) {
    u32 links = 0;
    for (u32 seat = 0; seat < machines; ++seat) links += plan.hops_between(0, seat) == 1 ? 1 : 0;
    EXPECT_EQ(links, plan.most_links(machines - 1));
    EXPECT_LT(links, kMostLinkedMachines - 16);
  }
}

}  // namespace
}  // namespace tickgrid::protocol::routing
