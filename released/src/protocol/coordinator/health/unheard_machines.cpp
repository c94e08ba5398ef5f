#include "protocol/coordinator/health/unheard_machines.hpp"

#include <set>

namespace tickgrid::protocol {

std::vector<std::string> unheard_machines(const CoordinatorOptions& options, const FailureDetector& detector) {
  std::set<std::string_view> heard;
  for (const auto& [id, store] : detector.stores()) heard.insert(store.heartbeat.location.machine);
  for (const auto& [id, worker] : detector.workers()) heard.insert(worker.heartbeat.member.machine);
  std::vector<std::string> unheard;
  std::ranges::remove_copy_if(options.machines, std::back_inserter(unheard),
                              [&](const std::string& machine) { return heard.contains(machine); });
  return unheard;
}

}  // namespace tickgrid::protocol
