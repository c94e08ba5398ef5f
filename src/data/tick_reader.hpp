#pragma once

#include "data/replay.hpp"

namespace tickgrid::data {

/// One tick of a run, as chunks. They are those of a checkpoint if the tick has one, and then only a few are in memory
/// at a time. Otherwise the tick is replayed in this process, from the nearest checkpoint before it.
class TickReader {
 public:
  using Take = std::function<void(const protocol::CheckpointChunk& chunk, const Bytes& bytes)>;
  using Has = std::function<bool(const protocol::ChunkRef& chunk)>;

  /// Without a tick, it is the saved one. Throws a UserError if the run has not published the tick.
  TickReader(RunSource& source, std::optional<Tick> tick);

  /// If that tick is later, it takes the place of tick(), though the run may not have published it.
  void go_on_to(Tick tick);

  /// kNoTick if the saved one was asked for, and there is none.
  Tick tick() const { return tick_; }
  bool is_replayed() const { return replay_.has_value(); }
  /// After read(), its checkpoint is that of tick().
  const protocol::Excerpt& excerpt() const { return excerpt_; }

  /// Hands over every chunk that has bytes, from this many threads at once, except those that the caller has already.
  void read(
      u32 threads, const Take& take, const Has& has = [](const protocol::ChunkRef&) { return false; });

 private:
  void load();
  void replay();
  void pack(const JobRunner& runner, const Take& take);

  RunSource& source_;
  protocol::Excerpt excerpt_;
  Tick tick_;
  std::optional<Replay> replay_;
};

/// Calls `attempt` again after a CheckpointGone, a few times.
void retry_if_checkpoint_goes(const std::function<void()>& attempt);

}  // namespace tickgrid::data
