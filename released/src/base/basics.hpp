// Small things that every layer uses.
#pragma once

#include <chrono>
#include <cstdint>
#include <stdexcept>
#include <string>
#include <type_traits>

namespace tickgrid {

using namespace std::chrono_literals;

using u8 = std::uint8_t;
using u32 = std::uint32_t;
using u64 = std::uint64_t;
using i64 = std::int64_t;

inline constexpr u64 KiB = 1024;
inline constexpr u64 MiB = 1024 * KiB;

/// Time is always this process's monotonic clock. An Instant means nothing to another process.
using Duration = std::chrono::nanoseconds;
using Instant = std::chrono::time_point<std::chrono::steady_clock, Duration>;
inline constexpr Instant kNever = Instant::max();

constexpr double in_ms(Duration duration) { return std::chrono::duration<double, std::milli>(duration).count(); }

/// The number inside an id or a counter. Those are enum types, so that they cannot be mixed up.
template <class Id>
  requires std::is_enum_v<Id>
constexpr auto raw(Id id) {
  return static_cast<std::underlying_type_t<Id>>(id);
}

template <class Counter>
  requires std::is_enum_v<Counter>
constexpr Counter successor(Counter counter) {
  return Counter{raw(counter) + 1};
}

/// Something that the design rules out has happened. Going on could give a wrong answer.
class Violation : public std::logic_error {
 public:
  using std::logic_error::logic_error;
};

/// Throws a Violation unless the condition holds. Unlike assert(), it is also checked in release builds.
inline void ensure(bool holds, const char* otherwise) {
  if (!holds) [[unlikely]]
    throw Violation(otherwise);
}

template <class... Cases>
struct Overloaded : Cases... {
  using Cases::operator()...;
};
template <class... Cases>
Overloaded(Cases...) -> Overloaded<Cases...>;

}  // namespace tickgrid
