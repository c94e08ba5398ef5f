// Compiled with -mavx2. It includes no C++ library code, which other files might end up sharing.
#define XXH_INLINE_ALL
#include <xxhash.h>

namespace tickgrid {

uint64_t hash_with_avx2(const void* data, size_t size) { return XXH3_64bits(data, size); }

}  // namespace tickgrid
