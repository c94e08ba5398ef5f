#include "protocol/gateway/tick_log.hpp"

namespace tickgrid::protocol::gateway {
namespace {

constexpr std::size_t kHeldRecords = 8192;
/// Records that come out of order are held up to this number. Any more are dropped, and come again through the log.
constexpr std::size_t kMostEarly = 256;

}  // namespace

void TickLog::reach(Generation generation, Tick tick) {
  current_ = std::max(current_, Place{generation, tick});
  early_.erase(early_.begin(), early_.upper_bound(current_));
  publish_next();
}

void TickLog::skip_through(Tick tick) {
  if (tick <= highest()) return;
  held_.clear();
  first_held_ = tick + 1;
}

void TickLog::withdraw_after(Tick tick) {
  if (tick >= highest()) return;
  first_held_ = std::min(first_held_, tick + 1);
  held_.resize(tick + 1 - first_held_);
}

void TickLog::offer(const TickRecord& record, std::optional<Effort> effort) {
  if (const TickRecord* first = find(record.tick); first && first->summary != record.summary)
    diverged_ = std::min(record.tick, diverged_.value_or(record.tick));
  const Place place{record.generation, record.tick};
  if (place <= current_) return;
  early_.try_emplace(place, Publication{record, false, effort});
  if (early_.size() > kMostEarly) early_.erase(std::prev(early_.end()));
  publish_next();
}

void TickLog::publish_next() {
  while (!diverged_ && !is_withdrawn()) {
    auto next = early_.extract({current_.first, current_.second + 1});
    if (!next) return;
    Publication& publication = next.mapped();
    current_ = next.key();
    publication.repeat = current() <= highest();
    if (!publication.repeat) held_.push_back(publication.record);
    published_.push_back(std::move(publication));
  }
}

void TickLog::trim(Tick archived) {
  for (; held_.size() > kHeldRecords && first_held_ <= archived; ++first_held_) held_.pop_front();
}

const TickRecord* TickLog::find(Tick tick) const {
  return first_held_ <= tick && tick <= highest() ? &held_[tick - first_held_] : nullptr;
}

}  // namespace tickgrid::protocol::gateway
