#include "protocol/coordinator/recovery/first_start.hpp"

#include <fmt/format.h>

#include "protocol/witness_quorum.hpp"

namespace tickgrid::protocol {

HaltReason wait_before_first_start(const LeaderContext& context) {
  const std::size_t expected = context.options.expected_witnesses;
  const std::size_t heard = std::ranges::count_if(
      context.detector.stores(), [](const auto& store) { return store.second.heartbeat.location.is_lasting; });
  if (expected > 0 && heard < majority_of(expected)) {
    return {HaltReason::Kind::too_few_stores, fmt::format("a new run waits for {} of the {} lasting machines with a "
                                                          "store, since the rest may hold an earlier one; {} are up",
                                                          majority_of(expected), expected, heard)};
  }
  const std::vector<Address> unheard = context.etcd.unheard_members();
  if (!context.options.expects_whole_etcd || unheard.empty()) return {};
  return {HaltReason::Kind::in_progress,
          fmt::format("a new run waits for etcd at {} to join the others", fmt::join(unheard, " and "))};
}

}  // namespace tickgrid::protocol
