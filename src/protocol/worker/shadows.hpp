#pragma once

#include <map>

#include "protocol/worker/replica.hpp"
#include "protocol/worker/room.hpp"
#include "protocol/worker/tee.hpp"

namespace tickgrid {

/// The shadows of which a worker is the source or the target. Only the log ends one: a worker in trouble asks for that,
/// and carries on meanwhile, because the leader may be sealing the flip at that very moment.
class Shadows {
 public:
  Shadows(const WorkerContext& context, const Room& room, Shard& shard, Effects& effects)
      : context_(context), room_(room), shard_(shard), effects_(effects) {}

  void schedule_changed();
  void handle(const Address& from, const ShadowPart& part);
  void handle(Instant now, const ShadowAck& ack);
  void handle(Instant now, const LinkBroken& broken);
  void handle(const PageReply& reply);
  /// While `yield` is set, only shadows whose flips are sealed send. Returns when to be called next.
  Instant advance(Instant now, bool yield);

  // ---- As a source ----

  /// The worker rests on `tick`. If some shadow still needs a batch of that, copies it and returns true.
  bool copy_some(Instant now, Tick tick);
  bool sending() const { return !tees_.empty(); }
  /// The ranges that it hands over after `tick`, and whose tiles the targets have.
  Ranges leaving_after(Tick tick) const;
  /// Adds the bytes sent since the last report, and the shadows that end with its tick.
  void account(Instant now, Report& report);

  // ---- As a target ----

  /// Replays a little, and returns false if there was nothing to do.
  bool replay_some(Instant deadline);
  /// Whether the replicas that it takes over after `tick` have all stepped that.
  bool ready_after(Tick tick) const;
  /// The tiles for which one of those had no room.
  std::vector<TileKey> overflow_after(Tick tick) const;
  /// Moves their tiles into the shard. Throws a Violation unless they have the digest of those that the sources
  /// dropped.
  void adopt_after(Tick tick, u64 digest);

  u64 held_bytes() const;
  std::vector<ShadowNews> describe() const;
  bool take_news() { return std::exchange(news_, false); }

 private:
  void start_tee(Instant now, const Shadow& shadow);
  void report(ShadowId id, ShadowNews::State state);
  /// What shadows may still take. They get half of the memory that is free, and leave the rest to the grid's growth.
  u64 allowance_bytes() const;
  auto arriving_after(Tick tick) const;

  const WorkerContext& context_;
  const Room& room_;
  Shard& shard_;
  Effects& effects_;

  std::map<ShadowId, Tee> tees_;
  std::map<ShadowId, Replica> replicas_;
  std::map<ShadowId, ShadowNews::State> states_;
  Tick adopted_through_ = kNoTick;
  bool news_ = false;
};

}  // namespace tickgrid
