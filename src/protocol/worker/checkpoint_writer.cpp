#include "protocol/worker/checkpoint_writer.hpp"

#include <fmt/format.h>

#include "grid/sparse.hpp"
#include "protocol/worker/measured_load.hpp"

namespace tickgrid::protocol {
namespace {

constexpr u64 kChunkBytes = 4 * MiB;
constexpr std::size_t kPiecesPerChunk = 4;

/// A copy on this machine costs no network, and a reload is likely to read it locally.
const Copyset& choose_copyset(const std::vector<Copyset>& copysets, const Member& self) {
  const auto rank = [&](const Copyset& stores) {
    const std::size_t turn =
        (&stores - copysets.data() + copysets.size() - raw(self.id) % copysets.size()) % copysets.size();
    return std::pair(std::ranges::count(stores, self.machine, &StoreLocation::machine) == 0, turn);
  };
  return *std::ranges::min_element(copysets, {}, rank);
}

struct ChunkCount {
  std::size_t chunks = 0;
};

struct PackedChunk {
  u32 part = 0;
  grid::Snapshot::Chunk contents;
  u64 hash = 0;
  std::vector<RangeLoad> load;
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
    grid::Snapshot::Chunk chunk = snapshot->pack(first + task);
    chunk.batches = grid::make_sparse(chunk.batches);
    thread.emit(
        PackedChunk{u32(first + task), chunk, hash_bytes(chunk.batches.span()),
                    load_of(snapshot->view(), budget, {&chunk.range, 1}, kPiecesPerChunk, &snapshot->messages())});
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
  snapshot_ = shard.snapshot(ranges, kChunkBytes);
  part_ = {.order = order.id, .worker = context_.id()};
  copyset_ = choose_copyset(order.copysets, context_.options.self);
  uploader_.cancel_all(UploadThrottle(now, order.spread, context_.paced ? kUploadGrace : 0s));
  pack_more();
}

void CheckpointWriter::abandon() {
  job_.cancel();
  if (snapshot_) std::exchange(snapshot_, nullptr)->discard();
  uploader_.cancel_all();
  part_ = {};
  stored_ = stuck_ = false;
  unanswered_since_.reset();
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
    uploader_.add(ref, packed->contents.batches, copyset_);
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

void CheckpointWriter::handle(Instant now, const ChunkAck& ack) {
  uploader_.handle(now, ack);
  unanswered_since_.reset();
}

Instant CheckpointWriter::advance(Instant now, TickPhase phase) {
  const std::optional<CheckpointOrder>& order = context_.schedule.checkpoint();
  if (uploading() && !stored_ && order && order->id != part_.order) abandon();
  if (is_awaited()) uploader_.throttle().stop_spreading();
  // The hand-over of a machine with a slow link needs all of that link. The checkpoint is ordered again once it has
  // left.
  if (context_.paced && uploader_.busy() && context_.schedule.is_draining(context_.shard()))
    uploader_.throttle().drop_deadline();
  if (!unanswered_since_ && uploader_.awaits_answer()) unanswered_since_ = now;
  stuck_ = unanswered_since_ && now - *unanswered_since_ > kStoresUnreachableAfter;
  if (!stored_ && part_.order != LogIndex{} && !snapshot_ && uploader_.all_durable()) {
    stored_ = true;
    effects_.debug("part_stored", fmt::format("{} chunks", part_.chunks.size()));
    resend();
  }
  return uploader_.advance(now, context_.paced && !is_awaited() ? phase : TickPhase::idle, effects_);
}

void CheckpointWriter::describe(WorkerHeartbeat& heartbeat) const {
  heartbeat.uploading = uploading();
  heartbeat.latest_order = part_.order;
  heartbeat.part_stored = stored_;
  heartbeat.stored_chunks = uploader_.durable_chunks();
  heartbeat.stuck_order = stuck_order();
}

void CheckpointWriter::resend() {
  if (stored_) context_.uplink.send(context_.leader, part_, Uplink::Urgency::with_heartbeats, effects_);
}

}  // namespace tickgrid::protocol
