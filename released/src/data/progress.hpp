#pragma once

#include <fmt/format.h>

#include <mutex>

#include "base/basics.hpp"

namespace tickgrid::data {

/// Says on stderr how far some long work has got, every two seconds. Work that ends sooner is not mentioned.
class Progress {
 public:
  Progress(std::string work, u64 total) : work_(std::move(work)), total_(std::max<u64>(total, 1)) {}

  /// For any thread.
  void add(u64 amount) {
    const std::scoped_lock lock(mutex_);
    done_ += amount;
    const Instant now = std::chrono::steady_clock::now();
    if (now < shown_at_ + 2s) return;
    shown_at_ = now;
    std::fputs(fmt::format("{}: {}%\n", work_, 100 * done_ / total_).c_str(), stderr);
  }

 private:
  const std::string work_;
  const u64 total_;
  std::mutex mutex_;
  u64 done_ = 0;
  Instant shown_at_ = std::chrono::steady_clock::now();
};

}  // namespace tickgrid::data
