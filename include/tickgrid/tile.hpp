// A model's view of the tile that it is stepping.
#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <tuple>
#include <type_traits>

#include "tickgrid/detail/kernel.hpp"
#include "tickgrid/detail/tile_support.hpp"
#include "tickgrid/random.hpp"

namespace tickgrid {

/// A message that has reached its cell.
template <class Message>
class ReceivedMessage {
 public:
  int row() const { return static_cast<int>(place_ / kTileSide % kTileSide); }
  int column() const { return static_cast<int>(place_ % kTileSide); }
  Message payload() const { return std::bit_cast<Message>(words_); }

 private:
  std::uint32_t place_;
  std::array<std::uint32_t, sizeof(Message) / 4> words_;
};

/// A copy of a halo field as it was at the end of the previous tick, with its halo: the ring of cells just outside the
/// tile. Rows and columns run from -1 to 64. The four corners belong to the halo only with Neighbourhood::eight. A cell
/// of the halo that is inactive, or whose tile is asleep, reads as zero.
template <class T>
class WithHalo {
 public:
  WithHalo(const Plane<T>& plane, const TileStep& step, Neighbourhood neighbourhood, std::size_t bytes_before) {
    if (step.beyond_halo != BeyondHalo::uninitialised) [[unlikely]]
      fill(step);
    const std::array<HaloStrip, kDirections>& strips = step.strips;
    const auto side = [&](Direction from) { return strips[std::size_t(from)].values + bytes_before * kTileSide; };
    const auto corner = [&](Direction from) { return strips[std::size_t(from)].values + bytes_before; };
    const auto copy = [&](int r, int c, const void* from, int n) {
      std::memcpy(&rows_[kRowsAbove + r][kPad + c], from, n * sizeof(T));
    };
    copy(-1, 0, side(Direction::north), kTileSide);
    copy(kTileSide, 0, side(Direction::south), kTileSide);
    for (int r = 0; r < kTileSide; ++r) {
      copy(r, -1, side(Direction::west) + r * sizeof(T), 1);
      copy(r, 0, plane[r].data(), kTileSide);
      copy(r, kTileSide, side(Direction::east) + r * sizeof(T), 1);
    }
    if (neighbourhood == Neighbourhood::four && step.beyond_halo == BeyondHalo::noise) return;
    copy(-1, -1, corner(Direction::north_west), 1);
    copy(-1, kTileSide, corner(Direction::north_east), 1);
    copy(kTileSide, -1, corner(Direction::south_west), 1);
    copy(kTileSide, kTileSide, corner(Direction::south_east), 1);
  }

  /// Use it as copy[row][column]. Column 0 of each row is aligned for any vector.
  const T* operator[](int row) const { return &rows_[kRowsAbove + row][kPad]; }

 private:
  /// The halo's row, and spare rows that only `tickgrid check` writes. There are as many below the tile.
  static constexpr int kRowsAbove = 8;
  static constexpr int kPad = 64 / sizeof(T);

  /// The noise has values of every magnitude, so that it changes the result of a comparison as well as that of a sum.
  void fill(const TileStep& step) {
    constexpr int kBits = sizeof(T) == 1 ? 8 : 16;
    Random random(0, step.origin, step.tick);
    for (auto& row : rows_) {
      for (T& value : row) {
        const std::uint64_t bits = step.beyond_halo == BeyondHalo::noise ? random.bits() : 0;
        value = T(bits >> (64 - kBits) >> bits % kBits);
      }
    }
  }

  alignas(64) T rows_[kRowsAbove + kTileSide + kRowsAbove][kPad + kTileSide + kPad];
};

/// One tile in one tick. The model turns the previous tick's cells into this tick's, in place, and must leave zero in
/// every field of a cell that is not active. A new tile is all zeros, and a tile with no active cell is dropped.
template <class Model>
class Tile {
 public:
  using Cells = typename Model::Cells;

  explicit Tile(TileStep& step) : step_(step) {}

  Tick tick() const { return step_.tick; }
  /// The position of the cell in row 0, column 0.
  Point origin() const { return step_.origin; }
  Square square() const { return {step_.origin.x, step_.origin.y, kTileSide}; }

  Cells& cells() { return *reinterpret_cast<Cells*>(step_.cells); }
  Mask& active() { return *step_.active; }
  const Pages& pages() const { return *step_.pages; }
  const Mask& active() const { return *step_.active; }

  /// Makes active exactly the cells in which `plane` is not zero.
  template <class T>
  void activate_where(const Plane<T>& plane) {
    for (int r = 0; r < kTileSide; ++r) {
      std::uint64_t row = 0;
      for (int c = 0; c < kTileSide; ++c) row |= std::uint64_t{plane[r][c] != T{}} << c;
      active()[r] = row;
    }
  }

  /// A copy of a halo field, together with its halo. Call this before changing the field.
  template <class T>
  WithHalo<T> with_halo(Plane<T> Cells::*plane) {
    return {cells().*plane, step_, Model::neighbourhood, halo_bytes_before(plane)};
  }

