#include "life/rle.hpp"

#include "fuzz/fuzz.hpp"

namespace tickgrid::fuzz {
namespace {

/// A few bytes can stand for a hundred million cells.
struct SeenEnough : std::exception {};

}  // namespace

std::vector<std::string> seeds() { return {kGlider}; }

void try_input(std::string_view input) try {
  models::read_rle(input, [cells = 0](u32 column, u32 row) mutable {
    ensure(column <= 1'000'000'000 && row <= 1'000'000'000, "a cell lies beyond the largest pattern");
    if (++cells > 10'000) throw SeenEnough();
  });
} catch (const UserError&) {
} catch (const SeenEnough&) {
}

}  // namespace tickgrid::fuzz
