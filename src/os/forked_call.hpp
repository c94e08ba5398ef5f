#pragma once

#include <chrono>
#include <functional>
#include <span>
#include <string>

namespace tickgrid::os {

inline constexpr std::chrono::seconds kMostTimeForCall = std::chrono::minutes(1);

/// Calls `work` in a copy of this process, so that it may crash. Of all that it writes, only `result` comes back.
/// Throws a std::runtime_error if it throws, crashes or computes for too long, and a std::system_error if the host
/// keeps killing it. The copy has no other thread, and no descriptors but files. `work` may be begun more than once.
///
/// Returns false if no copy can be made, or each stands still because it needs the other threads.
[[nodiscard]] bool try_in_fork(const std::function<void()>& work, std::span<std::byte> result,
                               std::chrono::seconds most_processor_time = kMostTimeForCall);
/// The same, but it then calls `work` in this process.
void call_in_fork(const std::function<void()>& work, std::span<std::byte> result,
                  std::chrono::seconds most_processor_time = kMostTimeForCall);

/// Runs this program again, with one more argument, which must make it call serve_call(). It throws as try_in_fork()
/// does, and a std::system_error if no process can be made.
void call_in_new_process(const std::string& argument, std::string_view request);
/// In that process: passes the request to `work`.
void serve_call(const std::function<void(std::string_view request)>& work);

}  // namespace tickgrid::os
