#include "protocol/log.hpp"

#include <algorithm>
#include <map>
#include <utility>

#include "base/hash.hpp"
#include "protocol/codec.hpp"

namespace tickgrid {
namespace {

/// Bounds the books of a run that never saves. A replay of an older tick is checked through the ticks after it.
constexpr std::size_t kMostOriginals = 32'768;
constexpr std::size_t kMostRefusals = 16'384;
constexpr std::size_t kMostReasons = 512;

void for_each_chunk(Books& books, auto&& visit) {
  for (auto* manifest : {&books.saved, &books.previous}) {
    if (!*manifest) continue;
    for (CheckpointChunk& chunk : (*manifest)->chunks) visit(chunk.ref);
  }
  for (ArchiveRef& archive : books.archives) visit(archive.chunk);
}

}  // namespace

u64 fingerprint(const Tally& tally) {
  static_assert(std::has_unique_object_representations_v<Tally>);
  return hash_bytes(std::as_bytes(std::span(&tally, 1)));
}

Witnessed Witnessed::within(const Witnessed& other) const {
  return {std::min(saved_tick, other.saved_tick), std::min(inputs, other.inputs), std::min(ceiling, other.ceiling),
          std::min(checkpoint, other.checkpoint)};
}

RunState::RunState(RunImage image)
    : position_(image.position), schedule_(std::move(image.schedule)), books_(std::move(image.books)) {
  books_.witnessed = books_.witnessed.within(facts());
}

RunImage RunState::image() const { return {position_, schedule_.image(), books_}; }

void RunState::apply(const Entry& entry) {
  ensure(entry.index == successor(position_.index) && entry.previous_hash == position_.hash, "the log has forked");
  if (entry.author != author_of(position_.index)) books_.tenures.push_back({entry.index, entry.author});
  for (const BookChange& change : entry.books) apply(change);
  for (const ScheduleChange& change : entry.schedule) {
    if (std::holds_alternative<Restart>(change)) note_restart();
    schedule_.apply(change);
  }
  books_.witnessed = books_.witnessed.within(facts());
  position_ = {entry.index, entry.stored_hash ? *entry.stored_hash : hash_text(encode(entry))};
}

Author RunState::author_of(LogIndex index) const {
  const auto later = std::ranges::upper_bound(books_.tenures, index, {}, &Tenure::first);
  return later == books_.tenures.begin() ? Author{} : std::prev(later)->author;
}

std::optional<u64> RunState::original(Tick tick) const {
  const Tick age = books_.highest_recorded - tick;
  if (age < 0 || age >= std::ssize(books_.originals)) return std::nullopt;
  return books_.originals.rbegin()[age];
}

void RunState::apply(const BookChange& change) {
  std::visit(Overloaded{
                 [&](const Records& published) {
                   for (const TickRecord& one : published.records) record(one);
                 },
                 [&](const Manifest& manifest) { save(manifest); },
                 [&](Previous fate) {
                   if (fate == Previous::restored) restore_previous();
                   books_.previous.reset();
                 },
                 [&](const ArchiveRef& archive) { books_.archives.push_back(archive); },
                 [&](const StoreLocation& store) {
                   std::erase_if(books_.stores, [&](const StoreLocation& known) { return known.id == store.id; });
                   books_.stores.push_back(store);
                 },
                 [&](const Rehome& move) { rehome(move); },
                 [&](const Retirement& gone) { retire(gone); },
                 [&](Intent intent) {
                   books_.intent = intent;
                   books_.promised_rest = kNoTick;
                 },
                 [&](const Commanded& commanded) { books_.commanded = commanded; },
                 [&](const Alarm& alarm) { books_.alarm = alarm.reason; },
                 [&](Ceiling ceiling) { books_.ceiling = ceiling.tick; },
                 [&](Replay replay) { books_.replay_through = std::max(books_.replay_through, replay.through); },
                 [&](Impasse impasse) { note_impasse(impasse); },
                 [&](const Witnessed& witnessed) { books_.witnessed = witnessed; },
                 [&](const SlowMachines& slow) { books_.slow_machines = slow.machines; },
                 [&](Repartition asked) { books_.owes_repartition = asked.is_owed; },
                 [&](const Build& build) { books_.builds.push_back(build); },
                 [&](Reservation reservation) { books_.reservations.push_back(reservation); },
                 [&](const RefusedInput& refused) { remember(refused); },
                 [&](const FailedAttempts& failures) { books_.failures = failures; },
             },
             change);
}

void RunState::record(const TickRecord& record) {
  books_.last_tally = record.tally;
  if (record.tick <= books_.highest_recorded) return;
  ensure(record.tick == books_.highest_recorded + 1, "a tick's record is missing");
  books_.highest_recorded = record.tick;
  books_.originals.push_back(fingerprint(record.tally));
  if (books_.originals.size() > 2 * kMostOriginals) {
    books_.originals.erase(books_.originals.begin(), books_.originals.end() - kMostOriginals);
  }
}

void RunState::save(const Manifest& manifest) {
  ensure(manifest.tick <= books_.highest_recorded, "a tick is saved before it is recorded");
  books_.previous = std::exchange(books_.saved, manifest);
  std::erase_if(books_.reservations, [&](const Reservation& one) { return one.tick <= manifest.tick; });
  const Tick oldest_needed = books_.previous ? books_.previous->tick : kNoTick;
  const Tick needed = std::min<Tick>(books_.highest_recorded - oldest_needed, std::ssize(books_.originals));
  books_.originals.erase(books_.originals.begin(), books_.originals.end() - needed);
}

void RunState::restore_previous() {
  const std::optional<Manifest> lost = std::exchange(books_.saved, books_.previous);
  if (lost && lost->tick > saved_tick()) books_.given_up.push_back({lost->order, lost->tick});
}

void RunState::remember(const RefusedInput& refused) {
  std::vector<RefusedInput>& all = books_.refused_inputs;
  all.push_back(refused);
  if (all.size() > kMostReasons) all.rbegin()[kMostReasons].reason = std::string();
  if (all.size() > 2 * kMostRefusals) all.erase(all.begin(), all.end() - kMostRefusals);
}

void RunState::rehome(const Rehome& rehome) {
  std::map<ChunkName, const std::vector<StoreId>*> homes;
  for (const Rehome::Chunk& chunk : rehome.chunks) homes[chunk.name] = &chunk.stores;
  for_each_chunk(books_, [&](ChunkRef& chunk) {
    if (const auto moved = homes.find(chunk.name); moved != homes.end()) chunk.stores = *moved->second;
  });
}

void RunState::retire(Retirement gone) {
  std::erase_if(books_.stores, [&](const StoreLocation& known) { return known.id == gone.store; });
  if (gone.is_gone_for_good) for_each_chunk(books_, [&](ChunkRef& chunk) { std::erase(chunk.stores, gone.store); });
}

/// A pause or a stop lowers the ceiling to just above the tick that it names. After a takeover that is beyond the
/// horizon.
void RunState::note_impasse(Impasse impasse) {
  const Tick named = std::max(last_reachable_tick(), std::min(books_.ceiling, books_.impasse.tick) - 1);
  if (books_.intent != Intent::run) books_.promised_rest = std::max(books_.promised_rest, named);
  books_.impasse = impasse;
}

void RunState::note_restart() {
  books_.replay_through = std::max(books_.replay_through, last_reachable_tick());
  books_.impasse = {};
  // Nothing runs until a new ceiling is witnessed, so no tick names a generation that may be issued again.
  books_.ceiling = kNoTick;
  books_.last_tally = books_.saved ? books_.saved->tally : Tally{};
}

}  // namespace tickgrid
