#include "supervisor/supervisor.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/sendfile.h>
#include <sys/stat.h>

#include <array>
#include <atomic>
#include <boost/json.hpp>
#include <condition_variable>
#include <csignal>
#include <thread>

#include "os/resources.hpp"

namespace tickgrid::supervisor {
namespace {

namespace fs = std::filesystem;

constexpr Duration kCheckEvery = 200ms;
/// A process that lives this long is not in a crash loop.
constexpr Duration kSettledAfter = 2s;
constexpr Duration kLeastBackoff = 50ms;
constexpr Duration kMostBackoff = 2s;
constexpr u64 kMaxLogBytes = 8 * MiB;

class PlainService final : public Service {
 public:
  explicit PlainService(os::Invocation invocation) : invocation_(std::move(invocation)) {}
  std::optional<os::Invocation> prepare(const std::stop_token&) override { return invocation_; }

 private:
  os::Invocation invocation_;
};

/// Whatever is in its place and is not a plain file is removed, so that no link is ever followed.
os::UniqueFd open_log(const Path& log, int flags) {
  std::error_code ignored;
  if (const auto found = fs::symlink_status(log, ignored); fs::exists(found) && !fs::is_regular_file(found))
    fs::remove(log, ignored);
  return os::UniqueFd(::open(log.c_str(), flags | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0644));
}

/// The child appends to the file itself, so that it never waits for us. The price is that a line written between the
/// copy and the cut is lost.
void bound_log(const Path& log) {
  struct stat status {};
  if (::lstat(log.c_str(), &status) != 0 || u64(status.st_size) < kMaxLogBytes) return;
  const os::UniqueFd full = open_log(log, O_RDWR);
  const os::UniqueFd copy = open_log(Path(log) += ".1", O_WRONLY | O_TRUNC);
  ::sendfile(copy.get(), full.get(), nullptr, status.st_size);
  std::ignore = ::ftruncate(full.get(), 0);
}

std::string read_log_from(const Path& log, off_t start) {
  const os::UniqueFd file = os::open_to_read(log);
  return ::lseek(file.get(), start, SEEK_SET) == start ? os::read_file(file).value_or("") : "";
}

/// The first line that has one of these. etcd's are in JSON, and Go's and C++'s runtimes have their own.
std::string_view find_fatal_line(std::string_view output) {
  constexpr std::array kSigns{
      R"("level":"fatal")", R"("level":"panic")", "panic: ",     "fatal error: ",
      "runtime/cgo: ",      "  what():  ",        "cannot run ", "error while loading shared libraries"};
  std::size_t first = std::string_view::npos;
  for (const char* sign : kSigns) first = std::min(first, output.find(sign));
  if (first == std::string_view::npos) return "";
  output.remove_prefix(output.rfind('\n', first) + 1);
  return output.substr(0, output.find('\n'));
}

/// Why a process that wrote this has ended, if it says. Its time is left out, so that a repeat can be told.
std::string reason_in(const std::string& output) {
  constexpr std::string_view kComplaint = "\ntickgrid: ";
  const std::string lines = "\n" + output;
  if (const std::size_t found = lines.rfind(kComplaint); found != std::string::npos) {
    const std::size_t start = found + kComplaint.size();
    return lines.substr(start, lines.find('\n', start) - start);
  }
  const std::string_view line = find_fatal_line(output);
  boost::system::error_code not_json;
  const boost::json::value record = boost::json::parse(line, not_json);
  std::vector<std::string_view> parts;
  for (const char* field : {"/msg", "/error"}) {
    const boost::json::value* part = record.find_pointer(field, not_json);
    if (part != nullptr && part->is_string()) parts.emplace_back(part->get_string());
  }
  if (parts.empty()) parts.push_back(line.substr(std::min(line.find_first_not_of(' '), line.size())));
  return fmt::format("{:.300}", fmt::to_string(fmt::join(parts, ": ")));
}

}  // namespace

/// One service, and the thread that runs it over and over. Its public members are guarded by the supervisor's mutex.
class Supervisor::Supervised {
 public:
  Supervised(Supervisor& supervisor, ProcessInfo process_info, std::unique_ptr<Service> service)
      : info(std::move(process_info)),
        supervisor_(supervisor),
        service_(std::move(service)),
        log_(supervisor.folder_ / "logs" / fmt::format("{}-{}.log", info.role, info.id)),
        thread_([this](const std::stop_token& stop) {
          keep_running(stop);
          has_ended = true;
        }) {}

