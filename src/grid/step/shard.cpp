#include "grid/step/shard.hpp"

#include <utility>

#include "grid/messages/sparse.hpp"
#include "grid/step/snapshot.hpp"

namespace tickgrid::grid {

std::shared_ptr<Shard> Shard::create(const Schema& schema, u32 threads) {
  return std::shared_ptr<Shard>(new Shard(schema, threads));
}

Shard::Shard(const Schema& schema, u32 threads)
    : threads_(threads), format_(std::make_shared<BatchFormat>(schema)), tiles_(schema, threads), inbox_{format_} {}

Job Shard::adopt_tiles(std::vector<Bytes> buffers) {
  const auto pending = std::make_shared<std::vector<Bytes>>(std::move(buffers));
  const auto adopt = [this, pending](const JobThread& thread, std::size_t task) {
    const Bytes buffer = make_dense(std::exchange((*pending)[task], {}));
    for (const Batch& batch : format_->parse(buffer.span())) {
      ensure(batch.contents == Contents::tile, "messages came among tiles");
      tiles_.writer(thread.index).adopt(batch.items);
    }
  };
  return {"adopt_tiles",
          {parallel_stage(pending->size(), adopt),
           serial_stage([shard = shared_from_this()](const JobThread&) { shard->tiles_.commit(); })}};
}

Job Shard::load(std::vector<Bytes> chunks, Ranges ranges) {
  // Each chunk is replaced by those of its messages that lie in the ranges.
  const auto pending = std::make_shared<std::vector<Bytes>>(std::move(chunks));
  const auto load_chunk = [this, pending, ranges = std::move(ranges)](const JobThread& thread, std::size_t task) {
    const Bytes batches = make_dense(std::exchange((*pending)[task], {}));
    Buffer messages;
    for (const Batch& batch : format_->parse(batches.span())) {
      const TileSet wanted = tiles_within(batch.block, ranges);
      if (batch.contents != Contents::tile) {
        format_->append(batch, wanted, messages);
        continue;
      }
      format_->for_each_item(batch, [&](u32 n, std::span<const std::byte> tile) {
        if ((wanted >> n & 1) != 0) tiles_.writer(thread.index).adopt(tile);
      });
    }
    (*pending)[task] = messages.share();
  };
  const auto commit = [shard = shared_from_this(), pending](const JobThread&) {
    shard->tiles_.commit();
    for (const Bytes& messages : *pending) shard->accept_messages(shard->format_->weigh(messages));
  };
  return {"load", {parallel_stage(pending->size(), load_chunk), serial_stage(commit)}};
}

ShardView Shard::view() const {
  return {std::make_shared<const Tiles::Index>(tiles_.blocks()), tiles_.sizes(), inbox_};
}

void Shard::free_versions() {
  tiles_.recycle_versions();
  tiles_.trim_recycled(true);
}

std::shared_ptr<Snapshot> Shard::snapshot(Ranges ranges, u64 chunk_bytes) {
  return std::make_shared<Snapshot>(*this, std::move(ranges), chunk_bytes);
}

}  // namespace tickgrid::grid
