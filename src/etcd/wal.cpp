// A file of the log is a series of frames, and then zeros. A frame is a 64-bit length word, a record, and padding to a
// multiple of 8 bytes. A record is a protocol buffer with a type, a checksum and data. The checksum is the CRC-32C of
// all the data so far. It covers neither the length word nor the type, so those are checked against the data.
#include "etcd/wal.hpp"

#include <fmt/format.h>
#include <nmmintrin.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <set>

#include "tickgrid/settings.hpp"

namespace tickgrid::etcd {
namespace {

namespace fs = std::filesystem;

constexpr std::array<std::string_view, 2> kKnownVersions{"3.4", "3.5"};

enum class RecordType : u64 { metadata = 1, entry = 2, hard_state = 3, checksum_seed = 4, snapshot = 5 };

/// The tags of a record's three fields.
constexpr u64 kTypeTag = 0x08;
constexpr u64 kChecksumTag = 0x10;
constexpr u64 kDataTag = 0x1a;

constexpr u64 kSectorBytes = 512;
constexpr u64 kSizeMask = UINT64_MAX >> 8;
/// No election comes near this term. The ids of members, which other records hold in its place, are random 64-bit
/// words.
constexpr u64 kMostTerm = UINT32_MAX;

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

u64 take_varint(std::string_view& bytes) {
  u64 value = 0;
  for (u32 shift = 0; !bytes.empty() && shift < 64; shift += 7) {
    const auto byte = u8(bytes.front());
    bytes.remove_prefix(1);
    value |= u64(byte & 0x7f) << shift;
    if (byte < 0x80) break;
  }
  return value;
}

u64 padding_after(u64 size) { return -size % 8; }

/// Above the size is a flag that says whether there is padding, and how much.
u64 length_word_for(u64 size) { return padding_after(size) == 0 ? size : size | (0x80 | padding_after(size)) << 56; }

/// Every type's data is a protocol buffer that begins with two or three integers, numbered from 1.
struct Payload {
  explicit Payload(std::string_view data) {
    for (; count < integers.size() && !data.empty() && u8(data.front()) == (count + 1) * 8; ++count) {
      data.remove_prefix(1);
      integers[count] = take_varint(data);
    }
    has_more = !data.empty();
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
  std::size_t count = 0;
  bool has_more = false;
};

/// Reads one file through a small buffer. A mapping would kill the supervisor on a read error, or if etcd cut the file.
class FileWindow {
 public:
  explicit FileWindow(const Path& path) : file_(path, std::ios::binary), size_(fs::file_size(path)) {
    if (!file_) throw UserError(fmt::format("{}: cannot open it", path.string()));
  }

  /// Whether the disk has failed a read.
  bool has_failed() const { return file_.bad(); }

  /// Fewer bytes only at the end of the file, or after a failure. They are valid until the next call.
  std::string_view read(u64 offset, u64 count) {
    count = offset < size_ ? std::min(count, size_ - offset) : 0;
    if (offset < start_ || offset + count > start_ + buffer_.size()) {
      start_ = offset;
      buffer_.resize(std::max<u64>(count, 64 * KiB));
      file_.seekg(std::streamoff(offset)).read(buffer_.data(), std::streamsize(buffer_.size()));
      buffer_.resize(file_.gcount());
      file_.clear(file_.rdstate() & std::ios::badbit);
    }
    return std::string_view(buffer_).substr(offset - start_, count);
  }

 private:
  std::ifstream file_;
  u64 size_;
  u64 start_ = 0;
  std::string buffer_;
};

struct Record {
  RecordType type{};
  u32 checksum = 0;
  Payload payload;
  u64 size = 0;
};

/// Nothing unless the record is whole and its checksum is right. It goes by the record's own lengths, not the frame's.
std::optional<Record> read_record(FileWindow& file, u64 offset, u32 checksum_before) {
  constexpr u64 kMostHeaderBytes = 24;
  std::string_view header = file.read(offset, kMostHeaderBytes);
  const u64 available = header.size();
  if (take_varint(header) != kTypeTag) return std::nullopt;
  const auto type = RecordType{take_varint(header)};
  if (take_varint(header) != kChecksumTag) return std::nullopt;
  const auto checksum = u32(take_varint(header));
  // A file's first record has no data. It carries on the checksum of the file before.
  if (offset == sizeof(u64) && type == RecordType::checksum_seed)
    return Record{type, checksum, Payload(""), available - header.size()};

  if (take_varint(header) != kDataTag) return std::nullopt;
  const u64 data_size = take_varint(header);
  const u64 header_size = available - header.size();
  const std::string_view data = file.read(offset + header_size, data_size);
  if (data.size() != data_size || extend_crc32c(checksum_before, data) != checksum) return std::nullopt;
  const Payload payload(data);
  if (!payload.fits(type)) return std::nullopt;
  return Record{type, checksum, payload, header_size + data_size};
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

struct FileEnd {
  RaftPosition entry;
  RaftPosition snapshot;
  std::optional<u64> damaged_at;
};

FileEnd read_to_end(const Path& path) {
  FileWindow file(path);
  FileEnd end;
  u32 checksum = 0;
  for (u64 frame = 0;;) {
    u64 length_word = 0;
    file.read(frame, sizeof length_word).copy(reinterpret_cast<char*>(&length_word), sizeof length_word);
    const u64 offset = frame + sizeof length_word;
    const std::optional<Record> record = read_record(file, offset, checksum);
    if (!record && (length_word == 0 || is_torn(file, offset, length_word)) && !file.has_failed()) return end;
    // etcd may take a sound record with a wrong length word for the end of the log, and forget all that follows.
    if (!record || length_word != length_word_for(record->size)) {
      end.damaged_at = frame;
      return end;
    }
    const auto [first, second, third] = record->payload.integers;
    if (record->type == RecordType::entry) end.entry = {.term = second, .index = third};
    if (record->type == RecordType::snapshot) end.snapshot = {.term = second, .index = first};
    checksum = record->checksum;
    frame = offset + record->size + padding_after(record->size);
  }
}

}  // namespace

bool has_wal(const Path& data_dir) { return fs::exists(wal_folder(data_dir)); }

WalSummary read_wal(const Path& data_dir) {
  std::set<Path, std::greater<>> newest_first;
  for (const auto& file : fs::directory_iterator(wal_folder(data_dir))) {
    if (file.path().extension() == ".wal") newest_first.insert(file.path());
  }
  WalSummary metric;
  for (const Path& path : newest_first) {
    const FileEnd end = read_to_end(path);
    metric.position = std::max({metric.position, end.entry, end.snapshot});
    if (end.damaged_at) metric.damage = fmt::format("byte {} of {}", *end.damaged_at, path.string());
    if (end.entry != RaftPosition{}) break;
  }
  return metric;
}

void remove_spare_wal_files(const Path& data_dir) {
  for (const char* name : {"0.tmp", "1.tmp"}) fs::remove(wal_folder(data_dir) / name);
}

void require_known_wal_format(const Path& program, std::string_view printed_version) {
  const auto is_named = [&](std::string_view version) {
    return printed_version.find(fmt::format("etcd Version: {}.", version)) != std::string_view::npos;
  };
  if (std::ranges::any_of(kKnownVersions, is_named)) return;
  throw UserError(fmt::format(
      "{} says \"{}\", but tickgrid reads etcd's write-ahead log, and knows its format only for etcd {}; "
      "install one of those, or name it in TICKGRID_ETCD",
      program.string(), printed_version.substr(0, printed_version.find('\n')), fmt::join(kKnownVersions, " and ")));
}

}  // namespace tickgrid::etcd
