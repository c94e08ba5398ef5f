// A worker halts the run with the message of a model's exception, so there must always be one.
#include <gmock/gmock.h>

#include "grid/reference.hpp"
#include "tickgrid/model.hpp"

namespace tickgrid::grid {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

/// The seed says what it throws.
class Thrower {
 public:
  static constexpr std::string_view name = "thrower";
  struct Cells {
    Plane<std::uint8_t> value;
  };
  static constexpr std::tuple fields{Field{"value", &Cells::value}};
  static constexpr Neighbourhood neighbourhood = Neighbourhood::four;
  static constexpr std::array totals{Total{"cells"}};
  static constexpr std::array omits{Optional::habitable, Optional::add_input, Optional::pages};

  explicit Thrower(const Setup& setup) : seed_(setup.seed) {}

  static bool ignites(Square square, Tick /*tick*/) { return square.x == 0 && square.y == 0; }
  Description describe() const { fail(); }
  void step(Tile<Thrower>& /*tile*/) const { fail(); }

 private:
  struct Stranger {};

  [[noreturn]] void fail() const {
    if (seed_ == 0) throw std::runtime_error("");
    if (seed_ == 1) throw Stranger{};
    throw UserError("its own words");
  }

  std::uint32_t seed_;
};

std::unique_ptr<Kernel> thrower(std::uint32_t seed) {
  return model<Thrower>().create({.seed = seed, .settings = Settings(nullptr)});
}

TEST(ModelErrors, WhateverAModelThrowsHasAMessage) {
  const auto says = [](const char* words) { return ThrowsMessage<std::exception>(HasSubstr(words)); };
  EXPECT_THAT([] { Reference(*thrower(0)).step(); }, says("step() threw an exception with no message"));
  EXPECT_THAT([] { Reference(*thrower(1)).step(); }, says("step() threw something that is not a std::exception"));
  EXPECT_THAT([] { thrower(0)->describe(); }, says("describe() threw an exception with no message"));
  EXPECT_THAT([] { thrower(2)->describe(); }, ThrowsMessage<UserError>(HasSubstr("its own words")));
}

}  // namespace
}  // namespace tickgrid::grid
