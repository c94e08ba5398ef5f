#include "grid/messages/tight.hpp"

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
      const Bytes loose = batches.share();
      tight += tighten(format, loose).text();
      whole += loose.text();
      EXPECT_TRUE(loose_copy(format, std::as_bytes(std::span(tight))).text() == whole)
          << words << " words, " << messages << " messages";
    }
  }
}

TEST(TightBatches, SaveOverAFifthOfTheSmallestMessagesAndAreRefusedIfCutShort) {
  const BatchFormat format = format_with(1);
  Buffer batches;
  add_batch(format, Contents::cell_messages, 100, batches);
  const Bytes tight = tighten(format, Bytes::copy_of(batches.span()));
  EXPECT_LT(tight.size(), batches.size() * 4 / 5);
  for (std::size_t size = 1; size < tight.size(); ++size)
    EXPECT_THROW(loose_copy(format, tight.span().first(size)), Violation) << size;
}

TEST(TightBatches, AreTakenInEitherFormAndCopiedOnlyForAGain) {
  const BatchFormat format = format_with(1);
  Buffer buffer;
  add_batch(format, Contents::halo_sides, 2, buffer);
  add_batch(format, Contents::cell_messages, 101, buffer);
  const Bytes loose = buffer.share();
  const Bytes tight = tighten(format, loose);
  EXPECT_LT(tight.size(), loose.size() * 5 / 6);
  EXPECT_TRUE(loosen(format, tight).text() == loose.text());
  EXPECT_EQ(item_bytes_in(format, tight.span()), loose.size() - 2 * sizeof(BatchHeader));
  EXPECT_EQ(loose_size(format, tight.span()), loose.size());
  EXPECT_EQ(tighten(format, tight).data(), tight.data());
  EXPECT_EQ(loosen(format, loose).data(), loose.data());

  add_batch(format, Contents::halo_sides, 100, buffer);
  add_batch(format, Contents::cell_messages, 4, buffer);
  const Bytes mostly_strips = buffer.share();
  EXPECT_EQ(tighten(format, mostly_strips).data(), mostly_strips.data());
}

}  // namespace
}  // namespace tickgrid::grid
