#include "protocol/coordinator/durability/chunk_copy_counts.hpp"

#include <fmt/format.h>

#include "protocol/timing/heartbeats.hpp"
#include "protocol/timing/storage.hpp"

namespace tickgrid::protocol {
namespace {

using State = ChunkCopyCounts::State;
using Standing = ChunkCopyCounts::Standing;
using Use = ChunkCopyCounts::Chunk::Use;

/// A store that fetches nothing for this long, although there is a copy to fetch, is not counted on for that copy.
constexpr Duration kLongestFetch = 45s;
/// The same, while a save waits for the copy. It applies twice for each chunk: two stores may be bad, but then
/// all links may be slow.
constexpr Duration kLongestAwaitedFetch = 5s;
/// A store is far slower than the others if the last copies take this many times as long as the first two did, beyond
/// kGiveUpOnStoreAfter. That covers the time for which their writers may yield to the ticks.
constexpr int kFarSlower = 3;
static_assert(kLongestAwaitedFetch + kLongestYield <= kGiveUpOnStoreAfter);
/// Searches that together await this many answers put off the rest. With most stores silent, every chunk has one.
constexpr std::size_t kMostAwaited = 1024;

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

std::size_t count_zones_wanted(const RunMetadata& metadata, const FailureDetector& detector,
                               const std::set<StoreId>& leavers) {
  std::vector<StoreLocation> able;
  std::ranges::copy_if(metadata.stores, std::back_inserter(able), [&](const StoreLocation& store) {
    return store.is_lasting && detector.is_usable(store) && !leavers.contains(store.id);
  });
  return zones_to_span(able);
}

/// In the order of their names, and without those that have no bytes.
std::vector<std::pair<const ChunkRef*, Use>> listed_chunks(const RunMetadata& metadata) {
  std::vector<std::pair<const ChunkRef*, Use>> listed;
  const auto add_all = [&](const std::optional<Manifest>& manifest, Use use) {
    if (!manifest) return;
    for (const CheckpointChunk& chunk : manifest->chunks) listed.emplace_back(&chunk.ref, use);
  };
  add_all(metadata.saved, Use::saved);
  for (const Manifest& kept : metadata.kept) {
    const auto is_also = [&](const std::optional<Manifest>& other) { return other && other->order == kept.order; };
    if (is_also(metadata.saved) || is_also(metadata.previous)) continue;
    for (const CheckpointChunk& chunk : kept.chunks) listed.emplace_back(&chunk.ref, Use::archive);
  }
  add_all(metadata.previous, Use::previous);
  for (const ArchiveRef& archive : metadata.archives) listed.emplace_back(&archive.chunk, Use::archive);
  std::erase_if(listed, [](const auto& chunk) { return chunk.first->size == 0; });
  std::ranges::sort(listed, {}, [](const auto& chunk) -> const ChunkName& { return chunk.first->name; });
  return listed;
}

/// Until a run has announced a checkpoint, its beginning stands for one. A branch cannot go back to that.
bool is_previous_announced(const RunMetadata& metadata) {
  if (metadata.previous) return metadata.previous->order == metadata.witnessed.checkpoint;
  return metadata.witnessed.checkpoint == LogIndex{} && !metadata.origin;
}

bool may_be_held(const ChunkCopyCounts::Copy& copy) {
  return copy.standing != Standing::gone && copy.state <= State::untold;
}

bool is_proven(const ChunkCopyCounts::Copy& copy) { return may_be_held(copy) && copy.state == State::held; }

bool is_only_on_passing_machines(const ChunkCopyCounts::Chunk& chunk) {
  const auto lasts = [](const ChunkCopyCounts::Copy& copy) {
    return copy.is_lasting && copy.state != State::absent && copy.state != State::untold;
  };
  return chunk.use != Use::previous && std::ranges::any_of(chunk.copies, is_proven) &&
         std::ranges::none_of(chunk.copies, lasts);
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

std::string describe_danger(const ChunkCopyCounts::Chunk& chunk, const RunMetadata& metadata) {
  const Manifest& newest = metadata.saved.value();
  const std::string tick =
      fmt::format("{}tick {}", newest.order == metadata.witnessed.checkpoint ? "saved " : "", newest.tick);
  const auto unreadable = std::ranges::find(chunk.copies, State::unreadable, &ChunkCopyCounts::Copy::state);
  if (unreadable != chunk.copies.end())
    return fmt::format("store {} cannot read a chunk of {}", raw(unreadable->store), tick);
  if (std::ranges::count_if(chunk.copies, may_be_held) > 1)
    return fmt::format("a chunk of {} has only copies that may be lost together", tick);
  if (chunk.machines(may_be_held) > 0)
    return fmt::format("a chunk of {} has only one copy on the stores that are up", tick);
  std::set<u32> awaited;
  for (const StoreId store : chunk.search.awaited) awaited.insert(raw(store));
  for (const ChunkCopyCounts::Copy& copy : chunk.copies) {
    if (copy.state == State::out_of_reach) awaited.insert(raw(copy.store));
  }
  return fmt::format("a chunk of {} has no copy on the stores that are up{}{}", tick,
                     awaited.empty() ? "" : ", but may be on store ", fmt::join(awaited, ", "));
}

}  // namespace

State ChunkCopyCounts::Testimony::state_of(const ChunkName& name, LogIndex asked_in) const {
  if (!process) return State::out_of_reach;
  if (assignment < asked_in) return State::untold;
  const auto shortfall = shortfalls.find(name);
  if (shortfall == shortfalls.end()) return has_inspected ? State::held : State::untold;
  if (shortfall->second == Shortfall::Cause::unchecked) return State::untold;
  return shortfall->second == Shortfall::Cause::unreadable ? State::unreadable : State::absent;
}

void ChunkCopyCounts::list(const RunState& log) {
  listed_in_ = log.position().index;
  const auto listed = listed_chunks(log.metadata());
  std::vector<NamedChunk> known = std::exchange(chunks_, {});
  chunks_.reserve(listed.size());
  auto old = known.begin();
  for (const auto& [ref, use] : listed) {
    while (old != known.end() && old->first < ref->name) ++old;
    const bool is_known = old != known.end() && old->first == ref->name;
    Chunk& chunk = chunks_.emplace_back(ref->name, is_known ? std::move(old->second) : Chunk{}).second;
    chunk.use = use;
    chunk.hash = ref->hash;
    chunk.search.finders.clear();
    chunk.search.awaited.clear();
    if (std::ranges::equal(chunk.copies, ref->stores, {}, &Copy::store)) continue;

    chunk.is_settled = chunk.search.is_over = false;
    const std::vector<Copy> before = std::exchange(chunk.copies, {});
    chunk.copies.reserve(ref->stores.size());
    for (const StoreId store : ref->stores) {
      const auto copy = std::ranges::find(before, store, &Copy::store);
      chunk.copies.push_back(copy != before.end() ? *copy : Copy{store, listed_in_});
    }
  }
  unsettle({});
  hasten();
}

void ChunkCopyCounts::note_order(Instant now, LogIndex order) {
  if (order != ordered_.first) ordered_ = {order, now};
}

void ChunkCopyCounts::await_inspection(u64 inspection) {
  inspection_ = inspection;
  hasten();
}

void ChunkCopyCounts::note_answer(const ChunkName& name, const StoreHeartbeat& store, bool has_file) {
  const auto chunk = std::ranges::lower_bound(chunks_, name, {}, &NamedChunk::first);
  if (chunk == chunks_.end() || chunk->first != name || !chunk->second.search.awaited.contains(store.location.id))
    return;
  if (has_file)
    chunk->second.search.finders.insert(store.location.id);
  else
    chunk->second.search.denials.insert(store.incarnation);
}

bool ChunkCopyCounts::is_settled(const ChunkName& name) const {
  const auto chunk = std::ranges::lower_bound(chunks_, name, {}, &NamedChunk::first);
  return chunk != chunks_.end() && chunk->first == name && chunk->second.is_settled;
}

void ChunkCopyCounts::take(Instant now, const RunMetadata& metadata, const FailureDetector& detector) {
  if (now < due_at_) return;
  due_at_ = now + kHeartbeatInterval / 2;
  ++round_;
  leavers_ = find_leavers(metadata, detector);
  note_intake(now, metadata, detector);
  const News news = adopt(gather(metadata, detector));
  const std::size_t zones = count_zones_wanted(metadata, detector, leavers_);
  const bool wants_more_zones = std::exchange(zones_wanted_, zones) < zones;
  if (wants_more_zones) {
    for (auto& [name, chunk] : chunks_) chunk.is_settled = false;
  }
  if (wants_more_zones || !news.stores.empty()) unsettle(news.stores);
  for (const std::size_t at : unsettled_) {
    auto& [name, chunk] = chunks_[at];
    recount(now, name, chunk, chunk.use == Use::saved && name.entry > metadata.witnessed.checkpoint);
  }
  taken_at_ = now;
  review_searches(metadata, detector, news.bears_on_searches);
  std::erase_if(unsettled_, [&](std::size_t at) { return chunks_[at].second.is_settled; });
  sum_up(metadata);
  needs_passing_machines_ = find_change_of_lasting(metadata, detector) != nullptr ||
                            std::ranges::any_of(unsettled_chunks() | std::views::values, is_only_on_passing_machines);
  note_stuck_stores(now);
  const std::set<std::size_t> takers = find_takers(metadata, detector);
  const bool is_short = lacks_copies(now, takers, count_lasting_stores(metadata, expected_witnesses_));
  const bool is_held_up = is_short && metadata.saved && metadata.saved->order != metadata.witnessed.checkpoint;
  obstacle_ = is_held_up ? describe_obstacle(now, metadata.saved->tick, std::min(takers.size(), kCopies)) : "";
  announceable_ = metadata.saved && !is_short ? metadata.saved->order : LogIndex{};
  stranded_.reset();
  // A store that a new coordinator has not heard yet is not out of reach.
  if (is_held_up && detector.has_listened_long_enough() && is_previous_announced(metadata) && can_load_only_previous())
    stranded_ = metadata.saved->order;
}

bool ChunkCopyCounts::can_load_only_previous() const {
  bool lacks_a_chunk = false;
  for (const Chunk& chunk : unsettled_chunks() | std::views::values) {
    const auto count = [&](State state) -> std::size_t {
      return std::ranges::count(chunk.copies, state, &Copy::state);
    };
    if (count(State::held) > 0) continue;
    if (chunk.use == Use::previous) return false;
    // With three copies it may have been announced, in an entry that etcd has lost.
    lacks_a_chunk |= chunk.use == Use::saved && count(State::untold) == 0 &&
                     count(State::out_of_reach) + count(State::unreadable) < kCopies;
  }
  return lacks_a_chunk;
}

Duration ChunkCopyCounts::idle_for(Instant now, const Copy& copy) const {
  const auto fetched = fetched_at_.find(copy.store);
  return now - (fetched != fetched_at_.end() ? std::max(copy.excused_at, fetched->second) : copy.excused_at);
}

std::string ChunkCopyCounts::describe_obstacle(Instant now, Tick tick, std::size_t wanted) const {
  const auto is_idle = [&](const Copy& copy) {
    return copy.state != State::out_of_reach && idle_for(now, copy) > 2 * kLongestAwaitedFetch;
  };
  const auto may_come = [&](const Copy& copy) { return copy.state != State::out_of_reach && !is_idle(copy); };
  std::set<u32> stores;
  for (const auto& [name, chunk] : unsettled_chunks()) {
    if (chunk.use != Use::saved || chunk.machines(may_come) >= wanted) continue;
    for (const Copy& copy : chunk.copies) {
      if (is_idle(copy)) stores.insert(raw(copy.store));
    }
  }
  if (stores.empty()) return {};
  return fmt::format(
      "tick {} is not saved until it has a third copy, which store {} does not fetch; mend its links to the other "
      "stores, or bring up another store",
      tick, fmt::join(stores, ", "));
}

void ChunkCopyCounts::note_intake(Instant now, const RunMetadata& metadata, const FailureDetector& detector) {
  for (const auto& [id, heard] : detector.stores()) {
    Intake& intake = intakes_[id];
    if (std::exchange(intake.bytes, heard.heartbeat.taken_bytes) < heard.heartbeat.taken_bytes) intake.rose_at = now;
  }
  const auto is_writing = [&](const auto& worker) {
    return worker.second.heartbeat.latest_order == ordered_.first && !worker.second.heartbeat.part_stored;
  };
  // The time for which a manifest waits for the one before is no part of the quorum's, or each wait would be longer.
  if (std::ranges::none_of(detector.workers(), is_writing))
    ordered_.second = std::min(ordered_.second + (now - taken_at_), now);
  if (!metadata.saved || metadata.saved->order == quorum_took_.first) return;
  // Of an earlier leader's order, it assumes that it took long.
  const LogIndex order = metadata.saved->order;
  quorum_took_ = {order, order == ordered_.first ? now - ordered_.second : kLongestYield};
}

std::set<std::size_t> ChunkCopyCounts::find_takers(const RunMetadata& metadata, const FailureDetector& detector) const {
  std::set<std::size_t> machines;
  for (const StoreLocation& store : metadata.stores) {
    const Testimony& testimony = testimony_of(store.id);
    const auto heard = detector.stores().find(store.id);
    const bool is_full = heard != detector.stores().end() && !heard->second.heartbeat.problem.empty();
    if (testimony.standing == Standing::staying && !is_full) machines.insert(testimony.machine);
    if (machines.size() > 2 * kCopies) break;
  }
  return machines;
}

bool ChunkCopyCounts::is_stuck(Instant now, const Copy& copy) const {
  const Duration owed_for = now - copy.excused_at;
  if (copy.state == State::held || owed_for < kGiveUpOnStoreAfter) return false;
  const auto intake = intakes_.find(copy.store);
  const bool moves = idle_for(now, copy) < kGiveUpOnStoreAfter ||
                     (intake != intakes_.end() && intake->second.rose_at > now - kGiveUpOnStoreAfter);
  return !moves || testimony_of(copy.store).is_named_as_slow ||
         owed_for > kGiveUpOnStoreAfter + kFarSlower * quorum_took_.second;
}

void ChunkCopyCounts::note_stuck_stores(Instant now) {
  // One that has caught up, or comes back after it was given up, is waited for again.
  erase_if(stuck_at_, [&](const auto& stuck) {
    const Testimony& store = testimony_of(stuck.first);
    const bool has_caught_up = store.process && store.assignment >= listed_in_ && store.shortfalls.empty();
    return has_caught_up || store.standing == Standing::gone;
  });
  for (const Chunk& chunk : unsettled_chunks() | std::views::values) {
    for (const Copy& copy : chunk.copies) {
      if (chunk.use == Use::saved && is_stuck(now, copy)) stuck_at_[copy.store] = now;
    }
  }
}

bool ChunkCopyCounts::is_done_without(Instant now, const Copy& copy) const {
  const auto stuck = stuck_at_.find(copy.store);
  const bool was_stuck = stuck != stuck_at_.end() && now < stuck->second + kGiveUpOnStoreAfter;
  return is_stuck(now, copy) || (was_stuck && copy.state >= State::unreadable);
}

bool ChunkCopyCounts::lacks_copies(Instant now, const std::set<std::size_t>& takers, std::size_t lasting_stores) const {
  const auto is_held = [](const Copy& copy) { return copy.state == State::held; };
  const bool may_pass_over_stuck = 2 * kQuorum >= lasting_stores;
  return std::ranges::any_of(unsettled_chunks() | std::views::values, [&](const Chunk& chunk) {
    const std::size_t held = chunk.machines(is_held);
    if (chunk.use != Use::saved || held >= kCopies) return false;
    const auto is_left = [&](std::size_t machine) {
      auto there = chunk.copies | std::views::filter([&](const Copy& copy) { return copy.machine == machine; });
      const bool is_passed_over =
          may_pass_over_stuck && !there.empty() &&
          std::ranges::all_of(there, [&](const Copy& copy) { return is_done_without(now, copy); });
      return std::ranges::none_of(there, is_held) && !is_passed_over;
    };
    return held < std::min(kQuorum, takers.size()) || std::ranges::any_of(takers, is_left);
  });
}

ChunkCopyCounts::Testimonies ChunkCopyCounts::gather(const RunMetadata& metadata,
                                                     const FailureDetector& detector) const {
  Testimonies stores(testimonies_.size());
  for (const auto& [id, heard] : detector.stores()) {
    Testimony& store = stores[id] = {.process = heard.heartbeat.incarnation,
                                     .has_hung_disk = detector.has_hung_disk(id),
                                     .assignment = std::min(heard.heartbeat.assignment, listed_in_),
                                     .has_inspected = heard.heartbeat.inspection >= inspection_};
    for (const Shortfall& shortfall : heard.heartbeat.shortfalls) store.shortfalls[shortfall.name] = shortfall.cause;
  }
  std::map<std::string_view, std::size_t> machines;
  std::map<std::string_view, std::size_t> zones;
  for (const StoreLocation& location : metadata.stores) {
    Testimony& store = stores[location.id];
    store.machine = machines.try_emplace(failure_domain(location), machines.size() + 1).first->second;
    store.zone = zones.try_emplace(location.zone, zones.size() + 1).first->second;
    const auto heard = detector.stores().find(location.id);
    store.is_lasting =
        location.is_lasting && (heard == detector.stores().end() || heard->second.heartbeat.location.is_lasting);
    store.is_named_as_slow = std::ranges::any_of(metadata.slow_machines, [&](const SlowMachine& slow) {
      return !slow.worker && slow.machine == location.machine;
    });
    if (detector.has_given_up_on(location.id) || detector.has_dead_disk(location.id)) continue;
    store.standing = leavers_.contains(location.id) ? Standing::leaving : Standing::staying;
  }
  return stores;
}

ChunkCopyCounts::News ChunkCopyCounts::adopt(Testimonies testimonies) {
  Testimonies earlier = std::exchange(testimonies_, std::move(testimonies));
  for (const auto& [id, testimony] : testimonies_) earlier.try_emplace(id);
  News news;
  for (const auto& [id, before] : earlier) {
    const Testimony& after = testimony_of(id);
    if (before != after) news.stores.insert(id);
    news.bears_on_searches |= before.process != after.process || before.standing != after.standing ||
                              before.has_hung_disk != after.has_hung_disk;
  }
  return news;
}

const ChunkCopyCounts::Testimony& ChunkCopyCounts::testimony_of(StoreId store) const {
  static const Testimony none;
  const auto found = testimonies_.find(store);
  return found != testimonies_.end() ? found->second : none;
}

/// Lists the unsettled chunks anew, with all those of these stores.
void ChunkCopyCounts::unsettle(const boost::unordered_flat_set<StoreId>& stores) {
  const auto has_news = [&](const Copy& copy) { return stores.contains(copy.store); };
  unsettled_.clear();
  for (std::size_t at = 0; at < chunks_.size(); ++at) {
    Chunk& chunk = chunks_[at].second;
    if (!stores.empty() && std::ranges::any_of(chunk.copies, has_news)) chunk.is_settled = false;
    if (!chunk.is_settled) unsettled_.push_back(at);
  }
}

void ChunkCopyCounts::recount(Instant now, const ChunkName& name, Chunk& chunk, bool is_awaited) {
  for (Copy& copy : chunk.copies) {
    const Testimony& store = testimony_of(copy.store);
    // It may have been settled, and so not counted, for long.
    if (copy.state == State::held) copy.excused_at = taken_at_;
    const bool was_lacking = copy.state == State::absent || copy.state == State::unreadable;
    copy.state = store.state_of(name, copy.asked_in);
    if (was_lacking && copy.state == State::held) fetched_at_[copy.store] = now;
    copy.standing = store.standing;
    copy.machine = store.machine;
    copy.zone = store.zone;
    copy.is_lasting = store.is_lasting;
  }
  const bool has_source = std::ranges::count(chunk.copies, State::held, &Copy::state) > 0;
  for (Copy& copy : chunk.copies) {
    if (copy.state == State::held || !has_source || copy.standing == Standing::gone || copy.excused_at == kNever)
      copy.excused_at = now;
    copy.is_overdue =
        idle_for(now, copy) > (is_awaited && chunk.copies.size() < kCopies + 2 ? kLongestAwaitedFetch : kLongestFetch);
    copy.is_overdue |= is_awaited && has_source && copy.state == State::out_of_reach;
  }
  const auto stays = [](const Copy& copy) { return copy.state == State::held && copy.standing == Standing::staying; };
  chunk.is_settled = std::ranges::all_of(chunk.copies, stays) && chunk.machines(stays) >= kCopies &&
                     chunk.zones(stays) >= zones_wanted_;
}

void ChunkCopyCounts::review_searches(const RunMetadata& metadata, const FailureDetector& detector, bool reopens) {
  const auto may_supply = [](const Copy& copy) { return copy.state <= State::untold; };
  std::size_t awaited = 0;
  for (const std::size_t at : unsettled_) {
    Chunk& chunk = chunks_[at].second;
    Search& search = chunk.search;
    if (chunk.use == Use::previous || std::ranges::any_of(chunk.copies, may_supply)) {
      search = {};
    } else if (reopens || !search.is_over) {
      search.is_put_off = awaited >= kMostAwaited;
      search.awaited = search.is_put_off ? std::set<StoreId>() : find_awaited(chunk, metadata, detector);
      search.is_over = !search.is_put_off && search.awaited.empty();
      awaited += search.awaited.size();
    }
  }
}

void ChunkCopyCounts::sum_up(const RunMetadata& metadata) {
  missing_copies_ = 0;
  unproven_.clear();
  danger_.clear();
  has_lost_saved_tick_ = false;
  for (const auto& [name, chunk] : unsettled_chunks()) {
    const std::size_t copies = chunk.machines(may_be_held);
    const std::size_t lacking_zones = zones_wanted_ - std::min(chunk.zones(may_be_held), zones_wanted_);
    if (chunk.use != Use::previous) missing_copies_ += std::max(kCopies - std::min(copies, kCopies), lacking_zones);
    if (chunk.use != Use::archive && chunk.machines(is_proven) < kQuorum) unproven_.insert(name.entry);
    if (chunk.use != Use::saved || copies >= kQuorum) continue;
    if (danger_.empty()) danger_ = describe_danger(chunk, metadata);
    const auto is_absent = [](const Copy& copy) { return copy.state == State::absent; };
    const bool is_nowhere_else = chunk.search.is_over && chunk.search.finders.empty();
    has_lost_saved_tick_ |= std::ranges::all_of(chunk.copies, is_absent) && is_nowhere_else;
  }
}

}  // namespace tickgrid::protocol
