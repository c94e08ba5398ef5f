// Turns each mistake in a model's declarations into a compile error that says how to fix it.
#pragma once

#include <algorithm>
#include <concepts>
#include <tuple>
#include <type_traits>

#include "tickgrid/simd.hpp"
#include "tickgrid/tile.hpp"

namespace tickgrid::detail {

template <class F, class Cells>
inline constexpr bool kIsNumericField = false;
template <class Cells, class T>
inline constexpr bool kIsNumericField<Field<Cells, T>, Cells> =
    std::is_arithmetic_v<T> && !std::is_same_v<T, bool> && sizeof(T) <= 8;

template <class Fields, class Cells>
inline constexpr bool kAreNumericFields = false;
template <class... Fs, class Cells>
inline constexpr bool kAreNumericFields<const std::tuple<Fs...>, Cells> =
    sizeof...(Fs) > 0 && std::conjunction_v<std::bool_constant<kIsNumericField<Fs, Cells>>...>;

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

template <class M>
concept HasName = requires { std::integral_constant<std::size_t, std::string_view(M::name).size()>{}; };
template <class M>
concept HasCells = std::is_trivially_copyable_v<typename M::Cells>;
template <class M>
concept HasFields = HasCells<M> && kAreNumericFields<decltype(M::fields), typename M::Cells>;
template <class M>
concept ListsEveryPlane = HasFields<M> && cover_every_plane(M::fields);
template <class M>
concept HasDistinctFields = HasFields<M> && have_distinct_names(M::fields, "x", "y");
template <class M>
concept HasNeighbourhood = requires { std::integral_constant<Neighbourhood, M::neighbourhood>{}; };
template <class M>
concept HasTotals = std::same_as<decltype(M::totals), const std::array<Total, M::totals.size()>> &&
                    (M::totals.size() <= kMaxTotals) && have_distinct_names(M::totals);
template <class M>
concept HasConstructors = std::constructible_from<M, const Setup&> && std::copy_constructible<M>;

template <class M>
concept HasStep = HasCells<M> && (
                                     requires(M& model, Tile<M>& tile) { model.step(tile); } ||
                                     requires(M& model, Tile<M>& tile) { model.step(tile, simd::Sse2{}); });
template <class M>
concept HasActivates = std::same_as<decltype(std::declval<M&>().activates(Square{}, Tick{})), bool>;
template <class M>
concept HasHabitable = std::same_as<decltype(std::declval<M&>().habitable(Square{}, Tick{})), bool>;
template <class R>
concept InputResult = std::is_void_v<R> || std::convertible_to<R, std::optional<ActivationSite>>;
template <class M>
concept HasAddInput = InputResult<decltype(std::declval<M&>().add_input(std::declval<const Settings&>(), Tick{}))>;
template <class M>
concept HasPages = std::convertible_to<decltype(std::declval<M&>().pages(Square{})), std::vector<PageNumber>>;
template <class M>
concept HasDescribe = std::convertible_to<decltype(std::declval<M&>().describe()), Description>;

template <class M>
concept HasReach = std::integral<decltype(std::declval<M&>().reach())>;
template <class M>
concept HasValidMessage = std::is_trivially_copyable_v<typename M::Message> && (sizeof(typename M::Message) % 4 == 0) &&
                          (sizeof(typename M::Message) <= kMaxMessageBytes);

/// One mistake gives one error, so a check is waived where another already reports its cause.
template <class M>
struct ModelChecks {
  static_assert(HasName<M>, "a model needs a public `static constexpr std::string_view name`");
  static_assert(HasCells<M>, "a model needs a public `struct Cells` that holds only Plane<T> members");
  static_assert(
      HasFields<M> || !HasCells<M>,
      "a model needs a public `static constexpr std::tuple fields{Field{...}, ...}`, in which each field is a "
      "plane of its Cells, of integers, floats or doubles");
  static_assert(ListsEveryPlane<M> || !HasFields<M>,
                "a member of Cells is missing from `fields`, or is listed twice; list each plane exactly once");
  static_assert(HasDistinctFields<M> || !HasFields<M>,
                "each field needs a name of its own, other than `x` and `y`, which queries use for the position");
  static_assert(HasNeighbourhood<M>, "a model needs a public `static constexpr Neighbourhood neighbourhood`");
  static_assert(HasTotals<M>,
                "a model needs a public `static constexpr std::array totals{Total{...}, ...}`, with at most 12 totals "
                "whose names all differ");
  static_assert(HasConstructors<M>, "a model must be copyable, and needs a public constructor from `const Setup&`");

  static_assert(HasStep<M> || !HasCells<M>, "a model needs a public `void step(Tile<Model>&)`");
  static_assert(HasActivates<M>, "a model needs a public `bool activates(Square, Tick)`");
  static_assert(HasHabitable<M>,
                "a model needs a public `bool habitable(Square, Tick)`; if cells may live anywhere, return true");
  static_assert(HasAddInput<M>,
                "a model needs a public `void add_input(const Settings& input, Tick)`, which may instead return "
                "std::optional<ActivationSite>; if it takes no live inputs, call input.refuse()");
  static_assert(
      HasPages<M>,
      "a model needs a public `std::vector<PageNumber> pages(Square) const`; if it imports nothing, return {}");
  static_assert(HasPages<const M> || !HasPages<M>, "`pages` must be const, because several threads call it at once");
  static_assert(HasDescribe<M>,
                "a model needs a public `Description describe() const`; for the plainest map, return {}");
  static_assert(HasDescribe<const M> || !HasDescribe<M>,
                "`describe` must be const, because several threads call it at once");

  static_assert(HasMessage<M> || !HasReach<M>, "a model with `reach` needs a public type `Message`");
  static_assert(HasValidMessage<M> || !HasMessage<M>, "a `Message` must be 4, 8, 12 or 16 trivially copyable bytes");
  static_assert(HasReach<const M> || !HasMessage<M>,
                "a model with a `Message` needs a public `std::uint32_t reach() const`");

  static constexpr bool kPassed = HasName<M> && ListsEveryPlane<M> && HasDistinctFields<M> && HasNeighbourhood<M> &&
                                  HasTotals<M> && HasConstructors<M> && HasStep<M> && HasActivates<M> &&
                                  HasHabitable<M> && HasAddInput<M> && HasPages<const M> && HasDescribe<const M> &&
                                  (!HasMessage<M> || (HasValidMessage<M> && HasReach<const M>));
};

}  // namespace tickgrid::detail
