#pragma once

#include "protocol/store/chunk_files.hpp"

namespace tickgrid::protocol::store {

/// Assembles uploaded parts, and writes each chunk that matches its hash to disk. While the disk is behind, it
/// withholds acknowledgements, which applies backpressure to the senders.
class UploadReceiver {
 public:
  UploadReceiver(StoreId self, Incarnation process, ChunkFiles& chunks, Effects& effects)
      : self_(self), process_(process), chunks_(chunks), effects_(effects) {}

  void handle(Instant now, const Address& from, const ChunkPart& part);
  /// While a part is arriving, its sender's uploads are not abandoned, and the sender is told so, lest it send it
  /// again.
  void handle(Instant now, const LinkReceiving& receiving);
  /// Sends what was withheld, if the disk has caught up.
  void advance();
  void drop_abandoned(Instant now);

  bool is_receiving(const ChunkKey& key) const { return partials_.contains(key); }
  bool has_been_receiving(const ChunkKey& key, Instant since) const {
    return is_receiving(key) && partials_.at(key).began_at < since;
  }
  /// What has arrived of a chunk that is being received, unchecked.
  std::span<const std::byte> head_of(const ChunkKey& key) const {
    return is_receiving(key) ? partials_.at(key).file.span().subspan(kChunkHeaderBytes) : std::span<const std::byte>{};
  }
  /// Whether the newest part that has arrived since `time` belongs to this checkpoint or archive.
  bool has_received(LogIndex entry, Instant time) const { return last_entry_ == entry && last_part_at_ > time; }

 private:
  struct Partial {
    Address sender;
    u64 size = 0;
    Buffer file;
    Instant began_at;
    Instant heard_at;

    u64 received() const { return file.size() - kChunkHeaderBytes; }
  };

  struct Withheld {
    Address sender;
    u64 received = 0;
  };

  bool admit(Instant now, const ChunkPart& part);
  void write_chunk(const ChunkKey& key, Partial partial);
  Partial take(const ChunkKey& key);
  void acknowledge(const Address& to, const ChunkKey& key, ChunkAck::State state, u64 received = 0);

  StoreId self_;
  Incarnation process_;
  ChunkFiles& chunks_;
  Effects& effects_;
  std::map<ChunkKey, Partial> partials_;
  u64 reserved_bytes_ = 0;
  std::map<ChunkKey, Withheld> withheld_;
  LogIndex last_entry_{};
  Instant last_part_at_ = Instant::min();
};

}  // namespace tickgrid::protocol::store
