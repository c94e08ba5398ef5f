#pragma once

#include "protocol/store/shelf.hpp"

namespace tickgrid::store {

/// Puts uploaded parts together, and shelves each chunk that matches its hash. While the disk lags it withholds its
/// acknowledgements, which stops the senders.
class Intake {
 public:
  Intake(StoreId self, Shelf& shelf, Effects& effects) : self_(self), shelf_(shelf), effects_(effects) {}

  void handle(Instant now, const Address& from, const ChunkPart& part);
  /// While a part is arriving, its sender's uploads are not abandoned, and the sender is told so, lest it send it
  /// again.
  void handle(Instant now, const LinkReceiving& receiving);
  /// Sends what was withheld, if the disk has caught up.
  void advance();
  void drop_abandoned(Instant now);

  bool is_receiving(const ChunkKey& key) const { return partials_.contains(key); }

 private:
  struct Partial {
    Address sender;
    u64 size = 0;
    Buffer file;
    Instant heard_at;

    u64 received() const { return file.size() - kChunkHeaderBytes; }
  };

  struct Withheld {
    Address sender;
    u64 received = 0;
  };

  bool admit(const ChunkPart& part);
  void shelve(const ChunkKey& key, Partial partial);
  Partial take(const ChunkKey& key);
  void acknowledge(const Address& to, const ChunkKey& key, ChunkAck::State state, u64 received = 0);

  StoreId self_;
  Shelf& shelf_;
  Effects& effects_;
  std::map<ChunkKey, Partial> partials_;
  u64 reserved_bytes_ = 0;
  std::map<ChunkKey, Withheld> withheld_;
};

}  // namespace tickgrid::store
