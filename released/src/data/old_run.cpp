// Those formats kept inputs and manifests in etcd alone. What a snapshot needs of their log is laid out as in format 9,
// but the structs around it are not, so the log is walked by position.
#include "data/old_run.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <msgpuck.h>

#include "base/hash.hpp"
#include "cluster/local_cluster.hpp"
#include "cluster/machine_roles.hpp"
#include "data/folder_source.hpp"
#include "etcd/disk.hpp"
#include "etcd/executable.hpp"
#include "etcd/majority.hpp"
#include "grid/batch.hpp"
#include "grid/sparse.hpp"
#include "os/child.hpp"
#include "os/scratch_folder.hpp"
#include "protocol/log/log_copy.hpp"

namespace tickgrid::data {
namespace {

namespace fs = std::filesystem;

constexpr u64 kOldestFormat = 2;
constexpr u64 kNewestOldFormat = 6;

// Positions among the members of a struct, or the alternatives of a variant.
constexpr std::size_t kHeadsPosition = 5, kHeadsBase = 6;
constexpr std::size_t kImagesPosition = 0, kImagesSchedule = 1, kImagesBooks = 2, kSchedulesInputs = 3;
constexpr std::size_t kBooksSaved = 0, kBooksPrevious = 1, kBooksArchives = 6;
constexpr std::size_t kEntrysPreviousHash = 2, kEntrysBooks = 3, kEntrysSchedule = 4;
constexpr u64 kRecords = 0, kManifest = 1, kPrevious = 2, kArchiveRef = 3, kInput = 2;

/// One whole value of MessagePack.
struct Value {
  /// The one that the bytes begin with.
  static Value first_in(std::string_view bytes) {
    const char* end = bytes.data();
    ensure(!bytes.empty() && mp_check(&end, bytes.data() + bytes.size()) == 0, "a stored value is damaged");
    return {bytes.substr(0, end - bytes.data())};
  }
  /// The one that follows the storage version.
  static Value stored_in(std::string_view bytes) { return first_in(bytes.substr(first_in(bytes).bytes.size())); }

  std::vector<Value> items() const {
    const char* at = bytes.data();
    ensure(mp_typeof(*at) == MP_ARRAY, "a stored value is damaged");
    std::vector<Value> all(mp_decode_array(&at));
    for (Value& item : all) {
      item = first_in(bytes.substr(at - bytes.data()));
      at += item.bytes.size();
    }
    return all;
  }
  Value operator[](std::size_t position) const { return items().at(position); }

  u64 number() const {
    const char* at = bytes.data();
    ensure(mp_typeof(*at) == MP_UINT, "a stored value is damaged");
    return mp_decode_uint(&at);
  }

  /// `lead` is put before its bytes.
  template <class Stored>
  Stored as(std::string_view lead = {}) const {
    return protocol::decode<Stored>(fmt::format("{}{}{}", char(protocol::kOldestStorageVersion), lead, bytes));
  }

  std::string_view bytes;
};

/// An entry for each of this one's runs of records.
void add_records(Value entry, std::vector<protocol::Entry>& entries) {
  // An array of an index, a term, a hash, and an array of one change.
  constexpr std::string_view kEntryAround("\x94\0\0\0\x91", 5);
  for (const Value change : entry[kEntrysBooks].items()) {
    if (change[0].number() == kRecords) entries.push_back(change.as<protocol::Entry>(kEntryAround));
  }
}

struct OldLog {
  /// Throws a std::logic_error if the copy is damaged.
  explicit OldLog(const protocol::LogCopy& keys) {
    const Value head = Value::stored_in(keys.at("head"));
    scenario = head.items().back().number();
    if (const protocol::LogIndex base{head[kHeadsBase].number()}; base != protocol::LogIndex{})
      start_from(Value::stored_in(protocol::joined_parts(keys, key_prefix("base", base))));
    const auto end = head[kHeadsPosition].as<protocol::LogPosition>();
    while (position.index < end.index) {
      const std::string entry = protocol::joined_parts(keys, key_prefix("log", successor(position.index)));
      apply(Value::stored_in(entry));
      position = {successor(position.index), hash_text(entry)};
    }
    ensure(position == end, "the log's last entry is damaged");
  }

  void start_from(Value image) {
    position = image[kImagesPosition].as<protocol::LogPosition>();
    const Value books = image[kImagesBooks];
    for (const Value input : image[kImagesSchedule][kSchedulesInputs].items())
      inputs.push_back(input.as<protocol::Input>());
    for (const Value manifest : books[kBooksSaved].items()) saved = manifest.as<protocol::Manifest>();
    for (const Value manifest : books[kBooksPrevious].items()) previous = manifest.as<protocol::Manifest>();
    for (const Value archive : books[kBooksArchives].items()) archives.push_back(archive.as<protocol::ArchiveRef>());
  }

