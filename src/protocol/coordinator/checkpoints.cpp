#include "protocol/coordinator/checkpoints.hpp"

#include <fmt/format.h>

namespace tickgrid {
namespace {

/// A checkpoint that makes no progress for this long is tried again on other copysets, and given twice as long. One
/// that is merely slow is left to finish, since starting again would only add to the load on its links.
constexpr Duration kPatience = 40s;
/// Progress is a further chunk that counts, or this many bytes at stores that keep up. If they do not, others may.
constexpr u64 kLeastProgressBytes = 128 * KiB;
constexpr Duration kSlow = 30s;
constexpr Duration kAfterStoresRecover = 5s;
constexpr u32 kMostDoublings = 6;

Duration spread_of(Duration every) { return every * 3 / 4; }

bool has_bytes(const PartStored& part) {
  return std::ranges::any_of(part.chunks, [](const CheckpointChunk& chunk) { return chunk.ref.size > 0; });
}

std::set<StoreId> stores_in(std::span<const Copyset> copysets) {
  std::set<StoreId> stores;
  for (const Copyset& copyset : copysets) {
    for (const StoreLocation& store : copyset) stores.insert(store.id);
  }
  return stores;
}

}  // namespace

std::vector<Copyset> choose_copysets(const LeaderContext& context, u32 rotation) {
  const Roll& roll = context.roll;
  std::vector<StoreLocation> known = context.books().stores;
  std::ranges::sort(known, {}, &StoreLocation::id);
  std::set<std::string_view> staying;
  for (const StoreLocation& store : context.books().stores) {
    if (store.is_lasting && roll.is_usable(store) && !roll.is_leaving(store.id)) staying.insert(store.machine);
  }
  std::erase_if(known, [&](const StoreLocation& store) {
    return roll.is_leaving(store.id) && (staying.size() >= kQuorum || !store.is_lasting);
  });
  const auto unusable =
      std::ranges::stable_partition(known, [&](const StoreLocation& store) { return roll.is_usable(store); });
  std::set<std::string> machines;
  const auto on_new_machine = [&](const StoreLocation& store) { return machines.insert(store.machine).second; };

  const auto slow = std::ranges::stable_partition(known.begin(), unusable.begin(), [&](const StoreLocation& store) {
    return !context.quarantine.avoids_stores_of(store.machine);
  });

  Copyset stores;
  const auto lasting = [&]() -> std::size_t { return std::ranges::count_if(stores, &StoreLocation::is_lasting); };
  const auto fill_up_from = [&](const auto& candidates) {
    for (const StoreLocation& store : candidates) {
      const bool is_wanted = stores.size() < kCopies || (store.is_lasting && lasting() < kQuorum);
      if (is_wanted && on_new_machine(store)) stores.push_back(store);
    }
  };
  std::copy_if(known.begin(), slow.begin(), std::back_inserter(stores), on_new_machine);
  fill_up_from(slow);
  if (lasting() < kQuorum) return {};
  // A store that is away is listed if there is no other, and fetches its copies when it is back.
  fill_up_from(unusable);
  if (stores.size() <= kCopies) return {stores};
  return spread_copysets(std::move(stores), rotation);
}

void Checkpoints::restart(Instant now) {
  current_.reset();
  trial_.clear();
  blame_.clear();
  // The replay comes first, but faults that recur must not keep the run from ever saving.
  const Duration every = context_.options.checkpoint_every;
  due_at_ = now + (context_.schedule().generation() == Generation{1} ? every : every / 2);
}

void Checkpoints::observe(const TickRecord& record) {
  if (current_ && current_->order.tick == record.tick) note_published(record.tally);
}

void Checkpoints::note_published(const Tally& tally) {
  current_->tally = tally;
  const std::optional<Manifest>& saved = context_.books().saved;
  const bool is_saved = saved && saved->tick == current_->order.tick;
  current_->epoch = is_saved ? saved->epoch : context_.schedule().layout_at(current_->order.tick).epoch;
  current_->writers = context_.schedule().layout_at(current_->order.tick + 1).roster;
}

void Checkpoints::add(PartStored part) {
  if (!current_ || part.order != current_->order.id) return;
  if (has_bytes(part)) quarantine_.note_saved(part.worker);
  current_->parts[part.worker] = std::move(part);
}

void Checkpoints::handle(Instant now, const ChunkAck& ack) {
  if (current_ && current_->probe) current_->probe->handle(now, ack);
}

bool Checkpoints::awaits(WorkerId worker) const {
  return current_ && current_->writers && find_member(*current_->writers, worker) != nullptr &&
         !current_->parts.contains(worker);
}

std::set<StoreId> Checkpoints::receiving_stores() const {
  return current_ ? stores_in(current_->order.copysets) : std::set<StoreId>{};
}

void Checkpoints::save(Instant now, Entry& entry) {
  if (!current_) return;
  note_progress(now);
  if (!stores_keep_up()) stores_troubled_at_ = now;
  probe_stores(now);
  if (current_->writers && current_->parts.size() == current_->writers->size()) {
    if (!context_.saved_is_witnessed()) return;
    entry.books.emplace_back(assemble());
    context_.effects.debug("saving", fmt::format("tick {}, after {:.0f} ms", current_->order.tick, in_ms(age(now))));
    const Duration every = context_.options.checkpoint_every;
    owed_at_ = every > Duration{} ? due_at_ + spread_of(every) : kNever;
    current_.reset();
    failures_ = 0;
    blame_.clear();
  } else if (const std::string_view why = hopeless(now); !why.empty()) {
    context_.effects.warn("checkpoint_abandoned", fmt::format("tick {}: {}", current_->order.tick, why));
    blame(now, stuck_writers(now));
    due_at_ = now;
    current_.reset();
    ++failures_;
  }
}

void Checkpoints::note_progress(Instant now) {
  if (!current_->writers) return;
  u64 stored_chunks = 0;
  u64 arrived_bytes = 0;
  for (const Member& writer : *current_->writers) {
    const WorkerBeat* beat = context_.current_beat(writer);
    if (beat == nullptr || beat->latest_order != current_->order.id) continue;
    stored_chunks += beat->stored_chunks;
    arrived_bytes += beat->arrived_bytes;
  }
  const bool bytes_flow = arrived_bytes >= current_->arrived_bytes + kLeastProgressBytes && stores_keep_up();
  if (stored_chunks <= current_->stored_chunks && !bytes_flow) return;
  current_->stored_chunks = std::max(current_->stored_chunks, stored_chunks);
  current_->arrived_bytes = std::max(current_->arrived_bytes, arrived_bytes);
  progressed_at_ = now;
}

bool Checkpoints::stores_keep_up() const {
  // The order may name the address that a store had before it restarted.
  const auto is_prompt = [&](const StoreLocation& store) {
    return context_.roll.is_usable(store) && context_.roll.is_prompt(store.id);
  };
  return std::ranges::all_of(current_->order.copysets, [&](const Copyset& stores) {
    return std::cmp_greater_equal(std::ranges::count_if(stores, is_prompt), kQuorum);
  });
}

bool Checkpoints::stores_are_proven(Instant now) const {
  if (!current_ || now < stores_troubled_at_ + kAfterStoresRecover) return false;
  std::set<StoreId> proven;
  for (const auto& [worker, part] : current_->parts) {
    for (const CheckpointChunk& chunk : part.chunks) proven.insert(chunk.ref.stores.begin(), chunk.ref.stores.end());
  }
  const auto is_proven = [&](const StoreLocation& store) { return proven.contains(store.id); };
  return std::ranges::all_of(current_->order.copysets, [&](const Copyset& stores) {
    return std::cmp_greater_equal(std::ranges::count_if(stores, is_proven), kQuorum);
  });
}

Roster Checkpoints::stuck_writers(Instant now) const {
  Roster stuck;
  // A fault of the stores is never blamed on the workers, whose heartbeats tell of it for a while after its end.
  if (!current_->writers || now < stores_troubled_at_ + kAfterStoresRecover) return stuck;
  for (const Member& writer : *current_->writers) {
    if (!awaits(writer.id)) continue;
    const WorkerBeat* beat = context_.roll.beat_of(writer);
    if (beat == nullptr || beat->stuck_order != current_->order.id) return {};
    stuck.push_back(writer);
  }
  return stuck;
}

void Checkpoints::probe_stores(Instant now) {
  std::vector<Copyset> silent;
  for (const Member& writer : stuck_writers(now)) {
    const Copyset& stores = current_->order.copyset_of(writer);
    if (std::ranges::count(silent, stores) == 0) silent.push_back(stores);
  }
  if (silent.empty()) return current_->probe.reset();
  if (!current_->probe) current_->probe.emplace(now, current_->order.id, current_->probes++, std::move(silent));
  current_->probe->send(now, context_.effects);
}

std::vector<Copyset> Checkpoints::working_copysets() const {
  std::vector<Copyset> working;
  for (const Member& writer : *current_->writers) {
    const auto part = current_->parts.find(writer.id);
    if (part == current_->parts.end() || !has_bytes(part->second)) continue;
    const Copyset& stores = current_->order.copyset_of(writer);
    if (std::ranges::count(working, stores) == 0) working.push_back(stores);
  }
  return working;
}

/// A writer is evicted only if its stores have been seen to work while it was stuck. Even so, if most of all the
/// workers are stuck, spares included, or if only other stores have taken a part, the fault may be the stores'. The
/// next attempt then sends all to those that have taken one, which settles the matter.
void Checkpoints::blame(Instant now, Roster stuck) {
  if (stuck.empty()) return;
  std::vector<Copyset> working = working_copysets();
  const auto took_probe = [&](const Member& worker) {
    return current_->probe.value().clears(now, current_->order.copyset_of(worker));
  };
  const auto took_part = [&](const Member& worker) {
    return std::ranges::count(working, current_->order.copyset_of(worker)) > 0;
  };
  const bool are_few = 2 * stuck.size() <= context_.roll.workers().size();
  const auto is_excused = [&](const Member& worker) {
    if (current_->is_trial && took_part(worker)) return false;
    return !are_few || !took_probe(worker) || (!took_part(worker) && !working.empty());
  };

  const auto named =
      std::ranges::find_if(stuck, [&](const Member& one) { return took_probe(one) || !is_excused(one); });
  blame_ = named != stuck.end()
               ? fmt::format("nothing is being saved: worker {} cannot reach the stores", raw(named->id))
               : fmt::format("nothing is being saved: the stores take no chunks from worker {}, nor from the leader",
                             raw(stuck.front().id));
  if (std::erase_if(stuck, is_excused) > 0) trial_ = std::move(working);
  for (const Member& worker : stuck) quarantine_.add_unable_to_save(now, worker);
}

std::string Checkpoints::trouble(Instant now) const {
  if (!blame_.empty()) return blame_;
  const bool slow = current_ && age(now) > current_->order.spread + kSlow;
  return slow || failures_ > 0 ? "the last checkpoint is not reaching the stores" : "";
}

std::string Checkpoints::describe_wait() const {
  if (!current_ || !current_->writers) return {};
  for (const Member& writer : *current_->writers) {
    if (!awaits(writer.id)) continue;
    return fmt::format("the run is waiting for worker {} to send its part of tick {} to the stores", raw(writer.id),
                       current_->order.tick);
  }
  return {};
}

std::string_view Checkpoints::hopeless(Instant now) const {
  const Roll& roll = context_.roll;
  for (const Copyset& stores : current_->order.copysets) {
    const std::size_t usable =
        std::ranges::count_if(stores, [&](const StoreLocation& store) { return roll.is_usable(store); });
    if (usable < kQuorum) return "a copyset has lost its quorum";
  }
  if (!current_->writers) return {};
  const auto lost = [&](const Member& writer) {
    const WorkerBeat* beat = context_.current_beat(writer);
    const bool was_released = beat != nullptr && beat->phase == WorkerBeat::Phase::idle && !context_.is_needed(writer);
    return awaits(writer.id) && (was_released || roll.is_dead(writer));
  };
  if (std::ranges::any_of(*current_->writers, lost)) return "a worker is gone with its part";
  if (current_->probe && current_->probe->is_over(now)) return "a worker gets no answer from its stores";
  const Duration patience = current_->order.spread + kPatience * (1 << std::min(failures_, kMostDoublings));
  return now - progressed_at_ > patience ? "it is making no progress" : "";
}

Manifest Checkpoints::assemble() const {
  Manifest manifest{
      .order = current_->order.id, .tick = current_->order.tick, .tally = *current_->tally, .epoch = current_->epoch};
  u64 digest = 0;
  Ledger pending;
  for (const auto& [worker, part] : current_->parts) {
    manifest.chunks.insert(manifest.chunks.end(), part.chunks.begin(), part.chunks.end());
    digest += part.digest;
    pending += part.pending;
  }
  std::ranges::sort(manifest.chunks, {}, &CheckpointChunk::range);
  TileKey covered = 0;
  for (const CheckpointChunk& chunk : manifest.chunks) {
    ensure(std::exchange(covered, chunk.range.end) == chunk.range.from, "a checkpoint's chunks overlap or leave a gap");
  }
  ensure(covered == kEndKey, "a checkpoint's chunks do not cover the keys");
  ensure(digest == manifest.tally.digest, "a checkpoint's tiles are not those of its tick");
  ensure(pending == manifest.tally.sent, "a checkpoint's messages are not those sent in its tick");
  return manifest;
}

/// Whether the saved tick has lost its copies, and the workers hold it.
bool Checkpoints::can_save_again(Tick tick) const {
  if (tick != context_.state().saved_tick() || !context_.saved_is_in_danger()) return false;
  return std::ranges::all_of(*context_.schedule().layout_at(tick + 1).roster, [&](const Member& writer) {
    const WorkerBeat* beat = context_.current_beat(writer);
    return beat != nullptr && beat->whole_tick == tick;
  });
}

bool Checkpoints::is_waited_for() const {
  const auto waits_to_exit = [&](const auto& worker) {
    const WorkerBeat& beat = worker.second.beat;
    return beat.leaving && !context_.is_needed(beat.member) && awaits(worker.first);
  };
  return requested_ > context_.state().saved_tick() || std::ranges::any_of(context_.roll.workers(), waits_to_exit);
}

void Checkpoints::hurry_if_waited_for(Entry& entry) {
  if (!current_ || current_->is_hurried || current_->order.spread == Duration{} || !is_waited_for()) return;
  current_->is_hurried = true;
  CheckpointOrder at_once = current_->order;
  at_once.spread = {};
  entry.schedule.emplace_back(std::move(at_once));
}

void Checkpoints::order(Instant now, std::optional<Tick> rest_tick, Entry& entry) {
  hurry_if_waited_for(entry);
  // No worker can have left this tick yet.
  const Tick tick = rest_tick.value_or(context_.rest_tick());
  const Tick saved = context_.state().saved_tick();
  const Duration every = context_.options.checkpoint_every;
  const bool awaited = rest_tick || requested_ > saved || context_.saved_is_in_danger();
  const bool due = awaited || (every > Duration{} && now >= due_at_);
  if (!due || current_ || find_change<Manifest>(entry.books) != nullptr) return;
  if (tick <= saved) owed_at_ = kNever;
  if (tick <= saved && !can_save_again(tick)) return;
  std::vector<Copyset> copysets = choose_copysets(context_, failures_);
  if (copysets.empty()) return;
  const bool is_trial = !trial_.empty() && std::ranges::includes(stores_in(copysets), stores_in(trial_));
  if (is_trial) copysets = trial_;
  trial_.clear();

  // After a failure the saved tick is already older than it should be.
  const bool is_urgent = awaited || failures_ > 0 || now - kLongArrears > owed_at_;
  current_ = UnderWay{{successor(context_.state().position().index), tick, std::move(copysets),
                       is_urgent ? Duration{} : spread_of(every)}};
  current_->is_trial = is_trial;
  if (publisher_.tick() == tick) note_published(publisher_.tally());
  ordered_at_ = progressed_at_ = now;
  due_at_ = now + every;
  owed_at_ = std::min(owed_at_, now + current_->order.spread);
  entry.schedule.emplace_back(current_->order);
}

}  // namespace tickgrid
