#include "grid/sparse.hpp"

#include <gtest/gtest.h>

namespace tickgrid::grid {
namespace {

TEST(Sparse, ShrinksMostlyEmptyBytesAndRestoresThem) {
  for (const std::size_t size : {10'000, 10'240, 10'241}) {
    std::string text(size, '\0');
    text[300] = text[size - 1] = 'x';
    const Bytes sparse = make_sparse(Bytes::copy_of(text));
    EXPECT_LT(sparse.size(), 600);
    EXPECT_EQ(make_dense(sparse).text(), text);
    EXPECT_THROW(make_dense(sparse.slice(0, sparse.size() - 1)), Violation);
  }
}

TEST(Sparse, LeavesFullBytesAlone) {
  for (const std::size_t size : {0, 5, 10'000}) {
    const Bytes full = Bytes::copy_of(std::string(size, 'x'));
    EXPECT_EQ(make_sparse(full).data(), full.data());
    EXPECT_EQ(make_dense(full).data(), full.data());
  }
}

}  // namespace
}  // namespace tickgrid::grid
