#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <vector>

#include "base/basics.hpp"

namespace tickgrid::sim {

/// True time, which no process can read, and all that is yet to happen.
class Timeline {
 public:
  enum class Detail : u8 { none, log_events, messages };

  explicit Timeline(Detail detail) : detail_(detail) {}

  Duration now() const { return now_; }

  void at(Duration when, std::function<void()> action) {
    agenda_.push_back({std::max(when, now_), ++scheduled_, std::move(action)});
    std::ranges::push_heap(agenda_, later);
  }
  void after(Duration delay, std::function<void()> action) { at(now_ + delay, std::move(action)); }

  /// Whether `done` came true, which is asked after each action, before `deadline`.
  bool run_until(Duration deadline, const std::function<bool()>& done) {
    while (!done()) {
      if (agenda_.empty() || agenda_.front().when > deadline) {
        now_ = std::max(now_, deadline);
        return false;
      }
      std::ranges::pop_heap(agenda_, later);
      const Item item = std::move(agenda_.back());
      agenda_.pop_back();
      now_ = item.when;
      item.action();
    }
    return true;
  }

  bool traces(Detail detail) const { return detail_ >= detail; }

  /// A line of the transcript.
  template <class... Args>
  void trace(std::string_view who, fmt::format_string<Args...> format, Args&&... args) const {
    if (!traces(Detail::log_events)) return;
    fmt::print("{:10.3f} {:<16} {}\n", in_ms(now_), who, fmt::format(format, std::forward<Args>(args)...));
  }

 private:
  struct Item {
    Duration when;
    u64 order = 0;
    std::function<void()> action;
  };

  static constexpr auto later = [](const Item& a, const Item& b) {
    return std::tie(a.when, a.order) > std::tie(b.when, b.order);
  };

  Detail detail_;
  Duration now_{};
  u64 scheduled_ = 0;
  std::vector<Item> agenda_;
};

}  // namespace tickgrid::sim