  bool is_worker() const { return info.role == "worker"; }

  void retire(int signal) {
    retired = true;
    if (child != nullptr) child->signal(signal);
  }
  void request_stop() { thread_.request_stop(); }
  void join() { thread_.join(); }

  const ProcessInfo info;
  const os::Child* child = nullptr;
  bool retired = false;
  std::atomic<bool> draining = false;
  /// Its thread has nothing left to do.
  std::atomic<bool> has_ended = false;

 private:
  void keep_running(const std::stop_token& stop) {
    for (Duration backoff{}; sleep_for(backoff, stop);) {
      const Instant began = std::chrono::steady_clock::now();
      try {
        const auto invocation = service_->prepare(stop);
        if (invocation && !run(*invocation)) return;
      } catch (const std::exception& error) {
        report(fmt::format("cannot start yet: {}", error.what()));
      }
      const bool settled = std::chrono::steady_clock::now() - began >= kSettledAfter;
      backoff = settled ? Duration{} : std::clamp(2 * backoff, kLeastBackoff, kMostBackoff);
    }
  }

  /// Returns whether to run it again.
  bool run(os::Invocation invocation) {
    const bool starts_to_leave = is_worker() && draining;
    if (starts_to_leave) invocation.arguments.emplace_back("--leaving");
    bound_log(log_);
    os::UniqueFd output = open_log(log_, O_WRONLY | O_APPEND);
    if (!output) output = os::UniqueFd(::open("/dev/null", O_WRONLY | O_CLOEXEC));  // a full disk must not stop a run
    const off_t log_start = ::lseek(output.get(), 0, SEEK_END);
    const u64 kills_before = os::count_kills_for_memory();
    const os::Child process(invocation, output.get(), supervisor_.lock_descriptor_);
    if (!record_child(&process)) process.signal(SIGKILL);
    if (is_worker() && draining && !starts_to_leave) process.signal(SIGTERM);
    std::optional<os::Exit> exit;
    while (!(exit = process.wait(kCheckEvery))) check(process);
    const std::string said = exit->status != 0 ? read_log_from(log_, log_start) : "";
    if (exit->status) exit->output = said;
    service_->ended(*exit);
    if (!record_child(nullptr, (is_worker() || draining) && exit->status == 0)) return false;
    std::string reason = reason_in(said);
    if (reason.empty() && !exit->status && os::count_kills_for_memory() > kills_before)
      reason = "the kernel has killed a process of this control group for lack of memory";
    report(fmt::format("{}{}, and is started again; see {}", exit->description,
                       reason.empty() ? "" : " (" + reason + ")", log_.string()));
    return true;
  }

  void check(const os::Child& process) {
    bound_log(log_);
    try {
      if (!service_->check()) process.signal(SIGKILL);
    } catch (const std::exception& error) {
      report(error.what());
    }
  }

  /// Returns whether the service is still wanted.
  bool record_child(const os::Child* process, bool drained = false) {
    const std::lock_guard guard(supervisor_.mutex_);
    child = process;
    retired |= drained;
    supervisor_.write_process_list();
    return !retired;
  }

  void report(const std::string& what) {
    if (std::exchange(last_report_, what) == what && std::chrono::steady_clock::now() < repeat_at_) return;
    repeat_at_ = std::chrono::steady_clock::now() + 5s;
    supervisor_.notify_(fmt::format("{} {} {}", info.role, info.id, what));
  }

