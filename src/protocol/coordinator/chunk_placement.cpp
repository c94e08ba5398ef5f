#include "protocol/coordinator/chunk_placement.hpp"

#include <fmt/format.h>

#include "base/hash.hpp"

namespace tickgrid::protocol {

void ChunkPlacement::hear(const StoreHeartbeat& heartbeat) {
  const Address& store = heartbeat.location.address;
  if (heartbeat.assignment >= nothing_.version) return;
  const auto assignment = assignments_.find(heartbeat.location.id);
  context_.downlink.send(store, assignment != assignments_.end() ? assignment->second : nothing_);
}

void ChunkPlacement::committed(const Entry& entry) {
  const auto bears_on_stores = [](const MetadataChange& change) {
    return !std::holds_alternative<Records>(change) && !std::holds_alternative<SealLimit>(change) &&
           !std::holds_alternative<Witnessed>(change);
  };
  if (std::ranges::any_of(entry.metadata, bears_on_stores) || find_change<CheckpointOrder>(entry.schedule) != nullptr)
    revise_assignments();
}

void ChunkPlacement::revise_assignments() {
  const RunMetadata& metadata = context_.metadata();
  const LogIndex version = context_.state().position().index;
  const std::optional<CheckpointOrder>& order = context_.schedule().checkpoint();
  nothing_ = {.version = version, .dead_before = order ? order->id : version};

  std::vector<const ChunkRef*> chunks;
  for (const auto* manifest : {&metadata.saved, &metadata.previous}) {
    if (!*manifest) continue;
    nothing_.live.push_back((*manifest)->order);
    for (const CheckpointChunk& chunk : (*manifest)->chunks) chunks.push_back(&chunk.ref);
  }
  for (const ArchiveRef& archive : metadata.archives) chunks.push_back(&archive.chunk);

  stores_ = {};
  for (const StoreLocation& store : metadata.stores) {
    stores_[store.id] = store;
    if (context_.quarantine.avoids_stores_of(store.machine)) nothing_.slow_stores.push_back(store.id);
  }
  assignments_.clear();
  for (const ChunkRef* chunk : chunks) {
    for (const StoreId holder : chunk->stores) {
      ChunkAssignment& assignment = assignments_.try_emplace(holder, nothing_).first->second;
      assignment.chunks.push_back(*chunk);
      for (const StoreId other : chunk->stores) {
        if (stores_.contains(other) && std::ranges::count(assignment.stores, other, &StoreLocation::id) == 0)
          assignment.stores.push_back(stores_.at(other));
      }
    }
  }
}

void ChunkPlacement::propose(Entry& entry) const {
  const RunMetadata& metadata = context_.metadata();
  for (const auto& [id, heard] : context_.detector.stores()) {
    const auto listed = stores_.find(id);
    if (listed == stores_.end() || listed->second != heard.heartbeat.location)
      entry.metadata.emplace_back(heard.heartbeat.location);
  }
  // The decisions below use the chunks that the log lists now, so they wait if this entry changes that list.
  if (find_change<Manifest>(entry.metadata) != nullptr || find_change<ArchiveRef>(entry.metadata) != nullptr) return;
  if (metadata.previous && context_.saved_is_witnessed() && all_copies_exist())
    entry.metadata.emplace_back(Previous::released);

  // A store may be forgotten between a checkpoint's order and its manifest, which then names it again.
  std::set<StoreId> lost;
  const auto add_lost = [&](const auto& by_store) {
    for (const auto& [id, value] : by_store) {
      if (context_.detector.has_given_up_on(id)) lost.insert(id);
    }
  };
  add_lost(stores_);
  add_lost(assignments_);
  for (const StoreId store : lost) {
    if (const std::optional<MetadataChange> change = replace(store)) return entry.metadata.push_back(*change);
  }
}

/// The next step in replacing a store that is down. The store stays listed until others hold its chunks, since it may
/// have the only intact copy of one and may come back.
std::optional<MetadataChange> ChunkPlacement::replace(StoreId store) const {
  const ChunkAssignment& orphans = assignments_.contains(store) ? assignments_.at(store) : nothing_;
  bool copied = context_.detector.stores().size() >= kCopies;
  for (const ChunkRef& chunk : orphans.chunks) {
    const std::size_t holders =
        std::ranges::count_if(chunk.stores, [&](StoreId id) { return holds_all_its_chunks(id); });
    const std::size_t homes =
        std::ranges::count_if(chunk.stores, [&](StoreId id) { return !context_.detector.has_given_up_on(id); });
    copied &= holders >= kCopies;
    if (homes >= kCopies) continue;
    const std::optional<StoreId> home = new_home_for(chunk, store, orphans.stores);
    if (!home) return std::nullopt;
    context_.effects.warn("rehoming",
                          fmt::format("store {} is gone; its chunks go to store {}", raw(store), raw(*home)));
    return Rehome{store, *home};
  }
  return copied ? std::optional(Retirement{store}) : std::nullopt;
}

bool ChunkPlacement::holds_all_its_chunks(StoreId store) const {
  const auto heard = context_.detector.stores().find(store);
  return heard != context_.detector.stores().end() && heard->second.heartbeat.assignment >= nothing_.version &&
         heard->second.heartbeat.missing_chunks == 0;
}

bool ChunkPlacement::all_copies_exist() const {
  return std::ranges::all_of(assignments_,
                             [&](const auto& assignment) { return holds_all_its_chunks(assignment.first); });
}

/// A usable store, on another machine than any of the chunk's stores, whose locations are among `known`. Each lost
/// store has an order of preference of its own, so that many losses are repaired in parallel.
std::optional<StoreId> ChunkPlacement::new_home_for(const ChunkRef& chunk, StoreId lost,
                                                    std::span<const StoreLocation> known) const {
  const auto shares_a_machine = [&](const StoreLocation& store) {
    return std::ranges::any_of(known, [&](const StoreLocation& holder) {
      return holder.machine == store.machine && std::ranges::count(chunk.stores, holder.id) > 0;
    });
  };
  const auto rank = [&](StoreId id) { return hash_pair(raw(lost), raw(id)); };
  std::optional<StoreId> home;
  for (const auto& [id, store] : stores_) {
    if ((!home || rank(id) < rank(*home)) && context_.detector.is_usable(store) && !shares_a_machine(store)) home = id;
  }
  return home;
}

}  // namespace tickgrid::protocol
