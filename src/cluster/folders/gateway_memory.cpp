#include "cluster/folders/gateway_memory.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>

#include "base/hash.hpp"
#include "supervisor/supervisor.hpp"

namespace tickgrid::cluster {
namespace {

using protocol::PublishedMark;

/// A mark is synced once two looks have found it, which leaves most of the default reserve for the disk.
constexpr Duration kLookEvery = 100ms;

bool is_unused(const PublishedMark& mark) { return mark.run == protocol::RunId{}; }

std::size_t slot_of(const PublishedMark& mark) { return std::size_t(mark.tick) % GatewayMemory::kMarks; }

/// The marks, and then their hash.
std::string text_of(std::span<const PublishedMark> marks) {
  const u64 hash = hash_bytes(std::as_bytes(marks));
  return std::string(reinterpret_cast<const char*>(marks.data()), marks.size_bytes())
      .append(reinterpret_cast<const char*>(&hash), sizeof hash);
}

}  // namespace

GatewayMemory::GatewayMemory(std::string_view cluster, std::string_view machine, os::Path copy)
    : GatewayMemory(fmt::format("/dev/shm/tickgrid-{}-{}.published", cluster, machine), std::move(copy)) {}

GatewayMemory::GatewayMemory(os::Path file, os::Path copy) : file_(std::move(file)), copy_(std::move(copy)) {
  os::UniqueFd memory(::open(file_.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
  struct stat status {};
  if (::fstat(memory.get(), &status) == 0 && status.st_uid == ::geteuid() &&
      ::posix_fallocate(memory.get(), 0, kBytes) == 0)
    memory_ = std::move(memory);
  if (!memory_ || copy_.empty()) return;
  restore_from_copy();
  copier_ = std::jthread([this](const std::stop_token& stop) { keep_copying(stop); });
}

GatewayMemory::~GatewayMemory() {
  copier_ = {};
  if (!memory_) return;
  Marks marks = read();
  if (std::ranges::all_of(marks, is_unused)) ::unlink(file_.c_str());
  write_copy(std::move(marks));
}

void GatewayMemory::forget() {
  copier_ = {};
  write_copy({});
  copy_.clear();
  ::unlink(file_.c_str());
}

GatewayMemory::Marks GatewayMemory::read() const {
  Marks marks(kMarks);
  std::ignore = ::pread(memory_.get(), marks.data(), kBytes, 0);
  return marks;
}

void GatewayMemory::restore_from_copy() {
  const std::string text = os::read_file(copy_).value_or("");
  if (text.size() < sizeof(PublishedMark)) return;
  Marks marks(text.size() / sizeof(PublishedMark));
  std::memcpy(marks.data(), text.data(), std::span(marks).size_bytes());
  // A damaged mark would raise a false alarm.
  if (text_of(marks) != text) return;
  const Marks held = read();
  for (const PublishedMark& mark : marks) {
    if (is_unused(held[slot_of(mark)]))
      std::ignore = ::pwrite(memory_.get(), &mark, sizeof mark, off_t(slot_of(mark) * sizeof mark));
  }
  copied_ = std::move(marks);
}

/// A mark that the gateway was just writing does not look the same twice.
void GatewayMemory::keep_copying(const std::stop_token& stop) {
  for (Marks before = read(); supervisor::sleep_for(kLookEvery, stop);) {
    Marks lasting = std::exchange(before, read());
    for (std::size_t slot = 0; slot < kMarks; ++slot) {
      if (lasting[slot] != before[slot]) lasting[slot] = {};
    }
    write_copy(std::move(lasting));
  }
}

void GatewayMemory::write_copy(Marks marks) try {
  std::erase_if(marks, is_unused);
  if (copy_.empty() || marks == copied_) return;
  if (marks.empty())
    std::filesystem::remove(copy_);
  else
    os::replace_file(copy_, text_of(marks), os::Durability::durable);
  copied_ = std::move(marks);
} catch (const std::exception&) {
  return;  // A disk that fails stops no gateway, and the next look tries again.
}

}  // namespace tickgrid::cluster
