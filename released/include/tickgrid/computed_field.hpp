// Fields that take no room, because they follow from a tile's planes. A model lists any in a public
// `static constexpr std::tuple computed_fields`, and clients see them after its `fields`.
#pragma once

#include <string_view>
#include <tuple>

#include "tickgrid/schema.hpp"

namespace tickgrid {

/// It is zero except in tiles that have a memo and no blank plane. Saved tiles stay as they are when one is added.
template <class Cells, class T>
struct ComputedField {
  std::string_view name;
  /// It must write at least the selected cells, and zero for those that are not active. It is called from any thread.
  void (*compute)(const Cells& cells, Selection selection, Plane<T>& values);
  std::string_view unit = {};
};

namespace detail {

template <class M>
constexpr auto computed_fields_of() {
  if constexpr (requires { M::computed_fields; }) {
    return M::computed_fields;
  } else {
    return std::tuple();
  }
}

}  // namespace detail
}  // namespace tickgrid
