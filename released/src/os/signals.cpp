#include "os/signals.hpp"

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <csignal>

namespace tickgrid::os {
namespace {

sigset_t stop_signals() {
  sigset_t signals;
  ::sigemptyset(&signals);
  ::sigaddset(&signals, SIGINT);
  ::sigaddset(&signals, SIGTERM);
  struct sigaction on_hangup {};
  ::sigaction(SIGHUP, nullptr, &on_hangup);
  if (on_hangup.sa_handler != SIG_IGN) ::sigaddset(&signals, SIGHUP);  // or else we run under nohup
  return signals;
}

std::atomic<pthread_t> collector;

/// A model's library may have started threads that do not block the signal.
void pass_on(int number) { ::pthread_kill(collector, number); }

}  // namespace

StopSignals::StopSignals() {
  const sigset_t signals = stop_signals();
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  collector = ::pthread_self();
  for (const int number : {SIGINT, SIGTERM, SIGHUP}) {
    if (::sigismember(&signals, number) == 1) std::signal(number, pass_on);
  }
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGCHLD, SIG_DFL);  // if our parent ignored it, we could not learn how a child ended
}

std::optional<int> StopSignals::wait(Duration timeout) const {
  const sigset_t signals = stop_signals();
  const Instant deadline = std::chrono::steady_clock::now() + timeout;
  while (true) {
    const Duration left = std::max(deadline - std::chrono::steady_clock::now(), Duration{});
    const auto seconds = std::chrono::floor<std::chrono::seconds>(left);
    const timespec limit{.tv_sec = seconds.count(), .tv_nsec = (left - seconds).count()};
    if (const int number = ::sigtimedwait(&signals, nullptr, &limit); number > 0) return number;
    // Being paused and resumed interrupts the wait too.
    if (errno != EINTR) return std::nullopt;
  }
}

std::optional<int> StopSignals::wait_for_interrupt(Duration timeout) const {
  constexpr Duration kEchoesLast = 250ms;
  const std::optional<int> first = wait(timeout);
  const Instant end = std::chrono::steady_clock::now() + kEchoesLast;
  while (first && wait(end - std::chrono::steady_clock::now())) {
  }
  return first;
}

}  // namespace tickgrid::os
