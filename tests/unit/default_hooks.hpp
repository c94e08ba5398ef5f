#pragma once

#include "tickgrid/model.hpp"

namespace tickgrid {

/// A base for the tests' small models. The public headers have none, because it would hide a misspelt hook.
struct DefaultHooks {
  static bool habitable(Square /*square*/, Tick /*tick*/) { return true; }
  static void add_input(const Settings& input, Tick /*tick*/) { input.refuse("this model takes no live inputs"); }
  static std::vector<PageNumber> pages(Square /*square*/) { return {}; }
  static Description describe() { return {}; }
};

}  // namespace tickgrid
