#include "etcd/files/disk.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <array>
#include <map>
#include <ranges>
#include <system_error>

#include "etcd/files/database.hpp"
#include "etcd/files/term_history.hpp"
#include "os/resources.hpp"

namespace tickgrid::etcd {
namespace {

namespace fs = std::filesystem;

constexpr const char* kPeerUrlFile = "peer-url";
constexpr std::string_view kSetAside = "set-aside-";
/// etcd allocates one file of its log, and the next, in advance.
constexpr u64 kWalBytes = 128 * MiB;
/// So many of the copies that were set aside last are kept, as far as they fit in this much. The newest always is.
constexpr std::size_t kSpareCopies = 3;
constexpr u64 kSpareCopyBytes = 256 * MiB;

struct Remembered {
  i64 least_stamp_ms = INT64_MAX;
  RaftPosition position;
};

Path database_in(const Path& folder) { return folder / "member" / "snap" / "db"; }
Path run_file_in(const Path& folder) { return folder / "member" / "run"; }

/// The second number shows damage to the first.
std::string run_file_contents(u64 run) { return fmt::format("{:016x} {:016x}\n", run, ~run); }

void sync(const Path& path) {
  if (::fsync(os::open_to_read(path).get()) != 0)
    throw fs::filesystem_error("cannot sync", path, std::error_code(errno, std::system_category()));
}

/// The first place at which the disk does not have what the system's cache has. Pages that a process has mapped cannot
/// be dropped from that cache, so they are compared instead.
std::optional<u64> find_difference_from_cache(const Path& path) {
  struct alignas(4 * KiB) Block : std::array<char, 256 * KiB> {};
  constexpr int kLooks = 4;
  const os::UniqueFd cached = os::open_to_read(path);
  // By its descriptor, since etcd may put another file in its place.
  const os::UniqueFd direct(
      ::open(fmt::format("/proc/self/fd/{}", cached.get()).c_str(), O_RDONLY | O_DIRECT | O_CLOEXEC));
  if (!cached || !direct) return std::nullopt;
  const auto block = std::make_unique<Block>();
  const auto read = [&](const os::UniqueFd& file, u64 offset) -> std::optional<std::string> {
    const ssize_t got = ::pread(file.get(), block->data(), block->size(), off_t(offset));
    if (got < 0) return errno == EIO ? std::optional("unreadable") : std::nullopt;
    return std::string(block->data(), got);
  };
  for (u64 offset = 0; offset < fs::file_size(path); offset += sizeof(Block)) {
    // A direct read first writes out what is pending, so a block that stays the same in the cache must match.
    const auto expected = read(cached, offset);
    int looks = 0;
    for (; looks < kLooks; ++looks) {
      const auto found = read(direct, offset);
      if (!found || !expected || found == expected || read(cached, offset) != expected) break;
    }
    if (looks == kLooks) return offset;
  }
  return std::nullopt;
}

/// A log's last file is mostly zeros, which etcd has allocated in advance. They read the same without their blocks.
void free_unused_blocks(const Path& copy) {
  std::error_code ignored;
  std::string block(MiB, '\0');
  for (const fs::directory_entry& entry : fs::directory_iterator(copy / "wal", ignored)) {
    const os::UniqueFd file(::open(entry.path().c_str(), O_RDWR | O_CLOEXEC));
    for (off_t end = ::lseek(file.get(), 0, SEEK_END); end > 0;) {
      const off_t from = (end - 1) / off_t(MiB) * off_t(MiB);
      if (::pread(file.get(), block.data(), end - from, from) != end - from) break;
      if (block.find_last_not_of('\0', end - from - 1) != std::string::npos) break;
      ::fallocate(file.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, from, MiB);
      end = from;
    }
  }
}

}  // namespace

bool EtcdDisk::has_database() const { return fs::exists(database_in(folder_)) && !fs::is_empty(database_in(folder_)); }

u64 EtcdDisk::applied_index() const { return read_applied_index(database_in(folder_)); }

/// etcd skips every entry that its database claims to have applied. With a false claim it would vote and lead, serve
/// nobody, and send that database to any member that is behind. A sound one is never ahead of its log.
std::string EtcdDisk::find_silent_damage(const WalSummary& log) const {
  if (const u64 applied = applied_index(); log.damage.empty() && applied > log.position.index)
    return fmt::format("which claims to have applied entry {} though its log ends at {}", applied, log.position.index);
  const std::optional<u64> page = find_endless_page(database_in(folder_));
  return page ? fmt::format("whose page {} reaches beyond its end", *page) : "";
}

std::optional<Release> EtcdDisk::series() const { return parse_release(read_cluster_version(database_in(folder_))); }

WalSummary EtcdDisk::read_log() const {
  WalSummary log = read_wal(folder_);
  recall_term_starts(folder_ / "member", log);
  return log;
}

void EtcdDisk::follow_log(WalSummary& reading) const {
  const RaftPosition snapshot = reading.snapshot;
  follow_wal(folder_, reading);
  if (reading.snapshot != snapshot) recall_term_starts(folder_ / "member", reading);
}

WalSummary EtcdDisk::read_log_of_copy(const Path& copy) {
  WalSummary log = read_wal_of_copy(copy);
  recall_term_starts(copy, log);
  return log;
}

std::vector<Path> EtcdDisk::find_unsound_small_files() const {
  std::vector<Path> files;
  // A running etcd deletes a snapshot once it has later ones.
  if (const auto file = find_unsound_snapshot(folder_, read_log());
      file && file == find_unsound_snapshot(folder_, read_log()))
    files.push_back(*file);
  if (const auto file = find_damaged_term_starts(folder_ / "member")) files.push_back(*file);
  if (fs::exists(run_file_in(folder_)) && run() == 0) files.push_back(run_file_in(folder_));
  if (const Path file = folder_ / "member" / kPeerUrlFile; fs::exists(file) && !peer_url()) files.push_back(file);
  return files;
}

std::string EtcdDisk::find_rot() const {
  for (const Path& file : wal_files(folder_)) ::posix_fadvise(os::open_to_read(file).get(), 0, 0, POSIX_FADV_DONTNEED);
  // A write that is under way looks like damage only once.
  if (const std::string damage = read_log().damage; !damage.empty() && read_log().damage == damage)
    return "has a damaged write-ahead log, at " + damage;
  const std::optional<u64> offset = find_difference_from_cache(database_in(folder_));
  return offset ? fmt::format("has a database that has changed on the disk, at or after byte {}", *offset) : "";
}

u64 EtcdDisk::used_bytes() const {
  u64 bytes = fs::file_size(database_in(folder_));
  for (const Path& file : wal_files(folder_)) bytes += ::lseek(os::open_to_read(file).get(), 0, SEEK_HOLE);
  return bytes;
}

bool EtcdDisk::has_room_for_member(u64 database_bytes) const {
  // The leader's database arrives beside the one that it replaces.
  const u64 bytes = kWalBytes + 2 * database_bytes;
  // To go beyond this limit would be a fatal signal.
  if (rlimit limit{}; ::getrlimit(RLIMIT_FSIZE, &limit) == 0 && limit.rlim_cur < bytes) return false;
  const Path trial = folder_ / "room";
  const os::UniqueFd file(::open(trial.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  fs::remove(trial);
  return ::posix_fallocate(file.get(), 0, off_t(bytes)) == 0;
}

std::optional<i64> EtcdDisk::stamp_ms() const {
  if (!fs::exists(folder_ / "stamp")) return std::nullopt;
  return std::atoll(os::read_required_file(folder_ / "stamp").c_str());
}

i64 EtcdDisk::stamp(os::Durability durability) const {
  const auto now_ms = i64(in_ms(std::chrono::system_clock::now().time_since_epoch()));
  const i64 next_ms = std::max(now_ms, stamp_ms().value_or(0) + 1);
  os::replace_file(folder_ / "stamp", std::to_string(next_ms), durability);
  return next_ms;
}

u64 EtcdDisk::run() const {
  if (!fs::exists(run_file_in(folder_))) return 0;
  const std::string text = os::read_required_file(run_file_in(folder_));
  const u64 run = std::strtoull(text.c_str(), nullptr, 16);
  return text == run_file_contents(run) ? run : 0;
}

void EtcdDisk::note_run(u64 run) const {
  os::replace_file(run_file_in(folder_), run_file_contents(run), os::Durability::durable);
}

// It is written twice, so that a damaged file is not taken for another URL.
std::optional<std::string> EtcdDisk::peer_url() const {
  const std::string text = os::read_file(run_file_in(folder_).replace_filename(kPeerUrlFile)).value_or("");
  const std::string url = text.substr(0, text.find('\n'));
  return text == url + "\n" + url ? std::optional(url) : std::nullopt;
}

void EtcdDisk::note_peer_url(const std::string& url) const {
  os::update_file(run_file_in(folder_).replace_filename(kPeerUrlFile), url + "\n" + url);
}

u64 EtcdDisk::lot() const {
  const u64 kept = std::strtoull(os::read_file(folder_ / "lot").value_or("").c_str(), nullptr, 10);
  return kept != 0 ? kept : os::random_word();
}

u64 EtcdDisk::founding() const {
  return std::strtoull(os::read_file(folder_ / "founding").value_or("").c_str(), nullptr, 10);
}

void EtcdDisk::note_founding(u64 lots) const { os::update_file(folder_ / "founding", std::to_string(lots)); }

void EtcdDisk::keep_lot(u64 lot) const {
  const std::string text = std::to_string(lot);
  if (os::read_file(folder_ / "lot") != text) os::replace_file(folder_ / "lot", text, os::Durability::durable);
}

bool EtcdDisk::is_joining() const { return fs::exists(folder_ / "joining"); }

void EtcdDisk::set_joining(bool joining) const {
  if (joining) return os::replace_file(folder_ / "joining", "", os::Durability::durable);
  if (fs::remove(folder_ / "joining")) ::fsync(os::open_to_read(folder_).get());
}

Path EtcdDisk::make_room_aside() const {
  const auto aside = [&](int age) { return folder_ / fmt::format("{}{}", kSetAside, age); };
  int free = 1;
  while (fs::exists(aside(free))) ++free;
  for (; free > 1; --free) fs::rename(aside(free - 1), aside(free));
  return aside(1);
}

void EtcdDisk::set_data_aside() const {
  if (!fs::exists(folder_ / "member")) return;
  const Path copy = make_room_aside();
  fs::rename(folder_ / "member", copy);
  sync(folder_);
  free_unused_blocks(copy);
}

void EtcdDisk::copy_data_aside() const {
  const Path copy = folder_ / "scratch";
  fs::remove_all(copy);
  remove_spare_wal_files(folder_);
  try {
    fs::copy(folder_ / "member", copy, fs::copy_options::recursive);
    free_unused_blocks(copy);
    for (const auto& entry : fs::recursive_directory_iterator(copy)) sync(entry.path());
    sync(copy);
  } catch (const fs::filesystem_error&) {
    fs::remove_all(copy);  // or it would keep a full disk full
    throw;
  }
  fs::rename(copy, make_room_aside());
  sync(folder_);
}

void EtcdDisk::discard_data() const { discard(folder_ / "member"); }

std::vector<Path> EtcdDisk::copies() const {
  std::map<int, Path> by_age;
  for (const auto& entry : fs::directory_iterator(folder_)) {
    const std::string name = entry.path().filename();
    const int age = name.starts_with(kSetAside) ? std::atoi(name.substr(kSetAside.size()).c_str()) : 0;
    if (name == fmt::format("{}{}", kSetAside, age)) by_age[age] = entry.path();
  }
  const auto paths = std::views::values(by_age);
  return {paths.begin(), paths.end()};
}

std::vector<Path> EtcdDisk::surplus_copies() const {
  std::vector<Path> surplus;
  u64 bytes = 0;
  for (std::size_t newer = 0; const Path& copy : copies()) {
    std::error_code ignored;
    for (auto entry = fs::recursive_directory_iterator(copy, ignored); entry != fs::end(entry);
         entry.increment(ignored)) {
      if (struct stat status{}; ::lstat(entry->path().c_str(), &status) == 0)
        bytes += u64(status.st_blocks) * S_BLKSIZE;
    }
    if (newer >= kSpareCopies || (newer > 0 && bytes > kSpareCopyBytes)) surplus.push_back(copy);
    ++newer;
  }
  return surplus;
}

void EtcdDisk::discard(const Path& data) const {
  fs::remove_all(folder_ / "scratch");
  fs::rename(data, folder_ / "scratch");
  fs::remove_all(folder_ / "scratch");
}

StampMemory::StampMemory(std::string_view member) {
  os::UniqueFd memory(::shm_open(fmt::format("/tickgrid-{}", member).c_str(), O_RDWR | O_CREAT, 0600));
  struct stat status {};
  if (::fstat(memory.get(), &status) == 0 && status.st_uid == ::geteuid()) memory_ = std::move(memory);
}

void StampMemory::keep(std::optional<i64> stamp_ms, RaftPosition position) const {
  const Remembered kept = stamp_ms ? Remembered{*stamp_ms, position} : Remembered{};
  // Only the first write can fail, and that leaves it empty.
  std::ignore = ::pwrite(memory_.get(), &kept, sizeof kept, 0);
}

std::optional<RaftPosition> StampMemory::recall(std::optional<i64> stamp_ms) const {
  Remembered kept;
  if (::pread(memory_.get(), &kept, sizeof kept, 0) != sizeof kept || stamp_ms < kept.least_stamp_ms)
    return std::nullopt;
  return kept.position;
}

void StampMemory::keep_heard(std::size_t seat, RaftPosition committed) const {
  // Or the hole before it would pass for a disk that is remembered.
  if (!recall(INT64_MAX)) return;
  std::ignore =
      ::pwrite(memory_.get(), &committed, sizeof committed, off_t(sizeof(Remembered) + seat * sizeof committed));
}

std::vector<RaftPosition> StampMemory::recall_heard(std::size_t members) const {
  std::vector<RaftPosition> heard(members);
  std::ignore = ::pread(memory_.get(), heard.data(), members * sizeof(RaftPosition), sizeof(Remembered));
  return heard;
}

}  // namespace tickgrid::etcd
