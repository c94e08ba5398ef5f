#include "protocol/coordinator/durability/founder.hpp"

#include <fmt/format.h>

#include "protocol/coordinator/durability/retention.hpp"

namespace tickgrid::protocol {
namespace {

constexpr u64 kEnoughBatchBytes = 64 * MiB;
constexpr Duration kReadAgainAfter = 1s;

}  // namespace

std::span<const CheckpointChunk> Founder::remaining() const {
  const std::optional<Manifest>& checkpoint = context_.options.beginning->checkpoint;
  return checkpoint ? std::span(checkpoint->chunks).subspan(stored_.size()) : std::span<const CheckpointChunk>{};
}

void Founder::handle(Instant now, const ChunkAck& ack) {
  const u64 before = uploader_.arrived_bytes() + uploader_.durable_chunks();
  uploader_.handle(now, ack);
  if (uploader_.arrived_bytes() + uploader_.durable_chunks() > before) progressed_at_ = now;
}

Instant Founder::advance(Instant now) {
  if (!context_.awaits_founding()) return uploader_.advance(now, false, context_.effects);
  if (is_any_void(context_, counted_) || is_any_void(context_, uploader_.counted())) {
    std::ranges::copy(uploader_.counted(), std::back_inserter(counted_));
    flapping_.note_failure(context_, counted_);
    stored_.clear();
    counted_.clear();
    uploading_.clear();
    uploader_.cancel_all();
    reading_.cancel();
  }
  if (uploader_.all_durable()) {
    std::ranges::move(std::exchange(uploading_, {}), std::back_inserter(stored_));
  } else if (now - progressed_at_ > kArchiveTimeout) {
    // The batch is begun again, perhaps with other stores.
    ++failures_;
    flapping_ = {};
    std::ranges::copy(uploader_.counted(), std::back_inserter(counted_));
    uploading_.clear();
    uploader_.cancel_all();
  }
  if (uploading_.empty() && !remaining().empty() && !reading_.running() && now >= read_at_ &&
      can_form_copyset(context_))
    read_batch();
  return uploader_.advance(now, false, context_.effects);
}

void Founder::read_batch() {
  std::vector<ChunkRef> refs;
  for (u64 bytes = 0; const CheckpointChunk& chunk : remaining()) {
    bytes += refs.emplace_back(chunk.ref).size;
    if (bytes >= kEnoughBatchBytes) break;
  }
  reading_.start(serial_job("read_snapshot", [refs = std::move(refs), read = context_.options.read_first_chunk] {
    Batch batch;
    try {
      for (const ChunkRef& ref : refs) batch.chunks.push_back(ref.size > 0 ? read(ref) : Bytes{});
    } catch (const std::runtime_error& error) {
      batch.error = error.what();
    }
    return batch;
  }));
}

void Founder::handle(Instant now, JobOutput& output) {
  Batch* batch = reading_.output<Batch>(output);
  if (batch == nullptr) return;
  if (batch->error != std::exchange(error_, batch->error) && !error_.empty())
    context_.effects.error("snapshot_unreadable", error_);
  const std::vector<Copyset> copysets = flapping_.leave_out_of(context_, choose_copysets(context_, failures_));
  if (!error_.empty() || copysets.empty()) {
    read_at_ = now + kReadAgainAfter;
    return;
  }
  progressed_at_ = now;
  for (Bytes& bytes : batch->chunks) {
    const auto number = u32(stored_.size() + uploading_.size());
    CheckpointChunk chunk = remaining()[uploading_.size()];
    chunk.ref.name = {.entry = kFoundingOrder, .part = number};
    chunk.ref.stores.clear();
    if (!bytes.empty()) {
      const Copyset& copyset = copysets[number % copysets.size()];
      for (const StoreLocation& store : copyset) chunk.ref.stores.push_back(store.id);
      uploader_.add(chunk.ref, std::move(bytes), copyset);
    }
    uploading_.push_back(std::move(chunk));
  }
}

void Founder::propose(Entry& entry) {
  if (!context_.awaits_founding() || !remaining().empty() || !can_form_copyset(context_)) return;
  if (!context_.options.beginning_error.empty()) return;
  const auto& [founding, checkpoint, is_paused] = *context_.options.beginning;
  entry.metadata.emplace_back(founding);
  // A generation's first tick is sealed as it starts.
  const Tick first_tick = checkpoint ? checkpoint->tick + 1 : 0;
  std::ranges::copy_if(founding.planned_inputs, std::back_inserter(entry.schedule),
                       [&](const Input& input) { return input.tick <= first_tick; });
  context_.effects.info("founding", fmt::format("the run starts with tick {}, and has {} inputs", first_tick,
                                                founding.planned_inputs.size()));
  if (!checkpoint) return;
  Manifest manifest{kFoundingOrder, checkpoint->tick, checkpoint->summary, stored_};
  for (CheckpointChunk& chunk : manifest.chunks) assign_missing_copies(context_, chunk.ref);
  entry.metadata.emplace_back(manifest);
  if (const auto retention = plan_retention(context_.options, context_.metadata(), manifest))
    entry.metadata.emplace_back(*retention);
}

bool Founder::is_getting_on() const {
  return context_.awaits_founding() && context_.options.beginning->checkpoint && failures_ == 0 && error_.empty() &&
         context_.options.beginning_error.empty() && can_form_copyset(context_);
}

HaltReason Founder::describe() const {
  if (const std::string& error = context_.options.beginning_error; !error.empty())
    return {HaltReason::Kind::chunk_lost, "the leader could not read the run's beginning as it started: " + error};
  if (!error_.empty()) return {HaltReason::Kind::chunk_lost, "the leader cannot read the snapshot: " + error_};
  return {HaltReason::Kind::in_progress,
          fmt::format("the leader has yet to copy {} chunks of the snapshot to the stores", remaining().size())};
}

}  // namespace tickgrid::protocol
