// Where copies may go, so that machines which vanish together never hold all of them. journal/lasting-machines.md has
// the reasons.
#pragma once

#include "protocol/coordinator/failure_detector.hpp"
#include "protocol/witness_quorum.hpp"

namespace tickgrid::protocol {

/// Copies count separately only in different failure domains. Each lasting machine is one, and all the others together
/// are one more. So any two copies that count include a lasting one.
inline std::string_view failure_domain(const StoreLocation& store) {
  return store.is_lasting ? std::string_view(store.machine) : std::string_view();
}

/// Only the lasting stores are witnesses of the log.
inline std::size_t count_witnesses(const RunMetadata& metadata) {
  return std::ranges::count_if(metadata.stores, &StoreLocation::is_lasting);
}

/// Those that are away count, and so do those of the cluster file that have yet to come.
inline std::size_t count_lasting_stores(const RunMetadata& metadata, std::size_t expected_witnesses) {
  return std::max(count_witnesses(metadata) + metadata.absent_stores.size(), expected_witnesses);
}

/// Whether so many of the listed witnesses are enough to witness an entry.
inline bool are_quorum(std::size_t witnesses, const RunMetadata& metadata) {
  return witnesses >= witness_quorum(count_witnesses(metadata));
}

/// Whether the run could go on without the lasting stores that have asked to leave.
bool do_enough_stores_stay(const RunMetadata& metadata, const FailureDetector& detector);

/// What some store says of itself, if the log should follow it in whether it is lasting. Otherwise null.
const StoreLocation* find_change_of_lasting(const RunMetadata& metadata, const FailureDetector& detector);

/// In how many zones the copies of each chunk should be, on these stores.
/// A chunk counts once two stores have it, so even two in one zone are avoided. But the last few stores of a third zone
/// could not take a copy of everything.
std::size_t zones_to_span(const std::vector<StoreLocation>& stores);

/// Puts each store in a copyset of three failure domains, whose members are far apart in the list. The stores must be
/// three or more, on different machines, and at least two of them lasting. `rotation` varies who is with whom.
std::vector<Copyset> spread_copysets(std::vector<StoreLocation> stores, u32 rotation);

/// What to add to a reason that blames the stores. It is empty unless the lasting ones take more than their share.
std::string describe_lasting_shortage(const RunMetadata& metadata, const FailureDetector& detector);

}  // namespace tickgrid::protocol
