// The tight form of a batch of cell messages, which is without the unused bits of its header and of its places. A
// message of one word then takes 6.25 bytes in place of 8. Its receiver reads it as it is.
//
// After the header come the low 16 bits of all the places; their two high bits, four to a byte; zeros up to a whole
// word; and all the payloads.
#pragma once

#include "base/bytes.hpp"
#include "grid/tiles/keys.hpp"

namespace tickgrid::grid {

/// Its lowest bit is set, unlike that of the block's key with which a plain batch begins.
struct TightHeader {
  static constexpr u32 kCountBits = 19;
  static constexpr u64 kMostMessages = (1 << kCountBits) - 1;
  static_assert(kEndKey / kBlockTiles <= u64{1} << (63 - kCountBits));

  u64 word;

  static TightHeader of(TileKey block, u64 messages) {
    return {(block / kBlockTiles << kCountBits | messages) << 1 | 1};
  }
  bool is_marked() const { return (word & 1) != 0; }
  TileKey block() const { return (word >> (kCountBits + 1)) * kBlockTiles; }
  u32 messages() const { return word >> 1 & kMostMessages; }
};

/// Where the parts of so many tight messages begin.
struct TightLayout {
  using LowBits = std::uint16_t;
  static_assert(kBlockTiles << kCellBits == 1 << 18);

  std::size_t messages;

  std::size_t high_bits() const { return messages * sizeof(LowBits); }
  std::size_t payloads() const { return (high_bits() + (messages + 3) / 4 + 3) / 4 * 4; }
  std::size_t bytes(std::size_t message_words) const { return payloads() + messages * message_words * sizeof(u32); }
  /// So few messages would not shrink. They follow a tight header in their plain form.
  bool stays_plain() const { return payloads() == messages * sizeof(u32); }
};

template <class Item>
void write_tight(std::span<const Item> messages, std::byte* to) {
  const TightLayout layout{messages.size()};
  if (layout.stays_plain()) return void(std::memcpy(to, messages.data(), messages.size_bytes()));
  std::byte* const high_bits = to + layout.high_bits();
  std::byte* const payloads = to + layout.payloads();
  std::memset(payloads - sizeof(u32), 0, sizeof(u32));
  u32 four = 0;
  for (std::size_t n = 0; n < messages.size(); ++n) {
    const Item message = messages[n];
    const auto low_bits = TightLayout::LowBits(message.place);
    std::memcpy(to + n * sizeof low_bits, &low_bits, sizeof low_bits);
    four = (n % 4 != 0 ? four : 0) | message.place >> 16 << n % 4 * 2;
    high_bits[n / 4] = std::byte(four);
    std::memcpy(payloads + n * sizeof message.payload, &message.payload, sizeof message.payload);
  }
}

/// Calls visit(message) for each, unless the layout stays plain.
template <class Item>
void read_tight(const std::byte* from, TightLayout layout, auto&& visit) {
  const std::byte* const high_bits = from + layout.high_bits();
  const std::byte* const payloads = from + layout.payloads();
  for (std::size_t n = 0; n < layout.messages; ++n) {
    const u32 low_bits = read_value<TightLayout::LowBits>(from + n * sizeof(TightLayout::LowBits));
    visit(Item{low_bits | (u32(high_bits[n / 4]) >> n % 4 * 2 & 3) << 16,
               read_value<decltype(Item::payload)>(payloads + n * sizeof(Item::payload))});
  }
}

}  // namespace tickgrid::grid
