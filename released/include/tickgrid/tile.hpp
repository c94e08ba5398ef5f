// A model's view of the tile that it is stepping.
#pragma once

#include <algorithm>
#include <concepts>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <stdexcept>
#include <tuple>
#include <type_traits>

#include "tickgrid/kernel.hpp"
#include "tickgrid/random.hpp"
#include "tickgrid/simd.hpp"
#include "tickgrid/sweep.hpp"

namespace tickgrid {

template <class Model>
concept HasVaryingTiles = requires { requires Model::tile_size == TileSize::varying; };

/// A far message that has reached its cell.
template <class Far>
class Arrival {
 public:
  int row() const { return static_cast<int>(place_ / kTileSide % kTileSide); }
  int column() const { return static_cast<int>(place_ % kTileSide); }
  Far message() const { return std::bit_cast<Far>(words_); }

 private:
  std::uint32_t place_;
  std::array<std::uint32_t, sizeof(Far) / 4> words_;
};

/// A near field as it was at the end of the tick before, with the rim of the tiles around it. Rows and columns run
/// from -1 to 64, and the four corners need Neighbourhood::eight. A rim cell that sent nothing reads as zero.
template <class T>
class Before {
 public:
  Before(const Plane<T>& plane, const TileStep& step, Neighbourhood neighbourhood, std::size_t bytes_before) {
    if (step.beyond_rim != BeyondRim::anything) [[unlikely]]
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
    if (neighbourhood == Neighbourhood::four && step.beyond_rim == BeyondRim::noise) return;
    copy(-1, -1, corner(Direction::north_west), 1);
    copy(-1, kTileSide, corner(Direction::north_east), 1);
    copy(kTileSide, -1, corner(Direction::south_west), 1);
    copy(kTileSide, kTileSide, corner(Direction::south_east), 1);
  }

  /// before[row][column]. Column 0 of each row is aligned for any vector.
  const T* operator[](int row) const {
    return &rows_[std::min<unsigned>(kRowsAbove + row, std::size(rows_) - 1)][kPad];
  }

 private:
  /// The rim's row, and spare rows that only `tickgrid check` writes. There are as many below the tile, and
  /// the last stands for any row further out.
  static constexpr int kRowsAbove = 8;
  static constexpr int kPad = 64 / sizeof(T);

  /// The noise has values of every magnitude, so that it changes the result of a comparison as well as that of a sum.
  [[gnu::noinline]] void fill(const TileStep& step) {
    constexpr int kBits = sizeof(T) == 1 ? 8 : 16;
    Random random(0, step.origin, step.tick);
    for (auto& row : rows_) {
      for (T& value : row) {
        const std::uint64_t bits = step.beyond_rim == BeyondRim::noise ? random.bits() : 0;
        value = T(bits >> (64 - kBits) >> bits % kBits);
      }
    }
  }

