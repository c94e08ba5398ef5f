#pragma once

#include "protocol/coordinator/context.hpp"

namespace tickgrid {

/// Looks after the stores: tells each what to hold, and finds new homes for the chunks of one that is gone.
class Custodian {
 public:
  explicit Custodian(const LeaderContext& context) : context_(context) { revise_keeps(); }

  void hear(const StoreBeat& beat);
  void committed(const Entry& entry);
  void propose(Entry& entry) const;

 private:
  void revise_keeps();
  bool holds_all_its_chunks(StoreId store) const;
  bool all_copies_exist() const;
  std::optional<BookChange> replace(StoreId store) const;
  std::optional<StoreId> new_home_for(const ChunkRef& chunk, std::span<const StoreLocation> known) const;

  const LeaderContext& context_;
  Keep nothing_;
  std::map<StoreId, Keep> keeps_;
};

}  // namespace tickgrid
