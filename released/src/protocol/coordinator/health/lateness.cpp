#include "protocol/coordinator/health/lateness.hpp"

#include <algorithm>

namespace tickgrid::protocol {

void Lateness::append(const Lateness& later, u32 memory) {
  allowed += later.allowed - allowed / memory;
  total += later.total - total / memory;
  without_suspects += later.without_suspects - without_suspects / memory;
  for (auto& [machine, its] : by_suspect) its -= its / memory;
  for (const auto& [machine, its] : later.by_suspect) by_suspect[machine] += its;
  std::erase_if(by_suspect, [](const auto& each) { return each.second < 1ms; });
}

bool Lateness::is_among_worst(const std::string& machine) const {
  const auto its = by_suspect.find(machine);
  return its != by_suspect.end() &&
         std::ranges::all_of(by_suspect, [&](const auto& other) { return other.second <= 2 * its->second; });
}

}  // namespace tickgrid::protocol
