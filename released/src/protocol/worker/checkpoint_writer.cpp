#include "protocol/worker/checkpoint_writer.hpp"

#include <fmt/format.h>

#include "protocol/worker/packed_chunk.hpp"

namespace tickgrid::protocol {
namespace {

/// Less than this crowds nobody, and leaves sooner in proportion.
constexpr u64 kLeastSpreadBytes = 32 * MiB;
/// In a paced run, a part is overdue once it has taken twice the time over which it was to be spread, or this much
/// more.
constexpr Duration kLongestGrace = 7500ms;
constexpr u64 kOverdueWindowBytes = 512 * KiB;
/// A machine that is still evicted after this long has nowhere to hand its tiles to.
constexpr Duration kLongestHandOver = 40s;
/// An overdue part keeps a late tick waiting, once more for as long as the frames took with each of these that passes.
constexpr Duration kClaimGrowsEvery = 4s;
constexpr double kMostClaimTimes = 8;
/// Well below the time after which a tick is said to stand still.
constexpr Duration kLongestClaim = 2s;

struct ChunkCount {
  std::size_t chunks = 0;
};

/// Packs at most one chunk on each thread, so that a tick which is queued behind the job waits only a millisecond or
/// two.
Job pack_job(const std::shared_ptr<grid::Snapshot>& snapshot, std::size_t first, u32 threads,
             const MemoryBudget& budget) {
  const auto count = [=](const JobThread& thread) {
    thread.emit(ChunkCount{snapshot->chunk_count()});
    return std::min<std::size_t>(snapshot->chunk_count() - first, threads);
  };
  const auto pack = [=](const JobThread& thread, std::size_t task) {
    thread.emit(pack_chunk(*snapshot, u32(first + task), budget));
  };
  return {"pack_chunks", {{count, pack}}};
}

}  // namespace

void CheckpointWriter::begin_if_ordered(Instant now, grid::Shard& shard, Tick tick, const Ranges& ranges) {
  const std::optional<CheckpointOrder>& ordered = context_.schedule.checkpoint();
  if (!ordered || ordered->tick != tick || ordered->id == part_.order) return;
  const CheckpointOrder& order = *ordered;
  if (!std::ranges::binary_search(order.writers, context_.id())) return;
  effects_.debug("snapshot_begun", fmt::format("tick {}", order.tick));
  abandon();
  snapshot_ = shard.snapshot(ranges, kUsualChunkBytes);
  part_ = {.order = order.id, .worker = context_.id()};
  copyset_ = order.copyset_of(context_.options.self);
  spread_ = order.spread;
  spread_until_ = now + spread_;
  deadline_ = now + spread_ + (context_.paced ? std::min(spread_, kLongestGrace) : 0s);
  pack_more();
}

void CheckpointWriter::abandon() {
  job_.cancel();
  uploader_.cancel_all();
  if (snapshot_) std::exchange(snapshot_, nullptr)->discard();
  part_ = {};
  queued_.clear();
  next_release_.reset();
  spread_until_ = deadline_ = kNever;
  stored_ = stuck_ = lags_ = false;
  pressure_ = {};
  unanswered_since_.reset();
  failing_stores_.clear();
}

void CheckpointWriter::pack_more() {
  job_.start(pack_job(snapshot_, part_.chunks.size(), context_.threads(), budget_));
}

void CheckpointWriter::handle(JobOutput& output) {
  if (const auto* count = job_.output<ChunkCount>(output)) chunk_count_ = count->chunks;
  auto* packed = job_.output<PackedChunk>(output);
  if (packed == nullptr) return;
  ChunkRef ref{.name = {ChunkName::Kind::checkpoint, part_.order, context_.id(), packed->part},
               .size = packed->contents.batches.size(),
               .hash = packed->hash};
  if (ref.size > 0) {
    for (const StoreLocation& store : copyset_) ref.stores.push_back(store.id);
    queued_.push_back({ref, packed->contents.batches});
  }
  part_.chunks.push_back({ref, packed->contents.range, std::move(packed->load)});
  part_.digest += packed->contents.digest;
  part_.pending += packed->contents.pending;
}

void CheckpointWriter::handle(const JobDone& done) {
  if (!job_.ends(done)) return;
  if (part_.chunks.size() < chunk_count_) return pack_more();
  snapshot_.reset();
}

Instant CheckpointWriter::release_chunks(Instant now) {
  const bool hurry = is_awaited() || spread_ == Duration{};
  if (hurry) uploader_.hurry();
  if (snapshot_ || queued_.empty()) return kNever;
  const auto time_for = [&](const Queued& chunk) {
    return Duration(i64(double(chunk.ref.size) * release_ns_per_byte_));
  };
  if (!next_release_) {
    // A large chunk that began last would crawl on alone, with only one connection's share of a crowded link.
    if (hurry) std::ranges::stable_sort(queued_, std::greater{}, [](const Queued& chunk) { return chunk.ref.size; });
    u64 bytes = 0;
    for (const Queued& chunk : queued_) bytes += chunk.ref.size;
    release_ns_per_byte_ = double(spread_.count()) / 2 / double(std::max(bytes, kLeastSpreadBytes));
    last_copies_after_ = Duration(i64(double(bytes) * release_ns_per_byte_));
    // Workers take turns, rather than all sending their first chunk at once.
    next_release_ = now + time_for(queued_.front()) * i64(hash_pair(raw(context_.id()), 0) % 16) / 16;
  }
  for (; !queued_.empty() && (hurry || now >= *next_release_); queued_.pop_front()) {
    uploader_.add(queued_.front().ref, queued_.front().bytes, copyset_,
                  hurry ? now : *next_release_ + last_copies_after_);
    *next_release_ += time_for(queued_.front());
  }
  return queued_.empty() ? kNever : *next_release_;
}

void CheckpointWriter::handle(Instant now, const ChunkAck& ack) {
  uploader_.handle(now, ack);
  // A store that cannot write answers for ever, and brings no chunk nearer to its quorum.
  // One that has only given up on a chunk whose parts were long in coming has received none of it, and one that
  // drops a chunk of an earlier checkpoint is only pruning.
  const bool has_failed = ack.state == ChunkAck::State::failed;
  if (has_failed && ack.received > 0 && ack.name.entry == part_.order) failing_stores_.insert(ack.store);
  if (ack.state == ChunkAck::State::synced) failing_stores_.erase(ack.store);
  if (!has_failed && !failing_stores_.contains(ack.store)) unanswered_since_.reset();
}

Instant CheckpointWriter::advance(Instant now, bool may_send) {
  if (part_.order == LogIndex{}) return kNever;
  const std::optional<CheckpointOrder>& order = context_.schedule.checkpoint();
  if (!stored_ && (!order || order->id != part_.order)) abandon();
  // The leader gives an order again, without its spread, once somebody is waiting for it.
  if (order && order->id == part_.order && order->spread < spread_) {
    spread_ = order->spread;
    spread_until_ = std::min(spread_until_, now + spread_);
    deadline_ = std::min(deadline_, now + spread_);
  }
  makes_way_ = context_.has_slow_link(context_.options.self.machine) && now - kLongestHandOver < deadline_;
  lags_ = now > spread_until_ && !uploader_.all_durable();
  adjust_pressure(now);
  const Instant next_release = release_chunks(now);
  // The ticks of an unpaced run keep the link's queue long for ever, and the windows would shut. They are kept open in
  // proportion to the threads, as the bytes to be saved and those of the ticks are.
  const bool is_crowded_out = !context_.paced && (is_overdue(now) || has_backlog());
  uploader_.keep_windows_open(is_crowded_out ? kOverdueWindowBytes * context_.threads() : 0);
  if (may_send && !unanswered_since_ && !uploader_.all_durable()) unanswered_since_ = now;
  stuck_ = unanswered_since_ && now - *unanswered_since_ > kStoresUnreachableAfter;
  if (!stored_ && part_.order != LogIndex{} && !snapshot_ && queued_.empty() && uploader_.all_durable()) {
    stored_ = true;
    part_.synced = uploader_.counted();
    effects_.debug("part_stored", fmt::format("{} chunks", part_.chunks.size()));
    resend();
  }
  return std::min(next_release, uploader_.advance(now, !may_send, effects_));
}

/// A part that is overdue only because it is large has most of the link already. It would gain little by making the
/// ticks late.
void CheckpointWriter::adjust_pressure(Instant now) {
  const Instant before = std::exchange(advanced_at_, now);
  const Duration passed = presses(now) ? now - std::max(before, deadline_) : 0s;
  const bool rises = is_crowded_ || !context_.paced || is_awaited();
  pressure_ = presses(now) ? std::max(pressure_ + (rises ? passed : -passed), 0ns) : 0s;
  uploader_.set_overdue(pressure_);
}

Duration CheckpointWriter::time_claimed(Instant now, Duration frames_took) const {
  // The link is of no use to it while the stores do not answer.
  if (!presses(now) || (unanswered_since_ && now - *unanswered_since_ > kLongestClaim)) return {};
  const double times = std::min(in_ms(pressure_) / in_ms(kClaimGrowsEvery), kMostClaimTimes);
  return std::min(Duration(i64(times * double(frames_took.count()))), kLongestClaim);
}

u64 CheckpointWriter::take_pressing_bytes(Instant now) {
  const u64 bytes = uploader_.take_sent_bytes();
  return is_overdue(now) && !makes_way_ ? bytes : 0;
}

void CheckpointWriter::resend() {
  const auto urgency = spread_ == Duration{} ? Uplink::Urgency::at_once : Uplink::Urgency::with_heartbeats;
  if (stored_) context_.uplink.send(context_.leader, part_, urgency, effects_);
}

void CheckpointWriter::describe(WorkerHeartbeat& heartbeat) const {
  heartbeat.uploading = uploading();
  heartbeat.latest_order = part_.order;
  heartbeat.part_stored = stored_;
  heartbeat.stored_chunks = uploader_.durable_chunks();
  heartbeat.arrived_bytes = uploader_.arrived_bytes();
  heartbeat.stuck_order = stuck_order();
  heartbeat.upload_lags = lags_;
}

}  // namespace tickgrid::protocol
