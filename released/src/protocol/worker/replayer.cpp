#include "protocol/worker/replayer.hpp"

#include <fmt/format.h>

#include "grid/snapshot.hpp"
#include "grid/sparse.hpp"
#include "partition/neighbours.hpp"
#include "protocol/routing/router.hpp"
#include "protocol/worker/packed_chunk.hpp"

namespace tickgrid::protocol {
namespace {

using Stream = ReplayPart::Stream;

constexpr const char* kNoRoom = "has no room for its part of the replay";

/// A stale routed link must break before it carries a tick's exchange. Loading usually takes longer than this anyway.
constexpr Duration kTimeToTryLinks = 30ms;

struct Bequest {
  Address heir;
  Bytes batches;
};

}  // namespace

Replayer::Replayer(const WorkerContext& context, const LiveModel& model, std::shared_ptr<const RebuildOrder> order,
                   u32 place, Tables tables, u64 room_bytes, ReplayStreams& streams, Effects& effects)
    : context_(context),
      model_(model),
      order_(std::move(order)),
      place_(place),
      tables_(std::move(tables)),
      room_bytes_(room_bytes),
      streams_(streams),
      effects_(effects) {
  if (is_routed()) fetcher_.expect_stale_links();
}

bool Replayer::is_routed() const { return context_.options.router != nullptr && context_.options.router->is_routing(); }

const std::shared_ptr<const partition::Table>& Replayer::table_of(Tick tick) const {
  return tables_.at(tick - order_->saved_tick - 1);
}

Ranges Replayer::ranges_in(Tick tick, const std::function<bool(ShardId)>& is_chosen) const {
  const partition::Table& table = *table_of(tick);
  Ranges ranges;
  for (std::size_t at = place_; at < order_->windows.size(); at += order_->crew.size()) {
    const Range window = order_->range_of(at);
    for (TileKey from = window.from; from < window.end;) {
      const std::size_t row = table.row_at(from);
      const Range range{from, std::min(table.range_of(row).end, window.end)};
      if (is_chosen(table.rows[row].worker)) partition::extend(ranges, range);
      from = range.end;
    }
  }
  return ranges;
}

Ranges Replayer::owned_in(Tick tick) const {
  return ranges_in(tick, [&](ShardId shard) { return order_->replays(shard); });
}

Ranges Replayer::unloaded() const {
  return phase_ == Phase::loading && (!knows_chunks_ || fetcher_.stuck()) ? owned_next_ : Ranges{};
}

void Replayer::handle(Instant now, const LoadOrder& order) {
  if (phase_ != Phase::loading) return;
  knows_chunks_ = true;
  for (const ChunkRef& chunk : order.chunks) {
    if (!loaded_.contains(chunk.name)) fetcher_.want(chunk, order.stores);
  }
  for (const StoreId store : order.silent_stores) fetcher_.suspect(now, store);
}

void Replayer::handle(const PageReply& reply) {
  if (context_.kernel->imported) page_fetcher_.handle(reply);
}

void Replayer::handle(JobOutput& output) {
  if (auto* progress = job_.output<grid::StepProgress>(output)) {
    for (grid::SendBuffer& buffer : progress->buffers) {
      if (buffer.destination == order_->crew.size()) continue;
      const Address& member = order_->crew[buffer.destination].address;
      streams_.send(member, Stream::exchange, place_, tick_, std::move(buffer.batches));
    }
  } else if (const auto* needed = job_.output<grid::PagesNeeded>(output)) {
    page_fetcher_.require(*needed);
    phase_ = Phase::awaiting_pages;
  } else if (const auto* outcome = job_.output<grid::TickOutcome>(output)) {
    finish_tick(*outcome);
  } else if (auto* bequest = job_.output<Bequest>(output)) {
    streams_.send(bequest->heir, Stream::bequest, place_, tick_ + 1, std::move(bequest->batches));
  }
}

Instant Replayer::advance(Instant now) {
  // The tiles are held twice at the end, when they are packed.
  ensure(2 * shard_->tiles().weight() + streams_.held_bytes() <= room_bytes_, kNoRoom);
  if (may_step_at_ == kNever) may_step_at_ = is_routed() ? now + kTimeToTryLinks : now;
  for (std::optional<Phase> before; !job_.running() && std::exchange(before, phase_) != phase_;) go_on(now);
  return std::min(
      {fetcher_.advance(now, effects_), page_fetcher_.advance(now), now < may_step_at_ ? may_step_at_ : kNever});
}

void Replayer::go_on(Instant now) {
  switch (phase_) {
    case Phase::loading:
      return load(now);
    case Phase::at_boundary:
      return tick_ < order_->last_tick ? begin_tick() : bequeath();
    case Phase::awaiting_pages:
      if (!pages_.wanted().empty()) return;
      job_.start(stepper_->resume(pages_.contents()));
      phase_ = Phase::stepping;
      return;
    case Phase::gathering:
      return gather();
    case Phase::bequeathing:
      for (const Member& heir : order_->heirs)
        streams_.send(heir.address, {.stream = Stream::bequest, .sender = place_, .through = tick_ + 1});
      phase_ = Phase::done;
      return;
    case Phase::stepping:
    case Phase::done:
      return;
  }
}

void Replayer::load(Instant now) {
  ensure(fetcher_.lost().empty(), "finds a chunk of the saved tick gone from all its stores");
  std::vector<Bytes> chunks;
  for (Fetcher::Fetched& chunk : fetcher_.take_fetched()) {
    if (loaded_.insert(chunk.name).second) chunks.push_back(std::move(chunk.bytes));
  }
  if (!chunks.empty()) return job_.start(shard_->load(std::move(chunks), owned_next_));
  if (!knows_chunks_ || fetcher_.busy() || now < may_step_at_) return;
  effects_.info("replay_loaded", fmt::format("tick {}, {} bytes", tick_, shard_->tiles().bytes()));
  phase_ = Phase::at_boundary;
}

void Replayer::begin_tick() {
  // An idle worker may not have heard of all the tick's inputs yet.
  if (context_.schedule.generation() != order_->generation || context_.schedule.horizon() <= tick_ + 1) return;
  std::shared_ptr<const Kernel> model = model_.for_tick(tick_ + 1);
  if (!model) return;
  ++tick_;
  Ranges owned = std::exchange(owned_next_, owned_in(tick_ + 1));
  senders_ = partition::owners_within_reach(*table_of(tick_), owned_next_, context_.kernel->schema().reach);
  std::erase_if(senders_, [&](ShardId shard) { return order_->replays(shard); });
  const auto route = [order = order_, table = table_of(tick_ + 1)](TileKey key) {
    const std::size_t row = table->row_at(key);
    const TileKey end = table->range_of(row).end;
    if (!order->replays(table->rows[row].worker)) return grid::Route{u32(order->crew.size()), end};
    const std::size_t window = order->window_at(key);
    return grid::Route{u32(order->member_of(window)), std::min(end, order->range_of(window).end)};
  };
  const auto half_of_room = [bytes = room_bytes_ / 2](u64) { return bytes; };
  job_.start(stepper_->begin({.tick = tick_,
                              .model = std::move(model),
                              .owned = std::move(owned),
                              .owned_next = owned_next_,
                              .route = route,
                              .self = place_,
                              .most_tile_bytes = half_of_room,
                              .most_sent_bytes = half_of_room},
                             pages_.contents()));
  phase_ = Phase::stepping;
}

void Replayer::finish_tick(const grid::TickOutcome& outcome) {
  ensure(!outcome.overflowed, kNoRoom);
  summary_ = outcome.summary;
  for (const CrewMember& member : order_->crew)
    streams_.send(member.address, {.stream = Stream::exchange, .sender = place_, .through = tick_});
  phase_ = Phase::gathering;
}

void Replayer::gather() {
  for (u32 member = 0; member < order_->crew.size(); ++member) {
    if (!streams_.has(Stream::exchange, member, tick_)) return;
  }
  if (!std::ranges::all_of(senders_, [&](ShardId one) { return streams_.has(Stream::log, raw(one), tick_); })) return;
  std::vector<Bytes> tiles;
  for (Bytes& batches : streams_.take(tick_)) {
    grid::starts_with_tile(batches.span()) ? tiles.push_back(std::move(batches))
                                           : shard_->accept_messages(std::move(batches));
  }
  if (!tiles.empty()) job_.start(shard_->adopt_tiles(std::move(tiles)));
  phase_ = Phase::at_boundary;
}

void Replayer::bequeath() {
  effects_.info("replayed", fmt::format("through tick {}, {} bytes", tick_, shard_->tiles().bytes()));
  Job job{"bequeath"};
  for (const Member& heir : order_->heirs) {
    Ranges ranges = ranges_in(tick_ + 1, [&](ShardId shard) { return shard == heir.shard; });
    if (ranges.empty()) continue;
    const std::shared_ptr<grid::Snapshot> snapshot = shard_->snapshot(std::move(ranges), kUsualChunkBytes);
    const auto pack = [snapshot, to = heir.address](const JobThread& thread, std::size_t chunk) {
      const Bytes batches = snapshot->pack(chunk).batches;
      if (!batches.empty()) thread.emit(Bequest{to, grid::make_sparse(batches)});
    };
    job.stages.push_back({[snapshot](const JobThread&) { return snapshot->chunk_count(); }, pack});
  }
  if (!job.stages.empty()) job_.start(std::move(job));
  phase_ = Phase::bequeathing;
}

}  // namespace tickgrid::protocol
