#pragma once

#include "base/basics.hpp"
#include "tickgrid/kernel.hpp"

namespace tickgrid::grid {

/// Calls visit(T{}), where T is the type of the field's values.
decltype(auto) visit_type(const FieldLayout& field, auto&& visit) {
  const bool is_signed = field.number == Number::signed_integer;
  if (field.number == Number::floating) return field.value_bytes == sizeof(float) ? visit(float{}) : visit(double{});
  switch (field.value_bytes) {
    case 1:
      return is_signed ? visit(std::int8_t{}) : visit(u8{});
    case 2:
      return is_signed ? visit(std::int16_t{}) : visit(std::uint16_t{});
    case 4:
      return is_signed ? visit(std::int32_t{}) : visit(u32{});
    default:
      return is_signed ? visit(i64{}) : visit(u64{});
  }
}

}  // namespace tickgrid::grid
