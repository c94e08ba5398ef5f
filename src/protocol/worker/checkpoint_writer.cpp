#include "protocol/worker/checkpoint_writer.hpp"

#include <fmt/format.h>

#include "grid/sparse.hpp"
#include "protocol/worker/measured_load.hpp"

namespace tickgrid {
namespace {

constexpr u64 kChunkBytes = 4 * MiB;
constexpr std::size_t kPiecesPerChunk = 4;
/// In a paced run, the ticks may hold up a checkpoint by this many times its spread, and no longer than kLongestGrace.
constexpr int kGraceInSpreads = 3;
constexpr Duration kLongestGrace = 10s;

/// One copy then costs no network, and a reload is likely to find it at home.
const Copyset& nearest(const std::vector<Copyset>& copysets, const Member& self) {
  const auto home = std::ranges::find_if(copysets, [&](const Copyset& stores) {
    return std::ranges::count(stores, self.machine, &StoreLocation::machine) > 0;
  });
  return home != copysets.end() ? *home : copysets.at(raw(self.id) % copysets.size());
}

struct ChunkCount {
  std::size_t chunks = 0;
};

struct PackedChunk {
  u32 part = 0;
  Snapshot::Chunk contents;
  u64 hash = 0;
  std::vector<RangeLoad> load;
};

/// Packs at most one chunk on each thread, so that a tick which is queued behind the job waits only a millisecond or
/// two.
Job pack_job(const std::shared_ptr<Snapshot>& snapshot, std::size_t first, u32 threads, const MemoryBudget& budget) {
  const auto count = [=](const JobThread& thread) {
    thread.emit(ChunkCount{snapshot->chunk_count()});
    return std::min<std::size_t>(snapshot->chunk_count() - first, threads);
  };
  const auto pack = [=](const JobThread& thread, std::size_t task) {
    Snapshot::Chunk chunk = snapshot->pack(first + task);
    chunk.batches = make_sparse(chunk.batches);
    thread.emit(
        PackedChunk{u32(first + task), chunk, hash_bytes(chunk.batches.span()),
                    load_of(snapshot->view(), budget, {&chunk.range, 1}, kPiecesPerChunk, &snapshot->messages())});
  };
  return {"pack_chunks", {{count, pack}}};
}

}  // namespace

void CheckpointWriter::begin_if_ordered(Shard& shard, Tick tick, const Ranges& ranges) {
  const std::optional<CheckpointOrder>& ordered = context_.schedule.checkpoint();
  if (!ordered || ordered->tick != tick || ordered->id == part_.order) return;
  const CheckpointOrder& order = *ordered;
  effects_.debug("snapshot_begun", fmt::format("tick {}", order.tick));
  uploader_.cancel_all();
  if (snapshot_) snapshot_->discard();
  snapshot_ = shard.snapshot(ranges, kChunkBytes);
  part_ = {.order = order.id, .worker = context_.id()};
  copyset_ = nearest(order.copysets, context_.options.self);
  queued_.clear();
  spread_ = order.spread;
  stored_ = stuck_ = false;
  pack_more();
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

void CheckpointWriter::begin_upload(Instant now) {
  u64 bytes = 0;
  for (const Queued& chunk : queued_) bytes += chunk.ref.size;
  UploadSchedule schedule(now, bytes, spread_, std::min(kGraceInSpreads * spread_, kLongestGrace));
  for (Queued& chunk : std::exchange(queued_, {}))
    uploader_.add(chunk.ref, std::move(chunk.bytes), copyset_, schedule.next_chunk(chunk.ref.size));
}

Instant CheckpointWriter::advance(Instant now, const TickDemand& demand) {
  if (!snapshot_ && !queued_.empty()) begin_upload(now);
  stuck_ = uploader_.stores_unreachable(now);
  if (!stored_ && part_.order != LogIndex{} && !snapshot_ && uploader_.all_count()) {
    stored_ = true;
    effects_.debug("part_stored", fmt::format("{} chunks", part_.chunks.size()));
    resend();
  }
  return uploader_.advance(now, demand, effects_);
}

void CheckpointWriter::resend() {
  if (stored_) effects_.send(context_.leader, Lane::control, part_);
}

}  // namespace tickgrid
