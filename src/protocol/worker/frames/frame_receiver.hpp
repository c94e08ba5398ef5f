#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <map>

#include "grid/messages/batch.hpp"
#include "partition/forecast/load.hpp"
#include "protocol/worker/frames/subframes.hpp"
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
  /// Takes all that a lost worker would have sent in the awaited tick, in place of any part that it has sent.
  void add_whole(const Member& lost, Epoch epoch, std::vector<grid::WeighedBatches> batches);
  /// Whether the shard's frames of the awaited tick are all here.
  bool has(ShardId shard) const { return missing_of({shard}).empty(); }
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
  std::vector<grid::WeighedBatches> take_batches(const Neighbours& neighbours);
  /// Once none is missing and all are taken, awaits the next tick.
  void close_tick() { ticks_.erase(awaited_tick_++); }
  WorkerId last_sender() const { return last_sender_; }

 private:
  // Most shards send one frame from one replica, which then takes no allocation.
  struct FromReplica {
    boost::container::small_flat_map<u32, Frame, 1> frames;
    std::vector<Subframe> subframes;
    u64 message_bytes = 0;

    bool is_complete() const { return frames.rbegin()->second.last && frames.rbegin()->first + 1 == frames.size(); }
  };
  struct FromShard {
    boost::container::small_flat_map<WorkerId, FromReplica, 1> replicas;
    /// The most that any one replica has sent.
    u64 message_bytes = 0;
  };
  struct Arrival {
    ShardId shard{};
    Epoch epoch{};
    grid::WeighedBatches batches;
  };
  struct Received {
    boost::container::flat_map<ShardId, FromShard> incomplete;
    boost::unordered_flat_set<ShardId> complete;
    /// The frames of the complete shards, until they are taken.
    std::vector<Arrival> arrivals;
    std::vector<Subframe> to_forward;
    u64 bytes = 0;
    u64 message_bytes = 0;
    bool over_limit = false;
    /// There was no room for some of its subframes, so it can never be forwarded.
    bool lacks_subframes = false;
    std::vector<RangeLoad> dropped;
  };

  /// Batches that are a part of a marker's are copied, or they would keep all of those alive.
  bool add(Frame frame, std::vector<Subframe> subframes, bool is_a_part);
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
