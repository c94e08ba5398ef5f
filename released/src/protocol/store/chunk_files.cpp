#include "protocol/store/chunk_files.hpp"

#include <algorithm>

namespace tickgrid::protocol::store {
namespace {

/// Few enough that the fsyncs of the witness file, and etcd's on the same disk, never wait behind many chunks.
constexpr std::size_t kRequestsAtOnce = 4;
constexpr std::size_t kMaxReadersOfFile = 1024;
constexpr u64 kMaxCachedBytes = 320 * MiB;
constexpr Duration kCacheFor = 1s;
constexpr Duration kScrubAfter = 30s;
/// One round of the scrub reads no further file once it has reached either of these.
constexpr std::size_t kMostScrubbedFiles = 16;
constexpr u64 kMostScrubbedBytes = MiB;

}  // namespace

ChunkFiles::ChunkFiles(Disk& disk, Effects& effects, std::span<const std::string> files)
    : disk_(disk), effects_(effects) {
  for (const std::string& file : files)
    if (const auto key = parse_chunk_file_name(file))
      files_[*key] = {.condition = Condition::unchecked, .may_exist = true};
  for (const auto& [key, file] : files_) unchecked_.push_back(key);
}

ChunkFiles::Condition ChunkFiles::condition(const ChunkKey& key) const {
  const auto file = files_.find(key);
  return file == files_.end() ? Condition::absent : file->second.condition;
}

bool ChunkFiles::awaits_check(const ChunkKey& key) const {
  const auto file = files_.find(key);
  return file != files_.end() && (file->second.condition == Condition::unchecked || file->second.in_doubt);
}

bool ChunkFiles::is_writing(const ChunkKey& key) const {
  const auto file = files_.find(key);
  return file != files_.end() && file->second.unwritten;
}

void ChunkFiles::write(const ChunkKey& key, Bytes bytes, Written written) {
  File& file = files_[key];
  ensure(!file.unwritten, "a chunk is written twice at once");
  unwritten_bytes_ += bytes.size();
  file.unwritten = std::move(bytes);
  file.written = std::move(written);
  enqueue(key);
}

void ChunkFiles::read(Instant now, const ChunkKey& key, Read done) {
  const auto file = files_.find(key);
  if (file == files_.end()) return done(now, std::nullopt);
  if (file->second.unwritten) return done(now, chunk_in(*file->second.unwritten));
  if (const auto cached = cache_.find(key); cached != cache_.end()) {
    cached->second.used_at = now;
    return done(now, cached->second.chunk);
  }
  if (file->second.readers.size() == kMaxReadersOfFile) return;  // they ask again
  file->second.readers.push_back(std::move(done));
  enqueue(key);
}

void ChunkFiles::check_again(const ChunkKey& key) {
  if (!holds(key)) return;
  files_.at(key).in_doubt = true;
  enqueue(key);
}

void ChunkFiles::prune(const std::function<bool(const ChunkKey&)>& dead) {
  for (auto& [key, file] : files_) {
    if (file.at_disk || !file.readers.empty() || !dead(key)) continue;
    if (file.unwritten) {
      unwritten_bytes_ -= std::exchange(file.unwritten, std::nullopt)->size();
      std::exchange(file.written, {})(false);
    }
    file.condition = Condition::absent;
    enqueue(key);
  }
}

void ChunkFiles::advance() {
  while (under_way_ == 0 && queue_.empty() && !unchecked_.empty()) {
    if (condition(unchecked_.back()) == Condition::unchecked) enqueue(unchecked_.back());
    unchecked_.pop_back();
  }
  while (under_way_ == 0 && queue_.empty() && !to_scrub_.empty() && read_bytes_ < kMostScrubbedBytes) {
    const ChunkKey key = to_scrub_.extract(to_scrub_.begin()).mapped();
    if (files_.contains(key)) enqueue(key);
  }
  while (under_way_ < kRequestsAtOnce && !queue_.empty()) {
    const ChunkKey key = queue_.front();
    queue_.pop_front();
    start(key);
  }
}

void ChunkFiles::scrub(Instant now) {
  std::erase_if(cache_, [&](const auto& each) {
    const bool stale = now >= each.second.used_at + kCacheFor;
    if (stale) cached_bytes_ -= each.second.chunk.size();
    return stale;
  });
  to_scrub_.clear();
  read_bytes_ = 0;
  if (under_way_ > 0) return;
  for (const auto& [key, file] : files_) {
    if (now < file.checked_at + kScrubAfter) continue;
    to_scrub_.emplace(file.checked_at, key);
    if (to_scrub_.size() > kMostScrubbedFiles) to_scrub_.erase(std::prev(to_scrub_.end()));
  }
}

void ChunkFiles::enqueue(const ChunkKey& key) {
  if (!std::exchange(files_.at(key).on_disk_queue, true)) queue_.push_back(key);
}

void ChunkFiles::start(const ChunkKey& key) {
  ++under_way_;
  File& file = files_.at(key);
  file.at_disk = true;
  const bool is_pruned = file.condition == Condition::absent && file.readers.empty();
  if (file.unwritten) {
    file.may_exist = true;
    disk_.write(chunk_file_name(key), *file.unwritten,
                [this, key](Instant now, const DiskResult& result) { finish_write(now, key, result); });
  } else if (is_pruned && !file.may_exist) {
    // A disk that lags would otherwise spend on each chunk that it skips as long as on one that it writes.
    finish(key);
  } else if (is_pruned) {
    disk_.remove(chunk_file_name(key), [this, key](Instant, const DiskResult&) { finish(key); });
  } else {
    disk_.read(chunk_file_name(key),
               [this, key](Instant now, const DiskResult& result) { finish_read(now, key, result); });
  }
}

void ChunkFiles::finish_read(Instant now, const ChunkKey& key, const DiskResult& result) {
  File& file = files_.at(key);
  read_bytes_ += result.bytes.size();
  const std::string damage = result.not_found ? "it is gone" : chunk_file_damage(key, result.bytes.span());
  std::optional<Bytes> chunk;
  if (!result.not_found && !result.error.empty()) {
    if (std::exchange(file.condition, Condition::unreadable) != Condition::unreadable)
      effects_.warn("chunk_unreadable", result.error);
  } else if (damage.empty()) {
    chunk = chunk_in(result.bytes);
    // After a failed fsync a file can read well from the page cache and yet not be on the disk.
    if (!holds(key)) file.condition = file.write_failed ? Condition::unsound : Condition::sound;
    if (!file.readers.empty()) cache(now, key, *chunk);
  } else if (file.condition != Condition::absent && file.condition != Condition::unsound) {
    file.condition = Condition::unsound;
    effects_.warn("chunk_damaged", chunk_file_name(key) + " is damaged: " + damage);
  }
  file.checked_at = now;
  for (const Read& reader : std::exchange(file.readers, {})) reader(now, chunk);
  // A file that was pruned while it was being read is still on the disk, and the next pruning removes it.
  if (file.condition == Condition::absent) file.condition = Condition::unsound;
  finish(key);
}

void ChunkFiles::finish_write(Instant now, const ChunkKey& key, const DiskResult& result) {
  File& file = files_.at(key);
  const Bytes bytes = *std::exchange(file.unwritten, std::nullopt);
  unwritten_bytes_ -= bytes.size();
  file.condition = result.error.empty() ? Condition::synced : Condition::unsound;
  file.write_failed = !result.error.empty();
  file.checked_at = now;
  for (const Read& reader : std::exchange(file.readers, {})) reader(now, chunk_in(bytes));
  std::exchange(file.written, {})(result.error.empty());
  finish(key);
}

void ChunkFiles::finish(const ChunkKey& key) {
  --under_way_;
  File& file = files_.at(key);
  file.on_disk_queue = file.at_disk = file.in_doubt = false;
  if (file.unwritten || !file.readers.empty())
    enqueue(key);
  else if (file.condition == Condition::absent)
    files_.erase(key);
}

void ChunkFiles::cache(Instant now, const ChunkKey& key, Bytes chunk) {
  while (!cache_.empty() && cached_bytes_ + chunk.size() > kMaxCachedBytes) {
    const auto coldest = std::ranges::min_element(cache_, {}, [](const auto& each) { return each.second.used_at; });
    cached_bytes_ -= coldest->second.chunk.size();
    cache_.erase(coldest);
  }
  if (cache_.try_emplace(key, chunk, now).second) cached_bytes_ += chunk.size();
}

}  // namespace tickgrid::protocol::store
