#pragma once

#include <set>

#include "protocol/essentials.hpp"
#include "protocol/store/disk.hpp"

namespace tickgrid::protocol::store {

/// A store's pieces, in memory and on its disk. A file that rots is written again from memory.
class PieceFiles {
 public:
  PieceFiles(Disk& disk, Effects& effects, std::span<const std::string> files);

  /// Whether it has tried to read all the files that it started with.
  bool is_loaded() const { return unread_ == 0; }
  const Pieces& pieces() const { return pieces_; }
  bool is_synced(u64 hash) const { return checked_at_.contains(hash); }
  /// Whether any of these has changed since the last call.
  bool take_change() { return std::exchange(has_changed_, false); }

  void add(u64 hash, Bytes piece);
  void keep_only(const std::set<u64>& live);
  void advance(Instant now);
  /// Reads one file again, if it has not been read for long.
  void scrub(Instant now);

 private:
  void read(u64 hash);
  void write(u64 hash);
  void remove(u64 hash);

  Disk& disk_;
  Effects& effects_;
  Pieces pieces_;
  /// Those that may have a file, and when each sound one was last known to be so.
  std::set<u64> files_;
  std::map<u64, Instant> checked_at_;
  std::vector<u64> to_load_;
  std::size_t unread_ = 0;
  /// Those whose files are to be written, or removed if there is no such piece.
  std::set<u64> outdated_;
  std::set<u64> at_disk_;
  Instant write_at_ = Instant::min();
  bool has_changed_ = true;
};

}  // namespace tickgrid::protocol::store
