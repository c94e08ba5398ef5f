#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <map>
#include <set>

#include "grid/batch.hpp"
#include "partition/load.hpp"
#include "protocol/worker/neighbours.hpp"

namespace tickgrid::protocol {

/// Collects the frames of each tick until all its markers are in. The replicas of a shard cut their frames differently,
/// so a shard's tick is taken whole from the replica whose frames are all here first.
class FrameReceiver {
 public:
  /// Frames of ticks before `first_tick` are duplicates, and are ignored.
  FrameReceiver(const grid::BatchFormat& format, Tick first_tick) : format_(format), awaited_tick_(first_tick) {}

  /// From now on, a tick's messages beyond this many bytes are measured and dropped.
  void limit_messages(u64 bytes) { most_message_bytes_ = bytes; }
  /// Limits the bytes kept of frames for ticks after the next. They arrive when this replica is behind, since its
  /// neighbours do not wait for it.
  void limit_backlog(u64 bytes) { most_backlog_bytes_ = bytes; }

  /// Returns false for a repeat.
  bool add(Frame frame);
  /// The worker's messages to itself count against the limit too, though they are never dropped.
  void count_local(u64 bytes);

  /// The shards that the awaited tick is waiting for. Feeders are named first, and then the group, since each of those
  /// may bring the subframes of other senders.
  std::vector<ShardId> missing(const Neighbours& neighbours) const;
  /// The awaited tick's subframes for other shards, once those of all the feeders are here.
  std::optional<std::vector<Subframe>> take_subframes(const Neighbours& neighbours);
  /// Whether anything of the awaited tick has been dropped, or its messages have passed the limit.
  bool over_limit() { return ticks_[awaited_tick_].over_limit; }
  /// What was dropped of the awaited tick's messages, by where it was going.
  std::vector<RangeLoad> dropped() { return ticks_[awaited_tick_].dropped; }
  /// The awaited tick's batches from the shards whose frames have become complete since the last call. Throws a
  /// Violation if any were wrongly addressed.
  std::vector<Bytes> take_batches(const Neighbours& neighbours);
  /// Once none is missing and all are taken, awaits the next tick.
  void close_tick() { ticks_.erase(awaited_tick_++); }
  WorkerId last_sender() const { return last_sender_; }

 private:
  struct FromReplica {
    std::map<u32, Frame> frames;
    u64 message_bytes = 0;

    bool is_complete() const { return frames.rbegin()->second.last && frames.rbegin()->first + 1 == frames.size(); }
  };
  struct FromShard {
    /// By their ids and their Member::rebuilt_at.
    std::map<std::pair<WorkerId, Tick>, FromReplica> replicas;
    /// The most that any one replica has sent.
    u64 message_bytes = 0;
  };
  struct Received {
    std::map<ShardId, FromShard> incomplete;
    boost::unordered_flat_set<ShardId> complete;
    /// The frames of the complete shards, until they are taken.
    std::vector<Frame> frames;
    std::vector<Subframe> to_forward;
    u64 bytes = 0;
    u64 message_bytes = 0;
    bool over_limit = false;
    /// There was no room for some of its subframes, so it can never be forwarded.
    bool lacks_subframes = false;
    std::vector<RangeLoad> dropped;
  };

  /// Each returns whether the bytes are within the limit.
  bool count_messages(Received& received, u64 bytes) const;
  bool count_backlog(Tick tick, u64 bytes);
  /// Returns the batches, or nothing if they are dropped.
  Bytes admit(const Frame& frame);
  /// Keeps a subframe that is to be forwarded. One that is for this shard is added as its original sender's marker.
  void unpack(const Frame& marker, Subframe subframe);
  std::vector<ShardId> missing_of(std::vector<ShardId> shards) const;

  const grid::BatchFormat& format_;
  Tick awaited_tick_;
  u64 most_message_bytes_ = UINT64_MAX;
  u64 most_backlog_bytes_ = UINT64_MAX;
  std::map<Tick, Received> ticks_;
  WorkerId last_sender_{};
};

}  // namespace tickgrid::protocol
