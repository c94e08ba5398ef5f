#include <gtest/gtest.h>

#include "grid/messages/batch.hpp"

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

Bytes tighten(const BatchFormat& format, const Bytes& batches) {
  return format.tighten(batches, format.measure(batches.span()));
}

Bytes plain_copy(const BatchFormat& format, std::span<const std::byte> batches) {
  Buffer plain;
  for (const Batch& batch : format.parse(batches)) format.append(batch, ~TileSet{0}, plain);
  return plain.share();
}

TEST(TightBatches, ComeBackAsTheyWere) {
  for (const u32 words : {1, 2, 3, 4}) {
    const BatchFormat format = format_with(words);
    std::string tight;
    std::string whole;
    for (const u32 messages :
         {1, 2, 3, 4, 5, 1000, int(TightHeader::kMostMessages), int(TightHeader::kMostMessages + 1)}) {
      Buffer batches;
      add_batch(format, Contents::cell_messages, messages, batches);
      add_batch(format, Contents::halo_sides, 2, batches);
      const Bytes plain = batches.share();
      tight += tighten(format, plain).text();
      whole += plain.text();
      EXPECT_TRUE(plain_copy(format, std::as_bytes(std::span(tight))).text() == whole)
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
    EXPECT_THROW(plain_copy(format, tight.span().first(size)), Violation) << size;
}

TEST(TightBatches, AreTakenInEitherFormAndCopiedOnlyForAGain) {
  const BatchFormat format = format_with(1);
  Buffer buffer;
  add_batch(format, Contents::halo_sides, 2, buffer);
  add_batch(format, Contents::cell_messages, 101, buffer);
  const Bytes plain = buffer.share();
  const Bytes tight = tighten(format, plain);
  EXPECT_LT(tight.size(), plain.size() * 5 / 6);
  EXPECT_TRUE(plain_copy(format, tight.span()).text() == plain.text());
  EXPECT_EQ(format.measure(tight.span()).item_bytes, plain.size() - 2 * sizeof(BatchHeader));
  EXPECT_EQ(format.measure(tight.span()).weight, format.measure(plain.span()).weight);
  EXPECT_EQ(format.measure(plain.span()).tight_bytes, tight.size());
  EXPECT_EQ(tighten(format, tight).data(), tight.data());

  add_batch(format, Contents::halo_sides, 100, buffer);
  add_batch(format, Contents::cell_messages, 4, buffer);
  const Bytes mostly_strips = buffer.share();
  EXPECT_EQ(tighten(format, mostly_strips).data(), mostly_strips.data());
}

TEST(TightBatches, HaveThePlainOnesItemsAndLedgerEvenInTheLastBlock) {
  const BatchFormat format = format_with(2);
  Buffer buffer;
  add_batch(format, Contents::cell_messages, 99, buffer);
  const TileKey last_block = kEndKey - kBlockTiles;
  std::memcpy(buffer.data(), &last_block, sizeof last_block);
  const Bytes plain = buffer.share();
  const Bytes tight = tighten(format, plain);
  const auto read = [&](const Bytes& bytes) {
    const Batch batch = format.parse(bytes.span()).at(0);
    Buffer items;
    format.for_each_item(batch, [&](u32 n, std::span<const std::byte> item) {
      items.append_value(n);
      items.append(item);
    });
    format.append(batch, 0xff00ff00ff00ff00, items);
    return std::tuple(batch.block, format.ledger_of(batch).hash, std::string(items.share().text()));
  };
  ASSERT_TRUE(format.parse(tight.span()).at(0).is_tight());
  EXPECT_TRUE(read(tight) == read(plain));
  EXPECT_THROW(format_with(0).parse(tight.span()), Violation) << "the model has no such messages";
}

}  // namespace
}  // namespace tickgrid::grid
