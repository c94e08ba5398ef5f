#pragma once

#include "grid/messages/block_messages.hpp"
#include "grid/messages/outbox.hpp"
#include "grid/step/snapshot.hpp"
#include "grid/step/tick_plan.hpp"
#include "grid/step/tile_timer.hpp"
#include "grid/tiles/planes.hpp"

namespace tickgrid::grid {

/// A block in which something happens in this tick.
struct BlockWork {
  TileKey block = 0;
  Tiles::Block* tiles = nullptr;  ///< null if it has none yet
  TileSet activating = 0;
  /// The part of the block that is still to be done. A slot is a tile's place in its block, and may be empty.
  TileSet slots = ~TileSet{0};
};

/// What all threads share during one tick.
struct TickContext {
  TickPlan plan;
  std::shared_ptr<const PageSet> pages;  ///< null if they are read from the model's own file
  const MessageIndex* messages = nullptr;

  alignas(64) std::atomic<u64> sent_bytes = 0;
  std::atomic<bool> overflowed = false;
};

/// All that one thread needs in order to step tiles: its own clone of the model, its outbox and its scratch space.
class alignas(64) TileStepper final : private Router {
 public:
  /// What the thread has contributed to a tick, besides its changes to the tiles.
  struct Results {
    TickSummary summary;  ///< the ledgers, and the share of the tiles that it has dropped or shipped
    std::vector<Growth> made;
    std::vector<std::shared_ptr<const SortedBatches>> local_messages;
    std::vector<BlockWork> lacking_pages;
    u64 cross_worker = 0;
    u64 moved_bytes = 0;
    TileTimer::Sums times;
    Duration preempted{};
  };

  TileStepper(const BatchFormat& format, Tiles& tiles, MessagePool& pool, u32 thread, Stopwatch stopwatch,
              const TileTimer& timer);

  /// This thread's clone of the model.
  Kernel& model_for(const TickPlan& plan);
  /// Steps some of a block's tiles, and ships those that leave. Consecutive calls for one block split its messages
  /// once.
  void step(TickContext& tick, const BlockWork& work, TileSet slots, const JobThread& thread);
  /// Says that the thread has done other work since the last step(), for which no tile is to be charged.
  void resume() { lap_ = stopwatch_(); }
  /// Sends the tiles that are still buffered. It must be called after the last step() or send_bundle() of a stage.
  void flush(const JobThread& thread);
  /// The messages that are still in its outbox. Any thread may take them after a flush().
  std::vector<Packet> take_unsent() { return outbox_.take_all(); }
  /// The buffer is emitted by the next flush(), so that the state machine is not woken for each.
  void send_bundle(TickContext& tick, Bundle bundle);
  Results take_results() { return std::exchange(results_, {}); }

 private:
  /// The block whose messages are split by tile.
  struct OpenBlock {
    const BlockWork* work = nullptr;
    TileSet to_step = 0;
    TileSet leaving = 0;
    bool lacks_pages = false;
  };

  void enter(TickContext& tick);
  void open(const BlockWork& work);
  void step_tile(u32 n);
  TileRecord* check_out(u32 n);
  void unshare_planes();
  void run_model(TileRecord& tile, const TileRecord* next);
  void post_if_many();
  std::byte* all_planes_of(TileRecord& tile);
  TileRecord* store(TileRecord& tile, bool is_new);
  void charge(TileRecord& tile, Instant stepped);
  bool has_room_for(Growth growth);
  const TileRecord* prefetch_tile(u32 n) const;
  void ship(TileRecord& tile);
  void send_shipment();
  void emit_progress(const JobThread& thread);

  Route route(TileKey key) const override { return tick_->plan.route(key); }
  void send(SendBuffer buffer) override;

  const BatchFormat& format_;
  const Tiles& tiles_;
  Tiles::Writer& writer_;
  Stopwatch stopwatch_;
  const TileTimer& timer_;
  TileTimer::PerThread core_;

  std::shared_ptr<const Kernel> original_;
  std::unique_ptr<Kernel> model_;
  PageReader pages_;
  BlockMessages messages_;
  Outbox outbox_;
  TileStep step_;
  /// A tile that lacks some planes is stepped here. It is all zeros between steps.
  std::vector<PlaneRoom> spare_planes_;
  Instant next_yardstick_;

  /// These are in use from the first task of a stage to the flush().
  TickContext* tick_ = nullptr;
  OpenBlock open_;
  TileRecord* in_model_ = nullptr;
  Instant lap_;  ///< when the last tile was done
  SortedBatches local_;
  std::vector<SendBuffer> remote_;
  SendBuffer shipment_;
  Buffer shipped_tiles_;

  Results results_;
};

inline constexpr const char* kWrongOwner = "a tile or a message is at the wrong owner";

}  // namespace tickgrid::grid
