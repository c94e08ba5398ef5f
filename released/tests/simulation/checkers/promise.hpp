#pragma once

#include <fmt/format.h>

#include <stdexcept>

namespace tickgrid::sim {

/// A checker has seen a promise broken. The text begins with the checker's name.
class Broken : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

template <class... Args>
void demand(bool holds, std::string_view checker, fmt::format_string<Args...> otherwise, Args&&... args) {
  if (!holds) throw Broken(fmt::format("{}: {}", checker, fmt::format(otherwise, std::forward<Args>(args)...)));
}

}  // namespace tickgrid::sim
