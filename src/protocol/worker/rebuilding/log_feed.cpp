#include "protocol/worker/rebuilding/log_feed.hpp"

#include "grid/messages/sparse.hpp"

namespace tickgrid::protocol {
namespace {

constexpr u64 kBytesPerSlice = 2 * MiB;
/// It is ahead of the crew by these ticks at least, and beyond them by no more than these bytes.
constexpr Tick kLeastTicksAhead = 3;
constexpr u64 kMostAheadBytes = 8 * MiB;

/// Those items of a batch that one member of the crew takes into one group.
struct Share {
  u32 group = 0;
  const grid::Batch* batch = nullptr;
  grid::TileSet tiles = 0;
};

/// For each member. They go by the next tick's table, since an earlier rebuild may have replaced the one by which
/// they were sent.
std::vector<std::vector<Share>> share_out(const RebuildOrder& order, const LogFeed::Sent& sent,
                                          std::span<const grid::Batch> batches) {
  std::vector<std::vector<Share>> shares(order.crew.size());
  for (const grid::Batch& batch : batches) {
    order.cut(*sent.next_table, grid::whole_block(batch.block), [&](Range keys, ShardId owner, u32 member) {
      if (const std::optional<u32> group = order.group_of(owner, sent.tick))
        shares[member].push_back({*group, &batch, grid::tiles_within(batch.block, {&keys, 1})});
    });
  }
  for (std::vector<Share>& of_member : shares) std::ranges::stable_sort(of_member, {}, &Share::group);
  return shares;
}

/// In the form that frames have between machines.
grid::WeighedBatches shrink(const grid::BatchFormat& format, const Bytes& batches, bool are_tiles) {
  if (are_tiles) return {grid::make_sparse(batches)};
  const grid::MessageSizes sizes = format.measure(batches.span());
  return {format.tighten(batches, sizes), sizes.weight};
}

/// One part for each member of the crew.
std::vector<ReplayPart> cut_by_window(const RebuildOrder& order, const grid::BatchFormat& format,
                                      std::span<const LogFeed::Sent> slice, const ReplayPart& blank) {
  std::vector<PartBuilder> builders(order.crew.size());
  for (const LogFeed::Sent& sent : slice) {
    const Bytes dense = grid::make_dense(sent.batches);
    const std::vector<grid::Batch> batches = format.parse(dense.span());
    const std::vector<std::vector<Share>> shares = share_out(order, sent, batches);
    for (std::size_t member = 0; member < builders.size(); ++member) {
      for (auto share = shares[member].begin(); share != shares[member].end();) {
        const u32 group = share->group;
        Buffer plain;
        for (; share != shares[member].end() && share->group == group; ++share)
          format.append(*share->batch, share->tiles, plain);
        if (plain.empty()) continue;
        const bool are_tiles = batches.front().contents == grid::Contents::tile;
        builders[member].add(sent.tick, group, shrink(format, plain.share(), are_tiles));
      }
    }
  }
  std::vector<ReplayPart> parts;
  parts.reserve(builders.size());
  for (PartBuilder& builder : builders) parts.push_back(builder.finish(blank));
  return parts;
}

/// By slice, and then by member.
using CutSlices = std::vector<std::vector<ReplayPart>>;

}  // namespace

LogFeed::LogFeed(const WorkerContext& context, std::shared_ptr<const RebuildOrder> order, ReplayTables& tables,
                 u64 room_bytes, ReplayStreams& streams, Effects& effects)
    : order_(std::move(order)),
      format_(std::make_shared<const grid::BatchFormat>(context.kernel->schema())),
      shard_(context.shard()),
      threads_(context.threads()),
      most_ahead_bytes_(std::min(kMostAheadBytes, room_bytes / 8)),
      tables_(tables),
      streams_(streams),
      job_(effects) {}

void LogFeed::follow(const SentLog& log) {
  ensure(log.lacks_through() <= taken_through_, "no longer has all that it has sent");
  const auto is_replayed = [&](ShardId shard) { return order_->replays(shard); };
  for (auto logged = std::ranges::upper_bound(log.ticks(), taken_through_, {}, &SentLog::LoggedTick::tick);
       logged != log.ticks().end() && logged->summary; ++logged) {
    taken_through_ = logged->tick;
    is_awaited_ |= std::ranges::any_of(logged->receivers, is_replayed);
    for (const grid::SendBuffer& buffer : logged->buffers) {
      if (is_replayed(ShardId{buffer.destination}))
        unsent_.push_back({logged->tick, tables_.at(logged->tick + 1), buffer.batches});
    }
  }
}

std::vector<std::vector<LogFeed::Sent>> LogFeed::take_slices() {
  const Tick begun = streams_.through(ReplayPart::Stream::pace, 0).value_or(order_->saved_tick);
  ahead_bytes_.erase(ahead_bytes_.begin(), ahead_bytes_.upper_bound(begun));
  u64 ahead_bytes = 0;
  for (const auto& [tick, bytes] : ahead_bytes_) ahead_bytes += bytes;
  // The sealed ticks are few, and the survivors wait for the crew in those.
  const auto is_due = [&](const Sent& sent) {
    return sent.tick <= begun + kLeastTicksAhead || sent.tick > order_->last_tick;
  };
  // Each slice costs a part for every member, so it waits until there is room for a large one.
  if (!unsent_.empty() && !is_due(unsent_.front()) && ahead_bytes > most_ahead_bytes_ / 2) return {};

  std::vector<std::vector<Sent>> slices(1);
  u64 slice_bytes = 0;
  for (; !unsent_.empty() && (is_due(unsent_.front()) || ahead_bytes < most_ahead_bytes_); unsent_.pop_front()) {
    if (slice_bytes >= kBytesPerSlice) {
      if (slices.size() == threads_) break;
      slices.emplace_back();
      slice_bytes = 0;
    }
    const Sent& sent = slices.back().emplace_back(std::move(unsent_.front()));
    for (u64* bytes : {&slice_bytes, &ahead_bytes, &ahead_bytes_[sent.tick]}) *bytes += sent.batches.size();
  }
  return slices;
}

void LogFeed::advance() {
  if (!is_awaited_ || job_.running()) return;
  std::vector<std::vector<Sent>> slices = take_slices();
  if (slices.empty()) return;
  is_awaited_ = !unsent_.empty();
  const Tick through = unsent_.empty() ? taken_through_ : unsent_.front().tick - 1;
  const auto cut = std::make_shared<CutSlices>(slices.size());
  auto cut_slice = [order = order_, format = format_, slices = std::move(slices), sender = raw(shard_), through, cut](
                       const JobThread&, std::size_t slice) {
    ReplayPart blank{.stream = ReplayPart::Stream::log, .sender = sender};
    if (slice + 1 == slices.size()) blank.through = through;
    (*cut)[slice] = cut_by_window(*order, *format, slices[slice], blank);
  };
  job_.start({"cut_log",
              {parallel_stage(cut->size(), std::move(cut_slice)),
               serial_stage([cut](const JobThread& thread) { thread.emit(std::move(*cut)); })}});
}

void LogFeed::handle(JobOutput& output) {
  auto* slices = job_.output<CutSlices>(output);
  if (slices == nullptr) return;
  for (std::vector<ReplayPart>& parts : *slices) {
    for (std::size_t member = 0; member < parts.size(); ++member) {
      if (!parts[member].pieces.empty() || &parts == &slices->back())
        streams_.send(order_->crew[member].address, std::move(parts[member]));
    }
  }
}

}  // namespace tickgrid::protocol
