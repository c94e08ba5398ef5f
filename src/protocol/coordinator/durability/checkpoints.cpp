#include "protocol/coordinator/durability/checkpoints.hpp"

#include <fmt/format.h>

#include "base/backoff.hpp"
#include "base/hash.hpp"
#include "protocol/coordinator/durability/dealing.hpp"
#include "protocol/coordinator/durability/retention.hpp"
#include "protocol/timing/leader.hpp"
#include "protocol/timing/storage.hpp"

namespace tickgrid::protocol {
namespace {

constexpr std::string_view kQuorumLost = "a copyset has lost its quorum";
constexpr std::string_view kWriterGone = "a worker is gone with its part";
constexpr std::string_view kStoreRestarted = "a store has left or started again, and its copies may be lost";
constexpr std::string_view kStoreLeaves = "a store is leaving, and the tick is not recorded yet";
constexpr std::string_view kWriterSlow = "a writer is slow, so its partner is tried";
/// Progress is a further chunk that counts, or this many bytes at stores that keep up. If they do not, others may.
constexpr u64 kLeastProgressBytes = 128 * KiB;
constexpr Duration kUsualInterval = 5s;
constexpr Duration kSlow = 30s;
constexpr Duration kAfterStoresRecover = 5s;
/// After a manifest, for the previous checkpoint or a kept one to go from disks on which the next would not fit.
constexpr Duration kWaitForRoom = 3s;
/// A replay may put the saving this far in arrears before a checkpoint is ordered.
constexpr Duration kLongestDelayForReplay = kLongArrears / 3;
constexpr Backoff kTimeouts{.first = kCheckpointTimeout, .most_doublings = 6};

Duration spread_of(Duration every) { return every * 3 / 4; }

Duration longest_wait_of(Duration every) { return spread_of(every) * 7 / 8; }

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

Checkpoints::Checkpoints(const LeaderContext& context, Quarantine& quarantine, const Publisher& publisher, Instant now)
    : context_(context),
      quarantine_(quarantine),
      publisher_(publisher),
      ordered_at_(now),
      workable_at_(now),
      progressed_at_(now),
      due_at_(now) {
  // The leader that wrote the manifest may have died before etcd answered.
  if (!context.saved_is_witnessed())
    context.effects.info("saved", fmt::format("tick {}", context.state().saved_tick()));
  const std::optional<CheckpointOrder>& order = context.schedule().checkpoint();
  if (!order || order->id <= context.state().saved_order() || order->writers.empty()) return;
  if (std::ranges::count(context.metadata().given_up, order->id, &GivenUp::order) > 0) return;
  current_ = UnderWay{*order};
  observe_saved_tick();
  if (const std::optional<TickRecord>& record = context.metadata().checkpoint_record) observe(*record);
  if (!current_->summary && order->tick <= context.schedule().recorded())
    abandon("an older build has archived its record");
  if (current_) owed_at_ = now + order->spread;
}

void Checkpoints::abandon(std::string_view why) {
  if (current_) context_.effects.warn("checkpoint_abandoned", fmt::format("tick {}: {}", current_->order.tick, why));
  current_.reset();
}

void Checkpoints::note_rebuild(Instant now) {
  due_at_ = std::min(due_at_, now);
  if (!context_.schedule().checkpoint()) abandon("a shard is being rebuilt");
  if (current_) current_->has_outlived_rebuild = true;
}

void Checkpoints::restart(Instant now) {
  began_at_ = now;
  abandon("its generation is over");
  trial_.clear();
  blame_.clear();
  stores_have_failed_ = false;
  slow_writers_.clear();
  put_off_since_.reset();
  const Duration every = context_.options.checkpoint_every;
  // A death does not put off the save that is owed, even if this leader has had no chance to order one.
  if (context_.metadata().failures.count > 0) owed_at_ = next_owed_at();
  // After a rollback the saved tick is old already, but the run first needs some time to catch up.
  due_at_ = now + (context_.schedule().generation() == Generation{1} ? every : every / 2);
}

Instant Checkpoints::next_owed_at() const {
  const Duration every = context_.options.checkpoint_every;
  return std::min(owed_at_, every > Duration{} ? due_at_ + spread_of(every) : kNever);
}

void Checkpoints::observe(Instant now, const TickRecord& record) {
  if (current_ && current_->order.tick == record.tick) workable_at_ = progressed_at_ = now;
  observe(record);
}

void Checkpoints::observe(const TickRecord& record) {
  if (!current_ || current_->order.tick != record.tick || current_->summary) return;
  current_->summary = record.summary;
  current_->epoch = record.epoch;
}

void Checkpoints::observe_saved_tick() {
  const std::optional<Manifest>& saved = context_.metadata().saved;
  if (saved) observe({.tick = saved->tick, .epoch = saved->epoch, .summary = saved->summary});
}

void Checkpoints::add(PartStored part) {
  if (!current_ || part.order != current_->order.id) return;
  if (has_bytes(part)) quarantine_.note_saved(part.worker);
  for (const CheckpointChunk& chunk : part.chunks)
    current_->proven_stores.insert(chunk.ref.stores.begin(), chunk.ref.stores.end());
  current_->parts[part.worker] = std::move(part);
}

void Checkpoints::handle(Instant now, const ChunkAck& ack) {
  if (!current_) return;
  if (current_->probe) current_->probe->handle(now, ack);
  if (!current_->proof) return;
  current_->proof->handle(now, ack);
  if (current_->proof->was_taken_by(ack.store)) current_->proven_stores.insert(ack.store);
}

void Checkpoints::hear(const WorkerHeartbeat& heartbeat) const {
  if (heartbeat.part_stored && current_ && heartbeat.latest_order == current_->order.id &&
      !current_->parts.contains(heartbeat.member.id))
    context_.downlink.send(heartbeat.member.address, PartRequest{});
}

bool Checkpoints::awaits(WorkerId worker) const {
  return current_ && current_->summary && std::ranges::binary_search(current_->order.writers, worker) &&
         !current_->parts.contains(worker);
}

const std::map<WorkerId, PartStored>* Checkpoints::stored_parts() const {
  const std::optional<CheckpointOrder>& logged = context_.schedule().checkpoint();
  return current_ && logged && logged->id == current_->order.id ? &current_->parts : nullptr;
}

std::set<StoreId> Checkpoints::receiving_stores() const {
  return current_ ? stores_in(current_->order.copysets) : std::set<StoreId>{};
}

const WorkerHeartbeat* Checkpoints::heartbeat_of(WorkerId writer) const {
  const auto heard = context_.detector.workers().find(writer);
  return heard != context_.detector.workers().end() ? context_.current_heartbeat(heard->second.heartbeat.member)
                                                    : nullptr;
}

bool Checkpoints::has_lost_its_part(WorkerId writer) const {
  if (!awaits(writer)) return false;
  const auto heard = context_.detector.workers().find(writer);
  if (heard == context_.detector.workers().end()) return context_.detector.is_dead({.id = writer});
  const WorkerHeartbeat& heartbeat = heard->second.heartbeat;
  if (!context_.is_needed(heartbeat.member)) {
    // It has left the roster. An evicted machine's upload would take longer than a new checkpoint without it.
    const bool is_idle = heartbeat.phase == WorkerHeartbeat::Phase::idle;
    if (is_idle && heartbeat.latest_order != current_->order.id) return true;
    if ((is_idle || current_->has_outlived_rebuild) && quarantine_.is_evicted(heartbeat.member)) return true;
  }
  // The writer may have been dropped, and have joined again.
  return heartbeat_of(writer) != nullptr && heartbeat.latest_order != current_->order.id &&
         heartbeat.activity.stepped > current_->order.tick;
}

/// The stores keep a checkpoint's files until the log has a later order, since a new leader might finish it. If those
/// files have filled them, no real order can follow.
void Checkpoints::withdraw_abandoned_order(Entry& entry) const {
  const std::optional<CheckpointOrder>& last = context_.schedule().checkpoint();
  if (!last || last->writers.empty() || last->id <= context_.state().saved_order() || can_form_copyset(context_))
    return;
  entry.schedule.emplace_back(CheckpointOrder{.id = successor(context_.state().position().index), .tick = last->tick});
}

void Checkpoints::drop_kept_checkpoints(Instant now, Entry& entry) {
  if (now < expiry_due_at_ || context_.metadata().kept.empty() || context_.awaits_upgrade()) return;
  expiry_due_at_ = now + kHeartbeatInterval;
  std::map<StoreId, u64> free_bytes;
  for (const StoreLocation& store : context_.metadata().stores) {
    if (!context_.detector.has_given_up_on(store.id)) free_bytes[store.id] = std::numeric_limits<u64>::max();
  }
  for (const auto& [id, heard] : context_.detector.stores()) {
    const StoreHeartbeat& store = heard.heartbeat;
    if (store.assignment < expired_in_) continue;
    // What it has of the save under way needs no further room.
    const bool is_counted = current_ && current_->taken_before.contains(id) && store.problem.empty();
    const u64 taken = is_counted ? store.taken_bytes - std::min(store.taken_bytes, current_->taken_before.at(id)) : 0;
    free_bytes[id] = std::max(store.free_bytes, store.free_bytes + taken);
  }
  std::optional<Expiry> expiry = plan_expiry(context_.options, context_.metadata(), free_bytes);
  if (!expiry) return;
  expired_in_ = successor(context_.state().position().index);
  context_.effects.info("kept_checkpoints_dropped", fmt::format("{} give way", expiry->dropped.size()));
  entry.metadata.emplace_back(*std::move(expiry));
}

std::size_t Checkpoints::count_writers(bool WorkerHeartbeat::*flag) const {
  const std::optional<CheckpointOrder>& last = context_.schedule().checkpoint();
  if (!last) return 0;
  return std::ranges::count_if(last->writers, [&](WorkerId writer) {
    const WorkerHeartbeat* heartbeat = heartbeat_of(writer);
    return heartbeat != nullptr && heartbeat->latest_order == last->id && heartbeat->*flag;
  });
}

bool Checkpoints::is_yielding() const {
  if (!current_) return count_writers(&WorkerHeartbeat::upload_yields) > 0;
  const auto is_in_order = [&](WorkerId writer) {
    const WorkerHeartbeat* heartbeat = heartbeat_of(writer);
    return current_->parts.contains(writer) ||
           (heartbeat != nullptr && heartbeat->latest_order == current_->order.id && heartbeat->upload_yields);
  };
  const std::vector<WorkerId>& writers = current_->order.writers;
  return current_->parts.size() < writers.size() && std::ranges::all_of(writers, is_in_order);
}

void Checkpoints::follow_yielding(Instant now) {
  if (now < followed_at_ + kLeaderReviewEvery) return;
  const Duration passed = now - std::exchange(followed_at_, now);
  if (owed_at_ == kNever || !is_yielding()) return;
  owed_at_ += passed;
  if (current_) due_at_ += passed;
}

void Checkpoints::save(Instant now, Entry& entry, std::optional<bool> is_checked) {
  follow_yielding(now);
  drop_kept_checkpoints(now, entry);
  if (!current_) return withdraw_abandoned_order(entry);
  // Nothing bounds the wait for a tick, and little has been uploaded before it is recorded.
  if (publisher_.recorded() < current_->order.tick && holds_back_a_store()) {
    due_at_ = now;
    return abandon(kStoreLeaves);
  }
  note_progress(now);
  note_trouble(now);
  examine_slow_writers(now);
  probe_stores(now);
  const bool awaits_word = may_be_disputed(now);
  if (current_->summary && current_->parts.size() == current_->order.writers.size() &&
      !is_any_void(context_, counted())) {
    // One that has lost its copies before it was announced may never be. And a new pairing, during whose save no tick
    // runs, waits for no third copy.
    const bool holds_ticks = current_->order.spread == Duration{} && current_->order.tick == context_.rest_tick() &&
                             current_->order.tick < context_.last_tick() && context_.metadata().intent == Intent::run &&
                             context_.options.replicas > 1;
    const bool may_replace = context_.saved_is_witnessed() || context_.saved_is_in_danger() || holds_ticks;
    if (!may_replace || awaits_word || !is_checked) return;
    if (!write_manifest(*is_checked, entry)) return;
    wrote_manifest_at_ = now;
    context_.effects.debug("saving", fmt::format("tick {}, after {:.0f} ms", current_->order.tick, in_ms(age(now))));
    const Duration every = context_.options.checkpoint_every;
    owed_at_ = every > Duration{} ? due_at_ + spread_of(every) : kNever;
    flapping_ = {};
    current_.reset();
    failures_ = 0;
    stores_have_failed_ = false;
    blame_.clear();
  } else if (const std::string_view why = hopeless(now); !why.empty()) {
    blame(now, stuck_writers(now));
    if (why == kWriterSlow) slow_writers_.insert(find_slow_writer(now).value());
    flapping_.note_failure(context_, why == kStoreRestarted ? counted() : std::vector<SyncedCopy>{});
    due_at_ = now;
    // The run has a rebuild to make up for, which a save that pressed would slow.
    if (why != kWriterGone || !current_->has_outlived_rebuild) ++failures_;
    abandon(why);
    stores_have_failed_ |= why != kWriterGone && why != kWriterSlow && why != kStoreRestarted;
  }
}

/// See journal/bugs/bug-resumed-from-a-doubted-tick.md.
bool Checkpoints::may_be_disputed(Instant now) {
  const CheckpointOrder& order = current_->order;
  if (context_.options.replicas == 1) return publisher_.recorded() < order.tick;
  const Tick last = std::max(order.tick, std::min(context_.schedule().last_disputable(), context_.rest_tick()));
  const bool is_recorded = context_.schedule().recorded() >= last;
  current_->recorded_at = is_recorded ? std::min(current_->recorded_at, now) : kNever;
  // A gateway may have reports that the leader lacks. One that hears no leader must not stop the saving.
  const auto is_awaited = [&](const auto& gateway) {
    const GatewayHeartbeat& word = gateway.second.heartbeat;
    if (word.owes_alarm) return true;
    if (word.position.index < order.id) return now - kGatewayOutOfTouchAfter < ordered_at_;
    return word.compared < last && now - kGatewayOutOfTouchAfter < current_->recorded_at;
  };
  return !is_recorded || std::ranges::any_of(context_.detector.gateways(), is_awaited);
}

bool Checkpoints::write_manifest(bool is_checked, Entry& entry) {
  if (!current_->unwritten) {
    const std::optional<Manifest>& saved = context_.metadata().saved;
    current_->unwritten = assemble();
    current_->unwritten->is_unchecked = !is_checked || (saved && saved->is_unchecked);
    current_->retention = plan_retention(context_.options, context_.metadata(), *current_->unwritten);
  }
  std::vector<CheckpointChunk>& chunks = current_->unwritten->chunks;
  const u32 most = context_.options.most_chunks_in_entry;
  if (chunks.size() <= most) {
    entry.metadata.emplace_back(*std::move(current_->unwritten));
    if (current_->retention) entry.metadata.emplace_back(*current_->retention);
    return true;
  }
  const std::move_iterator first(chunks.begin());
  entry.metadata.emplace_back(ManifestPart{current_->written_chunks, {first, first + most}});
  chunks.erase(chunks.begin(), chunks.begin() + most);
  current_->written_chunks += most;
  return false;
}

void Checkpoints::note_progress(Instant now) {
  u64 stored_chunks = 0;
  u64 arrived_bytes = 0;
  for (const WorkerId writer : current_->order.writers) {
    const WorkerHeartbeat* heartbeat = heartbeat_of(writer);
    if (heartbeat == nullptr || heartbeat->latest_order != current_->order.id) continue;
    stored_chunks += heartbeat->stored_chunks;
    arrived_bytes += heartbeat->arrived_bytes;
  }
  const bool bytes_flow = arrived_bytes >= current_->arrived_bytes + kLeastProgressBytes && stores_keep_up();
  if (stored_chunks <= current_->stored_chunks && !bytes_flow) return;
  current_->stored_chunks = std::max(current_->stored_chunks, stored_chunks);
  current_->arrived_bytes = std::max(current_->arrived_bytes, arrived_bytes);
  progressed_at_ = now;
}

bool Checkpoints::keeps_up(const Copyset& stores) const {
  // The order may name the address that a store had before it restarted.
  const auto is_prompt = [&](const StoreLocation& store) {
    return context_.detector.is_usable(store) && context_.detector.is_prompt(store.id);
  };
  return std::cmp_greater_equal(std::ranges::count_if(stores, is_prompt), kQuorum);
}

bool Checkpoints::stores_keep_up() const {
  return std::ranges::all_of(current_->order.copysets, [&](const Copyset& stores) { return keeps_up(stores); });
}

void Checkpoints::note_trouble(Instant now) {
  for (const Copyset& stores : current_->order.copysets) {
    if (keeps_up(stores)) continue;
    stores_troubled_at_ = now;
    for (const StoreLocation& store : stores) troubled_at_[store.id] = now;
  }
}

bool Checkpoints::stores_are_proven(Instant now, const Member& writer) const {
  if (!current_) return false;
  const auto was_troubled = [&](const StoreLocation& store) {
    return troubled_at_.contains(store.id) && now < troubled_at_.at(store.id) + kAfterStoresRecover;
  };
  // A leader that doubts its log takes no note of trouble.
  return std::ranges::all_of(current_->order.copysets_of(writer), [&](const Copyset& stores) {
    return keeps_up(stores) && std::ranges::none_of(stores, was_troubled) && is_proven(stores);
  });
}

bool Checkpoints::is_proven(const Copyset& stores) const {
  const auto has_worked = [&](const StoreLocation& store) { return current_->proven_stores.contains(store.id); };
  return std::cmp_greater_equal(std::ranges::count_if(stores, has_worked), kQuorum);
}

Roster Checkpoints::stuck_writers(Instant now) const {
  Roster stuck;
  // A fault of the stores is never blamed on the workers, whose heartbeats tell of it for a while after its end.
  if (now < stores_troubled_at_ + kAfterStoresRecover) return stuck;
  for (const WorkerId writer : current_->order.writers) {
    if (!awaits(writer)) continue;
    const WorkerHeartbeat* heartbeat = heartbeat_of(writer);
    if (heartbeat == nullptr || heartbeat->stuck_order != current_->order.id) return {};
    // A link that is known to be slow can take longer over one part than any probe waits.
    if (quarantine_.doubts_link_of(heartbeat->member.machine) && !current_->cut_off.contains(writer)) return {};
    stuck.push_back(heartbeat->member);
  }
  return stuck;
}

void Checkpoints::examine_slow_writers(Instant now) {
  current_->cut_off.clear();
  std::vector<Copyset> unproven;
  for (const WorkerId writer : current_->order.writers) {
    const WorkerHeartbeat* heartbeat = awaits(writer) ? heartbeat_of(writer) : nullptr;
    if (heartbeat == nullptr || heartbeat->stuck_order != current_->order.id ||
        !quarantine_.doubts_link_of(heartbeat->member.machine))
      continue;
    if (quarantine_.paths().to_stores(now, heartbeat->member, context_.detector) == PathTests::Reach::none)
      current_->cut_off.insert(writer);
    for (const Copyset& stores : current_->order.copysets_of(heartbeat->member)) {
      if (!is_proven(stores) && std::ranges::count(unproven, stores) == 0) unproven.push_back(stores);
    }
  }
  // Writers that got stuck later may have other stores.
  if (current_->proof && current_->proof->is_over(now)) current_->proof.reset();
  keep_probing(now, current_->proof, std::move(unproven));
}

void Checkpoints::probe_stores(Instant now) {
  std::vector<Copyset> silent;
  for (const Member& writer : stuck_writers(now)) {
    for (const Copyset& stores : current_->order.copysets_of(writer)) {
      if (std::ranges::count(silent, stores) == 0) silent.push_back(stores);
    }
  }
  keep_probing(now, current_->probe, std::move(silent));
}

void Checkpoints::keep_probing(Instant now, std::optional<StoreProbe>& probe, std::vector<Copyset> copysets) {
  if (copysets.empty()) return probe.reset();
  if (!probe) probe.emplace(now, current_->order.id, current_->probes++, std::move(copysets));
  probe->send(now, context_.effects);
}

std::vector<Copyset> Checkpoints::working_copysets() const {
  std::vector<Copyset> working;
  std::ranges::copy_if(current_->order.copysets, std::back_inserter(working), [&](const Copyset& stores) {
    return std::ranges::any_of(current_->parts, [&](const auto& part) {
      const WorkerHeartbeat* heartbeat = heartbeat_of(part.first);
      return heartbeat != nullptr && has_bytes(part.second) &&
             std::ranges::count(current_->order.copysets_of(heartbeat->member), stores) > 0;
    });
  });
  return working;
}

/// A writer is evicted only if its stores have been seen to work while it was stuck. Even so, if most of all the
/// workers are stuck, spares included, or if only other stores have taken a part, the fault may be the stores'. The
/// next attempt then sends all to those that have taken one, which settles the matter.
void Checkpoints::blame(Instant now, Roster stuck) {
  if (stuck.empty()) return;
  std::vector<Copyset> working = working_copysets();
  const auto took_probe = [&](const Member& worker) {
    return std::ranges::all_of(current_->order.copysets_of(worker),
                               [&](const Copyset& stores) { return current_->probe.value().clears(now, stores); });
  };
  const auto took_part = [&](const Member& worker) {
    return std::ranges::all_of(current_->order.copysets_of(worker),
                               [&](const Copyset& stores) { return std::ranges::count(working, stores) > 0; });
  };
  const bool are_few = 2 * stuck.size() <= context_.detector.workers().size();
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

std::string Checkpoints::problem(Instant now) const {
  if (!blame_.empty()) return blame_;
  if (!context_.copy_counts.obstacle().empty()) return context_.copy_counts.obstacle();
  const bool slow = current_ && current_->summary && now - workable_at_ > current_->order.spread + kSlow;
  return slow || stores_have_failed_ ? "the last checkpoint is not reaching the stores" : "";
}

bool Checkpoints::is_far_behind(Instant now) const {
  const Duration every = context_.options.checkpoint_every;
  const Duration age = std::min(publisher_.age_after(now, context_.state().saved_tick()), now - began_at_);
  return every > Duration{} && age > 2 * every + kReportSlowSavingAfter;
}

void Checkpoints::describe(Instant now, Status& status) const {
  using enum Status::Saving;
  status.saved_age_s = u32(publisher_.age_after(now, context_.metadata().witnessed.saved_tick) / 1s);
  const bool lacks_stores = current_ ? !stores_keep_up() : !can_form_copyset(context_);
  if (lacks_stores || !problem(now).empty())
    status.saving = stores;
  else if (current_ && (current_->is_hurried || current_->order.spread == Duration{}))
    status.saving = urgent;
  else if (count_writers(&WorkerHeartbeat::upload_lags) > 0)
    status.saving = links;
  else if (count_writers(&WorkerHeartbeat::upload_yields) > 0)
    status.saving = ticks;
}

std::string Checkpoints::describe_wait() const {
  if (!current_) return {};
  for (const WorkerId writer : current_->order.writers) {
    if (!awaits(writer)) continue;
    return fmt::format("the run is waiting for worker {} to send its part of tick {} to the stores", raw(writer),
                       current_->order.tick);
  }
  return {};
}

/// PathWaits evicts a slow writer only if other parts show that its stores work. Without that evidence nobody is
/// blamed, and the partner is tried once.
std::optional<WorkerId> Checkpoints::find_slow_writer(Instant now) const {
  const std::vector<WorkerId>& writers = current_->order.writers;
  if (arrears(now) < kLongArrears || age(now) < kLongArrears || current_->parts.size() + 1 != writers.size()) return {};
  const WorkerId id = *std::ranges::find_if(writers, [&](WorkerId one) { return awaits(one); });
  const WorkerHeartbeat* heartbeat = heartbeat_of(id);
  if (heartbeat == nullptr || !heartbeat->upload_lags || current_->probe || !stores_keep_up()) return {};
  const Member& writer = heartbeat->member;
  if (!context_.is_needed(writer) || !context_.has_sound_partner(writer) || stores_are_proven(now, writer)) return {};
  const Member& partner = *context_.schedule().replicas_with(id)->partner_of(id);
  if (partner.machine == writer.machine || slow_writers_.contains(id) || slow_writers_.contains(partner.id)) return {};
  return id;
}

std::vector<SyncedCopy> Checkpoints::counted() const {
  std::vector<SyncedCopy> copies;
  for (const auto& [writer, part] : current_->parts) std::ranges::copy(part.synced, std::back_inserter(copies));
  return copies;
}

std::string_view Checkpoints::hopeless(Instant now) const {
  for (const Copyset& stores : current_->order.copysets) {
    if (!has_quorum(context_, stores)) return kQuorumLost;
  }
  if (is_any_void(context_, counted())) return kStoreRestarted;
  if (!current_->summary) return {};
  if (std::ranges::any_of(current_->order.writers, [&](WorkerId writer) { return has_lost_its_part(writer); }))
    return kWriterGone;
  if (current_->probe && current_->probe->is_over(now)) return "a worker gets no answer from its stores";
  if (find_slow_writer(now)) return kWriterSlow;
  const Duration timeout = current_->order.spread + kTimeouts.after(failures_);
  // Another attempt would begin from nothing, so this one may pause for as long as it has worked.
  return now - progressed_at_ > std::max(timeout, progressed_at_ - workable_at_) ? "it is making no progress" : "";
}

Manifest Checkpoints::assemble() const {
  Manifest manifest{.order = current_->order.id,
                    .tick = current_->order.tick,
                    .summary = *current_->summary,
                    .epoch = current_->epoch};
  u64 digest = 0;
  grid::Ledger pending;
  for (const auto& [worker, part] : current_->parts) {
    manifest.chunks.insert(manifest.chunks.end(), part.chunks.begin(), part.chunks.end());
    digest += part.digest;
    pending += part.pending;
  }
  std::ranges::sort(manifest.chunks, {}, &CheckpointChunk::range);
  TileKey covered = 0;
  for (CheckpointChunk& chunk : manifest.chunks) {
    assign_missing_copies(context_, chunk.ref);
    ensure(std::exchange(covered, chunk.range.end) == chunk.range.from, "a checkpoint's chunks overlap or leave a gap");
  }
  ensure(covered == grid::kEndKey, "a checkpoint's chunks do not cover the keys");
  ensure(digest == manifest.summary.digest, "a checkpoint's tiles are not those of its tick");
  ensure(pending == manifest.summary.sent, "a checkpoint's messages are not those sent in its tick");
  return manifest;
}

bool Checkpoints::holds(WorkerId worker, Tick tick) const {
  const WorkerHeartbeat* heartbeat = heartbeat_of(worker);
  return heartbeat != nullptr && heartbeat->whole_tick == tick;
}

bool Checkpoints::holds_back_a_store() const {
  return std::ranges::any_of(current_->order.copysets, [&](const Copyset& stores) {
    return std::ranges::any_of(stores,
                               [&](const StoreLocation& store) { return context_.copy_counts.may_leave(store.id); });
  });
}

bool Checkpoints::workers_need_save() const {
  return std::ranges::any_of(context_.detector.workers(), [&](const auto& worker) {
    const WorkerHeartbeat& heartbeat = worker.second.heartbeat;
    // It may not have heard of the last save yet.
    return heartbeat.needs_save && heartbeat.rebuild_means.log_lacks_through >= context_.state().saved_tick();
  });
}

Duration Checkpoints::interval() const {
  const Duration every = context_.options.checkpoint_every;
  if (every <= kUsualInterval || !context_.options.rebuilds()) return every;
  const auto lacks_messages = [&](const Member& member) {
    const WorkerHeartbeat* heartbeat = context_.current_heartbeat(member);
    return heartbeat != nullptr && heartbeat->whole_tick &&
           heartbeat->rebuild_means.log_lacks_through > context_.state().saved_tick();
  };
  return std::ranges::any_of(*context_.schedule().newest().roster, lacks_messages) ? kUsualInterval : every;
}

bool Checkpoints::is_waited_for() const {
  const auto waits_to_exit = [&](const auto& worker) {
    const WorkerHeartbeat& heartbeat = worker.second.heartbeat;
    return heartbeat.leaving && !context_.is_needed(heartbeat.member) && awaits(worker.first);
  };
  return requested_ > context_.state().saved_tick() || holds_back_a_store() || workers_need_save() ||
         std::ranges::any_of(context_.detector.workers(), waits_to_exit);
}

void Checkpoints::hurry_if_waited_for(Entry& entry) {
  if (!current_ || current_->is_hurried || current_->order.spread == Duration{} || !is_waited_for()) return;
  current_->is_hurried = true;
  CheckpointOrder at_once = current_->order;
  at_once.spread = {};
  entry.schedule.emplace_back(std::move(at_once));
}

void Checkpoints::choose_writers(const Layout& layout, CheckpointOrder& order) const {
  const bool saves_again = order.tick == context_.state().saved_tick();
  const auto drawbacks = [&](const Member* replica) {
    return std::array{saves_again && !holds(replica->id, order.tick), !context_.detector.was_heard_lately(*replica),
                      !publisher_.reports().is_current(*replica),
                      quarantine_.share_of(*replica) < 1 || quarantine_.avoids_stores_of(replica->machine),
                      slow_writers_.contains(replica->id)};
  };
  const auto is_fit = [&](const Member* replica) { return std::ranges::none_of(drawbacks(replica), std::identity{}); };
  const PairFinder finder(order.copysets);
  for (const ReplicaSet& shard : *layout.shards) {
    // Other things being equal, both sides have half of the work, and the replicas take turns.
    const auto rank = [&](const Member* replica) {
      return std::pair(drawbacks(replica), (hash_pair(raw(order.id), raw(shard.shard)) + replica->side) % 2);
    };
    const Member& writer = **std::ranges::min_element(shard.members, {}, rank);
    order.writers.push_back(writer.id);
    // After a failure or a loss of copies, it rests on as few workers as it can.
    if (failures_ > 0 || saves_again || !shard.is_pair() || !std::ranges::all_of(shard.members, is_fit)) continue;
    if (const std::optional<WriterPair> pair = finder.find(writer, *shard.partner_of(writer.id))) {
      order.writers.push_back(pair->second.worker);
      order.pairs.push_back(*pair);
    }
  }
  std::ranges::sort(order.writers);
}

void Checkpoints::order(Instant now, Tick tick, const Layout& next, bool comes_to_rest, Entry& entry) {
  hurry_if_waited_for(entry);
  const Tick saved = context_.state().saved_tick();
  const Duration every = interval();
  if (every < context_.options.checkpoint_every) due_at_ = std::min(due_at_, std::max(now, ordered_at_ + every));
  const bool awaited = comes_to_rest || requested_ > saved || context_.saved_is_in_danger();
  const bool is_in_arrears = now - kLongArrears > owed_at_;
  // Clients are waiting for the first replay after a death, and a checkpoint would slow it. Any further attempt does
  // save on its way, since faults that recur must not keep the run from ever saving. So does a replay that outlasts
  // its delay: only while a checkpoint is under way does PathWaits look for the machine that holds it up.
  const bool spares_replay = context_.metadata().failures.count == 1 && now - kLongestDelayForReplay < next_owed_at();
  const bool is_time = (every > Duration{} && (now >= due_at_ || workers_need_save())) ||
                       is_due_to_be_kept(context_.options, context_.metadata(), tick);
  const bool due = awaited || (is_time && !spares_replay);
  if (!due || current_ || find_change<Manifest>(entry.metadata) != nullptr) return;
  if (tick <= saved) owed_at_ = kNever;
  // The saved tick is saved again if it has lost its copies, and the writers still hold it.
  if (tick < saved || (tick == saved && !context_.saved_is_in_danger())) return;

  // After a failure the saved tick is already older than it should be.
  const bool is_urgent = awaited || failures_ > 0;
  const bool is_routine =
      !is_urgent && !is_in_arrears && !is_due_to_be_kept(context_.options, context_.metadata(), tick);
  // A new order would leave the last copies to the stores' repairs, which cost as many bytes and yield to no tick.
  const Instant reached_at = now + publisher_.interval() * std::max<Tick>(tick - publisher_.tick(), 0);
  const bool may_wait = is_routine && !workers_need_save();
  if (may_wait && (is_yielding() || (ticks_are_slow() && waits_for_newer_tick(now, reached_at)))) return;
  const Instant since = is_routine ? put_off_since_.value_or(kNever) : kNever;
  // An order that is in arrears has done its waiting. It does not press, which would make a late run later.
  const Duration waited =
      std::min(is_in_arrears ? Duration::max() : reached_at - std::min(since, reached_at), longest_wait_of(every));
  CheckpointOrder order{.id = successor(context_.state().position().index),
                        .tick = tick,
                        .copysets = flapping_.leave_out_of(context_, choose_copysets(context_, failures_)),
                        .spread = is_urgent ? Duration{} : spread_of(every) - waited};
  choose_writers(next, order);
  if (tick == saved && !std::ranges::all_of(order.writers, [&](WorkerId writer) { return holds(writer, tick); }))
    return;
  if (order.copysets.empty()) return;
  if (!begin(now, std::move(order))) return;
  due_at_ -= std::min(waited, now - std::min(since, now));
  entry.schedule.emplace_back(current_->order);
}

bool Checkpoints::ticks_are_slow() const {
  const Duration period = context_.options.period;
  return period > Duration{} && publisher_.interval() > period * 3 / 2;
}

/// Ticks that are far too slow leave an upload only its floor. So the order spends most of its spread here instead, and
/// the save is of a newer tick.
bool Checkpoints::waits_for_newer_tick(Instant now, Instant reached_at) {
  if (!put_off_since_) put_off_since_ = now;
  return reached_at < due_at_ + longest_wait_of(context_.options.checkpoint_every);
}

bool Checkpoints::begin(Instant now, CheckpointOrder order) {
  const bool is_trial = !trial_.empty() && std::ranges::includes(stores_in(order.copysets), stores_in(trial_));
  if (is_trial) order.copysets = trial_;
  const bool has_room = deal_by_room(context_, order, [&](u32 more) {
    return is_trial ? std::vector<Copyset>{}
                    : flapping_.leave_out_of(context_, choose_copysets(context_, failures_ + more));
  });
  if (!has_room && now < wrote_manifest_at_ + kWaitForRoom) return false;
  trial_.clear();
  const Tick tick = order.tick;
  current_ = UnderWay{.order = std::move(order), .is_trial = is_trial};
  for (const auto& [id, heard] : context_.detector.stores()) current_->taken_before[id] = heard.heartbeat.taken_bytes;
  observe_saved_tick();
  if (!current_->summary && publisher_.tick() == tick)
    observe(
        {.tick = tick, .epoch = context_.schedule().layout_at(tick).epoch, .summary = publisher_.reports().summary()});
  put_off_since_.reset();
  ordered_at_ = workable_at_ = progressed_at_ = now;
  due_at_ = now + context_.options.checkpoint_every;
  owed_at_ = std::min(owed_at_, now + current_->order.spread);
  return true;
}

}  // namespace tickgrid::protocol
