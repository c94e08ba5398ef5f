#include "os/forked_call.hpp"

#include <fmt/format.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <ctime>
#include <filesystem>
#include <fstream>
#include <memory>
#include <optional>
#include <system_error>
#include <utility>

#include "os/unique_fd.hpp"

namespace tickgrid::os {
namespace {

/// For each attempt, how long the copy may stand still.
constexpr std::array kPatienceMs{250, 500, 1000};
/// A process brings these on itself. Any other comes from its host.
constexpr std::array kCrashSignals{SIGSEGV, SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGTRAP, SIGSYS};

/// The start of the memory that the two processes share. The result follows it.
struct Reply {
  enum class State : char { none, returned, threw } state;
  std::array<char, 2048> error;
};

/// A connection would stay open for as long as the copy held it.
void close_all_but_files() {
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd", ignored)) {
    const int descriptor = std::stoi(entry.path().filename());
    struct stat status = {};
    if (descriptor <= STDERR_FILENO || ::fstat(descriptor, &status) != 0) continue;
    if (!S_ISREG(status.st_mode) && !S_ISDIR(status.st_mode)) ::close(descriptor);
  }
}

void limit_processor_time(std::chrono::seconds most) {
  sigset_t signals;
  ::sigemptyset(&signals);
  ::sigaddset(&signals, SIGXCPU);
  ::pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
  rlimit limit{};
  ::getrlimit(RLIMIT_CPU, &limit);
  limit.rlim_cur = std::min(limit.rlim_max, rlim_t(most.count()));
  ::setrlimit(RLIMIT_CPU, &limit);
}

/// One that waits for a core or for a page does not sleep.
bool sleeps(pid_t process) {
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", process)), line, '\0');
  const std::size_t name_end = line.rfind(')');
  return name_end == std::string::npos || line.find_first_of("RD", name_end) != name_end + 2;
}

/// Returns false if the child has slept for so long.
bool await_end(pid_t child, int patience_ms) {
  const UniqueFd handle(int(::syscall(SYS_pidfd_open, child, 0)));
  if (!handle) return true;
  clockid_t clock{};
  ::clock_getcpuclockid(child, &clock);
  timespec used{};
  for (pollfd ended{.fd = handle.get(), .events = POLLIN}; ::poll(&ended, 1, patience_ms) != 1;) {
    const timespec before = used;
    ::clock_gettime(clock, &used);
    if (used.tv_sec == before.tv_sec && used.tv_nsec == before.tv_nsec && sleeps(child)) return false;
  }
  return true;
}

/// Returns the child's status, or nothing if it could not be made, or has stood still and was killed for that.
std::optional<int> run_child(const std::function<void()>& body, int patience_ms) {
  const pid_t parent = ::getpid();
  const pid_t child = ::fork();
  if (child < 0) return std::nullopt;
  if (child == 0) {
    if (::prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && ::getppid() == parent) body();
    // A sanitizer would intercept _exit(), and report the threads that the copy never had as leaked.
    ::syscall(SYS_exit_group, 0);
  }
  const bool ends = await_end(child, patience_ms);
  if (!ends) ::kill(child, SIGKILL);
  int status = 0;
  while (::waitpid(child, &status, 0) < 0 && errno == EINTR) {
  }
  return ends ? std::optional(status) : std::nullopt;
}

}  // namespace

void call_in_fork(const std::function<void()>& work, std::span<std::byte> result,
                  std::chrono::seconds most_processor_time) {
  const std::size_t size = sizeof(Reply) + result.size();
  void* const mapped = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (mapped == MAP_FAILED) return work();
  const std::shared_ptr<Reply> reply(new (mapped) Reply{}, [size](Reply* start) { ::munmap(start, size); });
  const std::span returned(static_cast<std::byte*>(mapped) + sizeof(Reply), result.size());
  const auto body = [&]() noexcept {
    try {
      close_all_but_files();
      limit_processor_time(most_processor_time);
      work();
      std::ranges::copy(result, returned.begin());
      reply->state = Reply::State::returned;
    } catch (const std::exception& error) {
      std::string_view(error.what()).copy(reply->error.data(), reply->error.size() - 1);
      reply->state = Reply::State::threw;
    }
  };
  int killed_by = 0;
  for (const int patience_ms : kPatienceMs) {
    const std::optional<int> status = run_child(body, patience_ms);
    if (reply->state == Reply::State::returned) return void(std::ranges::copy(returned, result.begin()));
    if (reply->state == Reply::State::threw) throw std::runtime_error(reply->error.data());
    // A lock that another thread held at the fork stays locked in the copy, so the next may have more luck.
    if (!status) continue;
    if (!WIFSIGNALED(*status))
      throw std::runtime_error(fmt::format("the process that tried it exited with status {}", WEXITSTATUS(*status)));
    killed_by = WTERMSIG(*status);
    if (killed_by == SIGXCPU)
      throw std::runtime_error(fmt::format("trying it took over {} s of processor time", most_processor_time.count()));
    if (std::ranges::count(kCrashSignals, killed_by) > 0)
      throw std::runtime_error(fmt::format("the process that tried it was killed by signal {}", killed_by));
  }
  if (killed_by == 0) return work();
  throw std::system_error(std::make_error_code(std::errc::operation_canceled),
                          fmt::format("its process keeps being killed by signal {}, perhaps for memory", killed_by));
}

}  // namespace tickgrid::os
