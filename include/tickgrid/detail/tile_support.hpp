// Parts of Tile that a model never names.
#pragma once

#include <cstddef>
#include <string_view>

namespace tickgrid::detail {

template <class M>
concept HasMessage = requires { typename M::Message; };

/// The name of one of a model's totals, which is looked up at compile time.
template <class Model>
class TotalName {
 public:
  template <std::size_t N>
  consteval TotalName(const char (&name)[N]) {  // NOLINT(google-explicit-constructor): callers pass a literal
    while (index_ < Model::totals.size() && Model::totals[index_].name != name) ++index_;
    // The compiler quotes this line in its error.
    if (index_ == Model::totals.size()) throw "tile.add() was given a name that is not in the model's `totals`";
  }

  constexpr std::size_t index() const { return index_; }

 private:
  std::size_t index_ = 0;
};

}  // namespace tickgrid::detail
