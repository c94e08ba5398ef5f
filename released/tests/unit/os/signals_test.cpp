#include "os/signals.hpp"

#include <gtest/gtest.h>
#include <sys/wait.h>

#include <csignal>
#include <latch>
#include <thread>

namespace tickgrid::runtime {
namespace {

using namespace std::chrono_literals;

TEST(StopSignals, APauseDoesNotCutAWaitShort) {
  const pid_t child = ::fork();
  ASSERT_GE(child, 0);
  if (child == 0) {
    const Instant began = std::chrono::steady_clock::now();
    os::StopSignals().wait(300ms);
    ::_exit(std::chrono::steady_clock::now() - began >= 300ms ? 0 : 1);
  }
  int status = 0;
  while (::waitpid(child, &status, WNOHANG) == 0) {
    for (const int signal : {SIGSTOP, SIGCONT}) {
      ::kill(child, signal);
      std::this_thread::sleep_for(10ms);
    }
  }
  EXPECT_EQ(status, 0);
}

TEST(StopSignals, AThreadThatWasStartedEarlierPassesTheSignalOn) {
  const auto stop_beside_a_thread = [] {
    std::latch is_ready(1);
    std::thread earlier([&] {
      is_ready.wait();
      std::raise(SIGTERM);
    });
    const os::StopSignals signals;
    is_ready.count_down();
    earlier.join();
    ::_exit(signals.wait(60s).value_or(0));
  };
  EXPECT_EXIT(stop_beside_a_thread(), testing::ExitedWithCode(SIGTERM), "");
}

}  // namespace
}  // namespace tickgrid::runtime
