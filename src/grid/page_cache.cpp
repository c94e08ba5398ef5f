#include "grid/page_cache.hpp"

#include <algorithm>
#include <set>

namespace tickgrid {
namespace {

constexpr std::size_t kMostUnpacked = 64;

}  // namespace

PageCache::PageCache(std::shared_ptr<const PagedFile> file, std::optional<u64> budget_bytes)
    : file_(std::move(file)), budget_bytes_(budget_bytes) {}

void PageCache::expect(std::span<const PageNumber> numbers) {
  std::set<PageNumber> fitting;
  u64 all_bytes = 0;
  u64 missing_bytes = 0;
  wanted_.clear();
  for (const PageNumber number : numbers) {
    if (fitting.contains(number)) continue;
    all_bytes += file_->packed_bytes(number);
    if (all_bytes > *budget_bytes_) break;
    fitting.insert(number);
    if (packed_.contains(number)) continue;
    wanted_.push_back(number);
    missing_bytes += file_->packed_bytes(number);
  }
  make_room(missing_bytes, std::vector(fitting.begin(), fitting.end()));
}

bool PageCache::hold(std::span<const PageNumber> numbers) {
  if (unpacked_.size() > kMostUnpacked) unpacked_.clear();
  if (!fetches()) return true;
  std::vector<PageNumber> missing;
  u64 missing_bytes = 0;
  for (const PageNumber number : numbers) {
    if (packed_.contains(number)) continue;
    missing.push_back(number);
    missing_bytes += file_->packed_bytes(number);
  }
  if (missing.empty()) return true;
  std::erase_if(wanted_, [&](PageNumber number) { return std::ranges::count(missing, number) > 0; });
  wanted_.insert(wanted_.begin(), missing.begin(), missing.end());
  make_room(missing_bytes, numbers);
  return false;
}

void PageCache::make_room(u64 needed_bytes, std::span<const PageNumber> kept) {
  for (auto at = packed_.begin(); at != packed_.end() && bytes_ + needed_bytes > *budget_bytes_;) {
    if (std::ranges::find(kept, at->first) != kept.end()) {
      ++at;
    } else {
      bytes_ -= at->second.size();
      at = packed_.erase(at);
    }
  }
}

bool PageCache::supply(PageNumber number, const Bytes& packed) {
  if (!file_->is_sound(number, packed)) return false;
  if (std::erase(wanted_, number) == 0) return true;
  // A copy, lest a page keep a whole receive buffer alive.
  packed_[number] = Bytes::copy_of(packed.span());
  bytes_ += packed.size();
  return true;
}

std::span<const std::byte> PageCache::page(PageNumber number) const {
  ensure(file_ && (!fetches() || packed_.contains(number)), "the model read a page that its pages() did not name");
  auto found = unpacked_.find(number);
  if (found == unpacked_.end()) {
    found =
        unpacked_.emplace(number, file_->unpack(number, fetches() ? packed_.at(number) : file_->packed(number))).first;
  }
  return found->second.span();
}

}  // namespace tickgrid
