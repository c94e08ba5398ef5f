#include "etcd/disk.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/stat.h>

namespace tickgrid::etcd {
namespace {

namespace fs = std::filesystem;

constexpr int kMostSetAside = 3;

}  // namespace

std::optional<i64> EtcdDisk::stamp_ms() const {
  if (!fs::exists(folder_ / "stamp")) return std::nullopt;
  return std::atoll(runtime::read_required_file(folder_ / "stamp").c_str());
}

i64 EtcdDisk::stamp(runtime::Durability durability) const {
  const auto now_ms = i64(in_ms(std::chrono::system_clock::now().time_since_epoch()));
  const i64 next_ms = std::max(now_ms, stamp_ms().value_or(0) + 1);
  runtime::replace_file(folder_ / "stamp", std::to_string(next_ms), durability);
  return next_ms;
}

bool EtcdDisk::is_joining() const { return fs::exists(folder_ / "joining"); }

void EtcdDisk::set_joining(bool joining) const {
  if (joining) return runtime::replace_file(folder_ / "joining", "", runtime::Durability::durable);
  if (fs::remove(folder_ / "joining")) ::fsync(runtime::open_to_read(folder_).get());
}

Path EtcdDisk::make_room_aside() const {
  const auto aside = [&](int age) { return folder_ / fmt::format("set-aside-{}", age); };
  int free = 1;
  while (free < kMostSetAside && fs::exists(aside(free))) ++free;
  fs::remove_all(aside(free));
  for (; free > 1; --free) fs::rename(aside(free - 1), aside(free));
  return aside(1);
}

void EtcdDisk::set_data_aside() const {
  if (fs::exists(folder_ / "member")) fs::rename(folder_ / "member", make_room_aside());
}

void EtcdDisk::copy_data_aside() const {
  const Path copy = folder_ / "copying";
  fs::remove_all(copy);
  remove_spare_wal_files(folder_);
  fs::copy(folder_ / "member", copy, fs::copy_options::recursive);
  fs::rename(copy, make_room_aside());
}

StampMemory::StampMemory(std::string_view member) {
  runtime::UniqueFd memory(::shm_open(fmt::format("/tickgrid-{}", member).c_str(), O_RDWR | O_CREAT, 0600));
  struct stat status {};
  if (::fstat(memory.get(), &status) == 0 && status.st_uid == ::geteuid()) memory_ = std::move(memory);
}

void StampMemory::keep(std::optional<i64> stamp_ms) const {
  const i64 least_ms = stamp_ms.value_or(INT64_MAX);
  // Only the first write can fail, and that leaves it empty.
  std::ignore = ::pwrite(memory_.get(), &least_ms, sizeof least_ms, 0);
}

bool StampMemory::vouches_for(std::optional<i64> stamp_ms) const {
  i64 least_ms = 0;
  return ::pread(memory_.get(), &least_ms, sizeof least_ms, 0) == sizeof least_ms && stamp_ms >= least_ms;
}

}  // namespace tickgrid::etcd
