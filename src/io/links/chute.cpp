#include "io/links/chute.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <atomic>
#include <filesystem>
#include <random>
#include <sstream>

#include "io/links/wire.hpp"

namespace tickgrid {
namespace {

constexpr const char* kFileName = "tickgrid-chute";
/// A file that shrank under its mapping would kill the reader.
constexpr int kSeals = F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL;
/// A larger frame spends so long being copied that a system call makes no difference.
constexpr u64 kMostRingBytes = 256 * KiB;

}  // namespace

struct Chute::Header {
  /// A process of the same number in another container has another.
  u64 token;
  std::atomic<bool> joined;
  alignas(64) std::atomic<u64> written;
  alignas(64) std::atomic<u64> read;
  alignas(64) std::atomic<bool> asleep;
};

ChuteQuota::ChuteQuota(u64 bytes, u32 peers)
    : ring_bytes(std::min(kMostRingBytes, bytes / 2 / std::max(peers, 1U))),
      left_to_write(bytes / 2),
      left_to_read(bytes / 2) {}

Chute::Chute(UniqueFd file, void* mapping, std::size_t ring_bytes, u64& quota_left)
    : file_(std::move(file)),
      header_(*static_cast<Header*>(mapping)),
      ring_bytes_(ring_bytes),
      quota_left_(quota_left) {
  quota_left_ -= ring_bytes_;
}

Chute::~Chute() {
  ::munmap(&header_, sizeof header_ + ring_bytes_);
  quota_left_ += ring_bytes_;
}

std::unique_ptr<Chute> Chute::map(UniqueFd file, std::size_t ring_bytes, u64& quota_left) {
  if (ring_bytes == 0 || ring_bytes > quota_left) return nullptr;
  void* mapping = ::mmap(nullptr, sizeof(Header) + ring_bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (mapping == MAP_FAILED) return nullptr;
  return std::unique_ptr<Chute>(new Chute(std::move(file), mapping, ring_bytes, quota_left));
}

std::unique_ptr<Chute> Chute::create(ChuteQuota& quota) {
  UniqueFd file(::memfd_create(kFileName, MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!file || ::ftruncate(file.get(), off_t(sizeof(Header) + quota.ring_bytes)) != 0) return nullptr;
  if (::fcntl(file.get(), F_ADD_SEALS, kSeals) != 0) return nullptr;
  std::unique_ptr<Chute> chute = map(std::move(file), quota.ring_bytes, quota.left_to_write);
  std::random_device random;
  if (chute) chute->header_.token = u64{random()} << 32 | random();
  return chute;
}

std::string Chute::offer() const { return fmt::format("{}/{}/{}", ::getpid(), file_.get(), header_.token); }

std::unique_ptr<Chute> Chute::join(const std::string& offer, ChuteQuota& quota) {
  u32 process = 0;
  u32 descriptor = 0;
  u64 token = 0;
  char slash = 0;
  if (!(std::istringstream(offer) >> process >> slash >> descriptor >> slash >> token)) return nullptr;

  const std::string path = fmt::format("/proc/{}/fd/{}", process, descriptor);
  std::error_code unreadable;
  if (std::filesystem::read_symlink(path, unreadable) != fmt::format("/memfd:{} (deleted)", kFileName)) return nullptr;
  UniqueFd file(::open(path.c_str(), O_RDWR | O_CLOEXEC | O_NONBLOCK | O_NOCTTY));
  struct stat status {};
  const int seals = ::fcntl(file.get(), F_GET_SEALS);
  if (seals < 0 || (seals & kSeals) != kSeals || ::fstat(file.get(), &status) != 0) return nullptr;

  std::unique_ptr<Chute> chute = map(std::move(file), std::size_t(status.st_size) - sizeof(Header), quota.left_to_read);
  if (!chute || chute->header_.token != token || chute->header_.joined.exchange(true)) return nullptr;
  chute->file_ = UniqueFd();
  return chute;
}

std::byte* Chute::ring() const { return reinterpret_cast<std::byte*>(&header_ + 1); }

bool Chute::put(const EncodedMessage& message) {
  const u64 unread = position_ - header_.read.load(std::memory_order_acquire);
  if (!header_.joined || unread > ring_bytes_ || message.head.size() + message.body.size() > ring_bytes_ - unread)
    return false;
  write(message.head);
  write(message.body.text());
  header_.written = position_;
  return true;
}

void Chute::write(std::string_view bytes) {
  while (!bytes.empty()) {
    const std::size_t at = position_ % ring_bytes_;
    const std::size_t count = std::min(bytes.size(), ring_bytes_ - at);
    std::memcpy(ring() + at, bytes.data(), count);
    bytes.remove_prefix(count);
    position_ += count;
  }
}

// Each end stores, then loads what the other stores, all in one order. So the writer sees the reader asleep, or the
// reader sees what was written, or both.
bool Chute::take_call_to_wake() { return header_.asleep && header_.asleep.exchange(false); }

void Chute::set_asleep(bool asleep) { header_.asleep = asleep; }

std::span<const std::byte> Chute::peek() const {
  const u64 unread = header_.written - position_;
  if (unread == 0) return {};
  if (unread > ring_bytes_) throw Refusal("it has spoilt the memory that we share");
  const std::size_t at = position_ % ring_bytes_;
  return {ring() + at, std::min(unread, ring_bytes_ - at)};
}

void Chute::consume(std::size_t count) { header_.read.store(position_ += count, std::memory_order_release); }

}  // namespace tickgrid
