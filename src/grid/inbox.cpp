#include "grid/inbox.hpp"

#include <utility>

namespace tickgrid {
namespace {

/// Below this, sorting outright is quicker than clearing a counter for each row of the block.
constexpr std::size_t kFewMessages = 128;
/// Above this many messages for one row, inserting them one by one could be slow.
constexpr u32 kCrowdedRow = 128;

template <std::size_t Words>
[[gnu::always_inline]] inline bool precedes(const FarMessage<Words>& a, const FarMessage<Words>& b) {
  const auto lead = [](const FarMessage<Words>& message) { return u64{message.place} << 32 | message.payload.back(); };
  const auto rest = [](const FarMessage<Words>& message) {
    __uint128_t value = 0;
    std::memcpy(&value, message.payload.data(), (Words - 1) * sizeof(u32));
    return value;
  };
  return Words == 1 || lead(a) != lead(b) ? lead(a) < lead(b) : rest(a) < rest(b);
}

template <class L>
void finish_nearly_sorted(std::span<L> messages) {
  for (std::size_t next = 1; next < messages.size(); ++next) {
    if (!precedes(messages[next], messages[next - 1])) continue;
    const L message = messages[next];
    std::size_t at = next;
    for (; at > 0 && precedes(message, messages[at - 1]); --at) messages[at] = messages[at - 1];
    messages[at] = message;
  }
}

template <class L>
void for_each_far_message(std::span<const Batch> batches, auto&& visit) {
  for (const Batch& batch : batches) {
    if (batch.contents != Contents::far_messages) continue;
    for (const L& message : far_messages_in<L>(batch)) visit(message);
  }
}

}  // namespace

void Inbox::Part::add(const BatchFormat& format, Bytes batches) {
  for (const Batch& batch : format.parse(batches.span())) {
    ensure(batch.contents != Contents::tile, "a tile came among messages");
    batches_.push_back(batch);
  }
  bytes_ += batches.size();
  buffers_.push_back(std::move(batches));
}

void Inbox::Part::sort() {
  std::ranges::sort(batches_, {}, &Batch::block);
  for (const Batch& batch : batches_) {
    if (groups_.empty() || groups_.back().block != batch.block) groups_.push_back({batch.block, {&batch, 0}});
    Group& group = groups_.back();
    group.batches = {group.batches.data(), group.batches.size() + 1};
    group.bytes += sizeof(BatchHeader) + batch.items.size();
  }
}

void Inbox::add(std::shared_ptr<const Part> part) {
  ensure(!indexed_, "messages came after their tick had begun");
  bytes_ += part->bytes_;
  parts_.push_back(std::move(part));
}

void Inbox::add(Bytes batches) {
  ensure(!indexed_, "messages came after their tick had begun");
  bytes_ += batches.size();
  unparsed_.push_back(std::move(batches));
}

void Inbox::build_index() const {
  if (indexed_) return;
  const std::lock_guard lock(indexing_);
  if (indexed_) return;
  Part parsed;
  for (const Bytes& batches : unparsed_) parsed.add(*format_, batches);
  parsed.sort();
  parsed_ = std::move(parsed);
  groups_ = std::move(parsed_.groups_);
  for (const auto& part : parts_) groups_.insert(groups_.end(), part->groups_.begin(), part->groups_.end());
  std::ranges::stable_sort(groups_, {}, &Group::block);
  indexed_ = true;
}

std::span<const Inbox::Group> Inbox::groups(Range range) const {
  build_index();
  return {std::ranges::lower_bound(groups_, block_of(range.from), {}, &Group::block),
          std::ranges::lower_bound(groups_, range.end, {}, &Group::block)};
}

u64 Inbox::index_bytes() const {
  build_index();
  u64 bytes = groups_.capacity() * sizeof(Group) + parsed_.batches_.capacity() * sizeof(Batch);
  for (const auto& part : parts_)
    bytes += part->groups_.capacity() * sizeof(Group) + part->batches_.capacity() * sizeof(Batch);
  return bytes;
}

BlockMessages::BlockMessages(const BatchFormat& format)
    : format_(format), no_strip_(format.item_bytes(Contents::sides)) {}

void BlockMessages::sort(std::span<const Inbox::Group> groups) {
  batches_.clear();
  for (const Inbox::Group& group : groups) batches_.insert(batches_.end(), group.batches.begin(), group.batches.end());
  const std::span<const Batch> batches = batches_;
  for (const Batch& batch : batches) {
    if (batch.contents == Contents::far_messages)
      prefetch(batch.items.data(), std::min<std::size_t>(batch.items.size(), 512));
  }
  for_each_column(std::exchange(addressed_, 0), [&](int n) { strips_[n] = {}; });
  for (const Batch& batch : batches) {
    block_ = batch.block;
    if (!are_strips(batch.contents)) continue;
    format_.for_each_item(batch, [&](u32 n, std::span<const std::byte> strip) {
      const Direction from = read_value<StripHeader>(strip.data()).from();
      ensure(strips_from(from) == batch.contents, "a strip is in the wrong kind of batch");
      const std::byte*& slot = strips_[n][raw(from)];
      ensure(slot == nullptr, "a tile was sent the same near messages twice");
      slot = strip.data();
      addressed_ |= TileSet{1} << n;
    });
  }
  if (format_.schema().far_words > 0)
    with_far_message_type(format_.schema(), [&]<class L>(L) { sort_far_messages<L>(batches); });
}

template <class L>
void BlockMessages::sort_far_messages(std::span<const Batch> batches) {
  std::size_t count = 0;
  for (const Batch& batch : batches)
    count += batch.contents == Contents::far_messages ? far_messages_in<L>(batch).size() : 0;
  far_words_.resize(std::max(far_words_.size(), count * sizeof(L) / sizeof(u32)));
  const std::span sorted(reinterpret_cast<L*>(far_words_.data()), count);

  if (count < kFewMessages)
    for_each_far_message<L>(batches, [to = sorted.begin()](const L& message) mutable { *to++ = message; });
  if (count < kFewMessages || sort_into_rows(batches, sorted) > kCrowdedRow) {
    std::ranges::sort(sorted, [](const L& a, const L& b) { return precedes(a, b); });
  } else {
    finish_nearly_sorted(sorted);
  }
  for (u32 n = 0; n < kBlockTiles; ++n) {
    first_far_[n + 1] = count < kFewMessages
                            ? std::ranges::lower_bound(sorted, (n + 1) << kCellBits, {}, &L::place) - sorted.begin()
                            : row_cursors_[(n + 1) * kTileSide - 1];
    addressed_ |= TileSet{first_far_[n + 1] > first_far_[n]} << n;
  }
}

/// A counting sort. It leaves each row's cursor at the row's end, and returns the most messages that any row has.
template <class L>
u32 BlockMessages::sort_into_rows(std::span<const Batch> batches, std::span<L> sorted) {
  const auto cursor = [&](const L& message) -> u32& { return row_cursors_[message.place / kTileSide % kRows]; };
  row_cursors_.fill(0);
  for_each_far_message<L>(batches, [&](const L& message) { ++cursor(message); });
  u32 most = 0;
  u32 before = 0;
  for (u32& row : row_cursors_) {
    most = std::max(most, row);
    const u32 messages = std::exchange(row, before);
    before += messages;
  }
  for_each_far_message<L>(batches, [&](const L& message) { sorted[cursor(message)++] = message; });
  return most;
}

void BlockMessages::look_ahead(u32 n) const {
  for (std::size_t from = 0; from < kDirections; ++from) {
    if (strips_[n][from] != nullptr) prefetch(strips_[n][from], strip_bytes(from) + 63);
  }
  const std::span messages = std::as_bytes(far_messages_for(n));
  prefetch(messages.data(), std::min<std::size_t>(messages.size(), 1 * KiB));
}

std::span<const u32> BlockMessages::far_messages_for(u32 n) const {
  const std::size_t words = 1 + format_.schema().far_words;
  return std::span(far_words_).subspan(first_far_[n] * words, (first_far_[n + 1] - first_far_[n]) * words);
}

Ledger BlockMessages::deliver(u32 n, TileStep& step) const {
  Ledger ledger;
  for (std::size_t from = 0; from < kDirections; ++from) {
    const std::byte* strip = strips_[n][from];
    if (strip != nullptr) ledger += format_.ledger_of_strip(block_, {strip, strip_bytes(from)});
    if (strip == nullptr) strip = no_strip_.data();
    step.strips[from] = {read_value<StripHeader>(strip).senders, strip + sizeof(StripHeader)};
  }
  step.far_received = far_messages_for(n);
  if (!step.far_received.empty())
    ledger += format_.ledger_of({block_, Contents::far_messages, std::as_bytes(step.far_received)});
  return ledger;
}

}  // namespace tickgrid
