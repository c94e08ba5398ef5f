// Messages that wait for their tick.
#pragma once

#include "grid/parcel.hpp"

namespace tickgrid {

/// Parcels of mail, left in the frames in which they came.
class Inbox {
 public:
  /// The parcels point into `bytes`. Tiles among them are passed over.
  void add(const Bytes& bytes, std::span<const Parcel> parcels);
  void clear();

  /// The parcels for the blocks that overlap the range, by block. They last until the inbox changes.
  std::span<const Parcel> within(Range range);
  u64 bytes() const { return bytes_; }
  u64 index_bytes() const { return parcels_.capacity() * sizeof(Parcel); }

 private:
  std::vector<Bytes> owners_;
  std::vector<Parcel> parcels_;
  bool sorted_ = true;
  u64 bytes_ = 0;
};

/// One block's mail, sorted for its tiles into an order that depends on nothing but its content.
class BlockMail {
 public:
  explicit BlockMail(const ParcelFormat& format);

  /// The parcels must outlive the use of the mail.
  void sort(std::span<const Parcel> parcels);
  /// The tiles for which there is any.
  TileSet addressed() const { return addressed_; }
  /// Says that the mail for tile n of the block is wanted next.
  void look_ahead(u32 n) const;
  /// Puts the mail for tile n of the block into a step, and returns its ledger.
  Ledger deliver(u32 n, TileStep& step) const;

 private:
  static constexpr std::size_t kRows = kBlockTiles * kTileSide;

  std::size_t strip_bytes(std::size_t from) const { return format_.item_bytes(strips_from(Direction(from))); }
  std::span<const u32> letters_for(u32 n) const;
  template <class L>
  void sort_letters(std::span<const Parcel> parcels);
  template <class L>
  u32 sort_into_rows(std::span<const Parcel> parcels, std::span<L> sorted);

  const ParcelFormat& format_;
  TileKey block_ = 0;
  TileSet addressed_ = 0;
  std::array<std::array<const std::byte*, kDirections>, kBlockTiles> strips_ = {};
  std::vector<std::byte> silence_;
  std::vector<u32> letter_words_;
  std::array<u32, kBlockTiles + 1> first_letter_ = {};
  std::array<u32, kRows> row_cursors_ = {};
};

}  // namespace tickgrid
