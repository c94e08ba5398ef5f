#include "world/bottleneck.hpp"

#include <utility>

namespace tickgrid::sim {

using Seconds = std::chrono::duration<double>;

void Bottleneck::set_rate(double bytes_per_s) {
  advance_to_now();
  bytes_per_s_ = bytes_per_s;
  schedule_next();
}

void Bottleneck::carry(const void* connection, u64 bytes, std::function<void()> passed) {
  advance_to_now();
  double& end = busy_until_[connection];
  end = std::max(end, share_bytes_) + static_cast<double>(bytes);
  waiting_.emplace(end, Waiting{connection, std::move(passed)});
  schedule_next();
}

void Bottleneck::advance_to_now() {
  const Seconds elapsed = timeline_.now() - std::exchange(advanced_at_, timeline_.now());
  if (!busy_until_.empty()) share_bytes_ += elapsed.count() * bytes_per_s_ / static_cast<double>(busy_until_.size());
}

void Bottleneck::schedule_next() {
  if (waiting_.empty()) return;
  const double bytes = (waiting_.begin()->first - share_bytes_) * static_cast<double>(busy_until_.size());
  timeline_.after(std::chrono::ceil<Duration>(Seconds(bytes / bytes_per_s_)), [this, number = ++scheduled_] {
    if (number == scheduled_) finish_next();
  });
}

void Bottleneck::finish_next() {
  advance_to_now();
  const auto first = waiting_.extract(waiting_.begin());
  if (busy_until_.at(first.mapped().connection) == first.key()) busy_until_.erase(first.mapped().connection);
  schedule_next();
  first.mapped().passed();
}

}  // namespace tickgrid::sim
