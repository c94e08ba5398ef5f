// A tight batch has a BatchHeader with the original size of its items. Each message follows as the low 16 bits of its
// place and its payload, and then come the two high bits of all the places, four to a byte. Other batches are
// unchanged.
#include "grid/tight.hpp"

namespace tickgrid::grid {
namespace {

constexpr Contents kTightMessages{UINT32_MAX};

static_assert(kBlockTiles << kCellBits == 1 << 18);

template <class Item>
constexpr std::size_t kTightItemBytes = sizeof(Item) - sizeof(std::uint16_t);

template <class Item>
constexpr std::size_t tight_bytes(std::size_t count) {
  return count * kTightItemBytes<Item> + (count + 3) / 4;
}

/// The new bytes are zero.
std::byte* extend(std::string& text, std::size_t bytes) {
  text.resize(text.size() + bytes);
  return reinterpret_cast<std::byte*>(text.data() + text.size() - bytes);
}

const std::byte* take(std::string_view& text, std::size_t bytes) {
  ensure(bytes <= text.size(), "tight batches are cut short");
  return reinterpret_cast<const std::byte*>(std::exchange(text, text.substr(bytes)).data());
}

template <class Item>
void tighten_messages(std::span<const Item> messages, std::string& tight) {
  std::byte* to = extend(tight, tight_bytes<Item>(messages.size()));
  std::byte* const high_bits = to + messages.size() * kTightItemBytes<Item>;
  for (std::size_t n = 0; n < messages.size(); ++n, to += kTightItemBytes<Item>) {
    const Item message = messages[n];
    const auto low_bits = std::uint16_t(message.place);
    std::memcpy(to, &low_bits, sizeof low_bits);
    std::memcpy(to + sizeof low_bits, &message.payload, sizeof message.payload);
    high_bits[n / 4] |= std::byte(message.place >> 16 << n % 4 * 2);
  }
}

template <class Item>
void loosen_messages(std::string_view& tight, std::size_t count, Buffer& batches) {
  const std::byte* from = take(tight, tight_bytes<Item>(count));
  const std::byte* const high_bits = from + count * kTightItemBytes<Item>;
  std::byte* to = batches.extend(count * sizeof(Item));
  for (std::size_t n = 0; n < count; ++n, from += kTightItemBytes<Item>, to += sizeof(Item)) {
    const u32 place = read_value<std::uint16_t>(from) | (u32(high_bits[n / 4]) >> n % 4 * 2 & 3) << 16;
    std::memcpy(to, &place, sizeof place);
    std::memcpy(to + sizeof place, from + sizeof(std::uint16_t), sizeof(Item::payload));
  }
}

}  // namespace

void append_tight(const BatchFormat& format, std::span<const std::byte> batches, std::string& tight) {
  for (const Batch& batch : format.parse(batches)) {
    const bool has_messages = batch.contents == Contents::cell_messages;
    const BatchHeader header{batch.block, has_messages ? kTightMessages : batch.contents, u32(batch.items.size())};
    std::memcpy(extend(tight, sizeof header), &header, sizeof header);
    if (has_messages) {
      with_cell_message_type(format.schema(),
                             [&]<class Item>(Item) { tighten_messages(cell_messages_in<Item>(batch), tight); });
    } else {
      std::ranges::copy(batch.items, extend(tight, batch.items.size()));
    }
  }
}

Bytes loosen(const BatchFormat& format, std::string_view tight) {
  if (tight.empty()) return {};
  Buffer batches(tight.size() * 32 / 25);
  while (!tight.empty()) {
    const auto header = read_value<BatchHeader>(take(tight, sizeof(BatchHeader)));
    const bool has_messages = header.contents == kTightMessages;
    batches.append_value(
        BatchHeader{header.block, has_messages ? Contents::cell_messages : header.contents, header.item_bytes});
    if (has_messages) {
      with_cell_message_type(format.schema(), [&]<class Item>(Item) {
        loosen_messages<Item>(tight, header.item_bytes / sizeof(Item), batches);
      });
    } else {
      batches.append({take(tight, header.item_bytes), header.item_bytes});
    }
  }
  // The memory budget counts only what is used.
  return batches.size() >= batches.capacity() * 7 / 8 ? batches.share() : Bytes::copy_of(batches.span());
}

}  // namespace tickgrid::grid
