#include "grid/messages/message_pool.hpp"

#include <utility>

namespace tickgrid::grid {
namespace {

/// This much makes large batches even if it is spread over a whole region, and one thread sorts it in 0.1 ms.
constexpr u64 kBundleBytes = 256 * KiB;
constexpr u64 kPooledBytesPerThread = 256 * KiB;
constexpr u64 kLeastPooledBytes = 1 * MiB;
constexpr u64 kRoomShrinks = 4;

static_assert(kBlockTiles << kCellBits == 1 << kPlaceBits);

/// Calls visit(item, size) for each item. The size of a cell message is a constant.
void for_each_item(const BatchFormat& format, std::span<const Packet> pile, auto&& visit) {
  const auto walk = [&](auto size) {
    for (const Packet& packet : pile) {
      // Another thread wrote it, and it is too short for the processor to see the pattern in time.
      if (&packet != &pile.back()) prefetch((&packet + 1)->items.span().data(), 512);
      const std::span items = packet.items.span();
      for (const std::byte *item = items.data(), *end = item + items.size(); item < end; item += size)
        visit(item, size);
    }
  };
  const Contents kind = pile.front().label.kind;
  if (kind != Contents::cell_messages) return walk(format.item_bytes(kind));
  with_cell_message_type(format.schema(),
                         [&]<class Item>(Item) { walk(std::integral_constant<std::size_t, sizeof(Item)>{}); });
}

/// Calls visit(pile) for each run of packets that have the same label.
void for_each_pile(std::span<const Packet> packets, auto&& visit) {
  while (!packets.empty()) {
    const std::span pile(packets.begin(), std::ranges::upper_bound(packets, packets.front().label, {}, &Packet::label));
    packets = packets.subspan(pile.size());
    visit(pile);
  }
}

}  // namespace

SendBuffer sort_into_batches(const BatchFormat& format, const Bundle& bundle) {
  std::vector<BatchHeader> headers;
  u64 bytes = 0;
  for_each_pile(bundle, [&](std::span<const Packet> pile) {
    std::array<u32, kRegionBlocks> sizes = {};
    for_each_item(format, pile,
                  [&](const std::byte* item, auto size) { sizes[read_value<u32>(item) >> kPlaceBits] += size; });
    const Packet::Label& label = pile.front().label;
    for (u32 n = 0; n < kRegionBlocks; ++n) {
      if (sizes[n] == 0) continue;
      headers.push_back({label.region + n * kBlockTiles, label.kind, sizes[n]});
      bytes += sizeof(BatchHeader) + sizes[n];
    }
  });

  Buffer batches(bytes);
  auto header = headers.begin();
  for_each_pile(bundle, [&](std::span<const Packet> pile) {
    const Packet::Label& label = pile.front().label;
    std::array<std::byte*, kRegionBlocks> cursors;
    for (; header != headers.end() && header->contents == label.kind && header->block < label.region + kRegionTiles;
         ++header) {
      batches.append_value(*header);
      cursors[(header->block - label.region) / kBlockTiles] = batches.extend(header->item_bytes);
    }
    for_each_item(format, pile, [&](const std::byte* item, auto size) {
      const u32 marked = read_value<u32>(item);
      const u32 place = marked % (1 << kPlaceBits);
      std::byte*& cursor = cursors[marked >> kPlaceBits];
      std::byte* to = std::exchange(cursor, cursor + size);
      std::memcpy(to, &place, sizeof place);
      std::memcpy(to + sizeof place, item + sizeof place, size - sizeof place);
      __builtin_prefetch(to + 64, 1);
    });
  });
  return {bundle.front().label.destination, batches.share()};
}

MessagePool::MessagePool(u32 threads) : most_bytes_(std::max(kLeastPooledBytes, threads * kPooledBytesPerThread)) {}

/// The neighbours wait for all that is left at the end of a step. So the pool holds no more than is still to come, if
/// this step is like the last. One that turns out to be much larger gets its room back.
u64 MessagePool::room_bytes() const {
  const auto [less, more] = std::minmax(added_bytes_, added_before_bytes_);
  return std::clamp(more - less, most_bytes_ / kRoomShrinks, most_bytes_);
}

MessagePool::Piles::iterator MessagePool::pile_up(Packet packet) {
  const auto pile = piles_.try_emplace(packet.label).first;
  for (u64* bytes : {&bytes_, &pile->second.bytes}) *bytes += packet.items.size();
  pile->second.packets.push_back(std::move(packet));
  return pile;
}

std::vector<Bundle> MessagePool::try_add(std::vector<Packet>& packets) {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock) return {};
  std::vector<Bundle> due;
  for (Packet& packet : packets) {
    added_bytes_ += packet.items.size();
    if (const auto pile = pile_up(std::move(packet)); pile->second.bytes >= kBundleBytes) due.push_back(take(pile));
  }
  packets.clear();
  while (bytes_ > room_bytes())
    due.push_back(take(std::ranges::max_element(piles_, {}, [](const auto& pile) { return pile.second.bytes; })));
  return due;
}

Bundle MessagePool::take(Piles::iterator pile) {
  bytes_ -= pile->second.bytes;
  return std::move(piles_.extract(pile).mapped().packets);
}

std::vector<Bundle> MessagePool::drain(std::vector<Packet> packets) {
  for (Packet& packet : packets) pile_up(std::move(packet));
  std::vector<Bundle> bundles;
  u64 bytes = 0;
  for (auto& [label, pile] : std::exchange(piles_, {})) {
    if (!bundles.empty() && bundles.back().front().label.destination == label.destination &&
        bytes + pile.bytes <= kBundleBytes) {
      std::ranges::move(pile.packets, std::back_inserter(bundles.back()));
      bytes += pile.bytes;
    } else {
      bundles.push_back(std::move(pile.packets));
      bytes = pile.bytes;
    }
  }
  bytes_ = 0;
  added_before_bytes_ = std::exchange(added_bytes_, 0);
  return bundles;
}

}  // namespace tickgrid::grid