  /// The cells that had an active neighbour in the previous tick. Call this before changing active(). It sees the cells
  /// of other tiles only if the model has a halo field, and not those of a tile that is asleep.
  Mask with_active_neighbour() const {
    const auto from = [&](Direction direction) { return step_.strips[std::size_t(direction)].active; };
    const auto row = [&](int r) {
      return r < 0 ? from(Direction::north) : r == kTileSide ? from(Direction::south) : (*step_.active)[r];
    };
    const auto sideways = [&](int r) {
      const auto halo = [&](Direction above, Direction side, Direction below) {
        return (r < 0 ? from(above) : r == kTileSide ? from(below) : from(side) >> r) & 1;
      };
      return row(r) << 1 | halo(Direction::north_west, Direction::west, Direction::south_west) | row(r) >> 1 |
             halo(Direction::north_east, Direction::east, Direction::south_east) << (kTileSide - 1);
    };
    Mask found;
    for (int r = 0; r < kTileSide; ++r) {
      found[r] = sideways(r) | row(r - 1) | row(r + 1);
      if constexpr (Model::neighbourhood == Neighbourhood::eight) found[r] |= sideways(r - 1) | sideways(r + 1);
    }
    return found;
  }

  /// The messages that were sent to this tile in the previous tick. They are sorted by row, then by column, and then by
  /// their bytes, read as one unsigned little-endian integer.
  auto messages() const {
    static_assert(detail::HasMessage<Model>, "to receive messages, a model needs a public type `Message`");
    using Item = ReceivedMessage<typename Model::Message>;
    const std::span words = step_.received_messages;
    return std::span(reinterpret_cast<const Item*>(words.data()), words.size_bytes() / sizeof(Item));
  }

  /// Sends a message, which arrives in the next tick. `to` must be within the model's reach of this tile, or the run
  /// halts. A message to a cell outside the map is discarded.
  template <class Message>
  void send(Point to, const Message& message) {
    static_assert(
        requires { requires std::is_same_v<Message, typename Model::Message>; },
        "tile.send() takes a value of the model's public type `Message`");
    constexpr std::size_t kWords = 2 + sizeof(Message) / 4;
    if (step_.sent_words + kWords > step_.sent_messages.size()) [[unlikely]]
      grow();
    std::uint32_t* words = step_.sent_messages.data() + step_.sent_words;
    words[0] = to.x;
    words[1] = to.y;
    std::memcpy(words + 2, &message, sizeof message);
    step_.sent_words += kWords;
  }

  /// Adds to one of the model's totals: tile.add("cells", 5). The amount may be negative.
  template <class Amount>
  void add(detail::TotalName<Model> total, Amount amount) {
    static_assert(
        std::is_integral_v<Amount>,
        "a total adds integers, because a floating-point sum depends on its order; scale and round the amount");
    step_.totals[total.index()] += std::uint64_t(amount);
  }
  __attribute__((unavailable("give the total's name, as in tile.add(\"cells\", 5)"))) void add(std::size_t index, ...);

  /// Puts the tile to sleep. It sends no halo in this tick, and is not stepped again until a message or a neighbour's
  /// halo reaches it, or the model activates it. Meanwhile it keeps its cells, and adds to each tick's totals what it
  /// added in this one.
  void sleep() { step_.sleeps = true; }

  /// An optimisation. Declares that this plane, and all after it in Cells, hold only zeros. Until the tile's next step,
  /// the runtime does not hash, move or save them.
  template <class T>
  void leave_blank_from(Plane<T> Cells::*plane) {
    step_.blank_after = bytes_from(plane);
  }
  /// Whether those planes are known to be zero: the tile is new, or its previous step called leave_blank_from().
  template <class T>
  bool was_blank_from(Plane<T> Cells::*plane) {
    return step_.blank_before >= bytes_from(plane);
  }

  /// An optimisation. Call it once for each row while computing, to prefetch the first `Bytes` of the next tile's
  /// cells.
  template <std::size_t Bytes = sizeof(Cells)>
  void prefetch_next_tile(int row) const {
    constexpr std::size_t kShare = Bytes / kTileSide;
#pragma GCC unroll 16
    for (std::size_t line = 0; line < kShare; line += 64)
      __builtin_prefetch(step_.next_cells + row * kShare + line, 0, 2);
  }

 private:
  [[gnu::noinline]] void grow() { step_.sent_messages.resize(2 * step_.sent_messages.size() + 1024); }

  template <class T>
  std::size_t bytes_from(Plane<T> Cells::*plane) {
    return step_.cells + sizeof(Cells) - reinterpret_cast<std::byte*>(&(cells().*plane));
  }

  /// The bytes that one cell takes in the halo fields that are declared before this one.
  template <class T>
  static std::size_t halo_bytes_before(Plane<T> Cells::*wanted) {
    std::size_t bytes = 0;
    const auto is_wanted = [&]<class U>(const Field<Cells, U>& field) {
      if (field.visibility != Visibility::halo) return false;
      if constexpr (std::is_same_v<T, U>) {
        if (field.plane == wanted) return true;
      }
      bytes += sizeof(U);
      return false;
    };
    if (!std::apply([&](const auto&... field) { return (is_wanted(field) || ...); }, Model::fields)) {
      throw std::logic_error("with_halo() takes a field that is declared with Visibility::halo");
    }
    return bytes;
  }

  TileStep& step_;
};

}  // namespace tickgrid
