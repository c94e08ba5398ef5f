#pragma once

#include <bit>
#include <random>

#include "base/basics.hpp"

namespace tickgrid::sim {

/// The one source of chance. It avoids the standard distributions, whose results differ between libraries.
class Random {
 public:
  explicit Random(u64 seed) : engine_(seed) {}

  /// Leaves nothing to chance, for a transcript: what may happen does not, computing takes no time, and each request to
  /// a disk or to etcd takes kSteadyDelay.
  void make_steady() { steady_ = true; }
  static constexpr Duration kSteadyDelay = std::chrono::milliseconds(1);

  u64 next() { return engine_(); }
  u64 below(u64 end) { return steady_ ? end / 2 : next() % end; }
  bool one_in(u64 times) { return below(times) == 0; }

  template <std::integral T>
  T between(T least, T most) {
    return least + static_cast<T>(below(static_cast<u64>(most - least) + 1));
  }
  Duration between(Duration least, Duration most) {
    return steady_ ? Duration{} : Duration(between(least.count(), most.count()));
  }

  /// As likely to be short as long: each doubling of the span has the same chance.
  Duration scale(Duration least, Duration most) {
    if (steady_) return kSteadyDelay;
    const int doublings = std::bit_width(static_cast<u64>(most / least));
    const Duration from = least * (i64{1} << between(0, doublings - 1));
    return between(from, std::min(2 * from, most));
  }

  template <class T>
  T pick(std::initializer_list<T> choices) {
    return choices.begin()[below(choices.size())];
  }
  auto& pick_from(auto& choices) { return *std::next(choices.begin(), static_cast<i64>(below(choices.size()))); }

 private:
  std::mt19937_64 engine_;
  bool steady_ = false;
};

}  // namespace tickgrid::sim
