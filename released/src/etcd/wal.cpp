// A file of the log is a series of frames, and then zeros. A frame is a 64-bit length word, a record, and padding to a
// multiple of 8 bytes. A record is a protocol buffer with a type, a checksum and data. The checksum is the CRC-32C of
// all the data so far. It covers neither the length word nor the type, so those are checked against the data.
#include "etcd/wal.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <nmmintrin.h>

#include <algorithm>
#include <array>
#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>
#include <utility>

#include "tickgrid/settings.hpp"

namespace tickgrid::etcd {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kKnownVersion = "3.4";

enum class RecordType : u64 { metadata = 1, entry = 2, hard_state = 3, checksum_seed = 4, snapshot = 5 };

/// The numbers of a record's three fields.
constexpr u32 kTypeField = 1;
constexpr u32 kChecksumField = 2;
constexpr u32 kDataField = 3;

constexpr u64 kSectorBytes = 512;
constexpr u64 kSizeMask = UINT64_MAX >> 8;
/// No election comes near this term. The ids of members, which other records hold in its place, are random 64-bit
/// words.
constexpr u64 kMostTerm = UINT32_MAX;
/// Each term begins with an entry that has no command.
constexpr std::size_t kMostEmptyEntryBytes = 24;
constexpr u64 kWindowBytes = 64 * KiB;

Path wal_folder(const Path& data_dir) { return data_dir / "member" / "wal"; }

[[gnu::target("sse4.2")]] u32 take_crc32c_of_words(u32 state, std::string_view& bytes) {
  for (; bytes.size() >= sizeof(u64); bytes.remove_prefix(sizeof(u64)))
    state = u32(_mm_crc32_u64(state, read_value<u64>(reinterpret_cast<const std::byte*>(bytes.data()))));
  return state;
}

/// A file has 64 MB, and another member is waiting for the answer, so the processor's instruction is used if it has
/// one.
u32 extend_crc32c(u32 crc, std::string_view bytes) {
  constexpr u32 kPolynomial = 0x82f63b78;
  u32 state = __builtin_cpu_supports("sse4.2") ? take_crc32c_of_words(~crc, bytes) : ~crc;
  for (const char byte : bytes) {
    state ^= u8(byte);
    for (int bit = 0; bit < 8; ++bit) state = (state >> 1) ^ (state % 2 * kPolynomial);
  }
  return ~state;
}

u64 padding_after(u64 size) { return -size % 8; }

/// Above the size is a flag that says whether there is padding, and how much.
u64 length_word_for(u64 size) { return padding_after(size) == 0 ? size : size | (0x80 | padding_after(size)) << 56; }

/// Moves on to the next field, but only if it is that one.
bool next_is(protozero::pbf_reader& fields, u32 number,
             protozero::pbf_wire_type type = protozero::pbf_wire_type::varint) {
  protozero::pbf_reader ahead = fields;
  if (!ahead.next() || ahead.tag() != number || ahead.wire_type() != type) return false;
  fields = ahead;
  return true;
}

/// Every type's data is a protocol buffer that begins with two or three integers, numbered from 1.
struct Payload {
  explicit Payload(std::string_view data) {
    protozero::pbf_reader fields(data.data(), data.size());
    for (; count < integers.size() && next_is(fields, count + 1); ++count) integers[count] = fields.get_uint64();
    has_more = fields.length() > 0;
  }

  bool fits(RecordType type) const {
    const auto [first, second, third] = integers;
    switch (type) {
      case RecordType::metadata:  // the member's id, and the cluster's
        return count == 2 && !has_more;
      case RecordType::entry:  // its kind, term and index, and perhaps a command
        return count == 3 && second != 0 && second <= kMostTerm && third != 0;
      case RecordType::hard_state:  // the term, the vote and the commit index
        return count == 3 && first != 0 && !has_more;
      case RecordType::snapshot:  // its index and term, and since 3.5 the members
        return count == 2 && second <= kMostTerm;
      default:
        return false;
    }
  }

