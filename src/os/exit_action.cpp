#include "os/exit_action.hpp"

#include <fcntl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <system_error>
#include <utility>

namespace tickgrid::os {
namespace {

[[noreturn]] void await_the_end(int lifeline, const std::function<void()>& act) {
  ::setsid();
  ::dup2(lifeline, STDIN_FILENO);
  // Whoever reads our parent's output must not have to wait for us.
  const int nowhere = ::open("/dev/null", O_WRONLY);
  for (const int output : {STDOUT_FILENO, STDERR_FILENO}) ::dup2(nowhere, output);
  ::closefrom(STDERR_FILENO + 1);
  char nothing = 0;
  while (::read(STDIN_FILENO, &nothing, 1) < 0 && errno == EINTR) {
  }
  sigset_t none;
  ::sigemptyset(&none);
  ::pthread_sigmask(SIG_SETMASK, &none, nullptr);
  try {
    act();
  } catch (const std::exception&) {
    ::_exit(1);
  }
  ::_exit(0);
}

}  // namespace

ExitAction::ExitAction(const std::function<void()>& act) {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) throw std::system_error(errno, std::system_category(), "pipe");
  const UniqueFd far_end(ends[0]);
  lifeline_ = UniqueFd(ends[1]);
  pid_ = ::fork();
  if (pid_ < 0) throw std::system_error(errno, std::system_category(), "fork");
  if (pid_ == 0) await_the_end(far_end.get(), act);
}

void ExitAction::revoke() {
  if (pid_ == 0) return;
  ::kill(pid_, SIGKILL);
  ::waitpid(std::exchange(pid_, 0), nullptr, 0);
}

}  // namespace tickgrid::os
