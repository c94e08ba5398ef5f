// Scratch: switches for a race. A switch is fixed by its variable, or, if that is "x", drawn anew for each ten ticks.
#pragma once
#include <atomic>
#include <cstdlib>
#include <cstring>
#include <cstdint>
namespace tickgrid {
inline std::atomic<long> trial_tick = 0;
inline bool trial_stepping = false;
struct Trial {
  Trial(const char* name, unsigned a, unsigned b = 2) : salt(a), levels(b) {
    const char* v = std::getenv(name);
    fixed = !v ? 0 : *v == 'x' ? -1 : std::atoi(v);
    if (const char* s = std::getenv("TG_SEED")) this->salt += 100 * std::atoi(s);
  }
  int operator()() const {
    if (fixed >= 0) return fixed;
    std::uint64_t x = (std::uint64_t(trial_tick / 10) * 10007 + salt) * 0x9E3779B97F4A7C15ull;
    x ^= x >> 29; x *= 0xBF58476D1CE4E5B9ull; x ^= x >> 32;
    return int(x % levels);
  }
  unsigned salt, levels; int fixed;
};
}