  Supervisor& supervisor_;
  std::unique_ptr<Service> service_;
  Path log_;
  std::string last_report_;
  Instant repeat_at_;
  std::jthread thread_;
};

Supervisor::Supervisor(Path folder, const os::FolderLock& lock, Notify notify)
    : folder_(std::move(folder)), lock_descriptor_(lock.descriptor()), notify_(std::move(notify)) {
  os::create_private_folder(folder_ / "logs");
  write_process_list();
}

// Every role must survive being killed at any moment, so there is no separate path for a graceful shutdown.
Supervisor::~Supervisor() {
  {
    const std::lock_guard guard(mutex_);
    for (const auto& each : supervised_) {
      each->retire(SIGKILL);
      each->request_stop();
    }
  }
  for (const auto& each : supervised_) each->join();
}

void Supervisor::start(ProcessInfo info, std::unique_ptr<Service> service) {
  const std::lock_guard guard(mutex_);
  supervised_.push_back(std::make_unique<Supervised>(*this, std::move(info), std::move(service)));
}

std::vector<u32> Supervisor::workers() const {
  const std::lock_guard guard(mutex_);
  std::vector<u32> ids;
  for (const auto& each : supervised_) {
    if (each->is_worker() && !each->retired && !each->draining) ids.push_back(each->info.id);
  }
  return ids;
}

void Supervisor::drain(u32 worker) {
  const std::lock_guard guard(mutex_);
  for (const auto& each : supervised_) {
    if (each->is_worker() && each->info.id == worker) each->retire(SIGTERM);
  }
}

void Supervisor::drain_workers() {
  const std::lock_guard guard(mutex_);
  for (const auto& each : supervised_) {
    if (!each->is_worker()) continue;
    each->draining = true;
    if (each->child != nullptr) each->child->signal(SIGTERM);
  }
}

std::vector<u32> Supervisor::reap_workers() {
  const std::lock_guard guard(mutex_);
  std::vector<u32> ids;
  std::erase_if(supervised_, [&](const auto& each) {
    const bool is_gone = each->is_worker() && each->has_ended;
    if (is_gone) ids.push_back(each->info.id);
    return is_gone;
  });
  return ids;
}

bool Supervisor::any_worker_runs() const {
  const std::lock_guard guard(mutex_);
  return std::ranges::any_of(supervised_, [](const auto& each) { return each->is_worker() && each->child; });
}

bool Supervisor::drain_store() {
  const std::lock_guard guard(mutex_);
  for (const auto& each : supervised_) {
    if (each->info.role != "store") continue;
    if (each->child != nullptr) {
      each->draining = true;
      each->child->signal(SIGUSR1);
    }
    return each->retired;
  }
  return true;
}

void Supervisor::retire(std::string_view role) {
  const std::lock_guard guard(mutex_);
  for (const auto& each : supervised_) {
    if (each->info.role != role) continue;
    each->retire(SIGKILL);
    each->request_stop();
  }
}

bool Supervisor::runs(std::string_view role) const {
  const std::lock_guard guard(mutex_);
  return std::ranges::any_of(
      supervised_, [&](const auto& each) { return each->info.role == role && (each->child || !each->retired); });
}

void Supervisor::write_process_list() {
  boost::json::array processes;
  for (const auto& each : supervised_) {
    if (each->child == nullptr) continue;
    const ProcessInfo& info = each->info;
    processes.push_back(boost::json::object{
        {"role", info.role},
        {"id", info.id},
        {"pid", each->child->pid()},
        {"data_dir", info.data_dir.empty() ? boost::json::value() : boost::json::value(info.data_dir.c_str())},
        {"address", info.address},
        {"metrics", info.metrics}});
    if (!info.url.empty()) processes.back().as_object()["url"] = info.url;
  }
  try {
    os::replace_file(folder_ / "processes.json", boost::json::serialize(processes) + "\n", os::Durability::transient);
  } catch (const std::exception& error) {
    notify_(error.what());
  }
}

std::unique_ptr<Service> plain_service(os::Invocation invocation) {
  return std::make_unique<PlainService>(std::move(invocation));
}

bool sleep_for(Duration duration, const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop, duration, [] { return false; });
  return !stop.stop_requested();
}

}  // namespace tickgrid::supervisor
