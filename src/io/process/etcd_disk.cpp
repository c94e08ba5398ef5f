#include "io/process/etcd_disk.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <array>
#include <fstream>
#include <set>

#include "tickgrid/settings.hpp"

namespace tickgrid {
namespace {

namespace fs = std::filesystem;

constexpr int kMostSetAside = 3;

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

/// A protocol buffer of the shape that the log's records share: small-numbered integers, and then some bytes.
struct Fields {
  explicit Fields(std::string_view message) {
    while (!message.empty()) {
      const u64 tag = take_varint(message);
      const u64 value = take_varint(message);
      if (tag % 8 != 0) {
        bytes = message.substr(0, value);
        return;
      }
      if (tag / 8 < integers.size()) integers[tag / 8] = value;
    }
  }

  std::array<u64, 4> integers{};
  std::string_view bytes;
};

struct SegmentEnd {
  RaftPosition entry;
  RaftPosition snapshot;
};

/// Each record follows a word that has its size, and above that its padding. The rest of the file is zeros.
SegmentEnd read_segment(const Path& path) {
  constexpr u64 kEntry = 2;
  constexpr u64 kSnapshot = 5;
  std::ifstream file(path, std::ios::binary);
  SegmentEnd end;
  std::array<char, 64> start{};
  for (u64 word = 0; file.read(reinterpret_cast<char*>(&word), sizeof word) && word != 0;) {
    const u64 size = word & (UINT64_MAX >> 8);
    const u64 taken = std::min<u64>(size, start.size());
    if (!file.read(start.data(), std::streamsize(taken))) break;
    file.ignore(std::streamsize(size - taken + (word >> 56 & 7)));
    const Fields record({start.data(), taken});
    const auto inside = Fields(record.bytes).integers;
    if (record.integers[1] == kEntry && inside[3] != 0) end.entry = {.term = inside[2], .index = inside[3]};
    if (record.integers[1] == kSnapshot) end.snapshot = {.term = inside[2], .index = inside[1]};
  }
  if (!file && !file.eof()) throw UserError(fmt::format("{}: cannot read it", path.string()));
  return end;
}

}  // namespace

bool EtcdDisk::has_data() const { return fs::exists(folder_ / "member" / "wal"); }

RaftPosition EtcdDisk::position() const {
  std::set<Path, std::greater<>> newest_first;
  for (const auto& file : fs::directory_iterator(folder_ / "member" / "wal")) {
    if (file.path().extension() == ".wal") newest_first.insert(file.path());
  }
  RaftPosition position;
  for (const Path& segment : newest_first) {
    const SegmentEnd end = read_segment(segment);
    position = std::max({position, end.entry, end.snapshot});
    if (end.entry != RaftPosition{}) break;
  }
  return position;
}

std::optional<i64> EtcdDisk::stamp_ms() const {
  if (!fs::exists(folder_ / "stamp")) return std::nullopt;
  return std::atoll(read_required_file(folder_ / "stamp").c_str());
}

i64 EtcdDisk::stamp(Keeping keeping) const {
  const auto now_ms = i64(in_ms(std::chrono::system_clock::now().time_since_epoch()));
  const i64 next_ms = std::max(now_ms, stamp_ms().value_or(0) + 1);
  replace_file(folder_ / "stamp", std::to_string(next_ms), keeping);
  return next_ms;
}

bool EtcdDisk::is_joining() const { return fs::exists(folder_ / "joining"); }

void EtcdDisk::set_joining(bool joining) const {
  if (joining) return replace_file(folder_ / "joining", "", Keeping::durable);
  if (fs::remove(folder_ / "joining")) ::fsync(open_to_read(folder_).get());
}

Path EtcdDisk::make_room_aside() const {
  const auto aside = [&](int age) { return folder_ / fmt::format("set-aside-{}", age); };
  int free = 1;
  while (free < kMostSetAside && fs::exists(aside(free))) ++free;
  fs::remove_all(aside(free));
  for (; free > 1; --free) fs::rename(aside(free - 1), aside(free));
  return aside(1);
}

void EtcdDisk::set_data_aside() const {
  if (fs::exists(folder_ / "member")) fs::rename(folder_ / "member", make_room_aside());
}

void EtcdDisk::copy_data_aside() const {
  const Path copy = folder_ / "copying";
  fs::remove_all(copy);
  fs::remove(folder_ / "member" / "wal" / "0.tmp");  // etcd's spare segments
  fs::remove(folder_ / "member" / "wal" / "1.tmp");
  fs::copy(folder_ / "member", copy, fs::copy_options::recursive);
  fs::rename(copy, make_room_aside());
}

StampMemory::StampMemory(std::string_view member) {
  UniqueFd memory(::shm_open(fmt::format("/tickgrid-{}", member).c_str(), O_RDWR | O_CREAT, 0600));
  struct stat status {};
  if (::fstat(memory.get(), &status) == 0 && status.st_uid == ::geteuid()) memory_ = std::move(memory);
}

void StampMemory::keep(std::optional<i64> stamp_ms) const {
  const i64 least_ms = stamp_ms.value_or(INT64_MAX);
  // Only the first write can fail, and that leaves it empty.
  std::ignore = ::pwrite(memory_.get(), &least_ms, sizeof least_ms, 0);
}

bool StampMemory::vouches_for(std::optional<i64> stamp_ms) const {
  i64 least_ms = 0;
  return ::pread(memory_.get(), &least_ms, sizeof least_ms, 0) == sizeof least_ms && stamp_ms >= least_ms;
}

}  // namespace tickgrid
