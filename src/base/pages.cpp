#include "base/pages.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <atomic>
#include <mutex>
#include <new>
#include <vector>

#include "base/bytes.hpp"

namespace tickgrid {
namespace {

/// A mapping is huge pages, and then a tail of these.
constexpr std::size_t kTailPieceBytes = 128 * KiB;

/// Pieces of one size, each still mapped where it was last used.
class Spares {
 public:
  explicit Spares(std::size_t piece_bytes) : piece_bytes_(piece_bytes) {}

  void keep(std::span<std::byte> pages) {
    const std::lock_guard lock(mutex_);
    for (std::size_t at = 0; at < pages.size(); at += piece_bytes_) pieces_.push_back(&pages[at]);
  }

  /// As far as they go.
  void move_into(std::span<std::byte> pages) {
    const std::lock_guard lock(mutex_);
    for (std::size_t at = 0; at < pages.size() && !pieces_.empty(); at += piece_bytes_) {
      if (mremap(pieces_.back(), piece_bytes_, piece_bytes_, MREMAP_MAYMOVE | MREMAP_FIXED, &pages[at]) == MAP_FAILED)
        throw std::bad_alloc();
      pieces_.pop_back();
    }
    idle_ = std::min(idle_, pieces_.size());
  }

  void release_idle() {
    const std::lock_guard lock(mutex_);
    for (std::byte* piece : std::span(pieces_).first(idle_)) munmap(piece, piece_bytes_);
    pieces_.erase(pieces_.begin(), pieces_.begin() + std::ptrdiff_t(idle_));
    idle_ = pieces_.size();
  }

  std::size_t bytes() {
    const std::lock_guard lock(mutex_);
    return pieces_.size() * piece_bytes_;
  }

 private:
  const std::size_t piece_bytes_;
  std::mutex mutex_;
  std::vector<std::byte*> pieces_;
  std::size_t idle_ = 0;  ///< this many at the front have lain there since the last release
};

struct AllSpares {
  Spares huge{kHugePageBytes};
  Spares tails{kTailPieceBytes};
  std::atomic<std::size_t> taken_bytes = 0;
};

/// Never destroyed, because a buffer may outlive main().
AllSpares& spares() {
  static auto* const all = new AllSpares;
  return *all;
}

std::size_t huge_part(std::size_t size) { return size - size % kHugePageBytes; }

std::span<std::byte> map_aligned(std::size_t size) {
  void* mapped = mmap(nullptr, size + kHugePageBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapped == MAP_FAILED) throw std::bad_alloc();
  const std::size_t before = -reinterpret_cast<std::uintptr_t>(mapped) % kHugePageBytes;
  std::byte* start = static_cast<std::byte*>(mapped) + before;
  if (before > 0) munmap(mapped, before);
  munmap(start + size, kHugePageBytes - before);
  madvise(start, huge_part(size), MADV_HUGEPAGE);
  return {start, size};
}

}  // namespace

std::span<std::byte> take_pages(std::size_t size) {
  const std::span<std::byte> pages = map_aligned(size + -size % kTailPieceBytes);
  spares().taken_bytes += pages.size();
  spares().huge.move_into(pages.first(huge_part(pages.size())));
  spares().tails.move_into(pages.subspan(huge_part(pages.size())));
  return pages;
}

void give_back_pages(std::span<std::byte> pages) {
  spares().taken_bytes -= pages.size();
  spares().huge.keep(pages.first(huge_part(pages.size())));
  spares().tails.keep(pages.subspan(huge_part(pages.size())));
}

bool warm_pages(std::size_t total_bytes) {
  constexpr std::size_t kSmallPageBytes = 4 * KiB;
  const std::size_t size = kHugePageBytes + kTailPieceBytes;
  if (spares().taken_bytes + spare_page_bytes() + size > total_bytes) return false;
  const std::span<std::byte> pages = map_aligned(size);
  for (std::size_t at = 0; at < size; at += kSmallPageBytes) pages[at] = std::byte{1};
  spares().taken_bytes += size;
  give_back_pages(pages);
  return true;
}

void release_idle_pages() {
  spares().huge.release_idle();
  spares().tails.release_idle();
}

void release_spare_pages() {
  // After the first call, all that are left count as idle.
  release_idle_pages();
  release_idle_pages();
}

std::size_t spare_page_bytes() { return spares().huge.bytes() + spares().tails.bytes(); }

}  // namespace tickgrid
