#pragma once

#include "protocol/coordinator/durability/copysets.hpp"
#include "protocol/transfer/uploader.hpp"

namespace tickgrid::protocol {

/// Keeps etcd small: copies the old part of the log to the stores, and then has it replaced by an image.
class Archiver {
 public:
  explicit Archiver(LeaderContext& context) : context_(context) {}

  void handle(Instant now, const ChunkAck& ack);
  void handle(Instant now, const LinkBroken& broken) { uploader_.handle(now, broken); }
  Instant advance(Instant now);

  /// If an archive counts, and the new base is ready in etcd, adds it to the entry and returns that base.
  std::optional<RunImage> propose(Entry& entry);
  std::vector<StoreId> receiving_stores() const {
    return current_ ? current_->ref.chunk.stores : std::vector<StoreId>{};
  }

 private:
  struct UnderWay {
    ArchiveRef ref;
    RunImage image;
    Instant progressed_at;
    /// The most that each store has ever had of it.
    std::map<StoreId, u64> received;
    Bytes bytes;
    u32 attempts = 0;
    FlappingStores flapping;
  };

  void begin(Instant now);
  void upload(Instant now);

  LeaderContext& context_;
  Uploader uploader_{1};
  std::optional<UnderWay> current_;
};

}  // namespace tickgrid::protocol
