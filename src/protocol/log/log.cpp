#include "protocol/log/log.hpp"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "base/hash.hpp"
#include "protocol/codec.hpp"

namespace tickgrid::protocol {
namespace {

/// Bounds the fingerprints that are kept for a run that never saves. An error in the replay of an older tick shows in
/// the later ticks.
constexpr std::size_t kMostOriginals = 32'768;
/// No header of a request can hold a line break.
constexpr std::string_view kPlannedKey = "\nplanned ";

}  // namespace

u64 fingerprint(const grid::TickSummary& summary) {
  static_assert(std::has_unique_object_representations_v<grid::TickSummary>);
  return hash_bytes(std::as_bytes(std::span(&summary, 1)));
}

std::vector<Input> plan_inputs(std::vector<Input> inputs) {
  std::ranges::stable_sort(inputs, {}, &Input::tick);
  for (std::size_t n = 0; n < inputs.size(); ++n) {
    const std::string sent(clients_key(inputs[n]));
    inputs[n].key = std::string(kPlannedKey) + std::to_string(n) + (sent.empty() ? "" : "\n" + sent);
  }
  return inputs;
}

bool is_planned(const Input& input) { return input.key.starts_with(kPlannedKey); }

std::string_view clients_key(const Input& input) {
  if (!is_planned(input)) return input.key;
  const std::size_t end_of_number = input.key.find('\n', 1);
  return end_of_number == std::string::npos ? "" : std::string_view(input.key).substr(end_of_number + 1);
}

u64 hash_of_input(std::string_view key, std::string_view json) { return hash_pair(hash_text(key), hash_text(json)); }

Tick last_standing_tick(std::span<const Build> builds, LogIndex entry) {
  Tick last = std::numeric_limits<Tick>::max();
  for (const Build& build : builds) {
    if (build.forced_at > entry) last = std::min(last, build.first_tick - 1);
  }
  return last;
}

Tick last_standing_tick(std::span<const Build> builds, const ArchiveRef& archive) {
  return std::min(archive.last_tick, last_standing_tick(builds, archive.chunk.name.entry));
}

bool is_withdrawn(std::span<const Build> builds, const Manifest& checkpoint) {
  return checkpoint.tick > last_standing_tick(builds, checkpoint.order);
}

std::vector<TickRecord> standing_records(std::span<const Build> builds, const Entry& entry) {
  const Tick last = last_standing_tick(builds, entry.index);
  std::vector<TickRecord> standing;
  for (const MetadataChange& change : entry.metadata) {
    const auto* published = std::get_if<Records>(&change);
    if (published == nullptr) continue;
    std::ranges::copy_if(published->records, std::back_inserter(standing),
                         [&](const TickRecord& record) { return record.tick <= last; });
  }
  return standing;
}

std::vector<const Manifest*> RunMetadata::checkpoints() const {
  std::vector<const Manifest*> all;
  const auto add = [&](const Manifest& manifest) {
    if (std::ranges::count(all, manifest.order, &Manifest::order) == 0) all.push_back(&manifest);
  };
  if (saved) add(*saved);
  if (previous) add(*previous);
  std::for_each(kept.rbegin(), kept.rend(), add);
  return all;
}

std::vector<const StoreLocation*> RunMetadata::former_witnesses() const {
  std::vector<const StoreLocation*> former;
  if (!witness_change.is_pending()) return former;
  for (const StoreLocation& store : stores) {
    if (store.is_lasting && !std::ranges::binary_search(witness_change.joined, store.id)) former.push_back(&store);
  }
  for (const StoreLocation& store : witness_change.left) former.push_back(&store);
  return former;
}

Tick RunMetadata::first_recorded_tick() const {
  return first_tick() - (is_amended() ? origin->superseded.back().inherited_records : 0);
}

Tick RunMetadata::first_published_tick() const {
  if (!is_amended()) return first_tick();
  return std::min(first_recorded_tick(), origin->superseded.back().branched_from.value_or(kNoTick) + 1);
}

std::vector<ChunkRef> Past::chunks() const {
  std::vector<ChunkRef> all;
  for (const Manifest& manifest : kept) {
    for (const CheckpointChunk& chunk : manifest.chunks) {
      if (chunk.ref.size > 0) all.push_back(chunk.ref);
    }
  }
  for (const ArchiveRef& archive : archives) all.push_back(archive.chunk);
  return all;
}

Witnessed Witnessed::within(const Witnessed& other) const {
  return {std::min(saved_tick, other.saved_tick), std::min(inputs, other.inputs),
          std::min(seal_limit, other.seal_limit), std::min(checkpoint, other.checkpoint)};
}

RunState::RunState(RunImage image)
    : position_(image.position), schedule_(std::move(image.schedule)), metadata_(std::move(image.metadata)) {
  metadata_.witnessed = metadata_.witnessed.within(facts());
}

RunImage RunState::image() const { return {position_, schedule_.image(), metadata_}; }

void RunState::apply(const Entry& entry) {
  ensure(entry.index == successor(position_.index) && entry.previous_hash == position_.hash, "the log has forked");
  if (entry.author != author_of(position_.index)) metadata_.tenures.push_back({entry.index, entry.author});
  for (const MetadataChange& change : entry.metadata) apply(change);
  std::ptrdiff_t planned = 0;
  for (const ScheduleChange& change : entry.schedule) {
    if (const auto* input = std::get_if<Input>(&change); input != nullptr && is_planned(*input)) ++planned;
    if (std::holds_alternative<Restart>(change)) note_restart();
    if (const auto* cutover = std::get_if<Cutover>(&change)) {
      for (const ShardId shard : cutover->leaving) metadata_.departures.push_back({shard, cutover->first_tick - 1});
    }
    schedule_.apply(change);
  }
  for (const ScheduleChange& change : entry.schedule) {
    if (const auto* order = std::get_if<CheckpointOrder>(&change)) note_order(*order);
  }
  ensure(planned <= std::ssize(metadata_.planned_inputs), "a planned input is scheduled twice");
  metadata_.planned_inputs.erase(metadata_.planned_inputs.begin(), metadata_.planned_inputs.begin() + planned);
  metadata_.witnessed = metadata_.witnessed.within(facts());
  position_ = {entry.index, entry.stored_hash ? *entry.stored_hash : hash_text(encode(entry))};
}

std::vector<Input> RunState::inputs_to_come() const {
  std::vector<Input> inputs;
  std::ranges::copy_if(std::span(schedule_.inputs()).subspan(metadata_.witnessed.inputs), std::back_inserter(inputs),
                       is_planned);
  std::ranges::copy(metadata_.planned_inputs, std::back_inserter(inputs));
  return inputs;
}

Tick RunState::last_possible_tick() const {
  return std::max(highest_runnable(), std::min(metadata_.seal_limit, metadata_.overflowed_tick.tick) - 1);
}

Author RunState::author_of(LogIndex index) const {
  const auto later = std::ranges::upper_bound(metadata_.tenures, index, {}, &Tenure::first);
  return later == metadata_.tenures.begin() ? Author{} : std::prev(later)->author;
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
                 [&](const ManifestPart& part) { stage(part); },
                 [&](Previous fate) {
                   if (fate == Previous::restored) restore_previous();
                   metadata_.previous.reset();
                 },
                 [&](const ArchiveRef& archive) { metadata_.archives.push_back(archive); },
                 [&](const StoreLocation& store) {
                   for (auto* list : {&metadata_.stores, &metadata_.retired_stores, &metadata_.absent_stores})
                     std::erase_if(*list, [&](const StoreLocation& known) { return known.id == store.id; });
                   metadata_.stores.push_back(store);
                 },
                 [&](const Rehome& move) { rehome(move); },
                 [&](const Retirement& gone) { retire(gone); },
                 [&](const WitnessChange& witnesses) { metadata_.witness_change = witnesses; },
                 [&](const Parting& parting) { metadata_.parting = parting; },
                 [&](Intent intent) {
                   metadata_.intent = intent;
                   metadata_.promised_rest = kNoTick;
                 },
                 [&](const Commanded& commanded) { metadata_.commanded = commanded; },
                 [&](const Alarm& alarm) {
                   metadata_.alarm = alarm.reason;
                   metadata_.first_in_doubt = alarm.first_in_doubt;
                 },
                 [&](SealLimit seal_limit) { metadata_.seal_limit = seal_limit.tick; },
                 [&](Replay replay) { metadata_.replay_through = std::max(metadata_.replay_through, replay.through); },
                 [&](OverflowedTick overflowed_tick) { note_overflowed_tick(overflowed_tick); },
                 [&](const Witnessed& witnessed) { metadata_.witnessed = witnessed; },
                 [&](const SlowMachines& slow) { metadata_.slow_machines = slow.machines; },
                 [&](Repartition asked) { metadata_.owes_repartition = asked.is_owed; },
                 [&](const Build& build) { take_over(build); },
                 [&](Withdrawal withdrawal) { withdraw(withdrawal.first_tick); },
                 [&](Reservation reservation) { metadata_.reservations.push_back(reservation); },
                 [&](const RefusedInput& refused) { remember(refused); },
                 [&](const FailedAttempts& failures) { metadata_.failures = failures; },
                 [&](const Founding& founding) { found(founding); },
                 [&](const Retention& retention) { retain(retention); },
                 [&](FollowsClock follows) { metadata_.follows_clock = follows; },
                 [&](const Expiry& expiry) { drop_kept(expiry.dropped); },
             },
             change);
}

