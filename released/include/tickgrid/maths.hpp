// Functions that give the same bits on every processor and with every libm, for models whose cells depend on them.
// They use only + - * / and exact operations, and are good to about 1e-14. std::sqrt and std::floor are safe as they
// are.
#pragma once

#include <cmath>
#include <numbers>

namespace tickgrid::maths {

inline double exp(double x) {
  if (x < -700) return 0;
  if (x > 700) return HUGE_VAL;
  const double doublings = std::floor(x / std::numbers::ln2 + 0.5);
  const double rest = x - doublings * std::numbers::ln2;
  double series = 1;
  for (int n = 13; n > 0; --n) series = 1 + series * rest * (1.0 / n);
  return std::ldexp(series, int(doublings));
}

/// x must be positive.
inline double log(double x) {
  int doublings = 0;
  const double near_one = std::frexp(x, &doublings) * std::numbers::sqrt2;
  const double z = (near_one - 1) / (near_one + 1);
  double series = 0;
  for (int n = 21; n > 0; n -= 2) series = 1.0 / n + series * z * z;
  return 2 * z * series + (doublings - 0.5) * std::numbers::ln2;
}

/// Zero if the base is not positive.
inline double pow(double base, double exponent) { return base > 0 ? exp(exponent * log(base)) : 0; }

inline double sin_degrees(double degrees) {
  const double half_turns = std::floor(degrees / 180 + 0.5);
  const double x = (degrees - 180 * half_turns) * (std::numbers::pi / 180);
  double series = 1;
  for (int n = 20; n > 0; n -= 2) series = 1 - series * x * x * (1.0 / (n * (n + 1)));
  return half_turns == 2 * std::floor(half_turns / 2) ? x * series : -x * series;
}

inline double cos_degrees(double degrees) { return sin_degrees(degrees + 90); }

/// The angle of the vector (x, y) from the x axis, from -180 to 180.
inline double atan2_degrees(double y, double x) {
  if (y == 0) return x < 0 ? 180 : 0;
  if (x < 0) return (y > 0 ? 180 : -180) - atan2_degrees(y, -x);
  // Adding a vector's length to its x halves its angle, and the series is quick for small ones.
  for (int halving = 0; halving < 3; ++halving) x += std::sqrt(x * x + y * y);
  const double z = y / x;
  double series = 0;
  for (int n = 21; n > 0; n -= 2) series = 1.0 / n - series * z * z;
  return 8 * z * series * (180 / std::numbers::pi);
}

}  // namespace tickgrid::maths