  void apply(Value entry) {
    ensure(entry[kEntrysPreviousHash].number() == position.hash, "an entry of the log is damaged");
    add_records(entry, records);
    for (const Value change : entry[kEntrysBooks].items()) {
      const u64 kind = change[0].number();
      if (kind == kManifest) previous = std::exchange(saved, change[1].as<protocol::Manifest>());
      if (kind == kPrevious && change[1].number() == raw(protocol::Previous::restored)) saved = previous;
      if (kind == kPrevious) previous.reset();
      if (kind == kArchiveRef) archives.push_back(change[1].as<protocol::ArchiveRef>());
    }
    for (const Value change : entry[kEntrysSchedule].items()) {
      if (change[0].number() == kInput) inputs.push_back(change[1].as<protocol::Input>());
    }
  }

  u64 scenario = 0;
  protocol::LogPosition position;
  std::vector<protocol::Input> inputs;
  std::optional<protocol::Manifest> saved;
  std::optional<protocol::Manifest> previous;
  std::vector<protocol::ArchiveRef> archives;
  std::vector<protocol::Entry> records;
};

/// Runs a copy of the member as an etcd by itself, on sockets in the scratch folder. Nothing if it is damaged.
std::optional<OldLog> read_member(const Path& member, const os::ScratchFolder& scratch) try {
  const Path copy = scratch.path() / "etcd";
  fs::remove_all(copy);
  fs::copy(member / "member", os::create_private_folder(copy) / "member", fs::copy_options::recursive);
  const os::UniqueFd output(::open("/dev/null", O_WRONLY | O_CLOEXEC));
  const os::Child server(
      {.program = etcd::find_etcd(),
       .arguments = {"--data-dir=.", "--force-new-cluster", "--listen-peer-urls=unix://peers:0",
                     "--listen-client-urls=unix://clients:0", "--advertise-client-urls=unix://clients:0",
                     "--heartbeat-interval=10", "--election-timeout=100"},
       .environment = std::vector<std::string>{},
       .working_folder = copy},
      output.get(), scratch.lock().descriptor());
  const etcd::EtcdAdmin admin({.endpoints = {"localhost:0"}, .sockets = {{"localhost:0", copy / "clients:0"}}});
  for (const Instant deadline = std::chrono::steady_clock::now() + 60s;
       !server.wait(50ms) && std::chrono::steady_clock::now() < deadline;) {
    const std::optional<protocol::LogCopy> found = admin.read_copy(0);
    if (!found) continue;
    if (found->contains("head")) return OldLog(*found);
    // The keys of several machines begin with their cluster's name.
    protocol::LogCopy keys;
    for (const auto& [key, value] : *found) keys[key.substr(key.find('/') + 1)] = value;
    return OldLog(keys);
  }
  return std::nullopt;
} catch (const std::logic_error&) {
  return std::nullopt;
}

/// Format 2 had all of a block's tiles in one batch, each with its blank end.
Bytes with_a_batch_for_each_tile(const Bytes& chunk, const Schema& schema) {
  const grid::TileSizes sizes(schema);
  const std::size_t whole = sizes.whole();
  const Bytes dense = grid::make_dense(chunk);
  Buffer out;
  for (std::size_t at = 0; at < dense.size();) {
    const auto header = read_value<grid::BatchHeader>(dense.slice(at, sizeof(grid::BatchHeader)).data());
    const Bytes batch = dense.slice(at, sizeof header + header.item_bytes);
    at += batch.size();
    if (header.contents != grid::Contents::tile) {
      out.append(batch.span());
      continue;
    }
    for (std::size_t item = sizeof header; item < batch.size(); item += whole) {
      const Bytes tile = batch.slice(item, whole);
      const std::size_t stored = sizes.stored(read_value<grid::TileRecord>(tile.data()));
      out.append_value(grid::BatchHeader{header.block, grid::Contents::tile, u32(stored)});
      out.append(tile.slice(0, stored).span());
    }
  }
  return grid::make_sparse(out.share());
}

class OldFolders {
 public:
  explicit OldFolders(std::span<const Path> folders) {
    for (const Path& folder : folders) {
      add(cluster::DataFolder{folder}.store(), cluster::DataFolder{folder}.etcd());
      for (u32 id = 0; id < cluster::RunFolder::kStores; ++id)
        add(cluster::RunFolder{folder}.store(id), cluster::RunFolder{folder}.etcd(id));
    }
  }

  bool are_old() const { return kOldestFormat <= format_ && format_ <= kNewestOldFormat; }

