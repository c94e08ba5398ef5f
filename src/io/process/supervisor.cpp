#include "io/process/supervisor.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/sendfile.h>
#include <sys/stat.h>

#include <atomic>
#include <boost/json.hpp>
#include <condition_variable>
#include <csignal>
#include <thread>

namespace tickgrid {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

constexpr Duration kTendEvery = 200ms;
/// A process that lives this long is not in a crash loop.
constexpr Duration kSettledAfter = 2s;
constexpr Duration kLeastBackoff = 50ms;
constexpr Duration kMostBackoff = 2s;
constexpr u64 kMaxLogBytes = 8 * MiB;

class PlainJob final : public Service {
 public:
  explicit PlainJob(Invocation invocation) : invocation_(std::move(invocation)) {}
  std::optional<Invocation> prepare(const std::stop_token&) override { return invocation_; }

 private:
  Invocation invocation_;
};

/// Whatever is in its place and is not a plain file is removed, so that no link is ever followed.
UniqueFd open_log(const Path& log, int flags) {
  std::error_code ignored;
  if (const auto found = fs::symlink_status(log, ignored); fs::exists(found) && !fs::is_regular_file(found))
    fs::remove(log, ignored);
  return UniqueFd(::open(log.c_str(), flags | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0644));
}

/// The child appends to the file itself, so that it never waits for us. The price is that a line written between the
/// copy and the cut is lost.
void bound_log(const Path& log) {
  struct stat status {};
  if (::lstat(log.c_str(), &status) != 0 || u64(status.st_size) < kMaxLogBytes) return;
  const UniqueFd full = open_log(log, O_RDWR);
  const UniqueFd copy = open_log(Path(log) += ".1", O_WRONLY | O_TRUNC);
  ::sendfile(copy.get(), full.get(), nullptr, status.st_size);
  std::ignore = ::ftruncate(full.get(), 0);
}

std::string read_log_from(const Path& log, off_t start) {
  const UniqueFd file = open_to_read(log);
  return ::lseek(file.get(), start, SEEK_SET) == start ? read_file(file).value_or("") : "";
}

/// With the reason, if the process is one of ours that has refused to run.
std::string describe(const Exit& exit) {
  constexpr std::string_view kComplaint = "\ntickgrid: ";
  const std::string lines = "\n" + exit.output;
  const std::size_t found = lines.rfind(kComplaint);
  if (found == std::string::npos) return exit.description;
  const std::size_t start = found + kComplaint.size();
  return fmt::format("{} ({})", exit.description, lines.substr(start, lines.find('\n', start) - start));
}

}  // namespace

/// One job, and the thread that runs it over and over. Its public members are guarded by the supervisor's mutex.
class Supervisor::Keeper {
 public:
  Keeper(Supervisor& supervisor, Listing listed, std::unique_ptr<Service> job)
      : listing(std::move(listed)),
        supervisor_(supervisor),
        job_(std::move(job)),
        log_(supervisor.folder_ / "logs" / fmt::format("{}-{}.log", listing.role, listing.id)),
        thread_([this](const std::stop_token& stop) { keep(stop); }) {}

  bool is_worker() const { return listing.role == "worker"; }

  void retire(int signal) {
    retired = true;
    if (child != nullptr) child->signal(signal);
  }
  void request_stop() { thread_.request_stop(); }
  void join() { thread_.join(); }

  const Listing listing;
  const Child* child = nullptr;
  bool retired = false;
  std::atomic<bool> draining = false;

 private:
  void keep(const std::stop_token& stop) {
    for (Duration backoff{}; sleep_for(backoff, stop);) {
      const Instant began = std::chrono::steady_clock::now();
      try {
        const auto invocation = job_->prepare(stop);
        if (invocation && !run(*invocation)) return;
      } catch (const std::exception& error) {
        report(fmt::format("cannot start yet: {}", error.what()));
      }
      const bool settled = std::chrono::steady_clock::now() - began >= kSettledAfter;
      backoff = settled ? Duration{} : std::clamp(2 * backoff, kLeastBackoff, kMostBackoff);
    }
  }

  /// Returns whether to run it again.
  bool run(const Invocation& invocation) {
    bound_log(log_);
    UniqueFd output = open_log(log_, O_WRONLY | O_APPEND);
    if (!output) output = UniqueFd(::open("/dev/null", O_WRONLY | O_CLOEXEC));  // a full disk must not stop a run
    const off_t log_start = ::lseek(output.get(), 0, SEEK_END);
    const Child process(invocation, output.get(), supervisor_.lock_descriptor_);
    if (!list(&process)) process.signal(SIGKILL);
    std::optional<Exit> exit;
    while (!(exit = process.wait(kTendEvery))) tend(process);
    if (exit->status.value_or(0) != 0) exit->output = read_log_from(log_, log_start);
    job_->ended(*exit);
    if (!list(nullptr, (is_worker() || draining) && exit->status == 0)) return false;
    report(fmt::format("{}, and is started again; see {}", describe(*exit), log_.string()));
    return true;
  }

