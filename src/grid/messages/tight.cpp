// A tight batch has a BatchHeader with the original size of its items. Each message follows as the low 16 bits of its
// place and its payload, and then come the two high bits of all the places, four to a byte. Other batches are
// unchanged.
#include "grid/messages/tight.hpp"

namespace tickgrid::grid {
namespace {

constexpr Contents kTightMessages{UINT32_MAX};

static_assert(kBlockTiles << kCellBits == 1 << 18);

using LowBits = std::uint16_t;

/// The size that a batch's items have in the tight form.
std::size_t tight_bytes(const BatchFormat& format, const BatchHeader& header) {
  if (header.contents != kTightMessages && header.contents != Contents::cell_messages) return header.item_bytes;
  const u32 count = header.item_bytes / u32(format.item_bytes(Contents::cell_messages));
  return header.item_bytes - count * sizeof(LowBits) + (count + 3) / 4;
}

/// Calls visit(header, items) for each batch.
void for_each_batch(const BatchFormat& format, std::span<const std::byte> batches, auto&& visit) {
  const auto take = [&](std::size_t bytes) {
    ensure(bytes <= batches.size(), "batches are cut short");
    return std::exchange(batches, batches.subspan(bytes)).first(bytes);
  };
  while (!batches.empty()) {
    const auto header = read_value<BatchHeader>(take(sizeof(BatchHeader)).data());
    const bool is_tight = header.contents == kTightMessages;
    ensure(!is_tight || (format.schema().message_words > 0 &&
                         header.item_bytes % format.item_bytes(Contents::cell_messages) == 0),
           "a tight batch is not of whole messages");
    visit(header, take(is_tight ? tight_bytes(format, header) : header.item_bytes));
  }
}

struct Sizes {
  std::size_t loose = 0;
  std::size_t tight = 0;
};

Sizes sizes_of(const BatchFormat& format, std::span<const std::byte> batches) {
  Sizes sizes;
  for_each_batch(format, batches, [&](const BatchHeader& header, auto /*items*/) {
    sizes.loose += sizeof header + header.item_bytes;
    sizes.tight += sizeof header + tight_bytes(format, header);
  });
  return sizes;
}

/// Calls convert(first, count) for each four messages, which share a byte of high bits. The count is a constant in all
/// calls but the last, so that the compiler unrolls them.
void in_fours(std::size_t count, auto&& convert) {
  for (std::size_t first = 0; first + 4 <= count; first += 4) convert(first, std::integral_constant<std::size_t, 4>{});
  if (count % 4 != 0) convert(count - count % 4, count % 4);
}

template <class Item>
void tighten_messages(const std::byte* from, std::size_t count, std::byte* to) {
  constexpr std::size_t kTightBytes = sizeof(LowBits) + sizeof(Item::payload);
  in_fours(count, [=](std::size_t first, auto few) {
    u32 high_bits = 0;
    for (std::size_t n = 0; n < few; ++n) {
      const auto message = read_value<Item>(from + (first + n) * sizeof(Item));
      const auto low_bits = LowBits(message.place);
      std::memcpy(to + (first + n) * kTightBytes, &low_bits, sizeof low_bits);
      std::memcpy(to + (first + n) * kTightBytes + sizeof low_bits, &message.payload, sizeof message.payload);
      high_bits |= message.place >> 16 << n * 2;
    }
    to[count * kTightBytes + first / 4] = std::byte(high_bits);
  });
}

template <class Item>
void loosen_messages(const std::byte* from, std::size_t count, std::byte* to) {
  constexpr std::size_t kTightBytes = sizeof(LowBits) + sizeof(Item::payload);
  in_fours(count, [=](std::size_t first, auto few) {
    const auto high_bits = u32(from[count * kTightBytes + first / 4]);
    for (std::size_t n = 0; n < few; ++n) {
      const std::byte* tight = from + (first + n) * kTightBytes;
      const Item message{read_value<LowBits>(tight) | (high_bits >> n * 2 & 3) << 16,
                         read_value<decltype(Item::payload)>(tight + sizeof(LowBits))};
      std::memcpy(to + (first + n) * sizeof(Item), &message, sizeof message);
    }
  });
}

void write_tight(const BatchFormat& format, std::span<const std::byte> batches, std::byte* to) {
  for_each_batch(format, batches, [&](BatchHeader header, std::span<const std::byte> items) {
    if (header.contents == Contents::cell_messages) {
      header.contents = kTightMessages;
      with_cell_message_type(format.schema(), [&]<class Item>(Item) {
        tighten_messages<Item>(items.data(), items.size() / sizeof(Item), to + sizeof header);
      });
    } else {
      std::ranges::copy(items, to + sizeof header);
    }
    std::memcpy(to, &header, sizeof header);
    to += sizeof header + tight_bytes(format, header);
  });
}

Bytes loose_copy(const BatchFormat& format, std::span<const std::byte> batches, std::size_t loose_bytes) {
  Buffer loose(loose_bytes);
  for_each_batch(format, batches, [&](BatchHeader header, std::span<const std::byte> items) {
    const bool is_tight = header.contents == kTightMessages;
    if (is_tight) header.contents = Contents::cell_messages;
    loose.append_value(header);
    if (!is_tight) return loose.append(items);
    with_cell_message_type(format.schema(), [&]<class Item>(Item) {
      loosen_messages<Item>(items.data(), header.item_bytes / sizeof(Item), loose.extend(header.item_bytes));
    });
  });
  return loose.share();
}

}  // namespace

Bytes tighten(const BatchFormat& format, Bytes batches) {
  if (starts_with_tile(batches.span())) return batches;
  const std::size_t bytes = sizes_of(format, batches.span()).tight;
  if (bytes >= batches.size() - batches.size() / 32) return batches;
  Buffer tight(bytes);
  write_tight(format, batches.span(), tight.extend(bytes));
  return tight.share();
}

Bytes loosen(const BatchFormat& format, Bytes batches) {
  if (starts_with_tile(batches.span())) return batches;
  const std::size_t bytes = sizes_of(format, batches.span()).loose;
  return bytes == batches.size() ? std::move(batches) : loose_copy(format, batches.span(), bytes);
}

Bytes loose_copy(const BatchFormat& format, std::span<const std::byte> batches) {
  return batches.empty() ? Bytes{} : loose_copy(format, batches, sizes_of(format, batches).loose);
}

u64 loose_size(const BatchFormat& format, std::span<const std::byte> batches) {
  return starts_with_tile(batches) ? batches.size() : sizes_of(format, batches).loose;
}

u64 item_bytes_in(const BatchFormat& format, std::span<const std::byte> batches) {
  u64 bytes = 0;
  for_each_batch(format, batches, [&](const BatchHeader& header, auto /*items*/) { bytes += header.item_bytes; });
  return bytes;
}

}  // namespace tickgrid::grid