  std::unique_ptr<RunSource> convert(Scenario scenario) const {
    auto scratch = std::make_unique<os::ScratchFolder>();
    FolderSource::Catalogue catalogue;
    OldLog log = newest_log(*scratch, catalogue.gaps);
    if (log.scenario != scenario.fingerprint)
      throw UserError("--scenario: is not that of this run; name its scenario-copy");
    // Runs had no ids then.
    catalogue.run = {.run = protocol::RunId{log.position.hash},
                     .builds = {{fmt::format("of-format-{}", format_)}},
                     .inputs = std::move(log.inputs),
                     .highest_tick = log.saved ? log.saved->tick : kNoTick};
    for (const protocol::ArchiveRef& archive : log.archives) {
      if (const std::optional<Bytes> bytes = read(archive.chunk)) {
        for (const Value entry : Value::stored_in(bytes->text())[1].items()) add_records(entry, catalogue.entries);
      } else {
        catalogue.gaps.other.push_back("there is no sound copy of " + chunk_file_name(key_of(archive.chunk)));
      }
    }
    std::ranges::move(log.records, std::back_inserter(catalogue.entries));
    for (const std::optional<protocol::Manifest>& checkpoint : {log.saved, log.previous}) {
      if (checkpoint) catalogue.checkpoints.push_back(convert(*checkpoint, scenario.kernel->schema(), scratch->path()));
    }
    auto files = chunk_files_in(scratch->path());
    return std::make_unique<FolderSource>(std::move(scenario), std::move(catalogue), std::move(files),
                                          std::move(scratch));
  }

 private:
  void add(const Path& store, const Path& member) {
    if (etcd::EtcdDisk(member).has_data()) members_.push_back(member);
    chunks_.merge(chunk_files_in(store));
    const Bytes witness = Bytes::copy_of(os::read_file(store / protocol::kWitnessFile).value_or(""));
    if (const std::optional<u64> format = protocol::version_of_witness_file(witness.span())) {
      constexpr std::size_t kIndexOffset = 16;
      format_ = std::max(format_, *format);
      witnessed_ = std::max(witnessed_, read_value<protocol::LogIndex>(witness.data() + kIndexOffset));
    }
  }

  OldLog newest_log(const os::ScratchFolder& scratch, RunSource::Gaps& gaps) const {
    std::vector<OldLog> logs;
    std::vector<Path> sound;
    for (const Path& member : members_) {
      if (std::optional<OldLog> log = read_member(member, scratch)) {
        logs.push_back(*std::move(log));
        sound.push_back(member);
      }
    }
    if (logs.empty())
      throw UserError(fmt::format(
          "a run of format {} has its inputs in etcd alone, and none of these folders has a sound member", format_));
    OldLog& newest = *std::ranges::max_element(logs, {}, [](const OldLog& log) { return log.position.index; });
    // A member by itself drops the last entry unless it had noted that as committed. Nothing rested on that one yet.
    if (!etcd::are_most_members(sound) || witnessed_ > successor(newest.position.index))
      gaps.in_inputs.emplace_back(
          "the members of etcd that are here and sound may be behind; add the other machines' folders");
    return std::move(newest);
  }

  std::optional<Bytes> read(const protocol::ChunkRef& ref) const {
    for (auto [copy, end] = chunks_.equal_range(key_of(ref)); copy != end; ++copy) {
      const Bytes file = Bytes::copy_of(os::read_file(copy->second).value_or(""));
      if (file.size() == protocol::kChunkHeaderBytes + ref.size &&
          hash_bytes(protocol::chunk_in(file).span()) == ref.hash)
        return protocol::chunk_in(file);
    }
    return std::nullopt;
  }

  /// Writes those of its chunks that are sound to the folder, in today's format.
  protocol::Manifest convert(protocol::Manifest checkpoint, const Schema& schema, const Path& folder) const {
    for (protocol::CheckpointChunk& chunk : checkpoint.chunks) {
      const std::optional<Bytes> old = read(chunk.ref);
      if (!old) continue;
      const Bytes bytes = format_ == kOldestFormat ? with_a_batch_for_each_tile(*old, schema) : *old;
      chunk.ref = {chunk.ref.name, bytes.size(), hash_bytes(bytes.span())};
      Buffer file = begin_chunk_file(key_of(chunk.ref), bytes.size());
      file.append(bytes.span());
      os::replace_file(folder / chunk_file_name(key_of(chunk.ref)), file.share().text(), os::Durability::transient);
    }
    return checkpoint;
  }

  u64 format_ = 0;
  protocol::LogIndex witnessed_{};
  std::vector<Path> members_;
  std::multimap<protocol::ChunkKey, Path> chunks_;
};

}  // namespace

std::unique_ptr<RunSource> open_old_run(std::span<const Path> folders, const Path& scenario, scenario::Models models) {
  const OldFolders old(folders);
  if (!old.are_old()) return nullptr;
  if (const auto live = std::ranges::find_if(folders, os::FolderLock::is_held); live != folders.end())
    throw UserError(fmt::format("{}: is in use by an old build; stop that first", live->string()));
  const Path copy = scenario.empty() ? scenario::scenario_copy_in(folders.front()) : scenario;
  if (!fs::exists(copy))
    throw UserError(
        "these folders are of an old format, and have no scenario; name the cluster's scenario-copy with --scenario");
  return old.convert(scenario::load_scenario(copy, models, Acceptance::accepted));
}

}  // namespace tickgrid::data
