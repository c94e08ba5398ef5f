#include "os/forked_call.hpp"

#include <gmock/gmock.h>
#include <poll.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <csignal>
#include <latch>
#include <mutex>
#include <thread>

namespace tickgrid::os {
namespace {

auto fails_with(const char* text) { return testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr(text)); }

TEST(ForkedCall, ACrashOrAnErrorIsThrownHere) {
  EXPECT_THAT([] { call_in_fork([] { ::kill(::getpid(), SIGKILL); }, {}); },
              testing::ThrowsMessage<std::system_error>(testing::HasSubstr("signal 9")));
  EXPECT_THAT([] { call_in_fork([] { ::_exit(0); }, {}); }, fails_with("status 0"));
  EXPECT_THAT([] { call_in_fork([] { throw std::logic_error("no fuel"); }, {}); }, fails_with("no fuel"));
}

/// Calls work(how often it has been begun), and returns that number.
int times_begun(const std::function<void(int)>& work) {
  void* const shared = ::mmap(nullptr, sizeof(int), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  int& begun = *static_cast<int*>(shared);
  call_in_fork([&] { work(++begun); }, {});
  const int times = begun;
  ::munmap(shared, sizeof(int));
  return times;
}

TEST(ForkedCall, ACopyThatTheKernelHoldsUpKeepsItsWork) {
  const auto wait_in_the_kernel = [](int /*attempt*/) {
    if (::syscall(SYS_clone, CLONE_VFORK | SIGCHLD, 0, 0, 0, 0) != 0) return;
    ::poll(nullptr, 0, 1200);
    ::syscall(SYS_exit_group, 0);
  };
  EXPECT_EQ(times_begun(wait_in_the_kernel), 1);
}

TEST(ForkedCall, ACopyThatTheHostKillsIsMadeAgain) {
  const auto die_once = [](int attempt) {
    if (attempt == 1) ::kill(::getpid(), SIGKILL);
  };
  EXPECT_EQ(times_begun(die_once), 2);
}

TEST(ForkedCall, EndlessWorkIsAnError) {
  const auto spin = [] {
    for (volatile bool spins = true; spins;) {
    }
  };
  EXPECT_THAT([&] { call_in_fork(spin, {}, std::chrono::seconds(1)); }, fails_with("over 1 s of processor time"));
}

TEST(ForkedCall, WorkThatNeedsAnotherThreadIsDoneHere) {
  std::latch asked(1);
  std::latch answered(1);
  const std::jthread pool([&] {
    asked.wait();
    answered.count_down();
  });
  const auto work = [&] {
    asked.count_down();
    answered.wait();
  };
  call_in_fork(work, {});
  EXPECT_TRUE(answered.try_wait());
}

TEST(ForkedCall, ALockThatAnotherThreadHeldAtTheForkDoesNotHangIt) {
  std::mutex mutex;
  std::latch held(1);
  const std::jthread holder([&] {
    const std::lock_guard lock(mutex);
    held.count_down();
    std::this_thread::sleep_for(std::chrono::milliseconds(300));
  });
  held.wait();
  int answer = 0;
  const auto work = [&] {
    const std::lock_guard lock(mutex);
    answer = 7;
  };
  call_in_fork(work, std::as_writable_bytes(std::span(&answer, 1)));
  EXPECT_EQ(answer, 7);
}

}  // namespace
}  // namespace tickgrid::os
