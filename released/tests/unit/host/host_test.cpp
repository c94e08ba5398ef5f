#include <fmt/format.h>
#include <gmock/gmock.h>

#include <csignal>

#include "net/sockets.hpp"
#include "os/failpoint.hpp"
#include "os/log.hpp"
#include "tickgrid/settings.hpp"
#include "unit/host/harness.hpp"

namespace tickgrid::host {
namespace {

using testing::HasSubstr;

/// Does nothing but advance, in the way that it is given.
class Stepper : public protocol::StateMachine {
 public:
  explicit Stepper(std::function<Instant(Instant, protocol::Effects&)> step) : step_(std::move(step)) {}

  void handle(Instant /*now*/, protocol::Event /*event*/) override { ++events; }
  Instant advance(Instant now) override { return step_(now, effects_); }

  u64 events = 0;

 private:
  std::function<Instant(Instant, protocol::Effects&)> step_;
};

/// Whose child process starts afresh, without the threads of earlier tests.
class HostDeathTest : public testing::Test {
  void SetUp() override { GTEST_FLAG_SET(death_test_style, "threadsafe"); }
};

TEST(Host, AnAddressThatCannotBeHadIsTheUsersMistake) {
  const Host first({});
  for (const Address& address : {first.address(), Address("8700"), Address("127.0.0.1:70000")}) {
    EXPECT_THROW(Host({.listen = address}), UserError) << address;
  }
  EXPECT_THROW(Host({.credentials = net::Credentials{"no", "such", "files"}}), UserError);
}

TEST(Host, AdvertisesTheHostThatItIsTold) {
  EXPECT_THAT(Host({.advertised_host = "::1"}).address(), testing::MatchesRegex(R"(\[::1\]:[1-9][0-9]+)"));
}

TEST(Host, AdvancesAMachineOnlyWhenItIsDue) {
  Instant due;
  int calls = 0;
  Stepper machine([&](Instant now, protocol::Effects& effects) {
    EXPECT_GE(now, due);
    effects.exit = ++calls == 20;
    return due = now + calls % 5 * 700us;
  });
  EXPECT_EQ(Host({}).run(machine), 0);
}

TEST(Host, ABusyMachineAndAFloodOfMessagesBothGetTheirTurns) {
  Host host({});
  std::atomic<bool> over = false;
  std::jthread flood([&, to = host.address()] {
    const Bytes shared = patterned(64 * KiB);
    Stepper sender([&](Instant now, protocol::Effects& effects) {
      effects.send(to, protocol::Lane::tick, protocol::Frame{.batches = shared});
      effects.exit = over;
      return now;
    });
    Host({}).run(sender);
  });
  u64 turns_in_the_flood = 0;
  Stepper busy([&](Instant now, protocol::Effects& effects) {
    turns_in_the_flood += busy.events > 0 ? 1 : 0;
    effects.exit = turns_in_the_flood > 100 && busy.events > 2000;
    return now;
  });
  EXPECT_EQ(host.run(busy), 0);
  over = true;
}

TEST(Host, SignalsBecomeEvents) {
  TestHost test_host;
  for (const int signal : {SIGTERM, SIGINT}) {
    std::raise(signal);
    test_host.next<protocol::Terminate>();
  }
}

TEST(Host, ServesMetricsThatPromtoolAcceptsWhateverStrangersDo) {
  const TemporaryFolder folder;
  TestHost test_host(
      {.etcd = etcd::EtcdOptions{{free_address()}}, .folder = folder.path(), .metrics_listen = "127.0.0.1:0"});
  test_host.act([](protocol::Effects& effects) {
    effects.debug("a \"quoted\" event", "");
    effects.disk_requests.push_back({.file = "file"});
  });
  test_host.next<protocol::DiskResult>();
  const Address address = test_host.host().metrics_address().value();
  std::deque<Stranger> silent;
  for (int i = 0; i < 40; ++i) silent.emplace_back(address);
  const auto answer_to = [&](std::string_view request) {
    const Stranger client(address);
    client.say(request);
    return client.listen();
  };
  EXPECT_EQ(answer_to(patterned(100'000).text()), "");
  EXPECT_THAT(answer_to("GET /other HTTP/1.1\r\n\r\n"), HasSubstr("404"));

  const std::string answer = answer_to("GET /metrics HTTP/1.1\r\n\r\n");
  EXPECT_THAT(answer, HasSubstr("\ntickgrid_test_value 4\n"));
  EXPECT_THAT(answer, HasSubstr(R"(tickgrid_disk_request_seconds_bucket{kind="write",le="+Inf"} 1)"));
  const auto page = folder.add_file("page", answer.substr(answer.find("\r\n\r\n") + 4));
  EXPECT_EQ(std::system(fmt::format("promtool check metrics < {}", page.string()).c_str()), 0);
}

TEST(Host, AFloodFromOneAddressDoesNotPushOutASlowScrapeFromAnother) {
  TestHost test_host({.metrics_listen = "127.0.0.1:0"});
  const Address address = test_host.host().metrics_address().value();
  const Stranger prometheus(address);
  std::deque<Stranger> flood;
  for (int i = 0; i < 100; ++i) flood.emplace_back(address, "127.0.0.66");
  EXPECT_EQ(flood.front().listen(), "");
  prometheus.say("GET /metrics HTTP/1.1\r\n\r\n");
  EXPECT_THAT(prometheus.listen(), HasSubstr("tickgrid_test_value"));
}

TEST_F(HostDeathTest, AViolationIsLoggedAndEndsTheProcess) {
  Stepper machine([](Instant, protocol::Effects&) -> Instant { throw Violation("a \"range\" has two owners"); });
  EXPECT_EXIT((os::name_process("worker", 7), std::exit(Host({}).run(machine))), testing::ExitedWithCode(1),
              R"(\{"time":"20[-0-9]+T[:.0-9]+Z","level":"error","role":"worker","id":7,"event":"fatal",)"
              R"("text":"a \\"range\\" has two owners"\})");
}

TEST_F(HostDeathTest, AFailpointFiresAtTheNthLogEvent) {
  int calls = 0;
  Stepper machine([&](Instant now, protocol::Effects& effects) {
    effects.debug("step", "");
    effects.info("call", std::to_string(++calls));
    return now;
  });
  EXPECT_EXIT((::setenv("TICKGRID_STRIKE", "step:3:kill", 1), Host({}).run(machine)), testing::KilledBySignal(SIGKILL),
              "\"text\":\"3\"}\n[^\n]*\"strike\"");
}

TEST_F(HostDeathTest, AStderrThatNobodyReadsStopsNothing) {
  const auto log_into_a_blocked_pipe = [] {
    std::array<int, 2> ends{};
    ensure(::pipe(ends.data()) == 0 && ::dup2(ends[1], STDERR_FILENO) >= 0, "cannot make a pipe");
    for (int i = 0; i < 5000; ++i) os::write_log(protocol::LogEvent::Level::error, "chatter", std::string(KiB, 'x'));
    std::exit(0);
  };
  EXPECT_EXIT(log_into_a_blocked_pipe(), testing::ExitedWithCode(0), "");
}

TEST(Failpoint, AMistypedOneIsRefusedRatherThanIgnored) {
  EXPECT_EQ(os::parse_failpoint("sealed:stop").signal, SIGSTOP);
  for (const char* text : {"sealed", "sealed:0:kill", "sealed:2x:kill", "sealed:2:pause", "a:1:2:kill"}) {
    EXPECT_THROW(os::parse_failpoint(text), UserError) << text;
  }
}

}  // namespace
}  // namespace tickgrid::host
