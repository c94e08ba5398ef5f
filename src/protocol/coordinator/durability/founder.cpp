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

/// One of the origin's chunks, if it has any with bytes.
std::optional<ChunkRef> chunk_of_origin(const Beginning& beginning) {
  if (!beginning.checkpoint) return std::nullopt;
  for (const CheckpointChunk& chunk : beginning.checkpoint->chunks) {
    if (chunk.ref.size > 0) return chunk.ref;
  }
  return std::nullopt;
}

/// The run can do without a chunk of its Past, so one that cannot be read has no bytes. But if the origin cannot be
/// read either, the whole folder may only be away, and it throws.
Bytes read_spare(const std::function<Bytes(const ChunkRef&)>& read, const ChunkRef& spare,
                 const std::optional<ChunkRef>& of_origin) try {
  return read(spare);
} catch (const std::runtime_error&) {
  if (of_origin) read(*of_origin);
  return {};
}

bool is_left_out(const ChunkRef& chunk) { return chunk.size > 0 && chunk.stores.empty(); }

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
  std::vector<Copy> copies;
  for (u64 bytes = 0; const Copy& copy : remaining()) {
    bytes += copies.emplace_back(copy).source.size;
    if (bytes >= kEnoughBatchBytes) break;
  }
  reading_.start(serial_job("read_snapshot", [copies = std::move(copies), read = context_.options.read_first_chunk,
                                              origin = founding_orders(*context_.options.beginning).back(),
                                              of_origin = chunk_of_origin(*context_.options.beginning)] {
    Batch batch;
    try {
      for (const auto& [source, name] : copies) {
        const bool is_spare = name.kind == ChunkName::Kind::archive || name.entry != origin;
        if (source.size == 0)
          batch.chunks.emplace_back();
        else
          batch.chunks.push_back(is_spare ? read_spare(read, source, of_origin) : read(source));
      }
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
    if (is_left_out(chunk)) {
      context_.effects.warn(
          "snapshot_unreadable",
          fmt::format("the run begins without {}, which cannot be read",
                      copy.name.kind == ChunkName::Kind::archive ? "its oldest records" : "a kept checkpoint"));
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
  // Records are served without a gap, so an archive that is left out takes the older ones with it.
  Founding told = founding;
  for (auto chunk = stored_.end() - std::ssize(past.archives); const ArchiveRef& archive : past.archives) {
    if (is_left_out(*chunk++))
      told.origin.value().superseded.back().inherited_records = checkpoint.value().tick - archive.last_tick;
  }
  entry.metadata.emplace_back(std::move(told));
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
  std::span<const ChunkRef> rest = stored_;
  const auto next_chunk = [&] {
    ChunkRef chunk = rest.front();
    rest = rest.subspan(1);
    assign_missing_copies(context_, chunk);
    return chunk;
  };
  const std::vector<LogIndex> orders = founding_orders(beginning);
  std::size_t manifests = 0;
  for (auto order = orders.begin(); const Manifest* given : checkpoints_of(beginning)) {
    Manifest manifest{*order++, given->tick, given->summary, given->chunks};
    if (std::ranges::any_of(rest.first(manifest.chunks.size()), is_left_out)) {
      rest = rest.subspan(manifest.chunks.size());
      continue;
    }
    ++manifests;
    manifest.is_unchecked = given->is_unchecked;
    for (CheckpointChunk& chunk : manifest.chunks) chunk.ref = next_chunk();
    entry.metadata.emplace_back(manifest);
    const std::optional<Retention> retention = order != orders.end()
                                                   ? Retention{.is_brief = given->is_kept_briefly}
                                                   : plan_retention(context_.options, context_.metadata(), manifest);
    if (retention) entry.metadata.emplace_back(*retention);
  }
  // No rollback may go back beyond the origin.
  if (manifests > 1) entry.metadata.emplace_back(Previous::released);
  while (std::ranges::any_of(rest, is_left_out)) rest = rest.subspan(1);
  for (const ArchiveRef& archive : std::span(beginning.past.archives).last(rest.size()))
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
