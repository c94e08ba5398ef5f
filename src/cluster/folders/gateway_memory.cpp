#include "cluster/folders/gateway_memory.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>

#include "base/hash.hpp"

namespace tickgrid::cluster {
namespace {

using protocol::PublishedMark;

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
  if (memory_ && !copy_.empty()) restore_from_copy();
}

GatewayMemory::~GatewayMemory() {
  if (is_forgotten_) forget();  // The gateway may have written the copy since.
  if (is_forgotten_ || !memory_) return;
  Marks marks = read();
  if (std::ranges::all_of(marks, is_unused)) ::unlink(file_.c_str());
  write_copy(std::move(marks));
}

void GatewayMemory::forget() {
  write_copy({});
  is_forgotten_ = true;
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
}

void GatewayMemory::sync(const os::Path& copy, std::span<const PublishedMark> marks) {
  if (marks.empty())
    std::filesystem::remove(copy);
  else
    os::replace_file(copy, text_of(marks), os::Durability::durable);
}

void GatewayMemory::write_copy(Marks marks) const try {
  std::erase_if(marks, is_unused);
  if (!copy_.empty()) sync(copy_, marks);
} catch (const std::exception&) {
  return;  // The memory still has them.
}

}  // namespace tickgrid::cluster
