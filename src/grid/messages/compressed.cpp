#include "grid/messages/compressed.hpp"

#include <lz4.h>

#include <array>
#include <utility>

namespace tickgrid::grid {
namespace {

constexpr std::size_t kLeastSavedShare = 8;
/// A sample is longer than a tile of a simple model, so that it sees more than one field.
constexpr std::size_t kSampleBytes = 16 * KiB;
constexpr std::size_t kSamples = 8;
/// No byte of LZ4 stands for more than this many.
constexpr u64 kMostExpansion = 255;

/// One LZ4 block follows.
struct Header {
  u64 mark = UINT64_MAX - 1;  ///< plain batches have a block's key here
  u64 plain_bytes = 0;
};

const char* chars(const std::byte* bytes) { return reinterpret_cast<const char*>(bytes); }
char* chars(std::byte* bytes) { return reinterpret_cast<char*>(bytes); }

std::size_t most_bytes_for(std::size_t plain_bytes) { return plain_bytes - plain_bytes / kLeastSavedShare; }

/// Whole huge pages, if the bytes fill half of them and the plain bytes would take as many. Those have been warmed for
/// the checkpoint, whereas the heap returns its memory to the system between two checkpoints.
std::size_t room_for(std::size_t bytes, std::size_t plain_bytes) {
  const std::size_t pages = bytes + -bytes % kHugePageBytes;
  return pages <= 2 * bytes && pages <= plain_bytes + plain_bytes / 8 ? pages : bytes;
}

bool may_shrink(std::span<const std::byte> batches) {
  if (batches.size() < 2 * kSamples * kSampleBytes) return true;
  std::array<char, LZ4_COMPRESSBOUND(kSampleBytes)> scratch;
  std::size_t bytes = 0;
  for (std::size_t n = 0; n < kSamples; ++n) {
    const std::byte* sample = batches.data() + (batches.size() - kSampleBytes) * (2 * n + 1) / (2 * kSamples);
    bytes += LZ4_compress_default(chars(sample), scratch.data(), kSampleBytes, scratch.size());
  }
  return bytes <= most_bytes_for(kSamples * kSampleBytes);
}

}  // namespace

Bytes compress(const Bytes& batches) {
  const std::size_t most_bytes = most_bytes_for(batches.size());
  if (most_bytes <= sizeof(Header) || batches.size() > LZ4_MAX_INPUT_SIZE || !may_shrink(batches.span()))
    return batches;
  Buffer out(room_for(most_bytes, batches.size()));
  out.append_value(Header{.plain_bytes = batches.size()});
  const int room = int(most_bytes - sizeof(Header));
  const int size = LZ4_compress_default(chars(batches.data()), chars(out.extend(room)), int(batches.size()), room);
  if (size <= 0) return batches;
  out.truncate(sizeof(Header) + size);
  // The result is kept until it has been uploaded, so it gives back the room that it did not need.
  const std::size_t needed = room_for(out.size(), batches.size());
  if (needed == out.capacity()) return out.share();
  Buffer smaller(needed);
  smaller.append(out.span());
  return smaller.share();
}

bool is_compressed(std::span<const std::byte> bytes) {
  return bytes.size() >= sizeof(Header) && read_value<Header>(bytes.data()).mark == Header{}.mark;
}

Bytes decompress(const Bytes& compressed) {
  const u64 plain_bytes = read_value<Header>(compressed.data()).plain_bytes;
  const std::span block = compressed.span().subspan(sizeof(Header));
  ensure(std::max<u64>(plain_bytes, block.size()) <= LZ4_MAX_INPUT_SIZE && plain_bytes <= kMostExpansion * block.size(),
         "compressed batches have an impossible size");
  Buffer plain(plain_bytes);
  const int size =
      LZ4_decompress_safe(chars(block.data()), chars(plain.extend(plain_bytes)), int(block.size()), int(plain_bytes));
  ensure(std::cmp_equal(size, plain_bytes), "compressed batches are damaged");
  return plain.share();
}

}  // namespace tickgrid::grid
