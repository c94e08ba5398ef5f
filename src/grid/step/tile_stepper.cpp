#include "grid/step/tile_stepper.hpp"

#include "grid/messages/sparse.hpp"

namespace tickgrid::grid {
namespace {

/// A thread keeps this much room for the messages that a tile sends, from one step to the next. More are posted while
/// the step goes on, since only then do they count against the worker's memory.
constexpr std::size_t kSentScratchBytes = 1 * MiB;
/// Tiles are shipped in buffers of about this size, so that the first leave early and the receiver's threads share
/// them.
constexpr std::size_t kShipmentBytes = 512 * KiB;
constexpr Duration kYardstickEvery = std::chrono::microseconds(100);
constexpr double kMostComingCost = 1000;

}  // namespace

TileStepper::TileStepper(const BatchFormat& format, Tiles& tiles, MessagePool& pool, u32 thread, Stopwatch stopwatch,
                         const TileTimer& timer)
    : format_(format),
      tiles_(tiles),
      writer_(tiles.writer(thread)),
      stopwatch_(std::move(stopwatch)),
      timer_(timer),
      messages_(format),
      outbox_(format, *this, pool) {
  step_.pages = &pages_;
  step_.make_room_to_send = [this] { post_if_many(); };
  step_.unshare_cells = [this] { unshare_planes(); };
  if (tiles.sizes().varies()) spare_planes_.resize(format.schema().cells_bytes / sizeof(PlaneRoom) + 1);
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
  if (open_.work != &work) open(work);
  if (open_.lacks_pages) return results_.lacking_pages.push_back({work.block, work.tiles, work.activating, slots});
  for_each_column(slots & open_.to_step, [&](int n) {
    step_tile(n);
    messages_.trim();
  });
  for_each_column(slots & open_.leaving & ~open_.to_step, [&](int n) {
    if (work.tiles != nullptr && work.tiles->tiles[n] != nullptr) ship(*check_out(n));
  });
  emit_progress(thread);
}

void TileStepper::send_bundle(TickContext& tick, Bundle bundle) {
  if (tick_ == nullptr) enter(tick);
  outbox_.send(std::move(bundle));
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
  Tiles::Block* const block = open_.work->tiles;
  TileRecord* before = check_out(n);
  if (before == nullptr) return;
  if (writer_.is_pinned(*before)) before = &writer_.unshare(*before);
  run_model(*before, prefetch_tile(n));
  outbox_.post_cell_messages(step_);
  if (step_.sent_messages.size() * sizeof(u32) > kSentScratchBytes) step_.sent_messages = std::vector<u32>();
  if (!step_.sleeps) outbox_.post_halo_strips(*before, step_.cells);
  TileRecord* const tile = store(*before, block == nullptr || block->tiles[n] == nullptr);
  if (step_.memo_after.size() > kMemoScratchBytes) step_.memo_after = std::vector<std::byte>();

  const Instant stepped = stopwatch_();
  if (tile == nullptr || !writer_.measure(*tile, step_.planes_are_unchanged)) {
    results_.summary += {.totals = step_.totals};
    writer_.drop(tile != nullptr ? *tile : *before, block);
    lap_ = stepped;
    return;
  }
  charge(*tile, stepped);
  if ((open_.leaving >> n & 1) != 0) return ship(*tile);
  writer_.check_in(*tile, block);
}

void TileStepper::unshare_planes() {
  writer_.unshare_planes(*in_model_);
  step_.cells = in_model_->cells();
  step_.cells_are_shared = false;
}

void TileStepper::run_model(TileRecord& tile, const TileRecord* next) {
  const Schema& schema = format_.schema();
  in_model_ = &tile;
  step_.next_cells = (next != nullptr ? next : &tile)->memo();
  step_.origin = origin_of(tile.key);
  step_.active = &tile.active;
  step_.cells = all_planes_of(tile);
  const bool shared_cells = step_.cells == tile.cells() && writer_.has_pinned_planes(tile);
  step_.cells_are_shared = shared_cells;
  step_.sent_words = 0;
  step_.totals = {};
  step_.sleeps = false;
  step_.blank_before = tile.active_cells > 0 ? tile.blank_bytes : schema.cells_bytes;
  step_.blank_after = 0;
  step_.planes_are_unchanged = false;
  step_.memo_before = memo_of(tile);
  step_.kept_bytes = 0;
  // Growing it would make yet another copy. Only the pages that are written take memory.
  if (tile.memo_bytes > kMemoScratchBytes) step_.memo_after.reserve(2 * std::size_t{tile.memo_bytes});
  step_.coming_cost = 1;
  model_->step(step_);
  tile.totals = step_.totals;
  tile.asleep = step_.sleeps ? 1 : 0;
  if (step_.blank_after != tile.blank_bytes) step_.planes_are_unchanged = false;
  if (shared_cells && !step_.cells_are_shared && step_.planes_are_unchanged) {
    writer_.share_planes_again(tile);
    step_.cells = tile.cells();
  }
}

void TileStepper::post_if_many() {
  if (step_.sent_words * sizeof(u32) < kSentScratchBytes) return;
  outbox_.post_cell_messages(step_);
  step_.sent_words = 0;
}

std::byte* TileStepper::all_planes_of(TileRecord& tile) {
  if (!tiles_.sizes().varies() || tile.blank_bytes == 0) return tile.cells();
  auto* planes = reinterpret_cast<std::byte*>(spare_planes_.data());
  std::copy_n(tile.cells(), format_.schema().cells_bytes - tile.blank_bytes, planes);
  return planes;
}

/// Puts into a tile the planes and the memo that its step has left. Returns where it is then, or null if it does not
/// fit.
TileRecord* TileStepper::store(TileRecord& tile, bool is_new) {
  const TileSizes& sizes = tiles_.sizes();
  const auto blank_bytes = u32(step_.blank_after);
  if (!sizes.varies()) return &writer_.reshape(tile, blank_bytes, 0);

  const auto memo_bytes = u32((step_.kept_bytes + 7) / 8 * 8);
  const u64 held_before = is_new ? 0 : sizes.held(tile);
  const u64 held = sizes.held(sizes.stored(blank_bytes, memo_bytes));
  const std::size_t used_bytes = format_.schema().cells_bytes - blank_bytes;
  const std::span spare(step_.cells, step_.cells != tile.cells() ? used_bytes : 0);
  TileRecord* stored = nullptr;
  if (held <= held_before || has_room_for({tile.key, held - held_before})) {
    stored = &writer_.reshape(tile, blank_bytes, memo_bytes);
    if (!spare.empty() && !(step_.planes_are_unchanged && writer_.has_pinned_planes(*stored))) {
      if (writer_.has_pinned_planes(*stored)) writer_.unshare_planes(*stored);
      std::ranges::copy(spare, stored->cells());
    }
    std::byte* memo = stored->memo();
    std::fill(std::copy_n(step_.memo_after.data(), step_.kept_bytes, memo), memo + memo_bytes, std::byte{0});
  }
  std::ranges::fill(spare, std::byte{0});
  return stored;
}

/// Where tiles vary in size, so does the time for their digests, and the core's speed is measured apart.
void TileStepper::charge(TileRecord& tile, Instant stepped) {
  const bool varies = tiles_.sizes().varies();
  const Instant now = varies ? stepped : stopwatch_();
  const Duration step = now - std::exchange(lap_, now);
  Duration digest = now - stepped;
  if (varies && now >= next_yardstick_) {
    digest = TileTimer::time_yardstick(stopwatch_);
    lap_ = stopwatch_();
    next_yardstick_ = lap_ + kYardstickEvery;
  }
  const double digest_ns = varies && digest == Duration{} ? core_.digest_ns() : double(digest.count());
  results_.times += core_.charge(timer_, tile.cost_ns, tile.last_step_ns, double(step.count()), digest_ns);
  const double times = step_.coming_cost > 1 ? std::min(step_.coming_cost, kMostComingCost) : 1;
  tile.foreseen_ns = u32(std::min<double>(tile.cost_ns * times, UINT32_MAX)) - tile.cost_ns;
}

/// The tile in slot n of the open block, or a new one, or null if none may live there or fit.
TileRecord* TileStepper::check_out(u32 n) {
  const BlockWork& work = *open_.work;
  const TileKey key = work.block + n;
  if (TileRecord* tile = work.tiles != nullptr ? work.tiles->tiles[n] : nullptr) {
    writer_.check_out(*tile);
    return tile;
  }
  const bool may_live = (work.activating >> n & 1) != 0 || model_->habitable(square_of({key, key + 1}), step_.tick);
  // The size of a tile that varies is known only after its step.
  const TileSizes& sizes = tiles_.sizes();
  return may_live && (sizes.varies() || has_room_for({key, sizes.whole()})) ? &writer_.make(key) : nullptr;
}

bool TileStepper::has_room_for(Growth growth) {
  results_.made.push_back(growth);
  if (tiles_.weight() + growth.bytes > tick_->plan.most_tile_bytes(tick_->sent_bytes)) tick_->overflowed = true;
  return !tick_->overflowed;
}

/// Prefetches what the block's next tile needs, except its cells, which the model can prefetch at a better time.
/// Another thread may have taken that tile, so it must not be read.
const TileRecord* TileStepper::prefetch_tile(u32 n) const {
  Tiles::Block* block = open_.work->tiles;
  const TileSet coming = block != nullptr ? open_.to_step & block->present & (~TileSet{1} << n) : 0;
  if (coming == 0) return nullptr;
  const u32 next = std::countr_zero(coming);
  const TileRecord* tile = std::atomic_ref(block->tiles[next]).load(std::memory_order_relaxed);
  prefetch(tile, sizeof(TileRecord) + 64);
  messages_.prefetch_tile(next);
  return tile;
}

void TileStepper::ship(TileRecord& tile) {
  const u32 destination = route(tile.key).destination;
  const std::size_t stored = tiles_.sizes().stored(tile);
  const std::size_t size = sizeof(BatchHeader) + stored;
  if (destination != shipment_.destination || shipped_tiles_.size() + size > kShipmentBytes) send_shipment();
  shipment_.destination = destination;
  shipment_.tile_bytes += tiles_.sizes().held(tile);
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
  buffer.sizes = format_.measure(buffer.batches.span());
  // Messages that leave are indexed by their receiver, which counts their weight.
  const bool stays = buffer.destination == tick_->plan.self;
  const u64 sent_bytes = tick_->sent_bytes += stays ? buffer.sizes.weight : buffer.batches.size();
  if (sent_bytes > tick_->plan.most_sent_bytes(tiles_.weight())) {
    tick_->overflowed = true;
  } else if (stays) {
    local_.add(format_, buffer.weighed());
  } else {
    results_.cross_worker += buffer.sizes.messages;
    if (std::ranges::binary_search(tick_->plan.remote, buffer.destination))
      buffer.batches = format_.tighten(std::move(buffer.batches), buffer.sizes);
    remote_.push_back(std::move(buffer));
  }
}

void TileStepper::emit_progress(const JobThread& thread) {
  if (const std::shared_ptr<SendArena>& arena = tick_->plan.arena) {
    for (SendBuffer& buffer : remote_) arena->keep(buffer);
  }
  if (!remote_.empty()) thread.emit(StepProgress{std::exchange(remote_, {}), tick_->sent_bytes});
}

void TileStepper::flush(const JobThread& thread) {
  send_shipment();
  outbox_.send_inner_sides();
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
