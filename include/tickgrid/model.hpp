// What makes a class a model. models/life/life.cpp is a short example, and docs/writing-a-model.md a tutorial.
//
// A model is a copyable class with:
//
//   static constexpr std::string_view name;          what scenarios call it
//   struct Cells { Plane<T> ...; };                  a tile's state
//   static constexpr std::tuple fields{Field{...}};  one Field for each plane of Cells
//   static constexpr Neighbourhood neighbourhood;
//   static constexpr std::array totals{Total{...}};
//   static constexpr std::array omits{Optional::pages, ...};   those of the last four functions below that it lacks
//   explicit Model(const Setup&);
//   bool ignites(Square, Tick);   might a cell in the square become active in that tick with no message?
//   void step(Tile<Model>&);      or step(Tile<Model>&, auto simd), with a type from simd.hpp
//
// and, if it needs them:
//
//   using Far = ...;  std::uint32_t reach() const;   far messages, and how many cells they fly along each axis
//   static constexpr TileSize tile_size = TileSize::varying;   memos, derived fields, and blank planes that take no
//   memory bool habitable(Square, Tick);   might a cell in the square be active in that tick? If not, messages to empty
//                                   land there are applied with no effect, and without making a tile
//   void add_input(const Settings&, Tick);   a live input. It may affect that tick and later ones, never earlier ones.
//                                            An input is refused if what it ignites in that tick cannot fit. To name a
//                                            later tick, a smaller area or none, return std::optional<IgnitionSite>
//   std::vector<PageNumber> pages(Square) const;   the imported pages that step() may read for tiles in the square
//   Description describe() const;   where the grid lies and how to draw it, for the map and for exports
//
// Each of those four must either be there, as shown, or be listed in `omits`. Anything else is a compile error, so that
// a function with a wrong name is not ignored.
//
// Each thread has its own copy of the model, and steps any tiles, of any ticks, in any order, some more than once. So
// every answer must follow from the setup, the inputs and the arguments alone: members may cache, but not remember.
// The model is copied for every live input, so share what is large between the copies, and never change what is shared:
// input_index.hpp has a container that does so.
// Keep libm's exp, pow and the like out of anything that cells depend on, as their results vary with the processor:
// maths.hpp and random.hpp have what to use instead.
#pragma once

#include <concepts>
#include <memory>
#include <stdexcept>
#include <tuple>
#include <type_traits>

#include "tickgrid/extras.hpp"
#include "tickgrid/judging.hpp"
#include "tickgrid/kernel.hpp"
#include "tickgrid/model_checks.hpp"
#include "tickgrid/simd.hpp"
#include "tickgrid/tile.hpp"
#include "tickgrid/waking.hpp"

namespace tickgrid {

template <class M>
concept Model = std::copy_constructible<M> && std::constructible_from<M, const Setup&> &&
                std::is_trivially_copyable_v<typename M::Cells> && M::totals.size() <= kMaxTotals &&
                requires(M model, Square square, Tick tick) {
                  { M::name } -> std::convertible_to<std::string_view>;
                  { M::neighbourhood } -> std::convertible_to<Neighbourhood>;
                  { model.ignites(square, tick) } -> std::same_as<bool>;
                  std::get<0>(M::fields);
                };

namespace detail {

template <class T>
FieldLayout layout_of(std::string_view name, std::string_view unit, std::size_t offset, Visibility visibility) {
  static_assert(std::is_arithmetic_v<T> && !std::is_same_v<T, bool> && sizeof(T) <= 8);
  const Number number = std::is_floating_point_v<T> ? Number::floating
                        : std::is_signed_v<T>       ? Number::signed_integer
                                                    : Number::unsigned_integer;
  return {std::string(name), std::string(unit), number, sizeof(T), offset, visibility};
}

template <class Cells, class T>
FieldLayout layout_of(const ComputedField<Cells, T>& field) {
  FieldLayout layout = layout_of<T>(field.name, field.unit, sizeof(Cells), Visibility::own);
  layout.paint = [compute = field.compute](std::span<const std::byte> cells, Selection selection, std::byte* plane) {
    compute(*reinterpret_cast<const Cells*>(cells.data()), selection, *reinterpret_cast<Plane<T>*>(plane));
  };
  return layout;
}

template <class Cells, class T>
FieldLayout layout_of(const Field<Cells, T>& field) {
  const auto cells = std::make_unique<Cells>();
  const auto offset = reinterpret_cast<std::byte*>(&(*cells.*field.plane)) - reinterpret_cast<std::byte*>(cells.get());
  FieldLayout layout = layout_of<T>(field.name, field.unit, std::size_t(offset), field.visibility);
  if (field.paint == nullptr) return layout;
  layout.paint = [paint = field.paint](std::span<const std::byte> memo, Selection selection, std::byte* plane) {
    paint(memo, selection, *reinterpret_cast<Plane<T>*>(plane));
  };
  return layout;
}

template <Model M>
Schema schema_of(const M& model) {
  Schema schema{
      .fields = std::apply([](const auto&... field) { return std::vector{layout_of(field)...}; },
                           std::tuple_cat(M::fields, computed_fields_of<M>())),
      .totals = {M::totals.begin(), M::totals.end()},
      .cells_bytes = sizeof(typename M::Cells),
      .neighbourhood = M::neighbourhood,
      .absent_hooks = absent_hooks<M>(),
      .tile_size = HasVaryingTiles<M> ? TileSize::varying : TileSize::fixed,
  };
  if constexpr (HasFar<M>) {
    schema.message_words = sizeof(typename M::Far) / 4;
    schema.reach = model.reach();
  }
  return schema;
}

/// Calls a function of a model. Whatever that throws comes out as a std::exception with a message, since the runtime
/// catches nothing else, and takes an empty alarm for none.
decltype(auto) explaining(const char* function, auto&& call) {
  try {
    return call();
  } catch (const std::exception& error) {
    if (*error.what() != '\0') throw;
    throw std::runtime_error(std::string("the model's ") + function + " threw an exception with no message");
  } catch (...) {
    throw std::runtime_error(std::string("the model's ") + function + " threw something that is not a std::exception");
  }
}

template <Model M>
class KernelOf final : public Kernel, public Waking, public Judging, public WithExtras {
 public:
  explicit KernelOf(const Setup& setup) : model_(setup), schema_(schema_of(model_)) {}

