#include "protocol/worker/checkpoint_writer.hpp"

#include <fmt/format.h>

#include "protocol/timing/storage.hpp"
#include "protocol/worker/packed_chunk.hpp"

namespace tickgrid::protocol {
namespace {

/// Less than this crowds nobody, and leaves sooner in proportion.
constexpr u64 kLeastSpreadBytes = 32 * MiB;
constexpr std::size_t kFewChunks = 16;
constexpr u64 kLeastSliceBytes = 32 * KiB;
/// An unpaced run has no schedule to keep, so a part presses once it is this far behind its pace. Any sooner, it would
/// put megabytes before the frames of a machine whose host has only paused it, and which could not take them anyway.
constexpr Duration kUnpacedPatience = 4s;
constexpr u64 kUnpacedWindowBytes = 512 * KiB;
/// A machine that is still evicted after this long has nowhere to hand its tiles to.
constexpr Duration kLongestHandOver = 40s;
/// The last copy of a part that is spread evenly begins just before the spread is over.
constexpr Duration kSpreadOverrun = 250ms;
/// A queue delays each tick by its length, so this many ticks could use up the spare reserve.
constexpr int kTicksToSpendReserve = 4;
/// Queries wait in the same queue.
constexpr Duration kLongestAffordedQueue = 40ms;

struct ChunkCount {
  std::size_t chunks = 0;
};

Job pack_job(const std::shared_ptr<grid::Snapshot>& snapshot, std::size_t first, std::size_t most_chunks,
             const MemoryBudget& budget, grid::Snapshot::Form form) {
  const auto count = [=](const JobThread& thread) {
    thread.emit(ChunkCount{snapshot->chunk_count()});
    return std::min<std::size_t>(snapshot->chunk_count() - first, most_chunks);
  };
  const auto pack = [=](const JobThread& thread, std::size_t task) {
    thread.emit(pack_chunk(*snapshot, u32(first + task), budget, form));
  };
  return {"pack_chunks", {{count, pack}}};
}

}  // namespace

void CheckpointWriter::begin_if_ordered(Instant now, grid::Shard& shard, Tick tick, const Ranges& ranges) {
  const std::optional<CheckpointOrder>& ordered = context_.schedule.checkpoint();
  if (!ordered || ordered->tick != tick || ordered->id == part_.order) return;
  const CheckpointOrder& order = *ordered;
  if (!std::ranges::binary_search(order.writers, context_.id())) return;
  effects_.debug("snapshot_begun", fmt::format("tick {}", order.tick));
  had_room_ = stored_ && !uploading() && !was_late_;
  abandon();
  shared_ = SharedPart::find(order, context_.id(), shard, ranges);
  targets_.clear();
  for (const Portion& portion : order.portions_of(context_.options.self))
    targets_.push_back({order.copysets.at(portion.copyset), portion.slices});
  snapshot_ = shard.snapshot(shared_ ? shared_->ranges : ranges, chunk_bytes(shard));
  snapshot_tick_ = tick;
  part_ = {.order = order.id, .worker = context_.id()};
  spread_ = order.spread;
  spread_until_ = now + spread_;
  pack_more();
}

/// A part that is dealt out has no chunk larger than a slice.
u64 CheckpointWriter::chunk_bytes(const grid::Shard& shard) const {
  if (targets_.size() == 1) return budget_.chunk_bytes();
  u64 slices = 0;
  for (const Target& target : targets_) slices += target.slices;
  const u64 bytes = shard.tiles().stored_bytes() + shard.inbox().bytes();
  return std::clamp(bytes / slices, kLeastSliceBytes, budget_.chunk_bytes());
}

std::size_t CheckpointWriter::deal(u64 bytes) {
  const auto target = std::ranges::min_element(
      targets_, {}, [&](const Target& one) { return double(2 * one.given_bytes + bytes) / one.slices; });
  target->given_bytes += bytes;
  return target - targets_.begin();
}

void CheckpointWriter::abandon() {
  job_.cancel();
  uploader_.cancel_all();
  snapshot_.reset();
  part_ = {};
  packed_count_ = 0;
  queued_.clear();
  next_release_.reset();
  pace_.reset();
  floor_.reset();
  part_bytes_ = released_bytes_ = 0;
  spread_until_ = kNever;
  stored_ = stuck_ = yields_ = lags_ = was_late_ = presses_ = packs_at_once_ = false;
  pressure_ = {};
  unanswered_since_.reset();
  failing_stores_.clear();
}

/// As a rule a job packs one chunk on each thread, so that a step which is queued behind it waits only a millisecond or
/// two. But each job ends with its slowest thread, and on a shared host many of those add up to a late tick.
void CheckpointWriter::pack_more() {
  using enum grid::Snapshot::Form;
  const bool at_once = packs_at_once_ && chunk_count_ > kFewChunks;
  job_.start(pack_job(snapshot_, packed_count_, at_once ? chunk_count_ : context_.threads(), budget_,
                      shared_ ? canonical : as_held));
}

void CheckpointWriter::handle(JobOutput& output) {
  if (const auto* count = job_.output<ChunkCount>(output)) chunk_count_ = count->chunks;
  auto* packed = job_.output<PackedChunk>(output);
  if (packed == nullptr) return;
  ++packed_count_;
  const bool is_own = !shared_ || shared_->is_own(packed->listing.range);
  ChunkRef& ref = packed->listing.ref;
  ref.name = {ChunkName::Kind::checkpoint, part_.order, is_own ? context_.id() : shared_->partner, ref.name.part};
  if (ref.size > 0) {
    const std::size_t target = deal(ref.size);
    for (const StoreLocation& store : targets_[target].stores) ref.stores.push_back(store.id);
    queued_.push_back({ref, packed->bytes, target});
  }
  if (!is_own) return;
  part_.chunks.push_back(std::move(packed->listing));
  part_.digest += packed->digest;
  part_.pending += packed->pending;
}

void CheckpointWriter::handle(const JobDone& done) {
  if (!job_.ends(done)) return;
  if (packed_count_ < chunk_count_) return pack_more();
  snapshot_.reset();
}

Duration CheckpointWriter::spare_reserve() const {
  return context_.paced && context_.lead > 0s ? std::max(reserve_ - context_.lead * 3 / 4, 0ns) : 0s;
}

Instant CheckpointWriter::release_chunks(Instant now) {
  // On a link that is too slow for the spread, the last copies would only take it from the first ones and the ticks.
  // Those of a shared part only stand by, and must not overtake the others.
  const bool hurry = hurries();
  if (hurry) uploader_.hurry();
  if (snapshot_ || queued_.empty()) return kNever;
  const auto time_for = [&](const Queued& chunk) {
    return Duration(i64(double(chunk.ref.size) * release_ns_per_byte_));
  };
  if (!next_release_) {
    // A large chunk that began last would crawl on alone, with only one connection's share of a crowded link.
    if (hurry) std::ranges::stable_sort(queued_, std::greater{}, [](const Queued& chunk) { return chunk.ref.size; });
    u64 bytes = 0;
    for (const Queued& chunk : queued_) {
      bytes += chunk.ref.size;
      // The floor is for the links, which the partner's half does not cross.
      if (chunk.ref.name.worker == context_.id()) part_bytes_ += chunk.ref.size;
    }
    const auto spread_bytes = double(std::max(bytes, kLeastSpreadBytes));
    release_ns_per_byte_ = double(spread_.count()) / 2 / spread_bytes;
    last_copies_after_ = Duration(i64(double(bytes) * release_ns_per_byte_));
    // A shared part sends no last copies, and so needs only the first half of its spread.
    pace_.emplace(spread_until_ - spread_, shared_ ? spread_ / 2 : spread_, double(bytes) / spread_bytes,
                  context_.paced);
    floor_.emplace(std::max(now, spread_until_), double(bytes) / spread_bytes);
    // Workers take turns, rather than all sending their first chunk at once.
    next_release_ = now + time_for(queued_.front()) * i64(hash_pair(raw(context_.id()), 0) % 16) / 16;
  }
  for (; !queued_.empty() && (hurry || now >= *next_release_); queued_.pop_front()) {
    upload(queued_.front(), hurry ? now : *next_release_ + last_copies_after_);
    *next_release_ += time_for(queued_.front());
    if (queued_.front().ref.name.worker == context_.id()) released_bytes_ += queued_.front().ref.size;
  }
  return queued_.empty() ? kNever : *next_release_;
}

void CheckpointWriter::upload(const Queued& chunk, Instant last_copy_at) {
  if (shared_ && chunk.ref.name.worker == shared_->partner)
    uploader_.add_last_copy(chunk.ref, chunk.bytes, shared_->own_store);
  else
    uploader_.add(chunk.ref, chunk.bytes, targets_[chunk.target].stores, last_copy_at,
                  shared_ ? &shared_->partner_store : nullptr);
}

void CheckpointWriter::list_shared_copies() {
  if (!shared_) return;
  for (CheckpointChunk& chunk : part_.chunks) {
    if (chunk.ref.size == 0) continue;
    chunk.ref.stores = uploader_.quorum_of(chunk.ref.name);
    chunk.ref.stores.push_back(shared_->partner_store.id);
    std::ranges::sort(chunk.ref.stores);
  }
}

void CheckpointWriter::handle(Instant now, const ChunkAck& ack) {
  uploader_.handle(now, ack);
  // A store that cannot write answers for ever, and brings no chunk nearer to its quorum.
  // One that has only given up on a chunk whose parts were long in coming has received none of it, and one that
  // drops a chunk of an earlier checkpoint is only pruning.
  const bool has_failed = ack.state == ChunkAck::State::failed;
  if (has_failed && ack.received > 0 && ack.name.entry == part_.order) failing_stores_.insert(ack.store);
  if (ack.state == ChunkAck::State::synced) failing_stores_.erase(ack.store);
  if (!has_failed && !failing_stores_.contains(ack.store)) unanswered_since_.reset();
}

Instant CheckpointWriter::advance(Instant now, bool have_time) {
  if (part_.order == LogIndex{}) return kNever;
  const std::optional<CheckpointOrder>& order = context_.schedule.checkpoint();
  if (!stored_ && (!order || order->id != part_.order)) abandon();
  // The leader gives an order again, without its spread, once somebody is waiting for it.
  if (order && order->id == part_.order && order->spread < spread_) {
    spread_ = order->spread;
    spread_until_ = std::min(spread_until_, now + spread_);
  }
  const Instant next_release = release_chunks(now);
  set_windows(now);
  const bool may_send = now >= sends_at(have_time);
  if (may_send && !unanswered_since_ && !uploader_.all_durable()) unanswered_since_ = now;
  stuck_ = unanswered_since_ && now - *unanswered_since_ > kStoresUnreachableAfter;
  if (!stored_ && part_.order != LogIndex{} && !snapshot_ && queued_.empty() && uploader_.all_durable()) {
    stored_ = true;
    part_.synced = uploader_.counted();
    list_shared_copies();
    effects_.debug("part_stored", fmt::format("{} chunks", part_.chunks.size()));
    resend();
  }
  return std::min(next_release, send(now, have_time));
}

Instant CheckpointWriter::insists_at() const {
  if (!floor_) return kNever;
  if (presses_ || is_awaited()) return Instant::min();
  return makes_way_ ? kNever : std::min(pace_->due_at(), floor_->resumes_at());
}

Instant CheckpointWriter::sends_at(bool have_time) const {
  const Instant rested_at = pace_ && trickles() ? pace_->rests_until() : Instant::min();
  return std::max(have_time ? Instant::min() : insists_at(), rested_at);
}

Instant CheckpointWriter::send(Instant now, bool have_time) {
  if (!floor_ || !uploading()) return uploader_.advance(now, true, effects_);
  uploader_.trickle(trickles());
  for (;;) {
    const Instant begins = sends_at(have_time);
    const bool is_behind = now >= pace_->due_at() && !makes_way_;
    uploader_.use_proven_windows(is_behind);
    const Instant next = uploader_.advance(now, now < begins, effects_);

    const u64 sent_bytes = uploader_.take_sent_bytes();
    if (is_behind || floor_->least_window_bytes(now) > 0 || pressure_ > 0s) pressing_bytes_ += sent_bytes;
    const double released = double(released_bytes_ + 1) / double(part_bytes_ + 1);
    const auto all_bytes = u64(double(uploader_.remote_bytes()) / released);
    pace_->count(now, sent_bytes, all_bytes, have_time);
    floor_->count(now, sent_bytes, all_bytes);
    if (sent_bytes == 0) return now < begins && uploading() ? std::min(next, begins) : next;
  }
}

void CheckpointWriter::set_windows(Instant now) {
  const Instant before = std::exchange(advanced_at_, now);
  if (!floor_) return;
  const bool is_late = now > spread_until_;
  lags_ = is_late && uploading() && now > floor_->lags_at();
  yields_ = is_late && uploading() && !lags_;
  was_late_ |= now - kSpreadOverrun > spread_until_ && uploading();
  // The stores can fetch the last copies from each other, or leave out a store, and so go round a slow link.
  const auto is_slow = [&](const auto& process) { return context_.has_slow_link(process.machine); };
  const auto has_slow_store = [&](const Target& target) { return std::ranges::any_of(target.stores, is_slow); };
  const bool has_slow_way = is_slow(context_.options.self) || std::ranges::any_of(targets_, has_slow_store);
  uploader_.keep_last_copies_until(has_slow_way ? Instant::min() : floor_->lags_at());

  // A machine that is being emptied for its slow link needs that for the moves. The order will be given again.
  makes_way_ = is_slow(context_.options.self) && now - kLongestHandOver < spread_until_;
  const bool is_starved = !context_.paced && (lags_ || now - kUnpacedPatience > pace_->due_at());
  presses_ = (spread_ == Duration{} || is_awaited() || is_starved) && !stored_ && !makes_way_;
  // A part that has most of the link already would gain little by making the ticks late.
  const bool rises = is_crowded_ || !context_.paced || is_awaited();
  pressure_ = presses_ ? std::max(pressure_ + (rises ? now - before : before - now), 0ns) : 0s;
  uploader_.set_overdue(pressure_);
  uploader_.afford_queue(std::min(spare_reserve() / kTicksToSpendReserve, kLongestAffordedQueue));

  u64 window_bytes = makes_way_ ? 0 : floor_->least_window_bytes(now);
  // The ticks of an unpaced run keep the link's queue long for ever, and the windows would shut. They are kept open in
  // proportion to the threads, as the bytes to be saved and those of the ticks are.
  if (is_starved || (!context_.paced && hurries()))
    window_bytes = std::max(window_bytes, kUnpacedWindowBytes * context_.threads());
  uploader_.keep_windows_open(window_bytes);
}

void CheckpointWriter::resend() {
  const auto urgency = spread_ == Duration{} ? Uplink::Urgency::at_once : Uplink::Urgency::with_heartbeats;
  if (stored_) context_.uplink.send(context_.leader, part_, urgency, effects_);
}

void CheckpointWriter::describe(WorkerHeartbeat& heartbeat) const {
  heartbeat.uploading = uploading();
  heartbeat.latest_order = part_.order;
  heartbeat.part_stored = stored_;
  heartbeat.stored_chunks = uploader_.durable_chunks();
  heartbeat.arrived_bytes = uploader_.arrived_bytes();
  heartbeat.stuck_order = stuck_order();
  heartbeat.upload_yields = yields_;
  heartbeat.upload_lags = lags_;
}

}  // namespace tickgrid::protocol
