#include "protocol/worker/saver.hpp"

#include <fmt/format.h>

#include "grid/sparse.hpp"
#include "protocol/worker/weighing.hpp"

namespace tickgrid {
namespace {

constexpr u64 kChunkBytes = 4 * MiB;
/// Less than this crowds nobody, and leaves sooner in proportion.
constexpr u64 kLeastSpreadBytes = 32 * MiB;
constexpr std::size_t kPiecesPerChunk = 4;
constexpr Duration kLongestSilence = 5s;
constexpr Duration kImpatientAfter = 1s;

/// One copy then costs no network, and a reload is likely to find it at home.
const Copyset& nearest(const std::vector<Copyset>& copysets, const Member& self) {
  const auto home = std::ranges::find_if(copysets, [&](const Copyset& stores) {
    return std::ranges::count(stores, self.machine, &StoreLocation::machine) > 0;
  });
  return home != copysets.end() ? *home : copysets.at(raw(self.id) % copysets.size());
}

}  // namespace

bool Saver::copy_some(Shard& shard, const Room& room, Tick tick, const Ranges& ranges) {
  const std::optional<CheckpointOrder>& order = context_.schedule.checkpoint();
  if (order && order->tick == tick && order->id != part_.order) start(*order, ranges);
  if (left_.empty()) return false;

  const Snapshot snapshot = shard.snapshot(left_.back(), kChunkBytes);
  left_.back().from = snapshot.range.end;
  if (left_.back().empty()) left_.pop_back();

  const Bytes bytes = make_sparse(snapshot.parcels);
  ChunkRef ref{.name = {ChunkName::Kind::checkpoint, part_.order, context_.id(), u32(part_.chunks.size())},
               .size = bytes.size(),
               .hash = hash_bytes(bytes.span())};
  if (ref.size > 0) {
    for (const StoreLocation& store : copyset_) ref.stores.push_back(store.id);
    queued_.push_back({ref, bytes});
  }
  part_.chunks.push_back({ref, snapshot.range, load_of(shard, room, {&snapshot.range, 1}, kPiecesPerChunk)});
  part_.digest += snapshot.digest;
  part_.pending += snapshot.pending;
  return true;
}

void Saver::start(const CheckpointOrder& order, const Ranges& ranges) {
  effects_.debug("snapshot_begun", fmt::format("tick {}", order.tick));
  uploader_.cancel_all();
  part_ = {.order = order.id, .worker = context_.id()};
  copyset_ = nearest(order.copysets, context_.options.self);
  left_.assign(ranges.rbegin(), ranges.rend());
  queued_.clear();
  spread_ = order.spread;
  next_release_.reset();
  stored_ = stuck_ = false;
  unanswered_since_.reset();
}

Instant Saver::release_chunks(Instant now) {
  if (!left_.empty() || queued_.empty()) return kNever;
  const auto time_for = [&](const Queued& chunk) {
    return Duration(i64(double(chunk.ref.size) * release_ns_per_byte_));
  };
  if (!next_release_) {
    u64 bytes = 0;
    for (const Queued& chunk : queued_) bytes += chunk.ref.size;
    release_ns_per_byte_ = double(spread_.count()) / double(std::max(bytes, kLeastSpreadBytes));
    // Workers take turns, rather than all sending their first chunk at once.
    next_release_ = now + time_for(queued_.front()) * i64(hash_pair(raw(context_.id()), 0) % 16) / 16;
  }
  // A checkpoint that the workers have come to rest behind is being waited for.
  const bool hurry = context_.schedule.recorded() + 1 == context_.schedule.horizon();
  for (; !queued_.empty() && (hurry || now >= *next_release_); queued_.pop_front()) {
    uploader_.add(queued_.front().ref, queued_.front().bytes, copyset_);
    *next_release_ += time_for(queued_.front());
  }
  return queued_.empty() ? kNever : *next_release_;
}

void Saver::handle(Instant now, const ChunkAck& ack) {
  uploader_.handle(now, ack);
  unanswered_since_.reset();
}

Instant Saver::advance(Instant now, bool yield) {
  const Instant next_release = release_chunks(now);
  late_ = next_release_ && now > *next_release_;
  const Metronome& metronome = context_.metronome;
  const bool catching_up = metronome.running() && now > metronome.due(context_.schedule.horizon());
  uploader_.insist((!context_.paced || catching_up) && (late_ || uploader_.unsent_chunks() > 2));
  if (!unanswered_since_ && !uploader_.all_count()) unanswered_since_ = now;
  impatient_ = unanswered_since_ && now - *unanswered_since_ > kImpatientAfter;
  stuck_ = unanswered_since_ && now - *unanswered_since_ > kLongestSilence;
  if (!stored_ && part_.order != LogIndex{} && left_.empty() && queued_.empty() && uploader_.all_count()) {
    stored_ = true;
    effects_.debug("part_stored", fmt::format("{} chunks", part_.chunks.size()));
    resend();
  }
  return std::min(next_release, uploader_.advance(now, yield, effects_));
}

void Saver::resend() {
  if (stored_) effects_.send(context_.leader, Lane::control, part_);
}

}  // namespace tickgrid
