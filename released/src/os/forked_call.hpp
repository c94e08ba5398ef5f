#pragma once

#include <chrono>
#include <functional>
#include <span>

namespace tickgrid::os {

/// Calls `work` in a copy of this process, so that it may crash. Of all that it writes, only `result` comes back.
/// Throws a std::runtime_error if it throws, crashes or computes for too long, and a std::system_error if the host
/// keeps killing it. The copy has no other thread, and no descriptors but files. `work` may be begun more than once.
///
/// If no copy can be made, or each stands still because it needs the other threads, `work` is called in this process.
void call_in_fork(const std::function<void()>& work, std::span<std::byte> result,
                  std::chrono::seconds most_processor_time = std::chrono::minutes(1));

}  // namespace tickgrid::os
