#include "os/child.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>
#include <system_error>

namespace tickgrid::os {
namespace {

constexpr int kInheritedAs = 3;

std::vector<char*> null_terminated(std::vector<std::string>& words) {
  std::vector<char*> pointers;
  pointers.reserve(words.size() + 1);
  for (std::string& word : words) pointers.push_back(word.data());
  pointers.push_back(nullptr);
  return pointers;
}

/// Runs between fork and exec in a threaded program, so it may not allocate or lock.
bool prepare_child(const Invocation& invocation, pid_t parent, int output, int inherited) {
  if (::prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || ::getppid() != parent) return false;
  ::setpgid(0, 0);
  ::setpriority(PRIO_PROCESS, 0, ::getpriority(PRIO_PROCESS, 0) + invocation.niceness);
  const int shared = ::fcntl(invocation.shared, F_DUPFD, kSharedDescriptor + 1);
  if (invocation.shared != -1 && shared == -1) return false;
  ::dup2(output, STDOUT_FILENO);
  ::dup2(output, STDERR_FILENO);
  ::dup2(::open("/dev/null", O_RDONLY), STDIN_FILENO);
  ::dup2(inherited, kInheritedAs);
  ::fcntl(kInheritedAs, F_SETFD, 0);
  if (shared != -1) ::dup2(shared, kSharedDescriptor);
  ::closefrom(shared != -1 ? kSharedDescriptor + 1 : kSharedDescriptor);
  // Until the exec, a signal would go to a handler of the parent's.
  for (const int number : {SIGINT, SIGTERM, SIGHUP}) {
    if (std::signal(number, SIG_DFL) == SIG_IGN) std::signal(number, SIG_IGN);
  }
  sigset_t none;
  ::sigemptyset(&none);
  ::pthread_sigmask(SIG_SETMASK, &none, nullptr);
  return invocation.working_folder.empty() || ::chdir(invocation.working_folder.c_str()) == 0;
}

}  // namespace

Child::Child(const Invocation& invocation, int output, int inherited) {
  std::vector<std::string> words = invocation.arguments;
  words.insert(words.begin(), invocation.program);
  std::vector<std::string> variables = invocation.environment.value_or(std::vector<std::string>{});
  const std::vector<char*> argv = null_terminated(words);
  const std::vector<char*> envp = null_terminated(variables);
  const std::string complaint = fmt::format("cannot run {}\n", words[0]);
  const pid_t parent = ::getpid();

  pid_ = ::fork();
  if (pid_ < 0) throw std::system_error(errno, std::system_category(), "fork");
  if (pid_ == 0) {
    if (prepare_child(invocation, parent, output, inherited)) {
      ::execve(invocation.is_this_program ? "/proc/self/exe" : argv[0], argv.data(),
               invocation.environment ? envp.data() : environ);
    }
    [[maybe_unused]] const ssize_t written = ::write(STDERR_FILENO, complaint.data(), complaint.size());
    ::_exit(127);
  }
  handle_ = UniqueFd(int(::syscall(SYS_pidfd_open, pid_, 0)));
  if (!handle_) {
    const int error = errno;
    ::kill(pid_, SIGKILL);
    ::waitpid(pid_, nullptr, 0);
    throw std::system_error(error, std::system_category(), "pidfd_open, which needs Linux 5.3");
  }
}

Child::~Child() {
  signal(SIGKILL);
  ::waitpid(pid_, nullptr, 0);
}

void Child::signal(int number) const { ::syscall(SYS_pidfd_send_signal, handle_.get(), number, nullptr, 0); }

std::optional<Exit> Child::wait(Duration timeout) const {
  pollfd ended{.fd = handle_.get(), .events = POLLIN};
  if (::poll(&ended, 1, int(in_ms(timeout))) != 1) return std::nullopt;
  siginfo_t info{};
  ::waitid(P_PID, pid_, &info, WEXITED | WNOWAIT);
  if (info.si_code != CLD_EXITED) return Exit{std::nullopt, fmt::format("was killed by signal {}", info.si_status)};
  return Exit{info.si_status, fmt::format("exited with status {}", info.si_status)};
}

}  // namespace tickgrid::os
