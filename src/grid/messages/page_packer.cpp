#include "grid/messages/page_packer.hpp"

namespace tickgrid::grid {
namespace {

constexpr std::size_t kMostPackedBytes = kHugePageBytes / 7;
/// That of a Buffer.
constexpr std::size_t kAlignment = 16;

}  // namespace

Bytes PagePacker::pack(Bytes bytes) {
  if (bytes.size() > kMostPackedBytes) return bytes;
  const std::size_t room = (bytes.size() + kAlignment - 1) / kAlignment * kAlignment;
  std::unique_lock lock(mutex_);
  if (!page_ || page_->size() + room > page_->capacity()) page_ = take_page();
  const std::span copy(page_->extend(room), bytes.size());
  Bytes packed(page_, copy);
  lock.unlock();
  std::ranges::copy(bytes.span(), copy.begin());
  return packed;
}

std::shared_ptr<Buffer> PagePacker::take_page() const {
  *held_bytes_ += kHugePageBytes;
  return {new Buffer(kHugePageBytes), [held_bytes = held_bytes_](const Buffer* page) {
            *held_bytes -= kHugePageBytes;
            delete page;
          }};
}

}  // namespace tickgrid::grid
