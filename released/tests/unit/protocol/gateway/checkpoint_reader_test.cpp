#include "protocol/gateway/checkpoint_reader.hpp"

#include <gtest/gtest.h>

#include "base/hash.hpp"

namespace tickgrid::protocol::gateway {
namespace {

TEST(CheckpointReader, KeepsACheckpointWhileAChunkOfItIsBeingSent) {
  const Bytes bytes = Bytes::copy_of(std::string_view("cells"));
  const ChunkRef chunk{{.entry = LogIndex{7}}, bytes.size(), hash_text(bytes.text()), {StoreId{0}}};
  RunMetadata metadata;
  metadata.stores = {{.address = "store:1"}};
  metadata.saved = Manifest{.order = LogIndex{7}, .tick = 3, .chunks = {{.ref = chunk}}};
  CheckpointReader reader("here");
  Effects effects;
  Answers answers;
  const Instant start(1h);
  reader.ask(start, RequestId{1}, chunk.name, metadata, answers);
  reader.advance(start, effects, answers);
  reader.fetcher().handle(start, ChunkPart{chunk.name, chunk.size, chunk.hash, 0, bytes});
  reader.advance(start, effects, answers);
  ASSERT_EQ(std::get<Bytes>(answers.at(0).result).text(), "cells");

  reader.advance(start + 10min, effects, answers);
  EXPECT_EQ(reader.pinned().size(), 1U);
  answers.clear();
  reader.advance(start + 11min, effects, answers);
  reader.advance(start + 13min, effects, answers);
  EXPECT_TRUE(reader.pinned().empty());
}

}  // namespace
}  // namespace tickgrid::protocol::gateway
