#include "base/hash.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "tickgrid/simd.hpp"

namespace tickgrid {

// The same code, in files that are compiled for other instruction sets.
u64 hash_with_avx2(const void* data, std::size_t size);
u64 hash_with_avx512(const void* data, std::size_t size);

u64 hash_bytes(std::span<const std::byte> bytes) {
  static const simd::Level level = simd::level();
  if (level == simd::Level::avx512) return hash_with_avx512(bytes.data(), bytes.size());
  if (level == simd::Level::avx2) return hash_with_avx2(bytes.data(), bytes.size());
  return XXH3_64bits(bytes.data(), bytes.size());
}

}  // namespace tickgrid
