// What a tile keeps from one tick to the next, besides its cells.
#pragma once

#include "tickgrid/schema.hpp"
#include "wildfire/burning.hpp"
#include "wildfire/halo.hpp"
#include "wildfire/places.hpp"

namespace tickgrid::models::fire {

/// Its bytes are a Head, each list in the order of for_each_list(), `erased_ms`, and then the diary.
struct Memo {
  std::uint32_t burnt_cells = 0;
  std::span<const std::uint64_t> air_ug;
  /// Empty if nothing has burnt in the tile or its halo, or if all of both has.
  std::span<const Halo::Row> unburnt;
  Haze haze;
  std::span<const Alight> alight;
  std::span<const Waiting> waiting;
  std::span<const Milliseconds> erased_ms;
  std::span<const DiaryEntry> diary;

  bool has_all_burnt() const { return burnt_cells > 0 && unburnt.empty(); }

  /// The lists point into the bytes.
  static Memo read(std::span<const std::byte> bytes) {
    Memo memo;
    if (bytes.empty()) return memo;
    const auto& head = *reinterpret_cast<const Head*>(bytes.data());
    memo.burnt_cells = head.burnt_cells;
    memo.haze.across = head.across;
    memo.haze.down = head.down;
    const std::byte* next = bytes.data() + sizeof head;
    const std::uint32_t* size = head.sizes.data();
    memo.for_each_list([&]<class T>(std::span<const T>& list) {
      list = {reinterpret_cast<const T*>(next), *size++};
      next += list.size_bytes();
    });
    memo.erased_ms = {reinterpret_cast<const Milliseconds*>(next), head.erased_quarters};
    next += memo.erased_ms.size_bytes();
    // The zeros that pad a memo are fewer than an entry has bytes.
    memo.diary = {reinterpret_cast<const DiaryEntry*>(next), (bytes.data() + bytes.size() - next) / sizeof(DiaryEntry)};
    return memo;
  }

  /// Keeps nothing if there is nothing to say.
  void keep_with(auto& tile, const DiaryPieces& next_diary) {
    Head head{haze.across, haze.down, std::uint16_t(burnt_cells), std::uint16_t(erased_ms.size()), {}};
    std::uint32_t* size = head.sizes.data();
    std::uint32_t any = burnt_cells | head.erased_quarters;
    for_each_list([&](auto list) { any |= * size++ = std::uint32_t(list.size()); });
    if (any == 0 && next_diary[0].empty()) return;
    tile.keep(std::span<const Head>(&head, 1));
    for_each_list([&](auto list) { tile.keep(list); });
    tile.keep(erased_ms);
    for (const auto piece : next_diary) tile.keep(piece);
  }

 private:
  struct alignas(std::uint64_t) Head {
    Haze::Axis across;
    Haze::Axis down;
    std::uint16_t burnt_cells;
    std::uint16_t erased_quarters;
    std::array<std::uint32_t, 5> sizes;
  };
  static_assert(sizeof(Head) == 40, "it must have no padding");

  void for_each_list(auto&& visit) {
    visit(air_ug);
    visit(haze.ug_m3);
    visit(unburnt);
    visit(alight);
    visit(waiting);
  }
};

}  // namespace tickgrid::models::fire
