#include "os/folder.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>

#include <utility>

#include "tickgrid/settings.hpp"

namespace tickgrid::os {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kTemporaryPrefix = ".partial-";
constexpr std::size_t kBlockBytes = 4 * KiB;
/// The most that one thread has queued at the disk, and so the most that etcd's fsync can find ahead of it.
constexpr std::size_t kStrideBytes = 1 * MiB;
/// Each write costs the processor much the same whatever its size, so a disk that is this fast gets larger ones.
constexpr std::size_t kFastStrideBytes = 4 * MiB;
constexpr Duration kFastStrideTakes = 6ms;

/// Passes on a system call's result, or throws its error.
template <class Result>
Result or_throw(Result result, const char* call) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), call);
  return result;
}

UniqueFd open_file(const fs::path& path, int flags) {
  return UniqueFd(or_throw(::open(path.c_str(), flags | O_CLOEXEC, 0600), "open"));
}

void sync_file(const UniqueFd& file) { or_throw(::fsync(file.get()), "fsync"); }

UniqueFd create_and_lock(const fs::path& path) try {
  if (fs::create_directories(path)) {
    for (fs::path inner = fs::canonical(path); inner.has_relative_path(); inner = inner.parent_path()) {
      if (::access(inner.parent_path().c_str(), W_OK) == 0) sync_file(open_file(inner.parent_path(), O_DIRECTORY));
    }
  }
  UniqueFd folder = open_file(path, O_DIRECTORY);
  if (::flock(folder.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
    throw UserError(fmt::format("{}: another process is using this folder; give each store its own", path.string()));
  }
  return folder;
} catch (const std::system_error& error) {
  throw UserError(fmt::format("{}: {}; give a folder that can be written", path.string(), error.code().message()));
}

bool is_at(const UniqueFd& file, const fs::path& path) {
  struct stat opened {};
  struct stat named {};
  return ::fstat(file.get(), &opened) == 0 && ::stat(path.c_str(), &named) == 0 && opened.st_dev == named.st_dev &&
         opened.st_ino == named.st_ino;
}

void write_all(const UniqueFd& file, std::span<const std::byte> bytes) {
  while (!bytes.empty()) bytes = bytes.subspan(or_throw(::write(file.get(), bytes.data(), bytes.size()), "write"));
}

/// A transfer past the page cache takes whole blocks, in aligned memory. What is not aligned passes through this.
std::byte* aligned_stride() {
  struct alignas(kBlockBytes) Stride : std::array<std::byte, kStrideBytes> {};
  // Left as it is, so that only the pages that are used become resident.
  thread_local const auto stride = std::make_unique_for_overwrite<Stride>();
  return stride->data();
}

bool is_aligned(const std::byte* memory) { return reinterpret_cast<std::uintptr_t>(memory) % kBlockBytes == 0; }

/// Writes the first of the bytes with one call, padded to whole blocks, and returns how many.
std::size_t write_stride(const UniqueFd& file, std::span<const std::byte> bytes) {
  thread_local bool disk_is_fast = false;
  const bool in_place = is_aligned(bytes.data());
  bytes = bytes.first(std::min(bytes.size(), in_place && disk_is_fast ? kFastStrideBytes : kStrideBytes));
  const std::size_t direct = in_place ? bytes.size() - bytes.size() % kBlockBytes : 0;
  const std::size_t padding = -bytes.size() % kBlockBytes;
  std::byte* const stride = aligned_stride();
  std::memcpy(stride, bytes.data() + direct, bytes.size() - direct);
  std::memset(stride + bytes.size() - direct, 0, padding);

  const std::array pieces{iovec{const_cast<std::byte*>(bytes.data()), direct},
                          iovec{stride, bytes.size() - direct + padding}};
  // Even an empty piece must be aligned.
  const std::span wanted = std::span(pieces).subspan(in_place ? 0 : 1);
  const auto began = std::chrono::steady_clock::now();
  const std::size_t written = or_throw(::writev(file.get(), wanted.data(), int(wanted.size())), "write");
  if (written >= kStrideBytes)
    disk_is_fast = (std::chrono::steady_clock::now() - began) * kFastStrideBytes < kFastStrideTakes * written;
  return std::min(written, bytes.size());
}

}  // namespace

