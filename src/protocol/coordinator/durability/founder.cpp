#include "protocol/coordinator/durability/founder.hpp"

#include <fmt/format.h>

#include "protocol/coordinator/durability/retention.hpp"
#include "protocol/timing/storage.hpp"

namespace tickgrid::protocol {
namespace {

constexpr u64 kEnoughBatchBytes = 64 * MiB;
constexpr Duration kReadAgainAfter = 1s;

/// Oldest first.
std::vector<const Manifest*> checkpoints_of(const Beginning& beginning) {
  std::vector<const Manifest*> all;
  for (const Manifest& kept : beginning.past.kept) all.push_back(&kept);
  if (beginning.checkpoint) all.push_back(&*beginning.checkpoint);
  return all;
}

}  // namespace

std::vector<LogIndex> founding_orders(const Beginning& beginning) {
  std::vector<LogIndex> orders{LogIndex{1}};
  while (orders.size() <= beginning.past.kept.size()) orders.push_back(successor(orders.back()));
  return orders;
}

Founder::Founder(const LeaderContext& context) : context_(context), reading_(context.effects) {
  if (!context.awaits_founding()) return;
  const Beginning& beginning = *context.options.beginning;
  const std::vector<LogIndex> orders = founding_orders(beginning);
  for (auto order = orders.begin(); const Manifest* checkpoint : checkpoints_of(beginning)) {
    for (u32 part = 0; const CheckpointChunk& chunk : checkpoint->chunks)
      copies_.push_back({chunk.ref, {.entry = *order, .part = part++}});
    ++order;
  }
  for (u32 part = 0; const ArchiveRef& archive : beginning.past.archives)
    copies_.push_back({archive.chunk, {.kind = ChunkName::Kind::archive, .entry = orders.front(), .part = part++}});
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
  for (u64 bytes = 0; const Copy& copy : remaining()) {
    bytes += refs.emplace_back(copy.source).size;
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
    const Copy& copy = copies_[number];
    ChunkRef chunk{copy.name, copy.source.size, copy.source.hash};
    if (!bytes.empty()) {
      const Copyset& copyset = copysets[number % copysets.size()];
      for (const StoreLocation& store : copyset) chunk.stores.push_back(store.id);
      uploader_.add(chunk, std::move(bytes), copyset);
    }
    uploading_.push_back(std::move(chunk));
  }
}

void Founder::propose(Entry& entry) {
  if (!context_.awaits_founding() || !context_.options.beginning_error.empty()) return;
  if (successor(context_.state().position().index) < founding_orders(*context_.options.beginning).back()) {
    // It changes nothing, and only uses up an entry's index.
    entry.metadata.emplace_back(Replay{});
    return;
  }
  if (!remaining().empty() || !can_form_copyset(context_)) return;
  const auto& [founding, checkpoint, is_paused, past] = *context_.options.beginning;
  entry.metadata.emplace_back(founding);
  // A generation's first tick is sealed as it starts.
  const Tick first_tick = checkpoint ? checkpoint->tick + 1 : 0;
  std::ranges::copy_if(founding.planned_inputs, std::back_inserter(entry.schedule),
                       [&](const Input& input) { return input.tick <= first_tick; });
  context_.effects.info("founding", fmt::format("the run starts with tick {}, and has {} inputs", first_tick,
                                                founding.planned_inputs.size()));
  if (checkpoint) propose_chunks(entry);
}

void Founder::propose_chunks(Entry& entry) const {
  const Beginning& beginning = *context_.options.beginning;
  auto next_chunk = [this, next = stored_.begin()]() mutable {
    ChunkRef chunk = *next++;
    assign_missing_copies(context_, chunk);
    return chunk;
  };
  const std::vector<LogIndex> orders = founding_orders(beginning);
  for (auto order = orders.begin(); const Manifest* given : checkpoints_of(beginning)) {
    Manifest manifest{*order++, given->tick, given->summary, given->chunks};
    manifest.is_unchecked = given->is_unchecked;
    for (CheckpointChunk& chunk : manifest.chunks) chunk.ref = next_chunk();
    entry.metadata.emplace_back(manifest);
    const std::optional<Retention> retention = order != orders.end()
                                                   ? Retention{.is_brief = given->is_kept_briefly}
                                                   : plan_retention(context_.options, context_.metadata(), manifest);
    if (retention) entry.metadata.emplace_back(*retention);
  }
  // No rollback may go back beyond the origin.
  if (orders.size() > 1) entry.metadata.emplace_back(Previous::released);
  for (const ArchiveRef& archive : beginning.past.archives)
    entry.metadata.emplace_back(ArchiveRef{next_chunk(), archive.last_tick});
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
