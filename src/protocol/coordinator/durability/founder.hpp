#pragma once

#include "protocol/coordinator/durability/copysets.hpp"
#include "protocol/job_handle.hpp"
#include "protocol/transfer/uploader.hpp"

namespace tickgrid::protocol {

/// The orders that name a beginning's checkpoints, oldest first. They are the log's first entries, in which no other
/// checkpoint can be ordered.
std::vector<LogIndex> founding_orders(const Beginning& beginning);

/// Puts a run's Beginning into the log. It first copies the snapshot's chunks to the stores, so that the snapshot's
/// tick becomes an ordinary saved tick, and the first generation starts as after any rollback.
class Founder {
 public:
  explicit Founder(const LeaderContext& context);

  void handle(Instant now, const ChunkAck& ack);
  void handle(Instant now, const LinkBroken& broken) { uploader_.handle(now, broken); }
  void handle(Instant now, JobOutput& output);
  void handle(const JobDone& done) { reading_.ends(done); }
  Instant advance(Instant now);

  /// Adds the founding to the entry, once every chunk counts.
  void propose(Entry& entry);
  /// Whether a snapshot is still to be copied, and nothing has shown that this may never end.
  bool is_getting_on() const;
  /// What it is waiting for, in words for the operator.
  HaltReason describe() const;

 private:
  /// The chunks that follow `stored_`, or why they cannot be read.
  struct Batch {
    std::vector<Bytes> chunks;
    std::string error;
  };

  struct Copy {
    ChunkRef source;
    ChunkName name;
  };

  std::span<const Copy> remaining() const { return std::span(copies_).subspan(stored_.size()); }
  void read_batch();
  void propose_chunks(Entry& entry) const;

  const LeaderContext& context_;
  JobHandle reading_;
  Uploader uploader_{1};
  /// The chunks of each checkpoint in turn, and then the archives.
  std::vector<Copy> copies_;
  std::vector<ChunkRef> stored_;
  /// Uploader::counted(), from before the uploader was last cancelled.
  std::vector<SyncedCopy> counted_;
  std::vector<ChunkRef> uploading_;
  Instant progressed_at_;
  Instant read_at_ = Instant::min();
  u32 failures_ = 0;
  FlappingStores flapping_;
  std::string error_;
};

}  // namespace tickgrid::protocol
