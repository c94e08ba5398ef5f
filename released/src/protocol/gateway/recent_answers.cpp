#include "protocol/gateway/recent_answers.hpp"

#include <utility>

namespace tickgrid::protocol::gateway {

void RecentAnswers::keep_only(Tick tick) {
  if (std::exchange(tick_, tick) == tick) return;
  by_age_.clear();
  kept_.clear();
  bytes_ = 0;
}

void RecentAnswers::offer(const grid::Window& window, Cells& cells) {
  if (cells.tick != tick_ || kept_.contains(window)) return;
  cells.renderings = std::make_shared<std::any>();
  by_age_.push_back(kept_.emplace(window, cells).first);
  for (bytes_ += cells.bytes + kBytesToKeepTrack; bytes_ > kMostBytes; by_age_.pop_front()) {
    bytes_ -= by_age_.front()->second.bytes + kBytesToKeepTrack;
    kept_.erase(by_age_.front());
  }
}

const Cells* RecentAnswers::find(Tick tick, const grid::Window& window) const {
  const auto found = kept_.find(window);
  return found != kept_.end() && tick == tick_ ? &found->second : nullptr;
}

}  // namespace tickgrid::protocol::gateway
