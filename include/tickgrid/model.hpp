// What makes a class a model. models/life/life.cpp is a short example, and docs/writing-a-model.md is a tutorial.
//
// A model is a copyable class with all of these public members:
//
//   static constexpr std::string_view name;          what scenarios call the model
//   struct Cells { Plane<T> ...; };                  the state of one tile
//   static constexpr std::tuple fields{Field{...}};  one Field for each plane of Cells
//   static constexpr Neighbourhood neighbourhood;
//   static constexpr std::array totals{Total{...}};
//   explicit Model(const Setup&);
//
//   void step(Tile<Model>&);
//       Advances one tile by one tick. It may also be step(Tile<Model>&, auto simd), with a type from simd.hpp.
//   bool activates(Square, Tick);
//       Whether a cell in the square might become active in that tick by itself, with no message or active neighbour.
//   bool habitable(Square, Tick);
//       Whether a cell in the square might be active in that tick. If not, the runtime discards messages to empty
//       land there instead of creating a tile for them. `return true;` is always correct.
//   void add_input(const Settings&, Tick);
//       Adds a live input, which may affect that tick and later ones, but never earlier ones. The runtime refuses an
//       input if the cells that it activates in that tick do not fit in memory. To name a later tick, a smaller area
//       or none at all, return std::optional<ActivationSite>. A model without live inputs calls input.refuse().
//   std::vector<PageNumber> pages(Square) const;
//       The imported pages that step() may read for the tiles in the square. Without an import, `return {};`.
//   Description describe() const;
//       Where the grid lies and how to draw it, for the map and for exports. `return {};` is allowed.
//
// None of the functions has a default, so that a misspelt one is a compile error. A model that sends messages also has:
//
//   struct Message { ... };          4, 8, 12 or 16 bytes
//   std::uint32_t reach() const;     how many cells a message may travel along each axis
//
// Each thread has its own copy of the model, and steps any tiles, of any ticks, in any order, some more than once. So
// every result must follow from the setup, the inputs and the arguments alone. A data member may be a cache, but it
// must not carry state from one step to another.
//
// The model is copied for every live input. Share large data between the copies, and never change what is shared.
// input_index.hpp has a container that works this way.
//
// Keep libm's exp, pow and the like out of anything that cells depend on, because their results vary with the
// processor. maths.hpp and random.hpp have replacements.
#pragma once

#include <memory>

#include "tickgrid/description.hpp"
#include "tickgrid/detail/model_checks.hpp"
#include "tickgrid/detail/model_kernel.hpp"
#include "tickgrid/pages.hpp"
#include "tickgrid/schema.hpp"
#include "tickgrid/settings.hpp"
#include "tickgrid/simd.hpp"
#include "tickgrid/tile.hpp"

namespace tickgrid {

/// Offers a model to tickgrid::main(). If M is not a valid model, the compiler's error says what to change.
template <class M>
ModelEntry model() {
  if constexpr (detail::ModelChecks<M>::kPassed) {
    return {M::name, [](const Setup& setup) -> std::unique_ptr<Kernel> {
              return std::make_unique<detail::ModelKernel<M>>(setup);
            }};
  } else {
    return {};  // A static_assert has failed. Going on would bury its message under other errors.
  }
}

}  // namespace tickgrid
