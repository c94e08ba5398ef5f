#include "os/files.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <array>
#include <thread>

#include "tickgrid/settings.hpp"

namespace tickgrid::os {
namespace {

[[noreturn]] void refuse(const Path& path, std::string_view action, int error = errno) {
  refuse_path(path, action, error);
}

bool write_all(const UniqueFd& file, std::string_view text) {
  while (!text.empty()) {
    const ssize_t written = ::write(file.get(), text.data(), text.size());
    if (written < 0) return false;
    text.remove_prefix(written);
  }
  return true;
}

/// A killed process can take seconds to exit on a busy machine, and its children die only after it.
constexpr auto kWaitForOwner = 2s;
constexpr auto kWaitForItsChildren = 20s;

/// Children share their parent's flock, but not its record lock, which therefore shows that the parent is alive.
struct flock record_lock(const UniqueFd& file, int command) {
  struct flock lock {};
  lock.l_type = F_WRLCK;
  ::fcntl(file.get(), command, &lock);
  return lock;
}

}  // namespace

UniqueFd open_to_read(const Path& path) { return UniqueFd(::open(path.c_str(), O_RDONLY | O_CLOEXEC)); }

std::optional<std::string> read_file(const Path& path) { return read_file(open_to_read(path)); }

std::optional<std::string> read_file(const UniqueFd& file) {
  if (!file) return std::nullopt;
  std::string contents;
  std::array<char, 65536> block;
  for (ssize_t got = 0; (got = ::read(file.get(), block.data(), block.size())) != 0;) {
    if (got < 0) return std::nullopt;
    contents.append(block.data(), got);
  }
  return contents;
}

std::string read_required_file(const Path& path) {
  auto contents = read_file(path);
  if (!contents) refuse(path, "read it");
  return std::move(*contents);
}

Bytes map_file(const UniqueFd& file) {
  const off_t size = ::lseek(file.get(), 0, SEEK_END);
  void* start = size > 0 ? ::mmap(nullptr, size, PROT_READ, MAP_PRIVATE, file.get(), 0) : MAP_FAILED;
  if (start == MAP_FAILED) return {};
  return {std::shared_ptr<void>(start, [size](void* mapped) { ::munmap(mapped, size); }),
          {static_cast<const std::byte*>(start), std::size_t(size)}};
}

void replace_file(const Path& path, std::string_view contents, Durability durability) {
  const Path draft = fmt::format("{}.{}.new", path.string(), ::getpid());
  const bool sync = durability != Durability::transient;
  ::unlink(draft.c_str());
  const UniqueFd file(
      ::open(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, durability == Durability::secret ? 0600 : 0644));
  if (!file || !write_all(file, contents) || (sync && ::fsync(file.get()) != 0) ||
      ::rename(draft.c_str(), path.c_str()) != 0) {
    const int error = errno;
    ::unlink(draft.c_str());
    refuse(path, "write it", error);
  }
  if (!sync) return;
  const UniqueFd folder = open_to_read(std::filesystem::absolute(path).parent_path());
  if (::fsync(folder.get()) != 0) refuse(path, "sync its folder");
}

bool is_copy(const Path& file) {
  constexpr unsigned kDates = STATX_BTIME | STATX_MTIME;
  struct statx found {};
  if (::statx(AT_FDCWD, file.c_str(), 0, kDates, &found) != 0 || (found.stx_mask & kDates) != kDates) return false;
  return std::pair(found.stx_btime.tv_sec, found.stx_btime.tv_nsec) >
         std::pair(found.stx_mtime.tv_sec, found.stx_mtime.tv_nsec);
}

void update_file(const Path& path, std::string_view contents) {
  const UniqueFd file = open_to_read(path);
  if (!file || map_file(file).text() != contents) replace_file(path, contents, Durability::durable);
}

FolderLock::FolderLock(const Path& folder)
    : file_(::open((require_own_folder(folder) / "lock").c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600)) {
  if (!file_ && errno == ELOOP) throw UserError(fmt::format("{}: is a link; remove it", (folder / "lock").string()));
  if (!file_) refuse(folder, "write in the folder");
  // Whoever can read the file can lock it.
  ::fchmod(file_.get(), 0600);
  const auto began = std::chrono::steady_clock::now();
  while (::flock(file_.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) refuse(folder, "lock the folder");
    const bool has_owner = record_lock(file_, F_OFD_GETLK).l_type != F_UNLCK;
    if (std::chrono::steady_clock::now() - began > (has_owner ? kWaitForOwner : kWaitForItsChildren)) {
      throw FolderInUse(
          fmt::format("{}: in use by another tickgrid; stop that, or use another folder", folder.string()));
    }
    std::this_thread::sleep_for(20ms);
  }
  record_lock(file_, F_SETLK);
}

bool FolderLock::is_held(const Path& folder) {
  const UniqueFd file(::open((folder / "lock").c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  if (!file && errno == EACCES) throw UserError(fmt::format("{}: is another user's run", folder.string()));
  return file && ::flock(file.get(), LOCK_SH | LOCK_NB) != 0;
}

}  // namespace tickgrid::os
