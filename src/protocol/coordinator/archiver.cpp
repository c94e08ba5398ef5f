#include "protocol/coordinator/archiver.hpp"

#include <fmt/format.h>

#include "base/hash.hpp"
#include "protocol/coordinator/copysets.hpp"

namespace tickgrid::protocol {
namespace {

/// A new leader reads all of the log that is in etcd before it can do anything.
constexpr u64 kMostLogBytes = 2 * MiB;

}  // namespace

Instant Archiver::advance(Instant now) {
  const StoredLog& log = context_.log;
  if (current_ && now - current_->began > kArchiveTimeout) current_.reset();
  const bool due = log.links().size() >= context_.options.archive_every || log.bytes_after_base() >= kMostLogBytes;
  if (due && !current_ && !log.writing() && context_.begun()) begin(now);
  return uploader_.advance(now, TickPhase::idle, context_.effects);
}

void Archiver::begin(Instant now) {
  const std::vector<Copyset> copysets = choose_copysets(context_, 0);
  if (copysets.empty()) return;
  const LogIndex end = context_.state().position().index;
  const Copyset& copyset = copysets[raw(end) % copysets.size()];

  Archive archive{.before = context_.log.base().schedule};
  archive.before.inputs.clear();
  for (const StoredLog::Link& link : context_.log.links()) {
    archive.entries.push_back(link.entry);
    std::erase_if(archive.entries.back().metadata,
                  [](const MetadataChange& change) { return !std::holds_alternative<Records>(change); });
  }
  const Bytes bytes = Bytes::copy_of(encode(archive));
  ChunkRef chunk{.name = {ChunkName::Kind::archive, end}, .size = bytes.size(), .hash = hash_bytes(bytes.span())};
  for (const StoreLocation& store : copyset) chunk.stores.push_back(store.id);

  uploader_.cancel_all();
  uploader_.add(chunk, bytes, copyset);
  current_ = {
      {chunk, context_.metadata().highest_recorded, context_.schedule().newest().epoch}, context_.state().image(), now};
}

std::optional<RunImage> Archiver::propose(Entry& entry) {
  if (!current_ || !uploader_.all_durable()) return std::nullopt;
  context_.effects.debug("archived", fmt::format("through entry {}", raw(current_->ref.chunk.name.entry)));
  assign_missing_copies(context_, current_->ref.chunk);
  entry.metadata.emplace_back(current_->ref);
  return std::move(std::exchange(current_, std::nullopt)->image);
}

}  // namespace tickgrid::protocol
