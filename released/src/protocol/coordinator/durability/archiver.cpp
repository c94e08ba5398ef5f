#include "protocol/coordinator/durability/archiver.hpp"

#include <fmt/format.h>

#include "base/hash.hpp"

namespace tickgrid::protocol {
namespace {

/// A new leader reads all of the log that is in etcd before it can do anything.
constexpr u64 kMostLogBytes = 2 * MiB;

}  // namespace

void Archiver::handle(Instant now, const ChunkAck& ack) {
  uploader_.handle(now, ack);
  if (!current_ || ack.name != current_->ref.chunk.name) return;
  u64& most = current_->received[ack.store];
  if (ack.received > most) current_->progressed_at = now;
  most = std::max<u64>(most, ack.received);
}

Instant Archiver::advance(Instant now) {
  const StoredLog& log = context_.log;
  // An upload that makes no progress is begun again, perhaps with other stores.
  const bool is_stuck = current_ && !uploader_.all_durable() && now - current_->progressed_at > kArchiveTimeout;
  if (is_stuck || (current_ && is_any_void(context_, uploader_.counted()))) upload(now);
  const bool due = log.links().size() >= context_.options.archive_every || log.bytes_after_base() >= kMostLogBytes;
  // The run's own build may be unable to read a base that this one writes.
  if (due && !current_ && !log.writing() && context_.begun() && !context_.awaits_upgrade()) begin(now);
  return uploader_.advance(now, false, context_.effects);
}

void Archiver::begin(Instant now) {
  if (!can_form_copyset(context_)) return;
  const LogIndex end = context_.state().position().index;

  Archive archive{.before = context_.log.base().schedule};
  archive.before.inputs.clear();
  for (const StoredLog::Link& link : context_.log.links()) {
    const Entry& whole = link.entry;
    Entry& kept = archive.entries.emplace_back(
        Entry{whole.index, whole.term, whole.previous_hash, {}, whole.schedule, whole.author, whole.stored_hash});
    std::ranges::copy_if(whole.metadata, std::back_inserter(kept.metadata),
                         [](const MetadataChange& change) { return std::holds_alternative<Records>(change); });
  }
  const Bytes bytes = Bytes::copy_of(encode(archive));
  const ChunkRef chunk{.name = {ChunkName::Kind::archive, end}, .size = bytes.size(), .hash = hash_bytes(bytes.span())};
  current_ = {.ref = {chunk, context_.metadata().highest_recorded, context_.schedule().newest().epoch},
              .image = context_.state().image(),
              .bytes = bytes};
  upload(now);
}

/// Each attempt is of the same archive, since the log may have begun to write its base.
void Archiver::upload(Instant now) {
  if (!can_form_copyset(context_)) return;
  ChunkRef& chunk = current_->ref.chunk;
  if (current_->attempts > 0) current_->flapping.note_failure(context_, uploader_.counted());
  const std::vector<Copyset> copysets = current_->flapping.leave_out_of(context_, choose_copysets(context_, 0));
  const Copyset& copyset = copysets[(raw(chunk.name.entry) + current_->attempts++) % copysets.size()];
  chunk.stores.clear();
  for (const StoreLocation& store : copyset) chunk.stores.push_back(store.id);
  uploader_.cancel_all();
  uploader_.add(chunk, current_->bytes, copyset);
  current_->progressed_at = now;
  current_->received.clear();
}

std::optional<RunImage> Archiver::propose(Entry& entry) {
  if (!current_ || !uploader_.all_durable() || is_any_void(context_, uploader_.counted())) return std::nullopt;
  context_.log.prepare_base(current_->image);
  if (context_.log.preparing_base()) return std::nullopt;
  context_.effects.debug("archived", fmt::format("through entry {}", raw(current_->ref.chunk.name.entry)));
  assign_missing_copies(context_, current_->ref.chunk);
  entry.metadata.emplace_back(current_->ref);
  return std::move(std::exchange(current_, std::nullopt)->image);
}

}  // namespace tickgrid::protocol
