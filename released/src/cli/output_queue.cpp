#include "cli/output_queue.hpp"

#include <unistd.h>

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

namespace tickgrid::cli {
namespace {

constexpr std::chrono::seconds kShutdownTimeout{5};

/// Not through stdio, whose lock the program needs in order to exit. It gives up when the reader has gone.
bool write_all(int descriptor, std::string_view text) {
  while (!text.empty()) {
    const ssize_t written = ::write(descriptor, text.data(), text.size());
    if (written < 0 && errno != EINTR) return false;
    if (written > 0) text.remove_prefix(written);
  }
  return true;
}

}  // namespace

/// The thread may be stuck in a write for longer than the queue lives.
struct OutputQueue::Shared {
  void write_until_closed() {
    std::unique_lock lock(mutex);
    while (true) {
      changed.wait(lock, [this] { return closed || !texts.empty(); });
      if (closed) return;
      const auto [descriptor, text] = texts.front();
      lock.unlock();
      const bool is_written = write_all(descriptor, text);
      lock.lock();
      failed |= !is_written;
      texts.pop_front();
      changed.notify_all();
    }
  }

  std::mutex mutex;
  std::condition_variable_any changed;
  std::deque<std::pair<int, std::string>> texts;
  bool closed = false;
  bool failed = false;
};

OutputQueue::OutputQueue() : shared_(std::make_shared<Shared>()) {
  std::thread(&Shared::write_until_closed, shared_).detach();
}

OutputQueue::~OutputQueue() {
  std::unique_lock lock(shared_->mutex);
  shared_->changed.wait_for(lock, kShutdownTimeout, [this] { return shared_->texts.empty(); });
  shared_->closed = true;
  shared_->changed.notify_all();
}

void OutputQueue::print(int descriptor, std::string text) {
  const std::lock_guard guard(shared_->mutex);
  shared_->texts.emplace_back(descriptor, std::move(text));
  shared_->changed.notify_all();
}

bool OutputQueue::flush(const std::stop_token& stop) {
  std::unique_lock lock(shared_->mutex);
  return shared_->changed.wait(lock, stop, [this] { return shared_->texts.empty(); }) && !shared_->failed;
}

std::size_t OutputQueue::waiting() const {
  const std::lock_guard guard(shared_->mutex);
  return shared_->texts.size();
}

}  // namespace tickgrid::cli
