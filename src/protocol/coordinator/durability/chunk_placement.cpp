#include "protocol/coordinator/durability/chunk_placement.hpp"

#include <fmt/format.h>

#include <ranges>

#include "protocol/coordinator/durability/copysets.hpp"
#include "protocol/coordinator/durability/founder.hpp"

namespace tickgrid::protocol {
namespace {

using Copy = ChunkCopyCounts::Copy;
using Standing = ChunkCopyCounts::Standing;
using State = ChunkCopyCounts::State;
using Use = ChunkCopyCounts::Chunk::Use;

constexpr std::size_t kMostRehomedAtOnce = 4096;
/// On each store. Those of the saved tick come first.
constexpr std::size_t kMostSoughtAtOnce = 16;

bool is_held(const Copy& copy) { return copy.state == State::held && copy.standing != Standing::gone; }

/// The copy is there or can be expected, and will remain.
bool is_home(const Copy& copy) { return copy.standing == Standing::staying && !copy.is_overdue; }

bool is_settled(const Copy& copy) { return is_held(copy) && is_home(copy); }

/// Including the retired ones that a chunk still names.
std::set<StoreId> lasting_stores(const RunMetadata& metadata) {
  std::set<StoreId> lasting;
  for (const auto* list : {&metadata.stores, &metadata.retired_stores}) {
    for (const StoreLocation& store : *list) {
      if (store.is_lasting) lasting.insert(store.id);
    }
  }
  return lasting;
}

}  // namespace

ChunkPlacement::ChunkPlacement(const LeaderContext& context, ChunkCopyCounts& copy_counts,
                               const LogLossGuard& loss_guard)
    : context_(context),
      copy_counts_(copy_counts),
      loss_guard_(loss_guard),
      rearranged_in_(context.state().position().index),
      archived_in_(rearranged_in_) {
  list_chunks();
  revise_assignments();
}

void ChunkPlacement::hear(const StoreHeartbeat& heartbeat) {
  std::vector<ChunkName> surplus = surplus_of(heartbeat);
  if (heartbeat.assignment >= nothing_.version && heartbeat.inspection >= nothing_.inspection && surplus.empty())
    return;
  ChunkAssignment assignment = assignment_of(heartbeat.location.id);
  assignment.surplus = std::move(surplus);
  context_.downlink.send(heartbeat.location.address, std::move(assignment));
}

std::vector<ChunkName> ChunkPlacement::surplus_of(const StoreHeartbeat& store) const {
  if (store.unassigned.empty() || store.leaving || !loss_guard_.is_witnessed(rearranged_in_)) return {};
  std::vector<ChunkName> surplus;
  std::ranges::copy_if(store.unassigned, std::back_inserter(surplus), [&](const ChunkName& name) {
    // A snapshot may be reading it from the stores that it used to have.
    const auto pins_it = [&](const auto& gateway) {
      return std::ranges::count(gateway.second.heartbeat.pinned_checkpoints, name.entry) > 0;
    };
    return (copy_counts_.is_settled(name) || is_orphan(name)) &&
           std::ranges::none_of(context_.detector.gateways(), pins_it);
  });
  return surplus;
}

/// etcd may have lost an entry that listed it. But no log with that entry can lead the run again, once the stores have
/// witnessed one that lists a later archive in its place.
bool ChunkPlacement::is_orphan(const ChunkName& name) const {
  if (name.kind != ChunkName::Kind::archive) return false;
  const std::vector<ArchiveRef>& archives = context_.metadata().archives;
  const auto name_of = [](const ArchiveRef& archive) -> const ChunkName& { return archive.chunk.name; };
  const auto next = std::ranges::lower_bound(archives, name, {}, name_of);
  return next != archives.end() && name.entry < next->chunk.name.entry && loss_guard_.is_witnessed(archived_in_);
}

void ChunkPlacement::hear(const Address& from, const ChunkPart& part) {
  for (const auto& [id, heard] : context_.detector.stores()) {
    if (heard.heartbeat.location.address == from) copy_counts_.note_answer(part.name, heard.heartbeat, true);
  }
}

void ChunkPlacement::hear(const Address& from, const ChunkMissing& missing) {
  const auto heard = context_.detector.stores().find(missing.store);
  if (heard != context_.detector.stores().end() && heard->second.heartbeat.location.address == from)
    copy_counts_.note_answer(missing.name, heard->second.heartbeat, missing.unreadable);
}

void ChunkPlacement::inspect() {
  if (!context_.saved_is_held()) return;
  // No earlier leader has used so high a number.
  nothing_.inspection = std::max(nothing_.inspection, u64{raw(context_.log.term())} << 32) + 1;
  copy_counts_.await_inspection(nothing_.inspection);
}

void ChunkPlacement::committed(const Entry& entry) {
  const auto bears_on_stores = [](const MetadataChange& change) {
    return !std::holds_alternative<Records>(change) && !std::holds_alternative<SealLimit>(change) &&
           !std::holds_alternative<Witnessed>(change) && !std::holds_alternative<ManifestPart>(change) &&
           !std::holds_alternative<WitnessChange>(change);
  };
  if (has_any<Manifest, Previous, ArchiveRef, Rehome, Retirement, Expiry, Withdrawal>(entry)) list_chunks();
  if (std::ranges::any_of(entry.metadata, bears_on_stores) || find_change<CheckpointOrder>(entry.schedule) != nullptr)
    revise_assignments();
  if (has_any<Rehome, Retirement>(entry)) rearranged_in_ = entry.index;
  if (has_any<ArchiveRef>(entry)) archived_in_ = entry.index;
}

void ChunkPlacement::list_chunks() {
  copy_counts_.list(context_.state());
  chunks_of_.clear();
  const auto add = [&](const ChunkRef& chunk) {
    for (const StoreId holder : chunk.stores) chunks_of_[holder].push_back(&chunk);
  };
  for (const Manifest* manifest : context_.metadata().checkpoints()) {
    for (const CheckpointChunk& chunk : manifest->chunks) add(chunk.ref);
  }
  for (const ArchiveRef& archive : context_.metadata().archives) add(archive.chunk);
}

void ChunkPlacement::revise_assignments() {
  copy_counts_.hasten();
  const RunMetadata& metadata = context_.metadata();
  const LogIndex version = context_.state().position().index;
  const std::optional<CheckpointOrder>& order = context_.schedule().checkpoint();
  nothing_ = {.version = version,
              .dead_before = order ? order->id : version,
              .inspection = nothing_.inspection,
              .run = context_.log.run()};
  if (context_.awaits_founding()) nothing_.live = founding_orders(*context_.options.beginning);
  for (const GivenUp& lost : metadata.given_up) {
    if (lost.tick > metadata.witnessed.saved_tick) nothing_.live.push_back(lost.order);
  }
  for (const auto& [address, heard] : context_.detector.gateways())
    std::ranges::copy(heard.heartbeat.pinned_checkpoints, std::back_inserter(nothing_.live));
  for (const Manifest* manifest : metadata.checkpoints()) nothing_.live.push_back(manifest->order);

  stores_.clear();
  for (const StoreLocation& store : metadata.stores) {
    stores_[store.id] = store;
    if (context_.quarantine.avoids_stores_of(store.machine)) nothing_.slow_stores.push_back(store.id);
  }
}

ChunkAssignment ChunkPlacement::assignment_of(StoreId store) const {
  ChunkAssignment assignment = nothing_;
  if (!chunks_of_.contains(store)) return assignment;
  for (const ChunkRef* chunk : chunks_of_.at(store)) {
    assignment.chunks.push_back(*chunk);
    for (const StoreId other : chunk->stores) {
      if (stores_.contains(other) && std::ranges::count(assignment.stores, other, &StoreLocation::id) == 0)
        assignment.stores.push_back(stores_.at(other));
    }
  }
  return assignment;
}

void ChunkPlacement::propose(Entry& entry, const std::set<StoreId>& receiving) {
  enlist(entry);
  loss_guard_.hold_back_new_stores(entry);
  // The decisions below use the chunks that the log lists now, so they wait if this entry changes that list.
  if (has_any<Manifest, ArchiveRef, Withdrawal>(entry)) return;
  if (std::exchange(round_, copy_counts_.round()) == copy_counts_.round()) return;
  if (context_.metadata().previous && context_.saved_is_witnessed() && saved_has_all_copies())
    entry.metadata.emplace_back(Previous::released);

  const std::vector<StoreLocation> able = hosts();
  seek_lost_chunks();
  if (Rehome found = list_finders(); !found.chunks.empty()) {
    context_.effects.warn("chunks_found", fmt::format("{} lost chunks are on other stores", found.chunks.size()));
    entry.metadata.emplace_back(std::move(found));
  } else if (Rehome rehome = find_homes(able); !rehome.chunks.empty()) {
    context_.effects.info("rehoming", fmt::format("{} chunks change their stores", rehome.chunks.size()));
    entry.metadata.emplace_back(std::move(rehome));
  } else if (find_change<StoreLocation>(entry.metadata) == nullptr) {
    if (!change_a_witness(entry)) retire(entry, able, receiving);
    dismiss(receiving);
  }
}

/// A store that was retired while it lived is listed again once it is well and stays, or if a chunk needs it.
void ChunkPlacement::enlist(Entry& entry) const {
  for (const auto& [id, heard] : context_.detector.stores()) {
    const StoreHeartbeat& heartbeat = heard.heartbeat;
    const auto known = stores_.find(id);
    StoreLocation location = heartbeat.location;
    if (known != stores_.end()) location.is_lasting = known->second.is_lasting;
    if (known != stores_.end() && known->second == location) continue;
    const bool is_fit = context_.detector.is_usable(heartbeat.location) && !heartbeat.leaving;
    if (is_fit || known != stores_.end() || is_needed(id)) entry.metadata.emplace_back(std::move(location));
  }
}

bool ChunkPlacement::change_a_witness(Entry& entry) {
  const StoreLocation* changed = find_change_of_lasting(context_.metadata(), context_.detector);
  if (changed == nullptr || !loss_guard_.may_change_witnesses()) return false;
  entry.metadata.emplace_back(*changed);
  return true;
}

bool ChunkPlacement::is_needed(StoreId store) const {
  return chunks_of_.contains(store) && needed_stores().contains(store);
}

bool ChunkPlacement::is_being_searched(StoreId store) const {
  return std::ranges::any_of(copy_counts_.unsettled_chunks() | std::views::values,
                             [&](const ChunkCopyCounts::Chunk& chunk) {
                               return chunk.search.is_put_off || chunk.search.awaited.contains(store);
                             });
}

bool ChunkPlacement::saved_has_all_copies() const {
  return std::ranges::all_of(copy_counts_.unsettled_chunks() | std::views::values,
                             [](const ChunkCopyCounts::Chunk& chunk) {
                               const std::size_t wanted = std::clamp(chunk.copies.size(), kQuorum, kCopies);
                               return chunk.use != Use::saved || chunk.machines(is_held) >= wanted;
                             });
}

std::vector<StoreLocation> ChunkPlacement::hosts() const {
  std::vector<StoreLocation> found;
  std::ranges::copy_if(context_.metadata().stores, std::back_inserter(found), [&](const StoreLocation& store) {
    return context_.detector.is_usable(store) && !copy_counts_.may_leave(store.id);
  });
  std::ranges::stable_partition(found, &StoreLocation::is_lasting);
  return found;
}

void ChunkPlacement::seek_lost_chunks() const {
  std::map<StoreId, std::size_t> questions;
  for (const auto& [name, chunk] : copy_counts_.unsettled_chunks()) {
    for (const StoreId store : chunk.search.awaited) {
      const auto heard = context_.detector.stores().find(store);
      if (heard != context_.detector.stores().end() && ++questions[store] <= kMostSoughtAtOnce)
        context_.effects.send(heard->second.heartbeat.location.address, Lane::control,
                              ChunkRequest{name, chunk.hash, 0, 0});
    }
  }
}

Rehome ChunkPlacement::list_finders() const {
  Rehome found;
  for (const auto& [name, chunk] : copy_counts_.unsettled_chunks()) {
    if (chunk.search.finders.empty()) continue;
    std::vector<StoreId> stores;
    std::ranges::transform(chunk.copies, std::back_inserter(stores), &Copy::store);
    std::ranges::copy(chunk.search.finders, std::back_inserter(stores));
    found.chunks.push_back({name, std::move(stores)});
    if (found.chunks.size() == kMostRehomedAtOnce) break;
  }
  return found;
}

Rehome ChunkPlacement::find_homes(std::span<const StoreLocation> hosts) const {
  // A branch saves its snapshot's tick before it has a layout.
  const Layout unpaired{.shards = std::make_shared<const ReplicaSets>()};
  const HomeFinder finder(context_.begun() ? context_.schedule().newest() : unpaired, hosts);
  const std::size_t left_behind = copies_to_leave_behind(hosts);
  const std::size_t zones = copy_counts_.zones_wanted();
  const std::set<StoreId> lasting = lasting_stores(context_.metadata());
  Rehome rehome;
  for (const auto& [name, chunk] : copy_counts_.unsettled_chunks()) {
    const auto is_surplus = [&, use = chunk.use, settled = chunk.machines(is_settled)](const Copy& copy) {
      // A silent store keeps its file, which may yet become the last copy.
      if (use == Use::saved && copy.state == State::out_of_reach && lasting.contains(copy.store)) return false;
      return !is_home(copy) && settled >= (copy.standing == Standing::leaving ? left_behind : kCopies);
    };
    const bool has_surplus = std::ranges::any_of(chunk.copies, is_surplus);
    const bool has_source = std::ranges::count(chunk.copies, State::held, &Copy::state) > 0;
    const bool is_placed = chunk.machines(is_home) >= kCopies && chunk.zones(is_home) >= zones;
    if (!has_surplus && (is_placed || !has_source)) continue;

    std::vector<StoreId> stores;
    std::vector<const StoreLocation*> homes;
    for (const Copy& copy : chunk.copies) {
      if (is_home(copy) && stores_.contains(copy.store)) homes.push_back(&stores_.at(copy.store));
      if (!is_surplus(copy)) stores.push_back(copy.store);
    }
    finder.add_homes(std::move(homes), stores, zones);
    if (has_surplus || stores.size() != chunk.copies.size()) rehome.chunks.push_back({name, std::move(stores)});
    if (rehome.chunks.size() == kMostRehomedAtOnce) break;
  }
  return rehome;
}

/// Two must do if only two machines stay, and their stores are a majority of the witnesses.
std::size_t ChunkPlacement::copies_to_leave_behind(std::span<const StoreLocation> hosts) const {
  std::set<std::string_view> machines;
  for (const StoreLocation& host : hosts) machines.insert(failure_domain(host));
  const std::size_t witnesses = std::ranges::count_if(hosts, &StoreLocation::is_lasting);
  return machines.size() == kQuorum && are_quorum(witnesses, context_.metadata()) ? kQuorum : kCopies;
}

std::set<StoreId> ChunkPlacement::needed_stores() const {
  std::set<StoreId> needed;
  for (const auto& [name, chunk] : copy_counts_.unsettled_chunks()) {
    if (chunk.machines(is_settled) >= kCopies) continue;
    // An archive that nobody is known to have goes on naming its stores, but does not keep the silent ones witnesses.
    const auto is_missing = [](const Copy& copy) { return copy.state >= State::absent; };
    if (chunk.use == Use::archive && std::ranges::all_of(chunk.copies, is_missing)) continue;
    for (const Copy& copy : chunk.copies) needed.insert(copy.store);
  }
  return needed;
}

void ChunkPlacement::retire(Entry& entry, std::span<const StoreLocation> hosts,
                            const std::set<StoreId>& receiving) const {
  const FailureDetector& detector = context_.detector;
  std::optional<std::set<StoreId>> needed;
  std::vector<StoreLocation> lasting;
  std::ranges::copy_if(hosts, std::back_inserter(lasting), &StoreLocation::is_lasting);
  const bool may_change_witnesses = loss_guard_.may_change_witnesses();
  // No checkpoint can free the lost stores of their chunks until the rest are a quorum again.
  const bool is_urgent = may_change_witnesses && lasting.size() >= majority_of(count_witnesses(context_.metadata())) &&
                         !loss_guard_.has_witnesses();
  bool is_next_turn = loss_guard_.is_witnessed(rearranged_in_);
  for (const StoreLocation& store : context_.metadata().stores) {
    const bool is_silent = detector.has_given_up_on(store.id);
    // A store that says that it cannot write is given time to recover only if the run can go on meanwhile.
    const auto heard = detector.stores().find(store.id);
    const bool cannot_write = heard != detector.stores().end() && !heard->second.heartbeat.problem.empty();
    const bool is_lost = is_silent || detector.has_dead_disk(store.id) || (is_urgent && cannot_write);
    const bool may_leave = copy_counts_.may_leave(store.id) && is_next_turn;
    if ((!is_lost && !may_leave) || (store.is_lasting && !may_change_witnesses)) continue;
    if (store.is_lasting && lasting.size() < (may_leave ? copies_to_leave_behind(lasting) : kCopies)) continue;
    if (!needed) needed = needed_stores();
    const bool is_in_use = needed->contains(store.id) || (!is_silent && receiving.contains(store.id));
    if (is_in_use && !(is_lost && is_urgent)) continue;
    context_.effects.warn("store_retired", fmt::format("the run does without store {}", raw(store.id)));
    // Until an upgrade is approved, the log must stay in a form that the run's own build reads.
    const bool may_return = !copy_counts_.may_leave(store.id) && !context_.awaits_upgrade();
    entry.metadata.emplace_back(Retirement{.store = store.id, .may_return = may_return});
    if (store.is_lasting && may_leave) return;
    is_next_turn &= !store.is_lasting;
  }
}

/// A store that leaves goes only once it is retired, or a later leader might wait for it as a witness.
void ChunkPlacement::dismiss(const std::set<StoreId>& receiving) const {
  if (context_.metadata().witness_change.is_pending()) return;
  for (const auto& [id, heard] : context_.detector.stores()) {
    if (!copy_counts_.may_leave(id) || receiving.contains(id) || !loss_guard_.is_witnessed(rearranged_in_)) continue;
    if (std::ranges::count(context_.metadata().stores, id, &StoreLocation::id) == 0 && !is_needed(id) &&
        !is_being_searched(id))
      context_.downlink.send(heard.heartbeat.location.address,
                             Leave{.incarnation = heard.heartbeat.incarnation, .now = true});
  }
}

}  // namespace tickgrid::protocol
