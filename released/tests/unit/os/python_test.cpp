#include "os/python.hpp"

#include <gtest/gtest.h>

namespace tickgrid::os {
namespace {

TEST(Python, ComputesAlikeWithAndWithoutFusedMultiplication) {
  const auto compute = [] {
    return Python(
               "from math import *; print(hash(tuple(f(i / 9973) for i in range(1, 50000) for f in (sin, atan, exp, "
               "log))))",
               {}, ".", -1)
        .finish("");
  };
  const std::string here = compute();
  ::setenv("GLIBC_TUNABLES", "glibc.cpu.hwcaps=-AVX2,-FMA,-FMA4", 1);
  EXPECT_EQ(compute(), here);
  ::unsetenv("GLIBC_TUNABLES");
}

}  // namespace
}  // namespace tickgrid::os
