#pragma once

#include <functional>
#include <set>

#include "protocol/chunks.hpp"

namespace tickgrid::protocol {

struct EvenCopysetRules {
  /// The machines that write parts. Each writes to a copyset that has its own store.
  std::set<std::string_view> writing;
  /// The machines from which their hosts take so much that they should receive no other's part.
  std::set<std::string_view> starved;
  /// Whether the first store could take the place of the second, as far as zones and routes go.
  std::function<bool(const StoreLocation&, const StoreLocation&)> are_alike;
  /// Whether two stores may be in one copyset.
  std::function<bool(const StoreLocation&, const StoreLocation&)> may_share;
};

/// Unless the stores are a multiple of three, some are in two copysets. They would receive up to twice as many copies
/// as the rest, and every save would wait for their links. This hands the surplus to the stores that receive too few,
/// by giving the machines concerned copysets of their own, which begin with their stores. Likewise it
/// hands what a starved machine would receive to others, which take one part more each. See journal/saves-that-yield.md
/// and journal/even-saves.md.
std::vector<Copyset> even_out(std::vector<Copyset> copysets, const EvenCopysetRules& rules);

}  // namespace tickgrid::protocol
