#include "protocol/worker/log_feed.hpp"

#include "grid/sparse.hpp"

namespace tickgrid::protocol {
namespace {

constexpr u64 kBytesPerJob = 2 * MiB;
/// The parts are copies, so no more are made while the links hold this much. No event says that they have sent it.
constexpr u64 kMostUnsentBytes = 4 * MiB;
constexpr Duration kPollUnsentEvery = 1ms;
constexpr std::size_t kPieceAlignment = 16;

/// One part for each member of the crew.
std::vector<ReplayPart> cut_by_window(const RebuildOrder& order, const grid::BatchFormat& format,
                                      std::span<const LogFeed::Sent> sent, const ReplayPart& blank) {
  std::vector<ReplayPart> parts(order.crew.size(), blank);
  std::vector<Buffer> bodies(order.crew.size());
  for (const auto& [tick, batches] : sent) {
    std::vector<u64> offsets;
    offsets.reserve(bodies.size());
    for (Buffer& body : bodies) {
      while (body.size() % kPieceAlignment != 0) body.append_value(u8{0});
      offsets.push_back(body.size());
    }
    const Bytes dense = grid::make_dense(batches);
    for (const grid::Batch& batch : format.parse(dense.span())) {
      const std::size_t last = order.window_at(batch.block + grid::kBlockTiles - 1);
      for (std::size_t window = order.window_at(batch.block); window <= last; ++window) {
        const std::array range{order.range_of(window)};
        if (!range[0].empty())
          format.append(batch, grid::tiles_within(batch.block, range), bodies[order.member_of(window)]);
      }
    }
    for (std::size_t member = 0; member < parts.size(); ++member) {
      const u64 bytes = bodies[member].size() - offsets[member];
      if (bytes > 0) parts[member].pieces.push_back({tick, offsets[member], bytes});
    }
  }
  for (std::size_t member = 0; member < parts.size(); ++member) parts[member].batches = bodies[member].share();
  return parts;
}

}  // namespace

LogFeed::LogFeed(const WorkerContext& context, std::shared_ptr<const RebuildOrder> order, const SentLog& log,
                 ReplayStreams& streams, Effects& effects)
    : order_(std::move(order)),
      format_(std::make_shared<const grid::BatchFormat>(context.kernel->schema())),
      shard_(context.shard()),
      streams_(streams),
      job_(effects) {
  for (const SentLog::LoggedTick& logged : log.ticks()) {
    if (logged.tick <= order_->saved_tick || logged.tick > order_->last_tick) continue;
    if (std::ranges::any_of(logged.receivers, [&](ShardId one) { return order_->replays(one); })) is_sent_ = false;
    for (const grid::SendBuffer& buffer : logged.buffers) {
      if (order_->replays(ShardId{buffer.destination})) unsent_.push_back({logged.tick, buffer.batches});
    }
  }
}

Instant LogFeed::advance(Instant now) {
  if (is_sent_ || job_.running()) return kNever;
  if (streams_.unsent_bytes() > kMostUnsentBytes) return now + kPollUnsentEvery;
  std::vector<Sent> next;
  for (u64 bytes = 0; !unsent_.empty() && bytes < kBytesPerJob; unsent_.pop_front())
    bytes += next.emplace_back(std::move(unsent_.front())).batches.size();
  is_sent_ = unsent_.empty();
  const ReplayPart blank{.stream = ReplayPart::Stream::log,
                         .sender = raw(shard_),
                         .through = is_sent_ ? order_->last_tick : unsent_.front().tick - 1};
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