void RunState::record(const TickRecord& record) {
  metadata_.last_summary = record.summary;
  if (schedule_.checkpoint() && schedule_.checkpoint()->tick == record.tick) metadata_.checkpoint_record = record;
  if (record.tick <= metadata_.highest_recorded) return;
  ensure(record.tick == metadata_.highest_recorded + 1, "a tick's record is missing");
  metadata_.highest_recorded = record.tick;
  metadata_.originals.push_back(fingerprint(record.summary));
  if (metadata_.originals.size() > 2 * kMostOriginals) {
    metadata_.originals.erase(metadata_.originals.begin(), metadata_.originals.end() - kMostOriginals);
  }
}

void RunState::take_over(const Build& build) {
  metadata_.builds.push_back(build);
  if (build.forced_at == LogIndex{}) return;
  if (build.basis == Build::Basis::forced && metadata_.is_amended()) {
    Tick& first_changed = metadata_.origin.value().superseded.back().first_changed_tick;
    first_changed = std::min(first_changed, build.first_tick);
  }
  for (; metadata_.highest_recorded >= build.first_tick; --metadata_.highest_recorded) {
    if (!metadata_.originals.empty()) metadata_.originals.pop_back();
  }
}

void RunState::withdraw(Tick first_tick) {
  ensure(!metadata_.builds.empty(), "ticks are withdrawn that no build has computed");
  std::optional<Manifest> newest_left;
  for (const Manifest* checkpoint : metadata_.checkpoints()) {
    if (checkpoint->tick < first_tick && (!newest_left || checkpoint->tick > newest_left->tick))
      newest_left = *checkpoint;
  }
  if (saved_tick() >= first_tick) {
    metadata_.saved = std::move(newest_left);
    if (metadata_.saved) metadata_.saved->is_kept_briefly = false;
    metadata_.previous.reset();
  }
  std::erase_if(metadata_.kept, [&](const Manifest& kept) { return kept.tick >= first_tick; });
  const auto take_over_from = [&](Tick tick, Build::Basis basis) {
    take_over({metadata_.builds.back().id, std::max(tick, metadata_.first_tick()), basis, successor(position_.index)});
  };
  // No replay can repeat the ticks that another model has computed. They are replaced, though they are not in doubt.
  const auto forced =
      std::ranges::find(metadata_.builds.rbegin(), metadata_.builds.rend(), Build::Basis::forced, &Build::basis);
  if (forced != metadata_.builds.rend() && forced->first_tick > saved_tick() + 1)
    take_over_from(saved_tick() + 1, Build::Basis::forced);
  take_over_from(first_tick, Build::Basis::recomputed);
}

