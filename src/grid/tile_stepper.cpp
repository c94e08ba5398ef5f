#include "grid/tile_stepper.hpp"

#include "grid/sparse.hpp"

namespace tickgrid::grid {
namespace {

/// Tiles are shipped in buffers of about this size, so that the first leave early and the receiver's threads share
/// them.
constexpr std::size_t kShipmentBytes = 512 * KiB;

}  // namespace

TileStepper::TileStepper(const BatchFormat& format, Tiles& tiles, u32 thread, Stopwatch stopwatch,
                         const TileTimer& timer)
    : format_(format),
      tiles_(tiles),
      writer_(tiles.writer(thread)),
      stopwatch_(std::move(stopwatch)),
      timer_(timer),
      messages_(format),
      outbox_(format, *this) {
  step_.pages = &pages_;
}

Kernel& TileStepper::model_for(const TickPlan& plan) {
  if (original_ != plan.model) {
    model_ = plan.model->clone();
    original_ = plan.model;
  }
  return *model_;
}

void TileStepper::enter(TickContext& tick) {
  tick_ = &tick;
  pages_.use(model_for(tick.plan).imported, tick.pages);
  step_.tick = tick.plan.tick;
  results_.preempted -= tick.plan.time_not_running();
}

void TileStepper::step(TickContext& tick, const BlockWork& work, TileSet slots, const JobThread& thread) {
  if (tick_ == nullptr) enter(tick);
  if (open_.work != &work) {
    outbox_.end_block();
    open(work);
  }
  if (open_.lacks_pages) return results_.lacking_pages.push_back({work.block, work.tiles, work.activating, slots});
  for_each_column(slots & open_.to_step, [&](int n) {
    step_tile(n);
    messages_.trim();
    if (outbox_.is_full()) outbox_.flush();
  });
  for_each_column(slots & open_.leaving & ~open_.to_step, [&](int n) {
    if (work.tiles != nullptr && work.tiles->tiles[n] != nullptr) ship(*check_out(n));
  });
  emit_progress(thread);
}

void TileStepper::open(const BlockWork& work) {
  open_ = {&work};
  const TickPlan& plan = tick_->plan;
  const std::span groups = tick_->messages->groups(whole_block(work.block));
  const Square square = square_of(whole_block(work.block));
  const TileSet owned = tiles_within(work.block, plan.owned);

  // Many messages land where no cell can live, and are discarded without being sorted. Such a block is a single task.
  if (work.tiles == nullptr && work.activating == 0 && owned == ~TileSet{0} && !model_->habitable(square, plan.tick)) {
    results_.summary.applied += messages_.discard(groups);
    return;
  }
  open_.lacks_pages = !pages_.can_read(model_->pages(square));
  if (open_.lacks_pages) return;
  messages_.split_by_tile(groups);
  ensure((messages_.addressed() & ~owned) == 0, kWrongOwner);
  open_.to_step = (work.tiles != nullptr ? work.tiles->awake : 0) | messages_.addressed() | work.activating;
  open_.leaving = ~tiles_within(work.block, plan.owned_next);
  lap_ = stopwatch_();
}

void TileStepper::step_tile(u32 n) {
  results_.summary.applied += messages_.deliver(n, step_);
  TileRecord* const tile = check_out(n);
  if (tile == nullptr) return;
  const TileRecord* next = prefetch_tile(n);
  step_.next_cells = (next != nullptr ? next : tile)->cells();
  step_.origin = origin_of(tile->key);
  step_.active = &tile->active;
  step_.cells = tile->cells();
  step_.sent_words = 0;
  step_.totals = {};
  step_.sleeps = false;
  step_.blank_before = tile->active_cells > 0 ? tile->blank_bytes : format_.schema().cells_bytes;
  step_.blank_after = 0;
  model_->step(step_);
  tile->totals = step_.totals;
  tile->asleep = step_.sleeps ? 1 : 0;
  tile->blank_bytes = u32(step_.blank_after);
  outbox_.post_cell_messages(step_);
  if (!step_.sleeps) outbox_.post_halo_strips(*tile);

  const Instant stepped = stopwatch_();
  if (!writer_.measure(*tile)) {
    results_.summary += {.totals = step_.totals};
    writer_.drop(*tile, open_.work->tiles);
    lap_ = stepped;
    return;
  }
  const Instant now = stopwatch_();
  const auto ns_since = [&](Instant then) { return double((now - then).count()); };
  results_.times += core_.charge(timer_, tile->cost_ns, tile->last_step_ns, ns_since(lap_), ns_since(stepped));
  lap_ = now;
  if ((open_.leaving >> n & 1) != 0) return ship(*tile);
  writer_.check_in(*tile, open_.work->tiles);
}

/// The tile in slot n of the open block, or a new one, or null if none may live there or fit.
TileRecord* TileStepper::check_out(u32 n) {
  const BlockWork& work = *open_.work;
  const TileKey key = work.block + n;
  if (TileRecord* tile = work.tiles != nullptr ? work.tiles->tiles[n] : nullptr) {
    for (const auto& snapshot : tick_->snapshots) snapshot->preserve(key);
    writer_.check_out(*tile);
    return tile;
  }
  const bool may_live = (work.activating >> n & 1) != 0 || model_->habitable(square_of({key, key + 1}), step_.tick);
  return may_live && has_room_for(key) ? &writer_.make(key) : nullptr;
}

bool TileStepper::has_room_for(TileKey key) {
  results_.made.push_back(key);
  if (tiles_.weight() + tiles_.bytes_each() > tick_->plan.most_tile_bytes(tick_->sent_bytes)) tick_->overflowed = true;
  return !tick_->overflowed;
}

/// Prefetches what the block's next tile needs, except its cells, which the model can prefetch at a better time.
/// Another thread may have taken that tile, so it must not be read.
const TileRecord* TileStepper::prefetch_tile(u32 n) const {
  const Tiles::Block* block = open_.work->tiles;
  const TileSet coming = block != nullptr ? open_.to_step & block->present & (~TileSet{1} << n) : 0;
  if (coming == 0) return nullptr;
  const u32 next = std::countr_zero(coming);
  prefetch(block->tiles[next], sizeof(TileRecord));
  messages_.prefetch_tile(next);
  return block->tiles[next];
}

void TileStepper::ship(TileRecord& tile) {
  const u32 destination = route(tile.key).destination;
  const std::size_t stored = stored_size(tiles_.bytes_each(), tile.blank_bytes);
  const std::size_t size = sizeof(BatchHeader) + stored;
  if (destination != shipment_.destination || shipped_tiles_.size() + size > kShipmentBytes) send_shipment();
  shipment_.destination = destination;
  shipment_.tile_bytes += tiles_.bytes_each();
  shipped_tiles_.reserve(kShipmentBytes);
  write_tile_batch(tile, stored, shipped_tiles_.extend(size));
  results_.summary += share_of(tile);
  writer_.drop(tile, open_.work->tiles);
}

void TileStepper::send_shipment() {
  if (shipped_tiles_.empty()) return;
  // The buffer is kept for resending, so a mostly empty one is copied into a smaller one first.
  const bool mostly_empty = shipped_tiles_.size() < shipped_tiles_.capacity() / 2;
  shipment_.batches = make_sparse(mostly_empty ? Bytes::copy_of(shipped_tiles_.span()) : shipped_tiles_.share());
  shipped_tiles_.clear();
  results_.moved_bytes += shipment_.tile_bytes;
  remote_.push_back(std::exchange(shipment_, {}));
}

void TileStepper::send(SendBuffer buffer) {
  // Messages that leave are indexed by their receiver, which weighs them itself.
  const bool stays = buffer.destination == tick_->plan.self;
  const u64 sent_bytes = tick_->sent_bytes += stays ? weight_of(buffer.batches.span()) : buffer.batches.size();
  if (sent_bytes > tick_->plan.most_sent_bytes(tiles_.weight())) {
    tick_->overflowed = true;
  } else if (stays) {
    local_.add(format_, std::move(buffer.batches));
  } else {
    results_.cross_worker += format_.messages_in(buffer.batches.span());
    remote_.push_back(std::move(buffer));
  }
}

void TileStepper::emit_progress(const JobThread& thread) {
  if (!remote_.empty()) thread.emit(StepProgress{std::exchange(remote_, {}), tick_->sent_bytes});
}

void TileStepper::flush(const JobThread& thread) {
  send_shipment();
  outbox_.end_block();
  outbox_.flush();
  emit_progress(thread);
  results_.summary.sent += outbox_.take_ledger();
  local_.sort();
  results_.local_messages.push_back(std::make_shared<SortedBatches>(std::exchange(local_, {})));
  results_.preempted += tick_->plan.time_not_running();
  pages_.use(nullptr, nullptr);
  open_ = {};
  tick_ = nullptr;
}

}  // namespace tickgrid::grid
