#include "protocol/coordinator/link_budgets.hpp"

#include <algorithm>

namespace tickgrid {
namespace {

constexpr double kLeastBytes = 64 * KiB;
/// However fast the link, packing and unpacking this much takes a few milliseconds of the tick.
constexpr double kMostBytes = 4 * MiB;

struct Traffic {
  u64 bytes = 0;
  Duration took{};
};

/// Nothing if the traffic was too slight to say anything about the link.
std::optional<u64> revised(u64 budget, Traffic traffic, Duration allowed) {
  const bool late = traffic.took > allowed;
  if (traffic.bytes < budget / (late ? 4 : 2)) return std::nullopt;
  // A short burst can pass faster than the link sustains, and one stall says little, so both steps are bounded.
  // A budget is in forecast bytes, so one that let too much through shrinks even if the link is as fast as was thought.
  const u64 bytes = late ? std::min(traffic.bytes, budget) : traffic.bytes;
  const double fitting = double(bytes) * std::min(in_ms(allowed) / in_ms(traffic.took + 1us), 2.0);
  const double least = late ? double(budget) / 2 : double(budget);
  return u64(std::clamp(std::max(fitting, least), kLeastBytes, kMostBytes));
}

}  // namespace

void LinkBudgets::observe(std::span<const WorkerTick> workers, Duration allowed) {
  std::map<std::tuple<WorkerId, Tick, bool>, Traffic> links;
  for (const WorkerTick& source : workers) {
    for (const Delivery& delivery : source.deliveries) {
      for (Traffic* link :
           {&links[{source.worker, delivery.tick, false}], &links[{delivery.target, delivery.tick, true}]}) {
        *link = {link->bytes + delivery.bytes, std::max(link->took, delivery.took)};
      }
    }
  }
  for (const auto& [link, traffic] : links) {
    const WorkerId worker = std::get<WorkerId>(link);
    if (const auto budget = revised(of(worker), traffic, allowed)) measured_[worker] = *budget;
  }
  if (links.empty() || measured_.empty()) return;
  std::vector<u64> budgets;
  for (const auto& [worker, budget] : measured_) budgets.push_back(budget);
  const auto quartile = budgets.begin() + std::ssize(budgets) / 4;
  std::ranges::nth_element(budgets, quartile);
  typical_bytes_ = *quartile;
}

u64 LinkBudgets::of(WorkerId worker) const {
  const auto found = measured_.find(worker);
  return found != measured_.end() ? found->second : typical_bytes_;
}

}  // namespace tickgrid
