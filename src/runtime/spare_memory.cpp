#include "runtime/spare_memory.hpp"

#include <link.h>
#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <span>
#include <utility>

#include "base/pages.hpp"
#include "os/process.hpp"
#include "os/threads.hpp"

namespace tickgrid::runtime {
namespace {

constexpr auto kLookEvery = std::chrono::milliseconds(1);
constexpr u64 kMostLooksSkipped = 100;
/// About how much a worker may allocate in that time, in addition to what each of its threads may.
constexpr u64 kLeastMarginBytes = 14 * MiB;
constexpr u64 kMarginBytesPerThread = 4 * MiB;
constexpr u64 kStepBytes = 3 * MiB;
/// Each tick frees tens of megabytes that the next one needs again. The heap may keep them while over half of the limit
/// is unused.
constexpr u64 kFreeHeapDivisor = 32;
constexpr u64 kMostFreeHeapBytes = 256 * MiB;
constexpr int kWarmingNiceness = 15;

/// The program's code and constants count as resident once they have been read, and much of that was needed only to
/// start. What is needed again comes back from the page cache.
void release_program_pages() {
  const auto release = [](dl_phdr_info* program, std::size_t, void*) {
    const auto page = std::uintptr_t(::getpagesize());
    for (const ElfW(Phdr) & segment : std::span(program->dlpi_phdr, program->dlpi_phnum)) {
      if (segment.p_type != PT_LOAD || (segment.p_flags & PF_W) != 0) continue;
      const std::uintptr_t from = program->dlpi_addr + segment.p_vaddr;
      const std::uintptr_t first = (from + page - 1) / page * page;
      const std::uintptr_t end = (from + segment.p_filesz) / page * page;
      if (first < end) ::madvise(std::bit_cast<void*>(first), end - first, MADV_DONTNEED);
    }
    return 1;  // The program comes first, and its libraries are left alone.
  };
  ::dl_iterate_phdr(release, nullptr);
}

}  // namespace

SpareMemory::SpareMemory(u64 limit_bytes, u32 threads, std::function<u64()> resident_bytes)
    : margin_bytes_(kLeastMarginBytes + threads * kMarginBytesPerThread),
      high_bytes_(limit_bytes - std::min(limit_bytes / 2, std::max(margin_bytes_, limit_bytes / 32))),
      resident_bytes_(std::move(resident_bytes)),
      warming_thread_(os::start_background_thread([this] { keep_warming(); })) {}

SpareMemory::~SpareMemory() {
  expected_bytes_ = 0;
  {
    const std::lock_guard lock(warming_mutex_);
    stopping_ = true;
  }
  warming_changed_.notify_one();
  warming_thread_.join();
}

void SpareMemory::shed() {
  const Instant now = std::chrono::steady_clock::now();
  if (now < next_look_.load()) return;
  // Others wait while one thread frees memory, or they would take more meanwhile.
  const std::lock_guard lock(mutex_);
  if (now < next_look_.load()) return;
  const u64 resident = resident_bytes_();
  const u64 margins_left = (high_bytes_ - std::min(high_bytes_, resident)) / margin_bytes_;
  next_look_ = now + kLookEvery * (1 + std::min(margins_left, kMostLooksSkipped));
  os::allow_free_heap(resident < high_bytes_ / 2 ? std::min(high_bytes_ / kFreeHeapDivisor, kMostFreeHeapBytes) : 0);
  floor_bytes_ = std::min(floor_bytes_, resident);
  if (resident < std::max(high_bytes_, floor_bytes_ + kStepBytes)) return;
  release_spare_pages();
  ::malloc_trim(0);
  release_program_pages();
  floor_bytes_ = resident_bytes_();
}

void SpareMemory::expect(u64 total_bytes) {
  expected_bytes_ = total_bytes;
  keep_pages(total_bytes);
  if (!lacks_pages(total_bytes)) return;
  // The thread has a low priority, so it may be descheduled while it holds the lock. The next call will tell it then.
  if (const std::unique_lock lock(warming_mutex_, std::try_to_lock); lock) warming_wanted_ = true;
  warming_changed_.notify_one();
}

void SpareMemory::keep_warming() {
  os::lower_thread_priority(kWarmingNiceness);
  for (std::unique_lock lock(warming_mutex_);; lock.lock()) {
    warming_changed_.wait(lock, [&] { return std::exchange(warming_wanted_, false) || stopping_; });
    if (stopping_) return;
    lock.unlock();
    while (lacks_pages(expected_bytes_) && resident_bytes_() + 2 * kStepBytes < high_bytes_) warm_pages();
  }
}

}  // namespace tickgrid::runtime
