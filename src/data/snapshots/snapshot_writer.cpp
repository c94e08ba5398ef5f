#include "data/snapshots/snapshot_writer.hpp"

#include <fmt/format.h>
#include <sys/file.h>

#include "data/snapshots/snapshot_index.hpp"
#include "data/tick_reader.hpp"
#include "http/formats/input_log_text.hpp"
#include "http/formats/json.hpp"
#include "http/formats/views.hpp"
#include "os/build.hpp"
#include "protocol/codec.hpp"
#include "protocol/store/files.hpp"

namespace tickgrid::data {
namespace {

namespace fs = std::filesystem;

/// Each fetches a chunk, writes it and waits for the disk, so it takes several to keep both the link and the disk busy.
constexpr u32 kCopyingThreads = 6;

std::string name_of(const protocol::ChunkRef& chunk) {
  return fmt::format("{}/{}", kChunksFolder, chunk_file_name(key_of(chunk)));
}

/// The files of a snapshot that is being written. Threads may add to it at the same time.
class Draft {
 public:
  explicit Draft(const Path& folder) : folder_(os::create_output_folder(folder)), lock_(os::open_to_read(folder_)) {
    if (::flock(lock_.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK)
      throw UserError(fmt::format("{}: another tickgrid is writing a snapshot there", folder.string()));
    require_room_for_snapshot(folder);
  }

  void begin(Tick tick) const {
    os::replace_file(folder_ / kUnfinishedFile, std::to_string(tick), os::Durability::durable);
    for (const Path& part : parts()) os::create_output_folder(part);
  }

  void add(const std::string& name, std::string_view contents) {
    os::replace_file(folder_ / name, contents, os::Durability::durable);
    list(name, contents);
  }

  void add_chunk(const protocol::ChunkRef& chunk, const Bytes& bytes) {
    Buffer file = begin_chunk_file(key_of(chunk), bytes.size());
    file.append(bytes.span());
    add(name_of(chunk), file.share().text());
  }

  void add_records(Tick last, const PutRecords& put) { files_[kRecordsFile] = put(last, folder_ / kRecordsFile); }

  /// Returns whether an earlier attempt has left a sound copy.
  bool keep_chunk(const protocol::ChunkRef& chunk) {
    const Bytes file = os::map_file(os::open_to_read(folder_ / name_of(chunk)));
    if (!chunk_file_damage(key_of(chunk), file.span()).empty()) return false;
    list(name_of(chunk), file.text());
    return true;
  }

  void finish(boost::json::object index) {
    for (const Path& part : parts()) {
      for (const fs::directory_entry& file : fs::directory_iterator(part)) {
        if (!files_.contains(file.path().lexically_relative(folder_))) fs::remove(file);
      }
    }
    index["files"] = boost::json::object(files_.begin(), files_.end());
    write_index(folder_, std::move(index));
    fs::remove(folder_ / kUnfinishedFile);
  }

 private:
  std::array<Path, 2> parts() const { return {folder_ / kChunksFolder, scenario::scenario_copy_in(folder_)}; }

  void list(const std::string& name, std::string_view contents) {
    boost::json::object entry = describe_file(contents);
    const std::scoped_lock lock(mutex_);
    files_[name] = std::move(entry);
  }

  const Path folder_;
  const os::UniqueFd lock_;
  std::mutex mutex_;
  std::map<std::string, boost::json::value> files_;
};

boost::json::object facts_of(const TickReader& reader, const RunSource& source) {
  const protocol::Excerpt& excerpt = reader.excerpt();
  return {{"complete", source.gaps().empty()}, {"has_every_input", source.gaps().in_inputs.empty()},
          {"inputs", excerpt.inputs.size()},   {"tick", http::json_tick(reader.tick())},
          {"run", http::name_of(excerpt.run)}, {"origin", http::origin_of(excerpt.origin)},
          {"model", source.scenario().model},  {"scenario", fmt::format("{:016x}", source.scenario().fingerprint)}};
}

/// Whoever goes back to a tick makes that the present.
protocol::Excerpt as_stored(protocol::Excerpt excerpt, Tick tick, bool is_asked_for) {
  const bool goes_back = is_asked_for && tick < excerpt.highest_tick;
  // The build of a run that awaits its upgrade could not read that member.
  const bool is_own = excerpt.builds.empty() || excerpt.builds.back().id == os::build_id();
  const Tick last = std::max(excerpt.last_possible_tick, excerpt.highest_tick);
  excerpt.last_possible_tick = is_own && !goes_back && last > tick ? last : kNoTick;
  excerpt.follows_clock &= !goes_back;
  return excerpt;
}

protocol::Excerpt attempt(RunSource& source, std::optional<Tick> tick, const PutRecords& put_records, Draft& draft) {
  TickReader reader(source, tick);
  draft.begin(reader.tick());
  reader.read(
      kCopyingThreads,
      [&](const protocol::CheckpointChunk& chunk, const Bytes& bytes) { draft.add_chunk(chunk.ref, bytes); },
      [&](const protocol::ChunkRef& chunk) { return draft.keep_chunk(chunk); });
  for (const protocol::ChunkRef& chunk : reader.excerpt().past.chunks()) {
    if (!draft.keep_chunk(chunk)) draft.add_chunk(chunk, source.chunk(chunk));
  }
  draft.add(kExcerptFile, protocol::encode(as_stored(reader.excerpt(), reader.tick(), tick.has_value())));
  draft.add(kInputsFile, http::InputLogText().of(reader.excerpt().inputs).text());
  if (put_records)
    draft.add_records(reader.tick(), put_records);
  else
    draft.add(kRecordsFile, source.records(0, reader.tick()));
  for (const auto& [name, contents] : scenario::files_of_copy(source.scenario()))
    draft.add(scenario::scenario_copy_in("") / name, contents.text());
  draft.finish(facts_of(reader, source));
  return reader.excerpt();
}

}  // namespace

void require_room_for_snapshot(const Path& folder) {
  std::error_code error;
  if (!fs::is_directory(folder, error) || fs::is_empty(folder, error)) return;
  if (fs::exists(folder / kUnfinishedFile, error) && !fs::exists(folder / kIndexFile, error)) return;
  throw UserError(fmt::format("{}: is not empty; give a new folder for the snapshot", folder.string()));
}

protocol::Excerpt write_snapshot(RunSource& source, std::optional<Tick> tick, const Path& folder,
                                 const PutRecords& put_records) {
  if (const std::string damage = scenario::find_import_damage(source.scenario()); !damage.empty())
    throw UserError(damage + "; name a whole scenario-copy with --scenario, such as a coordinator's");
  Draft draft(folder);
  std::optional<Tick> next = tick;
  protocol::Excerpt written;
  retry_if_checkpoint_goes([&] { written = attempt(source, std::exchange(next, tick), put_records, draft); });
  return written;
}

}  // namespace tickgrid::data
