#include "os/log.hpp"

#include <fmt/chrono.h>
#include <poll.h>
#include <unistd.h>

#include <boost/json/object.hpp>
#include <boost/json/serialize.hpp>
#include <condition_variable>
#include <cstdlib>
#include <deque>
#include <map>
#include <mutex>

#include "os/process.hpp"
#include "os/threads.hpp"

namespace tickgrid::os {
namespace {

constexpr std::array<std::string_view, 4> kLevelNames{"debug", "info", "warning", "error"};
constexpr std::size_t kMostWaitingBytes = 1 * MiB;
constexpr std::size_t kLongestText = 16 * KiB;
constexpr Duration kRateLimitInterval = 5s;

/// TICKGRID_LOG=debug gains a line for each step of the protocol, at a cost that was not measured. It is off because
/// those come many times a second. Turn it on to follow a move or a stall. It has no journal entry.
bool is_wanted(protocol::LogEvent::Level level) {
  static const protocol::LogEvent::Level lowest = [] {
    const char* name = std::getenv("TICKGRID_LOG");
    const auto* found = std::ranges::find(kLevelNames, std::string_view(name != nullptr ? name : ""));
    return found == kLevelNames.end() ? protocol::LogEvent::Level::info
                                      : static_cast<protocol::LogEvent::Level>(found - kLevelNames.begin());
  }();
  return level >= lowest;
}

std::string timestamp() {
  const auto now = std::chrono::system_clock::now();
  return fmt::format("{:%FT%T}.{:06}Z", fmt::gmtime(std::chrono::system_clock::to_time_t(now)),
                     now.time_since_epoch() / 1us % 1'000'000);
}

/// One write for each line, so that processes that share a pipe do not cut into each other's.
void write_to_stderr(std::string_view line) {
  while (!line.empty()) {
    const ssize_t written = ::write(STDERR_FILENO, line.data(), line.size());
    if (written >= 0) {
      line.remove_prefix(written);
    } else if (errno == EAGAIN) {
      pollfd writable{STDERR_FILENO, POLLOUT, 0};
      ::poll(&writable, 1, -1);
    } else if (errno != EINTR) {
      return;
    }
  }
}

class Log {
 public:
  /// Never destroyed: its thread may be stuck on a full pipe when the process exits.
  static Log& instance() {
    static Log* const log = new Log;
    return *log;
  }

  void name(std::string_view role, u32 id) {
    const std::lock_guard lock(mutex_);
    role_ = role;
    id_ = id;
  }

  void add(protocol::LogEvent::Level level, std::string_view event, std::string_view text) {
    const std::lock_guard lock(mutex_);
    if (waiting_bytes_ > kMostWaitingBytes) {
      ++dropped_;
      return;
    }
    if (const u64 dropped = std::exchange(dropped_, 0); dropped > 0) {
      enqueue(protocol::LogEvent::Level::warning, "log_dropped",
              fmt::format("stderr fell behind, and {} lines were lost", dropped));
    }
    enqueue(level, event, text.substr(0, kLongestText));
    changed_.notify_all();
  }

  /// Returns nothing if this event was logged too recently. Otherwise, returns how many of its lines were suppressed
  /// since the last.
  std::optional<u64> take_turn(std::string_view event) {
    const Instant now = std::chrono::steady_clock::now();
    const std::lock_guard lock(mutex_);
    Suppressed& suppressed = suppressed_[std::string(event)];
    if (now < suppressed.until) {
      ++suppressed.lines;
      return std::nullopt;
    }
    return std::exchange(suppressed, {now + kRateLimitInterval}).lines;
  }

  void flush() {
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, 1s, [this] { return waiting_.empty(); });
  }

 private:
  struct Suppressed {
    Instant until;
    u64 lines = 0;
  };

  Log() {
    start_background_thread([this] { write_for_ever(); }).detach();
    std::atexit(flush_log);
  }

  void enqueue(protocol::LogEvent::Level level, std::string_view event, std::string_view text) {
    const boost::json::object line{{"time", timestamp()}, {"level", kLevelNames.at(raw(level))},
                                   {"role", role_},       {"id", id_},
                                   {"event", event},      {"text", text}};
    waiting_bytes_ += waiting_.emplace_back(boost::json::serialize(line) + '\n').size();
  }

  [[noreturn]] void write_for_ever() {
    std::unique_lock lock(mutex_);
    while (true) {
      changed_.wait(lock, [this] { return !waiting_.empty(); });
      const std::string& line = waiting_.front();
      lock.unlock();
      write_to_stderr(line);
      lock.lock();
      waiting_bytes_ -= line.size();
      waiting_.pop_front();
      changed_.notify_all();
    }
  }

  std::mutex mutex_;
  std::condition_variable changed_;
  std::string role_ = "tickgrid";
  u32 id_ = 0;
  std::deque<std::string> waiting_;
  std::size_t waiting_bytes_ = 0;
  u64 dropped_ = 0;
  std::map<std::string, Suppressed> suppressed_;
};

}  // namespace

void name_process(std::string_view role, u32 id) { Log::instance().name(role, id); }

void write_log(protocol::LogEvent::Level level, std::string_view event, std::string_view text) {
  if (is_wanted(level)) Log::instance().add(level, event, text);
}

void write_log_rate_limited(protocol::LogEvent::Level level, std::string_view event, std::string_view text) {
  const std::optional<u64> left_out = Log::instance().take_turn(event);
  if (!left_out) return;
  write_log(level, event, *left_out == 0 ? std::string(text) : fmt::format("{} (and {} like it)", text, *left_out));
}

void flush_log() { Log::instance().flush(); }

}  // namespace tickgrid::os
