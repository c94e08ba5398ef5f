#pragma once

#include <deque>

#include "protocol/store/disk.hpp"
#include "protocol/store/files.hpp"

namespace tickgrid::protocol::store {

/// The chunks on a store's disk, and what is known of each. Every read checks the whole file.
class ChunkFiles {
 public:
  enum class Condition : u8 {
    absent,
    unchecked,   ///< found at the start, and not read since
    unsound,     ///< damaged, or its write failed
    unreadable,  ///< the disk failed to read it, so it may be sound or not
    sound,
    synced,  ///< sound, and this process saw its write succeed
  };

  /// Called with the chunk's bytes, or with nothing if it is absent, unsound or unreadable.
  using Read = std::function<void(Instant now, const std::optional<Bytes>& chunk)>;
  using Written = std::function<void(bool synced)>;

  ChunkFiles(Disk& disk, Effects& effects, std::span<const std::string> files);

  Condition condition(const ChunkKey& key) const;
  bool holds(const ChunkKey& key) const { return condition(key) >= Condition::sound; }
  bool is_empty() const { return files_.empty(); }
  /// Whether some request, which may be a removal, has yet to go to the disk.
  bool has_queue() const { return !queue_.empty(); }
  bool awaits_check(const ChunkKey& key) const;
  bool is_writing(const ChunkKey& key) const;
  /// Whether so much waits to be written that no more should be taken in.
  bool backlogged() const { return unwritten_bytes_ > kMaxUnwrittenBytes; }

  /// `file` must be valid, and the chunk must not be being written already.
  void write(const ChunkKey& key, Bytes file, Written written);
  void read(Instant now, const ChunkKey& key, Read done);
  void check_again(const ChunkKey& key);
  /// Removes the dead chunks that are not in use just now. One that is still waiting to be written never is.
  void prune(const std::function<bool(const ChunkKey&)>& dead);

  /// Submits the queued requests to the disk. When there are none, it verifies the files that were found at startup.
  void advance();
  /// Checks a few files that have not been read for long, and frees the memory of those that nobody reads any more.
  void scrub(Instant now);

 private:
  /// As many usual chunks as the disk is given at once. A longer queue would make it no faster.
  static constexpr u64 kMaxUnwrittenBytes = 16 * MiB;

  struct File {
    Condition condition = Condition::absent;
    Instant checked_at;
    bool on_disk_queue = false;  ///< it waits in `queue_`, or the disk is at work on it
    bool at_disk = false;
    bool may_exist = false;  ///< it was found at the start, or the disk has been asked to write it
    bool write_failed = false;
    bool in_doubt = false;
    std::optional<Bytes> unwritten;
    Written written;
    std::vector<Read> readers;
  };

  struct Cached {
    Bytes chunk;
    Instant used_at;
  };

  void enqueue(const ChunkKey& key);
  void start(const ChunkKey& key);
  void finish_read(Instant now, const ChunkKey& key, const DiskResult& result);
  void finish_write(Instant now, const ChunkKey& key, const DiskResult& result);
  void finish(const ChunkKey& key);
  void cache(Instant now, const ChunkKey& key, Bytes chunk);

  Disk& disk_;
  Effects& effects_;
  std::map<ChunkKey, File> files_;
  std::deque<ChunkKey> queue_;
  std::size_t under_way_ = 0;
  u64 unwritten_bytes_ = 0;
  std::vector<ChunkKey> unchecked_;
  /// The rest of this round of the scrub, by the time of each file's last check, and what has been read during it.
  std::multimap<Instant, ChunkKey> to_scrub_;
  u64 read_bytes_ = 0;
  /// A chunk is asked for in many parts, and read once.
  std::map<ChunkKey, Cached> cache_;
  u64 cached_bytes_ = 0;
};

}  // namespace tickgrid::protocol::store
