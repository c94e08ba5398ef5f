#include "os/library_file.hpp"

#include <elf.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include "base/hash.hpp"

namespace tickgrid::os {
namespace {

u64 stamp_of(const UniqueFd& file) {
  struct stat status {};
  ::fstat(file.get(), &status);
  return hash_pair(hash_pair(status.st_ctim.tv_sec, status.st_ctim.tv_nsec), status.st_size);
}

/// It is read in pieces, since a mapping would count as this process's memory.
u64 hash_part(const UniqueFd& file, u64 from, u64 end) {
  std::string piece(64 * KiB, '\0');
  u64 hash = 0;
  for (u64 at = from; at < end; at += piece.size()) {
    const ssize_t got = ::pread(file.get(), piece.data(), std::min<u64>(piece.size(), end - at), off_t(at));
    if (got <= 0) break;
    hash = hash_pair(hash, hash_text({piece.data(), std::size_t(got)}));
  }
  return hash;
}

bool read_at(const UniqueFd& file, u64 offset, auto& value) {
  return ::pread(file.get(), &value, sizeof value, off_t(offset)) == sizeof value;
}

}  // namespace

// The file's header is left out, since it tells of the sections.
u64 hash_loaded_parts(const UniqueFd& file) {
  Elf64_Ehdr header{};
  if (!read_at(file, 0, header)) return 0;
  u64 hash = 0;
  for (u64 i = 0; i < header.e_phnum; ++i) {
    Elf64_Phdr segment{};
    if (!read_at(file, header.e_phoff + i * sizeof segment, segment) || segment.p_type != PT_LOAD) continue;
    const u64 from = std::max<u64>(segment.p_offset, sizeof header);
    hash = hash_pair(hash, hash_part(file, from, segment.p_offset + segment.p_filesz));
  }
  return hash;
}

LibraryFile::LibraryFile(const LoadedObject& library)
    : path_(library.path),
      gnu_build_id_(library.gnu_build_id),
      file_(open_to_read(path_)),
      stamp_(stamp_of(file_)),
      hash_(hash_loaded_parts(file_)) {
  if (!file_ && gnu_build_id_.empty()) {
    throw std::runtime_error(
        fmt::format("{}: has no build id, and cannot be read; link it with -Wl,--build-id", path_.string()));
  }
}

std::string LibraryFile::id() const { return fmt::format("{:016x}", hash_pair(hash_text(gnu_build_id_), hash_)); }

bool LibraryFile::has_changed() const {
  const u64 stamp = stamp_of(file_);
  if (stamp == stamp_) return false;
  if (hash_loaded_parts(file_) != hash_) return true;
  stamp_ = stamp;
  return false;
}

}  // namespace tickgrid::os
