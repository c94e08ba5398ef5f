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

/// Whether so many of the listed witnesses are enough to witness an entry.
inline bool are_quorum(std::size_t witnesses, const RunMetadata& metadata) {
  return witnesses >= witness_quorum(count_witnesses(metadata));
}

/// Whether the run could go on without the lasting stores that have asked to leave.
bool do_enough_stores_stay(const RunMetadata& metadata, const FailureDetector& detector);

/// Puts each store in a copyset of three failure domains, whose members are far apart in the list. The stores must be
/// three or more, on different machines, and at least two of them lasting. `rotation` varies who is with whom.
std::vector<Copyset> spread_copysets(std::vector<StoreLocation> stores, u32 rotation);

/// What to add to a reason that blames the stores. It is empty unless the lasting ones take more than their share.
std::string describe_lasting_shortage(const RunMetadata& metadata, const FailureDetector& detector);

}  // namespace tickgrid::protocol