void RunState::stage(const ManifestPart& part) {
  std::vector<CheckpointChunk>& staged = metadata_.staged_chunks;
  if (part.first == 0) staged.clear();
  ensure(part.first == staged.size(), "a part of a manifest is missing");
  staged.insert(staged.end(), part.chunks.begin(), part.chunks.end());
}

void RunState::save(const Manifest& manifest) {
  ensure(manifest.tick <= metadata_.highest_recorded, "a tick is saved before it is recorded");
  // The tick from which a run has branched has no record.
  if (manifest.tick == metadata_.highest_recorded && metadata_.originals.empty())
    metadata_.originals = {fingerprint(manifest.summary)};
  // A checkpoint that was never announced does not displace the one that was.
  if (!metadata_.previous || metadata_.previous->order != metadata_.witnessed.checkpoint)
    metadata_.previous = metadata_.saved;
  metadata_.saved = manifest;
  std::vector<CheckpointChunk> staged = std::exchange(metadata_.staged_chunks, {});
  // A manifest that is whole begins with the first key. What was staged is then of a checkpoint that was abandoned.
  if (!staged.empty() && manifest.chunks.at(0).range.from == staged.back().range.end) {
    staged.insert(staged.end(), manifest.chunks.begin(), manifest.chunks.end());
    metadata_.saved->chunks = std::move(staged);
  }
  std::erase_if(metadata_.reservations, [&](const Reservation& one) { return one.tick <= manifest.tick; });
  std::erase_if(metadata_.departures, [&](const Departure& one) { return one.last_tick <= manifest.tick; });
  const Tick oldest_needed = metadata_.previous ? metadata_.previous->tick : kNoTick;
  const Tick needed = std::min<Tick>(metadata_.highest_recorded - oldest_needed, std::ssize(metadata_.originals));
  metadata_.originals.erase(metadata_.originals.begin(), metadata_.originals.end() - needed);
}

