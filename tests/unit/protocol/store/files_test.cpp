#include "fixtures.hpp"

namespace tickgrid::store_test {
namespace {

/// Every file that one flipped bit, or a cut at any length, makes of this one.
std::vector<Bytes> damaged_versions(const Bytes& file) {
  std::vector<Bytes> versions;
  for (std::size_t at = 0; at < file.size(); ++at) {
    versions.push_back(file.slice(0, at));
    for (int bit = 0; bit < 8; ++bit) {
      std::string text(file.text());
      text[at] = static_cast<char>(text[at] ^ 1 << bit);
      versions.push_back(Bytes::copy_of(text));
    }
  }
  return versions;
}

TEST(StoreFiles, ANameLeadsBackToItsChunk) {
  const ChunkKey key{{ChunkName::Kind::checkpoint, LogIndex{412}, WorkerId{3007}, 2}, 0xabc};
  EXPECT_EQ(chunk_file_name(key), "checkpoint-412-3007-2-0000000000000abc.chunk");
  EXPECT_EQ(parse_chunk_file_name(chunk_file_name(key)), key);
  for (const char* other : {"", "witness", "checkpoint-412-3007-2-0000000000000abc.chunk.tmp", "archive-1-2.chunk"})
    EXPECT_EQ(parse_chunk_file_name(other), std::nullopt) << other;
}

TEST(StoreFiles, AnyFlippedBitOrCutInAChunkIsFound) {
  const Chunk chunk("some tiles");
  EXPECT_EQ(chunk_file_damage(key_of(chunk.ref), chunk.file().span()), "");
  for (const Bytes& file : damaged_versions(chunk.file()))
    EXPECT_NE(chunk_file_damage(key_of(chunk.ref), file.span()), "");
}

TEST(StoreFiles, AnyFlippedBitOrCutInTheWitnessIsFound) {
  const LogPosition position{LogIndex{9}, 1234};
  EXPECT_EQ(parse_witness_file(witness_file(position).span()), position);
  for (const Bytes& file : damaged_versions(witness_file(position))) {
    EXPECT_EQ(parse_witness_file(file.span()), std::nullopt);
    EXPECT_EQ(version_of_witness_file(file.span()), std::nullopt);
  }
}

TEST(StoreFiles, AWitnessIsInTheOlderFormatUnlessItsEssentialsNeedMore) {
  const Essentials whole{1, 2, 3, 4, 5, 6, 7, 8, 9, 1};
  for (const auto& [essentials, version] : {std::pair(whole, 15), std::pair(whole.plain(), 10)}) {
    const Bytes file = witness_file({LogIndex{9}, 1234}, {}, essentials);
    EXPECT_TRUE(parse_witness_file(file.span()));
    EXPECT_EQ(version_of_witness_file(file.span()), version);
    EXPECT_EQ(essentials_in_witness_file(file.span()), essentials);
  }
}

}  // namespace
}  // namespace tickgrid::store_test