  std::array<u64, 3> integers{};
  u32 count = 0;
  bool has_more = false;
};

/// Reads one file through a small buffer. A mapping would kill the supervisor on a read error, or if etcd cut the file.
class FileWindow {
 public:
  explicit FileWindow(const Path& path) : file_(os::open_to_read(path)), size_(fs::file_size(path)) {
    if (!file_) throw UserError(fmt::format("{}: cannot open it", path.string()));
    // What the system reads ahead no longer counts as a hole, so all of the file's unused space would be read.
    ::posix_fadvise(file_.get(), 0, 0, POSIX_FADV_RANDOM);
  }

  /// Whether the disk has failed a read.
  bool has_failed() const { return has_failed_; }

  /// Fewer bytes only at the end of the file, or after a failure. They are valid until the next call.
  std::string_view read(u64 offset, u64 count) {
    count = offset < size_ ? std::min(count, size_ - offset) : 0;
    if (offset < start_ || offset + count > start_ + buffer_.size()) {
      start_ = offset - offset % kWindowBytes;
      buffer_.resize((offset + count - start_) / kWindowBytes * kWindowBytes + kWindowBytes);
      u64 filled = 0;
      for (ssize_t got = 1; got > 0 && filled < buffer_.size(); filled += std::max<ssize_t>(got, 0)) {
        got = ::pread(file_.get(), buffer_.data() + filled, buffer_.size() - filled, off_t(start_ + filled));
        has_failed_ |= got < 0 && start_ + filled < offset + count;
      }
      buffer_.resize(filled);
    }
    if (offset - start_ > buffer_.size()) return {};
    return std::string_view(buffer_).substr(offset - start_, count);
  }

  /// The first word at or after `offset` that is not zero.
  std::optional<u64> next_word(u64 offset) {
    static constexpr std::array<char, kSectorBytes> kZeros{};
    for (;; offset += kSectorBytes - offset % kSectorBytes) {
      if (offset >= start_ + buffer_.size()) {
        const off_t data = ::lseek(file_.get(), off_t(offset), SEEK_DATA);
        if (data < 0 && errno == ENXIO) return std::nullopt;
        if (data >= 0) offset = data;
      }
      const std::string_view part = read(offset, kSectorBytes - offset % kSectorBytes);
      if (part.empty()) return std::nullopt;
      if (part != std::string_view(kZeros.data(), part.size())) return offset + part.find_first_not_of('\0') / 8 * 8;
    }
  }

  u64 word_at(u64 offset) {
    u64 word = 0;
    read(offset, sizeof word).copy(reinterpret_cast<char*>(&word), sizeof word);
    return word;
  }

