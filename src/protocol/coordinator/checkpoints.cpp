#include "protocol/coordinator/checkpoints.hpp"

#include <fmt/format.h>

#include "base/hash.hpp"
#include "protocol/coordinator/copysets.hpp"

namespace tickgrid::protocol {
namespace {

constexpr std::string_view kQuorumLost = "a copyset has lost its quorum";
constexpr std::string_view kWriterGone = "a worker is gone with its part";
constexpr u32 kMostDoublings = 6;

bool has_bytes(const PartStored& part) {
  return std::ranges::any_of(part.chunks, [](const CheckpointChunk& chunk) { return chunk.ref.size > 0; });
}

}  // namespace

Checkpoints::Checkpoints(const LeaderContext& context, Quarantine& quarantine, const Publisher& publisher, Instant now)
    : context_(context),
      quarantine_(quarantine),
      publisher_(publisher),
      ordered_at_(now),
      progressed_at_(now),
      due_at_(now) {
  const std::optional<CheckpointOrder>& order = context.schedule().checkpoint();
  if (!order || order->tick <= context.state().saved_tick()) return;
  current_ = UnderWay{*order};
  for (const StoredLog::Link& link : context.log.links_after(order->id)) {
    const Records* logged = find_change<Records>(link.entry.metadata);
    if (logged != nullptr) std::ranges::for_each(logged->records, [&](const TickRecord& one) { observe(one); });
  }
  // The tick's summary cannot be found: it was recorded before the checkpoint was ordered, or its record has been
  // archived.
  if (!current_->summary && order->tick <= context.schedule().recorded()) current_.reset();
}

void Checkpoints::restart(Instant now) {
  saved_at_ = now;
  current_.reset();
  blame_.clear();
  // After a rollback the saved tick is old already, but the run first needs some time to catch up.
  const Duration every = context_.options.checkpoint_every;
  due_at_ = now + (context_.schedule().generation() == Generation{1} ? every : every / 2);
}

void Checkpoints::observe(const TickRecord& record) {
  if (!current_ || current_->order.tick != record.tick) return;
  current_->summary = record.summary;
  current_->epoch = record.epoch;
}

void Checkpoints::add(PartStored part) {
  if (!current_ || part.order != current_->order.id) return;
  if (has_bytes(part)) quarantine_.note_saved(part.worker);
  current_->parts[part.worker] = std::move(part);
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
  if (heartbeat.phase == WorkerHeartbeat::Phase::idle && !context_.is_needed(heartbeat.member)) {
    // It has left the roster. An evicted machine's upload would take longer than a new checkpoint without it.
    return heartbeat.latest_order != current_->order.id || quarantine_.is_evicted(heartbeat.member);
  }
  // The writer may have been dropped, and have joined again.
  return heartbeat_of(writer) != nullptr && heartbeat.latest_order != current_->order.id &&
         heartbeat.activity.stepped > current_->order.tick;
}

void Checkpoints::save(Instant now, Entry& entry) {
  if (!current_) return;
  note_progress(now);
  if (current_->summary && current_->parts.size() == current_->order.writers.size()) {
    if (!context_.saved_is_witnessed() || publisher_.recorded() < current_->order.tick) return;
    entry.metadata.emplace_back(assemble());
    context_.effects.debug("saving", fmt::format("tick {}, after {:.0f} ms", current_->order.tick, in_ms(age(now))));
    current_.reset();
    saved_at_ = ordered_at_;
    failures_ = 0;
    stores_have_failed_ = false;
    blame_.clear();
  } else if (const std::string_view why = hopeless(now); !why.empty()) {
    context_.effects.warn("checkpoint_abandoned", fmt::format("tick {}: {}", current_->order.tick, why));
    // A writer whose stores are gone is stuck through no fault of its own.
    if (why != kQuorumLost) blame(now, stuck_writers());
    due_at_ = now;
    current_.reset();
    ++failures_;
    stores_have_failed_ |= why != kWriterGone;
  }
}

void Checkpoints::note_progress(Instant now) {
  u64 stored_chunks = 0;
  for (const WorkerId writer : current_->order.writers) {
    const WorkerHeartbeat* heartbeat = heartbeat_of(writer);
    if (heartbeat != nullptr && heartbeat->latest_order == current_->order.id)
      stored_chunks += heartbeat->stored_chunks;
  }
  if (stored_chunks <= current_->stored_chunks) return;
  current_->stored_chunks = stored_chunks;
  progressed_at_ = now;
}

Roster Checkpoints::stuck_writers() const {
  Roster stuck;
  for (const WorkerId writer : current_->order.writers) {
    if (!awaits(writer)) continue;
    const WorkerHeartbeat* heartbeat = heartbeat_of(writer);
    if (heartbeat == nullptr || heartbeat->stuck_order != current_->order.id) return {};
    stuck.push_back(heartbeat->member);
  }
  return stuck;
}

void Checkpoints::blame(Instant now, const Roster& stuck) {
  if (stuck.empty()) return;
  blame_ = fmt::format("nothing is being saved: worker {} cannot reach the stores", raw(stuck.front().id));
  // If most of all the workers cannot, spares included, the fault is more likely the stores'.
  if (2 * stuck.size() > context_.detector.workers().size()) return;
  for (const Member& worker : stuck) quarantine_.add_unable_to_save(now, worker);
}

std::string Checkpoints::problem() const {
  if (!blame_.empty()) return blame_;
  return stores_have_failed_ ? "the last checkpoint is not reaching the stores" : "";
}

bool Checkpoints::is_far_behind(Instant now) const {
  // A new leader has not seen the older ticks being published.
  const Duration by_ticks = context_.options.period * (publisher_.tick() - context_.state().saved_tick());
  const Duration every = context_.options.checkpoint_every;
  return every > Duration{} && std::max(now - saved_at_, by_ticks) > 2 * every + kReportSlowSavingAfter;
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

std::string_view Checkpoints::hopeless(Instant now) const {
  for (const Copyset& stores : current_->order.copysets) {
    if (!has_quorum(context_, stores)) return kQuorumLost;
  }
  if (!current_->summary) return {};
  if (std::ranges::any_of(current_->order.writers, [&](WorkerId writer) { return has_lost_its_part(writer); }))
    return kWriterGone;
  if (!stuck_writers().empty()) return "a worker cannot reach its stores";
  const Duration timeout = current_->order.spread + kCheckpointTimeout * (1 << std::min(failures_, kMostDoublings));
  return now - progressed_at_ > timeout ? "it is making no progress" : "";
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

WorkerId Checkpoints::choose_writer(const ReplicaSet& shard, LogIndex order) const {
  const auto drawbacks = [&](const Member* replica) {
    // Other things being equal, both sides have half of the work, and the replicas take turns.
    return std::tuple(!context_.detector.was_heard_lately(*replica), !publisher_.reports().is_current(*replica),
                      quarantine_.share_of(*replica) < 1 || quarantine_.avoids_stores_of(replica->machine),
                      (hash_pair(raw(order), raw(shard.shard)) + replica->side) % 2);
  };
  return (*std::ranges::min_element(shard.members, {}, drawbacks))->id;
}

void Checkpoints::order(Instant now, Tick tick, const Layout& next, bool comes_to_rest, Entry& entry) {
  const Tick saved = context_.state().saved_tick();
  if (tick <= saved) saved_at_ = now;
  const Duration every = context_.options.checkpoint_every;
  const bool awaited = comes_to_rest || requested_ > saved;
  // Clients are waiting for the first replay after a death, and a checkpoint would slow it. Any further attempt does
  // save on its way, since faults that recur must not keep the run from ever saving.
  const bool is_first_replay = context_.metadata().failures.count == 1;
  const bool due = awaited || (every > Duration{} && now >= due_at_ && !is_first_replay);
  if (!due || current_ || tick <= saved || find_change<Manifest>(entry.metadata) != nullptr) return;
  std::vector<Copyset> copysets = choose_copysets(context_, failures_);
  if (copysets.empty()) return;

  // After a failure the saved tick is already older than it should be.
  const bool is_urgent = awaited || failures_ > 0;
  current_ = UnderWay{{successor(context_.state().position().index), tick, std::move(copysets),
                       is_urgent ? Duration{} : every * 3 / 4}};
  std::vector<WorkerId>& writers = current_->order.writers;
  for (const ReplicaSet& shard : *next.shards) writers.push_back(choose_writer(shard, current_->order.id));
  std::ranges::sort(writers);
  if (publisher_.tick() == tick)
    observe(
        {.tick = tick, .epoch = context_.schedule().layout_at(tick).epoch, .summary = publisher_.reports().summary()});
  ordered_at_ = progressed_at_ = now;
  due_at_ = now + every;
  entry.schedule.emplace_back(current_->order);
}

}  // namespace tickgrid::protocol
