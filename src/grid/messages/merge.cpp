#include "grid/messages/merge.hpp"

#include <boost/sort/pdqsort/pdqsort.hpp>

namespace tickgrid::grid {
namespace {

void append_merged(const BatchFormat& format, std::span<const BatchGroup> groups, Contents contents, TileSet tiles,
                   Buffer& scratch, Buffer& out) {
  const std::size_t start = out.size();
  for (const BatchGroup& group : groups) {
    for (const Batch& batch : group.batches) {
      if (batch.contents != contents) continue;
      scratch.clear();
      format.append(batch, tiles, scratch);
      out.append(out.size() == start || scratch.empty() ? scratch.span() : scratch.span().subspan(sizeof(BatchHeader)));
    }
  }
  if (out.size() == start) return;
  const u64 item_bytes = out.size() - start - sizeof(BatchHeader);
  ensure(item_bytes <= UINT32_MAX, "one block's messages exceed 4 GiB");
  const BatchHeader header{groups.front().block, contents, u32(item_bytes)};
  std::memcpy(out.data() + start, &header, sizeof header);
}

template <class Item>
void sort_cell_messages(std::span<std::byte> items) {
  const auto key = [](const Item& item) { return u64{item.place} << 32 | item.payload[0]; };
  Item* const first = reinterpret_cast<Item*>(items.data());
  boost::sort::pdqsort_branchless(first, first + items.size() / sizeof(Item), [&](const Item& a, const Item& b) {
    return key(a) != key(b) ? key(a) < key(b) : a.payload < b.payload;
  });
}

/// A tile has only one strip from each direction, so their places tell them apart.
void sort_strips(const BatchFormat& format, const Batch& batch, std::byte* items) {
  const Bytes copy = Bytes::copy_of(batch.items);
  std::vector<std::span<const std::byte>> strips;
  format.for_each_item({batch.block, batch.contents, copy.span()}, [&](u32, auto strip) { strips.push_back(strip); });
  std::ranges::sort(strips, {}, [](auto strip) { return read_value<HaloStripHeader>(strip.data()).place; });
  for (const auto strip : strips) items = std::copy_n(strip.data(), strip.size(), items);
}

void clear_times(std::byte* tile) {
  for (const std::size_t offset :
       {offsetof(TileRecord, cost_ns), offsetof(TileRecord, last_step_ns), offsetof(TileRecord, foreseen_ns)})
    std::memset(tile + offset, 0, sizeof(u32));
}

}  // namespace

void append_merged(const BatchFormat& format, std::span<const BatchGroup> groups, Range range, Buffer& out) {
  Buffer scratch;
  while (!groups.empty()) {
    const TileKey block = groups.front().block;
    const std::span own(groups.begin(), std::ranges::upper_bound(groups, block, {}, &BatchGroup::block));
    for (const Contents contents : {Contents::cell_messages, Contents::halo_sides, Contents::halo_corners})
      append_merged(format, own, contents, tiles_within(block, {&range, 1}), scratch, out);
    groups = groups.subspan(own.size());
  }
}

void make_canonical(const BatchFormat& format, Buffer& batches) {
  for (const Batch& batch : format.parse(batches.span())) {
    const std::span items(batches.data() + (batch.items.data() - batches.data()), batch.items.size());
    if (batch.contents == Contents::tile)
      clear_times(items.data());
    else if (are_halo_strips(batch.contents))
      sort_strips(format, batch, items.data());
    else
      with_cell_message_type(format.schema(), [&]<class Item>(Item) { sort_cell_messages<Item>(items); });
  }
}

}  // namespace tickgrid::grid