  const Schema& schema() const override { return schema_; }
  std::unique_ptr<Kernel> clone() const override {
    return explaining("copy constructor", [&] { return std::make_unique<KernelOf>(*this); });
  }
  bool ignites(Square square, Tick tick) override {
    return explaining("ignites()", [&] { return model_.ignites(square, tick); });
  }

  bool wakes_all(Tick tick) override {
    if constexpr (std::is_base_of_v<Waking, M>) {
      return explaining("wakes_all()", [&] { return model_.wakes_all(tick); });
    } else {
      return false;
    }
  }

  void judge_input(const Settings& input, Tick tick, const Pages& pages) const override {
    if constexpr (std::is_base_of_v<Judging, M>)
      explaining("judge_input()", [&] { model_.judge_input(input, tick, pages); });
  }

  Extras extras() const override {
    Extras found;
    if constexpr (std::is_base_of_v<Condensing, M>) found.condensing = &model_;
    if constexpr (std::is_base_of_v<Watching, M>) found.watching = &model_;
    if constexpr (std::is_base_of_v<Varying, M>) found.varying = &model_;
    if constexpr (std::is_base_of_v<Weighing, M>) found.weighing = &model_;
    if constexpr (std::is_base_of_v<Forecasting, M>) found.forecasting = &model_;
    if constexpr (std::is_base_of_v<Commuting, M>) found.commuting = &model_;
    return found;
  }

  Description describe() const override {
    if constexpr (HasDescribe<M>) {
      return explaining("describe()", [&] { return model_.describe(); });
    } else {
      return {};
    }
  }

  std::optional<IgnitionSite> add_input(const Settings& input, Tick tick) override {
    if constexpr (!HasAddInput<M>) {
      input.refuse("this model takes no live inputs");
    } else if constexpr (std::is_void_v<decltype(model_.add_input(input, tick))>) {
      explaining("add_input()", [&] { model_.add_input(input, tick); });
      return IgnitionSite{.tick = tick, .bounds = {}};
    } else {
      return explaining("add_input()", [&] { return model_.add_input(input, tick); });
    }
  }

  bool habitable(Square square, Tick tick) override {
    if constexpr (HasHabitable<M>) {
      return explaining("habitable()", [&] { return model_.habitable(square, tick); });
    } else {
      return true;
    }
  }

  std::vector<PageNumber> pages(Square square) const override {
    if constexpr (HasPages<M>) {
      return explaining("pages()", [&] { return model_.pages(square); });
    } else {
      return {};
    }
  }

  void step(TileStep& step) override {
    explaining("step()", [&] { step_at_level(step); });
  }

 private:
  void step_at_level(TileStep& step) {
    switch (level_) {
      case simd::Level::avx512:
        return step_avx512(step);
      case simd::Level::avx2:
        return step_avx2(step);
      case simd::Level::sse2:
        return step_sse2(step);
    }
  }

  // Flattening copies the model's code into each of these, where it is compiled for that instruction set.
  [[TICKGRID_AVX512, gnu::flatten]] void step_avx512(TileStep& step) { step_with(step, simd::Avx512{}); }
  [[TICKGRID_AVX2, gnu::flatten]] void step_avx2(TileStep& step) { step_with(step, simd::Avx2{}); }
  [[gnu::flatten]] void step_sse2(TileStep& step) { step_with(step, simd::Sse2{}); }

  void step_with(TileStep& step, auto vectors) {
    Tile<M> tile(step);
    if constexpr (requires { model_.step(tile, vectors); }) {
      model_.step(tile, vectors);
    } else {
      model_.step(tile);
    }
  }

  M model_;
  Schema schema_;
  simd::Level level_ = simd::level();
};

}  // namespace detail

/// Offers a model to tickgrid::main().
template <Model M>
ModelEntry model() {
  detail::check_declarations<M>();
  return {M::name, [](const Setup& setup) -> std::unique_ptr<Kernel> {
            return detail::explaining("constructor", [&] { return std::make_unique<detail::KernelOf<M>>(setup); });
          }};
}

}  // namespace tickgrid
