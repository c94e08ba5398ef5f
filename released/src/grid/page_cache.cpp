#include "grid/page_cache.hpp"

#include <set>

namespace tickgrid::grid {
namespace {

constexpr std::size_t kMostUnpacked = 64;

}  // namespace

PageCache::PageCache(std::shared_ptr<const PagedFile> file, u64 budget_bytes)
    : file_(std::move(file)), budget_bytes_(budget_bytes) {}

void PageCache::expect(std::span<const PageNumber> numbers, std::size_t required) {
  std::set<PageNumber> fitting;
  u64 fitting_bytes = 0;
  u64 missing_bytes = 0;
  wanted_.clear();
  for (std::size_t n = 0; n < numbers.size(); ++n) {
    if (fitting.contains(numbers[n])) continue;
    const u64 bytes = file_->packed_bytes(numbers[n]);
    fitting_bytes += bytes;
    if (fitting_bytes > budget_bytes_ && n >= required) break;
    fitting.insert(numbers[n]);
    if (packed_.contains(numbers[n])) continue;
    wanted_.push_back(numbers[n]);
    missing_bytes += bytes;
  }
  for (auto at = packed_.begin(); at != packed_.end() && bytes_ + missing_bytes > budget_bytes_;) {
    if (fitting.contains(at->first)) {
      ++at;
    } else {
      bytes_ -= at->second.size();
      at = packed_.erase(at);
      contents_.reset();
    }
  }
}

bool PageCache::supply(PageNumber number, const Bytes& packed) {
  if (!file_->is_sound(number, packed)) return false;
  if (std::erase(wanted_, number) == 0) return true;
  // A copy, so that a page does not keep a whole receive buffer alive.
  packed_[number] = Bytes::copy_of(packed.span());
  bytes_ += packed.size();
  contents_.reset();
  return true;
}

std::shared_ptr<const PageSet> PageCache::contents() {
  if (!contents_) contents_ = std::make_shared<const PageSet>(packed_);
  return contents_;
}

void PageReader::use(std::shared_ptr<const PagedFile> file, std::shared_ptr<const PageSet> set) {
  file_ = std::move(file);
  set_ = std::move(set);
}

bool PageReader::can_read(std::span<const PageNumber> numbers) {
  if (unpacked_.size() > kMostUnpacked) unpacked_.clear();
  return !file_ || !set_ || std::ranges::all_of(numbers, [&](PageNumber number) { return set_->contains(number); });
}

std::span<const std::byte> PageReader::page(PageNumber number) const {
  ensure(file_ && (!set_ || set_->contains(number)), "the model read a page that its pages() did not name");
  auto found = unpacked_.find(number);
  if (found == unpacked_.end())
    found = unpacked_.emplace(number, file_->unpack(number, set_ ? set_->at(number) : file_->packed(number))).first;
  return found->second.span();
}

}  // namespace tickgrid::grid
