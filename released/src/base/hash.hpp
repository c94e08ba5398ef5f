// Checksums and digests. They guard against accidents, not adversaries.
#pragma once

#include <span>
#include <string_view>

#include "base/basics.hpp"

namespace tickgrid {

/// XXH3, with the best instructions that the processor has. The result does not depend on them.
u64 hash_bytes(std::span<const std::byte> bytes);

inline u64 hash_text(std::string_view text) { return hash_bytes(std::as_bytes(std::span(text))); }

/// Mixes two words into one, cheaply enough to do for every message.
constexpr u64 hash_pair(u64 a, u64 b) {
  const auto product = static_cast<__uint128_t>(a ^ 0x9e3779b97f4a7c15) * (b ^ 0xd6e8feb86659fd93);
  return static_cast<u64>(product) ^ static_cast<u64>(product >> 64);
}

}  // namespace tickgrid
