#pragma once

#include "base/document.hpp"
#include "tickgrid/extras.hpp"

namespace tickgrid::grid {

/// The inputs that stand for one of over `most_bytes`, or none if the model has no such. Throws a UserError if it is
/// bad.
inline std::vector<std::string> condense_input(const Kernel& kernel, std::string_view json, std::size_t most_bytes,
                                               Acceptance acceptance) {
  const Condensing* const model = extras_of(kernel).condensing;
  if (model == nullptr) return {};
  const Document document = Document::from_json("input", json);
  std::vector<std::string> inputs = model->condense(document.root(acceptance), most_bytes);
  if (!inputs.empty()) document.refuse_unread_keys();
  return inputs;
}

}  // namespace tickgrid::grid
