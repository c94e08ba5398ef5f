#include "net/links/socket_set.hpp"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <deque>

namespace tickgrid::net {
namespace {

/// Far longer than any test takes, so the real clock decides nothing.
constexpr Duration kPause = 1h;

struct SocketSetTest : testing::Test {
  SocketSetTest() {
    for (std::optional<SocketSet::Member>& member : members) {
      std::array<int, 2> ends{};
      ensure(::socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()) == 0, "socketpair");
      writers.emplace_back(ends[0]);
      Tcp::socket socket(context, Tcp::v4(), ends[1]);
      member.emplace(set, socket, [this, reader = ends[1]] {
        read.push_back(' ');
        ::recv(reader, &read.back(), 1, MSG_DONTWAIT);
        after_reading();
        return can_wait;
      });
    }
  }

  void say(std::size_t to, char byte) { ensure(::write(writers[to].get(), &byte, 1) == 1, "write"); }
  /// What wakes the thread.
  std::string listen() {
    context.restart();
    context.poll();
    return std::exchange(read, {});
  }

  asio::io_context context;
  SocketSet set{context};
  std::deque<os::UniqueFd> writers;
  std::array<std::optional<SocketSet::Member>, 2> members;
  std::string read;
  bool can_wait = true;
  std::function<void()> after_reading = [] {};
};

TEST_F(SocketSetTest, BytesThatKeepComingAreReadTogetherAfterThePause) {
  EXPECT_EQ(set.doze(clock_now(), kPause), kNever);
  say(0, 'a');
  EXPECT_EQ(listen(), "a");
  const Instant wake_at = set.doze(clock_now(), kPause);
  say(0, 'b');
  say(1, 'c');
  EXPECT_EQ(listen(), "");
  EXPECT_EQ(set.doze(wake_at, kPause), wake_at);
  EXPECT_EQ(listen(), "bc");
}

TEST_F(SocketSetTest, AfterASilentPauseItListensAgain) {
  say(0, 'a');
  listen();
  EXPECT_EQ(set.doze(set.doze(clock_now(), kPause), kPause), kNever);
  say(1, 'b');
  EXPECT_EQ(listen(), "b");
}

TEST_F(SocketSetTest, WhatCameInADozeIsReadAsSoonAsItIsNeeded) {
  say(0, 'a');
  listen();
  set.doze(clock_now(), kPause);
  say(1, 'b');
  set.doze(clock_now(), 0s);
  EXPECT_EQ(read, "b");
}

TEST_F(SocketSetTest, AReaderThatCannotWaitKeepsItAwake) {
  can_wait = false;
  say(0, 'a');
  listen();
  EXPECT_EQ(set.doze(clock_now(), kPause), kNever);
  say(0, 'b');
  EXPECT_EQ(listen(), "b");
}

TEST_F(SocketSetTest, AReaderMayEndEveryMember) {
  after_reading = [this] {
    for (auto& member : members) member.reset();
  };
  say(0, 'a');
  say(1, 'b');
  EXPECT_EQ(listen(), "a");
}

}  // namespace
}  // namespace tickgrid::net
