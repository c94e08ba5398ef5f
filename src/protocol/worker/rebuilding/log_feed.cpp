#include "protocol/worker/rebuilding/log_feed.hpp"

#include "grid/messages/sparse.hpp"

namespace tickgrid::protocol {
namespace {

constexpr u64 kBytesPerJob = 2 * MiB;
/// The parts are copies, so no more are made while the links hold this much. No event says that they have sent it.
constexpr u64 kMostUnsentBytes = 4 * MiB;
constexpr Duration kPollUnsentEvery = 1ms;
constexpr std::size_t kPieceAlignment = 16;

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

/// One part for each member of the crew.
std::vector<ReplayPart> cut_by_window(const RebuildOrder& order, const grid::BatchFormat& format,
                                      std::span<const LogFeed::Sent> all_sent, const ReplayPart& blank) {
  std::vector<ReplayPart> parts(order.crew.size(), blank);
  std::vector<Buffer> bodies(order.crew.size());
  for (const LogFeed::Sent& sent : all_sent) {
    const Bytes dense = grid::make_dense(sent.batches);
    const std::vector<grid::Batch> batches = format.parse(dense.span());
    const std::vector<std::vector<Share>> shares = share_out(order, sent, batches);
    for (std::size_t member = 0; member < parts.size(); ++member) {
      Buffer& body = bodies[member];
      for (auto share = shares[member].begin(); share != shares[member].end();) {
        while (body.size() % kPieceAlignment != 0) body.append_value(u8{0});
        ReplayPart::Piece piece{sent.tick, share->group, body.size()};
        for (; share != shares[member].end() && share->group == piece.group; ++share)
          format.append(*share->batch, share->tiles, body);
        piece.bytes = body.size() - piece.offset;
        if (batches.front().contents != grid::Contents::tile)
          piece.weight = format.measure(body.span().subspan(piece.offset)).weight;
        if (piece.bytes > 0) parts[member].pieces.push_back(piece);
      }
    }
  }
  for (std::size_t member = 0; member < parts.size(); ++member) parts[member].batches = bodies[member].share();
  return parts;
}

}  // namespace

LogFeed::LogFeed(const WorkerContext& context, std::shared_ptr<const RebuildOrder> order, ReplayTables& tables,
                 ReplayStreams& streams, Effects& effects)
    : order_(std::move(order)),
      format_(std::make_shared<const grid::BatchFormat>(context.kernel->schema())),
      shard_(context.shard()),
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

Instant LogFeed::advance(Instant now) {
  if (!is_awaited_ || job_.running()) return kNever;
  if (streams_.unsent_bytes() > kMostUnsentBytes) return now + kPollUnsentEvery;
  std::vector<Sent> next;
  for (u64 bytes = 0; !unsent_.empty() && bytes < kBytesPerJob; unsent_.pop_front())
    bytes += next.emplace_back(std::move(unsent_.front())).batches.size();
  is_awaited_ = !unsent_.empty();
  const ReplayPart blank{.stream = ReplayPart::Stream::log,
                         .sender = raw(shard_),
                         .through = unsent_.empty() ? taken_through_ : unsent_.front().tick - 1};
  job_.start(serial_job("cut_log", [order = order_, format = format_, next = std::move(next), blank] {
    return cut_by_window(*order, *format, next, blank);
  }));
  return kNever;
}

void LogFeed::handle(JobOutput& output) {
  auto* parts = job_.output<std::vector<ReplayPart>>(output);
  if (parts == nullptr) return;
  for (std::size_t member = 0; member < parts->size(); ++member)
    streams_.send(order_->crew[member].address, std::move((*parts)[member]));
}

}  // namespace tickgrid::protocol
