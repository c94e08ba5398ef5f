#pragma once

#include <atomic>
#include <filesystem>
#include <string>
#include <vector>

#include "base/bytes.hpp"
#include "os/unique_fd.hpp"

namespace tickgrid::os {

/// Fills a new file, past the page cache where the file system allows that, and does not sync it. Bytes that start on a
/// page, as those of a large Buffer do, are not copied. Throws std::system_error.
void write_to_disk(const UniqueFd& file, std::span<const std::byte> bytes);
/// All of an open file as the disk has it, and not as the page cache does, where the file system allows that. Throws
/// std::system_error.
Bytes read_from_disk(const UniqueFd& file);

/// Whole files in a folder that one process has to itself. The calls block, and throw std::system_error. Threads may
/// make them at the same time, for different files. Names that start with a dot are the folder's own.
class Folder {
 public:
  /// Creates it if need be, and clears away what a crash left behind. Throws a UserError.
  explicit Folder(std::filesystem::path path);

  std::vector<std::string> files() const;

  /// Replaces the file atomically: a crash leaves either the old contents or the new. The new are durable once this
  /// returns.
  void write(const std::string& file, std::span<const std::byte> bytes);
  Bytes read(const std::string& file) const;
  void remove(const std::string& file);
  /// How much more its file system would take. The most that can be counted, if that is unknown. It never throws.
  u64 free_bytes() const;

 private:
  std::filesystem::path path_of(const std::string& file) const;

  std::filesystem::path path_;
  UniqueFd folder_;
  std::atomic<u64> next_temporary_ = 0;
};

}  // namespace tickgrid::os
