#include "checkers/copies.hpp"

#include "checkers/promise.hpp"
#include "protocol/store/files.hpp"
#include "protocol/witness_quorum.hpp"

namespace tickgrid::sim {
namespace {

bool is_sound(const Drive::Files& files, const std::string& file) {
  const auto found = files.find(file);
  return found != files.end() && chunk_file_damage(*parse_chunk_file_name(file), found->second.span()).empty();
}

}  // namespace

CopiesChecker::CopiesChecker(Cluster& cluster, const RunState& log) : cluster_(cluster), log_(log) {
  for (Post* post : cluster.posts_of(Role::store)) {
    post->drive->on_change = [this, store = StoreId{post->id}](const std::string& file, bool present) {
      if (file == kWitnessFile && present) note_witness(store);
      kept_inputs_.see_change(store, cluster_.drive_of(store).durable(), file, present);
      const auto key = parse_chunk_file_name(file);
      if (!key) return;
      if (present) {
        synced_[file].insert(store);
        return;
      }
      synced_[file].erase(store);
      if (!log_is_true || is_surplus(store, file)) return;
      if (is_never_to_be_listed(key->name)) return;
      const auto is_of = [&](const Manifest* manifest) { return manifest->order == key->name.entry; };
      demand(
          key->name.kind == ChunkName::Kind::checkpoint && std::ranges::none_of(log_.metadata().checkpoints(), is_of),
          "saved", "store {} removes {}, which is still needed", raw(store), file);
    };
  }
}

/// An archive that the log does not list, though stores have witnessed the entry that lists a later one.
bool CopiesChecker::is_never_to_be_listed(const ChunkName& name) const {
  const std::vector<ArchiveRef>& archives = log_.metadata().archives;
  const auto is_it = [&](const ArchiveRef& archive) { return archive.chunk.name == name; };
  const auto replaces_it = [&](const ArchiveRef& archive) {
    const auto is_witness = [&](const auto& one) { return one.second >= listed_in_.at(archive.chunk.name); };
    return archive.chunk.name.entry > name.entry &&
           std::cmp_greater_equal(std::ranges::count_if(witnessed_, is_witness), kQuorum);
  };
  return name.kind == ChunkName::Kind::archive && std::ranges::none_of(archives, is_it) &&
         std::ranges::any_of(archives, replaces_it);
}

void CopiesChecker::see_entry(const Entry& entry) {
  for (const MetadataChange& change : entry.metadata) {
    if (const auto* archive = std::get_if<ArchiveRef>(&change)) {
      homes_[archive->chunk.name] = archive->chunk.stores;
      listed_in_[archive->chunk.name] = entry.index;
    }
    if (std::holds_alternative<Manifest>(change) && log_.metadata().saved) {
      for (const CheckpointChunk& chunk : log_.metadata().saved->chunks) homes_[chunk.ref.name] = chunk.ref.stores;
    }
    const auto* rehome = std::get_if<Rehome>(&change);
    if (rehome == nullptr) continue;
    for (const auto& [name, stores] : rehome->chunks) {
      const std::vector<StoreId> before = std::exchange(homes_[name], stores);
      for (const StoreId store : stores) {
        if (std::ranges::count(before, store) == 0) unclaimed_[store][name] = entry.index;
      }
    }
  }
}

void CopiesChecker::see_heartbeat(const StoreHeartbeat& heartbeat) {
  std::erase_if(unclaimed_[heartbeat.location.id], [&](const auto& given) {
    return heartbeat.assignment >= given.second &&
           std::ranges::count(heartbeat.shortfalls, given.first, &Shortfall::name) == 0;
  });
}

void CopiesChecker::check_manifest(const Manifest& manifest) const {
  std::vector<Range> ranges;
  for (const CheckpointChunk& chunk : manifest.chunks) {
    if (chunk.ref.size > 0) check_counts(chunk.ref);
    ranges.push_back(chunk.range);
  }
  std::ranges::sort(ranges);
  TileKey covered = 0;
  for (const Range range : ranges) {
    demand(range.from == covered, "saved", "the chunks of tick {} overlap or leave a gap", manifest.tick);
    covered = range.end;
  }
  demand(covered == grid::kEndKey, "saved", "the chunks of tick {} leave out the last keys", manifest.tick);
}

void CopiesChecker::check_counts(const ChunkRef& chunk) const {
  const std::string file = chunk_file_name(key_of(chunk));
  const auto synced = synced_.find(file);
  const std::size_t copies = std::ranges::count_if(
      chunk.stores, [&](StoreId store) { return synced != synced_.end() && synced->second.contains(store); });
  demand(copies >= kQuorum, "saved", "{} counts with {} durable copies", file, copies);
  const auto lasts = [&](StoreId store) { return cluster_.is_lasting(store); };
  demand(std::ranges::any_of(synced->second, lasts), "saved", "{} counts with no copy on a lasting store", file);
}

bool CopiesChecker::is_surplus(StoreId holder, const std::string& file) const {
  std::set<StoreId> stores;
  for_each_chunk(log_.metadata(), [&](const ChunkRef& chunk) {
    if (chunk_file_name(key_of(chunk)) == file) stores.insert(chunk.stores.begin(), chunk.stores.end());
  });
  const bool is_unclaimed =
      unclaimed_.contains(holder) && unclaimed_.at(holder).contains(parse_chunk_file_name(file)->name);
  if (stores.contains(holder) && !is_unclaimed) return false;
  std::erase_if(stores, [&](StoreId store) { return !synced_.at(file).contains(store); });
  const std::size_t lasting = std::ranges::count_if(stores, [&](StoreId store) { return cluster_.is_lasting(store); });
  return stores.size() >= kCopies && lasting >= kQuorum;
}

void CopiesChecker::note_witness(StoreId store) {
  const Bytes& file = cluster_.drive_of(store).durable().at(std::string(kWitnessFile));
  witnessed_[store] = std::max(witnessed_[store], parse_witness_file(file.span()).value_or(LogPosition{}).index);
}

void CopiesChecker::check_witnessed(LogIndex entry, std::size_t stores) const {
  const std::size_t witnesses = std::ranges::count_if(
      witnessed_, [&](const auto& one) { return one.second >= entry && cluster_.is_lasting(one.first); });
  demand(witnesses >= witness_quorum(stores), "inputs",
         "an input in entry {} is acknowledged with {} witnesses among {} stores", raw(entry), witnesses, stores);
}

std::string CopiesChecker::missing_copy() const {
  const std::size_t staying = std::ranges::count(cluster_.posts_of(Role::store), false, &Post::leaving);
  for (const ChunkRef& chunk : relied_on()) {
    const std::string file = chunk_file_name(key_of(chunk));
    const std::size_t homes = std::ranges::count_if(chunk.stores, [&](StoreId id) { return !cluster_.is_retired(id); });
    if (chunk.size > 0 && !written_off_.contains(file) && homes < std::min(staying, kCopies))
      return fmt::format("{} is on only {} stores", file, homes);
    for (const StoreId store : chunk.stores) {
      if (!written_off_.contains(file) && !cluster_.is_retired(store) &&
          !is_sound(cluster_.drive_of(store).durable(), file))
        return fmt::format("store {} lacks {}", raw(store), file);
    }
  }
  return {};
}

bool CopiesChecker::is_a_saved_chunk_on_no_disk() const {
  return std::ranges::any_of(relied_on(), [&](const ChunkRef& chunk) {
    const std::string file = chunk_file_name(key_of(chunk));
    const auto has_it = [&](const Post* store) { return is_sound(store->drive->durable(), file); };
    return chunk.name.kind == ChunkName::Kind::checkpoint && chunk.size > 0 &&
           std::ranges::none_of(cluster_.posts_of(Role::store), has_it);
  });
}

bool CopiesChecker::can_spare(StoreId store, const Drive::Files& contents) const {
  return std::ranges::all_of(cluster_.drive_of(store).durable(), [&](const auto& entry) {
    const std::string& file = entry.first;
    const auto synced = synced_.find(file);
    if (synced == synced_.end() || synced->second.size() < kQuorum || is_sound(contents, file)) return true;
    return std::ranges::any_of(synced->second, [&](StoreId other) {
      return other != store && would_be_asked(other, file) && is_sound(cluster_.drive_of(other).durable(), file);
    });
  });
}

/// Two leaders may upload one archive to different stores, and only the log tells whose are asked for it.
bool CopiesChecker::would_be_asked(StoreId store, const std::string& file) const {
  const ChunkKey key = *parse_chunk_file_name(file);
  const std::vector<ArchiveRef>& archives = log_.metadata().archives;
  if (key.name.kind != ChunkName::Kind::archive) return true;
  const auto listed = std::ranges::find(archives, key, [](const ArchiveRef& archive) { return key_of(archive.chunk); });
  if (listed != archives.end()) return std::ranges::count(listed->chunk.stores, store) > 0;
  const bool is_superseded = !archives.empty() && archives.back().chunk.name.entry >= key.name.entry;
  return is_superseded;
}

std::vector<ChunkRef> CopiesChecker::relied_on() const {
  std::vector<ChunkRef> chunks;
  const RunMetadata& metadata = log_.metadata();
  if (metadata.saved)
    for (const CheckpointChunk& chunk : metadata.saved->chunks) chunks.push_back(chunk.ref);
  for (const Manifest& kept : metadata.kept)
    for (const CheckpointChunk& chunk : kept.chunks) chunks.push_back(chunk.ref);
  for (const ArchiveRef& archive : metadata.archives) chunks.push_back(archive.chunk);
  return chunks;
}

}  // namespace tickgrid::sim
