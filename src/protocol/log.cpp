#include "protocol/log.hpp"

#include <algorithm>
#include <utility>

#include "base/hash.hpp"
#include "protocol/codec.hpp"

namespace tickgrid::protocol {
namespace {

/// Bounds the fingerprints that are kept for a run that never saves. An error in the replay of an older tick shows in
/// the later ticks.
constexpr std::size_t kMostOriginals = 32'768;

void for_each_chunk(RunMetadata& metadata, auto&& visit) {
  for (auto* manifest : {&metadata.saved, &metadata.previous}) {
    if (!*manifest) continue;
    for (CheckpointChunk& chunk : (*manifest)->chunks) visit(chunk.ref);
  }
  for (ArchiveRef& archive : metadata.archives) visit(archive.chunk);
}

}  // namespace

u64 fingerprint(const grid::TickSummary& summary) {
  static_assert(std::has_unique_object_representations_v<grid::TickSummary>);
  return hash_bytes(std::as_bytes(std::span(&summary, 1)));
}

Witnessed Witnessed::within(const Witnessed& other) const {
  return {std::min(saved_tick, other.saved_tick), std::min(inputs, other.inputs),
          std::min(seal_limit, other.seal_limit)};
}

RunState::RunState(RunImage image)
    : position_(image.position), schedule_(std::move(image.schedule)), metadata_(std::move(image.metadata)) {
  metadata_.witnessed = metadata_.witnessed.within(facts());
}

RunImage RunState::image() const { return {position_, schedule_.image(), metadata_}; }

void RunState::apply(const Entry& entry) {
  ensure(entry.index == successor(position_.index) && entry.previous_hash == position_.hash, "the log has forked");
  for (const MetadataChange& change : entry.metadata) apply(change);
  for (const ScheduleChange& change : entry.schedule) {
    if (std::holds_alternative<Restart>(change)) note_restart();
    schedule_.apply(change);
  }
  metadata_.witnessed = metadata_.witnessed.within(facts());
  position_ = {entry.index, hash_text(encode(entry))};
}

std::optional<u64> RunState::original(Tick tick) const {
  const Tick age = metadata_.highest_recorded - tick;
  if (age < 0 || age >= std::ssize(metadata_.originals)) return std::nullopt;
  return metadata_.originals.rbegin()[age];
}

void RunState::apply(const MetadataChange& change) {
  std::visit(Overloaded{
                 [&](const Records& published) {
                   for (const TickRecord& one : published.records) record(one);
                 },
                 [&](const Manifest& manifest) { save(manifest); },
                 [&](Previous fate) {
                   if (fate == Previous::restored) metadata_.saved = metadata_.previous;
                   metadata_.previous.reset();
                 },
                 [&](const ArchiveRef& archive) { metadata_.archives.push_back(archive); },
                 [&](const StoreLocation& store) {
                   std::erase_if(metadata_.stores, [&](const StoreLocation& known) { return known.id == store.id; });
                   metadata_.stores.push_back(store);
                 },
                 [&](const Rehome& move) { rehome(move); },
                 [&](const Retirement& gone) { retire(gone.store); },
                 [&](Intent intent) { metadata_.intent = intent; },
                 [&](const Alarm& alarm) { metadata_.alarm = alarm.reason; },
                 [&](SealLimit seal_limit) { metadata_.seal_limit = seal_limit.tick; },
                 [&](Replay replay) { metadata_.replay_through = std::max(metadata_.replay_through, replay.through); },
                 [&](const Witnessed& witnessed) { metadata_.witnessed = witnessed; },
                 [&](const SlowMachines& slow) { metadata_.slow_machines = slow.machines; },
                 [&](const Build& build) { metadata_.builds.push_back(build); },
                 [&](Reservation reservation) { metadata_.reservations.push_back(reservation); },
                 [&](const FailedAttempts& failures) { metadata_.failures = failures; },
             },
             change);
}

void RunState::record(const TickRecord& record) {
  metadata_.last_summary = record.summary;
  if (record.tick <= metadata_.highest_recorded) return;
  ensure(record.tick == metadata_.highest_recorded + 1, "a tick's record is missing");
  metadata_.highest_recorded = record.tick;
  metadata_.originals.push_back(fingerprint(record.summary));
  if (metadata_.originals.size() > 2 * kMostOriginals) {
    metadata_.originals.erase(metadata_.originals.begin(), metadata_.originals.end() - kMostOriginals);
  }
}

void RunState::save(const Manifest& manifest) {
  ensure(manifest.tick <= metadata_.highest_recorded, "a tick is saved before it is recorded");
  metadata_.previous = std::exchange(metadata_.saved, manifest);
  std::erase_if(metadata_.reservations, [&](const Reservation& one) { return one.tick <= manifest.tick; });
  const Tick oldest_needed = metadata_.previous ? metadata_.previous->tick : kNoTick;
  const Tick needed = std::min<Tick>(metadata_.highest_recorded - oldest_needed, std::ssize(metadata_.originals));
  metadata_.originals.erase(metadata_.originals.begin(), metadata_.originals.end() - needed);
}

void RunState::rehome(const Rehome& rehome) {
  for_each_chunk(metadata_, [&](ChunkRef& chunk) {
    if (std::ranges::count(chunk.stores, rehome.from) > std::ranges::count(chunk.stores, rehome.to))
      chunk.stores.push_back(rehome.to);
  });
}

void RunState::retire(StoreId store) {
  std::erase_if(metadata_.stores, [&](const StoreLocation& known) { return known.id == store; });
  for_each_chunk(metadata_, [&](ChunkRef& chunk) { std::erase(chunk.stores, store); });
}

void RunState::note_restart() {
  metadata_.replay_through = highest_runnable();
  // Nothing runs until a new seal limit is witnessed. So if etcd loses this entry and the generation's number is used
  // again, no tick has been published under it.
  metadata_.seal_limit = kNoTick;
  metadata_.last_summary = metadata_.saved ? metadata_.saved->summary : grid::TickSummary{};
}

}  // namespace tickgrid::protocol
