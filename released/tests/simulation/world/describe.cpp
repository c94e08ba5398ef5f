#include "world/describe.hpp"

#include <fmt/format.h>

#include <boost/core/demangle.hpp>
#include <boost/pfr/core.hpp>

#include "protocol/codec.hpp"

namespace tickgrid::sim {
namespace {

constexpr std::size_t kLongestList = 6;

template <class T>
std::string show(const T& value);

template <class T>
std::string show_list(const T& list) {
  std::string text;
  for (std::size_t i = 0; i < std::min(list.size(), kLongestList); ++i) text += (i > 0 ? " " : "") + show(list[i]);
  return fmt::format("[{}{}]", text, list.size() > kLongestList ? fmt::format(" ..{}", list.size()) : "");
}

template <class T>
std::string show_struct(const T& value) {
  const std::string type = boost::core::demangle(typeid(T).name());
  std::string text;
  boost::pfr::for_each_field(value,
                             [&](const auto& member, std::size_t i) { text += (i > 0 ? " " : "") + show(member); });
  return fmt::format("{}{{{}}}", type.substr(type.rfind(':') + 1), text);
}

template <class T>
std::string show(const T& value) {
  if constexpr (std::is_enum_v<T>) {
    return show(raw(value));
  } else if constexpr (std::is_same_v<T, u64>) {
    return value >> 40 == 0 ? fmt::to_string(value) : fmt::format("{:x}", value);
  } else if constexpr (std::is_arithmetic_v<T>) {
    return fmt::to_string(value);
  } else if constexpr (std::is_same_v<T, std::string>) {
    return fmt::format("\"{}\"", value);
  } else if constexpr (std::is_same_v<T, Duration>) {
    return fmt::format("{:.1f}ms", in_ms(value));
  } else if constexpr (std::is_same_v<T, Bytes>) {
    return fmt::format("{}B", value.size());
  } else if constexpr (std::is_same_v<T, WrappedMessage>) {
    return show(unwrap(value));
  } else if constexpr (std::is_same_v<T, grid::TickSummary>) {
    return fmt::format("TickSummary{{{} cells}}", value.cells);
  } else if constexpr (requires { value.has_value(); }) {
    return value ? show(*value) : "-";
  } else if constexpr (requires { value.valueless_by_exception(); }) {
    return std::visit([](const auto& held) { return show(held); }, value);
  } else if constexpr (std::ranges::random_access_range<T>) {
    return show_list(value);
  } else {
    return show_struct(value);
  }
}

}  // namespace

std::string describe(const Message& message) {
  const auto* update = std::get_if<ScheduleUpdate>(&message);
  return show(message) + (update != nullptr ? " " + show(decode_delta(update->delta)) : "");
}

std::string describe_routing(Message message) {
  auto* parcel = std::get_if<Parcel>(&message);
  if (parcel != nullptr) parcel->head.clear();
  return parcel != nullptr || std::holds_alternative<Greeting>(message) ? show(message) : "";
}

std::string describe(const Entry& entry) { return show(entry); }

}  // namespace tickgrid::sim
