// Both coordinates in one register. Every x86-64 processor has these instructions, and they round as single ones do.
#pragma once

#include "tickgrid/simd.hpp"
#include "wildfire/geometry/vector.hpp"

namespace tickgrid::models::fire {

using Pair = simd::Vector<double, 16>;
/// What comparing two pairs gives.
using Truths = decltype(Pair{} < Pair{1, 1});

inline Pair both(double value) { return Pair{value, value}; }
inline Pair pair_of(Vector v) { return Pair{v.x, v.y}; }
inline Vector vector_of(Pair values) { return {values[0], values[1]}; }
/// Of two floats that lie side by side.
inline Pair widened(const float* two) { return _mm_cvtps_pd(_mm_castsi128_ps(_mm_loadu_si64(two))); }
inline Pair swapped(Pair values) { return Pair{values[1], values[0]}; }
inline double sum_of(Pair values) { return values[0] + values[1]; }
/// With one coordinate taken from `other`.
template <int Axis>
Pair with_part(Pair values, Pair other) {
  return Axis == 0 ? _mm_move_sd(values, other) : _mm_move_sd(other, values);
}
inline int bits_of(Truths truths) { return _mm_movemask_pd(Pair(truths)); }
/// Zero where it is false.
inline Pair where(Truths truths, Pair values) { return _mm_and_pd(Pair(truths), values); }
inline Pair either(Truths truths, Pair if_true, Pair if_false) {
  return _mm_or_pd(where(truths, if_true), _mm_andnot_pd(Pair(truths), if_false));
}
inline Pair magnitude(Pair values) { return _mm_andnot_pd(both(-0.0), values); }
inline Pair least_of(Pair a, Pair b) { return _mm_min_pd(a, b); }
inline Pair most_of(Pair a, Pair b) { return _mm_max_pd(a, b); }
/// They must fit in 32 bits.
inline Pair floor_of(Pair values) {
  const Pair whole = _mm_cvtepi32_pd(_mm_cvttpd_epi32(values));
  return whole - where(values < whole, both(1));
}

}  // namespace tickgrid::models::fire
