#include "protocol/coordinator/recovery/load_order.hpp"

namespace tickgrid::protocol {

std::vector<const CheckpointChunk*> chunks_within(std::span<const CheckpointChunk> chunks, const Ranges& ranges) {
  std::vector<const CheckpointChunk*> within;
  auto chunk = chunks.begin();
  for (const Range range : ranges) {
    chunk = std::partition_point(chunk, chunks.end(),
                                 [&](const CheckpointChunk& one) { return one.range.end <= range.from; });
    for (; chunk != chunks.end() && chunk->range.from < range.end; ++chunk) {
      if (chunk->ref.size > 0) within.push_back(&*chunk);
    }
  }
  return within;
}

LoadOrder load_order_for(const LeaderContext& context, const Ranges& ranges) {
  return load_order_for(context, chunks_within(context.metadata().saved.value().chunks, ranges));
}

LoadOrder load_order_for(const LeaderContext& context, std::span<const CheckpointChunk* const> chunks) {
  LoadOrder order{.generation = context.schedule().generation()};
  std::set<StoreId> stores;
  for (const CheckpointChunk* chunk : chunks) {
    order.chunks.push_back(chunk->ref);
    stores.insert(chunk->ref.stores.begin(), chunk->ref.stores.end());
  }
  std::ranges::copy_if(context.metadata().stores, std::back_inserter(order.stores),
                       [&](const StoreLocation& store) { return stores.contains(store.id); });
  std::ranges::copy_if(stores, std::back_inserter(order.silent_stores),
                       [&](StoreId store) { return !context.detector.was_heard_lately(store); });
  return order;
}

}  // namespace tickgrid::protocol
