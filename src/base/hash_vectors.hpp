// XXH3 for a file that is compiled for AVX2 or AVX-512. It includes no C++ library code, which other files might end up
// sharing.
//
// The library adds two terms to its sums for each stripe of 64 bytes, one after the other, and shuffles one of them.
// Addition commutes, so here they are summed apart, and shuffled once for 16 stripes. journal/step-roofline.md has the
// gain.
#pragma once

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace tickgrid {

/// `Words` is a vector of 64-bit words. `kMultiplyHalves` gives the product of each word's two halves.
template <class Words, Words (*kMultiplyHalves)(Words)>
class Xxh3 {
 public:
  [[gnu::flatten]] static uint64_t of(const void* data, size_t size) {
    if (size <= XXH3_MIDSIZE_MAX) return XXH3_64bits(data, size);
    const auto* next = static_cast<const xxh_u8*>(data);
    const xxh_u8* const end = next + size;
    Xxh3 sums;
    for (; end - next > kStripesPerBlock * XXH_STRIPE_LEN; next += kStripesPerBlock * XXH_STRIPE_LEN) {
#pragma GCC unroll 16
      for (int n = 0; n < kStripesPerBlock; ++n) sums.add(next + n * XXH_STRIPE_LEN, n * XXH_SECRET_CONSUME_RATE);
      sums.scramble();
    }
    for (int key = 0; end - next > XXH_STRIPE_LEN; next += XXH_STRIPE_LEN, key += XXH_SECRET_CONSUME_RATE)
      sums.add(next, key);
    sums.add(end - XXH_STRIPE_LEN, kLastKey - XXH_SECRET_LASTACC_START);
    sums.join();
    return XXH3_mergeAccs(sums.joined_, XXH3_kSecret + XXH_SECRET_MERGEACCS_START, size * XXH_PRIME64_1);
  }

 private:
  static constexpr int kVectors = XXH_STRIPE_LEN / sizeof(Words);
  static constexpr int kLastKey = sizeof XXH3_kSecret - XXH_STRIPE_LEN;
  static constexpr int kStripesPerBlock = kLastKey / XXH_SECRET_CONSUME_RATE;

  static Words load(const void* from, int vector) {
    Words words;
    memcpy(&words, static_cast<const xxh_u8*>(from) + vector * sizeof words, sizeof words);
    return words;
  }

  void add(const xxh_u8* stripe, int key) {
#pragma GCC unroll 2
    for (int i = 0; i < kVectors; ++i) {
      const Words words = load(stripe, i);
      words_[i] += words;
      products_[i] += kMultiplyHalves(words ^ load(XXH3_kSecret + key, i));
      // GCC would otherwise work out all 16 stripes before it adds any, and run out of registers.
      asm("" : "+v"(words_[i]), "+v"(products_[i]));
    }
  }

  static Words swap_pairs(Words words) {
    if constexpr (kVectors == 1) {
      return __builtin_shufflevector(words, words, 1, 0, 3, 2, 5, 4, 7, 6);
    } else {
      return __builtin_shufflevector(words, words, 1, 0, 3, 2);
    }
  }

  void join() {
#pragma GCC unroll 2
    for (int i = 0; i < kVectors; ++i) {
      const Words sum = load(joined_, i) + (products_[i] + swap_pairs(words_[i]));
      memcpy(joined_ + i * XXH_ACC_NB / kVectors, &sum, sizeof sum);
      words_[i] = products_[i] = Words{};
    }
  }

  void scramble() {
    join();
    XXH3_scrambleAcc(joined_, XXH3_kSecret + kLastKey);
  }

  alignas(64) xxh_u64 joined_[XXH_ACC_NB] = XXH3_INIT_ACC;
  Words words_[kVectors] = {};
  Words products_[kVectors] = {};
};

}  // namespace tickgrid
