#include "net/resolver.hpp"

#include <gtest/gtest.h>

#include <atomic>
#include <boost/asio/post.hpp>
#include <future>
#include <thread>

namespace tickgrid::runtime {
namespace {

class ResolverTest : public testing::Test {
 protected:
  /// The name "lost" resolves until `is_silent` is set. From then on its lookups last as long as the test.
  struct NameServer {
    std::atomic<bool> is_silent = false;
    std::atomic<int> silent_lookups = 0;
    std::shared_future<void> test_over;
  };

  ResolverTest() {
    server->test_over = test_over.get_future();
    lookups = std::make_shared<net::Lookups>([server = server](const std::string& host) -> net::Resolver::Addresses {
      if (host != "lost" || !server->is_silent) return {asio::ip::make_address("192.0.2.1")};
      ++server->silent_lookups;
      server->test_over.wait();
      return {};
    });
    asio::use_service<net::Resolver>(context).lookups = lookups;
  }

  std::vector<net::Tcp::endpoint> endpoints_of(const Address& address) {
    std::optional<std::vector<net::Tcp::endpoint>> found;
    net::resolve(context, address, [&](std::vector<net::Tcp::endpoint> endpoints) { found = std::move(endpoints); });
    context.restart();
    while (!found && context.run_one_for(std::chrono::minutes(1)) > 0) {
    }
    return found.value();
  }

  /// Timers fire in the order of their deadlines, however busy the machine is.
  void expect_soon(const bool& is_answered) {
    asio::steady_timer limit(context, std::chrono::milliseconds(250));
    limit.async_wait([&](net::ErrorCode) { EXPECT_TRUE(is_answered); });
    context.restart();
    context.run();
  }

  std::promise<void> test_over;
  std::shared_ptr<NameServer> server = std::make_shared<NameServer>();
  std::shared_ptr<net::Lookups> lookups;
  asio::io_context context;
  const std::vector<net::Tcp::endpoint> expected{{asio::ip::make_address("192.0.2.1"), 80}};
};

TEST_F(ResolverTest, ANameThatDoesNotAnswerHoldsUpNoOther) {
  server->is_silent = true;
  for (int request = 0; request < 100; ++request) net::resolve(context, "lost:80", [](const auto&) {});
  EXPECT_EQ(endpoints_of("well:80"), expected);
  EXPECT_LE(server->silent_lookups, 1);
}

TEST_F(ResolverTest, TheLastAddressServesWhileALookupHangs) {
  EXPECT_EQ(endpoints_of("lost:80"), expected);
  server->is_silent = true;
  EXPECT_EQ(endpoints_of("lost:80"), expected);
}

TEST_F(ResolverTest, ALookupThatHangsCostsADialLittleOfATakeoversTime) {
  asio::use_service<net::Resolver>(context).note_caller("lost", expected.front().address());
  server->is_silent = true;
  bool is_answered = false;
  net::resolve(context, "lost:80", [&](const auto&) { is_answered = true; });
  expect_soon(is_answered);
}

TEST_F(ResolverTest, ALinkSoonTriesTheLastAddressAsAGuess) {
  EXPECT_EQ(endpoints_of("lost:80"), expected);
  server->is_silent = true;
  bool has_guessed = false;
  net::resolve(context, "lost:80", net::Haste::may_guess,
               [&](const auto& found, bool is_guess) { has_guessed = is_guess && found == expected; });
  expect_soon(has_guessed);
}

TEST_F(ResolverTest, ALookupThatHangsIsWaitedForOnlyOnce) {
  EXPECT_EQ(endpoints_of("lost:80"), expected);
  server->is_silent = true;
  EXPECT_EQ(endpoints_of("lost:80"), expected);
  bool is_answered = false;
  net::resolve(context, "lost:80", [&](const auto& found) { is_answered = found == expected; });
  expect_soon(is_answered);
}

TEST_F(ResolverTest, ABlockingCallKnowsWhatAnEarlierOneFound) {
  asio::io_context earlier, later;
  net::resolve(earlier, "localhost:80", [](const auto&) {});
  earlier.run();
  EXPECT_FALSE(asio::use_service<net::Resolver>(later).lookups->known("localhost").last_found.empty());
}

TEST_F(ResolverTest, ACallersAddressServesThoseWhoWaitForItsName) {
  server->is_silent = true;
  asio::post(context,
             [&] { asio::use_service<net::Resolver>(context).note_caller("lost", expected.front().address()); });
  EXPECT_EQ(endpoints_of("lost:80"), expected);
}

TEST_F(ResolverTest, ALookupCountsForMoreThanACallersAddress) {
  const auto call = [&] {
    asio::use_service<net::Resolver>(context).note_caller("lost", asio::ip::make_address("192.0.2.9"));
  };
  call();
  const Instant began = net::clock_now();
  std::vector<net::Tcp::endpoint> first = endpoints_of("lost:80");
  // The caller's address rightly serves if the lookup's thread has had to wait this long for a processor.
  if (net::clock_now() - began >= std::chrono::milliseconds(100)) {
    while (lookups->known("lost").asked_at) std::this_thread::yield();
    first = endpoints_of("lost:80");
  }
  EXPECT_EQ(first, expected);
  call();
  server->is_silent = true;
  EXPECT_EQ(endpoints_of("lost:80"), expected);
}

}  // namespace
}  // namespace tickgrid::runtime