void write_to_disk(const UniqueFd& file, std::span<const std::byte> bytes) {
  if (bytes.size() < kBlockBytes || ::fcntl(file.get(), F_SETFL, O_DIRECT) != 0) return write_all(file, bytes);
  for (std::size_t done = 0; done < bytes.size();) done += write_stride(file, bytes.subspan(done));
  or_throw(::ftruncate(file.get(), static_cast<off_t>(bytes.size())), "ftruncate");
}

Bytes read_from_disk(const UniqueFd& file) {
  struct stat status {};
  or_throw(::fstat(file.get(), &status), "fstat");
  if (::fcntl(file.get(), F_SETFL, O_DIRECT) != 0) ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  Buffer buffer(status.st_size);
  while (std::cmp_less(buffer.size(), status.st_size)) {
    std::byte* const end = buffer.data() + buffer.size();
    const bool in_place = is_aligned(end) && buffer.capacity() - buffer.size() >= kStrideBytes;
    std::byte* const space = in_place ? end : aligned_stride();
    const std::size_t count = or_throw(::pread(file.get(), space, kStrideBytes, off_t(buffer.size())), "read");
    if (count == 0) throw std::system_error(EIO, std::generic_category(), "read");
    if (in_place)
      buffer.extend(count);
    else
      buffer.append({space, count});
  }
  return buffer.share();
}

Folder::Folder(fs::path path) : path_(std::move(path)), folder_(create_and_lock(path_)) {
  for (const fs::directory_entry& entry : fs::directory_iterator(path_)) {
    if (entry.path().filename().string().starts_with(kTemporaryPrefix)) fs::remove(entry);
  }
  // A process that died between a rename and its sync left a file that will now be taken for durable.
  sync_file(folder_);
}

std::vector<std::string> Folder::files() const {
  std::vector<std::string> names;
  for (const fs::directory_entry& entry : fs::directory_iterator(path_)) {
    std::string name = entry.path().filename();
    if (entry.is_regular_file() && !name.starts_with('.')) names.push_back(std::move(name));
  }
  return names;
}

void Folder::write(const std::string& file, std::span<const std::byte> bytes) {
  const fs::path target = path_of(file);
  const fs::path temporary = path_ / fmt::format("{}{}", kTemporaryPrefix, next_temporary_++);
  try {
    const UniqueFd contents = open_file(temporary, O_WRONLY | O_CREAT);
    write_to_disk(contents, bytes);
    sync_file(contents);
    or_throw(::rename(temporary.c_str(), target.c_str()), "rename");
  } catch (const std::system_error&) {
    ::unlink(temporary.c_str());
    throw;
  }
  sync_file(open_file(path_, O_DIRECTORY));
}

Bytes Folder::read(const std::string& file) const try {
  return read_from_disk(open_file(path_of(file), O_RDONLY));
} catch (const std::system_error& error) {
  // If the folder has been moved or unmounted, nothing is known of the file.
  if (error.code() == std::errc::no_such_file_or_directory && !is_at(folder_, path_))
    throw std::system_error(ESTALE, std::generic_category(), "its folder");
  throw;
}

void Folder::remove(const std::string& file) { or_throw(::unlink(path_of(file).c_str()), "unlink"); }

u64 Folder::free_bytes() const {
  struct statvfs disk {};
  // A file system with no size of its own, such as ramfs, gives zeros.
  if (::fstatvfs(folder_.get(), &disk) != 0 || disk.f_blocks == 0) return std::numeric_limits<u64>::max();
  return u64{disk.f_bavail} * disk.f_frsize;
}

fs::path Folder::path_of(const std::string& file) const {
  if (file.empty() || file.starts_with('.') || file.find('/') != std::string::npos) {
    throw std::system_error(EINVAL, std::generic_category(), "its name");
  }
  return path_ / file;
}

}  // namespace tickgrid::os
