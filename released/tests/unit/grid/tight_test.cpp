#include "grid/tight.hpp"

#include <gtest/gtest.h>

namespace tickgrid::grid {
namespace {

BatchFormat format_with(u32 message_words) {
  Schema schema;
  schema.message_words = message_words;
  return BatchFormat(schema);
}

void add_batch(const BatchFormat& format, Contents contents, u32 items, Buffer& batches) {
  batches.append_value(BatchHeader{u64{items} * kBlockTiles, contents, u32(items * format.item_bytes(contents))});
  for (u32 item = 0; item < items; ++item) {
    batches.append_value(u32(hash_pair(items, item) % (kBlockTiles << kCellBits)));
    for (u32 word = 1; word < format.item_bytes(contents) / sizeof(u32); ++word)
      batches.append_value(u32(hash_pair(item, word)));
  }
}

TEST(TightBatches, ComeBackAsTheyWere) {
  for (const u32 words : {1, 2, 3, 4}) {
    const BatchFormat format = format_with(words);
    std::string tight;
    std::string whole;
    for (const u32 messages : {1, 2, 3, 4, 5, 1000}) {
      Buffer batches;
      add_batch(format, Contents::cell_messages, messages, batches);
      add_batch(format, Contents::halo_sides, 2, batches);
      append_tight(format, batches.span(), tight);
      whole += batches.share().text();
      EXPECT_TRUE(loosen(format, tight).text() == whole) << words << " words, " << messages << " messages";
    }
  }
}

TEST(TightBatches, SaveOverAFifthOfTheSmallestMessagesAndAreRefusedIfCutShort) {
  const BatchFormat format = format_with(1);
  Buffer batches;
  add_batch(format, Contents::cell_messages, 100, batches);
  std::string tight;
  append_tight(format, batches.span(), tight);
  EXPECT_LT(tight.size(), batches.size() * 4 / 5);
  for (std::size_t size = 1; size < tight.size(); ++size)
    EXPECT_THROW(loosen(format, std::string_view(tight).substr(0, size)), Violation) << size;
}

}  // namespace
}  // namespace tickgrid::grid
