#include "protocol/store/piece_files.hpp"

namespace tickgrid::protocol::store {
namespace {

constexpr std::size_t kRequestsAtOnce = 4;
constexpr Duration kWriteAgainAfter = 200ms;
constexpr Duration kScrubAfter = 30s;

}  // namespace

PieceFiles::PieceFiles(Disk& disk, Effects& effects, std::span<const std::string> files)
    : disk_(disk), effects_(effects) {
  for (const std::string& file : files)
    if (const auto hash = parse_piece_file_name(file)) files_.insert(*hash);
  to_load_.assign(files_.begin(), files_.end());
  unread_ = to_load_.size();
}

void PieceFiles::add(u64 hash, Bytes piece) {
  if (pieces_.try_emplace(hash, std::move(piece)).second) outdated_.insert(hash);
  files_.insert(hash);
  has_changed_ = true;
}

void PieceFiles::keep_only(const std::set<u64>& live) {
  if (!is_loaded()) return;
  std::erase_if(files_, [&](u64 hash) {
    if (live.contains(hash)) return false;
    pieces_.erase(hash);
    checked_at_.erase(hash);
    outdated_.insert(hash);
    return true;
  });
}

void PieceFiles::advance(Instant now) {
  for (; !to_load_.empty() && at_disk_.size() < kRequestsAtOnce; to_load_.pop_back()) read(to_load_.back());
  for (auto next = outdated_.begin(); next != outdated_.end() && at_disk_.size() < kRequestsAtOnce;) {
    const u64 hash = *next++;
    if (at_disk_.contains(hash) || (pieces_.contains(hash) && now < write_at_)) continue;
    outdated_.erase(hash);
    pieces_.contains(hash) ? write(hash) : remove(hash);
  }
}

void PieceFiles::scrub(Instant now) {
  if (!is_loaded() || !at_disk_.empty() || checked_at_.empty()) return;
  const auto oldest = std::ranges::min_element(checked_at_, {}, [](const auto& each) { return each.second; });
  if (now >= oldest->second + kScrubAfter) read(oldest->first);
}

void PieceFiles::read(u64 hash) {
  at_disk_.insert(hash);
  disk_.read(piece_file_name(hash), [this, hash](Instant now, const DiskResult& result) {
    at_disk_.erase(hash);
    has_changed_ = true;
    const bool is_sound = result.error.empty() && is_piece(hash, result.bytes);
    if (!is_sound) effects_.warn("piece_damaged", piece_file_name(hash) + " is damaged, or cannot be read");
    if (!is_loaded()) {
      --unread_;
      if (is_sound) pieces_[hash] = result.bytes;
    }
    if (!pieces_.contains(hash)) return;
    if (is_sound) {
      checked_at_[hash] = now;
    } else {
      checked_at_.erase(hash);
      outdated_.insert(hash);
    }
  });
}

void PieceFiles::write(u64 hash) {
  at_disk_.insert(hash);
  disk_.write(piece_file_name(hash), pieces_.at(hash), [this, hash](Instant now, const DiskResult& result) {
    at_disk_.erase(hash);
    has_changed_ = true;
    if (!result.error.empty()) {
      outdated_.insert(hash);
      write_at_ = now + kWriteAgainAfter;
    } else if (pieces_.contains(hash)) {
      checked_at_[hash] = now;
    }
  });
}

void PieceFiles::remove(u64 hash) {
  at_disk_.insert(hash);
  disk_.remove(piece_file_name(hash), [this, hash](Instant, const DiskResult& result) {
    at_disk_.erase(hash);
    if (!result.error.empty() && !result.not_found) files_.insert(hash);
  });
}

}  // namespace tickgrid::protocol::store
