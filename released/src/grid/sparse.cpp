#include "grid/sparse.hpp"

#include <algorithm>
#include <array>
#include <vector>

namespace tickgrid::grid {
namespace {

constexpr std::size_t kStretchBytes = 256;
/// A byte costs about ten times as much to encrypt and send as to copy.
constexpr std::size_t kLeastSavedShare = 8;
constexpr std::array<std::byte, kStretchBytes> kZeros{};

/// The header is followed by one byte for each stretch, which is 1 if the stretch is kept, and then the kept stretches.
struct Header {
  u64 mark = UINT64_MAX;  ///< marks the sparse form: plain batches have a block's key here
  u64 dense_bytes = 0;
};

std::size_t stretches_in(u64 bytes) { return bytes / kStretchBytes + (bytes % kStretchBytes != 0 ? 1 : 0); }

std::size_t size_of_stretch(std::size_t n, u64 bytes) { return std::min(kStretchBytes, bytes - n * kStretchBytes); }

}  // namespace

Bytes make_sparse(const Bytes& batches) {
  const auto stretch = [&](std::size_t n) {
    return batches.span().subspan(n * kStretchBytes, size_of_stretch(n, batches.size()));
  };
  std::vector<u8> kept(stretches_in(batches.size()));
  std::size_t size = sizeof(Header) + kept.size();
  const std::size_t most_bytes = batches.size() - batches.size() / kLeastSavedShare;
  for (std::size_t n = 0; n < kept.size() && size <= most_bytes; ++n) {
    kept[n] = std::memcmp(stretch(n).data(), kZeros.data(), stretch(n).size()) != 0 ? 1 : 0;
    size += kept[n] * stretch(n).size();
  }
  if (size > most_bytes) return batches;

  Buffer sparse(size);
  sparse.append_value(Header{.dense_bytes = batches.size()});
  sparse.append(std::as_bytes(std::span(kept)));
  for (std::size_t n = 0; n < kept.size(); ++n) {
    if (kept[n] != 0) sparse.append(stretch(n));
  }
  return sparse.share();
}

bool is_sparse(std::span<const std::byte> bytes) {
  return bytes.size() >= sizeof(Header) && read_value<Header>(bytes.data()).mark == Header{}.mark;
}

Bytes make_dense(const Bytes& bytes) {
  if (!is_sparse(bytes.span())) return bytes;
  const u64 dense_bytes = read_value<Header>(bytes.data()).dense_bytes;
  const Bytes kept = bytes.slice(sizeof(Header), stretches_in(dense_bytes));
  std::span rest = bytes.span().subspan(sizeof(Header) + kept.size());

  Buffer dense(dense_bytes);
  for (std::size_t n = 0; n < kept.size(); ++n) {
    const std::size_t size = size_of_stretch(n, dense_bytes);
    const bool is_kept = kept.data()[n] != std::byte{0};
    ensure(!is_kept || size <= rest.size(), "sparse batches are cut short");
    dense.append({is_kept ? rest.data() : kZeros.data(), size});
    if (is_kept) rest = rest.subspan(size);
  }
  return dense.share();
}

}  // namespace tickgrid::grid