void RunState::restore_previous() {
  const std::optional<Manifest> lost = std::exchange(metadata_.saved, metadata_.previous);
  if (lost && lost->tick > saved_tick())
    metadata_.given_up.push_back({lost->order, lost->order == metadata_.witnessed.checkpoint ? lost->tick : kNoTick});
  std::erase_if(metadata_.kept, [&](const Manifest& kept) { return lost && kept.order == lost->order; });
}

void RunState::found(const Founding& founding) {
  ensure(!metadata_.is_founded && schedule_.generation() == Generation{}, "a run is founded after it has begun");
  metadata_.is_founded = true;
  metadata_.origin = founding.origin;
  metadata_.planned_inputs = founding.planned_inputs;
  metadata_.highest_recorded = metadata_.first_tick() - 1;
  if (metadata_.is_amended()) metadata_.replay_through = founding.origin->superseded.back().last_tick;
  if (!founding.builds.empty()) metadata_.builds = founding.builds;
  for (RefusedInput refused : founding.refused_inputs) {
    refused.entry = successor(position_.index);
    remember(refused);
  }
}

void RunState::retain(const Retention& retention) {
  ensure(metadata_.saved.has_value(), "a checkpoint is kept before it is saved");
  drop_kept(retention.dropped);
  metadata_.kept.emplace_back(*metadata_.saved).is_kept_briefly = retention.is_brief;
}

void RunState::drop_kept(std::span<const LogIndex> orders) {
  std::erase_if(metadata_.kept, [&](const Manifest& kept) { return std::ranges::count(orders, kept.order) > 0; });
}

