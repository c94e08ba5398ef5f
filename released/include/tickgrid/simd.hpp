// Vectors for models that want more than the compiler finds in plain loops. A model whose step() takes one of these
// types as a second argument is compiled for each, and the best that the processor has is chosen at run time.
// Arithmetic on `Lanes` is written with the ordinary operators; the functions here connect lanes with Mask rows.
#pragma once

#include <immintrin.h>

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <utility>

#define TICKGRID_AVX2 gnu::target("avx2,bmi,bmi2,popcnt")
#define TICKGRID_AVX512 gnu::target("avx512f,avx512vl,avx512bw,avx512dq,avx2,bmi,bmi2,popcnt")

namespace tickgrid::simd {

enum class Level : std::uint8_t { sse2, avx2, avx512 };

/// The best that this processor has, or less if the environment's TICKGRID_SIMD names a lower level.
Level level();

// Vectors are passed by reference, because how they are passed by value depends on the instruction set.

struct Sse2 {
  static constexpr int kLanes = 4;
  using Lanes = std::uint32_t __attribute__((vector_size(16)));
  using WideLanes = std::uint64_t __attribute__((vector_size(16)));

  /// Puts a value into every lane. GCC may take an instruction for each lane to work out `Lanes{} + value`.
  static void fill(std::uint32_t value, Lanes& to) { to = Lanes(_mm_set1_epi32(int(value))); }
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

  [[TICKGRID_AVX2]] static void fill(std::uint32_t value, Lanes& to) { to = Lanes(_mm256_set1_epi32(int(value))); }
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

  [[TICKGRID_AVX512]] static void fill(std::uint32_t value, Lanes& to) { to = Lanes(_mm512_set1_epi32(int(value))); }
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

template <class T, std::size_t Bytes>
struct VectorOf {
  using Type [[gnu::vector_size(Bytes)]] = T;
};
/// A vector of any arithmetic type.
template <class T, std::size_t Bytes>
using Vector = typename VectorOf<T, Bytes>::Type;

namespace detail {

template <class Lanes>
using LaneNumbers = std::make_integer_sequence<int, sizeof(Lanes) / sizeof(std::declval<Lanes>()[0])>;

template <int kFirst, class Lanes, int... kLane>
[[gnu::always_inline]] inline void slide(const Lanes& a, const Lanes& b, Lanes& to,
                                         std::integer_sequence<int, kLane...> /*lanes*/) {
  to = __builtin_shufflevector(a, b, (kFirst + kLane)...);
}

/// `part` is to be the values from `kFirst` on, of kVectors that are interleaved. Puts in those of vector kVector.
template <int kFirst, int kVectors, int kVector, class Lanes, int... kLane>
[[gnu::always_inline]] inline void weave(const Lanes& vector, Lanes& part,
                                         std::integer_sequence<int, kLane...> /*lanes*/) {
  // Until vector 1 is woven in, `part` is vector 0 as it came.
  part = __builtin_shufflevector(
      part, vector,
      ((kFirst + kLane) % kVectors == kVector ? int(sizeof...(kLane)) + (kFirst + kLane) / kVectors
                                              : (kVector == 1 ? (kFirst + kLane) / kVectors : kLane))...);
}

template <int kPart, int... kOther, class Lanes, class... Others>
[[gnu::always_inline]] inline void store_woven(std::integer_sequence<int, kOther...> numbers, std::byte* to,
                                               const Lanes& first, const Others&... others) {
  constexpr int kVectors = 1 + sizeof...(Others);
  constexpr int kFirst = kPart * int(LaneNumbers<Lanes>::size());
  Lanes part = first;
  (weave<kFirst, kVectors, 1 + kOther>(others, part, LaneNumbers<Lanes>{}), ...);
  store(part, to + kPart * sizeof part);
  if constexpr (kPart + 1 < kVectors) store_woven<kPart + 1>(numbers, to, first, others...);
}

}  // namespace detail

/// Takes a vector's worth of lanes, from lane kFirst on, of `a` followed by `b`.
template <int kFirst, class Lanes>
[[gnu::always_inline]] inline void slide(const Lanes& a, const Lanes& b, Lanes& to) {
  detail::slide<kFirst>(a, b, to, detail::LaneNumbers<Lanes>{});
}

/// Writes the first lane of each vector, then the second lane of each, and so on.
template <class Lanes, class... Others>
[[gnu::always_inline]] inline void store_interleaved(void* to, const Lanes& first, const Others&... others) {
  detail::store_woven<0>(std::make_integer_sequence<int, sizeof...(Others)>{}, static_cast<std::byte*>(to), first,
                         others...);
}

/// A bit for each of 64 values that is not zero.
template <class T>
[[gnu::always_inline]] inline std::uint64_t not_zero(const T* values) {
  alignas(64) std::uint8_t flags[64];
  for (int i = 0; i < 64; ++i) flags[i] = values[i] != T{} ? 0xff : 0;
  std::uint64_t bits = 0;
#pragma GCC unroll 4
  for (int i = 0; i < 64; i += 16)
    bits |= std::uint64_t(_mm_movemask_epi8(_mm_load_si128(reinterpret_cast<const __m128i*>(flags + i)))) << i;
  return bits;
}

}  // namespace tickgrid::simd
