#include "data/audit.hpp"

#include <fmt/format.h>

#include "data/replay.hpp"
#include "grid/step/snapshot.hpp"
#include "os/build.hpp"
#include "os/folder.hpp"
#include "os/resources.hpp"
#include "protocol/store/files.hpp"

namespace tickgrid::data {
namespace {

bool covers_every_key_once(const protocol::Manifest& manifest) {
  std::vector<Range> ranges;
  for (const protocol::CheckpointChunk& chunk : manifest.chunks) ranges.push_back(chunk.range);
  std::ranges::sort(ranges);
  TileKey end = 0;
  for (const Range range : ranges) {
    if (range.from != std::exchange(end, range.end)) return false;
  }
  return end == grid::kEndKey;
}

/// Returns the chunk's bytes. If the file does not hold exactly this chunk, adds a failure to the report instead.
std::optional<Bytes> sound_chunk(const protocol::ChunkKey& key, const Path& path, const os::UniqueFd& file,
                                 AuditReport& report) {
  std::string damage;
  try {
    const Bytes bytes = os::read_from_disk(file);
    damage = chunk_file_damage(key, bytes.span());
    if (damage.empty()) return protocol::chunk_in(bytes);
  } catch (const std::system_error&) {
    damage = "it cannot be read";
  }
  report.fail(fmt::format("damaged: {}: {}", path.string(), damage));
  return std::nullopt;
}

}  // namespace

void audit_unchecked_tick(const Scenario& scenario, const protocol::Excerpt& excerpt, AuditReport& report) {
  if (!excerpt.checkpoint || !excerpt.checkpoint->is_unchecked) return;
  const Tick tick = excerpt.checkpoint->tick;
  const auto doubt = [&](std::string_view why) {
    report.doubt(fmt::format("unknown: whether tick {} is right; it rests on a lone replica, and {}", tick, why));
  };
  const auto mixes_models = [&](const protocol::Build& build) {
    return build.basis == protocol::Build::Basis::forced && build.first_tick > 0 && build.first_tick <= tick;
  };
  if (std::ranges::any_of(excerpt.builds, mixes_models)) return doubt("no one build has computed it");
  if (excerpt.checkpoint->decompressed_bytes() > os::process_memory_bytes() / 2)
    return doubt("this machine has too little memory to compute it again");
  Replay replay(scenario, excerpt.inputs, os::usable_cores());
  replay.step_through(tick);
  if (replay.summary() == excerpt.checkpoint->summary)
    report.lines.push_back(fmt::format("tick {} rested on a lone replica; a second computation agrees", tick));
  else if (std::ranges::count(builds_of_tick(excerpt.builds, tick), os::build_id()) == 0)
    doubt("this build computes it differently; verify it with the run's own");
  else
    report.fail(fmt::format("wrong: tick {} rested on a lone replica, and a second computation differs", tick));
}

Audit::Audit(const protocol::RunState& log, const StoreFolders& folders) : metadata_(log.metadata()) {
  for (const protocol::Manifest* manifest : metadata_.checkpoints()) {
    for (const protocol::CheckpointChunk& chunk : manifest->chunks) open(chunk.ref, folders);
  }
  for (const protocol::ArchiveRef& archive : metadata_.archives) open(archive.chunk, folders);
}

void Audit::open(const protocol::ChunkRef& chunk, const StoreFolders& folders) {
  std::vector<Copy>& copies = copies_[chunk.name];
  for (const protocol::StoreLocation& store : metadata_.stores) {
    if (std::ranges::count(chunk.stores, store.id) == 0 || !folders.contains(store.machine)) continue;
    const Path path = folders.at(store.machine) / protocol::chunk_file_name(key_of(chunk));
    copies.push_back({path, os::open_to_read(path)});
  }
}

AuditReport Audit::report(const Kernel& model) const {
  AuditReport report;
  if (!metadata_.saved) report.lines.emplace_back("no tick is saved yet");
  for (const protocol::Manifest* manifest : metadata_.checkpoints()) {
    const bool is_saved = metadata_.saved && manifest->order == metadata_.saved->order;
    const bool is_kept = std::ranges::count(metadata_.kept, manifest->order, &protocol::Manifest::order) > 0;
    const auto read = [&](const protocol::ChunkRef& chunk) { return check_chunk(chunk, is_saved || is_kept, report); };
    audit_checkpoint(is_saved ? "saved" : is_kept ? "kept" : "previous", *manifest, model, read, report);
  }
  for (const protocol::ArchiveRef& archive : metadata_.archives) check_chunk(archive.chunk, true, report);
  if (!metadata_.archives.empty()) {
    report.lines.push_back(fmt::format("{} archives of the log, through tick {}", metadata_.archives.size(),
                                       metadata_.archives.back().last_tick));
  }
  return report;
}

void audit_checkpoint(std::string_view kind, const protocol::Manifest& manifest, const Kernel& model,
                      const ChunkReader& read, AuditReport& report) {
  const std::string name = fmt::format("{} tick {}", kind, manifest.tick);
  if (!covers_every_key_once(manifest)) report.fail(name + ": its chunks do not cover every key exactly once");
  const auto kernel = model.clone();
  grid::Snapshot::Chunk sum;
  u64 bytes = 0;
  std::size_t unread = 0;
  for (const protocol::CheckpointChunk& chunk : manifest.chunks) {
    bytes += chunk.ref.size;
    if (chunk.ref.size == 0) continue;
    if (const auto batches = read(chunk.ref)) {
      // The chunk is loaded as a worker would load it, and its digest is computed again.
      const grid::Snapshot::Chunk part =
          grid::copy_range(*grid::load_range(kernel->schema(), *batches, chunk.range), chunk.range);
      sum.digest += part.digest;
      sum.pending += part.pending;
    } else {
      ++unread;
    }
  }
  const std::string size = fmt::format("{}: {} chunks, {:.1f} MiB", name, manifest.chunks.size(), double(bytes) / MiB);
  if (unread > 0) {
    report.lines.push_back(fmt::format("{}; {} have no sound copy in the folders that were checked", size, unread));
  } else if (sum.digest == manifest.summary.digest && sum.pending == manifest.summary.sent) {
    report.lines.push_back(fmt::format("{}; they add up to the published digest {:016x}", size, sum.digest));
  } else {
    report.fail(size + "; they do not add up to the tick that was published");
  }
}

std::optional<Bytes> Audit::check_chunk(const protocol::ChunkRef& chunk, bool needed, AuditReport& report) const {
  std::optional<Bytes> found;
  // A retired store whose copy has been replaced is only a last resort.
  const std::size_t listed = std::ranges::count_if(chunk.stores, [&](protocol::StoreId store) {
    return std::ranges::count(metadata_.stores, store, &protocol::StoreLocation::id) > 0;
  });
  const std::size_t expected = listed >= protocol::kCopies ? listed : chunk.stores.size();
  std::size_t left = expected;
  const std::size_t unseen = left - copies_.at(chunk.name).size();
  for (const Copy& copy : copies_.at(chunk.name)) {
    if (!copy.file && needed) report.lines.push_back(fmt::format("missing: {}", copy.path.string()));
    if (auto bytes = copy.file ? sound_chunk(key_of(chunk), copy.path, copy.file, report) : std::nullopt) {
      found = std::move(bytes);
    } else {
      --left;
    }
  }
  if (needed && left < protocol::kQuorum) {
    report.fail(
        fmt::format("{}: {}", left == 0 ? "lost" : "only one copy left", protocol::chunk_file_name(key_of(chunk))));
  } else if (needed && left < expected && left - unseen < protocol::kQuorum) {
    report.doubt(fmt::format("unknown: whether other machines have two copies of {}", chunk_file_name(key_of(chunk))));
  }
  if (unseen > 0) report.complete = false;
  if (unseen > 0 && needed && !found) ++report.unseen_chunks;
  return found;
}

AuditReport audit_files(const StoreFolders& folders) {
  AuditReport report;
  for (const auto& [machine, folder] : folders) {
    std::size_t files = 0;
    std::error_code absent;
    for (const auto& entry : std::filesystem::directory_iterator(folder, absent)) {
      const auto key = protocol::parse_chunk_file_name(entry.path().filename().string());
      const os::UniqueFd file = os::open_to_read(entry);
      if (key && file && sound_chunk(*key, entry, file, report)) ++files;
    }
    report.lines.push_back(fmt::format("{}: {} chunks match their checksums", folder.string(), files));
  }
  return report;
}

}  // namespace tickgrid::data
