#include "grid/messages/block_messages.hpp"

#include <numeric>
#include <utility>

#include "tickgrid/simd.hpp"

namespace tickgrid::grid {
namespace {

/// Up to this many messages, comparing each with every other is quicker than any other sort.
constexpr std::size_t kFewMessages = 12;
constexpr std::size_t kPrefetchBytes = 1 * KiB;
/// A thread holds no more far messages than this, unless they are all for the tile that it is stepping.
constexpr std::size_t kMostCopiedBytes = 2 * MiB;

/// By place, and then by the payload as one number. It takes no branch.
template <std::size_t Words>
[[gnu::always_inline]] inline bool precedes(const CellMessage<Words>& a, const CellMessage<Words>& b) {
  const auto payload_of = [](const CellMessage<Words>& message) {
    std::conditional_t<Words <= 2, u64, __uint128_t> number = 0;
    std::memcpy(&number, message.payload.data(), sizeof message.payload);
    return number;
  };
  return a.place < u64{b.place} + u64{payload_of(a) < payload_of(b)};
}

template <class Item>
void sort_by_comparing(std::span<Item> messages) {
  std::ranges::sort(messages, [](const Item& a, const Item& b) { return precedes(a, b); });
}

/// Of a few messages, each goes to its rank among the others, since no branch of a sort could be guessed.
template <class Item>
void sort_into(std::span<const Item> messages, Item* sorted) {
  if (messages.size() > kFewMessages) [[unlikely]]
    return sort_by_comparing(std::span(sorted, std::ranges::copy(messages, sorted).out));
  std::array<u32, kFewMessages> ranks = {};
  for (std::size_t n = 0; n < messages.size(); ++n) {
    u32 rank = ranks[n];
    for (std::size_t later = n + 1; later < messages.size(); ++later) {
      const u32 comes_first = precedes(messages[later], messages[n]);
      rank += comes_first;
      ranks[later] += 1 - comes_first;
    }
    sorted[rank] = messages[n];
  }
}

/// Turns the sizes of consecutive buckets into their starts.
void sizes_to_starts(std::span<u32> buckets) {
  std::exclusive_scan(buckets.begin(), buckets.end(), buckets.begin(), 0U);
}

/// A radix sort of one tile's messages, by column and then by row, which has no branch to mispredict.
template <class Item>
void sort_by_cell(std::span<Item> messages, std::span<Item> scratch) {
  std::array<u32, kTileSide> columns = {};
  std::array<u32, kTileSide> rows = {};
  for (const Item& message : messages) {
    ++columns[message.place % kTileSide];
    ++rows[message.place / kTileSide % kTileSide];
  }
  sizes_to_starts(columns);
  sizes_to_starts(rows);
  for (const Item& message : messages) scratch[columns[message.place % kTileSide]++] = message;
  for (const Item& message : scratch) messages[rows[message.place / kTileSide % kTileSide]++] = message;
}

/// Where few cells get two messages, a message's position is the number of addressed cells before its own, and the
/// repeats are inserted afterwards. Returns false if there are too many of those. Either way it reorders `messages`.
template <class Item>
[[TICKGRID_AVX2, gnu::flatten]] bool sort_by_rank(std::span<Item> messages, std::span<Item> sorted) {
  const auto row_of = [](const Item& message) { return message.place / kTileSide % kTileSide; };
  const auto bit_of = [](const Item& message) { return u64{1} << message.place % kTileSide; };
  Mask addressed = {};
  std::size_t firsts = messages.size();
  for (std::size_t n = 0; n < firsts;) {
    u64& row = addressed[row_of(messages[n])];
    if ((row & bit_of(messages[n])) == 0) [[likely]] {
      row |= bit_of(messages[n++]);
    } else if (messages.size() - firsts < kFewMessages) {
      std::swap(messages[n], messages[--firsts]);
    } else {
      return false;
    }
  }
  std::array<u32, kTileSide> before;
#pragma GCC unroll 8
  for (u32 r = 0, sum = 0; r < kTileSide; ++r) before[r] = std::exchange(sum, sum + std::popcount(addressed[r]));
  const auto rank_of = [&](const Item& message) {
    return before[row_of(message)] + std::popcount(addressed[row_of(message)] & (bit_of(message) - 1));
  };
  for (const Item& message : messages.first(firsts)) sorted[rank_of(message)] = message;
  for (std::size_t size = firsts; size < messages.size(); ++size) {
    std::size_t at = rank_of(messages[size]);
    while (at < size && precedes(sorted[at], messages[size])) ++at;
    std::memmove(sorted.data() + at + 1, sorted.data() + at, (size - at) * sizeof(Item));
    sorted[at] = messages[size];
  }
  return true;
}

/// It reorders `messages` too.
template <class Item>
void sort_messages(std::span<Item> messages, std::span<Item> sorted) {
  static const bool counts_bits = simd::level() >= simd::Level::avx2;
  if (messages.size() <= kFewMessages) return sort_into<Item>(messages, sorted.data());
  if (counts_bits && sort_by_rank(messages, sorted)) return;
  sort_by_cell(messages, sorted);
  for (std::size_t first = 0, end = 1; first < messages.size(); first = end++) {
    while (end < messages.size() && messages[end].place == messages[first].place) ++end;
    sort_into<Item>(messages.subspan(first, end - first), &sorted[first]);
  }
}

u32 tile_of(const auto& message) { return (message.place >> kCellBits) % kBlockTiles; }

template <class Item>
void for_each_cell_message(std::span<const Batch> batches, auto&& visit) {
  for (const Batch& batch : batches) {
    if (batch.contents != Contents::cell_messages) continue;
    for_each_cell_message_in<Item>(batch, visit);
  }
}

/// Returns space for `count` messages at the start of `words`, which grows as needed and never shrinks.
template <class Item>
std::span<Item> messages_in(std::vector<u32>& words, std::size_t count) {
  words.resize(std::max(words.size(), count * sizeof(Item) / sizeof(u32)));
  return {reinterpret_cast<Item*>(words.data()), count};
}

}  // namespace

BlockMessages::BlockMessages(const BatchFormat& format)
    : format_(format), no_strip_(format.item_bytes(Contents::halo_sides)) {}

void BlockMessages::gather(std::span<const BatchGroup> groups) {
  for (const BatchGroup& group : groups) prefetch(group.batches.data(), group.batches.size_bytes());
  batches_.clear();
  for (const BatchGroup& group : groups) batches_.insert(batches_.end(), group.batches.begin(), group.batches.end());
  for (const Batch& batch : batches_) {
    if (batch.contents == Contents::cell_messages) {
      prefetch(batch.items.data(), std::min<std::size_t>(batch.items.size(), kPrefetchBytes));
      continue;
    }
    const std::size_t size = format_.item_bytes(batch.contents);
    for (std::size_t at = 0; at < batch.items.size(); at += size) __builtin_prefetch(batch.items.data() + at);
  }
}

Ledger BlockMessages::discard(std::span<const BatchGroup> groups) {
  gather(groups);
  Ledger ledger;
  for (const Batch& batch : batches_) ledger += format_.ledger_of(batch);
  return ledger;
}

void BlockMessages::split_by_tile(std::span<const BatchGroup> groups) {
  gather(groups);
  for_each_column(std::exchange(addressed_, 0), [&](int n) { strips_[n] = {}; });
  for (const Batch& batch : batches_) {
    block_ = batch.block;
    if (!are_halo_strips(batch.contents)) continue;
    format_.for_each_item(batch, [&](u32 n, std::span<const std::byte> strip) {
      const Direction from = read_value<HaloStripHeader>(strip.data()).from();
      ensure(strips_from(from) == batch.contents, "a strip is in the wrong kind of batch");
      const std::byte*& slot = strips_[n][raw(from)];
      ensure(slot == nullptr, "a tile was sent the same halo strip twice");
      slot = strip.data();
      addressed_ |= TileSet{1} << n;
    });
  }
  if (format_.schema().message_words > 0)
    with_cell_message_type(format_.schema(), [&]<class Item>(Item) { split_cell_messages<Item>(); });
}

template <class Item>
void BlockMessages::split_cell_messages() {
  first_message_ = {};
  for_each_cell_message<Item>(batches_, [&](const Item& message) { ++first_message_[tile_of(message)]; });
  for (u32 n = 0; n < kBlockTiles; ++n) addressed_ |= TileSet{first_message_[n] > 0} << n;
  sizes_to_starts(first_message_);
  copied_from_ = copied_end_ = 0;
  if (first_message_.back() * sizeof(Item) <= kMostCopiedBytes) copy_far_messages<Item>(0);
}

template <class Item>
void BlockMessages::copy_far_messages(u32 n) {
  const u32 first = first_message_[n];
  u32 end = kBlockTiles;
  while (end > n + 1 && (first_message_[end] - first) * sizeof(Item) > kMostCopiedBytes) --end;
  const std::span<Item> by_tile = messages_in<Item>(message_words_, first_message_[end] - first);
  auto next = first_message_;
  for_each_cell_message<Item>(batches_, [&](const Item& message) {
    if (const u32 tile = tile_of(message); n <= tile && tile < end) by_tile[next[tile]++ - first] = message;
  });
  copied_from_ = n;
  copied_end_ = end;
}

void BlockMessages::trim() {
  if (message_words_.size() * sizeof(u32) <= kMostCopiedBytes) return;
  message_words_ = std::vector<u32>();
  scratch_words_ = std::vector<u32>();
  copied_from_ = copied_end_ = 0;
}

template <class Item>
std::span<const u32> BlockMessages::sorted_cell_messages(u32 n) {
  if (!is_copied(n)) copy_far_messages<Item>(n);
  const u32 skipped = first_message_[copied_from_];
  const std::span<Item> messages =
      messages_in<Item>(message_words_, first_message_[n + 1] - skipped).subspan(first_message_[n] - skipped);
  std::span<Item> sorted = messages;
  // The quicker sorts need a second copy.
  if (messages.size_bytes() > kMostCopiedBytes)
    sort_by_comparing(messages);
  else
    sort_messages(messages, sorted = messages_in<Item>(scratch_words_, messages.size()));
  return {&sorted.front().place, sorted.size_bytes() / sizeof(u32)};
}

void BlockMessages::prefetch_tile(u32 n) const {
  for (std::size_t from = 0; from < kDirections; ++from) {
    if (strips_[n][from] != nullptr) prefetch(strips_[n][from], strip_bytes(from) + 63);
  }
  const std::span messages = std::as_bytes(cell_messages_for(n));
  prefetch(messages.data(), std::min<std::size_t>(messages.size(), kPrefetchBytes));
}

std::span<const u32> BlockMessages::cell_messages_for(u32 n) const {
  const std::size_t words = 1 + format_.schema().message_words;
  if (!is_copied(n)) return {};
  return std::span(message_words_)
      .subspan((first_message_[n] - first_message_[copied_from_]) * words,
               (first_message_[n + 1] - first_message_[n]) * words);
}

Ledger BlockMessages::deliver(u32 n, TileStep& step) {
  Ledger ledger;
  for (std::size_t from = 0; from < kDirections; ++from) {
    const std::byte* strip = strips_[n][from];
    if (strip != nullptr) ledger += format_.ledger_of_strip(block_, {strip, strip_bytes(from)});
    if (strip == nullptr) strip = no_strip_.data();
    step.strips[from] = {read_value<HaloStripHeader>(strip).active, strip + sizeof(HaloStripHeader)};
  }
  step.received_messages = {};
  if (first_message_[n + 1] == first_message_[n]) return ledger;
  step.received_messages =
      with_cell_message_type(format_.schema(), [&]<class Item>(Item) { return sorted_cell_messages<Item>(n); });
  return ledger += format_.ledger_of({block_, Contents::cell_messages, std::as_bytes(step.received_messages)});
}

}  // namespace tickgrid::grid
