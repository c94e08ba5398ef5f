// Explicit vectors, for loops that the compiler does not vectorise by itself. A model whose step() takes one of these
// types as a second argument is compiled for each, and the best that the processor has is chosen at run time.
// Arithmetic on `Lanes` is written with the ordinary operators; the functions here connect lanes with Mask rows.
#pragma once

#include <immintrin.h>

#include <cstdint>
#include <cstring>

#define TICKGRID_AVX2 gnu::target("avx2,bmi,bmi2,popcnt")
#define TICKGRID_AVX512 gnu::target("avx512f,avx512vl,avx512bw,avx512dq,avx2,bmi,bmi2,popcnt")

namespace tickgrid::simd {

enum class Level : std::uint8_t { sse2, avx2, avx512 };

/// The best level that this processor has, unless the environment variable TICKGRID_SIMD names a lower one.
Level level();

// Vectors are passed by reference, because how they are passed by value depends on the instruction set.

struct Sse2 {
  static constexpr int kLanes = 4;
  using Lanes = std::uint32_t __attribute__((vector_size(16)));
  using WideLanes = std::uint64_t __attribute__((vector_size(16)));

  /// Copies into `to` the lanes of `from` whose bit is set.
  static void copy_where(std::uint64_t bits, const Lanes& from, Lanes& to) {
    const Lanes chosen = ((Lanes{} + std::uint32_t(bits)) & Lanes{1, 2, 4, 8}) != 0;
    to = (from & chosen) | (to & ~chosen);
  }
  /// A bit for each lane that is less than `limit`.
  static std::uint64_t below(const Lanes& lanes, std::uint32_t limit) { return _mm_movemask_ps(__m128(lanes < limit)); }
  /// Adds the full 64-bit product of each pair of lanes to some lane of `sums`.
  static void add_products(const Lanes& a, const Lanes& b, WideLanes& sums) {
    sums += WideLanes(_mm_mul_epu32(__m128i(a), __m128i(b)));
    sums += WideLanes(_mm_mul_epu32(__m128i(WideLanes(a) >> 32), __m128i(WideLanes(b) >> 32)));
  }
};

struct Avx2 {
  static constexpr int kLanes = 8;
  using Lanes = std::uint32_t __attribute__((vector_size(32)));
  using WideLanes = std::uint64_t __attribute__((vector_size(32)));

  [[TICKGRID_AVX2]] static void copy_where(std::uint64_t bits, const Lanes& from, Lanes& to) {
    const __m256i signs =
        _mm256_sllv_epi32(_mm256_set1_epi32(int(bits)), _mm256_set_epi32(24, 25, 26, 27, 28, 29, 30, 31));
    to = Lanes(_mm256_blendv_ps(__m256(to), __m256(from), __m256(signs)));
  }
  [[TICKGRID_AVX2]] static std::uint64_t below(const Lanes& lanes, std::uint32_t limit) {
    return _mm256_movemask_ps(__m256(lanes < limit));
  }
  [[TICKGRID_AVX2]] static void add_products(const Lanes& a, const Lanes& b, WideLanes& sums) {
    sums += WideLanes(_mm256_mul_epu32(__m256i(a), __m256i(b)));
    sums += WideLanes(_mm256_mul_epu32(__m256i(WideLanes(a) >> 32), __m256i(WideLanes(b) >> 32)));
  }
};

struct Avx512 {
  static constexpr int kLanes = 16;
  using Lanes = std::uint32_t __attribute__((vector_size(64)));
  using WideLanes = std::uint64_t __attribute__((vector_size(64)));

  [[TICKGRID_AVX512]] static void copy_where(std::uint64_t bits, const Lanes& from, Lanes& to) {
    to = Lanes(_mm512_mask_mov_epi32(__m512i(to), __mmask16(bits), __m512i(from)));
  }
  [[TICKGRID_AVX512]] static std::uint64_t below(const Lanes& lanes, std::uint32_t limit) {
    return _mm512_cmplt_epu32_mask(__m512i(lanes), _mm512_set1_epi32(int(limit)));
  }
  [[TICKGRID_AVX512]] static void add_products(const Lanes& a, const Lanes& b, WideLanes& sums) {
    sums += WideLanes(_mm512_maskz_mul_epu32(0xff, __m512i(a), __m512i(b)));
    sums += WideLanes(_mm512_maskz_mul_epu32(0xff, __m512i(WideLanes(a) >> 32), __m512i(WideLanes(b) >> 32)));
  }
};

/// Reads a vector from memory of any alignment.
template <class Lanes>
[[gnu::always_inline]] inline void load(const void* from, Lanes& to) {
  std::memcpy(&to, from, sizeof to);
}

template <class Lanes>
[[gnu::always_inline]] inline void store(const Lanes& from, void* to) {
  std::memcpy(to, &from, sizeof from);
}

}  // namespace tickgrid::simd
