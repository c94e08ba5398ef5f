#pragma once

#include "protocol/coordinator/context.hpp"

namespace tickgrid::protocol {

/// Tells each store which chunks to hold, and reassigns the chunks of a store that is gone.
class ChunkPlacement {
 public:
  explicit ChunkPlacement(const LeaderContext& context) : context_(context) { revise_assignments(); }

  void hear(const StoreHeartbeat& heartbeat);
  void committed(const Entry& entry);
  void propose(Entry& entry) const;

 private:
  void revise_assignments();
  bool holds_all_its_chunks(StoreId store) const;
  bool all_copies_exist() const;
  std::optional<MetadataChange> replace(StoreId store) const;
  std::optional<StoreId> new_home_for(const ChunkRef& chunk, StoreId lost, std::span<const StoreLocation> known) const;

  const LeaderContext& context_;
  /// The stores that the log lists.
  IdMap<StoreId, StoreLocation> stores_;
  ChunkAssignment nothing_;
  std::map<StoreId, ChunkAssignment> assignments_;
};

}  // namespace tickgrid::protocol
