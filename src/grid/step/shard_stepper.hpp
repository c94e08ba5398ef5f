#pragma once

#include <deque>

#include "grid/step/tile_stepper.hpp"

namespace tickgrid::grid {

/// Takes a shard through its ticks, as jobs whose threads share the tiles. Tiles never read each other within a tick,
/// totals are sums, and messages are sorted by their content, so it does not matter which thread steps which tile.
///
/// A job indexes the inbox, lists the blocks in which something happens, steps those that have tiles to ship, steps the
/// rest, sends the messages that are left, adds up the threads' results, and frees memory. It emits StepProgress as it
/// goes, and then a TickOutcome or PagesNeeded. It fails with a Violation if the shard holds anything that it does not
/// own.
class ShardStepper : public std::enable_shared_from_this<ShardStepper> {
 public:
  /// The stopwatch is called from all threads. No result depends on it, only the tiles' measured costs.
  static std::shared_ptr<ShardStepper> create(
      std::shared_ptr<Shard> shard, Stopwatch stopwatch = [] { return Instant{}; });

  /// Without `pages`, imported pages are read from the model's own file.
  Job begin(TickPlan plan, std::shared_ptr<const PageSet> pages = nullptr);
  /// Goes on with a tick that has emitted PagesNeeded.
  Job resume(std::shared_ptr<const PageSet> pages);

 private:
  /// Blocks, cut into tasks. A task is one tile and the empty slots after it, so that even a few costly tiles are
  /// shared.
  class TaskList {
   public:
    void add(const BlockWork& work);
    std::size_t size() const { return first_slots_.size(); }
    /// A thread that goes backwards through the blocks still goes forwards through the tiles of each.
    std::pair<const BlockWork&, TileSet> at(std::size_t task, bool backwards) const;

   private:
    std::vector<BlockWork> blocks_;
    std::vector<std::size_t> ends_;  ///< of each block's tasks
    std::vector<u8> first_slots_;    ///< of each task
  };

  ShardStepper(std::shared_ptr<Shard> shard, Stopwatch stopwatch);

  /// The `planning` stages run first, and must call schedule().
  Job make_job(std::vector<Stage> planning);
  Stage stage_for(const TaskList& tasks);
  Stage sending_stage();
  void list_work(Kernel& model);
  void schedule(std::span<const BlockWork> blocks);
  void finish(const JobThread& thread);
  void collect(TileStepper::Results results);
  PagesNeeded pages_needed(const Kernel& model);
  std::size_t plan_clean_up();
  void clean_up(const JobThread& thread, std::size_t task);

  std::shared_ptr<Shard> shard_;
  Stopwatch stopwatch_;
  TileTimer timer_;
  MessagePool pool_;
  std::deque<TileStepper> steppers_;  ///< by thread

  // The tick in progress.
  std::optional<TickContext> tick_;
  /// Every other tick goes backwards, and so begins with the tiles that are still in the cache.
  bool backwards_ = false;
  TaskList shipping_;
  TaskList staying_;
  std::vector<BlockWork> lacking_pages_;
  std::vector<Bundle> unsent_;
  std::optional<MessageIndex> messages_;
  TileTimer::Sums times_;
  Instant began_;
  TickOutcome outcome_;

  // What is left to do after the outcome.
  std::vector<TileRecord*> relocating_;
};

struct SteppedTick {
  TickOutcome outcome;
  std::vector<SendBuffer> sent;  ///< to other shards
};

/// Steps one tick, with a runner that waits for it.
SteppedTick step_and_wait(ShardStepper& stepper, TickPlan plan, const JobRunner& runner = {});

/// The imported pages of these blocks, and then those of the blocks around them, into which the active cells may
/// spread.
std::vector<PageNumber> pages_around(const Kernel& model, std::span<const TileKey> blocks);

}  // namespace tickgrid::grid
