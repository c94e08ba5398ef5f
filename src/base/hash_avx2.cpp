// Compiled with -mavx2.
#include "base/hash_vectors.hpp"

namespace tickgrid {
namespace {

using Words = uint64_t __attribute__((vector_size(32)));

Words multiply_halves(Words words) { return Words(_mm256_mul_epu32(__m256i(words), __m256i(words >> 32))); }

}  // namespace

uint64_t hash_with_avx2(const void* data, size_t size) { return Xxh3<Words, multiply_halves>::of(data, size); }

}  // namespace tickgrid