 private:
  os::UniqueFd file_;
  u64 size_;
  u64 start_ = 0;
  std::string buffer_;
  bool has_failed_ = false;
};

struct Record {
  RecordType type{};
  u32 checksum = 0;
  Payload payload;
  u64 size = 0;
  /// Valid until the file is read again.
  std::string_view data = {};
};

/// Nothing unless the record is whole and its checksum is right. It goes by the record's own lengths, not the frame's.
/// Without the checksum before it, only its form is checked.
std::optional<Record> read_record(FileWindow& file, u64 offset, std::optional<u32> checksum_before) try {
  constexpr u64 kMostHeaderBytes = 24;
  const std::string_view header = file.read(offset, kMostHeaderBytes);
  protozero::pbf_reader fields(header.data(), header.size());
  if (!next_is(fields, kTypeField)) return std::nullopt;
  const auto type = RecordType{fields.get_uint64()};
  if (!next_is(fields, kChecksumField)) return std::nullopt;
  const u32 checksum = fields.get_uint32();
  // A file's first record has no data. It carries on the checksum of the file before.
  if (offset == sizeof(u64) && type == RecordType::checksum_seed)
    return Record{type, checksum, Payload(""), header.size() - fields.length()};

  if (!next_is(fields, kDataField, protozero::pbf_wire_type::length_delimited)) return std::nullopt;
  // The reader would give the length only along with the data, which is not in the window yet.
  const char* end = fields.data().data();
  const u64 data_size = protozero::decode_varint(&end, header.data() + header.size());
  const auto header_size = u64(end - header.data());
  const std::string_view data = file.read(offset + header_size, data_size);
  if (data.size() != data_size) return std::nullopt;
  if (checksum_before && extend_crc32c(*checksum_before, data) != checksum) return std::nullopt;
  const Payload payload(data);
  if (!payload.fits(type)) return std::nullopt;
  return Record{type, checksum, payload, header_size + data_size, data};
} catch (const protozero::exception&) {
  return std::nullopt;
}

/// This is etcd's own test for a write that was cut short: the frame goes past the end of the file, or its part of some
/// sector is still all zeros.
bool is_torn(FileWindow& file, u64 offset, u64 length_word) {
  const u64 size = length_word & kSizeMask;
  if (length_word != length_word_for(size)) return false;
  for (const u64 end = offset + size + padding_after(size); offset < end;) {
    const u64 count = std::min(end - offset, kSectorBytes - offset % kSectorBytes);
    const std::string_view part = file.read(offset, count);
    if (part.size() < count || part.find_first_not_of('\0') == std::string_view::npos) return true;
    offset += count;
  }
  return false;
}

u64 frame_after(u64 frame, u64 size) { return frame + sizeof(u64) + size + padding_after(size); }

std::optional<Record> read_frame(FileWindow& file, u64 frame, std::optional<u32> checksum_before) {
  const u64 length_word = file.word_at(frame);
  if (length_word == 0 || length_word != length_word_for(length_word & kSizeMask)) return std::nullopt;
  std::optional<Record> record = read_record(file, frame + sizeof(u64), checksum_before);
  return record && length_word == length_word_for(record->size) ? record : std::nullopt;
}

void note_last_entry(RaftPosition entry, WalSummary& inspection) {
  std::vector<TermStart>& starts = inspection.term_starts;
  if (entry.index > inspection.position.index + 1) starts.clear();
  while (!starts.empty() && starts.back().index >= entry.index) starts.pop_back();
  if (starts.empty() || starts.back().term != entry.term)
    starts.push_back({.term = entry.term, .index = entry.index, .awaits_mark = !starts.empty()});
  while (!inspection.tail.empty() && inspection.tail.back().position.index >= entry.index) inspection.tail.pop_back();
  inspection.position = entry;
}

void note(const Record& record, WalSummary& inspection) {
  const auto [first, second, third] = record.payload.integers;
  if (record.type == RecordType::metadata) inspection.member = first;
  if (record.type == RecordType::entry) {
    note_last_entry({.term = second, .index = third}, inspection);
    inspection.tail.push_back({inspection.position, std::string(record.data)});
    TermStart& start = inspection.term_starts.back();
    if (record.data.size() > kMostEmptyEntryBytes && std::exchange(start.awaits_mark, false))
      start.mark = extend_crc32c(0, record.data);
  }
  if (record.type == RecordType::hard_state) {
    const u64 index = std::min(third, inspection.position.index);
    const auto next = std::ranges::upper_bound(inspection.term_starts, index, {}, &TermStart::index);
    if (next != inspection.term_starts.begin()) inspection.committed = {.term = std::prev(next)->term, .index = index};
    const auto is_kept = [&](const RaftEntry& entry) {
      return entry.position.index > std::min(index, inspection.keeps_entries_after);
    };
    inspection.tail.erase(inspection.tail.begin(), std::ranges::find_if(inspection.tail, is_kept));
    inspection.current_term = first;
    inspection.commit_index = third;
  }
  if (record.type == RecordType::snapshot) inspection.snapshot = {.term = second, .index = first};
  // A snapshot that is not of this log has come from the leader, and replaces it.
  if (record.type == RecordType::snapshot && (first > inspection.position.index || second > inspection.position.term)) {
    inspection.term_starts.clear();
    inspection.tail.clear();
    note_last_entry({.term = second, .index = first}, inspection);
  }
}

void read_to_end(FileWindow& file, WalSummary& inspection) {
  WalSummary::Place& end = inspection.end;
  while (const std::optional<Record> record = read_frame(file, end.frame, end.checksum)) {
    note(*record, inspection);
    end.checksum = record->checksum;
    end.frame = frame_after(end.frame, record->size);
  }
}

/// Whether the records from here on span a sync, which means that all before them was once on the disk. One write is
/// some entries and then perhaps the state, and etcd syncs it before it begins the next.
bool spans_a_sync(FileWindow& file, u64 from, bool has_entries) {
  bool is_whole = false;
  for (std::optional<u64> frame = file.next_word(from); frame;) {
    const std::optional<Record> record = read_frame(file, *frame, std::nullopt);
    frame = file.next_word(frame_after(*frame, record ? record->size : 0));
    if (!record) continue;
    if (is_whole) return true;
    is_whole = has_entries && record->type == RecordType::hard_state;
    has_entries |= record->type == RecordType::entry;
  }
  return false;
}

/// Says why a file's sound records end where they do.
void examine_end(FileWindow& file, bool is_newest, WalSummary& inspection) {
  const u64 frame = inspection.end.frame;
  const u64 length_word = file.word_at(frame);
  const u64 body = frame + sizeof(u64);
  const std::optional<Record> record = read_record(file, body, inspection.end.checksum);
  // etcd may take a sound record with a wrong length word for the end of the log, and forget all that follows. A power
  // cut can part the two only if they are in different sectors.
  const bool looks_torn =
      record ? length_word == 0 && body % kSectorBytes == 0 : length_word == 0 || is_torn(file, body, length_word);
  const bool is_entry = record && record->type == RecordType::entry;
  inspection.has_gap = looks_torn && file.next_word(frame_after(frame, length_word & kSizeMask));
  // A file is synced before the next is begun.
  const bool was_synced =
      is_newest ? inspection.has_gap && spans_a_sync(file, body, is_entry) : inspection.has_gap || length_word != 0;
  if (!looks_torn || was_synced || file.has_failed())
    inspection.damage = fmt::format("byte {} of {}", frame, inspection.end.file.string());
}

/// Adds records to a sound log, in one write.
class WalWriter {
 public:
  explicit WalWriter(const WalSummary& log) : end_(log.end) {
    if (!log.damage.empty()) throw UserError("its log is damaged, at " + log.damage);
  }

