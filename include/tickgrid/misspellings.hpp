// Finds an optional function whose name is misspelt, even if the model still lists the right name in `omits`. Models
// need nothing from this file: model_checks.hpp applies it.
//
// C++ cannot list the members of a class, so this asks for each name that is one slip away: a letter that is left out,
// added, changed or swapped with the next. A member counts only if it is public and can be called as the real one can.
#pragma once

#include <concepts>

#include "tickgrid/kernel.hpp"

namespace tickgrid::detail {

// clang-format off
// Each of these is a list of `|| IS(name)`. Names are parted into their letters, and `head` is those already passed.
#define TICKGRID_ANY_LETTER(IS, head, tail) \
  || IS(head##a##tail) || IS(head##b##tail) || IS(head##c##tail) || IS(head##d##tail) || IS(head##e##tail) \
  || IS(head##f##tail) || IS(head##g##tail) || IS(head##h##tail) || IS(head##i##tail) || IS(head##j##tail) \
  || IS(head##k##tail) || IS(head##l##tail) || IS(head##m##tail) || IS(head##n##tail) || IS(head##o##tail) \
  || IS(head##p##tail) || IS(head##q##tail) || IS(head##r##tail) || IS(head##s##tail) || IS(head##t##tail) \
  || IS(head##u##tail) || IS(head##v##tail) || IS(head##w##tail) || IS(head##x##tail) || IS(head##y##tail) \
  || IS(head##z##tail) || IS(head##_##tail)
#define TICKGRID_SLIPS_AT(IS, head, letter, next, tail) \
  || IS(head##next##tail) || IS(head##next##letter##tail) \
  TICKGRID_ANY_LETTER(IS, head, next##tail) TICKGRID_ANY_LETTER(IS, head, letter##next##tail)
#define TICKGRID_SLIPS_FROM(IS, head, A, B, C, D, E, F, G, H, I) \
  TICKGRID_SLIPS_AT(IS, head, A, B, C##D##E##F##G##H##I) \
  TICKGRID_SLIPS_AT(IS, head##A, B, C, D##E##F##G##H##I) \
  TICKGRID_SLIPS_AT(IS, head##A##B, C, D, E##F##G##H##I) \
  TICKGRID_SLIPS_AT(IS, head##A##B##C, D, E, F##G##H##I) \
  TICKGRID_SLIPS_AT(IS, head##A##B##C##D, E, F, G##H##I) \
  TICKGRID_SLIPS_AT(IS, head##A##B##C##D##E, F, G, H##I) \
  TICKGRID_SLIPS_AT(IS, head##A##B##C##D##E##F, G, H, I) \
  TICKGRID_SLIPS_AT(IS, head##A##B##C##D##E##F##G, H, I, ) \
  TICKGRID_SLIPS_AT(IS, head##A##B##C##D##E##F##G##H, I, , ) \
  TICKGRID_ANY_LETTER(IS, head##A##B##C##D##E##F##G##H##I, )

#define TICKGRID_IS_HABITABLE(name) requires(M& m, Square s, Tick t) { { m.name(s, t) } -> std::convertible_to<bool>; }
#define TICKGRID_IS_ADD_INPUT(name) requires(M& m, Settings& input, Tick t) { m.name(input, t); }
#define TICKGRID_IS_PAGES(name) requires(M& m, Square s) { { m.name(s) } -> std::convertible_to<std::vector<PageNumber>>; }
#define TICKGRID_IS_DESCRIBE(name) requires(M& m) { { m.name() } -> std::convertible_to<Description>; }

template <class M>
constexpr bool kMisspellsHabitable =
    TICKGRID_IS_HABITABLE(Habitable) || TICKGRID_IS_HABITABLE(is_habitable) || TICKGRID_IS_HABITABLE(isHabitable)
    || TICKGRID_IS_HABITABLE(inhabitable) TICKGRID_SLIPS_FROM(TICKGRID_IS_HABITABLE, , h, a, b, i, t, a, b, l, e);
template <class M>
constexpr bool kMisspellsAddInput =
    TICKGRID_IS_ADD_INPUT(AddInput) || TICKGRID_IS_ADD_INPUT(addInput) || TICKGRID_IS_ADD_INPUT(input)
    || TICKGRID_IS_ADD_INPUT(on_input) TICKGRID_SLIPS_FROM(TICKGRID_IS_ADD_INPUT, , a, d, d, _, i, n, p, u, t);
template <class M>
constexpr bool kMisspellsPages =
    TICKGRID_IS_PAGES(Pages) || TICKGRID_IS_PAGES(get_pages) || TICKGRID_IS_PAGES(getPages)
    TICKGRID_SLIPS_FROM(TICKGRID_IS_PAGES, , p, a, g, e, s, , , , );
template <class M>
constexpr bool kMisspellsDescribe =
    TICKGRID_IS_DESCRIBE(Describe) || TICKGRID_IS_DESCRIBE(description) || TICKGRID_IS_DESCRIBE(get_description)
    TICKGRID_SLIPS_FROM(TICKGRID_IS_DESCRIBE, , d, e, s, c, r, i, b, e, );
// clang-format on

#undef TICKGRID_IS_DESCRIBE
#undef TICKGRID_IS_PAGES
#undef TICKGRID_IS_ADD_INPUT
#undef TICKGRID_IS_HABITABLE
#undef TICKGRID_SLIPS_FROM
#undef TICKGRID_SLIPS_AT
#undef TICKGRID_ANY_LETTER

}  // namespace tickgrid::detail
