#include "base/pages.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <atomic>
#include <map>
#include <mutex>
#include <new>
#include <vector>

#include "base/bytes.hpp"

namespace tickgrid {
namespace {

using Pages = std::span<std::byte>;

/// A checkpoint's chunk takes two consecutive pages, so spares are warmed in pairs.
constexpr std::size_t kWarmedAtOnce = 2 * kHugePageBytes;
/// Idle pages go by this much at a time, or by this share if that is more. A virtual machine that hands gigabytes back
/// to its host stalls for seconds, and a worker that has fallen behind will want the pages of its versions again.
constexpr std::size_t kReleasedAtOnceBytes = 128 * MiB;
constexpr std::size_t kIdleShareReleased = 16;

/// A best-fit allocator over the pages that have been given back.
class Spares {
 public:
  void keep(Pages pages) {
    const std::lock_guard lock(mutex_);
    bytes_ += pages.size();
    auto run = runs_.emplace(pages.data(), pages.size()).first;
    if (run != runs_.begin() && end_of(*std::prev(run)) == run->first) --run;
    for (auto next = std::next(run); next != runs_.end() && next->first == end_of(*run); next = runs_.erase(next))
      run->second += next->second;
  }

  /// Returns an empty span if no run of spare pages is long enough.
  Pages take(std::size_t size) {
    const std::lock_guard lock(mutex_);
    auto best = runs_.end();
    for (auto run = runs_.begin(); run != runs_.end(); ++run) {
      if (run->second >= size && (best == runs_.end() || run->second < best->second)) best = run;
      if (run->second == size) break;
    }
    return best != runs_.end() ? split_off(best, size) : Pages{};
  }

  /// Takes up to the given number of bytes, from the shortest runs.
  std::vector<Pages> take_any(std::size_t size) {
    const std::lock_guard lock(mutex_);
    std::vector<Runs::iterator> by_length;
    for (auto run = runs_.begin(); size > 0 && run != runs_.end(); ++run) by_length.push_back(run);
    std::ranges::stable_sort(by_length, {}, [](Runs::iterator run) { return run->second; });
    std::vector<Pages> taken;
    for (const Runs::iterator run : by_length) {
      if (size == 0) break;
      size -= taken.emplace_back(split_off(run, std::min(size, run->second))).size();
    }
    return taken;
  }

  /// How many bytes have not been needed since the last call.
  std::size_t begin_period() {
    const std::lock_guard lock(mutex_);
    const std::size_t idle = idle_bytes_;
    idle_bytes_ = bytes_;
    return idle;
  }

  std::size_t bytes() const { return bytes_; }

 private:
  using Runs = std::map<std::byte*, std::size_t>;

  static std::byte* end_of(const Runs::value_type& run) { return run.first + run.second; }

  Pages split_off(Runs::iterator run, std::size_t size) {
    run->second -= size;
    const Pages pages(end_of(*run), size);
    if (run->second == 0) runs_.erase(run);
    bytes_ -= size;
    idle_bytes_ = std::min<std::size_t>(idle_bytes_, bytes_);
    return pages;
  }

  std::mutex mutex_;
  Runs runs_;
  std::atomic<std::size_t> bytes_ = 0;
  std::size_t idle_bytes_ = 0;  ///< the fewest spare bytes at any time in this period
};

/// Never destroyed, because a buffer may outlive main().
Spares& spares() {
  static auto* const all = new Spares;
  return *all;
}

/// The bytes of all pages, whether in use or spare.
std::atomic<std::size_t> mapped_bytes = 0;
std::atomic<std::size_t> kept_bytes = 0;

/// Linux maps downwards. Keeping the highest pages leaves no gap to the mapping before, so the two become one, and a
/// process may have only 65,530.
Pages map_aligned(std::size_t size) {
  void* mapped = mmap(nullptr, size + kHugePageBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapped == MAP_FAILED) throw std::bad_alloc();
  const std::size_t before = kHugePageBytes - reinterpret_cast<std::uintptr_t>(mapped) % kHugePageBytes;
  std::byte* start = static_cast<std::byte*>(mapped) + before;
  munmap(mapped, before);
  if (before < kHugePageBytes) munmap(start + size, kHugePageBytes - before);
  madvise(start, size, MADV_HUGEPAGE);
  mapped_bytes += size;
  return {start, size};
}

void release(std::size_t size) {
  for (const Pages pages : spares().take_any(size)) {
    munmap(pages.data(), pages.size());
    mapped_bytes -= pages.size();
  }
}

}  // namespace

std::span<std::byte> take_pages(std::size_t size) {
  size += -size % kHugePageBytes;
  if (const Pages spare = spares().take(size); !spare.empty()) return spare;
  // Spares that are too fragmented for this request are released, so that the process never exceeds its peak need.
  release(size);
  return map_aligned(size);
}

void give_back_pages(std::span<std::byte> pages) { spares().keep(pages); }

bool lacks_pages(std::size_t total_bytes) { return mapped_bytes + kWarmedAtOnce <= total_bytes; }

void warm_pages() {
  constexpr std::size_t kSmallPageBytes = 4 * KiB;
  const Pages pages = map_aligned(kWarmedAtOnce);
  for (std::size_t at = 0; at < pages.size(); at += kSmallPageBytes) pages[at] = std::byte{1};
  give_back_pages(pages);
}

void release_idle_pages() {
  const std::size_t mapped = mapped_bytes;
  const std::size_t unwanted_bytes = mapped - std::min(mapped, kept_bytes.exchange(0));
  const std::size_t idle_bytes = std::min(spares().begin_period(), unwanted_bytes / kHugePageBytes * kHugePageBytes);
  const std::size_t share = idle_bytes / kIdleShareReleased / kHugePageBytes * kHugePageBytes;
  release(std::min(idle_bytes, std::max(share, kReleasedAtOnceBytes)));
}

void keep_pages(std::size_t total_bytes) { kept_bytes = total_bytes; }

void release_spare_pages() { release(SIZE_MAX); }

std::size_t spare_page_bytes() { return spares().bytes(); }

}  // namespace tickgrid
