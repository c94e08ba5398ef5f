#include "protocol/worker/rebuilding/replayer.hpp"

#include <fmt/format.h>

#include "grid/step/snapshot.hpp"
#include "partition/neighbours.hpp"
#include "protocol/routing/router.hpp"
#include "protocol/worker/packed_chunk.hpp"

namespace tickgrid::protocol {
namespace {

using Stream = ReplayPart::Stream;

constexpr const char* kNoRoom = "has no room for its part of the replay";

/// A stale routed link must break before it carries a tick's exchange. Loading usually takes longer than this anyway.
constexpr Duration kTimeToTryLinks = 30ms;
/// To copy less than this costs less than a packet of its own.
constexpr u64 kSmallBufferBytes = 32 * KiB;

void append(Job& job, Job more) { std::ranges::move(more.stages, std::back_inserter(job.stages)); }

}  // namespace

Replayer::Replayer(const WorkerContext& context, const LiveModel& model, std::shared_ptr<const RebuildOrder> order,
                   u32 place, ReplayTables& tables, u64 room_bytes, ReplayStreams& streams, Effects& effects)
    : context_(context),
      model_(model),
      order_(std::move(order)),
      place_(place),
      tables_(tables),
      room_bytes_(room_bytes),
      streams_(streams),
      effects_(effects),
      parts_(order_->lost.size() + (order_->replayed.size() > order_->lost.size() ? 1 : 0)) {
  for (Part& part : parts_) {
    part.shard = grid::Shard::create(context_.kernel->schema(), context_.threads());
    part.stepper = grid::ShardStepper::create(part.shard, context_.options.stopwatch);
    part.step = std::make_unique<JobHandle>(effects_);
  }
  for (u32 destination = 0; destination < nowhere(); ++destination) {
    if (destination / order_->groups() != place_) remote_.push_back(destination);
  }
  find_next_ranges();
  knows_chunks_ = tick_ == kNoTick || owned_next().empty();
  // Half of the room is for the tiles' second copy, which is made only at the end.
  fetcher_.limit_bytes(room_bytes_ / 2 / kLoadedChunkCopies);
  if (is_routed()) fetcher_.expect_stale_links();
  if (order_->is_check()) return;

  // The links to the survivors that it will send to are tried now, and not while those are waiting.
  const Layout& layout = context_.schedule.layout_at(order_->last_tick + 1);
  for (std::size_t at = place_; at < layout.roster->size(); at += order_->crew.size())
    sources_.push_back({(*layout.roster)[at].shard, (*layout.roster)[at].address});
  Ranges lost;
  order_->cut(layout.table, grid::kAllKeys, [&](Range keys, ShardId owner, u32 member) {
    if (member == place_ && order_->group_of(owner, order_->last_tick + 1)) partition::extend(lost, keys);
  });
  for (const ShardId shard : partition::owners_within_reach(layout.table, lost, context_.kernel->schema().reach)) {
    if (!order_->group_of(shard, order_->last_tick + 1))
      streams_.send(layout.replicas_of(shard).members.front()->address, {.stream = Stream::output, .sender = place_});
  }
}

bool Replayer::is_routed() const { return context_.options.router != nullptr && context_.options.router->is_routing(); }

void Replayer::find_next_ranges() {
  for (Part& part : parts_) part.owned = std::exchange(part.owned_next, {});
  const std::shared_ptr<const partition::Table> table = tables_.at(tick_ + 1);
  for (std::size_t window = place_; window < order_->windows.size(); window += order_->crew.size()) {
    order_->cut(*table, {order_->windows[window], order_->end_of(window)}, [&](Range keys, ShardId owner, u32) {
      if (const auto group = order_->group_of(owner, tick_)) partition::extend(parts_.at(*group).owned_next, keys);
    });
  }
}

Ranges Replayer::owned_next() const {
  Ranges all;
  for (const Part& part : parts_) all.insert(all.end(), part.owned_next.begin(), part.owned_next.end());
  return partition::united(std::move(all));
}

u64 Replayer::weight() const {
  u64 sum = 0;
  for (const Part& part : parts_) sum += part.shard->tiles().weight();
  return sum;
}

Ranges Replayer::unloaded() const {
  return phase_ == Phase::loading && (!knows_chunks_ || fetcher_.stuck()) ? owned_next() : Ranges{};
}

std::vector<u32> Replayer::unheard_members() const {
  std::vector<u32> members;
  for (u32 member = 0; member < order_->crew.size(); ++member) {
    if (!streams_.through(Stream::exchange, member)) members.push_back(member);
  }
  return members;
}

bool Replayer::is_computing() const {
  return job_.running() || std::ranges::any_of(parts_, [](const Part& part) { return part.step->running(); });
}

void Replayer::handle(Instant now, const ReplayChunks& chunks) {
  if (phase_ != Phase::loading) return;
  knows_chunks_ = true;
  const LoadOrder& order = chunks.order;
  for (std::size_t at = 0; at < order.chunks.size(); ++at) {
    const ChunkRef& chunk = order.chunks[at];
    chunk_ranges_[chunk.name] = chunks.ranges.at(at);
    if (!loaded_.contains(chunk.name)) fetcher_.want(chunk, order.stores);
  }
  for (const StoreId store : order.silent_stores) fetcher_.suspect(now, store);
}

void Replayer::handle(const PageReply& reply) {
  if (context_.kernel->imported) page_fetcher_.handle(reply);
}

void Replayer::handle(JobOutput& output) {
  if (auto* chunk = job_.output<Bytes>(output)) inheritance_.chunks.push_back(std::move(*chunk));
  for (u32 group = 0; group < parts_.size(); ++group) {
    Part& part = parts_[group];
    if (auto* progress = part.step->output<grid::StepProgress>(output)) {
      for (const grid::SendBuffer& buffer : progress->buffers) send(group, buffer);
    } else if (auto* needed = part.step->output<grid::PagesNeeded>(output)) {
      part.needed = std::move(*needed);
    } else if (const auto* outcome = part.step->output<grid::TickOutcome>(output)) {
      ensure(!outcome->overflowed, kNoRoom);
      part.result.summary = outcome->summary;
      part.result.cross_worker += outcome->cross_worker;
      part.result.moved_bytes = outcome->moved_bytes;
    }
  }
}

void Replayer::handle(const JobDone& done) {
  job_.ends(done);
  for (const Part& part : parts_) part.step->ends(done);
}

/// A short log has come whole before the replay begins, and costs no such part.
void Replayer::tell_pace() {
  for (Source& source : sources_) {
    const bool has_more =
        streams_.through(Stream::log, raw(source.shard)).value_or(order_->last_tick) < order_->last_tick;
    if (has_more && std::exchange(source.told, tick_) != tick_)
      streams_.send(source.address, {.stream = Stream::pace, .through = tick_});
  }
}

Instant Replayer::advance(Instant now) {
  // The tiles are held twice at the end, when they are packed.
  ensure(2 * weight() + streams_.held_bytes() <= room_bytes_, kNoRoom);
  if (may_step_at_ == kNever) may_step_at_ = is_routed() ? now + kTimeToTryLinks : now;
  for (std::optional<Phase> before; !is_computing() && std::exchange(before, phase_) != phase_;) go_on(now);
  tell_pace();
  return std::min(
      {fetcher_.advance(now, effects_), page_fetcher_.advance(now), now < may_step_at_ ? may_step_at_ : kNever});
}

void Replayer::go_on(Instant now) {
  switch (phase_) {
    case Phase::loading:
      return load(now);
    case Phase::at_boundary:
      if (tick_ == rest_tick_) return pack();
      if (tick_ < rest_tick_.value_or(order_->last_tick)) begin_tick();
      return;
    case Phase::stepping:
      return step_on();
    case Phase::awaiting_pages:
      if (!pages_.wanted().empty()) return;
      parts_[group_].step->start(parts_[group_].stepper->resume(pages_.contents()));
      phase_ = Phase::stepping;
      return;
    case Phase::gathering:
      return gather();
    case Phase::packing:
    case Phase::done:
      phase_ = Phase::done;
      return;
  }
}

void Replayer::load(Instant now) {
  ensure(fetcher_.lost().empty(), "finds a chunk of the saved tick gone from all its stores");
  std::vector<Fetcher::Fetched> fetched = fetcher_.take_fetched();
  std::erase_if(fetched, [&](const Fetcher::Fetched& chunk) { return !loaded_.insert(chunk.name).second; });
  Job job{"load"};
  for (const Part& part : parts_) {
    std::vector<Bytes> chunks;
    for (const Fetcher::Fetched& chunk : fetched) {
      const Range held = chunk_ranges_.at(chunk.name);
      const auto overlaps = [&](Range owned) { return owned.from < held.end && held.from < owned.end; };
      if (std::ranges::any_of(part.owned_next, overlaps)) chunks.push_back(chunk.bytes);
    }
    if (!chunks.empty()) append(job, part.shard->load(std::move(chunks), part.owned_next));
  }
  if (!job.stages.empty()) return job_.start(std::move(job));
  if (!knows_chunks_ || fetcher_.busy() || now < may_step_at_) return;
  effects_.info("replay_loaded", fmt::format("tick {}, {} bytes", tick_, weight()));
  if (tick_ == order_->last_tick) summary_.emplace();
  phase_ = Phase::at_boundary;
}

void Replayer::begin_tick() {
  // It may not have heard of all the tick's inputs yet.
  if (context_.schedule.horizon() <= tick_ + 1) return;
  tick_model_ = model_.for_tick(tick_ + 1);
  if (!tick_model_) return;
  ++tick_;
  if (is_live()) parts_.resize(order_->lost.size());
  find_next_ranges();
  senders_ = partition::owners_within_reach(*tables_.at(tick_), owned_next(), context_.kernel->schema().reach);
  std::erase_if(senders_, [&](ShardId shard) { return order_->group_of(shard, tick_).has_value(); });
  for (Part& part : parts_)
    part.result = {.coverage = coverage_of(part.owned), .inherited_digest = part.shard->tiles().sum().digest};
  begin_steps();
  phase_ = Phase::stepping;
}

std::function<grid::Route(TileKey)> Replayer::route() const {
  return [order = order_, table = tables_.at(tick_ + 1), tick = tick_, nowhere = nowhere()](TileKey key) {
    const std::size_t row = table->row_at(key);
    const ShardId owner = table->rows[row].worker;
    const TileKey end = table->range_of(row).end;
    const std::optional<u32> group = order->group_of(owner, tick);
    if (!group) return grid::Route{tick > order->last_tick ? nowhere + 1 + raw(owner) : nowhere, end};
    const std::size_t window = order->window_at(key);
    return grid::Route{order->member_of(window) * order->groups() + *group, std::min(end, order->end_of(window))};
  };
}

void Replayer::begin_steps() {
  const u64 busy_parts = std::ranges::count_if(parts_, [](const Part& part) { return !part.owned.empty(); });
  const u64 spare_bytes = room_bytes_ / 2 - std::min(room_bytes_ / 2, weight());
  for (u32 group = 0; group < parts_.size(); ++group) {
    const Part& part = parts_[group];
    if (part.owned.empty()) continue;
    const auto most_bytes = [bytes = part.shard->tiles().weight() + spare_bytes / busy_parts](u64) { return bytes; };
    part.step->start(part.stepper->begin({.tick = tick_,
                                          .model = tick_model_,
                                          .owned = part.owned,
                                          .owned_next = part.owned_next,
                                          .route = route(),
                                          .self = place_ * order_->groups() + group,
                                          .remote = remote_,
                                          .most_tile_bytes = most_bytes,
                                          .most_sent_bytes = most_bytes},
                                         pages_.contents()));
  }
}

void Replayer::step_on() {
  const auto waiting = std::ranges::find_if(parts_, [](const Part& part) { return part.needed.has_value(); });
  if (waiting == parts_.end()) return finish_tick();
  group_ = u32(waiting - parts_.begin());
  page_fetcher_.require(std::exchange(waiting->needed, std::nullopt).value());
  phase_ = Phase::awaiting_pages;
}

const Address& Replayer::address_of(ShardId survivor) const {
  return context_.schedule.layout_at(tick_ + 1).replicas_of(survivor).members.front()->address;
}

void Replayer::send(u32 from_group, const grid::SendBuffer& buffer) {
  if (buffer.destination == nowhere()) return;
  if (buffer.destination > nowhere()) {
    return streams_.send(address_of(ShardId{buffer.destination - nowhere() - 1}), Stream::output, place_, tick_,
                         from_group, buffer.weighed());
  }
  const u32 member = buffer.destination / order_->groups();
  const u32 group = buffer.destination % order_->groups();
  // These would not have left the lost worker.
  if (is_live() && group == from_group) parts_[group].result.cross_worker -= buffer.sizes.messages;
  if (buffer.batches.size() < kSmallBufferBytes) return exchange_[member].add(tick_, group, buffer.weighed());
  streams_.send(order_->crew[member].address, Stream::exchange, place_, tick_, group, buffer.weighed());
}

void Replayer::finish_tick() {
  for (std::size_t member = 0; member < exchange_.size(); ++member) {
    streams_.send(order_->crew[member].address,
                  exchange_[member].finish({.stream = Stream::exchange, .sender = place_, .through = tick_}));
  }
  phase_ = Phase::gathering;
  if (tick_ == order_->last_tick) {
    effects_.info("replayed", fmt::format("through tick {}, {} bytes", tick_, weight()));
    summary_.emplace();
    for (const Part& part : parts_) *summary_ += part.result.summary;
  }
  if (!is_live()) return;

  Ranges owned;
  results_.emplace_back();
  for (const Part& part : parts_) {
    results_.back().push_back(part.result);
    owned.insert(owned.end(), part.owned.begin(), part.owned.end());
  }
  for (const ShardId shard : partition::owners_within_reach(*tables_.at(tick_ + 1), partition::united(std::move(owned)),
                                                            context_.kernel->schema().reach)) {
    if (!order_->group_of(shard, tick_))
      streams_.send(address_of(shard), {.stream = Stream::output, .sender = place_, .through = tick_});
  }
}

void Replayer::gather() {
  for (u32 member = 0; member < order_->crew.size(); ++member) {
    if (!streams_.has(Stream::exchange, member, tick_)) return;
  }
  if (!std::ranges::all_of(senders_, [&](ShardId one) { return streams_.has(Stream::log, raw(one), tick_); })) return;
  Job job{"adopt_tiles"};
  for (u32 group = 0; group < parts_.size(); ++group) {
    grid::Shard& shard = *parts_[group].shard;
    std::vector<Bytes> tiles;
    for (grid::WeighedBatches& batches : streams_.take_input(tick_, group)) {
      batches.are_tiles() ? tiles.push_back(std::move(batches.bytes)) : shard.accept_messages(std::move(batches));
    }
    if (!tiles.empty()) append(job, shard.adopt_tiles(std::move(tiles)));
  }
  if (!job.stages.empty()) job_.start(std::move(job));
  phase_ = Phase::at_boundary;
}

void Replayer::pack() {
  parts_.resize(order_->lost.size());
  inheritance_ = {order_->generation, tick_, owned_next()};
  Job job{"pack_inheritance"};
  for (const Part& part : parts_) {
    if (part.owned_next.empty()) continue;
    const std::shared_ptr<grid::Snapshot> snapshot = part.shard->snapshot(part.owned_next, kUsualChunkBytes);
    const auto pack_chunk = [snapshot](const JobThread& thread, std::size_t chunk) {
      if (Bytes batches = snapshot->pack(chunk).batches; !batches.empty()) thread.emit(std::move(batches));
    };
    job.stages.push_back({[snapshot](const JobThread&) { return snapshot->chunk_count(); }, pack_chunk});
  }
  if (!job.stages.empty()) job_.start(std::move(job));
  phase_ = Phase::packing;
}

}  // namespace tickgrid::protocol
