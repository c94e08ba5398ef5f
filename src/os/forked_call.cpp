#include "os/forked_call.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <spawn.h>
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

#include "os/files.hpp"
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

/// The child's status, or nothing if it has stood still and was killed for that.
std::optional<int> await_status(pid_t child, int patience_ms) {
  const bool ends = await_end(child, patience_ms);
  if (!ends) ::kill(child, SIGKILL);
  int status = 0;
  while (::waitpid(child, &status, 0) < 0 && errno == EINTR) {
  }
  return ends ? std::optional(status) : std::nullopt;
}

/// For a child that has not done its work. Throws if that is the work's fault, or else returns what has killed it.
int signal_from_host(int status, std::chrono::seconds most_processor_time) {
  if (!WIFSIGNALED(status))
    throw std::runtime_error(fmt::format("the process that tried it exited with status {}", WEXITSTATUS(status)));
  const int killed_by = WTERMSIG(status);
  if (killed_by == SIGXCPU)
    throw std::runtime_error(fmt::format("trying it took over {} s of processor time", most_processor_time.count()));
  if (std::ranges::count(kCrashSignals, killed_by) > 0)
    throw std::runtime_error(fmt::format("the process that tried it was killed by signal {}", killed_by));
  return killed_by;
}

std::system_error keeps_being_killed(int signal) {
  return {std::make_error_code(std::errc::operation_canceled),
          fmt::format("its process keeps being killed by signal {}, perhaps for memory", signal)};
}

/// It needs no copy of this process's memory. What it writes is thrown away.
pid_t run_again(const std::string& argument, int input) {
  std::vector<std::string> words;
  std::ifstream command_line("/proc/self/cmdline");
  for (std::string word; std::getline(command_line, word, '\0');) words.push_back(word);
  words.push_back(argument);
  std::vector<char*> argv(words.size() + 1);
  std::ranges::transform(words, argv.begin(), [](std::string& word) { return word.data(); });
  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawn_file_actions_adddup2(&actions, input, STDIN_FILENO);
  ::posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, "/dev/null", O_WRONLY, 0);
  ::posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  ::posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  pid_t child = 0;
  const int error = ::posix_spawn(&child, "/proc/self/exe", &actions, nullptr, argv.data(), environ);
  ::posix_spawn_file_actions_destroy(&actions);
  if (error != 0) throw std::system_error(error, std::system_category(), "no process can be started");
  return child;
}

/// As await_status(), and nothing too if the child could not be made.
std::optional<int> run_child(const std::function<void()>& body, int patience_ms) {
  const pid_t parent = ::getpid();
  const pid_t child = ::fork();
  if (child < 0) return std::nullopt;
  if (child == 0) {
    if (::prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && ::getppid() == parent) body();
    // A sanitizer would intercept _exit(), and report the threads that the copy never had as leaked.
    ::syscall(SYS_exit_group, 0);
  }
  return await_status(child, patience_ms);
}

}  // namespace

bool try_in_fork(const std::function<void()>& work, std::span<std::byte> result,
                 std::chrono::seconds most_processor_time) {
  const std::size_t size = sizeof(Reply) + result.size();
  void* const mapped = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (mapped == MAP_FAILED) return false;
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
    if (reply->state == Reply::State::returned) {
      std::ranges::copy(returned, result.begin());
      return true;
    }
    if (reply->state == Reply::State::threw) throw std::runtime_error(reply->error.data());
    // A lock that another thread held at the fork stays locked in the copy, so the next may have more luck.
    if (status) killed_by = signal_from_host(*status, most_processor_time);
  }
  if (killed_by == 0) return false;
  throw keeps_being_killed(killed_by);
}

void call_in_fork(const std::function<void()>& work, std::span<std::byte> result,
                  std::chrono::seconds most_processor_time) {
  if (!try_in_fork(work, result, most_processor_time)) work();
}

/// The request is the child's standard input, which it empties once it has done the work.
void call_in_new_process(const std::string& argument, std::string_view request) {
  const UniqueFd file(::memfd_create("request", MFD_CLOEXEC));
  if (!file || ::pwrite(file.get(), request.data(), request.size(), 0) != std::ssize(request))
    throw std::system_error(errno, std::system_category(), "no process can be given the request");
  int killed_by = 0;
  for (std::size_t attempt = 0; attempt < kPatienceMs.size(); ++attempt) {
    const std::optional<int> status = await_status(run_again(argument, file.get()), int(in_ms(kMostTimeForCall)));
    if (::lseek(file.get(), 0, SEEK_END) == 0) return;
    if (!status) throw std::runtime_error(fmt::format("trying it stood still for {} s", kMostTimeForCall.count()));
    killed_by = signal_from_host(*status, kMostTimeForCall);
  }
  throw keeps_being_killed(killed_by);
}

void serve_call(const std::function<void(std::string_view request)>& work) {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  limit_processor_time(kMostTimeForCall);
  work(read_required_file("/proc/self/fd/0"));
  std::ignore = ::ftruncate(STDIN_FILENO, 0);
}

}  // namespace tickgrid::os
