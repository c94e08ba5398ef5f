// Derives the runtime's Kernel from a model's class.
#pragma once

#include <memory>
#include <tuple>
#include <type_traits>

#include "tickgrid/detail/kernel.hpp"
#include "tickgrid/simd.hpp"
#include "tickgrid/tile.hpp"

namespace tickgrid::detail {

template <class Cells, class T>
FieldLayout layout_of(const Field<Cells, T>& field) {
  const auto cells = std::make_unique<Cells>();
  const auto offset = reinterpret_cast<std::byte*>(&(*cells.*field.plane)) - reinterpret_cast<std::byte*>(cells.get());
  const Number number = std::is_floating_point_v<T> ? Number::floating
                        : std::is_signed_v<T>       ? Number::signed_integer
                                                    : Number::unsigned_integer;
  return {std::string(field.name), std::string(field.unit), number, sizeof(T), std::size_t(offset), field.visibility};
}

template <class M>
Schema schema_of(const M& model) {
  Schema schema{
      .fields = std::apply([](const auto&... field) { return std::vector{layout_of(field)...}; }, M::fields),
      .totals = {M::totals.begin(), M::totals.end()},
      .cells_bytes = sizeof(typename M::Cells),
      .neighbourhood = M::neighbourhood,
  };
  if constexpr (requires { typename M::Message; }) {
    schema.message_words = sizeof(typename M::Message) / 4;
    schema.reach = model.reach();
  }
  return schema;
}

template <class M>
class ModelKernel final : public Kernel {
 public:
  explicit ModelKernel(const Setup& setup) : model_(setup), schema_(schema_of(model_)) {}

  const Schema& schema() const override { return schema_; }
  std::unique_ptr<Kernel> clone() const override { return std::make_unique<ModelKernel>(*this); }
  bool activates(Square square, Tick tick) override { return model_.activates(square, tick); }
  Description describe() const override { return model_.describe(); }
  bool habitable(Square square, Tick tick) override { return model_.habitable(square, tick); }
  std::vector<PageNumber> pages(Square square) const override { return model_.pages(square); }

  std::optional<ActivationSite> add_input(const Settings& input, Tick tick) override {
    if constexpr (std::is_void_v<decltype(model_.add_input(input, tick))>) {
      model_.add_input(input, tick);
      return ActivationSite{tick, Bounds{}};
    } else {
      return model_.add_input(input, tick);
    }
  }

  void step(TileStep& step) override {
    switch (level_) {
      case simd::Level::avx512:
        return step_avx512(step);
      case simd::Level::avx2:
        return step_avx2(step);
      case simd::Level::sse2:
        return step_sse2(step);
    }
  }

 private:
  // `flatten` inlines the model's code into each of these functions, so it is compiled once for each instruction set.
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

}  // namespace tickgrid::detail
