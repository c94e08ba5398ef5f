// Compiled with -mavx512f.
#include "base/hash_vectors.hpp"

namespace tickgrid {
namespace {

using Words = uint64_t __attribute__((vector_size(64)));

Words multiply_halves(Words words) { return Words(_mm512_mul_epu32(__m512i(words), __m512i(words >> 32))); }

}  // namespace

uint64_t hash_with_avx512(const void* data, size_t size) { return Xxh3<Words, multiply_halves>::of(data, size); }

}  // namespace tickgrid
