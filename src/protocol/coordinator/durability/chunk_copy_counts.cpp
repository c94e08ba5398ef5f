#include "protocol/coordinator/durability/chunk_copy_counts.hpp"

#include <fmt/format.h>

namespace tickgrid::protocol {
namespace {

using State = ChunkCopyCounts::State;
using Standing = ChunkCopyCounts::Standing;
using Use = ChunkCopyCounts::Chunk::Use;

/// A store that fetches nothing for this long, although there is a copy to fetch, is not counted on for that copy.
constexpr Duration kLongestFetch = 45s;

/// What a store has last said.
struct Testimony {
  const StoreHeartbeat* heartbeat = nullptr;
  std::map<ChunkName, Shortfall::Cause> shortfalls;
  Standing standing = Standing::gone;
  std::size_t machine = 0;

  State state_of(const ChunkName& name, LogIndex asked_in) const {
    if (heartbeat == nullptr) return State::out_of_reach;
    if (heartbeat->assignment < asked_in) return State::untold;
    const auto shortfall = shortfalls.find(name);
    if (shortfall == shortfalls.end()) return State::held;
    if (shortfall->second == Shortfall::Cause::unchecked) return State::untold;
    return shortfall->second == Shortfall::Cause::unreadable ? State::unreadable : State::absent;
  }
};

/// No lasting one, if the run could not go on without them. They then count as staying, and help to replace those that
/// are gone.
std::set<StoreId> find_leavers(const RunMetadata& metadata, const FailureDetector& detector) {
  const bool enough_stay = do_enough_stores_stay(metadata, detector);
  std::set<StoreId> leavers;
  for (const auto& [id, heard] : detector.stores()) {
    if (detector.is_leaving(id) && (enough_stay || !heard.heartbeat.location.is_lasting)) leavers.insert(id);
  }
  return leavers;
}

std::map<StoreId, Testimony> gather(const RunMetadata& metadata, const FailureDetector& detector,
                                    const std::set<StoreId>& leavers) {
  std::map<StoreId, Testimony> stores;
  for (const auto& [id, heard] : detector.stores()) {
    stores[id].heartbeat = &heard.heartbeat;
    for (const Shortfall& shortfall : heard.heartbeat.shortfalls)
      stores[id].shortfalls[shortfall.name] = shortfall.cause;
  }
  std::map<std::string_view, std::size_t> machines;
  for (const StoreLocation& location : metadata.stores) {
    Testimony& store = stores[location.id];
    store.machine = machines.try_emplace(failure_domain(location), machines.size() + 1).first->second;
    if (detector.has_given_up_on(location.id) || detector.has_dead_disk(location.id)) continue;
    store.standing = leavers.contains(location.id) ? Standing::leaving : Standing::staying;
  }
  return stores;
}

bool may_be_held(const ChunkCopyCounts::Copy& copy) {
  return copy.standing != Standing::gone && copy.state <= State::untold;
}

bool is_proven(const ChunkCopyCounts::Copy& copy) {
  return may_be_held(copy) && (copy.state == State::held || copy.is_fresh);
}

/// Whom a search for the chunk must hear. A store that was never known to have it is not waited for without end.
std::set<StoreId> find_awaited(const ChunkCopyCounts::Chunk& chunk, const RunMetadata& metadata,
                               const FailureDetector& detector) {
  std::set<StoreId> awaited;
  for (const StoreLocation& store : metadata.stores) {
    if (!detector.stores().contains(store.id) && !detector.has_given_up_on(store.id)) awaited.insert(store.id);
  }
  for (const auto& [id, heard] : detector.stores()) {
    if (!chunk.search.denials.contains(heard.heartbeat.incarnation) && !detector.has_hung_disk(id)) awaited.insert(id);
  }
  for (const ChunkCopyCounts::Copy& copy : chunk.copies) awaited.erase(copy.store);
  return awaited;
}

std::string describe_danger(const ChunkCopyCounts::Chunk& chunk, Tick tick) {
  const auto unreadable = std::ranges::find(chunk.copies, State::unreadable, &ChunkCopyCounts::Copy::state);
  if (unreadable != chunk.copies.end())
    return fmt::format("store {} cannot read a chunk of saved tick {}", raw(unreadable->store), tick);
  if (std::ranges::count_if(chunk.copies, may_be_held) > 1)
    return fmt::format("a chunk of saved tick {} has only copies that may be lost together", tick);
  if (chunk.machines(may_be_held) > 0)
    return fmt::format("a chunk of saved tick {} has only one copy on the stores that are up", tick);
  std::set<u32> awaited;
  for (const StoreId store : chunk.search.awaited) awaited.insert(raw(store));
  for (const ChunkCopyCounts::Copy& copy : chunk.copies) {
    if (copy.state == State::out_of_reach) awaited.insert(raw(copy.store));
  }
  return fmt::format("a chunk of saved tick {} has no copy on the stores that are up{}{}", tick,
                     awaited.empty() ? "" : ", but may be on store ", fmt::join(awaited, ", "));
}

}  // namespace

void ChunkCopyCounts::list(const RunState& log, LogIndex counted) {
  std::map<ChunkName, Chunk> known = std::exchange(chunks_, {});
  const auto add = [&](const ChunkRef& ref, Use use) {
    if (ref.size == 0) return;
    const std::vector<Copy>& before = known[ref.name].copies;
    Chunk& chunk = chunks_[ref.name] = {use, ref.hash, {}, {.denials = known[ref.name].search.denials}};
    for (const StoreId store : ref.stores) {
      const auto copy = std::ranges::find(before, store, &Copy::store);
      const bool is_fresh = use == Use::saved && ref.name.entry == counted;
      chunk.copies.push_back(copy != before.end() ? *copy : Copy{store, log.position().index, is_fresh});
    }
  };
  const auto add_all = [&](const std::optional<Manifest>& manifest, Use use) {
    if (!manifest) return;
    for (const CheckpointChunk& chunk : manifest->chunks) add(chunk.ref, use);
  };
  add_all(log.metadata().saved, Use::saved);
  add_all(log.metadata().previous, Use::previous);
  for (const ArchiveRef& archive : log.metadata().archives) add(archive.chunk, Use::archive);
  due_at_ = Instant::min();
}

void ChunkCopyCounts::await_inspection(u64 inspection) {
  inspection_ = inspection;
  due_at_ = Instant::min();
}

void ChunkCopyCounts::note_answer(const ChunkName& name, const StoreHeartbeat& store, bool has_file) {
  const auto chunk = chunks_.find(name);
  if (chunk == chunks_.end() || !chunk->second.search.awaited.contains(store.location.id)) return;
  if (has_file)
    chunk->second.search.finders.insert(store.location.id);
  else
    chunk->second.search.denials.insert(store.incarnation);
}

void ChunkCopyCounts::take(Instant now, const RunMetadata& metadata, const FailureDetector& detector) {
  if (now < due_at_) return;
  due_at_ = now + kHeartbeatInterval / 2;
  ++round_;
  for (const auto& [id, heard] : detector.stores()) {
    Progress& progress = progress_[id];
    if (std::exchange(progress.missing_chunks, heard.heartbeat.missing_chunks) > heard.heartbeat.missing_chunks)
      progress.at = now;
  }
  leavers_ = find_leavers(metadata, detector);
  std::map<StoreId, Testimony> stores = gather(metadata, detector, leavers_);
  for (auto& [name, chunk] : chunks_) {
    for (Copy& copy : chunk.copies) {
      const Testimony& store = stores[copy.store];
      copy.state = store.state_of(name, copy.asked_in);
      if (copy.state == State::held && store.heartbeat->inspection < inspection_) copy.state = State::untold;
      copy.standing = store.standing;
      copy.machine = store.machine;
      copy.is_fresh &= copy.state == State::untold;
    }
    const bool has_source = std::ranges::count(chunk.copies, State::held, &Copy::state) > 0;
    for (Copy& copy : chunk.copies) {
      if (copy.state == State::held || !has_source || copy.excused_at == kNever) copy.excused_at = now;
      copy.is_overdue = now - std::max(copy.excused_at, progress_[copy.store].at) > kLongestFetch;
    }
  }
  sum_up(metadata, detector);
}

void ChunkCopyCounts::sum_up(const RunMetadata& metadata, const FailureDetector& detector) {
  missing_copies_ = 0;
  unproven_.clear();
  danger_.clear();
  has_lost_saved_tick_ = false;
  for (auto& [name, chunk] : chunks_) {
    const auto may_supply = [](const Copy& copy) { return copy.state <= State::untold; };
    if (chunk.use == Use::previous || std::ranges::any_of(chunk.copies, may_supply))
      chunk.search = {};
    else
      chunk.search.awaited = find_awaited(chunk, metadata, detector);
    const std::size_t copies = chunk.machines(may_be_held);
    if (chunk.use != Use::previous) missing_copies_ += kCopies - std::min(copies, kCopies);
    if (chunk.use != Use::archive && chunk.machines(is_proven) < kQuorum) unproven_.insert(name.entry);
    if (chunk.use != Use::saved || copies >= kQuorum) continue;
    if (danger_.empty()) danger_ = describe_danger(chunk, metadata.saved.value().tick);
    const auto is_absent = [](const Copy& copy) { return copy.state == State::absent; };
    const bool is_nowhere_else = chunk.search.awaited.empty() && chunk.search.finders.empty();
    has_lost_saved_tick_ |= std::ranges::all_of(chunk.copies, is_absent) && is_nowhere_else;
  }
}

}  // namespace tickgrid::protocol
