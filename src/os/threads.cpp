#include "os/threads.hpp"

#include <linux/futex.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <ctime>

namespace tickgrid::os {

std::thread start_background_thread(std::function<void()> work) {
  sigset_t all;
  sigset_t before;
  ::sigfillset(&all);
  ::pthread_sigmask(SIG_SETMASK, &all, &before);
  std::thread thread(std::move(work));
  ::pthread_sigmask(SIG_SETMASK, &before, nullptr);
  return thread;
}

Duration time_not_running() {
  timespec running{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &running);
  return std::chrono::steady_clock::now().time_since_epoch() - std::chrono::seconds(running.tv_sec) -
         std::chrono::nanoseconds(running.tv_nsec);
}

void wait_for_change(const std::atomic<u32>& word, u32 seen) {
  ::syscall(SYS_futex, &word, FUTEX_WAIT_PRIVATE, seen, nullptr);
}

void wake_waiters(const std::atomic<u32>& word, u32 threads) {
  ::syscall(SYS_futex, &word, FUTEX_WAKE_PRIVATE, threads);
}

OnOwnCore::OnOwnCore(u32 thread, u32 threads) {
  if (threads == 1 || ::sched_getaffinity(0, sizeof all_, &all_) != 0 || u32(CPU_COUNT(&all_)) != threads) return;
  u32 core = 0;
  for (u32 skipped = 0; !CPU_ISSET(core, &all_) || skipped++ < thread;) ++core;
  CPU_SET(core, &own_);
  is_bound_ = ::sched_setaffinity(0, sizeof own_, &own_) == 0;
}

OnOwnCore::~OnOwnCore() {
  if (cpu_set_t now; is_bound_ && ::sched_getaffinity(0, sizeof now, &now) == 0 && CPU_EQUAL(&now, &own_))
    ::sched_setaffinity(0, sizeof all_, &all_);
}

void lower_thread_priority(int niceness) {
  // On Linux, each thread has a priority of its own.
  ::setpriority(PRIO_PROCESS, ::gettid(), ::getpriority(PRIO_PROCESS, ::gettid()) + niceness);
}

}  // namespace tickgrid::os
