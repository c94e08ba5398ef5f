#pragma once

#include "grid/step/shard.hpp"
#include "protocol/log/schedule.hpp"

namespace tickgrid::protocol {

/// A shard's part of a checkpoint, if both its replicas write it. Each packs all of it, and gives that to the store on
/// its own machine. Each lists one half, and sends only that half's third copy. journal/fewer-saved-bytes.md
///
/// Nothing but speed rests on the two packing the same bytes: a store that was given others fetches the listed ones.
struct SharedPart {
  /// The shard's, cut so that none lies in both halves.
  Ranges ranges;
  Range own_half;
  StoreLocation own_store;
  WorkerId partner{};
  StoreLocation partner_store;

  /// Nothing if the writer has the part to itself.
  static std::optional<SharedPart> find(const CheckpointOrder& order, WorkerId writer, const grid::Shard& shard,
                                        const Ranges& ranges);

  bool is_own(Range chunk) const { return own_half.from <= chunk.from && chunk.from < own_half.end; }
};

}  // namespace tickgrid::protocol
