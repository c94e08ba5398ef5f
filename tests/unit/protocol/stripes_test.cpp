#include "protocol/worker/stripes.hpp"

#include <gtest/gtest.h>

#include "base/hash.hpp"

namespace tickgrid::protocol {
namespace {

TEST(Stripes, GiveBackAnyOneChunkWhateverTheLengths) {
  std::vector<Bytes> chunks;
  for (const u64 size : {100'003, 70'000, 31, 1}) {
    Buffer buffer;
    for (u64 n = 0; n < size; ++n) buffer.append_value(u8(hash_pair(n, size)));
    chunks.push_back(buffer.share());
  }
  for (std::size_t lost = 0; lost < chunks.size(); ++lost) {
    std::vector<Bytes> left = chunks;
    left[lost] = parity_of(chunks);
    EXPECT_EQ(parity_of(left).slice(0, chunks[lost].size()).text(), chunks[lost].text());
  }
}

}  // namespace
}  // namespace tickgrid::protocol