  void add(RecordType type, const std::string& data) {
    end_.checksum = extend_crc32c(end_.checksum, data);
    std::string record;
    protozero::pbf_writer fields(record);
    fields.add_uint64(kTypeField, u64(type));
    fields.add_uint32(kChecksumField, end_.checksum);
    fields.add_bytes(kDataField, data);
    const u64 length_word = length_word_for(record.size());
    frames_.append(reinterpret_cast<const char*>(&length_word), sizeof length_word);
    frames_.append(record).append(padding_after(record.size()), '\0');
  }

  /// Its fields are the term, the vote and the commit index.
  void begin_term(u64 term, u64 commit_index) {
    std::string state;
    protozero::pbf_writer fields(state);
    fields.add_uint64(1, term);
    fields.add_uint64(2, 0);
    fields.add_uint64(3, commit_index);
    add(RecordType::hard_state, state);
  }

  void write() const {
    const os::UniqueFd file(::open(end_.file.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC));
    if (::ftruncate(file.get(), off_t(end_.frame)) != 0 ||
        ::write(file.get(), frames_.data(), frames_.size()) != std::ssize(frames_) || ::fsync(file.get()) != 0)
      throw UserError(fmt::format("{}: cannot write it", end_.file.string()));
  }

 private:
  WalSummary::Place end_;
  std::string frames_;
};

/// Entries from before the terms that are known are taken to be there.
bool has_entry(const WalSummary& log, RaftPosition entry) {
  u64 term = entry.term;
  for (const TermStart& start : log.term_starts) {
    if (start.index <= entry.index) term = start.term;
  }
  return entry.index <= log.position.index && term == entry.term;
}

std::vector<Path> files_in(const Path& wal) {
  std::vector<Path> files;
  if (!fs::exists(wal)) return files;
  for (const auto& file : fs::directory_iterator(wal)) {
    if (file.path().extension() == ".wal") files.push_back(file.path());
  }
  std::ranges::sort(files);
  return files;
}

WalSummary read_files(const std::vector<Path>& files, WalSummary inspection = {}) {
  for (const Path& path : files) {
    FileWindow file(path);
    inspection.end = {path};
    read_to_end(file, inspection);
    examine_end(file, path == files.back(), inspection);
  }
  return inspection;
}

}  // namespace

