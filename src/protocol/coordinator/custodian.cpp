#include "protocol/coordinator/custodian.hpp"

#include <fmt/format.h>

#include <ranges>

#include "base/hash.hpp"

namespace tickgrid {
namespace {

using Copy = Census::Copy;
using Standing = Census::Standing;
using State = Census::State;
using Use = Census::Chunk::Use;

constexpr std::size_t kMostRehomedAtOnce = 4096;
/// On each store. Those of the saved tick come first.
constexpr std::size_t kMostSoughtAtOnce = 16;

bool is_held(const Copy& copy) { return copy.state == State::held && copy.standing != Standing::gone; }

/// The copy is there or can be expected, and will remain.
bool is_home(const Copy& copy) { return copy.standing == Standing::staying && !copy.is_overdue; }

bool is_settled(const Copy& copy) { return is_held(copy) && is_home(copy); }

}  // namespace

Custodian::Custodian(const LeaderContext& context, Census& census, const Notary& notary)
    : context_(context), census_(census), notary_(notary), rearranged_in_(context.state().position().index) {
  revise_keeps();
}

void Custodian::hear(const StoreBeat& beat) {
  const Address& store = beat.location.address;
  if (beat.keep >= nothing_.version && beat.inspection >= nothing_.inspection) return;
  const auto keep = keeps_.find(beat.location.id);
  context_.effects.send(store, Lane::control, keep != keeps_.end() ? keep->second : nothing_);
}

void Custodian::hear(const Address& from, const ChunkName& name, bool has_file) {
  for (const auto& [id, heard] : context_.roll.stores()) {
    if (heard.beat.location.address == from) census_.note_answer(name, heard.beat, has_file);
  }
}

void Custodian::inspect() {
  if (!context_.saved_is_held()) return;
  // No earlier leader has used so high a number.
  nothing_.inspection = std::max(nothing_.inspection, u64{raw(context_.log.term())} << 32) + 1;
  for (auto& [store, keep] : keeps_) keep.inspection = nothing_.inspection;
  census_.await_inspection(nothing_.inspection);
}

void Custodian::committed(const Entry& entry) {
  const auto bears_on_stores = [](const BookChange& change) {
    return !std::holds_alternative<Records>(change) && !std::holds_alternative<Ceiling>(change) &&
           !std::holds_alternative<Witnessed>(change);
  };
  const auto* manifest = find_change<Manifest>(entry.books);
  if (std::ranges::any_of(entry.books, bears_on_stores) || find_change<CheckpointOrder>(entry.schedule) != nullptr)
    revise_keeps(manifest != nullptr ? manifest->order : LogIndex{});
  if (std::exchange(is_changing_witnesses_, false) || find_change<Rehome>(entry.books) != nullptr ||
      find_change<Retirement>(entry.books) != nullptr)
    rearranged_in_ = entry.index;
}

void Custodian::revise_keeps(LogIndex counted) {
  census_.list(context_.state(), counted);
  const Books& books = context_.books();
  const LogIndex version = context_.state().position().index;
  const std::optional<CheckpointOrder>& order = context_.schedule().checkpoint();
  nothing_ = {.version = version,
              .dead_before = order ? order->id : version,
              .inspection = nothing_.inspection,
              .run = context_.log.run()};
  for (const GivenUp& lost : books.given_up) {
    if (lost.tick > books.witnessed.saved_tick) nothing_.live.push_back(lost.order);
  }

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

void Custodian::propose(Entry& entry, const std::set<StoreId>& receiving) {
  enlist(entry);
  notary_.hold_back_new_stores(entry);
  // What follows is judged by the chunks that the log lists now.
  if (find_change<Manifest>(entry.books) != nullptr || find_change<ArchiveRef>(entry.books) != nullptr) return;
  if (std::exchange(round_, census_.round()) == census_.round()) return;
  if (context_.books().previous && context_.saved_is_witnessed() && saved_has_all_copies())
    entry.books.emplace_back(Previous::released);

  const std::vector<StoreLocation> able = hosts();
  seek_lost_chunks();
  if (Rehome found = list_finders(); !found.chunks.empty()) {
    context_.effects.warn("chunks_found", fmt::format("{} lost chunks are on other stores", found.chunks.size()));
    entry.books.emplace_back(std::move(found));
  } else if (Rehome rehome = find_homes(able); !rehome.chunks.empty()) {
    context_.effects.info("rehoming", fmt::format("{} chunks change their stores", rehome.chunks.size()));
    entry.books.emplace_back(std::move(rehome));
  } else if (find_change<StoreLocation>(entry.books) == nullptr) {
    if (!change_a_witness(entry)) retire(entry, able, receiving);
    dismiss(receiving);
  }
}

/// A store that was retired while it lived is listed again once it is well and stays, or if a chunk needs it.
void Custodian::enlist(Entry& entry) const {
  const std::vector<StoreLocation>& listed = context_.books().stores;
  for (const auto& [id, heard] : context_.roll.stores()) {
    const StoreBeat& beat = heard.beat;
    const auto known = std::ranges::find(listed, id, &StoreLocation::id);
    StoreLocation location = beat.location;
    if (known != listed.end()) location.is_lasting = known->is_lasting;
    if (known != listed.end() && *known == location) continue;
    const bool is_fit = context_.roll.is_usable(beat.location) && !beat.leaving;
    if (is_fit || known != listed.end() || is_needed(id)) entry.books.emplace_back(std::move(location));
  }
}

/// They change one at a time, so that each majority of witnesses overlaps the one before.
bool Custodian::change_a_witness(Entry& entry) {
  const Roll& roll = context_.roll;
  const Books& books = context_.books();
  const std::size_t able = std::ranges::count_if(
      books.stores, [&](const StoreLocation& store) { return store.is_lasting && roll.is_usable(store); });
  const bool can_spare_one = able > kCopies && 2 * (able - 1) >= count_witnesses(books);
  const auto changed = std::ranges::find_if(books.stores, [&](const StoreLocation& store) {
    return roll.is_usable(store) && roll.stores().at(store.id).beat.location.is_lasting != store.is_lasting &&
           (!store.is_lasting || can_spare_one);
  });
  is_changing_witnesses_ = changed != books.stores.end() && notary_.is_witnessed(rearranged_in_);
  if (is_changing_witnesses_) entry.books.emplace_back(roll.stores().at(changed->id).beat.location);
  return is_changing_witnesses_;
}

bool Custodian::is_needed(StoreId store) const { return keeps_.contains(store) && needed_stores().contains(store); }

bool Custodian::is_being_searched(StoreId store) const {
  return std::ranges::any_of(census_.chunks() | std::views::values,
                             [&](const Census::Chunk& chunk) { return chunk.search.awaited.contains(store); });
}

bool Custodian::saved_has_all_copies() const {
  return std::ranges::all_of(census_.chunks() | std::views::values, [](const Census::Chunk& chunk) {
    const std::size_t wanted = std::clamp(chunk.copies.size(), kQuorum, kCopies);
    return chunk.use != Use::saved || chunk.machines(is_held) >= wanted;
  });
}

std::vector<StoreLocation> Custodian::hosts() const {
  std::vector<StoreLocation> found;
  std::ranges::copy_if(context_.books().stores, std::back_inserter(found), [&](const StoreLocation& store) {
    return context_.roll.is_usable(store) && !census_.may_leave(store.id);
  });
  std::ranges::stable_partition(found, &StoreLocation::is_lasting);
  return found;
}

void Custodian::seek_lost_chunks() const {
  std::map<StoreId, std::size_t> questions;
  for (const auto& [name, chunk] : census_.chunks()) {
    for (const StoreId store : chunk.search.awaited) {
      const auto heard = context_.roll.stores().find(store);
      if (heard != context_.roll.stores().end() && ++questions[store] <= kMostSoughtAtOnce)
        context_.effects.send(heard->second.beat.location.address, Lane::control, ChunkRequest{name, chunk.hash, 0, 0});
    }
  }
}

Rehome Custodian::list_finders() const {
  Rehome found;
  for (const auto& [name, chunk] : census_.chunks()) {
    if (chunk.search.finders.empty()) continue;
    std::vector<StoreId> stores;
    std::ranges::transform(chunk.copies, std::back_inserter(stores), &Copy::store);
    std::ranges::copy(chunk.search.finders, std::back_inserter(stores));
    found.chunks.push_back({name, std::move(stores)});
    if (found.chunks.size() == kMostRehomedAtOnce) break;
  }
  return found;
}

Rehome Custodian::find_homes(std::span<const StoreLocation> hosts) const {
  std::map<StoreId, std::string_view> machine_of;
  for (const StoreLocation& store : context_.books().stores) machine_of[store.id] = failure_domain(store);

  const std::size_t left_behind = copies_to_leave_behind(hosts);
  const std::size_t lasting_hosts = std::ranges::count_if(hosts, &StoreLocation::is_lasting);
  Rehome rehome;
  for (const auto& [name, chunk] : census_.chunks()) {
    const auto is_surplus = [&, settled = chunk.machines(is_settled)](const Copy& copy) {
      return !is_home(copy) && settled >= (copy.standing == Standing::leaving ? left_behind : kCopies);
    };
    const bool has_surplus = std::ranges::any_of(chunk.copies, is_surplus);
    const bool has_source = std::ranges::count(chunk.copies, State::held, &Copy::state) > 0;
    if (!has_surplus && (chunk.machines(is_home) >= kCopies || !has_source)) continue;

    std::vector<StoreId> stores;
    std::set<std::string_view> machines;
    for (const Copy& copy : chunk.copies) {
      if (is_home(copy)) machines.insert(machine_of[copy.store]);
      if (!is_surplus(copy)) stores.push_back(copy.store);
    }
    // The chunks of one copyset stay together, and those of different ones go to different stores.
    const std::size_t first = hash_bytes(std::as_bytes(std::span(stores))) % std::max<std::size_t>(lasting_hosts, 1);
    for (std::size_t tried = 0; tried < hosts.size() && machines.size() < kCopies; ++tried) {
      const StoreLocation& host = hosts[(first + tried) % hosts.size()];
      if (std::ranges::count(stores, host.id) == 0 && machines.insert(failure_domain(host)).second)
        stores.push_back(host.id);
    }
    if (has_surplus || stores.size() != chunk.copies.size()) rehome.chunks.push_back({name, std::move(stores)});
    if (rehome.chunks.size() == kMostRehomedAtOnce) break;
  }
  return rehome;
}

/// Two must do if only two machines stay, and their stores are a majority of the witnesses.
std::size_t Custodian::copies_to_leave_behind(std::span<const StoreLocation> hosts) const {
  std::set<std::string_view> machines;
  for (const StoreLocation& host : hosts) machines.insert(failure_domain(host));
  const std::size_t witnesses = std::ranges::count_if(hosts, &StoreLocation::is_lasting);
  return machines.size() == kQuorum && 2 * witnesses > count_witnesses(context_.books()) ? kQuorum : kCopies;
}

std::set<StoreId> Custodian::needed_stores() const {
  std::set<StoreId> needed;
  for (const auto& [name, chunk] : census_.chunks()) {
    if (chunk.machines(is_settled) >= kCopies) continue;
    // An archive that nobody is known to have goes on naming its stores, but does not keep the silent ones witnesses.
    const auto is_missing = [](const Copy& copy) { return copy.state >= State::absent; };
    if (chunk.use == Use::archive && std::ranges::all_of(chunk.copies, is_missing)) continue;
    for (const Copy& copy : chunk.copies) needed.insert(copy.store);
  }
  return needed;
}

void Custodian::retire(Entry& entry, std::span<const StoreLocation> hosts, const std::set<StoreId>& receiving) const {
  const Roll& roll = context_.roll;
  std::optional<std::set<StoreId>> needed;
  std::vector<StoreLocation> lasting;
  std::ranges::copy_if(hosts, std::back_inserter(lasting), &StoreLocation::is_lasting);
  for (const StoreLocation& store : context_.books().stores) {
    const bool is_silent = roll.has_given_up_on(store.id);
    // Witnesses that leave go one at a time, so that each majority of witnesses overlaps the one before.
    const bool may_leave = census_.may_leave(store.id) && notary_.is_witnessed(rearranged_in_);
    if (!is_silent && !roll.has_dead_disk(store.id) && !may_leave) continue;
    if (!is_silent && receiving.contains(store.id)) continue;
    if (store.is_lasting && lasting.size() < (may_leave ? copies_to_leave_behind(lasting) : kCopies)) continue;
    if (!needed) needed = needed_stores();
    if (needed->contains(store.id)) continue;
    context_.effects.warn("store_retired", fmt::format("the run does without store {}", raw(store.id)));
    entry.books.emplace_back(Retirement{store.id});
    if (store.is_lasting) return;
  }
}

/// A store that leaves goes only once it is retired, or a later leader might wait for it as a witness.
void Custodian::dismiss(const std::set<StoreId>& receiving) const {
  for (const auto& [id, heard] : context_.roll.stores()) {
    if (!census_.may_leave(id) || receiving.contains(id) || !notary_.is_witnessed(rearranged_in_)) continue;
    if (std::ranges::count(context_.books().stores, id, &StoreLocation::id) == 0 && !is_needed(id) &&
        !is_being_searched(id))
      context_.effects.send(heard.beat.location.address, Lane::control, Leave{heard.beat.incarnation, true});
  }
}

}  // namespace tickgrid