  alignas(64) T rows_[kRowsAbove + kTileSide + kRowsAbove][kPad + kTileSide + kPad];
};

/// One tile in one tick. The model turns the last tick's cells into this tick's, in place, and leaves zero in every
/// field of a cell that is not active. A new tile is all zeros; a tile with no active cell and no memo is dropped.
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
    Mask& cells = active();
    for (int r = 0; r < kTileSide; ++r) cells[r] = simd::not_zero(plane[r].data());
  }

  /// A copy of a near field and its rim. Take it before changing the field.
  template <class T>
  Before<T> before(Plane<T> Cells::*plane) {
    return {cells().*plane, step_, Model::neighbourhood, near_bytes_before(plane)};
  }

  /// The same values as vectors, with no copy. Pass on the second argument of step().
  template <class T, class Simd>
  auto sweep(Plane<T> Cells::*plane, Simd /*vectors*/) {
    return Sweep<T, Simd, Model::neighbourhood>(cells().*plane, step_, near_bytes_before(plane));
  }

  /// The cells with a neighbour that sent a near message. Take it before changing active().
  Mask reached() const {
    const auto from = [&](Direction direction) { return step_.strips[std::size_t(direction)].active; };
    const auto row = [&](int r) {
      return r < 0 ? from(Direction::north) : r == kTileSide ? from(Direction::south) : (*step_.active)[r];
    };
    const auto sideways = [&](int r) {
      const auto rim = [&](Direction above, Direction side, Direction below) {
        return (r < 0 ? from(above) : r == kTileSide ? from(below) : from(side) >> r) & 1;
      };
      return row(r) << 1 | rim(Direction::north_west, Direction::west, Direction::south_west) | row(r) >> 1 |
             rim(Direction::north_east, Direction::east, Direction::south_east) << (kTileSide - 1);
    };
    Mask heard;
    for (int r = 0; r < kTileSide; ++r) {
      heard[r] = sideways(r) | row(r - 1) | row(r + 1);
      if constexpr (Model::neighbourhood == Neighbourhood::eight) heard[r] |= sideways(r - 1) | sideways(r + 1);
    }
    return heard;
  }

  /// The far messages that were sent to this tile in the tick before: by row, then by column, then by the message's
  /// bytes read as one unsigned little-endian integer.
  auto arrivals() const {
    using Item = Arrival<typename Model::Far>;
    const std::span words = step_.received_messages;
    return std::span(reinterpret_cast<const Item*>(words.data()), words.size_bytes() / sizeof(Item));
  }

  /// Sends a far message, which arrives in the next tick. `to` must be within the model's reach of this tile, or the
  /// run halts. A message that leaves the map is not sent.
  template <class Far>
    requires std::is_same_v<Far, typename Model::Far>
  void send(Point to, const Far& message) {
    constexpr std::size_t kWords = 2 + sizeof(Far) / 4;
    std::uint32_t* words = extend_sent(kWords, kWords);
    words[0] = to.x;
    words[1] = to.y;
    std::memcpy(words + 2, &message, sizeof message);
  }

  /// Sends a far message for each of the first `count` lanes. There is a vector for each 32-bit word of the message.
  template <class Lanes, std::same_as<Lanes>... Words>
  void send_lanes(int count, const Lanes& x, const Lanes& y, const Words&... message) {
    static_assert(sizeof(x[0]) == 4 && sizeof...(Words) == sizeof(typename Model::Far) / 4,
                  "send_lanes() takes vectors of 32-bit lanes: x, y, and one for each 4 bytes of the model's Far");
    constexpr int kLanes = sizeof(Lanes) / 4;
    constexpr std::size_t kWords = 2 + sizeof...(Words);
    simd::store_interleaved(extend_sent(std::clamp(count, 0, kLanes) * kWords, kLanes * kWords), x, y, message...);
  }

  /// Adds to the total at this index of the model's `totals`.
  void add(std::size_t total, std::uint64_t amount) { step_.totals.at(total) += amount; }

  /// The tile sends no near messages in this tick, and is not stepped again until a message or an ignition reaches
  /// it. Meanwhile it keeps its cells, and counts towards each tick's totals as it did in this one.
  void sleep() { step_.sleeps = true; }

  /// Optional. Says that this plane, and all after it in Cells, hold only zeros. Until the tile's next step the runtime
  /// then spends no time on them, and with TileSize::varying no memory.
  template <class T>
  void leave_blank_from(Plane<T> Cells::*plane) {
    step_.blank_after = bytes_from(plane);
  }
  /// Whether the tile is new, or its last step said so.
  template <class T>
  bool was_blank_from(Plane<T> Cells::*plane) {
    return step_.blank_before >= bytes_from(plane);
  }

  /// What the tile kept in its last step, followed by zeros up to a multiple of 8 bytes. It is aligned for any type.
  std::span<const std::byte> memo() const { return step_.memo_before; }
  /// Adds values, which must have no padding, to the end of the tile's next memo. A memo is for state that belongs to
  /// no one cell. It is moved and saved with the tile, and lasts until the tile's next step.
  template <class T>
  void keep(std::span<const T> values) {
    static_assert(HasVaryingTiles<Model>,
                  "a model that keeps memos needs a public `static constexpr TileSize tile_size = TileSize::varying;`");
    static_assert(std::is_trivially_copyable_v<T>);
    if (values.empty()) return;
    const std::size_t end = step_.kept_bytes + values.size_bytes();
    if (end > step_.memo_after.size()) [[unlikely]]
      grow_memo(end);
    std::memcpy(step_.memo_after.data() + step_.kept_bytes, values.data(), values.size_bytes());
    step_.kept_bytes = end;
  }

  /// Optional. Says that this step has written no plane. If the tile has a memo, the runtime then does not read them.
  void leave_planes_unchanged() {
    step_.planes_are_unchanged = true;
    step_.blank_after = step_.blank_before;
  }

  /// Optional. Says that one of the tile's coming steps will take this many times as long as this one. The balancer
  /// plans for that cost, so say it in each step for some seconds before. No cell depends on it.
  void expect_cost(double times) { step_.coming_cost = times; }

  /// Optional. Called for each row while computing, this fetches the next tile from memory at no cost in time, or only
  /// its first bytes. A model that calls it for more and smaller parts than rows says how many there are.
  template <std::size_t Bytes = sizeof(Cells), int Parts = kTileSide>
  void look_ahead(int part) const {
    constexpr std::size_t kShare = Bytes / Parts;
#pragma GCC unroll 16
    for (std::size_t line = 0; line < kShare; line += 64)
      __builtin_prefetch(step_.next_cells + part * kShare + line, 0, 2);
  }

 private:
  /// Adds so many words to the sent messages. Returns the first, from which `room` words may be written.
  std::uint32_t* extend_sent(std::size_t words, std::size_t room) {
    const std::size_t first = step_.sent_words;
    if (first + room > step_.sent_messages.size()) [[unlikely]]
      grow();
    step_.sent_words = first + words;
    return step_.sent_messages.data() + first;
  }

  [[gnu::noinline]] void grow() { step_.sent_messages.resize(2 * step_.sent_messages.size() + 1024); }

  [[gnu::noinline]] void grow_memo(std::size_t bytes) {
    if (bytes > kMaxMemoBytes) throw std::length_error("a tile's memo may have 64 MiB at most");
    step_.memo_after.resize(bytes);
  }

  template <class T>
  std::size_t bytes_from(Plane<T> Cells::*plane) {
    return step_.cells + sizeof(Cells) - reinterpret_cast<std::byte*>(&(cells().*plane));
  }

  /// The size of one cell's near fields that are declared before this one.
  template <class T>
  static std::size_t near_bytes_before(Plane<T> Cells::*wanted) {
    std::size_t bytes = 0;
    const auto is_wanted = [&]<class U>(const Field<Cells, U>& field) {
      if (field.visibility != Visibility::near) return false;
      if constexpr (std::is_same_v<T, U>) {
        if (field.plane == wanted) return true;
      }
      bytes += sizeof(U);
      return false;
    };
    if (!std::apply([&](const auto&... field) { return (is_wanted(field) || ...); }, Model::fields)) {
      throw std::logic_error("before() and sweep() take a field that is declared with Visibility::near");
    }
    return bytes;
  }

  TileStep& step_;
};

}  // namespace tickgrid
