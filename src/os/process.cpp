#include "os/process.hpp"

#include <fcntl.h>
#include <malloc.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <cstdlib>
#include <filesystem>

#include "base/bytes.hpp"
#include "base/pages.hpp"
#include "os/build.hpp"
#include "os/metrics.hpp"
#include "os/unique_fd.hpp"

namespace tickgrid::os {
namespace {

constexpr int kMostFreeHeapBytes = 12 * MiB;
std::atomic<int> most_free_heap_bytes = kMostFreeHeapBytes;

const auto started = std::chrono::system_clock::now();

rlimit descriptor_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return limit;
}

double open_descriptors() {
  std::error_code ignored;
  return static_cast<double>(std::distance(std::filesystem::directory_iterator("/proc/self/fd", ignored), {}));
}

Duration duration_of(timeval time) {
  return std::chrono::seconds(time.tv_sec) + std::chrono::microseconds(time.tv_usec);
}

}  // namespace

u64 resident_bytes() {
  static const int statm = ::open("/proc/self/statm", O_RDONLY | O_CLOEXEC);
  std::array<char, 128> text{};
  ensure(::pread(statm, text.data(), text.size() - 1, 0) > 0, "cannot read /proc/self/statm");
  // The mapped pages come first.
  return std::strtoull(std::ranges::find(text, ' '), nullptr, 10) * ::getpagesize();
}

void tune_allocator() {
  ::mallopt(M_MMAP_THRESHOLD, 2 * kHugePageBytes);
  ::mallopt(M_TRIM_THRESHOLD, kMostFreeHeapBytes);
}

void keep_freed_memory() { ::mallopt(M_TRIM_THRESHOLD, 8 * kMostFreeHeapBytes); }

void allow_free_heap(u64 bytes) {
  const int most = int(std::clamp<u64>(bytes, kMostFreeHeapBytes, INT32_MAX));
  if (most_free_heap_bytes.exchange(most) != most) ::mallopt(M_TRIM_THRESHOLD, most);
}

void release_idle_memory() {
  release_idle_pages();
  // By itself, malloc gives back only the end of its heap.
  if (::mallinfo2().fordblks > std::size_t(most_free_heap_bytes.load())) ::malloc_trim(kMostFreeHeapBytes);
}

void raise_descriptor_limit() {
  rlimit limit = descriptor_limit();
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
  // Each time that Linux doubles the table of a process with threads, it stops the caller for tens of milliseconds.
  constexpr rlim_t kReadyDescriptors = 16'384;
  const UniqueFd any(::open("/", O_PATH | O_CLOEXEC));
  const UniqueFd last(::fcntl(any.get(), F_DUPFD_CLOEXEC, int(std::min(limit.rlim_cur, kReadyDescriptors) - 1)));
}

void add_process_metrics(MetricsPage& page) {
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  page.counter("process_cpu_seconds_total", "User and system time.",
               in_seconds(duration_of(usage.ru_utime) + duration_of(usage.ru_stime)));
  page.counter("process_page_faults_total", "Minor and major page faults.",
               static_cast<double>(usage.ru_minflt + usage.ru_majflt));
  page.gauge("process_resident_memory_bytes", "Resident size.", static_cast<double>(resident_bytes()));
  page.gauge("tickgrid_spare_memory_bytes", "Memory that is kept for the next large buffer.",
             static_cast<double>(spare_page_bytes()));
  page.gauge("process_open_fds", "Open descriptors.", open_descriptors());
  page.gauge("process_max_fds", "The limit on open descriptors.", static_cast<double>(descriptor_limit().rlim_cur));
  page.gauge("process_start_time_seconds", "When the process started, since the Unix epoch.",
             in_seconds(started.time_since_epoch()));
  page.gauge("tickgrid_build_info", "Always 1.", 1, label("build", build_id()));
}

}  // namespace tickgrid::os
