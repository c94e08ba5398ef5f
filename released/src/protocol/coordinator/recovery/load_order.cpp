#include "protocol/coordinator/recovery/load_order.hpp"

namespace tickgrid::protocol {

LoadOrder load_order_for(const LeaderContext& context, const Ranges& ranges) {
  const Manifest& saved = context.metadata().saved.value();
  LoadOrder order{.generation = context.schedule().generation()};
  std::set<StoreId> stores;
  // Both are ascending.
  auto chunk = saved.chunks.begin();
  for (const Range range : ranges) {
    chunk = std::partition_point(chunk, saved.chunks.end(),
                                 [&](const CheckpointChunk& one) { return one.range.end <= range.from; });
    for (; chunk != saved.chunks.end() && chunk->range.from < range.end; ++chunk) {
      if (chunk->ref.size == 0) continue;
      order.chunks.push_back(chunk->ref);
      stores.insert(chunk->ref.stores.begin(), chunk->ref.stores.end());
    }
  }
  std::ranges::copy_if(context.metadata().stores, std::back_inserter(order.stores),
                       [&](const StoreLocation& store) { return stores.contains(store.id); });
  std::ranges::copy_if(stores, std::back_inserter(order.silent_stores),
                       [&](StoreId store) { return !context.detector.was_heard_lately(store); });
  return order;
}

}  // namespace tickgrid::protocol
