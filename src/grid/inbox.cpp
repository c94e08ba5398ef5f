#include "grid/inbox.hpp"

#include <utility>

namespace tickgrid {
namespace {

/// Below this, sorting outright is quicker than clearing a counter for each row of the block.
constexpr std::size_t kFewLetters = 128;
/// Above this many letters for one row, inserting them one by one could be slow.
constexpr u32 kCrowdedRow = 128;

template <std::size_t Words>
[[gnu::always_inline]] inline bool precedes(const Letter<Words>& a, const Letter<Words>& b) {
  const auto lead = [](const Letter<Words>& letter) { return u64{letter.place} << 32 | letter.payload.back(); };
  const auto rest = [](const Letter<Words>& letter) {
    __uint128_t value = 0;
    std::memcpy(&value, letter.payload.data(), (Words - 1) * sizeof(u32));
    return value;
  };
  return Words == 1 || lead(a) != lead(b) ? lead(a) < lead(b) : rest(a) < rest(b);
}

template <class L>
void finish_nearly_sorted(std::span<L> letters) {
  for (std::size_t next = 1; next < letters.size(); ++next) {
    if (!precedes(letters[next], letters[next - 1])) continue;
    const L letter = letters[next];
    std::size_t at = next;
    for (; at > 0 && precedes(letter, letters[at - 1]); --at) letters[at] = letters[at - 1];
    letters[at] = letter;
  }
}

template <class L>
void for_each_letter(std::span<const Parcel> parcels, auto&& visit) {
  for (const Parcel& parcel : parcels) {
    if (parcel.contents != Contents::letters) continue;
    for (const L& letter : letters_in<L>(parcel)) visit(letter);
  }
}

}  // namespace

void Inbox::add(const Bytes& bytes, std::span<const Parcel> parcels) {
  const std::size_t before = parcels_.size();
  std::ranges::copy_if(parcels, std::back_inserter(parcels_),
                       [](const Parcel& p) { return p.contents != Contents::tiles; });
  if (parcels_.size() == before) return;
  owners_.push_back(bytes);
  bytes_ += bytes.size();
  sorted_ = false;
}

void Inbox::clear() {
  owners_.clear();
  parcels_.clear();
  bytes_ = 0;
}

std::span<const Parcel> Inbox::within(Range range) {
  if (!std::exchange(sorted_, true)) std::ranges::sort(parcels_, {}, &Parcel::block);
  return {std::ranges::lower_bound(parcels_, block_of(range.from), {}, &Parcel::block),
          std::ranges::lower_bound(parcels_, range.end, {}, &Parcel::block)};
}

BlockMail::BlockMail(const ParcelFormat& format) : format_(format), silence_(format.item_bytes(Contents::sides)) {}

void BlockMail::sort(std::span<const Parcel> parcels) {
  for (const Parcel& parcel : parcels) {
    if (parcel.contents == Contents::letters)
      prefetch(parcel.items.data(), std::min<std::size_t>(parcel.items.size(), 512));
  }
  for_each_column(std::exchange(addressed_, 0), [&](int n) { strips_[n] = {}; });
  for (const Parcel& parcel : parcels) {
    block_ = parcel.block;
    if (!are_strips(parcel.contents)) continue;
    format_.for_each_item(parcel, [&](u32 n, std::span<const std::byte> strip) {
      const Direction from = read_value<StripHeader>(strip.data()).from();
      ensure(strips_from(from) == parcel.contents, "a strip is in the wrong kind of parcel");
      const std::byte*& slot = strips_[n][raw(from)];
      ensure(slot == nullptr, "a tile was sent the same near messages twice");
      slot = strip.data();
      addressed_ |= TileSet{1} << n;
    });
  }
  if (format_.schema().far_words > 0) with_letter_type(format_.schema(), [&]<class L>(L) { sort_letters<L>(parcels); });
}

template <class L>
void BlockMail::sort_letters(std::span<const Parcel> parcels) {
  std::size_t count = 0;
  for (const Parcel& parcel : parcels) count += parcel.contents == Contents::letters ? letters_in<L>(parcel).size() : 0;
  letter_words_.resize(std::max(letter_words_.size(), count * sizeof(L) / sizeof(u32)));
  const std::span sorted(reinterpret_cast<L*>(letter_words_.data()), count);

  if (count < kFewLetters)
    for_each_letter<L>(parcels, [to = sorted.begin()](const L& letter) mutable { *to++ = letter; });
  if (count < kFewLetters || sort_into_rows(parcels, sorted) > kCrowdedRow) {
    std::ranges::sort(sorted, [](const L& a, const L& b) { return precedes(a, b); });
  } else {
    finish_nearly_sorted(sorted);
  }
  for (u32 n = 0; n < kBlockTiles; ++n) {
    first_letter_[n + 1] = count < kFewLetters
                               ? std::ranges::lower_bound(sorted, (n + 1) << kCellBits, {}, &L::place) - sorted.begin()
                               : row_cursors_[(n + 1) * kTileSide - 1];
    addressed_ |= TileSet{first_letter_[n + 1] > first_letter_[n]} << n;
  }
}

/// A counting sort. It leaves each row's cursor at the row's end, and returns the most letters that any row has.
template <class L>
u32 BlockMail::sort_into_rows(std::span<const Parcel> parcels, std::span<L> sorted) {
  const auto cursor = [&](const L& letter) -> u32& { return row_cursors_[letter.place / kTileSide % kRows]; };
  row_cursors_.fill(0);
  for_each_letter<L>(parcels, [&](const L& letter) { ++cursor(letter); });
  u32 most = 0;
  u32 before = 0;
  for (u32& row : row_cursors_) {
    most = std::max(most, row);
    const u32 letters = std::exchange(row, before);
    before += letters;
  }
  for_each_letter<L>(parcels, [&](const L& letter) { sorted[cursor(letter)++] = letter; });
  return most;
}

void BlockMail::look_ahead(u32 n) const {
  for (std::size_t from = 0; from < kDirections; ++from) {
    if (strips_[n][from] != nullptr) prefetch(strips_[n][from], strip_bytes(from) + 63);
  }
  const std::span letters = std::as_bytes(letters_for(n));
  prefetch(letters.data(), std::min<std::size_t>(letters.size(), 1 * KiB));
}

std::span<const u32> BlockMail::letters_for(u32 n) const {
  const std::size_t words = 1 + format_.schema().far_words;
  return std::span(letter_words_).subspan(first_letter_[n] * words, (first_letter_[n + 1] - first_letter_[n]) * words);
}

Ledger BlockMail::deliver(u32 n, TileStep& step) const {
  Ledger ledger;
  for (std::size_t from = 0; from < kDirections; ++from) {
    const std::byte* strip = strips_[n][from];
    if (strip != nullptr) ledger += format_.ledger_of_strip(block_, {strip, strip_bytes(from)});
    if (strip == nullptr) strip = silence_.data();
    step.strips[from] = {read_value<StripHeader>(strip).senders, strip + sizeof(StripHeader)};
  }
  step.far_received = letters_for(n);
  if (!step.far_received.empty())
    ledger += format_.ledger_of({block_, Contents::letters, std::as_bytes(step.far_received)});
  return ledger;
}

}  // namespace tickgrid