  void tend(const Child& process) {
    bound_log(log_);
    try {
      if (!job_->tend()) process.signal(SIGKILL);
    } catch (const std::exception& error) {
      report(error.what());
    }
  }

  /// Returns whether the job is still wanted.
  bool list(const Child* process, bool drained = false) {
    const std::lock_guard guard(supervisor_.mutex_);
    child = process;
    retired |= drained;
    supervisor_.write_listings();
    return !retired;
  }

  void report(const std::string& what) {
    if (std::exchange(last_report_, what) == what && std::chrono::steady_clock::now() < repeat_at_) return;
    repeat_at_ = std::chrono::steady_clock::now() + 5s;
    supervisor_.notify_(fmt::format("{} {} {}", listing.role, listing.id, what));
  }

  Supervisor& supervisor_;
  std::unique_ptr<Service> job_;
  Path log_;
  std::string last_report_;
  Instant repeat_at_;
  std::jthread thread_;
};

Supervisor::Supervisor(Path folder, const FolderLock& lock, Notify notify)
    : folder_(std::move(folder)), lock_descriptor_(lock.descriptor()), notify_(std::move(notify)) {
  create_writable_folder(folder_ / "logs");
  write_listings();
}

// Every role is built to be killed at any moment, so there is no gentler way out to get wrong.
Supervisor::~Supervisor() {
  {
    const std::lock_guard guard(mutex_);
    for (const auto& keeper : keepers_) {
      keeper->retire(SIGKILL);
      keeper->request_stop();
    }
  }
  for (const auto& keeper : keepers_) keeper->join();
}

void Supervisor::start(Listing listing, std::unique_ptr<Service> job) {
  const std::lock_guard guard(mutex_);
  keepers_.push_back(std::make_unique<Keeper>(*this, std::move(listing), std::move(job)));
}

std::vector<u32> Supervisor::workers() const {
  const std::lock_guard guard(mutex_);
  std::vector<u32> ids;
  for (const auto& keeper : keepers_) {
    if (keeper->is_worker() && !keeper->retired) ids.push_back(keeper->listing.id);
  }
  return ids;
}

void Supervisor::drain(u32 worker) {
  const std::lock_guard guard(mutex_);
  for (const auto& keeper : keepers_) {
    if (keeper->is_worker() && keeper->listing.id == worker) keeper->retire(SIGTERM);
  }
}

bool Supervisor::any_worker_runs() const {
  const std::lock_guard guard(mutex_);
  return std::ranges::any_of(keepers_, [](const auto& keeper) { return keeper->is_worker() && keeper->child; });
}

bool Supervisor::drain_store() {
  const std::lock_guard guard(mutex_);
  for (const auto& keeper : keepers_) {
    if (keeper->listing.role != "store") continue;
    if (keeper->child != nullptr) {
      keeper->draining = true;
      keeper->child->signal(SIGUSR1);
    }
    return keeper->retired;
  }
  return true;
}

void Supervisor::retire(std::string_view role) {
  const std::lock_guard guard(mutex_);
  for (const auto& keeper : keepers_) {
    if (keeper->listing.role != role) continue;
    keeper->retire(SIGKILL);
    keeper->request_stop();
  }
}

bool Supervisor::runs(std::string_view role) const {
  const std::lock_guard guard(mutex_);
  return std::ranges::any_of(keepers_, [&](const auto& keeper) {
    return keeper->listing.role == role && (keeper->child || !keeper->retired);
  });
}

void Supervisor::write_listings() {
  boost::json::array listings;
  for (const auto& keeper : keepers_) {
    if (keeper->child == nullptr) continue;
    const Listing& listing = keeper->listing;
    listings.push_back(boost::json::object{
        {"role", listing.role},
        {"id", listing.id},
        {"pid", keeper->child->pid()},
        {"data_dir", listing.data_dir.empty() ? boost::json::value() : boost::json::value(listing.data_dir.c_str())},
        {"address", listing.address},
        {"metrics", listing.metrics}});
  }
  try {
    replace_file(folder_ / "processes.json", boost::json::serialize(listings) + "\n", Keeping::transient);
  } catch (const std::exception& error) {
    notify_(error.what());
  }
}

std::unique_ptr<Service> plain_job(Invocation invocation) { return std::make_unique<PlainJob>(std::move(invocation)); }

bool sleep_for(Duration duration, const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop, duration, [] { return false; });
  return !stop.stop_requested();
}

}  // namespace tickgrid
