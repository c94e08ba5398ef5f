// Whether stores that answer some workers nothing will take a chunk from anybody. Their heartbeats cannot tell.
#pragma once

#include <map>

#include "protocol/state_machine.hpp"

namespace tickgrid::protocol {

/// Uploads a small chunk of the leader's own. It is named after the checkpoint under way, and is pruned with that.
class StoreProbe {
 public:
  /// `number` differs from that of each earlier probe of the order, which a store would confirm without writing it.
  StoreProbe(Instant now, LogIndex order, u32 number, std::vector<Copyset> copysets);

  /// Sends the chunk to the stores that have not synced it, unless it has just done so.
  void send(Instant now, Effects& effects);
  void handle(Instant now, const ChunkAck& ack);

  /// Whether a quorum of these stores took the chunk so long ago that a worker with sound links has been answered too.
  bool clears(Instant now, const Copyset& stores) const;
  /// Whether it has cleared all its copysets, or has waited long enough for that.
  bool is_over(Instant now) const;

 private:
  ChunkPart chunk_;
  std::vector<Copyset> copysets_;
  std::map<StoreId, Instant> synced_at_;
  Instant began_;
  Instant send_at_;
};

}  // namespace tickgrid::protocol
