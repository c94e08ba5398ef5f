// Turns mistakes in a model's declarations into compile errors that say how to mend them. Models need nothing from this
// file: model.hpp applies it.
#pragma once

#include <algorithm>
#include <bit>
#include <tuple>
#include <type_traits>

#include "tickgrid/computed_field.hpp"
#include "tickgrid/kernel.hpp"
#include "tickgrid/misspellings.hpp"
#include "tickgrid/tile.hpp"

namespace tickgrid::detail {

/// Whether the fields name distinct planes, whose sizes add up to the whole of Cells.
template <class Cells, class... Ts>
constexpr bool cover_every_plane(const std::tuple<Field<Cells, Ts>...>& fields) {
  const auto same_plane = []<class A, class B>(const Field<Cells, A>& a, const Field<Cells, B>& b) {
    if constexpr (std::is_same_v<A, B>) return a.plane == b.plane;
    return false;
  };
  const auto is_listed_once = [&](const auto& field) {
    return std::apply([&](const auto&... other) { return (int{same_plane(field, other)} + ...) == 1; }, fields);
  };
  return (sizeof(Plane<Ts>) + ...) == sizeof(Cells) &&
         std::apply([&](const auto&... field) { return (is_listed_once(field) && ...); }, fields);
}

/// Whether the items of a tuple or an array all have different names, none of which is empty or in `reserved`.
constexpr bool have_distinct_names(const auto& items, auto... reserved) {
  const auto are_distinct = [&](const auto&... item) {
    const std::array names{std::string_view(), std::string_view(reserved)..., item.name...};
    return std::ranges::all_of(names, [&](std::string_view name) { return std::ranges::count(names, name) == 1; });
  };
  return std::apply(are_distinct, items);
}

template <class Far>
constexpr bool keeps_every_bit() {
  using Bytes = std::array<char, sizeof(Far)>;
  return std::bit_cast<Bytes>(std::bit_cast<Far>(Bytes{})) == Bytes{};
}

/// The trait is false of anything with a float in it. Those types are tried out: to read padding is not constant.
template <class Far>
concept HasNoPadding =
    std::has_unique_object_representations_v<Far> || requires { typename std::bool_constant<keeps_every_bit<Far>()>; };

struct Hooks {
  int reach, habitable, add_input, pages, describe, omits;
};
struct NoHooks {};

/// The name of a hook is ambiguous here exactly if M has a member of that name, whatever its type and its access.
template <class M>
struct BesideHooks : std::conditional_t<std::is_final_v<M>, NoHooks, M>, Hooks {};

// A final class cannot be put beside the hooks, so only its public members are seen.
#define TICKGRID_DECLARES(M, hook) \
  (                                \
      !requires { &BesideHooks<M>::hook; } || requires { &M::hook; })

template <class M>
concept HasFar = requires { typename M::Far; };
template <class M>
concept HasHabitable = requires(M& model, Square square, Tick tick) { model.habitable(square, tick); };
template <class M>
concept HasAddInput = requires(M& model, const Settings& input, Tick tick) { model.add_input(input, tick); };
template <class M>
concept HasPages = requires(const M& model, Square square) { model.pages(square); };
template <class M>
concept HasDescribe = requires(const M& model) { model.describe(); };

/// A model that has all the optional functions needs no `omits`.
template <class M>
constexpr bool omits(Optional function) {
  if constexpr (requires { M::omits; }) {
    return std::ranges::count(M::omits, function) > 0;
  } else {
    return false;
  }
}

/// C++ cannot list a class's members, so a function with a wrong name shows only in that the right one is missing.
#define TICKGRID_HAS_OR_OMITS(M, Has, hook)                                                            \
  static_assert(Has<M> || omits<M>(Optional::hook),                                                    \
                "the model has no `" #hook                                                             \
                "`; if you wrote one, correct its name, and if it needs none, "                        \
                "list it in a public `static constexpr std::array omits{Optional::" #hook ", ...};`"); \
  static_assert(!Has<M> || !omits<M>(Optional::hook), "the model has `" #hook "`, so take it out of `omits`")

template <class M>
constexpr void check_declarations() {
  static_assert(cover_every_plane(M::fields),
                "a member of Cells is missing from `fields`, or is listed twice; list each plane exactly once");
  static_assert(
      have_distinct_names(std::tuple_cat(M::fields, computed_fields_of<M>()), "x", "y", "column", "row", "active"),
      "each field needs a name of its own, but clients use x, y, column, row and active");
  static_assert(have_distinct_names(M::totals), "each total needs a name of its own");
  static_assert(
      std::apply(
          [](const auto&... field) {
            return ((field.paint == nullptr || (HasVaryingTiles<M> && field.visibility == Visibility::own)) && ...);
          },
          M::fields),
      "a derived field must have Visibility::own, and its model a public `static constexpr TileSize tile_size = "
      "TileSize::varying;`");

  static_assert(HasHabitable<M> || !TICKGRID_DECLARES(M, habitable),
                "`habitable` must be a public `bool habitable(Square, Tick)`");
  static_assert(HasAddInput<M> || !TICKGRID_DECLARES(M, add_input),
                "`add_input` must be public, and take (const Settings&, Tick)");
  static_assert(HasPages<M> || !TICKGRID_DECLARES(M, pages),
                "`pages` must be a public `std::vector<PageNumber> pages(Square) const`");
  static_assert(HasDescribe<M> || !TICKGRID_DECLARES(M, describe),
                "`describe` must be a public `Description describe() const`");
  static_assert(
      requires { M::omits; } || !TICKGRID_DECLARES(M, omits), "`omits` must be public");
  TICKGRID_HAS_OR_OMITS(M, HasHabitable, habitable);
  TICKGRID_HAS_OR_OMITS(M, HasAddInput, add_input);
  TICKGRID_HAS_OR_OMITS(M, HasPages, pages);
  TICKGRID_HAS_OR_OMITS(M, HasDescribe, describe);
  static_assert(HasHabitable<M> || !kMisspellsHabitable<M>,
                "a public function looks like a misspelt `habitable`; correct its name, or make it private");
  static_assert(HasAddInput<M> || !kMisspellsAddInput<M>,
                "a public function looks like a misspelt `add_input`; correct its name, or make it private");
  static_assert(HasPages<M> || !kMisspellsPages<M>,
                "a public function looks like a misspelt `pages`; correct its name, or make it private");
  static_assert(HasDescribe<M> || !kMisspellsDescribe<M>,
                "a public function looks like a misspelt `describe`; correct its name, or make it private");
  static_assert(HasFar<M> || !TICKGRID_DECLARES(M, reach), "a model with `reach` needs a public type `Far`");

  if constexpr (HasFar<M>) {
    using Far = typename M::Far;
    static_assert(
        std::is_trivially_copyable_v<Far> && sizeof(Far) % 4 == 0 && sizeof(Far) <= kMaxFarBytes && HasNoPadding<Far>,
        "a far message is 4, 8, 12 or 16 plain bytes, without padding");
  }
}

#undef TICKGRID_HAS_OR_OMITS
#undef TICKGRID_DECLARES

template <class M>
std::vector<std::string_view> absent_hooks() {
  std::vector<std::string_view> names;
  if (!HasHabitable<M>) names.emplace_back("habitable");
  if (!HasAddInput<M>) names.emplace_back("add_input");
  if (!HasPages<M>) names.emplace_back("pages");
  if (!HasDescribe<M>) names.emplace_back("describe");
  return names;
}

}  // namespace tickgrid::detail
