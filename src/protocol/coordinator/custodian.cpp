#include "protocol/coordinator/custodian.hpp"

#include <fmt/format.h>

namespace tickgrid {

void Custodian::hear(const StoreBeat& beat) {
  const Address& store = beat.location.address;
  if (beat.keep >= nothing_.version) return;
  const auto keep = keeps_.find(beat.location.id);
  context_.effects.send(store, Lane::control, keep != keeps_.end() ? keep->second : nothing_);
}

void Custodian::committed(const Entry& entry) {
  const auto bears_on_stores = [](const BookChange& change) {
    return !std::holds_alternative<Records>(change) && !std::holds_alternative<Ceiling>(change) &&
           !std::holds_alternative<Witnessed>(change);
  };
  if (std::ranges::any_of(entry.books, bears_on_stores) || find_change<CheckpointOrder>(entry.schedule) != nullptr)
    revise_keeps();
}

void Custodian::revise_keeps() {
  const Books& books = context_.books();
  const LogIndex version = context_.state().position().index;
  const std::optional<CheckpointOrder>& order = context_.schedule().checkpoint();
  nothing_ = {.version = version, .dead_before = order ? order->id : version, .run = context_.log.run()};

  std::vector<const ChunkRef*> chunks;
  for (const auto* manifest : {&books.saved, &books.previous}) {
    if (!*manifest) continue;
    nothing_.live.push_back((*manifest)->order);
    for (const CheckpointChunk& chunk : (*manifest)->chunks) chunks.push_back(&chunk.ref);
  }
  for (const ArchiveRef& archive : books.archives) chunks.push_back(&archive.chunk);

  std::map<StoreId, const StoreLocation*> locations;
  for (const StoreLocation& store : books.stores) locations[store.id] = &store;
  keeps_.clear();
  for (const ChunkRef* chunk : chunks) {
    for (const StoreId holder : chunk->stores) {
      Keep& keep = keeps_.try_emplace(holder, nothing_).first->second;
      keep.chunks.push_back(*chunk);
      for (const StoreId other : chunk->stores) {
        if (locations.contains(other) && std::ranges::count(keep.stores, other, &StoreLocation::id) == 0)
          keep.stores.push_back(*locations[other]);
      }
    }
  }
}

void Custodian::propose(Entry& entry) const {
  const Books& books = context_.books();
  for (const auto& [id, heard] : context_.roll.stores()) {
    if (std::ranges::count(books.stores, heard.beat.location) == 0) entry.books.emplace_back(heard.beat.location);
  }
  // What follows is judged by the chunks that the log lists now.
  if (find_change<Manifest>(entry.books) != nullptr || find_change<ArchiveRef>(entry.books) != nullptr) return;
  if (books.previous && context_.saved_is_witnessed() && all_copies_exist())
    entry.books.emplace_back(Previous::released);

  // A store may be forgotten between a checkpoint's order and its manifest, which then names it again.
  std::set<StoreId> named;
  for (const StoreLocation& store : books.stores) named.insert(store.id);
  for (const auto& [id, keep] : keeps_) named.insert(id);
  for (const StoreId store : named) {
    const std::optional<BookChange> change = context_.roll.has_given_up_on(store) ? replace(store) : std::nullopt;
    if (change) return entry.books.push_back(*change);
  }
}

/// The next step in doing without a store. It stays listed until others really hold its chunks, since it may have the
/// only sound copy of one, and come back.
std::optional<BookChange> Custodian::replace(StoreId store) const {
  const Keep& orphans = keeps_.contains(store) ? keeps_.at(store) : nothing_;
  bool copied = context_.roll.stores().size() >= kCopies;
  for (const ChunkRef& chunk : orphans.chunks) {
    const std::size_t holders =
        std::ranges::count_if(chunk.stores, [&](StoreId id) { return holds_all_its_chunks(id); });
    const std::size_t homes =
        std::ranges::count_if(chunk.stores, [&](StoreId id) { return !context_.roll.has_given_up_on(id); });
    copied &= holders >= kCopies;
    if (homes >= kCopies) continue;
    const std::optional<StoreId> home = new_home_for(chunk, orphans.stores);
    if (!home) return std::nullopt;
    context_.effects.warn("rehoming",
                          fmt::format("store {} is gone; its chunks go to store {}", raw(store), raw(*home)));
    return Rehome{store, *home};
  }
  return copied ? std::optional(Retirement{store}) : std::nullopt;
}

bool Custodian::holds_all_its_chunks(StoreId store) const {
  const auto heard = context_.roll.stores().find(store);
  return heard != context_.roll.stores().end() && heard->second.beat.keep >= nothing_.version &&
         heard->second.beat.missing_chunks == 0;
}

bool Custodian::all_copies_exist() const {
  return std::ranges::all_of(keeps_, [&](const auto& keep) { return holds_all_its_chunks(keep.first); });
}

/// A usable store, on another machine than any of the chunk's stores, whose locations are among `known`.
std::optional<StoreId> Custodian::new_home_for(const ChunkRef& chunk, std::span<const StoreLocation> known) const {
  const auto shares_a_machine = [&](const StoreLocation& store) {
    return std::ranges::any_of(known, [&](const StoreLocation& holder) {
      return holder.machine == store.machine && std::ranges::count(chunk.stores, holder.id) > 0;
    });
  };
  for (const StoreLocation& store : context_.books().stores) {
    if (context_.roll.is_usable(store) && !shares_a_machine(store)) return store.id;
  }
  return std::nullopt;
}

}  // namespace tickgrid