void RunState::remember(const RefusedInput& refused) {
  std::vector<RefusedInput>& all = metadata_.refused_inputs;
  all.push_back(refused);
  if (all.size() > RefusedInput::kMostReasons) all.rbegin()[RefusedInput::kMostReasons].reason = std::string();
}

void RunState::rehome(const Rehome& rehome) {
  std::map<ChunkName, const std::vector<StoreId>*> homes;
  for (const Rehome::Chunk& chunk : rehome.chunks) homes[chunk.name] = &chunk.stores;
  for_each_chunk(metadata_, [&](ChunkRef& chunk) {
    if (const auto moved = homes.find(chunk.name); moved != homes.end()) chunk.stores = *moved->second;
  });
}

void RunState::retire(Retirement gone) {
  if (gone.is_gone_for_good && std::ranges::count(metadata_.former_witnesses(), gone.store, &StoreLocation::id) > 0) {
    WitnessChange& change = metadata_.witness_change;
    std::erase_if(change.left, [&](const StoreLocation& store) { return store.id == gone.store; });
    if (--change.quorum == 0) change = {.entry = change.entry};
  }
  std::erase_if(metadata_.absent_stores, [&](const StoreLocation& store) { return store.id == gone.store; });
  if (const auto listed = std::ranges::find(metadata_.stores, gone.store, &StoreLocation::id);
      listed != metadata_.stores.end()) {
    metadata_.retired_stores.push_back(*listed);
    if (gone.may_return && listed->is_lasting) metadata_.absent_stores.push_back(*listed);
    metadata_.stores.erase(listed);
  }
  if (gone.is_gone_for_good) for_each_chunk(metadata_, [&](ChunkRef& chunk) { std::erase(chunk.stores, gone.store); });
  std::set<StoreId> unnamed;
  for (const StoreLocation& store : metadata_.retired_stores) unnamed.insert(store.id);
  for_each_chunk(metadata_, [&](const ChunkRef& chunk) {
    for (const StoreId store : chunk.stores) unnamed.erase(store);
  });
  if (const std::optional<CheckpointOrder>& order = schedule_.checkpoint(); order && order->id > saved_order()) {
    for (const Copyset& copyset : order->copysets) {
      for (const StoreLocation& store : copyset) unnamed.erase(store.id);
    }
  }
  if (gone.is_gone_for_good) unnamed.insert(gone.store);
  std::erase_if(metadata_.retired_stores, [&](const StoreLocation& store) { return unnamed.contains(store.id); });
}

/// A pause or a stop lowers the ceiling to just above the tick that it names. After a takeover that is beyond the
/// horizon.
void RunState::note_overflowed_tick(OverflowedTick overflowed_tick) {
  const Tick named =
      std::max(last_reachable_tick(), std::min(metadata_.seal_limit, metadata_.overflowed_tick.tick) - 1);
  if (metadata_.intent != Intent::run) metadata_.promised_rest = std::max(metadata_.promised_rest, named);
  metadata_.overflowed_tick = overflowed_tick;
}

/// A run at rest has recorded its last tick before that is ordered to be saved.
void RunState::note_order(const CheckpointOrder& order) {
  if (order.tick != schedule_.recorded() || order.tick < schedule_.generation_first_tick()) return;
  metadata_.checkpoint_record = {
      .tick = order.tick, .epoch = schedule_.layout_at(order.tick).epoch, .summary = metadata_.last_summary};
}

void RunState::note_restart() {
  metadata_.checkpoint_record.reset();
  metadata_.replay_through = highest_runnable();
  metadata_.overflowed_tick = {};
  metadata_.departures.clear();
  // Nothing runs until a new seal limit is witnessed. So if etcd loses this entry and the generation's number is used
  // again, no tick has been published under it.
  metadata_.seal_limit = kNoTick;
  metadata_.last_summary = metadata_.saved ? metadata_.saved->summary : grid::TickSummary{};
}

}  // namespace tickgrid::protocol
