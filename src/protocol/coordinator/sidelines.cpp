#include "protocol/coordinator/sidelines.hpp"

#include <fmt/format.h>

namespace tickgrid {
namespace {

/// Each try that fails holds up a checkpoint, and moves tiles there and back.
constexpr Duration kFirstWait = 20s;
constexpr Duration kLongestWait = 320s;

}  // namespace

void Sidelines::add(const Member& worker) {
  if (holds(worker.id)) return;
  Wait& wait = waits_[worker.id];
  wait = {worker, std::clamp(2 * wait.length, kFirstWait, kLongestWait), kNever};
}

std::string Sidelines::describe() const {
  const auto first = std::ranges::find_if(waits_, [&](const auto& each) { return holds(each.first); });
  if (first == waits_.end()) return {};
  return fmt::format("worker {} could not reach the stores, and is left out for a while", raw(first->first));
}

}  // namespace tickgrid