bool has_wal(const Path& data_dir) { return fs::exists(wal_folder(data_dir)); }

std::vector<Path> wal_files(const Path& data_dir) { return files_in(wal_folder(data_dir)); }

WalSummary read_wal(const Path& data_dir) { return read_files(wal_files(data_dir)); }

std::vector<RaftEntry> read_entries_after(const Path& data_dir, u64 index) {
  return read_files(wal_files(data_dir), {.keeps_entries_after = index}).tail;
}

WalSummary read_wal_of_copy(const Path& copy) { return read_files(files_in(copy / "wal")); }

bool looks_truncated(const WalSummary& inspection) {
  constexpr u64 kAllocatedBytes = 64'000'000;
  if (inspection.end.file.empty()) return true;
  const u64 size = fs::file_size(inspection.end.file);
  return size < kAllocatedBytes && (size == 0 || size != inspection.end.frame);
}

// It is a protocol buffer with a checksum and data.
std::optional<Path> find_unsound_snapshot(const Path& data_dir, const WalSummary& log) {
  if (log.snapshot.index == 0) return std::nullopt;
  const Path file =
      data_dir / "member" / "snap" / fmt::format("{:016x}-{:016x}.snap", log.snapshot.term, log.snapshot.index);
  const std::string contents = os::read_file(file).value_or("");
  try {
    protozero::pbf_reader fields(contents);
    if (!next_is(fields, 1)) return file;
    const u32 checksum = fields.get_uint32();
    if (!next_is(fields, 2, protozero::pbf_wire_type::length_delimited)) return file;
    if (extend_crc32c(0, fields.get_bytes()) != checksum || fields.length() > 0) return file;
  } catch (const protozero::exception&) {
    return file;
  }
  return std::nullopt;
}

void follow_wal(const Path& data_dir, WalSummary& inspection) {
  for (const Path& path : wal_files(data_dir)) {
    if (path < inspection.end.file) continue;
    FileWindow file(path);
    if (path != inspection.end.file) inspection.end = {path};
    read_to_end(file, inspection);
  }
}

void commit_whole_wal(const Path& data_dir) {
  const WalSummary log = read_wal(data_dir);
  WalWriter writer(log);
  writer.begin_term(log.position.term + kTermsOfAnEra, log.position.index);
  writer.write();
}

void append_to_wal(const Path& data_dir, std::span<const RaftEntry> entries) {
  const WalSummary log = read_wal(data_dir);
  // An entry replaces the one with its index, and all that follow, so none is written that is there already.
  while (!entries.empty() && has_entry(log, entries.front().position)) entries = entries.subspan(1);
  if (entries.empty()) return;
  WalWriter writer(log);
  if (const u64 term = entries.back().position.term; term > log.current_term) writer.begin_term(term, log.commit_index);
  for (const RaftEntry& entry : entries) writer.add(RecordType::entry, entry.data);
  writer.write();
}

void remove_spare_wal_files(const Path& data_dir) {
  for (const char* name : {"0.tmp", "1.tmp"}) fs::remove(wal_folder(data_dir) / name);
}

void require_known_wal_format(const Path& program, std::string_view printed_version) {
  if (printed_version.find(fmt::format("etcd Version: {}.", kKnownVersion)) != std::string_view::npos) return;
  throw UserError(
      fmt::format("{} says \"{}\", but tickgrid reads etcd's write-ahead log, and knows its format only for etcd {}; "
                  "install that, or name it in TICKGRID_ETCD",
                  program.string(), printed_version.substr(0, printed_version.find('\n')), kKnownVersion));
}

}  // namespace tickgrid::etcd
