#include "io/process/signals.hpp"

#include <csignal>

namespace tickgrid {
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

}  // namespace

StopSignals::StopSignals() {
  const sigset_t signals = stop_signals();
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGCHLD, SIG_DFL);  // if our parent ignored it, we could not learn how a child ended
}

std::optional<int> StopSignals::wait(Duration patience) const {
  const sigset_t signals = stop_signals();
  const auto seconds = std::chrono::floor<std::chrono::seconds>(patience);
  const timespec timeout{.tv_sec = seconds.count(), .tv_nsec = (patience - seconds).count()};
  const int number = ::sigtimedwait(&signals, nullptr, &timeout);
  return number > 0 ? std::optional(number) : std::nullopt;
}

}  // namespace tickgrid
