// Both coordinates in one register. Every x86-64 processor has these instructions, and they round as single ones do.
#pragma once

#include "tickgrid/simd.hpp"
#include "wildfire/vector.hpp"

namespace tickgrid::models::fire {

using Pair = simd::Vector<double, 16>;
/// What comparing two pairs gives.
using Truths = decltype(Pair{} < Pair{1, 1});

inline Pair both(double value) { return Pair{value, value}; }
inline Pair pair_of(Vector v) { return Pair{v.x, v.y}; }
inline int bits_of(Truths truths) { return _mm_movemask_pd(Pair(truths)); }
/// Zero where it is false.
inline Pair where(Truths truths, Pair values) { return _mm_and_pd(Pair(truths), values); }
inline Pair magnitude(Pair values) { return _mm_andnot_pd(both(-0.0), values); }
inline Pair least_of(Pair a, Pair b) { return _mm_min_pd(a, b); }
inline Pair most_of(Pair a, Pair b) { return _mm_max_pd(a, b); }
/// They must fit in 32 bits.
inline Pair floor_of(Pair values) {
  const Pair whole = _mm_cvtepi32_pd(_mm_cvttpd_epi32(values));
  return whole - where(values < whole, both(1));
}

}  // namespace tickgrid::models::fire
